"""Splits that executors make in place, which must not depend on what an executor ran before."""

import functools
import os
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import awkward as ak
import msgspec
import numpy as np
import pytest
import uproot

import livehist
from livehist.executor.splitting import LARGE_ARRAY_BYTES, PART_ARRAY_BYTES
from livehist.model.chunks import SPLIT_VERSION
from livehist.model.queries import FailureKind, QueryOptions
from tests.unit.pool_fixtures import start_node

EVENT_COUNT = 10  # Of each chunk of `node`.
BYTES_PER_EVENT = PART_ARRAY_BYTES // 2
EXPECTED_SPLITS = (2, 4, 6, 8)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with start_node(tmp_path_factory.mktemp("node")) as node:
        yield node


def allocate_per_event(events):
    return np.empty((len(events), BYTES_PER_EVENT), np.uint8)


def describe_call(events):
    return [(events.metadata["entrystart"], events.metadata["entrystop"], events.x.tolist(), np.random.random())]


@functools.cache
def load_table(byte_count=EVENT_COUNT * BYTES_PER_EVENT):
    return len(np.zeros(byte_count, np.uint8))


class SharedTable:
    __livehist_shared__ = True
    length = None

    def load(self):
        self.length = self.length or len(np.zeros(EVENT_COUNT * BYTES_PER_EVENT, np.uint8))


SHARED_TABLE = SharedTable()
CALLS = []


def use_constant_array(events):
    np.zeros(LARGE_ARRAY_BYTES + len(events), np.uint8)


def use_cached_table(events):
    load_table(LARGE_ARRAY_BYTES if len(events) > 1 else 1)


def use_shared_table_for_last_event(events):
    if 9 in events.x:
        SHARED_TABLE.load()


def allocate_in_thread(events):
    with ThreadPoolExecutor() as pool:
        pool.submit(allocate_per_event, events).result()


def fail_for_last_part(events):
    allocate_per_event(events)
    np.max(events.x[events.x < 7].to_numpy())


def use_tables_and_events(events):
    for index in range(12):
        load_table(LARGE_ARRAY_BYTES + index)
    SHARED_TABLE.load()
    use_constant_array(events)
    allocate_per_event(events)
    load_table()


def catch_memory_error(events):
    try:
        allocate_per_event(events)
    except MemoryError:
        events["x"] = -1


def modify_state_and_columns(events):
    CALLS.append(1)
    events.y.to_numpy()[:] += 1
    allocate_per_event(events)
    assert len(CALLS) == 1 and ak.all(events.y == 2 * events.x + 1)


def hold_temporary_files(events):
    paths = [Path("intermediate"), Path(tempfile.gettempdir(), "intermediate")]
    for path in paths:
        path.touch(exist_ok=False)
    allocate_per_event(events)
    for path in paths:
        path.unlink()


def hold_file_at_a_literal_path(events):
    (path := Path(f"/tmp/intermediate-{os.getpid()}")).touch(exist_ok=False)
    allocate_per_event(events)
    path.unlink()


def hold_thread(events):
    assert threading.active_count() == 1
    (thread := threading.Thread(target=(ended := threading.Event()).wait)).start()
    allocate_per_event(events)
    ended.set()
    thread.join()


UNSPLIT_CASES = [
    use_constant_array,
    use_cached_table,
    use_shared_table_for_last_event,
    allocate_in_thread,
    fail_for_last_part,
]
SPLIT_CASES = [
    allocate_per_event,
    use_tables_and_events,
    catch_memory_error,
    modify_state_and_columns,
    hold_temporary_files,
    hold_file_at_a_literal_path,
    hold_thread,
]


@pytest.mark.parametrize("function", UNSPLIT_CASES + SPLIT_CASES)
def test_new_and_used_executors_split_alike(node, function):
    def analysis(events):
        function(events)
        return {"calls": describe_call(events), "pids": {os.getpid()}}

    job = node.build_job(analysis, job_id=function.__name__, split_version=SPLIT_VERSION)
    first, second = (node.runner.run(node.pool.execute_run(job, node.build_chunks()[:1], {})) for _ in range(2))
    assert first.failures == second.failures == []
    assert first.partial.splits == second.partial.splits == ({0: EXPECTED_SPLITS} if function in SPLIT_CASES else {})
    outputs = first.partial.outputs.to_user()
    assert outputs == second.partial.outputs.to_user() and len(outputs["pids"]) == 1
    assert all(values == list(range(start, stop)) for start, stop, values, _ in outputs["calls"])
    assert [value for call in outputs["calls"] for value in call[2]] == list(range(EVENT_COUNT))
    assert len({call[3] for call in outputs["calls"]}) == len(outputs["calls"])


