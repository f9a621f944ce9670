"""Clients with different hash secrets share a cluster, and each gets the order of its own sets."""

import os
import subprocess
import sys

import livehist
from tests.event_files import build_columns, write_ttree
from tests.package_index import serve_index, write_wheel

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
