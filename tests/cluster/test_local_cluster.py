import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import time

import psutil
import pytest

from livehist import LivehistError, LocalCluster
from livehist.testing.generator import generate_dataset

TIMEOUT = 120
FILE_COUNT, EVENTS_PER_FILE = 6, 500
EXPECTED_OUTPUTS = {"count": FILE_COUNT * EVENTS_PER_FILE}


def generate_roots(directory, names):
    roots = {name: directory / "data" / name for name in names}
    generate_dataset(roots, "dy", file_count=FILE_COUNT, event_count=EVENTS_PER_FILE, process_count=1)
    return roots


def submit_count(client):
    return client.submit(lambda events: {"count": len(events.MET_pt)}, "dy")


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def list_running(processes):
    running = []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                running.append(process)
    return running


def list_reachable_sites(client):
    return [site.name for site in client.get_cluster_status().sites if site.is_reachable]


def test_nodes_restart_from_any_state_and_results_survive_reopening(tmp_path):
    roots = generate_roots(tmp_path, ["cern"])
    data_files = sorted(roots["cern"].rglob("*"))
    with LocalCluster(roots, workers_per_site=1, state_directory=tmp_path / "state") as cluster:
        master, submaster, worker = cluster.nodes
        assert [node.role for node in cluster.nodes] == ["master", "submaster", "worker"]
        assert master.site != submaster.site == worker.site == "cern"
        with pytest.raises(LivehistError, match="already in use"):
            LocalCluster(roots, state_directory=tmp_path / "state")
        client = cluster.connect()
        client.register_dataset("dy", "dy/*.root")
        os.kill(master.pid, signal.SIGSTOP)
        cluster.kill_node(submaster.name)
        shutil.rmtree(submaster.state_directory)
        for node in (master, submaster, worker):
            assert cluster.restart_node(node.name).pid == cluster.get_node(node.name).pid != node.pid
            assert not psutil.pid_exists(node.pid)
        query = submit_count(cluster.connect(user="alice"))
        assert query.result(TIMEOUT).outputs == EXPECTED_OUTPUTS
        assert query.get_info().user == "alice"
        processes = psutil.Process(cluster.nodes[0].pid).parent().children(recursive=True)
    assert not list_running(processes)
    assert sorted(roots["cern"].rglob("*")) == data_files
    with LocalCluster(roots, workers_per_site=0, state_directory=tmp_path / "state") as cluster:
        client = cluster.connect()
        assert client.get_dataset("dy").file_count == FILE_COUNT
        assert client.get_query(query.id).result(TIMEOUT).outputs == EXPECTED_OUTPUTS


def test_partition_local_roots_and_added_worker(tmp_path):
    roots = generate_roots(tmp_path, ["first", "second"])
    sites, worker_roots = {"cern": None, "fnal": None}, {"cern": [roots["first"]]}
    with LocalCluster(sites, {"cern": 1}, worker_roots=worker_roots, execution_log=True) as cluster:
        assert cluster.add_worker("fnal", storage_root=roots["second"]) in cluster.nodes
        client = cluster.connect()
        assert client.register_dataset("dy", "dy/*.root").file_count == FILE_COUNT
        cluster.partition_site("fnal")
        query = submit_count(client)
        wait_until(lambda: list_reachable_sites(client) == ["cern"])
        assert query.get_view().event_count < EXPECTED_OUTPUTS["count"]
        cluster.set_link("fnal", rtt_ms=10, mbit_s=50)
        cluster.heal_network()
        assert query.result(TIMEOUT).outputs == EXPECTED_OUTPUTS
        assert any(path.stat().st_size for path in cluster.execution_log_directory.iterdir())
    assert not cluster.state_directory.exists()


