"""Chunks that do not fit in a worker's memory, through a cluster and `run_local`."""

import numpy as np
import pytest
import uproot

import livehist
from livehist.errors import InvalidRequestError


def process_events(events):
    np.empty(100 << 20 if len(events) < 6 or events.x[0] < 20 else 3 << 30, np.uint8)
    return {"x": events.x.tolist(), "sum": np.sum(np.sqrt(events.x)), "random": [np.random.random()]}


def test_split_chunks_count_once_and_run_local_repeats_them(tmp_path):
    with uproot.recreate(path := tmp_path / "events.root") as file:
        file.mktree("Events", {"x": np.float32}).extend({"x": np.arange(40.0)})
    settings = {"worker": {"memory_limit_bytes": 2 << 30}}
    with livehist.LocalCluster({"cern": tmp_path}, workers_per_site=1, node_settings=settings) as cluster:
        client = cluster.connect()
        client.register_dataset("sample", [path.name])
        view = client.submit(process_events, "sample", chunk_size=20).result(timeout=120)
    assert [split[:3] for split in view.splits] == [("sample", "events.root", entry) for entry in (25, 30, 35)]
    assert (view.outputs["x"], len(set(view.outputs["random"]))) == (list(range(40)), 5)
    local_view = livehist.run_local(process_events, path, chunk_size=20, splits=view.splits)
    assert (local_view.outputs, len(local_view.splits)) == (view.outputs, 3)
    with pytest.raises(InvalidRequestError, match="splits must be"):
        livehist.run_local(process_events, path, splits=[25])


@pytest.mark.parametrize(
    ("options", "expected"), [({"chunk_size": 100}, [[0, 1], [2, 99]]), ({}, [[0], [1], [2], [99]])]
)
def test_chunk_with_selected_entries_is_split_without_empty_parts(tmp_path, options, expected):
    def list_values(events):
        np.empty(3 << 30 if len(events) > 2 else 1, np.uint8)
        return [events.x.tolist()]

    with uproot.recreate(path := tmp_path / "events.root") as file:
        file.mktree("Events", {"x": np.int64}).extend({"x": np.arange(100)})
    settings = {"worker": {"memory_limit_bytes": 2 << 30}}
    with livehist.LocalCluster({"cern": tmp_path}, workers_per_site=1, node_settings=settings) as cluster:
        entries = [("files", path.name, 0, 3), ("files", path.name, 99, 100)]
        view = cluster.connect().submit(list_values, path.name, entries=entries, **options).result(timeout=120)
    assert view.outputs == expected


def test_run_local_repeats_the_splits_for_large_arrays_by_itself(tmp_path):
    def analysis(events):
        np.empty((len(events), 1_000))
        return {"sum": np.sum(np.sqrt(events.x)), "random": [np.random.random()]}

    with uproot.recreate(path := tmp_path / "events.root") as file:
        file.mktree("Events", {"x": np.float32}).extend({"x": np.arange(10_000.0)})
    with livehist.LocalCluster({"cern": tmp_path}, workers_per_site=1) as cluster:
        view = cluster.connect().submit(analysis, path.name).result(timeout=120)
    assert [split.entry for split in view.splits] == list(range(1_000, 10_000, 1_000))
    assert livehist.run_local(analysis, path).outputs == view.outputs
