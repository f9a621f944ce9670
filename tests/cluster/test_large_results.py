"""Large results through merge processes and to watchers."""

import contextlib
import time

import numpy as np
import psutil
import pytest
import uproot

import livehist
from livehist.client.view_contents import ViewContent
from livehist.merging.pool import MAX_LOSS_COUNT

EVENT_COUNT = 60
ROWS_PER_EVENT = 20_000


def fill_array(events):
    time.sleep(0.1)
    return {"array": np.random.default_rng(int(events.x[0])).lognormal(0, 10, 600_000), "count": len(events)}


def fill_column(events):
    time.sleep(0.1)
    return {"rows": livehist.Column(events.x[0] + np.arange(ROWS_PER_EVENT) / ROWS_PER_EVENT)}


@pytest.fixture(scope="module")
def data_path(tmp_path_factory):
    with uproot.recreate(path := tmp_path_factory.mktemp("data") / "events.root") as file:
        file.mktree("Events", {"x": np.float64}).extend({"x": np.arange(float(EVENT_COUNT))})
    return path


@pytest.fixture(scope="module")
def cluster(data_path):
    with livehist.LocalCluster({"cern": data_path.parent}, workers_per_site=2) as cluster:
        cluster.connect().register_dataset("sample", [data_path.name])
        yield cluster


def kill_merge_processes(cluster, kills_servers):
    """Return the number of killed processes."""
    daemons = [psutil.Process(node.pid) for node in cluster.nodes if node.role != "worker"]
    processes = []
    for daemon in daemons:
        for child in (child for child in daemon.children() if child.status() != psutil.STATUS_ZOMBIE):
            if child.cmdline() == daemon.cmdline() or "livehist.deploy.result_memory" in child.cmdline():
                processes += [child] * kills_servers + child.children()
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    return len(processes)


@pytest.mark.parametrize("kills_servers", [False, True], ids=["merge processes", "their fork servers too"])
def test_result_is_exact_after_all_merge_processes_were_killed(cluster, data_path, kills_servers):
    client = cluster.connect()
    term, query = client.get_cluster_status().term, client.submit(fill_array, "sample", chunk_size=1)
    assert not next(query.iter_views()).status.is_final
    assert kill_merge_processes(cluster, kills_servers) >= 3
    expected = livehist.run_local(fill_array, [data_path], chunk_size=1).outputs["array"]
    assert np.array_equal(query.result(120).outputs["array"], expected)
    for index in range(MAX_LOSS_COUNT + 1):  # An idle process's end is not the query's fault.
        assert kill_merge_processes(cluster, kills_servers) >= 1
        time.sleep(0.3)
        assert np.array_equal(query.get_view(outputs=["array", str(index)]).outputs["array"], expected)
    assert client.get_cluster_status().term == term


def test_unwatched_query_sends_no_samples(cluster):
    query = cluster.connect().submit(fill_array, "sample", chunk_size=1)
    assert query.result(120).outputs["count"] == EVENT_COUNT
    assert not [text for _, text in query.get_timeline() if text.startswith("sample batches")]


def test_watcher_receives_each_row_of_a_column_about_once(cluster, monkeypatch):
    def record_payload(base, header, payloads):
        payload_sizes.extend(map(len, payloads))
        return apply_difference(base, header, payloads)

    apply_difference, payload_sizes = ViewContent.apply_difference, []
    monkeypatch.setattr(ViewContent, "apply_difference", record_payload)
    views = list(cluster.connect().submit(fill_column, "sample", chunk_size=1, view_interval=0.2).iter_views())
    for view in views:
        entries = np.concatenate([np.arange(item.start, item.stop) for item in view.coverage])
        expected = np.add.outer(entries, np.arange(ROWS_PER_EVENT) / ROWS_PER_EVENT).ravel()
        assert np.array_equal(view.outputs["rows"], expected)
    assert len(views) >= 4
    assert sum(payload_sizes) < 1.1 * 8 * EVENT_COUNT * ROWS_PER_EVENT
