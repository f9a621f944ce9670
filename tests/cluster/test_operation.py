"""Draining, rolling restarts, usage, and one user's share of the masters."""

import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
import uproot

import livehist
from livehist.master.job_queues import SATURATING_JOB_COUNT

TIMEOUT = 120
EVENT_COUNT = 1000


@pytest.fixture
def data_directory(tmp_path):
    with uproot.recreate(tmp_path / "data" / "events.root") as file:
        file.mktree("Events", {"x": np.int64}).extend({"x": np.arange(EVENT_COUNT)})
    return tmp_path / "data"


def run_command(cluster, *arguments):
    environment = os.environ | {"LIVEHIST_URL": cluster.url, "LIVEHIST_TOKEN": cluster.token}
    command = [sys.executable, "-m", "livehist", *arguments]
    return subprocess.check_output(command, env=environment, text=True, timeout=TIMEOUT)


def wait_for_site(client, predicate):
    deadline = time.monotonic() + TIMEOUT
    while not predicate(site := client.get_cluster_status().sites[0]):
        assert time.monotonic() < deadline, site
        time.sleep(0.1)


def build_analysis(chunk_seconds):
    return lambda events: time.sleep(chunk_seconds) or int(np.sum(events.x))


def test_rolling_restart_keeps_the_result_of_a_running_query(data_directory, require_program):
    require_program("etcd")
    with livehist.LocalCluster({"cern": data_directory}, master_count=3) as cluster:
        client = cluster.connect()
        query = client.submit(build_analysis(0.3), "events.root", chunk_size=10)
        for node in cluster.nodes:
            assert "is drained" in run_command(cluster, "cluster", "drain", node.name)
            status = client.get_cluster_status()
            assert status.leader != node.name and not status.sites[0].slots_by_worker.get(node.name)
            cluster.restart_node(node.name)
            wait_for_site(client, lambda site: sum(site.slots_by_worker.values()) == 2)
        assert query.result(TIMEOUT).outputs == sum(range(EVENT_COUNT))


def test_master_is_drained_only_while_both_others_can_vote(require_program):
    require_program("etcd")
    with livehist.LocalCluster({"cern": None}, 0, master_count=3) as cluster, ThreadPoolExecutor() as threads:
        client = cluster.connect()
        leader = client.get_cluster_status().leader
        follower = next(node for node in cluster.nodes if node.role == "master" and node.name != leader)
        cluster.kill_node(follower.name)
        shutil.rmtree(follower.state_directory / "etcd")
        drain = threads.submit(client.drain_node, leader)
        assert not wait([drain], timeout=2).done
        cluster.restart_node(follower.name)
        drain.result(TIMEOUT)
        cluster.kill_node(leader)
        assert client.create_token("user_a")


def test_drain_waits_for_a_submaster_to_attach_to_a_new_leader():
    with livehist.LocalCluster({"cern": None}, 0) as cluster, ThreadPoolExecutor() as threads:
        client = cluster.connect()
        os.kill(cluster.get_node("submaster-cern").pid, signal.SIGSTOP)
        cluster.restart_node("master-0")
        client.get_cluster_status()
        drain = threads.submit(client.drain_node, "submaster-cern")
        assert not wait([drain], timeout=1).done
        os.kill(cluster.get_node("submaster-cern").pid, signal.SIGCONT)
        drain.result(TIMEOUT)


