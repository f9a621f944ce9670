"""The full-size benchmark's files, limit and check of views."""

import copy
import json

import numpy as np
import pytest

import livehist
from benchmarks.full_size.analysis import ViewChecker, build_edited_analysis
from benchmarks.full_size.bare_loop import measure_scan
from benchmarks.full_size.copy_log import log_changes
from benchmarks.full_size.data import CLUSTER_SIZE, count_sites, link_files, write_sources
from benchmarks.full_size.lost_copies import SavedCopies
from benchmarks.full_size.saved_ranges import SavedRanges, count_repeated_calls
from benchmarks.full_size.skim import check_summary, compute_expected_summary


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    return write_sources(tmp_path_factory.mktemp("sources"), CLUSTER_SIZE, 2)


def test_bare_loop_sums_a_quarter_of_the_bytes(sources):
    byte_count, _ = measure_scan(sources, 10, is_direct=False)
    assert byte_count / sources[0].stat().st_size == pytest.approx(0.25, abs=0.01)


@pytest.mark.parametrize(("worker_count", "is_spread"), [(2, False), (12, False), (12, True)])
def test_each_file_has_equal_replicas_at_two_sites(sources, tmp_path, worker_count, is_spread):
    for index in range(worker_count):
        link_files(tmp_path / str(index), sources, index, worker_count, 100, is_spread)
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


def test_lost_coverage_redone_events_and_absent_logs_are_found():
    name, saved_ranges = "large/part000001.root", SavedRanges(2, 2 * CLUSTER_SIZE)
    saved_ranges.add_coverage([livehist.EventRange("large", name, 0, CLUSTER_SIZE)])
    with pytest.raises(AssertionError, match="lost 1 clusters"):
        saved_ranges.add_coverage([livehist.EventRange("large", name, CLUSTER_SIZE, 2 * CLUSTER_SIZE)])
    shown_at = saved_ranges.shown_times[1, 0]
    records = [{"file": name, "start": 0, "stop": CLUSTER_SIZE, "time": shown_at + delay} for delay in (-9, -1, 3)]
    assert count_repeated_calls(saved_ranges.shown_times, records) == (3, 2, [records[2] | {"delay": 3}])
    with pytest.raises(AssertionError, match="no call for 1 shown"):
        count_repeated_calls(saved_ranges.shown_times, [])


@pytest.mark.parametrize(
    ("stored_times", "expected_holders", "expected_live_holders", "is_allowed"),
    [
        ({"a": 1, "b": 2, "c": 2}, ["a", "b", "c"], [], True),
        ({"a": 1, "b": 2, "live": 2}, ["a", "b", "live"], ["live"], False),
        ({"a": 1, "b": 2, "live": 20}, ["a", "b"], ["live"], False),
        ({"a": 1, "b": 20}, ["a"], [], False),
        ({}, [], [], False),
    ],
)
def test_redone_chunk_is_allowed_only_if_it_was_replicated_and_all_holders_are_dead(
    stored_times, expected_holders, expected_live_holders, is_allowed
):
    first_call = {"query_id": "q", "file": "large/part000000.root", "start": 0, "stop": CLUSTER_SIZE, "rank": 8}
    calls = [first_call | {"time": 0}, first_call | {"time": 50}]
    records = [{"name": "0000008-old", "node": node, "stored": time} for node, time in stored_times.items()]
    records += [{"name": name, "node": "live", "stored": time} for name, time in [("0000008-new", 51), ("0000009-", 1)]]
    copies = SavedCopies(np.array([[10.0]]), calls, [record | {"query_id": "q"} for record in records], "abc")
    assert copies.explain_call(calls[1]) == (expected_holders, expected_live_holders)
    assert copies.explain_call(calls[1]).is_allowed == is_allowed
    assert copies.count_holders() == {(len(expected_holders), expected_holders.count("live")): 1}


def test_copy_log_has_each_stored_and_deleted_file_once(tmp_path, capsys):
    (directory := tmp_path / "workers/worker/derived/worker/files/q").mkdir(parents=True)
    (directory / "part").touch()
    copies = log_changes(tmp_path, log_changes(tmp_path, set()))
    (directory / "part").unlink()
    log_changes(tmp_path, copies)
    stored, deleted = map(json.loads, capsys.readouterr().out.splitlines())
    assert stored.pop("stored") <= deleted.pop("deleted")
    assert stored == deleted == {"node": "worker", "query_id": "q", "name": "part"}


def test_skim_check_finds_a_row_that_moved_to_another_file():
    summary = np.tile(compute_expected_summary(CLUSTER_SIZE), 3)
    check_summary(summary, CLUSTER_SIZE)
    summary[0] += [1, 0, -1]
    with pytest.raises(AssertionError, match=r"2 files, such as \[0, 2\]"):
        check_summary(summary, CLUSTER_SIZE)
