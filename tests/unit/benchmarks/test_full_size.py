"""The full-size benchmark's files, limit and check of views."""

import copy

import pytest

import livehist
from benchmarks.full_size.analysis import ViewChecker, build_edited_analysis
from benchmarks.full_size.bare_loop import measure_scan
from benchmarks.full_size.data import CLUSTER_SIZE, count_sites, link_files, write_sources


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    return write_sources(tmp_path_factory.mktemp("sources"), CLUSTER_SIZE, 2)


def test_bare_loop_sums_a_quarter_of_the_bytes(sources):
    byte_count, _ = measure_scan(sources, 10, is_direct=False)
    assert byte_count / sources[0].stat().st_size == pytest.approx(0.25, abs=0.01)


@pytest.mark.parametrize("worker_count", [2, 12])
def test_each_file_has_equal_replicas_at_two_sites(sources, tmp_path, worker_count):
    for index in range(worker_count):
        link_files(tmp_path / str(index), sources, index, worker_count, 100)
    for name in (f"part{index:06}.root" for index in range(100)):
        first, second = tmp_path.glob(f"*/large/{name}")
        assert first.samefile(second)
        assert len({int(path.parts[-3]) * count_sites(worker_count) // worker_count for path in (first, second)}) == 2


def test_checker_accepts_the_result_and_finds_a_moved_entry_or_a_changed_bit(sources):
    checker = ViewChecker(CLUSTER_SIZE, 2)
    view = livehist.run_local(build_edited_analysis(2), sources, chunk_size=300)
    checker.check_view(view)
    sums = copy.copy(view.outputs["sums"])
    view.outputs["sums"]["checksum"] += 1
    with pytest.raises(AssertionError, match="sums"):
        checker.check_view(view)
    view.outputs["sums"].update(sums)
    view.outputs["occupancy"].fill([0.1, 0.2], [0.1, 0.2], weight=[0.01, -0.01])
    with pytest.raises(AssertionError, match="projection"):
        checker.check_view(view)
