"""Registration from metadata, background hashing, and queries that name their files."""

import json
import shutil
import time

import numpy as np
import pytest

import livehist
from livehist.deploy.files import get_index_directory
from livehist.errors import IncompleteResultError, InvalidRequestError, NotFoundError, RegistrationError
from tests.storage_servers import start_https_server
from tests.unit.catalog.test_deferred_hashing import (
    VALUES,
    edit_in_place,
    has_stored_index,
    write_large_file,
    write_wide_file,
)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    yield (path := tmp_path_factory.mktemp("metadata"))
    shutil.rmtree(path)


@pytest.fixture(scope="module")
def server(directory, require_program):
    with pytest.MonkeyPatch.context() as patch, start_https_server(directory, patch, require_program) as server:
        yield server


@pytest.fixture(scope="module")
def cluster(directory, server):
    sites = {name: directory / name for name in ("east", "west")}
    for path in sites.values():
        path.mkdir()
    # A column that a timed comparison has chosen to transcode would serve the registered content of an edited file.
    settings = {"worker": {"column_cache_bytes": 0}}
    with livehist.LocalCluster(
        sites, workers_per_site=1, wan_rtt_ms=0, state_directory=directory / "state", node_settings=settings
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.connect()


def compute_sums(client, datasets):
    def sum_values(events):
        return {events.metadata["dataset"]: int(np.sum(events.x)) * events.metadata.get("scale", 1)}

    query = client.submit(sum_values, datasets, chunk_size=len(VALUES), unavailable_timeout=1)
    return query.result(timeout=120).outputs


def restart_master(cluster):
    cluster.restart_node(next(node.name for node in cluster.nodes if node.role == "master"))


def test_files_are_queried_at_once_and_hashed_later_by_another_leader(directory, server, cluster, client):
    local_path, edited_path = (write_large_file(directory / "east" / name) for name in ("late.root", "edited.root"))
    remote_path = write_large_file(server.directory / "late.root")
    client.register_dataset("edited", "edited.root", wait_for_hashes=False)
    edit_in_place(edited_path)
    server.response_sizes.clear()
    info = client.register_dataset("late", ["late.root", f"{server.url}/late.root"], wait_for_hashes=False)
    assert info.unhashed_file_count == 2
    assert sum(server.response_sizes) < 2_000_000
    assert compute_sums(client, "late") == {"late": 2 * VALUES.sum()}
    restart_master(cluster)
    deadline = time.monotonic() + 120
    while client.get_dataset("late").unhashed_file_count:
        assert time.monotonic() < deadline
        time.sleep(0.2)
    local_path.touch()
    edit_in_place(remote_path)
    for dataset, name in (("late", f"{server.url}/late.root"), ("edited", "edited.root")):
        with pytest.raises(IncompleteResultError) as error:
            compute_sums(client, dataset)
        assert [item.file for item in error.value.view.missing] == [name]
        assert len(client.verify_dataset(dataset)) == 1
    assert client.register_dataset("edited", f"{server.url}/late.root").unhashed_file_count == 0


def test_registration_and_refresh_hash_every_file_by_default(directory, client):
    path = write_large_file(directory / "east/hashed/a.root")
    assert client.register_dataset("hashed", "hashed/*.root").unhashed_file_count == 0
    write_wide_file(path.with_name("b.root"))
    assert client.refresh_dataset("hashed").unhashed_file_count == 0
    path.chmod(path.stat().st_mode)
    assert compute_sums(client, "hashed") == {"hashed": VALUES.sum() + 45}


def test_index_is_built_and_stored_at_its_first_use(directory, client):
    paths = [write_wide_file(directory / "east/wide" / name) for name in ("a.root", "b.root")]
    query = client.submit(lambda events: int(np.sum(events.x)), "wide/*.root", max_events=10)
    assert query.result(timeout=120).outputs == 45
    index_directory = get_index_directory(directory / "state", "east")
    assert [has_stored_index(path, index_directory) for path in paths] == [True, False]


def test_replicas_are_compared_in_full_and_replace_each_other(directory, client):
    path = write_large_file(directory / "east/replica.root")
    shutil.copy(path, directory / "west")
    edit_in_place(path)
    with pytest.raises(RegistrationError, match="differs between storage roots"):
        client.register_dataset("replicas", "replica.root")
    edit_in_place(path)
    client.register_dataset("replicas", "replica.root")
    path.unlink()
    assert compute_sums(client, "replicas") == {"replicas": VALUES.sum()}


@pytest.mark.parametrize(("site", "other_site"), [("east", "west"), ("west", "east")])
def test_friend_of_an_unhashed_file_survives_its_replication(directory, client, site, other_site):
    path = write_large_file(directory / site / f"from_{site}.root")
    assert client.register_dataset(site, path.name, wait_for_hashes=False).unhashed_file_count == 1
    client.submit(lambda events: livehist.Friend({"y": events.x}, "copy"), site).result(timeout=120)
    shutil.copy(path, directory / other_site)
    client.refresh_dataset(site)
    query = client.submit(lambda events: int(np.sum(events.y)), site, friends="copy")
    assert query.result(timeout=120).outputs == VALUES.sum()


def test_query_names_its_files(directory, server, client):
    path, total = write_large_file(directory / "west/direct/a.root"), VALUES.sum()
    url = f"{server.url}/{write_large_file(server.directory / 'direct.root').name}"
    client.register_dataset("named.root", url)
    names = [info.name for info in client.list_datasets()]
    fileset = {"a": {"files": {url: "Events"}, "metadata": {"scale": 3}}, "b": ["direct/a.root"]}
    (directory / "fileset.json").write_text(json.dumps(fileset))
    for datasets, expected in [
        ("direct/*.root", {"files": total}),
        ({"direct/a.root": "Events"}, {"files": total}),
        ([path, url, "named.root"], {"files": 2 * total, "named.root": total}),
        (fileset, {"a": 3 * total, "b": total}),
        (str(directory / "fileset.json"), {"a": 3 * total, "b": total}),
    ]:
        assert compute_sums(client, datasets) == expected
    assert [info.name for info in client.list_datasets()] == names
    for datasets, error_type, message in [
        ("absent/*.root", RegistrationError, "matches no file"),
        ("absent", NotFoundError, "no data set"),
        (["files", url], InvalidRequestError, "two data sets"),
    ]:
        with pytest.raises(error_type, match=message):
            compute_sums(client, datasets)


def test_files_are_scanned_again_if_the_leader_changes_before_the_submission(directory, cluster, client, monkeypatch):
    write_large_file(directory / "west/failover.root")
    resolve_files = client._resolve_files

    def resolve_and_restart(*arguments):
        monkeypatch.undo()
        manifests = resolve_files(*arguments)
        restart_master(cluster)
        return manifests

    monkeypatch.setattr(client, "_resolve_files", resolve_and_restart)
    assert compute_sums(client, "failover.root") == {"files": VALUES.sum()}
