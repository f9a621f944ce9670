"""The large arrays of a pickled analysis are mappings of the worker's files, and behave like copies."""

import numpy as np
import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401

LENGTHS = [10_000, 3_000_000]  # In a shared piece, and in three pieces.


def test_unchanged_table_takes_no_memory_in_the_executor(project):
    analysis = project.load_cell("""
        import numpy, re
        table = numpy.arange(32_000_000.0)
        def process(events):
            with open("/proc/self/status") as file:
                return {(table[-1], int(re.search(r"RssAnon:\\s*(\\d+)", file.read())[1]) >> 10)}
    """)
    outputs = project.compute_outputs(analysis)
    analysis.__globals__["table"] = np.array([31_999_999.0])
    baseline_mib = max(size for _, size in project.compute_outputs(analysis))
    assert all(value == 31_999_999 and size < baseline_mib + 128 for value, size in outputs)


@pytest.mark.parametrize("length", LENGTHS)
@pytest.mark.parametrize("order", "CF")
def test_changes_reach_neither_the_next_chunk_nor_the_next_query(project, length, order):
    analysis = project.load_cell(f"""
        import numpy
        table, neighbor = numpy.zeros((2, {length} // 2), order="{order}"), numpy.ones(5000)
        def process(events):
            table[-1, -1] += 1
            table[0, int(events.x[0]) * 100] += 1
            return [(table.sum(), neighbor.sum(), table.flags.{order.lower()}_contiguous)]
    """)
    for _ in range(2):
        assert project.compute_outputs(analysis) == [(2, 5000, True)] * 3


@pytest.mark.parametrize("length", LENGTHS)
def test_change_while_unpickling_is_part_of_the_initial_state(project, length):
    analysis = project.load_cell(f"""
        import numpy
        class Analysis:
            def __setstate__(self, state):
                self.table = state["table"]
                self.table[-1] = 7
            def __call__(self, events):
                return [self.table[-1]]
        process = Analysis()
        process.table = numpy.zeros({length})
    """)
    assert project.compute_outputs(analysis) == [7] * 3


def test_flags_and_views_are_those_of_the_client(project):
    analysis = project.load_cell("""
        import numpy
        constant, table = numpy.ones(100_000), numpy.zeros(100_000)
        constant.flags.writeable, tail = False, table[50_000:]
        def process(events):
            tail[0] += 1
            return [(constant.flags.writeable, table.flags.aligned, table[50_000])]
    """)
    assert project.compute_outputs(analysis) == [(False, True, 1)] * 3


def test_edited_item_of_a_table_is_sent(project):
    analysis = project.load_cell("import numpy\ntable = numpy.zeros(3_000_000)\nprocess = lambda events: table.sum()")
    assert project.compute_outputs(analysis) == 0
    analysis.__globals__["table"][1_500_000] = 1
    assert project.compute_outputs(analysis) == 3


def test_counts_of_a_trial_call_are_refused(project):
    analysis = project.load_cell("""
        import numpy
        counts = numpy.zeros(100_000)
        counts[5] = 10
        def process(events):
            counts[5] += len(events)
            return counts.copy()
    """)
    with pytest.raises(QueryFailedError, match="counts"):
        project.compute_outputs(analysis)


@pytest.mark.parametrize("dtype", ["<f8", ">i4", "c8", "?", "U2", "f4,i2"])
@pytest.mark.parametrize("order", "CF")
def test_shipped_npy_file_loads_as_in_the_client(project, dtype, order):
    table = np.random.default_rng(1).integers(0, 3, (1100, 1000)).astype(dtype, order=order)
    np.save(project.directory / "table.npy", table)
    analysis = project.load_module("""
        import numpy, zlib
        def process(events):
            with open("table.npy", "rb") as file:
                table = numpy.load(file)
                flags = [table.flags[name] for name in "CFOWA"]
                return {(table.shape, str(table.dtype), zlib.crc32(table.tobytes()), *flags, file.tell())}
    """)
    assert project.compute_outputs(analysis, files=["table.npy"]) == analysis(None)


def test_changes_to_a_loaded_npy_file_reach_no_other_load_chunk_or_query(project):
    np.save(project.directory / "table.npy", np.zeros((4, 100_000)))
    analysis = project.load_module("""
        import numpy
        table, row = numpy.load("table.npy"), numpy.load("table.npy")[1]
        table[0, 0] = 10
        def process(events):
            table[-1, -1] += 1
            row[5] += 2
            (local := numpy.load("table.npy"))[2, 7] += 3
            with open("/proc/self/maps") as file:
                return [(table.sum(), row.sum(), local.sum(), "table.npy" in file.read())]
    """)
    for _ in range(2):
        assert project.compute_outputs(analysis, files=["table.npy"]) == [(11, 2, 3, True)] * 3


def test_clients_change_to_a_loaded_npy_file_is_sent(project):
    np.save(project.directory / "table.npy", np.zeros(200_000))
    analysis = project.load_module("import numpy\ntable = numpy.load('table.npy')\nprocess = lambda _: table.sum()")
    analysis.__globals__["table"][9] = 1
    assert project.compute_outputs(analysis, files=["table.npy"]) == 3


def test_truncated_npy_file_raises_numpys_error(project):
    np.save(path := project.directory / "table.npy", np.zeros(200_000))
    path.write_bytes(path.read_bytes()[:-8])
    analysis = project.load_module("import numpy\nprocess = lambda events: numpy.load('table.npy').sum()")
    with pytest.raises(QueryFailedError, match="Failed to read all data"):
        project.compute_outputs(analysis, files=["table.npy"])


def test_mapped_npy_file_cannot_be_overwritten(project):
    np.save(project.directory / "table.npy", np.ones(200_000))
    analysis = project.load_module("""
        import numpy
        table = numpy.load("table.npy")
        def process(events):
            numpy.save("table.npy", table * 2)
            return table.sum()
    """)
    with pytest.raises(QueryFailedError, match=r"Read-only|Permission denied|shipped"):
        project.compute_outputs(analysis, files=["table.npy"])
