"""A glob finds every file that it matches, or fails."""

import contextlib
import shutil
import time

import awkward as ak
import pytest

from livehist import LocalCluster, RegistrationError, Snapshot
from livehist.errors import ReadError
from livehist.events.listing import list_files
from livehist.file_service.matching import match_patterns
from livehist.model.files import StorageRoot
from tests.cluster.test_catalog import copy_file, write_events
from tests.storage_servers import start_https_server, start_xrootd_cluster, start_xrootd_server


def list_names(client, patterns):
    return [file.name for file in client.scan_fileset({"files_": patterns})["files_"]]


@contextlib.contextmanager
def unmount_directory(directory, new_path):
    """Leave an empty directory, as a mount point is."""
    directory.rename(new_path)
    directory.mkdir()
    try:
        yield
    finally:
        new_path.replace(directory)


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    directory = tmp_path_factory.mktemp("storage")
    write_events(directory / "sites/cern/dy/a.root", [1])
    write_events(directory / "disk/fnal/dy/b.root", [2])
    (directory / "sites/fnal").symlink_to(directory / "disk/fnal")
    return directory


@pytest.fixture(scope="module")
def cluster(storage):
    sites = {"cern": storage / "sites/cern", "fnal": storage / "disk/fnal"}
    with LocalCluster(sites, workers_per_site=1, wan_rtt_ms=0) as cluster:
        yield cluster


@pytest.mark.parametrize("pattern", ["dy/*.root", "**/*.root", "d?/a.root"])
def test_root_that_has_held_files_is_not_taken_for_empty(storage, cluster, pattern):
    client = cluster.connect()
    list_names(client, "dy/a.root")
    cluster.restart_node("master-0")
    with unmount_directory(storage / "disk/fnal", storage / "unmounted"):
        for call in (
            lambda: client.submit(len, pattern),
            lambda: client.register_dataset("new", pattern),
            lambda: client.check_files(pattern),
        ):
            with pytest.raises(RegistrationError, match=r"storage root fnal\S* has held files and is now empty"):
                call()
        assert list_names(client, "dy/a.root") == ["dy/a.root"]


def test_empty_directory_with_registered_files_fails_a_glob_until_it_is_removed(storage, cluster):
    client = cluster.connect()
    write_events(storage / "sites/cern/mc/tt/a.root", [3])
    write_events(storage / "disk/fnal/mc/tt/b.root", [4])
    client.register_dataset("other", "mc/tt/b.root")
    shutil.rmtree(storage / "disk/fnal/mc/tt")
    with pytest.raises(RegistrationError, match=r"mc/tt/b\.root .* disappeared .* data set 'other'"):
        list_names(client, "mc/tt/*.root")
    (storage / "disk/fnal/mc").rmdir()
    assert list_names(client, "mc/tt/*.root") == ["mc/tt/a.root"]


def test_registration_is_repeated_in_any_order_and_working_directory(storage, cluster, tmp_path, monkeypatch):
    client, patterns = cluster.connect(), ["x/*.root", "y/*.root"]
    for value, path in enumerate(["sites/cern/x/a.root", "sites/cern/y/a.root", "disk/fnal/x/b.root"]):
        write_events(storage / path, [value])
    client.register_dataset("repeated", patterns)
    shutil.rmtree(storage / "disk/fnal/x")
    with pytest.raises(RegistrationError, match="disappeared"):
        client.register_dataset("repeated", patterns[::-1])
    (tmp_path / "x").mkdir()
    monkeypatch.chdir(tmp_path)
    with pytest.raises(RegistrationError, match="disappeared"):
        client.register_dataset("repeated", patterns)


@pytest.mark.parametrize("pattern", ["ntuples/*.root", "ntuples/a.root"])
def test_relative_path_under_another_working_directory_replaces_a_dataset(storage, cluster, monkeypatch, pattern):
    client = cluster.connect()
    for version in (1, 2):
        monkeypatch.chdir(write_events(storage / f"sites/cern/v{version}/ntuples/a.root", [version]).parents[1])
        client.register_dataset(pattern, pattern)
        assert [file.name for file in client.list_files(pattern)] == [f"v{version}/ntuples/a.root"]


