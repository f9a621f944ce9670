"""Archives derived data, and stopped and complete queries of every kind. Run it with the release that is to store them.

Usage: python -m tests.compatibility.create_query_archive tests/compatibility/queries-0b0f531.tar.xz
"""

import functools
import json
import os
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
import vector
from coffea.nanoevents import BaseSchema

import livehist
from livehist.client.draw import Drawing
from livehist.environment.profile import get_profile
from tests.compatibility import pickled_analyses
from tests.compatibility.create_archive import CHUNK_SIZE, describe_query, remove_owner, write_event_files
from tests.compatibility.stored_values import convert_to_json
from tests.package_index import write_wheel

ARCHIVED_PATTERNS = ["config/addresses.toml", "expected.json", "indexes", "masters", "submasters", "workers/*/derived"]
PADDING_BYTES = 700_000  # Three queries with this much metadata fill an archive volume.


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
    analysis = functools.partial(pickled_analyses.add_stored_event_count, pickled_analyses.count_by_package_version)
    yield "environment", client.submit(analysis, "dy", requirements="tagger", chunk_size=CHUNK_SIZE, view_interval=0.1)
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


def store_derived_data(client):
    """Return the ID of a stopped skim."""
    client.submit(functools.partial(pickled_analyses.write_skim, "skim", "x"), "dy").result()
    client.submit(pickled_analyses.write_friend, "dy").result()
    analysis = functools.partial(pickled_analyses.write_skim, "stopped", "x")
    query = client.submit(analysis, "dy", chunk_size=CHUNK_SIZE, view_interval=0.1)
    next(view for view in query.iter_views() if view.event_count)
    query.stop()
    return query.id


def write_archive_volume(cluster, client):
    for _ in range(7):
        client.submit(pickled_analyses.count_selected_events, {"dy": {"padding": "x" * PADDING_BYTES}}).result()
    for node in cluster.nodes:
        if node.role == "master":
            cluster.restart_node(node.name)  # A new leader archives at once.
    while not any(cluster.state_directory.glob("masters/*/blobs/archive.*")):
        time.sleep(0.1)


def store_state(directory, master_count):
    settings = {role: {"package_index": str(Path("wheels").absolute())} for role in ("master", "worker")}
    options = {"master_count": master_count, "node_settings": settings}
    with mock.patch.dict(os.environ, pickled_analyses.CREATION_VARIABLES):  # The client must not have them.
        cluster = livehist.LocalCluster({"cern": "data"}, 1, 1, directory, **options)
    with cluster:
        expected = {"token": cluster.connect().create_token("user_a"), "profile": get_profile()}
        with livehist.connect(cluster.url, token=expected["token"]) as client:
            client.register_dataset("dy", "dy/*.root")
            expected["complete"] = store_complete_queries(client)
            expected["stopped_skim_id"] = store_derived_data(client)
            write_archive_volume(cluster, client)
            expected["stopped"] = store_stopped_queries(client)
            expected["query_ids"] = [info.id for info in client.list_queries()]
            expected["dataset_names"] = [info.name for info in client.list_datasets()]
    (directory / "expected.json").write_text(json.dumps(expected))
    for path in directory.glob("masters/*/etcd/data/member/wal/*.tmp"):
        path.unlink()  # A preallocated, empty log file.


def create_archive(archive_path):
    with tempfile.TemporaryDirectory() as directory, tarfile.open(archive_path, "x:xz") as archive:
        os.chdir(directory)
        write_event_files()
        Path("wheels").mkdir()
        write_wheel(Path("wheels"), "tagger", "1.0")
        for path in ("data", "wheels"):
            archive.add(path, filter=remove_owner)
        for store, master_count in (("sqlite", 1), ("etcd", 3)):
            store_state(Path(store), master_count)
            for pattern in ARCHIVED_PATTERNS:
                for path in Path(store).glob(pattern):
                    archive.add(path, filter=remove_owner)


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]).absolute())
