"""Archives the state that a release stores. Run it in a checkout of that release, and never replace an archive.

Usage: python -m tests.compatibility.create_archive tests/compatibility/state-0.0.1.tar.xz
"""

import json
import os
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import uproot

import livehist
from livehist.deploy.provisioning import initialize_cluster
from livehist.deploy.topology import Topology
from livehist.system.durable_files import write_private_file
from tests.compatibility.stored_analysis import DELAY_VARIABLE, fill_every_output_kind

CHUNK_SIZE = 10
METADATA = {"scale": 0.3}
ARCHIVED_PATHS = ["data", "expected.json", "nodes", "state/indexes", "state/masters", "state/submasters"]
TOPOLOGY = """
metrics_host = "127.0.0.1"
[sites.cern]
submaster = "head.cern.example"
workers = ["w1.cern.example", {host = "w2.cern.example", slot_count = 64}]
local_roots = {ssd = "/data"}
shared_roots = [{name = "eos", location = "root://eos.cern.example//store", index_directory = "/nfs/indexes"}]
"""


def write_event_files():
    generator = np.random.default_rng(1)
    Path("data/dy").mkdir(parents=True)
    for index in range(2):
        with uproot.recreate(f"data/dy/{index}.root") as file:
            tree = file.mktree("Events", {"x": "float64", "weight": "float64"})
            tree.extend({"x": generator.random(100), "weight": generator.lognormal(0, 8, 100)})


def write_node_configs():
    write_private_file(Path("config/secrets/admin_token").absolute(), b"placeholder-admin-token")
    Path("nodes").mkdir()
    for config in initialize_cluster(msgspec.toml.decode(TOPOLOGY, type=Topology), Path("config")):
        shutil.copy(f"config/nodes/{config.name}/node.toml", f"nodes/{config.name}.toml")


def start_query(client):
    query = client.submit(fill_every_output_kind, "dy", chunk_size=CHUNK_SIZE, view_interval=0.2)
    next(view for view in query.iter_views() if view.event_count >= 2 * CHUNK_SIZE)
    return query


def describe_query(query):
    info = query.get_info()
    return {"id": info.id, "sequence": info.sequence, "event_count": info.event_count}


def interrupt_batch_delivery(cluster):
    """Partition the site after its sub-master has logged a batch, and before the master has received it."""
    directory = cluster.get_node("submaster-cern").state_directory / "batches"
    previous_paths = set(directory.glob("[!.]*"))
    while not set(directory.glob("[!.]*")) - previous_paths:
        time.sleep(0.001)
    cluster.partition_site("cern")
    time.sleep(1)


def run_queries():
    with livehist.LocalCluster({"cern": "data"}, 1, state_directory="state", wan_rtt_ms=200) as cluster:
        token = cluster.connect().create_token("alice")
        with livehist.connect(cluster.url, token=token) as client:
            client.register_dataset("dy", "dy/*.root", metadata=METADATA)
            complete = start_query(client)
            complete.result()
            stopped = start_query(client)
            stopped.stop()
            running = start_query(client)
            interrupt_batch_delivery(cluster)
            queries = {"complete": complete, "stopped": stopped, "running": running}
            expected = {"token": token} | {status: describe_query(query) for status, query in queries.items()}
        for node in cluster.nodes:
            cluster.kill_node(node.name)
    Path("expected.json").write_text(json.dumps(expected))


def remove_owner(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def create_archive(archive_path):
    os.environ[DELAY_VARIABLE] = "0.5"
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        write_event_files()
        write_node_configs()
        run_queries()
        with tarfile.open(archive_path, "x:xz") as archive:
            for path in ARCHIVED_PATHS:
                archive.add(path, filter=remove_owner)


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]).absolute())
