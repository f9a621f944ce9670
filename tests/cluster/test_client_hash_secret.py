"""Clients with different hash secrets share a cluster, and each gets the order of its own sets."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import livehist
from tests.cluster.test_environments import wait_until
from tests.event_files import build_columns, write_ttree
from tests.package_index import serve_index, write_wheel

ROOT = Path(__file__).parents[2]
MODULE = """
LETTERS = "abcdefghijklmnopqrstuvwxyz"
NAMES = list(set(LETTERS))
def process(events): return {"orders": {"".join(NAMES), "".join(set(LETTERS))}, "count": len(events)}
"""
SCRIPT = """
import analysis, livehist, sys
view = livehist.connect().submit(analysis.process, "sample", chunk_size=1, requirements=sys.argv[1:]).result(200)
print(view.outputs == {"orders": {"".join(analysis.NAMES)}, "count": view.info.total_event_count})
"""


def count_workers(client):
    return sum(len(site.slots_by_worker) for site in client.get_cluster_status().sites)


def test_concurrent_clients_get_their_own_orders_with_and_without_requirements(tmp_path):
    for name in ("data", "wheels"):
        (tmp_path / name).mkdir()
    for index in range(4):
        write_ttree(tmp_path / f"data/{index}.root", build_columns(seed=index))
    write_wheel(tmp_path / "wheels", "scales", "1.0")
    (tmp_path / "analysis.py").write_text(MODULE)
    (tmp_path / "script.py").write_text(SCRIPT)
    with serve_index(tmp_path / "wheels") as index:
        settings = {"master": {"package_index": str(index.directory)}, "worker": {"package_index": index.url}}
        with livehist.LocalCluster(
            {"a": tmp_path / "data"}, workers_per_site=1, slots_per_worker=2, node_settings=settings
        ) as cluster:
            cluster.connect().register_dataset("sample", "*.root")
            variables = os.environ | {"LIVEHIST_CONFIG": str(cluster.client_settings_path), "PYTHONHASHSEED": "random"}
            clients = [
                subprocess.Popen(
                    [sys.executable, "script.py", *names], cwd=tmp_path, env=variables, stdout=subprocess.PIPE
                )
                for names in ([], [], ["scales"])
            ]
            assert [client.communicate()[0] for client in clients] == [b"True\n"] * 3


@pytest.mark.parametrize("action", ["RETURN_EPERM", "seccomp.KILL_PROCESS"])
def test_all_workers_agree_on_the_order_of_a_set_if_one_forbids_ptrace(tmp_path, action):
    roots = [tmp_path / "first", tmp_path / "second"]
    for index, root in enumerate(roots):
        root.mkdir()
        write_ttree(root / f"{index}.root", build_columns(seed=index))
    names = set("abcdefghijklmnopqrstuvwxyz")

    def process(events):
        return {"global": {"".join(names)}, "local": {"".join(set("abcdefghijklmnopqrstuvwxyz"))}}

    with livehist.LocalCluster({"a": roots[0], "b": roots[1]}, workers_per_site=1, slots_per_worker=1) as cluster:
        client, node = cluster.connect(), cluster.get_node("worker-b-0")
        client.register_dataset("sample", "*.root")
        assert client.submit(process, "sample").result(200).outputs == process(None)
        cluster.kill_node(node.name)
        wait_until(lambda: count_workers(client) == 1, 200)
        source = (
            f"from tests.ptrace_filter import *; forbid_ptrace({action}); import livehist.cli.main as cli; cli.main()"
        )
        worker = subprocess.Popen([sys.executable, "-c", source, "worker", "--config", node.config_path], cwd=ROOT)
        try:
            wait_until(lambda: count_workers(client) == 2, 200)
            outputs = client.submit(process, "sample", chunk_size=1).result(200).outputs
        finally:
            worker.terminate()
            worker.wait()
    command = [sys.executable, "-c", "print(*set('abcdefghijklmnopqrstuvwxyz'), sep='', end='')"]
    order = subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": "0"}, text=True)
    assert outputs == {"global": {"".join(names)}, "local": {order}}
