"""A glob finds every file that it matches, or fails."""

import contextlib
import shutil
import time

import awkward as ak
import pytest

from livehist import LivehistError, LocalCluster, RegistrationError, Snapshot, run_local
from livehist.errors import ReadError
from livehist.events.listing import list_files
from livehist.file_service.matching import match_patterns
from livehist.model.files import StorageRoot
from tests.cluster.test_catalog import copy_file, write_events
from tests.storage_servers import start_https_server, start_xrootd_cluster, start_xrootd_server


def list_names(client, patterns):
    return [file.name for file in client.scan_fileset({"files_": patterns})["files_"]]


def wait_for_listing(redirector_url, pattern):
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(ReadError):  # Both data servers must have connected.
            return list_files(redirector_url, pattern, 2)
        time.sleep(0.2)
    return list_files(redirector_url, pattern, 2)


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
    for name in ("skim", client.list_files("skim")[0].name):
        with pytest.raises(RegistrationError, match="'skim' is listed together with other files"):
            client.check_files(["dy/a.root", name])


def test_url_glob_has_its_matches_outside_the_root(require_program):
    with start_xrootd_server(require_program) as server:
        write_events(server.directory / "mc/dy/a.root", [1])
        write_events(server.directory / "user/dy/b.root", [2])
        with LocalCluster({"site": f"{server.url}mc"}, workers_per_site=1) as cluster:
            names = list_names(cluster.connect(), f"{server.url}*/dy/*.root")
        assert names == ["dy/a.root", f"{server.url}user/dy/b.root"]


def test_wildcard_in_an_unlistable_directory_above_the_root_names_the_alternative(require_program):
    with start_xrootd_server(require_program) as server:
        write_events(server.directory / "store/mc/dy/a.root", [1])
        (server.directory / "store").chmod(0o311)
        with LocalCluster({"site": f"{server.url}store/mc"}, workers_per_site=1) as cluster:
            with pytest.raises(RegistrationError, match="to search only the storage roots, use a pattern relative"):
                list_names(cluster.connect(), f"{server.url}store/*/dy/*.root")
            assert list_names(cluster.connect(), "dy/*.root") == ["dy/a.root"]
        (server.directory / "store").chmod(0o755)


def test_glob_at_a_redirector_finds_a_file_whose_absence_is_cached(require_program):
    with start_xrootd_cluster(require_program) as (redirector, server, _):
        (server.directory / "job1").mkdir()
        assert wait_for_listing(redirector.url, "job*/out.root") == []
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
            for call in (lambda: client.check_files("*.root"), lambda: list_names(client, "*.root")):
                with pytest.raises(RegistrationError, match="further matches under storage root fnal"):
                    call()
            (tmp_path / "local/b.root").unlink()
            for call in (lambda: client.refresh_dataset("dy"), lambda: list_names(client, "*.root")):
                with pytest.raises(RegistrationError, match="further matches under storage root fnal"):
                    call()
            assert [file.name for file in client.list_files("dy")] == ["a.root", "b.root"]
            server.edit_response = lambda *_: (403, {}, b"")
            assert list_names(client, tmp_path / "local/a.root") == ["a.root"]
            with pytest.raises(RegistrationError, match="cannot list storage root fnal"):
                list_names(client, "b.root")


@pytest.mark.filterwarnings("error:HTTP has no directory listing")
@pytest.mark.parametrize("has_only_replicas", [False, True])
def test_glob_beside_an_http_root_needs_a_declaration(tmp_path, monkeypatch, require_program, has_only_replicas):
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        write_events(tmp_path / "local/a[1].root", [1])
        write_events(server.directory / "b.root", [2])
        roots = [
            {"name": "cern", "location": str(tmp_path / "local")},
            {"name": "fnal", "location": server.url, "has_only_replicas": has_only_replicas},
        ]
        settings = {role: {"storage_roots": roots} for role in ("submaster", "worker")}
        with LocalCluster({"site": None}, workers_per_site=1, node_settings=settings) as cluster:
            client = cluster.connect()
            assert list_names(client, f"{tmp_path}/local/*.root") == list_names(client, "a[1].root") == ["a[1].root"]
            if has_only_replicas:
                assert list_names(client, "*.root") == ["a[1].root"]
                client.register_dataset("named", "b.root")
                assert list_names(client, "*.root") == ["a[1].root", "b.root"]
                client.delete_dataset("named")
                copy_file(server.directory / "b.root", path := tmp_path / "local/b.root")
                client.register_dataset("dy", "*.root")
                path.unlink()
                assert client.refresh_dataset("dy").file_count == 2
                assert list_names(client, "*.root") == ["a[1].root", "b.root"]
            else:
                with pytest.raises(RegistrationError, match="further matches under storage root fnal"):
                    list_names(client, "*.root")
                copy_file(tmp_path / "local/a[1].root", server.directory / "a[1].root")  # It mirrors every match.
                with pytest.raises(RegistrationError, match="further matches under storage root fnal"):
                    list_names(client, "*.root")


def test_logical_name_may_have_parent_components(storage, cluster):
    client = cluster.connect()
    assert list_names(client, "tt/../dy/*.root") == ["dy/a.root", "dy/b.root"]
    assert run_local(len, "tt/../dy/*.root", root=storage / "sites/cern").outputs == 1
    (storage / "sites/cern/link").symlink_to(storage / "disk/fnal/dy")
    try:
        for pattern, problem in [("link/..", "symbolic link"), ("d*/..", "wildcard"), ("dy/../../cern", "leaves")]:
            with pytest.raises(LivehistError, match=problem):
                list_names(client, f"{pattern}/dy/*.root")
    finally:
        (storage / "sites/cern/link").unlink()


def test_literal_last_component_needs_no_xrootd_listing(require_program):
    with start_xrootd_cluster(require_program) as (redirector, server, _):
        for name in ("job1", "job2"):
            (server.directory / name).mkdir()
            (server.directory / name).chmod(0o311)
        assert wait_for_listing(redirector.url, "job*/out.root") == []
        (server.directory / "job1/out.root").touch()
        assert list_files(redirector.url, "job*/out.root", 2) == ["job1/out.root"]
        assert list_files(server.url, "job*/out.root") == ["job1/out.root"]
        (server.directory / "job2").chmod(0)
        for pattern in ("job1/*.root", "job*/out.root"):
            with pytest.raises(ReadError, match="ermission denied"):
                list_files(server.url, pattern)
        for name in ("job1", "job2"):
            (server.directory / name).chmod(0o755)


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