@pytest.mark.parametrize("replica", ["local", "remote"])
def test_parts_keep_their_order_among_whole_chunks(node, replica):
    def analysis(events):
        if 10 <= events.x[0] < 30:
            allocate_per_event(events)
        return {"entries": events.x.tolist(), "keys": {-entry: 1 for entry in events.x.tolist()}}

    partial = node.run_analysis(analysis, replica, split_version=SPLIT_VERSION).partial
    assert partial.splits == {1: (12, 14, 16, 18), 2: (22, 24, 26, 28)}
    outputs = partial.outputs.to_user()
    assert outputs["entries"] == [-key for key in outputs["keys"]] == list(range(40))


def test_different_outputs_of_a_split_and_a_whole_chunk_are_reported_as_a_user_error(node):
    def analysis(events):
        return [len(allocate_per_event(events))] if events.x[0] < EVENT_COUNT else 1

    [failure] = node.run_analysis(analysis, split_version=SPLIT_VERSION).failures
    assert failure.kind is FailureKind.USER and "type differs between chunks" in failure.message


def test_running_extremum_of_a_trial_call_is_refused_in_a_split_chunk(node):
    highest = [100]

    def analysis(events):
        allocate_per_event(events)
        highest[0] = max(highest[0], *events.x)
        return livehist.Max(highest[0])

    [failure] = node.run_analysis(analysis, split_version=SPLIT_VERSION).failures
    assert "had entries at submission" in failure.message


def test_large_outputs_permit_larger_arrays(node):
    def analysis(events):
        allocate_per_event(events)
        return np.ones(1 << 20)

    assert node.run_analysis(analysis, split_version=SPLIT_VERSION).partial.splits == {}


def test_query_that_was_stored_without_the_rule_is_not_split(node):
    options = msgspec.convert({"chunk_size": 100_000, "plan_version": 2}, QueryOptions)
    job = node.build_job(lambda events: [len(allocate_per_event(events))], **msgspec.structs.asdict(options))
    assert node.run_job(job).partial.outputs.to_user() == [EVENT_COUNT] * 4


@pytest.fixture
def path(tmp_path):
    with uproot.recreate(tmp_path / "a.root") as file:
        file.mktree("Events", {"x": np.int64}).extend({"x": np.arange(EVENT_COUNT)})
    return str(tmp_path / "a.root")


def describe_large_call(events):
    allocate_per_event(events)
    return describe_call(events)


def test_explicit_chunk_size_is_split_only_on_request(path):
    view = livehist.run_local(describe_large_call, path)
    assert tuple(split.entry for split in view.splits) == EXPECTED_SPLITS
    assert livehist.run_local(describe_large_call, path, chunk_size=100_000).splits == []
    assert livehist.run_local(describe_large_call, path, splits=view.splits).outputs == view.outputs


def test_analysis_with_settings_of_the_client_is_split(path):
    with np.printoptions(precision=3):
        view = livehist.run_local(describe_large_call, path)
    assert tuple(split.entry for split in view.splits) == EXPECTED_SPLITS


def test_given_splits_replace_those_at_large_arrays(path):
    """A worker without the fast paths creates other arrays, so its view may have fewer splits."""
    splits = livehist.run_local(describe_large_call, path).splits
    for expected in ([], splits[1:2]):
        assert livehist.run_local(describe_large_call, path, splits=expected).splits == expected


@pytest.mark.parametrize("function", [allocate_per_event, catch_memory_error, fail_for_last_part])
def test_abandoned_calls_leave_no_rows_or_files(path, tmp_path, function):
    def analysis(events):
        Path("out", f"{events.metadata['entrystart']}.txt").write_text("x" * len(events))
        function(events)
        return {
            "skim": livehist.Snapshot(ak.zip({"x": events.x}), dataset="skim"),
            "friend": livehist.Friend(ak.zip({"z": 3 * events.x}), name="tripled"),
        }

    directory = tmp_path / "derived"
    view = livehist.run_local(analysis, path, output_directory="out", derived_directory=directory)
    assert len(view.splits) == (0 if function is fail_for_last_part else len(EXPECTED_SPLITS))
    assert sum(item.stat().st_size for item in directory.rglob("*.txt")) == EVENT_COUNT
    skim = livehist.run_local(lambda events: events.x.tolist(), str(directory / "skim/*.root"))
    assert skim.outputs == list(range(EVENT_COUNT))
    friend = livehist.run_local(lambda events: events.z.tolist(), path, friends="tripled", derived_directory=directory)
    assert friend.outputs == list(range(0, 3 * EVENT_COUNT, 3))
