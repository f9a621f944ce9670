"""Chunks that are divided because an analysis reads too many bytes of them, or is slow."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import awkward as ak
import numpy as np
import pytest
import uproot

import livehist
from livehist.model.chunks import MAX_CALL_BYTES

EVENT_COUNT, CLUSTER_EVENT_COUNT = 6400, 100
COLUMN_NAMES = [f"c{index}" for index in range(5)]
COLUMN_BYTES = MAX_CALL_BYTES * 42 // 100  # Two columns fit in one call, four in two calls, and five in four.


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    values = np.ones((CLUSTER_EVENT_COUNT, COLUMN_BYTES // EVENT_COUNT // 8))
    with uproot.recreate(directory / "wide.root", compression=None) as file:
        tree = file.mktree("Events", {"x": np.int64, **dict.fromkeys(COLUMN_NAMES, np.dtype(("f8", values.shape[1:])))})
        for entries in np.arange(EVENT_COUNT).reshape(-1, CLUSTER_EVENT_COUNT):
            tree.extend({"x": entries, **dict.fromkeys(COLUMN_NAMES, values)})
    with uproot.recreate(directory / "narrow.root") as file:
        file.mktree("Events", {"x": np.int64}).extend({"x": np.arange(EVENT_COUNT)})
    yield directory
    os.remove(directory / "wide.root")


@pytest.fixture(scope="module")
def client(directory):
    with livehist.LocalCluster({"site": directory}, workers_per_site=2, slots_per_worker=2) as cluster:
        client = cluster.connect()
        for name in ("wide", "narrow"):
            client.register_dataset(name, f"{name}.root")
        yield client


def describe_call(events):
    return {"starts": [int(events.x[0])], "count": len(events), "root": float(np.sqrt(events.x.to_numpy().sum()))}


def read_columns(column_count):
    def process(events):
        for name in COLUMN_NAMES[:column_count]:
            try:
                events[name]
            except BaseException:
                return {"caught": 1}
        return describe_call(events) | {"random": np.random.random()}

    return process


def read_columns_for_last_event(events):
    return read_columns(5 if events.x[-1] == EVENT_COUNT - 1 else 0)(events)


def read_columns_in_thread(events):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(read_columns(3), events).result()


@pytest.mark.parametrize(
    ("analysis", "expected_starts"),
    [
        (read_columns(0), [0]),
        (read_columns(2), [0]),
        (read_columns(3), [0, 3200]),
        (read_columns(5), [0, 1600, 3200, 4800]),
        (read_columns_for_last_event, [0, 3200, 4800]),
        (read_columns_in_thread, [0, 3200]),
    ],
)
def test_calls_depend_only_on_the_bytes_that_are_read(client, directory, analysis, expected_starts):
    view = client.submit(analysis, "wide").result(120)
    assert view.outputs["starts"] == expected_starts
    assert view.outputs["count"] == EVENT_COUNT
    assert view.coverage == [("wide", "wide.root", 0, EVENT_COUNT)]
    assert view.event_counts_by_dataset == {"wide": (EVENT_COUNT, EVENT_COUNT)}
    assert [split.entry for split in view.splits] == expected_starts[1:]
    assert livehist.run_local(analysis, directory / "wide.root").outputs == view.outputs
    assert livehist.run_local(analysis, directory / "wide.root", splits=view.splits).outputs == view.outputs


def test_warm_executor_divides_like_a_cold_one(directory):
    paths = dict.fromkeys(("a", "b", "c"), directory / "wide.root")

    def process(events):
        return read_columns({"a": 5, "b": 1, "c": 3}[events.metadata["dataset"]])(events)

    view = livehist.run_local(process, paths, allow_duplicates=True)
    assert view.outputs["starts"] == [0, 1600, 3200, 4800, 0, 0, 3200]


def test_explicit_chunk_size_is_not_divided_by_bytes(client):
    assert client.submit(read_columns(3), "wide", chunk_size=EVENT_COUNT).result(120).outputs["starts"] == [0]


@pytest.mark.parametrize(("options", "expected_count"), [({}, 2), ({"chunksize": 100_000}, 1)])
def test_coffea_runner_divides_unless_it_has_a_chunksize(client, options, expected_count):
    from coffea.nanoevents import BaseSchema

    from livehist.coffea import Runner

    def process(events):
        return {"calls": 1, "sum": sum(ak.sum(events[name]) for name in COLUMN_NAMES[:3])}

    outputs = Runner(client, schema=BaseSchema, **options)({"wide": ["wide.root"]}, processor_instance=process)
    assert outputs == {"calls": expected_count, "sum": 3 * EVENT_COUNT * (COLUMN_BYTES // EVENT_COUNT // 8)}


def test_compiled_analysis_is_divided(client):
    @livehist.jit
    def process(events):
        total = 0.0
        for event in events:
            total += event.c0[0] + event.c1[0] + event.c2[0]
        return total

    view = client.submit(process, "wide").result(120)
    assert (view.outputs, len(view.splits)) == (3 * EVENT_COUNT, 1)


def test_skim_of_a_divided_chunk_keeps_its_order(client):
    def write_skim(events):
        return {"skim": livehist.Snapshot(events[events.x % 800 == 0], "skim")}

    assert len(client.submit(write_skim, "wide").result(120).splits) == 3
    outputs = client.submit(lambda events: events.x.tolist(), "skim").result(120).outputs
    assert outputs == list(range(0, EVENT_COUNT, 800))


def sleep_per_event(seconds_per_chunk, draws_numbers=False):
    def process(events):
        time.sleep(seconds_per_chunk * len(events) / EVENT_COUNT)
        return describe_call(events) | {"random": np.random.random() if draws_numbers else 0.0}

    return process


def test_slow_chunk_is_divided_and_reproduced_from_its_splits(client, directory):
    view = client.submit(sleep_per_event(12), "narrow").result(120)
    assert len(view.splits) >= 3
    assert view.outputs["starts"] == [0, *(split.entry for split in view.splits)]
    assert livehist.run_local(sleep_per_event(0), directory / "narrow.root", splits=view.splits).outputs == view.outputs


def test_random_numbers_are_divided_by_time_only_to_avoid_a_timeout(client, directory):
    whole, divided = (client.submit(sleep_per_event(8, True), "narrow", chunk_timeout=value) for value in (600, 4))
    local_view = livehist.run_local(sleep_per_event(5, True), directory / "narrow.root", chunk_timeout=3)
    assert whole.result(120).outputs["starts"] == [0]
    for view in (divided.result(120), local_view):
        assert view.splits
        assert view.outputs["count"] == EVENT_COUNT
