"""The queries that release 2d79583 stored on SQLite and on etcd, as `create_query_archive.py` archived them."""

import fcntl
import json
import shutil
import tempfile
from pathlib import Path

import pytest

import livehist
from livehist.environment.profile import get_profile
from tests.compatibility import pickled_analyses  # noqa: F401  It defines the stored accumulator class.
from tests.compatibility.stored_values import convert_to_json, replace_library_versions

ARCHIVE_PATH = Path(__file__).with_name("queries-2d79583.tar.xz")
ANALYSIS_NAMES = ["module", "closure", "jit", "draw", "coffea"]
EVENT_COUNT = 200


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("stored")
    shutil.unpack_archive(ARCHIVE_PATH, directory, filter="data")
    replace_library_versions(directory / "sqlite/masters/master-0/metadata.sqlite")
    yield directory
    shutil.rmtree(directory)


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def store(request, require_program):
    if request.param == "etcd":
        require_program("etcd")
    with Path(tempfile.gettempdir(), f"livehist-stored-{request.param}.lock").open("w") as lock:
        if request.param == "etcd":
            fcntl.flock(lock, fcntl.LOCK_EX)  # The members' ports are stored, so two test runs cannot overlap.
        yield request.param


@pytest.fixture(scope="module")
def expected(directory, store):
    return json.loads((directory / store / "expected.json").read_text())


@pytest.fixture(scope="module")
def client(directory, store, expected):
    options = {"master_count": 3 if store == "etcd" else 1, "node_settings": {"master": {"retention_seconds": 1e12}}}
    with (
        livehist.LocalCluster({"cern": directory / "data"}, 1, 1, directory / store, **options) as cluster,
        livehist.connect(cluster.url, token=expected["token"]) as client,
    ):
        yield client


def test_queries_and_datasets_are_listed(client, expected):
    assert [info.id for info in client.list_queries()] == expected["query_ids"]
    assert [client.get_dataset(name).event_count for name in expected["dataset_names"]] == [EVENT_COUNT] * 2
    assert client.verify_dataset("dy") == []


@pytest.mark.parametrize("name", ANALYSIS_NAMES)
def test_archived_query_keeps_its_result(client, expected, name):
    stored = expected["complete"][name]
    view = client.get_query(stored["id"]).result(timeout=120)
    assert (view.status, view.sequence, view.event_count) == ("complete", stored["sequence"], EVENT_COUNT)
    assert convert_to_json(view.outputs) == stored["outputs"]


@pytest.mark.parametrize("name", ANALYSIS_NAMES)
def test_stopped_query_resumes_to_the_stored_result(client, store, expected, name):
    changed_keys = {key for key, value in get_profile().items() if expected["profile"].get(key, value) != value}
    if (name in ("closure", "jit") and "python" in changed_keys) or (store == "etcd" and changed_keys - {"livehist"}):
        pytest.skip(f"the query needs the stored versions of {sorted(changed_keys)}")
    stored = expected["stopped"][name]
    query = client.get_query(stored["id"])
    view = query.result(timeout=120)
    assert view.status == "stopped"
    assert 0 < view.event_count == stored["event_count"] < EVENT_COUNT
    query.resume()
    outputs = convert_to_json(query.result(timeout=120).outputs)
    assert outputs == expected["complete"][name]["outputs"] | {"stored_event_count": stored["event_count"]}
