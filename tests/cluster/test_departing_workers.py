"""A worker that gets SIGTERM takes neither finished chunks nor the last copy of a derived file with it."""

import os
import shutil
import signal
import time

import numpy as np
import psutil
import pytest

import livehist
from livehist.cli.main import main
from tests.cluster.test_derived_data import wait_until, write_tree
from tests.cluster.test_derived_life_cycle import read_ids, submit_skim

IDS = list(range(600))


@pytest.fixture
def cluster(tmp_path):
    for index, ids in enumerate(np.reshape(IDS, (12, -1))):
        write_tree(tmp_path / f"{index:02}.root", {"id": ids})
    with livehist.LocalCluster({"site": tmp_path}, workers_per_site=3) as cluster:
        cluster.connect().register_dataset("main", "*.root")
        yield cluster


def list_workers(cluster):
    return [node for node in cluster.nodes if node.role == "worker"]


def terminate_nodes(nodes):
    for node in nodes:
        os.kill(node.pid, signal.SIGTERM)
    wait_until(lambda: not any(psutil.pid_exists(node.pid) for node in nodes))
    for node in nodes:
        assert "WARNING" not in node.log_path.read_text()


def test_skim_survives_the_departure_of_every_worker(cluster):
    submit_skim(client := cluster.connect(), "skim").result(120)
    assert not any("derived@submaster-site" in file.replicas for file in client.list_files("skim"))
    terminate_nodes(workers := list_workers(cluster))
    for worker in workers:
        shutil.rmtree(worker.state_directory)
    cluster.add_worker("site")
    assert read_ids(client, "skim") == IDS
    assert client.get_dataset("skim").unavailable_file_count == 0


def test_skim_without_a_copy_is_listed_as_incomplete(cluster, capsys):
    submit_skim(client := cluster.connect(), "skim").result(120)
    (file,) = client.list_files("skim")
    holders = [root.removeprefix("derived@") for root in file.replicas]
    cluster.kill_node(holders[0])
    assert client.get_dataset("skim").unavailable_file_count == 0
    cluster.kill_node(holders[1])
    wait_until(lambda: client.get_dataset("skim").unavailable_event_count == len(IDS))
    with pytest.raises(SystemExit):
        main(["dataset", "list", "--url", cluster.url, "--token", cluster.token])
    assert "skim is incomplete: 1 files with 600 events have no reachable copy" in capsys.readouterr().out
    shutil.rmtree(cluster.get_node(holders[0]).state_directory / "derived")
    cluster.restart_node(holders[0])
    wait_until(lambda: holders[0] in client.get_cluster_status().sites[0].slots_by_worker)
    wait_until(lambda: {info.name: info.unavailable_file_count for info in client.list_datasets()}["skim"] == 1)
    cluster.restart_node(holders[1])
    wait_until(lambda: client.get_dataset("skim").unavailable_file_count == 0)
    assert read_ids(client, "skim") == IDS


def test_chunk_that_outlasts_the_drain_timeout_moves_to_another_worker(tmp_path):
    def list_ids(events):
        while not release_path.exists():
            time.sleep(0.05)
        return events.id.tolist()

    write_tree(tmp_path / "all.root", {"id": np.array(IDS)})
    release_path, settings = tmp_path / "release", {"worker": {"drain_timeout": 4.0}}
    with livehist.LocalCluster({"site": tmp_path}, 1, node_settings=settings) as cluster:
        query = (client := cluster.connect()).submit(list_ids, "all.root")
        wait_until(lambda: client.get_cluster_status().sites[0].busy_slot_count)
        terminate_nodes(list_workers(cluster))
        release_path.touch()
        cluster.add_worker("site")
        assert query.result(120).outputs == IDS
