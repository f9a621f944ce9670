"""State that an analysis keeps never reaches the next chunk, while expensive read-only objects do."""

import json
import sys

import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401

PRELUDE = """
import dataclasses, enum, functools, hist, threading
def create():
    return hist.Hist.new.Reg(3, 0, 30).Double()
"""

STATEFUL_ANALYSES = {
    "global": "total = create()\ndef process(events): return total.fill(events.x)",
    "rebound global": """
total = None
def process(events):
    global total
    total = create() if total is None else total
    return total.fill(events.x)
""",
    "created global": "def process(events): return globals().setdefault('total', create()).fill(events.x)",
    "alias": """
total = create()
registry = {"total": total}
def process(events):
    registry["total"].fill(events.x)
    return total
""",
    "closure": "process = (lambda total: lambda events: total.fill(events.x))(create())",
    "default argument": "def process(events, total=create()): return total.fill(events.x)",
    "function attribute": "def process(events): return vars(process).setdefault('total', create()).fill(events.x)",
    "unbounded cache": "get = functools.cache(create)\ndef process(events): return get().fill(events.x)",
    "bounded cache": "@functools.lru_cache\ndef get(): return create()\nprocess = lambda events: get().fill(events.x)",
    "instance": """
class Year(enum.Enum):
    FIRST = 2016
@dataclasses.dataclass
class Analysis:
    year: Year = Year.FIRST
    total: hist.Hist = dataclasses.field(default_factory=create)
    def __call__(self, events):
        assert self.year is Year.FIRST and isinstance(self, Analysis)
        return self.total.fill(events.x)
process = Analysis()
""",
    "class attribute": """
class Base:
    total = create()
class Analysis(Base):
    @classmethod
    def process(cls, events):
        assert not hasattr(cls, "has_run")
        cls.has_run = True
        return cls.total.fill(events.x)
process = Analysis.process
""",
}

UNPICKLABLE_STATE = {
    "thread local": """
state = threading.local()
state.total = create()
def process(events): return state.total.fill(events.x)
""",
    "histogram view": """
total = create()
view = total.view()
def process(events):
    view[events.x[0] // 10] += len(events)
    return total
""",
}


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("case", STATEFUL_ANALYSES)
def test_kept_histogram_is_counted_once(project, capsys, load, case):
    analysis = getattr(project, load)(PRELUDE + STATEFUL_ANALYSES[case])
    for _ in range(2):
        assert project.compute_outputs(analysis).values().tolist() == [10, 10, 10]
    assert capsys.readouterr().out == ""


@pytest.mark.parametrize("case", UNPICKLABLE_STATE)
def test_module_with_unpicklable_state_is_imported_for_each_chunk(project, capsys, case):
    analysis = project.load_module(PRELUDE + UNPICKLABLE_STATE[case])
    assert project.compute_outputs(analysis).values().tolist() == [10, 10, 10]
    assert "imported again for each chunk" in capsys.readouterr().out


def test_module_imported_inside_the_analysis_is_reset(project):
    project.write_file("helper.py", PRELUDE + "total = create()")
    analysis = project.load_cell("def process(events):\n import helper\n return helper.total.fill(events.x)")
    assert project.compute_outputs(analysis).values().tolist() == [10, 10, 10]


def test_corrections_are_loaded_once(project, capsys):
    correction = {"name": "scale", "version": 1, "inputs": [], "output": {"name": "w", "type": "real"}, "data": 1.5}
    project.write_file("scale.json", json.dumps({"schema_version": 2, "corrections": [correction]}))
    analysis = project.load_module("""
        import correctionlib, functools
        from awkward import behavior
        def load():
            print("loading")
            return correctionlib.CorrectionSet.from_file("scale.json")
        eager, load_once, load_recent = {"scale": load()["scale"]}, functools.cache(load), functools.lru_cache(load)
        def process(events):
            assert behavior is __import__("awkward").behavior
            return eager["scale"].evaluate() + load_once()["scale"].evaluate() + load_recent()["scale"].evaluate()
    """)
    capsys.readouterr()
    assert project.compute_outputs(analysis, files=["scale.json"]) == 3 * 4.5
    assert capsys.readouterr().out == "loading\n" * 3


