"""The state that release 0.0.1 stored, as `create_archive.py` archived it, opens without loss."""

import json
import shutil
import time
from pathlib import Path

import pytest

import livehist
from livehist.deploy.config import load_config
from livehist.deploy.files import get_index_directory
from livehist.events.index.file_index import FileIndex
from livehist.events.index.store import IndexStore, decode_record
from tests.compatibility.create_archive import CHUNK_SIZE, METADATA
from tests.compatibility.stored_analysis import fill_every_output_kind
from tests.compatibility.stored_values import replace_library_versions

ARCHIVE_PATH = Path(__file__).with_name("state-0.0.1.tar.xz")
EVENT_COUNT = 200


def describe_value(value):
    """Return a value that is equal for two outputs only if their types, order and bits are."""
    if isinstance(value, dict):
        content = [(key, describe_value(item)) for key, item in value.items() if key != "stored_event_count"]
    elif hasattr(value, "to_hist"):
        content = describe_value(value.to_hist())
    elif hasattr(value, "axes"):
        content = list(value.axes), value.storage_type, value.view(flow=True).tolist()
    elif hasattr(value, "value"):
        content = describe_value(value.value)
    else:
        content = value.tolist() if hasattr(value, "tolist") else value
    return type(value), content


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("stored")
    shutil.unpack_archive(ARCHIVE_PATH, directory, filter="data")
    replace_library_versions(directory / "state/masters/master-0/metadata.sqlite")
    return directory


@pytest.fixture(scope="module")
def expected(directory):
    return json.loads((directory / "expected.json").read_text())


@pytest.fixture(scope="module")
def expected_outputs(directory):
    arguments = {"root": directory / "data", "metadata": METADATA, "chunk_size": CHUNK_SIZE}
    return describe_value(livehist.run_local(fill_every_output_kind, {"dy": "dy/*.root"}, **arguments).outputs)


@pytest.fixture(scope="module")
def cluster(directory):
    settings = {"master": {"retention_seconds": 1e12}}
    with livehist.LocalCluster(
        {"cern": directory / "data"}, 1, 1, directory / "state", node_settings=settings
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster, expected):
    with livehist.connect(cluster.url, token=expected["token"]) as client:
        yield client


def test_node_configurations_load(directory):
    configs = [load_config(path) for path in (directory / "nodes").iterdir()]
    assert sorted(config.role for config in configs) == [*["master"] * 3, "submaster", "worker", "worker"]


def test_stale_indexes_are_rebuilt_without_a_request(directory, cluster, client):
    def has_valid_index(file):
        stored = IndexStore(str(directory / "data" / file.name), file.tree, index_directory).load()
        return stored is not None and decode_record(stored.index, FileIndex) is not None

    index_directory = get_index_directory(directory / "state", "cern")
    deadline = time.monotonic() + 120
    while not all(map(has_valid_index, client.list_files("dy"))):
        assert time.monotonic() < deadline
        time.sleep(0.2)


def test_catalog_serves_a_new_query(client, expected_outputs):
    (dataset,) = client.list_datasets()
    assert (dataset.name, dataset.owner, dataset.metadata, dataset.event_count) == (
        "dy",
        "alice",
        METADATA,
        EVENT_COUNT,
    )
    view = client.submit(fill_every_output_kind, "dy", chunk_size=CHUNK_SIZE).result(timeout=120)
    assert describe_value(view.outputs) == expected_outputs
    assert client.verify_dataset("dy") == []
    assert client.refresh_dataset("dy").event_count == EVENT_COUNT


def test_complete_query_keeps_its_result(client, expected, expected_outputs):
    view = client.get_query(expected["complete"]["id"]).result(timeout=120)
    assert (view.status, view.sequence) == ("complete", expected["complete"]["sequence"])
    assert view.outputs["stored_event_count"] == sum(item.stop - item.start for item in view.coverage) == EVENT_COUNT
    assert describe_value(view.outputs) == expected_outputs


def test_stopped_query_resumes_without_repeating_saved_chunks(client, expected, expected_outputs):
    query, saved_event_count = client.get_query(expected["stopped"]["id"]), expected["stopped"]["event_count"]
    view = query.result(timeout=120)
    assert view.status == "stopped"
    assert 0 < view.event_count == saved_event_count < EVENT_COUNT
    query.resume()
    view = query.result(timeout=120)
    assert view.outputs["stored_event_count"] == saved_event_count
    assert describe_value(view.outputs) == expected_outputs


def test_running_query_continues_with_the_logged_batch(client, expected, expected_outputs):
    view = client.get_query(expected["running"]["id"]).result(timeout=120)
    assert expected["running"]["event_count"] < view.outputs["stored_event_count"] < EVENT_COUNT
    assert describe_value(view.outputs) == expected_outputs
