"""The identity and the credentials of files at URLs, inside and outside the storage roots."""

import os
import shutil

import numpy as np
import pytest
import uproot

import livehist
from livehist.errors import IncompleteResultError, LivehistError, RegistrationError
from livehist.events.identity import END_BYTES, SAMPLE_BYTES
from livehist.local import run
from tests.event_files import invert_byte
from tests.storage_servers import start_https_server

VALUES = np.arange(400_000)
PARAMETERS = "?authz=SECRET"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("urls")


@pytest.fixture(scope="module")
def server(directory, require_program):
    with pytest.MonkeyPatch.context() as patch, start_https_server(directory, patch, require_program) as server:
        yield server


@pytest.fixture(scope="module")
def cluster(directory, server):
    (directory / "disk").mkdir()
    sites = {"disk": directory / "disk", "web": f"{server.url}/root/{PARAMETERS}"}
    with livehist.LocalCluster(
        sites, workers_per_site=1, wan_rtt_ms=0, state_directory=directory / "cluster"
    ) as cluster:
        yield cluster


def write_file(path, unused_count=3):
    path.parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path, compression=None) as file:
        file.mktree("Events", {"x": VALUES, "unused": np.zeros((len(VALUES), unused_count))})
    os.utime(path, (1e9, 1e9))
    return path


def corrupt_file(path):
    """Change one byte of the branch x that the fingerprint does not sample, and keep the modification time."""
    invert_byte(path, END_BYTES + SAMPLE_BYTES + 100)
    os.utime(path, (1e9, 1e9))


def add_headers(server, monkeypatch, added_headers):
    monkeypatch.setattr(server, "edit_response", lambda status, headers, body: (status, headers | added_headers, body))


def compute_sum(client, dataset):
    query = client.submit(lambda events: int(np.sum(events.x)), dataset, chunk_size=len(VALUES), unavailable_timeout=1)
    return query.result(timeout=120).outputs


def test_glob_finds_and_compares_the_replicas_under_an_http_root(directory, server, cluster):
    path, client = write_file(server.directory / "root/two words.root"), cluster.connect()
    shutil.copy(path, directory / "disk")
    for pattern in ["two*.root", f"{server.url}/root/two%20words.root"]:
        client.register_dataset("replicas", pattern)
        assert [(file.name, file.replicas) for file in client.list_files("replicas")] == [(path.name, ("disk", "web"))]
    corrupt_file(directory / "disk" / path.name)
    with pytest.raises(RegistrationError, match="differs between storage roots"):
        client.refresh_dataset("replicas")
    with pytest.raises(RegistrationError, match="HTTP has no directory listing"):
        client.register_dataset("replicas", "absent/*.root")


@pytest.mark.parametrize("name", ["root/corrupt.root", "external/corrupt.root"])
def test_corruption_is_reported_without_credentials(directory, server, cluster, name):
    path, client = write_file(server.directory / name), cluster.connect("other")
    cluster.connect("owner").register_dataset(name, f"{server.url}/{name}{PARAMETERS}")
    assert client.verify_dataset(name) == []
    corrupt_file(path)
    with pytest.raises(IncompleteResultError, match="checksum") as raised:
        compute_sum(client, name)
    corrupt_file(path)  # This restores the byte. The corrupt basket must not have been cached.
    assert compute_sum(client, name) == VALUES.sum()
    corrupt_file(path)
    [problem] = client.verify_dataset(name)
    assert "has changed" in problem
    livehist.export_view(raised.value.view, export_path := directory / f"{path.parent.name}.json")
    logs = [log.read_text() for log in (directory / "cluster").rglob("*.log")]
    assert logs and "SECRET" not in str(
        [raised.value.view.missing, problem, client.list_files(name), export_path.read_text(), logs]
    )


@pytest.mark.parametrize("pattern", ["{url}/absent.root", "{url}/*.root", "{url}/files.txt", "ftp://host.invalid/a"])
def test_registration_errors_have_no_credentials(server, cluster, pattern):
    with pytest.raises(LivehistError) as raised:
        cluster.connect().register_dataset("absent", pattern.format(url=server.url) + PARAMETERS)
    assert "://" in str(raised.value) and "SECRET" not in str(raised.value)


def test_urls_that_differ_only_in_parameters_get_distinct_names(server, cluster, monkeypatch):
    def list_names(events):
        return [events.metadata["filename"]]

    write_file(server.directory / "download")
    urls, client = [f"{server.url}/download?file={index}" for index in "ab"], cluster.connect()
    client.register_dataset("numbered", urls, allow_duplicates=True)
    name = f"{server.url}/download#{client.list_files('numbered')[0].fingerprint[:6].hex()}"
    expected = [name, f"{name}-2"]
    assert client.submit(list_names, "numbered", chunk_size=len(VALUES)).result(timeout=120).outputs == expected
    # An earlier test's reader processes started without this server's SSL_CERT_FILE.
    monkeypatch.setattr(run, "_get_local_pool", run._get_local_pool.__wrapped__)
    assert livehist.run_local(list_names, urls, chunk_size=len(VALUES), allow_duplicates=True).outputs == expected