def test_marked_object_is_shared_between_chunks(project):
    analysis = project.load_cell("""
        class Table(list):
            __livehist_shared__ = True
        table = Table()
        def process(events):
            table.append(0)
            return [len(table)]
    """)
    assert project.compute_outputs(analysis) == [1, 2, 3]


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("signature", ["", "'int64(int64)'"])
def test_numba_function_is_compiled_once_per_node(project, load, signature):
    analysis = getattr(project, load)(f"""
        import numba
        @numba.njit
        def double(value): return 2 * value
        @numba.njit({signature})
        def scale(value): return double(value) + 1
        def process(events):
            value = scale(len(events))
            return {{"value": value, "compiled": [sum(scale.stats.cache_misses.values())]}}
    """)
    first = project.compute_outputs(analysis)
    assert (first["value"], first["compiled"]) == (63, [1, 1, 1])
    second = project.compute_outputs(analysis)
    assert (second["value"], second["compiled"]) == (63, [0, 0, 0])


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("caller_decorator", ["", "@numba.njit", "@livehist.jit"])
def test_numba_function_checks_indexes_unless_it_opts_out(project, load, caller_decorator):
    source = f"""
        import livehist, numba, numpy
        @numba.njit
        def read_checked(values): return values[2]
        @numba.njit(boundscheck=False)
        def read_unchecked(values): return values[2]
        {caller_decorator}
        def read_value(values, is_checked): return read_checked(values) if is_checked else read_unchecked(values)
        def process(events): return [read_value(numpy.arange(3)[:2], events.metadata["is_checked"])]
    """
    analysis = getattr(project, load)(source)
    assert project.compute_outputs(analysis, metadata={"is_checked": False}) == [2, 2, 2]
    with pytest.raises(QueryFailedError, match="IndexError"):
        project.compute_outputs(analysis, metadata={"is_checked": True})


def test_parallel_numba_loop_reports_an_index_out_of_range(project):
    analysis = project.load_cell("""
        import numba, numpy
        @numba.njit(parallel=True)
        def gather_values(values, indexes):
            result = numpy.empty(len(indexes))
            for position in numba.prange(len(indexes)): result[position] = values[indexes[position]]
            return result
        def process(events): return gather_values(numpy.ones(3), numpy.array(events.metadata["indexes"]))
    """)
    assert project.compute_outputs(analysis, metadata={"indexes": [0, 2]}).tolist() == [3, 3]
    with pytest.raises(QueryFailedError, match="IndexError"):
        project.compute_outputs(analysis, metadata={"indexes": [0, 5, 1]})


def test_cached_numba_closures_keep_their_own_constants(project):
    analysis = project.load_cell("""
        import numba
        def build(factor): return numba.njit(lambda value: value * factor)
        def process(events):
            return {"values": [build(factor)(1) for factor in events.metadata["factors"]]}
    """)
    for factors in ([2], [3], [2, 3, 4]):
        outputs = project.compute_outputs(analysis, metadata={"factors": factors}, max_events=1)
        assert outputs["values"] == factors


@pytest.mark.parametrize("factor", ["FACTOR", "config.FACTOR"])
def test_cached_numba_function_keeps_the_globals_that_it_was_compiled_with(project, factor):
    project.write_file("config.py")
    analysis = project.load_module(f"""
        import config, numba
        def scale(value): return value * {factor}
        def process(events):
            global FACTOR
            FACTOR = config.FACTOR = events.metadata["entrystop"]
            return [numba.njit(scale)(1)]
    """)
    assert project.compute_outputs(analysis) == [10, 20, 30]


def test_generator_of_a_module_imported_by_a_chunk_does_not_depend_on_earlier_chunks(project):
    project.write_file("smearing.py", "import numpy\nGENERATOR = numpy.random.default_rng(1)")
    analysis = project.load_cell("def process(events):\n import smearing\n return [smearing.GENERATOR.random()]")
    in_new_executor = project.compute_outputs(analysis)
    assert len(set(in_new_executor)) == 3
    assert project.compute_outputs(analysis) == in_new_executor


def test_generator_beside_an_unpicklable_object_differs_between_chunks(project):
    analysis = project.load_module("""
        import numpy
        STREAM, GENERATOR = open(__file__), numpy.random.default_rng(1)
        def process(events): return [GENERATOR.random()]
    """)
    with sys.modules["analysis"].STREAM:
        assert len(set(project.compute_outputs(analysis))) == 3


def test_histogram_filled_in_a_notebook_can_be_read_but_not_returned(project):
    source = PRELUDE + "total = create().fill([1, 2])\ndef process(events): return {}"
    assert project.compute_outputs(project.load_cell(source.format("total.sum()"))) == 6
    with pytest.raises(QueryFailedError, match=r"\['x'\] had entries"):
        project.compute_outputs(project.load_cell(source.format("dict(x=total.fill(events.x))")))