def test_drained_worker_stops_without_repeated_chunks_and_is_lost_until_it_is_drained_again(data_directory):
    with livehist.LocalCluster({"cern": data_directory}) as cluster:
        client = cluster.connect()
        with pytest.raises(livehist.AuthenticationError, match="only the administrator"):
            cluster.connect("user_a").drain_node("worker-cern-0")
        with pytest.raises(livehist.NotFoundError, match="is named 'master-1'"):
            client.drain_node("master-1")
        client.drain_node("master-0")
        query = client.submit(build_analysis(0.1), "events.root", chunk_size=20, speculation=False)
        wait_for_site(client, lambda _: query.get_info().event_count)
        client.drain_node("worker-cern-0")
        cluster.kill_node("worker-cern-0")
        view = query.result(TIMEOUT)
        assert (view.outputs, view.info.usage.chunk_count) == (sum(range(EVENT_COUNT)), EVENT_COUNT // 20)

        cluster.kill_node("worker-cern-1")
        wait_for_site(client, lambda site: not site.slots_by_worker)
        cluster.restart_node("master-0")
        assert "Lost workers at cern: worker-cern-0, worker-cern-1\n" in run_command(cluster, "cluster", "status")
        client.drain_node("worker-cern-1")
        cluster.restart_node("master-0")
        assert "Lost workers at cern: worker-cern-0\n" in run_command(cluster, "cluster", "status")
        client.drain_node("worker-cern-0")
        assert client.get_cluster_status().sites[0].lost_workers == []


def test_skim_outlives_all_workers_that_were_drained(data_directory):
    with livehist.LocalCluster({"cern": data_directory}) as cluster:
        client = cluster.connect()
        query = client.submit(
            lambda events: livehist.Snapshot({"x": events.x}, dataset="skim"), "events.root", chunk_size=100
        )
        query.result(TIMEOUT)
        cluster.add_worker("cern")
        for name in ("worker-cern-0", "worker-cern-1"):
            run_command(cluster, "cluster", "drain", name)
            cluster.kill_node(name)
        assert client.submit(build_analysis(0), "skim").result(TIMEOUT).outputs == sum(range(EVENT_COUNT))


def test_skim_outlives_the_disk_of_a_drained_submaster(data_directory):
    with livehist.LocalCluster({"cern": data_directory}, 1) as cluster:
        client = cluster.connect()
        client.submit(lambda events: livehist.Snapshot({"x": events.x}, "skim"), "events.root").result(TIMEOUT)
        with pytest.raises(livehist.LivehistError, match="fewer than 2 other nodes"):
            client.drain_node("submaster-cern")
        cluster.add_worker("cern")
        client.drain_node("submaster-cern")
        for name in ("worker-cern-0", "submaster-cern"):
            cluster.kill_node(name)
            shutil.rmtree(cluster.get_node(name).state_directory / "derived")
        cluster.restart_node("submaster-cern")
        assert client.submit(build_analysis(0), "skim").result(TIMEOUT).outputs == sum(range(EVENT_COUNT))


def test_usage_and_query_list_name_the_owner(data_directory):
    with livehist.LocalCluster({"cern": data_directory}) as cluster:
        admin, client, other_client = map(cluster.connect, ("admin", "user_a", "user_b"))
        admin.register_dataset("sample", "events.root")
        info = other_client.submit(build_analysis(0), "sample").result(TIMEOUT).info  # It stores the shared modules.
        for _ in range(66):
            client.submit(build_analysis(0.5), "sample", chunk_size=1)
        later_info = other_client.submit(build_analysis(0), "sample").result(TIMEOUT).info
        (usage,) = other_client.get_cluster_usage()
        assert (
            usage.stored_byte_count == info.stored_byte_count + later_info.stored_byte_count and usage.slot_seconds > 0
        )
        (row,) = (line for line in run_command(cluster, "cluster", "usage").splitlines() if "user_a" in line)
        assert row.split()[-4:-2] == ["66", "0"]
        assert "user_a" in run_command(cluster, "query", "list")


def test_deferred_jobs_complete_across_a_restart_of_the_master(data_directory):
    with livehist.LocalCluster({"cern": data_directory}) as cluster:
        client = cluster.connect()
        client.register_dataset("sample", "events.root")
        blockers = [client.submit(build_analysis(1), "sample", chunk_size=1) for _ in range(SATURATING_JOB_COUNT)]
        cancelled, *queries = (client.submit(build_analysis(0), "sample") for _ in range(5))
        assert "waiting for earlier queries of its user" in dict(map(reversed, cancelled.get_timeline()))
        cancelled.cancel()
        assert queries[-1].result(TIMEOUT).outputs == sum(range(EVENT_COUNT))
        cluster.restart_node("master-0")
        for query in blockers:
            query.cancel()
        assert {query.result(TIMEOUT).outputs for query in queries} == {sum(range(EVENT_COUNT))}


def test_local_cluster_keeps_its_addresses_across_an_immediate_restart(tmp_path):
    addresses = []
    for _ in range(2):
        with livehist.LocalCluster({"cern": None}, 0, state_directory=tmp_path) as cluster:
            cluster.connect().get_cluster_status()
            addresses.append([node.address for node in cluster.nodes])
    assert addresses[0] == addresses[1]
