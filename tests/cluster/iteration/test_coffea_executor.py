"""coffea's own runner gives the same results with livehist's executor as with one of coffea's."""

import subprocess
import sys

import hist
import pytest
from coffea import processor
from coffea.nanoevents import BaseSchema

import livehist
from livehist.coffea import Executor

pytestmark = pytest.mark.filterwarnings("ignore:::coffea")

NOTEBOOK_SOURCE = """
import sys, livehist, livehist.coffea
from coffea import nanoevents, processor

class Counter(processor.ProcessorABC):
    def process(self, events):
        return {"count": SCALE * len(events)}

with livehist.LocalCluster({"site": sys.argv[1]}, workers_per_site=1) as cluster:
    runner = processor.Runner(livehist.coffea.Executor(cluster.connect()), schema=nanoevents.BaseSchema)
    for SCALE in (1, 2):
        print(runner({"dy": ["dy/0.root"]}, Counter(), treename="Events")["count"])
"""


class ChunkRecorder(processor.ProcessorABC):
    def __init__(self, failing_start=None):
        self.failing_start = failing_start

    def process(self, events):
        metadata = events.metadata
        if metadata["entrystart"] == self.failing_start:
            raise OSError("unreadable basket")
        return {
            "x": hist.Hist.new.Reg(10, -3, 3).Int64().fill(events.x),
            "chunks": {(metadata["filename"], metadata["entrystart"], metadata["entrystop"], metadata["year"])},
            "count": len(events),
        }

    def postprocess(self, accumulator):
        accumulator["count"] *= 10


@pytest.fixture
def fileset(client, root):
    files = {str(root / f"dy/{index}.root"): "Events" for index in range(3)}
    return {"dy": {"files": files, "metadata": {"year": 2018}}}


def build_runner(executor, **options):
    return processor.Runner(executor, chunksize=300, schema=BaseSchema, metadata_cache={}, **options)


@pytest.mark.parametrize("options", [{}, {"maxchunks": 4}, {"align_clusters": True}, {"processor_compression": None}])
def test_output_equals_that_of_the_iterative_executor(client, fileset, options):
    expected = build_runner(processor.IterativeExecutor(status=False), **options)(fileset, ChunkRecorder())
    assert build_runner(Executor(client), **options)(fileset, ChunkRecorder()) == expected


def test_metrics_views_and_reuse(client, fileset):
    views = []
    runner = build_runner(Executor(client, report_view=views.append, reuse=True), savemetrics=True)
    for _ in range(2):
        output, metrics = runner(fileset, ChunkRecorder(failing_start=-1))
        assert (output["count"], metrics["entries"], metrics["chunks"]) == (30_000, 3000, 9)
    assert (views[-1].outputs["count"], views[-1].info.reused_event_count) == (3000, 3000)


def test_skipbadfiles_skips_missing_files_and_chunks_that_raise(client, fileset, root):
    fileset["dy"]["files"][str(root / "absent.root")] = "Events"
    with pytest.raises(FileNotFoundError):
        build_runner(Executor(client))(fileset, ChunkRecorder())
    with pytest.warns(UserWarning):
        expected, actual = (
            build_runner(executor, skipbadfiles=True)(fileset, ChunkRecorder(failing_start=0))
            for executor in (processor.IterativeExecutor(status=False), Executor(client))
        )
    assert actual == expected
    result = build_runner(Executor(client), skipbadfiles=True, use_result_type=True)(fileset, ChunkRecorder())
    assert isinstance(result.exception, FileNotFoundError)


def test_pattern_and_other_functions_are_refused(client):
    with pytest.raises(livehist.InvalidRequestError, match="not the path of one file"):
        build_runner(Executor(client), skipbadfiles=True)({"dy": ["dy/*.root"]}, ChunkRecorder(), treename="Events")
    with pytest.raises(livehist.InvalidRequestError, match="runs only coffea"):
        Executor(client)([1, 2], abs, 0)


def test_processor_of_a_script_sees_a_changed_global(client, root):
    output = subprocess.check_output([sys.executable, "-c", NOTEBOOK_SOURCE, root], text=True, timeout=200)
    assert output.split() == ["1000", "2000"]