def test_partition_of_the_leading_site_elects_another_master(tmp_path, require_program):
    require_program("etcd")
    sites = generate_roots(tmp_path, ["cern"]) | {"desy": None, "fnal": None}
    with LocalCluster(sites, {"cern": 1}, state_directory=tmp_path / "state", master_count=3) as cluster:
        assert [node.site for node in cluster.nodes if node.role == "master"] == list(sites)
        client = cluster.connect()
        client.register_dataset("dy", "dy/*.root")
        leader = client.get_cluster_status().leader
        cluster.partition_site(cluster.get_node(leader).site)
        wait_until(lambda: client.get_cluster_status().leader != leader)
        cluster.heal_network()
        query = submit_count(client)
        assert query.result(TIMEOUT).outputs == EXPECTED_OUTPUTS
    with pytest.raises(LivehistError, match="different number of masters"):
        LocalCluster(sites, 0, state_directory=tmp_path / "state")
    with LocalCluster(sites, 0, state_directory=tmp_path / "state", master_count=3) as cluster:
        assert cluster.connect().get_query(query.id).result(TIMEOUT).outputs == EXPECTED_OUTPUTS


def test_corrupt_copy_of_a_blob_that_nobody_reads_is_replaced(tmp_path, require_program):
    require_program("etcd")
    with LocalCluster(generate_roots(tmp_path, ["cern"]), 0, master_count=3) as cluster:
        client = cluster.connect()
        blob = client.register_dataset("dy", "dy/*.root").manifest_blob
        leader = client.get_cluster_status().leader
        follower = next(node for node in cluster.nodes if node.role == "master" and node.name != leader)
        path = follower.state_directory / "blobs" / blob
        wait_until(path.exists)
        expected = path.read_bytes()
        path.write_bytes(expected[:-1] + bytes([expected[-1] ^ 1]))
        cluster.restart_node(follower.name)  # A pass of the scrub begins at each start.
        wait_until(lambda: path.with_name(f".corrupt-{blob}").exists() and path.exists())
        assert path.read_bytes() == expected


def test_sole_master_without_its_metadata_keeps_its_blobs(tmp_path):
    sites = generate_roots(tmp_path, ["cern"])
    with LocalCluster(sites, 0, state_directory=tmp_path / "state") as cluster:
        blob = cluster.connect().register_dataset("dy", "dy/*.root").manifest_blob
        directory = cluster.get_node("master-0").state_directory
    (directory / "metadata.sqlite").unlink()
    with pytest.raises(LivehistError, match="missing or empty"):
        LocalCluster(sites, 0, state_directory=tmp_path / "state").close()
    assert (directory / "blobs" / blob).exists()


def test_no_process_outlives_a_killed_parent(tmp_path):
    script = (
        "import livehist, signal\n"
        "cluster = livehist.LocalCluster({'cern': None}, workers_per_site=1, state_directory='state')\n"
        "print(cluster.nodes[-1].pid, flush=True)\n"
        "signal.pause()"
    )
    with subprocess.Popen([sys.executable, "-c", script], cwd=tmp_path, stdout=subprocess.PIPE) as parent:
        try:
            os.kill(int(parent.stdout.readline()), signal.SIGSTOP)
            processes = psutil.Process(parent.pid).children(recursive=True)
        finally:
            parent.kill()
    assert len(processes) >= 6
    wait_until(lambda: not list_running(processes))


def test_start_up_failure_reports_the_log_of_the_node():
    with socket.create_server(("127.0.0.1", 0)) as occupied_socket:
        settings = {"master": {"metrics_port": occupied_socket.getsockname()[1]}}
        with pytest.raises(LivehistError, match=r"(?s)master-0 exited.*cannot listen on metrics_port"):
            LocalCluster({"cern": None}, workers_per_site=0, node_settings=settings)


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ({"sites": {}}, "at least one site"),
        ({"sites": {"../cern": None}}, "site name"),
        ({"sites": {"cern": "no/such/directory"}}, "no/such/directory is not a directory"),
        ({"master_count": 2}, "master_count"),
        ({"workers_per_site": -1}, "workers_per_site"),
        ({"wan_rtt_ms": -1}, "wan_rtt_ms"),
        ({"worker_roots": {"fnal": []}}, "no site is named 'fnal'"),
    ],
)
def test_invalid_arguments_are_named(arguments, expected_text):
    with pytest.raises(LivehistError, match=expected_text):
        LocalCluster(**{"sites": {"cern": None}} | arguments)