def test_equal_parquet_files_without_rows_are_no_copies(storage, cluster):
    for name in "ab":
        ak.to_parquet(ak.Array({"x": [1]})[:0], storage / f"sites/cern/{name}.root.parquet")
    assert len(list_names(cluster.connect(), "*.parquet")) == 2


def test_wildcard_above_the_roots_follows_links_and_refuses_other_files(storage, cluster):
    client, pattern = cluster.connect(), f"{storage}/sites/*/dy/*.root"
    assert list_names(client, pattern) == ["dy/a.root", "dy/b.root"]
    write_events(storage / "sites/other/dy/c.root", [5])
    with pytest.raises(RegistrationError, match="also matches files outside the storage roots"):
        list_names(client, pattern)


def test_skim_is_a_readable_file_list(cluster):
    client = cluster.connect()
    client.submit(lambda events: Snapshot(events, "skim"), "dy/a.root").result(120)
    checked = client.check_files("skim")
    assert ([item.pattern for item in checked.patterns], checked.problems) == (["skim"], [])


def test_url_glob_has_its_matches_outside_the_root(require_program):
    with start_xrootd_server(require_program) as server:
        write_events(server.directory / "mc/dy/a.root", [1])
        write_events(server.directory / "user/dy/b.root", [2])
        with LocalCluster({"site": f"{server.url}mc"}, workers_per_site=1) as cluster:
            names = list_names(cluster.connect(), f"{server.url}*/dy/*.root")
        assert names == ["dy/a.root", f"{server.url}user/dy/b.root"]


def test_glob_at_a_redirector_finds_a_file_whose_absence_is_cached(require_program):
    with start_xrootd_cluster(require_program) as (redirector, server, _):
        (server.directory / "job1").mkdir()
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            with contextlib.suppress(ReadError):  # Both data servers must have connected.
                assert list_files(redirector.url, "job*/out.root", 2) == []
                break
            time.sleep(0.2)
        (server.directory / "job1/out.root").touch()
        assert list_files(redirector.url, "job*/out.root", 2) == ["job1/out.root"]


@pytest.mark.filterwarnings("ignore:HTTP has no directory listing")
def test_http_root_is_asked_for_its_registered_files(tmp_path, monkeypatch, require_program):
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        for value, name in enumerate(["a.root", "b.root"]):
            copy_file(write_events(tmp_path / "local" / name, [value]), server.directory / name)
        with LocalCluster({"cern": tmp_path / "local", "fnal": server.url}, workers_per_site=1) as cluster:
            client = cluster.connect()
            client.register_dataset("dy", "*.root")
            (tmp_path / "local/b.root").unlink()
            assert client.refresh_dataset("dy").file_count == 2
            assert list_names(client, "*.root") == ["a.root", "b.root"]
            server.edit_response = lambda *_: (403, {}, b"")
            assert list_names(client, tmp_path / "local/a.root") == ["a.root"]
            with pytest.raises(RegistrationError, match="cannot list storage root fnal"):
                list_names(client, "b.root")


def test_literal_last_component_matches_a_broken_link(require_program):
    with start_xrootd_server(require_program) as server:
        (server.directory / "job1").mkdir()
        (server.directory / "job1/out.root").symlink_to("unmounted")
        assert list_files(server.url, "job*/out.root") == ["job1/out.root"]


def test_absent_xrootd_root_is_an_error(require_program):
    with start_xrootd_server(require_program) as server:
        root = StorageRoot("remote", f"{server.url}disk/data")
        with pytest.raises(ReadError, match="disk/data does not exist"):
            match_patterns(root, ["dy/*.root"])
        (server.directory / "disk/data").mkdir(parents=True)
        assert match_patterns(root, ["dy/*.root"]).empty_directories == [""]