def test_unchanged_url_is_downloaded_once_even_across_a_master_restart(server, cluster, monkeypatch):
    add_headers(server, monkeypatch, {"ETag": '"1"'})
    path, client = write_file(server.directory / "once.root"), cluster.connect()
    client.register_dataset("once", f"{server.url}/once.root")
    cluster.restart_node(next(node.name for node in cluster.nodes if node.role == "master"))
    server.response_sizes.clear()
    client.refresh_dataset("once")
    assert compute_sum(client, "once") == VALUES.sum()
    assert VALUES.nbytes < sum(server.response_sizes) < path.stat().st_size


@pytest.mark.parametrize(("name", "headers"), [("root/weak.root", {}), ("weak.root", {"ETag": 'W/"1"'})])
def test_refresh_does_not_trust_a_weak_validator(server, cluster, monkeypatch, name, headers):
    add_headers(server, monkeypatch, headers)
    path, client = write_file(server.directory / name, unused_count=5), cluster.connect()
    url = f"{server.url}/{name}"
    assert client.register_dataset("weak", url, wait_for_hashes=False).unhashed_file_count == 1
    client.submit(lambda events: livehist.Friend({"y": events.x}, "copy", replace=True), "weak").result(timeout=120)
    client.register_dataset("weak", url, wait_for_hashes=True)
    assert compute_sum(client, "weak") == VALUES.sum()
    corrupt_file(path)
    expected = uproot.open(path)["Events/x"].array(library="np").sum()
    for _ in range(2):
        client.refresh_dataset("weak")
        assert compute_sum(client, "weak") == expected != VALUES.sum()
        with pytest.raises(LivehistError, match="compute the friend again"):
            client.submit(len, "weak", friends="copy")


def test_storage_outage_ends_the_query_as_incomplete_and_it_resumes(cluster, directory, server, monkeypatch):
    write_file(server.directory / "outage.root")
    client = cluster.connect()
    client.register_dataset("outage", f"{server.url}/outage.root")
    with monkeypatch.context() as patch:
        patch.setattr(server, "edit_response", lambda *_: (500, {}, b""))
        query = client.submit(lambda events: int(np.sum(events.x)), "outage", chunk_size=10_000, unavailable_timeout=2)
        with pytest.raises(IncompleteResultError, match="500"):
            query.result(timeout=120)
    assert sum(item.stop - item.start for item in query.get_view().missing) == len(VALUES)
    query.resume()
    assert query.result(timeout=120).outputs == VALUES.sum()


def count_events(events):
    return len(events)


def test_second_query_on_an_unregistered_url_reuses_its_scan_until_the_file_changes(cluster, server, monkeypatch):
    def add_etag(status, headers, body):
        return status, headers | {"ETag": f'"{path.stat().st_mtime}"'}, body

    path, client = write_file(server.directory / "repeated.root"), cluster.connect()
    monkeypatch.setattr(server, "edit_response", add_etag)
    for is_reused in (False, True, False):
        server.response_sizes.clear()
        assert client.submit(count_events, f"{server.url}/repeated.root").result(120).outputs == len(VALUES)
        assert (sum(server.response_sizes) < path.stat().st_size / 4) == is_reused
        if is_reused:
            os.utime(path, (1.1e9, 1.1e9))


def test_scan_outlasts_errors_for_one_file(cluster, server, monkeypatch):
    write_file(server.directory / "flaky.root")
    monkeypatch.setattr(server, "faults", [503] * 7)
    assert cluster.connect().register_dataset("flaky", f"{server.url}/flaky.root").event_count == len(VALUES)
    assert not server.faults


@pytest.mark.parametrize("is_url", [False, True])
def test_result_is_not_reused_after_an_unhashed_file_changes_between_its_samples(cluster, directory, server, is_url):
    def sum_values(events):
        return int(events.x.to_numpy().sum())

    write_file(path := (server.directory if is_url else directory / "disk") / "reused.root", unused_count=6)
    client, source = cluster.connect(), f"{server.url}/reused.root" if is_url else str(path)
    for reused_event_count in (0, len(VALUES)):
        view = client.submit(sum_values, source, reuse=True).result()
        assert (view.outputs, view.info.reused_event_count) == (VALUES.sum(), reused_event_count)
    invert_byte(path, END_BYTES + 2 * SAMPLE_BYTES)
    expected = uproot.open(path)["Events"]["x"].array(library="np").sum()
    assert client.submit(sum_values, source, reuse=True).result().outputs == expected != VALUES.sum()
