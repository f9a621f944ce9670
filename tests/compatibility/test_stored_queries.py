"""What each release stored on SQLite and etcd, as `create_query_archive.py` archived it."""

import fcntl
import functools
import json
import shutil
import tempfile
from pathlib import Path

import pytest

import livehist
from livehist.environment.profile import get_profile
from tests.cluster.test_derived_data import read_rows
from tests.compatibility import pickled_analyses
from tests.compatibility.stored_values import convert_to_json, replace_library_versions
from tests.package_index import write_wheel

EVENT_COUNT = 200


@pytest.fixture(scope="module", params=["2d79583", "0b0f531", "188a457", "94c0d2c", "b0e2cbc", "a0177ff", "a3e04bf"])
def release(request):
    return request.param


@pytest.fixture(scope="module")
def directory(release, tmp_path_factory):
    directory = tmp_path_factory.mktemp("stored")
    shutil.unpack_archive(Path(__file__).with_name(f"queries-{release}.tar.xz"), directory, filter="data")
    (directory / "wheels").mkdir(exist_ok=True)
    write_wheel(directory / "wheels", "tagger", "2.0")  # A resumed query must keep version 1.0.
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
def cluster(directory, store):
    index = {"package_index": str(directory / "wheels")}
    settings = {"master": index | {"retention_seconds": 1e12}, "worker": index}
    options = {"master_count": 3 if store == "etcd" else 1, "node_settings": settings}
    with livehist.LocalCluster({"cern": directory / "data"}, 1, 1, directory / store, **options) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster, expected):
    with livehist.connect(cluster.url, token=expected["token"]) as client:
        yield client


def list_changed_versions(expected):
    return {key for key, value in get_profile().items() if expected["profile"].get(key, value) != value} - {"livehist"}


def test_queries_and_datasets_are_listed(client, expected):
    assert [info.id for info in client.list_queries()] == expected["query_ids"]
    assert {client.get_dataset(name).event_count for name in expected["dataset_names"]} == {EVENT_COUNT}
    assert client.verify_dataset("dy") == []


def test_archived_queries_keep_their_results(client, expected):
    for stored in expected["complete"].values():
        view = client.get_query(stored["id"]).result(timeout=120)
        assert (view.status, view.sequence, view.event_count) == ("complete", stored["sequence"], EVENT_COUNT)
        assert convert_to_json(view.outputs) == stored["outputs"]


@pytest.mark.parametrize("name", ["module", "closure", "jit", "draw", "coffea", "environment"])
def test_stopped_query_resumes_to_the_stored_result(client, store, expected, name):
    if name not in expected["stopped"]:
        pytest.skip("this archive has no such query")
    changed_keys = list_changed_versions(expected)
    if (name in ("closure", "jit") and "python" in changed_keys) or (store == "etcd" and changed_keys):
        pytest.skip(f"the query needs the stored versions of {sorted(changed_keys)}")
    stored = expected["stopped"][name]
    query = client.get_query(stored["id"])
    view = query.result(timeout=120)
    assert view.status == "stopped"
    assert 0 < view.event_count == stored["event_count"] < EVENT_COUNT
    query.resume()
    outputs = convert_to_json(query.result(timeout=120).outputs)
    assert outputs == expected["complete"][name]["outputs"] | {"stored_event_count": stored["event_count"]}


def test_stored_skims_keep_their_access_and_a_resumed_one_is_private(
    cluster, client, release, store, expected, tmp_path
):
    def read_column(client, dataset, name="x", **options):
        analysis = functools.partial(pickled_analyses.list_values, name)
        return client.submit(analysis, dataset, **options).result(120).outputs

    if "stopped_skim_id" not in expected:
        pytest.skip("this archive has no derived data")
    other_client, values = cluster.connect("user_b"), read_column(client, "dy")
    is_public = release in ("2d79583", "0b0f531")
    reader = other_client if is_public else client
    assert read_column(reader, "skim") == values
    assert read_rows(reader.download_dataset("skim", tmp_path)).x.tolist() == values
    assert read_column(client, "dy", "doubled", friends="friend") == [2 * value for value in values]

    write_skim = functools.partial(pickled_analyses.write_skim, "skim", "y")
    with pytest.raises(livehist.QueryFailedError, match="replace=True"):
        client.submit(write_skim, "dy", max_events=10).result(120)
    client.submit(write_skim, "dy").result(120)
    assert read_column(reader, "skim", "y") == values

    if store == "etcd" and (changed_keys := list_changed_versions(expected)):
        pytest.skip(f"the stopped skim needs the stored versions of {sorted(changed_keys)}")
    query = client.get_query(expected["stopped_skim_id"])
    query.resume()
    query.result(120)
    assert read_column(client, "stopped") == values
    names = {info.name for info in other_client.list_datasets()}
    assert names == ({"dy", "dy+user_a+friend", "skim"} if is_public else {"dy"})
