import contextlib
import http.client
import os
import signal
import subprocess
import sys
import time

import pytest

import livehist
from livehist.client.settings import read_settings
from livehist.deploy.hosting import read_cluster_record
from livehist.deploy.ports import PortReservations
from livehist.testing.generator import generate_dataset, write_file
from livehist.transport.addresses import split_address
from tests.storage_servers import start_https_server

COMMAND = [sys.executable, "-m", "livehist"]
TIMEOUT = 300


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("LIVEHIST_CONFIG", str(tmp_path / "home" / "client.toml"))
    yield
    if read_cluster_record(tmp_path / "livehist-state"):
        run_command("cluster down")


def run_command(arguments, expected_status=0):
    result = subprocess.run([*COMMAND, *arguments.split()], capture_output=True, text=True, timeout=TIMEOUT)
    assert result.returncode == expected_status, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result.stdout + result.stderr


def write_topology(directory, master_count):
    """Write a one-site topology on a loopback address of its own, where the default ports are free."""
    with contextlib.closing(PortReservations(directory / "addresses.toml")) as ports:
        host, _ = split_address(ports.reserve_permanent_address("host"))
    (directory / "topology.toml").write_text(f"""
        state_directory = "state"
        masters = {[host] * master_count}
        metrics_host = "{host}"
        [sites.cern]
        submaster = "{host}"
        workers = ["{host}"]
        slot_count = 1
        local_roots = {{disk = "data/cern"}}
    """)
    return host


def test_up_status_and_down(tmp_path):
    assert "Pass --site" in run_command("cluster up", expected_status=1)
    (tmp_path / "data" / "cern").mkdir(parents=True)
    assert "worker-cern-0" in run_command("cluster up --workers-per-site 1")
    record = read_cluster_record(tmp_path / "livehist-state")
    assert "already in use" in run_command("cluster up", expected_status=1)
    assert " reachable" in run_command("cluster status")
    with livehist.connect() as client:
        assert client.get_cluster_status().sites[0].slots_by_worker == {"worker-cern-0": 1}
    assert "Stopped" in run_command("cluster down")
    assert not any(node.process.is_running() for node in record.nodes)
    assert not os.path.lexists(os.environ["LIVEHIST_CONFIG"])
    assert "No cluster" in run_command("cluster down")


def test_initialized_cluster_runs_with_tls_and_three_masters(tmp_path, require_program):
    require_program("etcd")
    generate_dataset({"cern": tmp_path / "data" / "cern"}, "dy", file_count=2, event_count=500, process_count=1)
    host = write_topology(tmp_path, master_count=3)
    run_command("cluster init topology.toml -o config")
    run_command("cluster up --config-directory config")
    settings = read_settings(tmp_path / "config" / "client.toml")
    secret_paths = [str(path) for path in (tmp_path / "config").rglob("*") if path.suffix in (".key", ".toml")]

    def count_events_and_readable_secrets(events):
        readable_count = 0
        for path in secret_paths:
            with contextlib.suppress(OSError), open(path) as file:
                readable_count += bool(file.read())
        return {"events": len(events), "readable_secrets": readable_count}

    with livehist.connect(settings.url, settings.token, settings.ca_file) as client:
        client.register_dataset("dy", "dy/*.root")
        result = client.submit(count_events_and_readable_secrets, "dy").result(TIMEOUT)
    assert result.outputs == {"events": 1000, "readable_secrets": 0}
    with contextlib.closing(http.client.HTTPConnection(host, 7407)) as connection:
        connection.request("GET", "/metrics")
        assert b"livehist_" in connection.getresponse().read()


def test_only_workers_fetch_the_urls_of_users(tmp_path, monkeypatch, require_program):
    (tmp_path / "server").mkdir()
    (tmp_path / "data" / "cern").mkdir(parents=True)
    with start_https_server(tmp_path / "server", monkeypatch, require_program) as server:
        write_file(server.directory / "a.root", seed=1, file_index=0, event_count=10)
        host = write_topology(tmp_path, master_count=1)
        run_command("cluster init topology.toml -o config")
        run_command("cluster up --config-directory config")
        with livehist.connect() as client:
            assert client.register_dataset("url", f"{server.url}/a.root").event_count == 10
            nodes = read_cluster_record(tmp_path / "livehist-state").nodes
            os.kill(next(node for node in nodes if node.role == "worker").process.pid, signal.SIGKILL)
            while client.get_cluster_status().sites[0].slots_by_worker:
                time.sleep(0.1)
            client.forget_storage_root(f"worker-{host}-disk")
            server.response_sizes.clear()
            with pytest.raises(livehist.RegistrationError, match="only a worker"):
                client.register_dataset("url", f"{server.url}/a.root")
            assert server.response_sizes == []


def test_node_command_locks_its_state_and_stops_on_sigterm(tmp_path):
    host = write_topology(tmp_path, master_count=1)
    run_command("cluster init topology.toml -o config")
    for role, name in (("master", f"master-{host}"), ("submaster", "submaster-cern"), ("worker", f"worker-{host}")):
        arguments = f"{role} --config config/nodes/{name}/node.toml"
        with subprocess.Popen([*COMMAND, *arguments.split()], stderr=subprocess.PIPE, text=True) as node:
            try:
                assert any("listens on" in line for line in node.stderr)
                if role == "master":
                    assert "already in use" in run_command(arguments, expected_status=1)
            finally:
                node.terminate()
            assert "Traceback" not in node.stderr.read()
        assert node.returncode == 0
    assert "not a master" in run_command(f"master --config config/nodes/worker-{host}/node.toml", expected_status=1)
