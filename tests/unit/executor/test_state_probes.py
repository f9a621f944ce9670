"""One chunk of each data set is probed, and so is whatever happens only in an executor's later chunks."""

import numpy as np
import pytest

from livehist.errors import QueryFailedError
from livehist.model.chunks import ChunkPlan
from livehist.model.files import FileRecord
from livehist.model.plan_rows import IS_PROBED
from tests.unit.execution_fixtures import create_project  # noqa: F401

ANALYSIS = """
import numpy
class Processor:
    toys = None
    def __call__(self, events):
        with open("/dev/shm/calls", "a") as file:
            print(file=file, flush=True)
            call_count = file.tell()
        {statement}
        return {{"calls": [call_count], "toy": 0.0 if self.toys is None else self.toys[0]}}
process = Processor()
"""


def mark_probed_chunks(monkeypatch, indexes):
    def mark_chunks(plan, _candidates):
        plan._flags[np.array(sorted(indexes), int)] |= IS_PROBED

    monkeypatch.setattr(ChunkPlan, "_mark_probed_chunks", mark_chunks)


def test_plan_probes_the_largest_chunk_of_each_data_set():
    files = [FileRecord(f"{count}.root", "Events", 1, count, b"%d" % count, (0, count)) for count in range(1, 20)]
    chunks = ChunkPlan({"a": files[:9], "b": files[9:], "c": []}).chunks
    assert sorted((chunk.dataset, chunk.stop) for chunk in chunks if chunk.is_probed) == [("a", 9), ("b", 19)]


@pytest.mark.parametrize(("probed_indexes", "call_count"), [({0}, 5), (set(), 3)])
def test_only_a_probed_chunk_repeats_the_analysis(project, monkeypatch, probed_indexes, call_count):
    mark_probed_chunks(monkeypatch, probed_indexes)
    analysis = project.load_cell(ANALYSIS.format(statement="self.toys = numpy.random.normal(size=2)"))
    assert max(project.compute_outputs(analysis)["calls"]) == call_count


@pytest.mark.parametrize(
    ("probed_indexes", "condition"), [({0}, True), ({1}, True), ({2}, True), (set(), "events.x[-1] > 9")]
)
def test_stored_numbers_are_refused_in_the_probed_chunk_or_a_rare_one(project, monkeypatch, probed_indexes, condition):
    mark_probed_chunks(monkeypatch, probed_indexes)
    statement = f"if self.toys is None and {condition}: self.toys = numpy.random.normal(size=2)"
    with pytest.raises(QueryFailedError, match="stores random numbers"):
        project.compute_outputs(project.load_cell(ANALYSIS.format(statement=statement)))


@pytest.mark.parametrize(
    ("statement", "call_count"), [("pass", 3), ("assert self.is_loaded", 4), ("assert True in vars(self).values()", 4)]
)
def test_attribute_that_a_method_has_set_is_probed_only_if_the_analysis_reads_it(project, statement, call_count):
    methods = """toys = None
    def __init__(self): self.is_loaded = False
    def load(self, table):
        if not self.is_loaded:
            self.table = table
            self.is_loaded = True
"""
    analysis = project.load_cell(
        ANALYSIS.format(statement=statement).replace("toys = None", methods) + "process.load(1)"
    )
    assert max(project.compute_outputs(analysis)["calls"]) == call_count


SCALED_ANALYSIS = """
import functools
class Processor:
    def __init__(self):
        self.scale = None
    def get_scale(self, event_count):
        if self.scale is None:
            self.scale = 1 / event_count
        return self.scale
    @functools.cache
    def get_cached_scale(self, event_count):
        return self.get_scale(event_count)
    def __call__(self, events):
        return {expression} * len(events)
process = Processor()
"""


@pytest.mark.parametrize("method", ["get_scale", "get_cached_scale"])
def test_attribute_of_a_trial_call_is_refused(project, method):
    analysis = project.load_cell(SCALED_ANALYSIS.format(expression=f"self.{method}(len(events))"))
    analysis(range(7))
    with pytest.raises(QueryFailedError, match="its first call sets scale"):
        project.compute_outputs(analysis)


@pytest.mark.parametrize("function", ["copy", "deepcopy"])
def test_attribute_that_the_analysis_computes_on_a_copy_is_refused(project, function):
    expression = f"copy.{function}(self).get_scale(len(events))"
    analysis = project.load_cell("import copy" + SCALED_ANALYSIS.format(expression=expression))
    assert project.compute_outputs(analysis) == 3
    analysis.get_scale(7)
    with pytest.raises(QueryFailedError, match="its first call sets scale"):
        project.compute_outputs(analysis)


def test_attribute_that_the_analysis_computes_only_on_a_new_instance_is_accepted(project):
    expression = "(self.scale or 0) * Processor().get_scale(len(events))"
    analysis = project.load_cell(SCALED_ANALYSIS.format(expression=expression))
    analysis.get_scale(2)
    assert project.compute_outputs(analysis) == 1.5


def test_array_gets_its_dtype_back_after_each_chunk(project):
    source = """
import numpy
table = numpy.arange(4.0)
def process(events):
    table.shape, table.dtype = (2, 2), numpy.int64
    return {"values": [int(table[0, 1])]}
"""
    values = project.compute_outputs(project.load_cell(source))["values"]
    assert values == [int(np.float64(1).view(np.int64))] * 3
