"""Archives stopped and complete queries of every kind. Run it with the release that is to store them.

Usage: python -m tests.compatibility.create_query_archive tests/compatibility/queries-2d79583.tar.xz
"""

import functools
import json
import os
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np
import vector
from coffea.nanoevents import BaseSchema

import livehist
from livehist.client.draw import Drawing
from livehist.environment.profile import get_profile
from livehist.master.queries.table import VOLUME_BYTES
from tests.compatibility import pickled_analyses
from tests.compatibility.create_archive import CHUNK_SIZE, describe_query, remove_owner, write_event_files
from tests.compatibility.stored_analysis import DELAY_VARIABLE
from tests.compatibility.stored_values import convert_to_json

ARCHIVED_PATHS = ["config/addresses.toml", "expected.json", "indexes", "masters", "submasters"]


def submit_queries(client):
    """Yield the name and the query of each kind of analysis."""
    pickled_analyses.THRESHOLD, pickled_analyses.SCALES = 0.6, np.array([1.0, 2.0])
    vector.register_awkward()
    compiled_function = livehist.jit(pickled_analyses.fill_selected_events)
    analyses = {
        "module": pickled_analyses.count_selected_events,
        "closure": pickled_analyses.build_closure(),
        "jit": functools.partial(pickled_analyses.fill_new_histogram, compiled_function),
        "draw": functools.partial(Drawing("2 * x", "x > 0.1", "weight").fill_histogram, (4, 0.0, 2.0)),
    }
    for name, analysis in analyses.items():
        analysis = functools.partial(pickled_analyses.add_stored_event_count, analysis)
        yield name, client.submit(analysis, "dy", name=name, chunk_size=CHUNK_SIZE, view_interval=0.1)
    runner = livehist.coffea.Runner(client, BaseSchema, CHUNK_SIZE, view_interval=0.1)
    fileset = {"signal": {"files": {"dy/*.root": "Events"}, "metadata": {"factor": 3}}}
    yield "coffea", runner.submit(fileset, pickled_analyses.MaximumProcessor())


def store_complete_queries(client):
    descriptions = {}
    for name, query in submit_queries(client):
        outputs = convert_to_json(query.result().outputs)
        descriptions[name] = describe_query(getattr(query, "query", query)) | {"outputs": outputs}
    return descriptions


def store_stopped_queries(client):
    descriptions = {}
    for name, query in submit_queries(client):
        query = getattr(query, "query", query)
        next(view for view in query.iter_views() if view.event_count)
        query.stop()
        descriptions[name] = describe_query(query)
    return descriptions


def write_archive_volume(cluster, client):
    for _ in range(7):
        client.submit(pickled_analyses.count_selected_events, {"dy": {"padding": "x" * (VOLUME_BYTES // 3)}}).result()
    for node in cluster.nodes:
        if node.role == "master":
            cluster.restart_node(node.name)  # A new leader archives at once.
    while not any(cluster.state_directory.glob("masters/*/blobs/archive.*")):
        time.sleep(0.1)


def store_state(directory, master_count):
    with livehist.LocalCluster({"cern": "data"}, 1, 1, directory, master_count=master_count) as cluster:
        expected = {"token": cluster.connect().create_token("user_a"), "profile": get_profile()}
        with livehist.connect(cluster.url, token=expected["token"]) as client:
            client.register_dataset("dy", "dy/*.root")
            expected["complete"] = store_complete_queries(client)
            write_archive_volume(cluster, client)
            expected["stopped"] = store_stopped_queries(client)
            expected["query_ids"] = [info.id for info in client.list_queries()]
            expected["dataset_names"] = [info.name for info in client.list_datasets()]
    (directory / "expected.json").write_text(json.dumps(expected))
    for path in directory.glob("masters/*/etcd/data/member/wal/*.tmp"):
        path.unlink()  # A preallocated, empty log file.


def create_archive(archive_path):
    os.environ[DELAY_VARIABLE] = "0.15"
    with tempfile.TemporaryDirectory() as directory, tarfile.open(archive_path, "x:xz") as archive:
        os.chdir(directory)
        write_event_files()
        archive.add("data", filter=remove_owner)
        for store, master_count in (("sqlite", 1), ("etcd", 3)):
            store_state(Path(store), master_count)
            for path in ARCHIVED_PATHS:
                archive.add(f"{store}/{path}", filter=remove_owner)


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]).absolute())
