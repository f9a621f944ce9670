"""Registration, refresh and verification on a real cluster with shared and node-local storage roots."""

import shutil
import time

import numpy as np
import psutil
import pytest
import uproot

from livehist import AuthenticationError, LocalCluster, NotFoundError, RegistrationError
from livehist.errors import InvalidRequestError
from tests.access_report import ACCESS_REPORT_HOOK
from tests.storage_servers import start_https_server, start_xrootd_server


def write_events(path, values, tree="Events"):
    path.parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path) as file:
        file.mktree(tree, {"x": "int64"})
        if len(values):
            file[tree].extend({"x": np.asarray(values, dtype=np.int64)})
    return path


def copy_file(source, destination):
    destination.parent.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(source, destination)


def list_values(client, dataset):
    return client.submit(lambda events: {"x": events.x.tolist()}, dataset).result(120).outputs.get("x", [])


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    directory = tmp_path_factory.mktemp("storage")
    for name in ("cern", "fnal", "disk"):
        (directory / name).mkdir()
    return directory


@pytest.fixture(scope="module")
def cluster(storage):
    sites = {"cern": storage / "cern", "fnal": storage / "fnal"}
    with LocalCluster(sites, workers_per_site=1, wan_rtt_ms=0, worker_roots={"fnal": [storage / "disk"]}) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.connect()


def test_replicas_are_found_and_a_file_listed_twice_counts_once(storage, client):
    copy_file(write_events(storage / "cern/replicas/a.root", [1, 2]), storage / "fnal/replicas/a.root")
    write_events(storage / "disk/replicas/nested/b.root", [3])
    info = client.register_dataset("replicas", ["replicas/**/*.root", "./replicas//a.root", "replicas/a.root"])
    assert (info.file_count, info.event_count) == (2, 3)
    assert [len(file.replicas) for file in client.list_files("replicas")] == [2, 1]
    assert list_values(client, "replicas") == [1, 2, 3]
    assert info == client.get_dataset("replicas") and info in client.list_datasets()


def test_absolute_path_gives_the_logical_name_and_every_replica(storage, client, tmp_path):
    copy_file(write_events(storage / "cern/absolute/a[1].root", [1]), storage / "fnal/absolute/a[1].root")
    (tmp_path / "link").symlink_to(storage / "cern")
    for pattern in (storage / "cern/absolute/a[1].root", storage / "c*/absolute/*", tmp_path / "link/absolute/*.root"):
        client.register_dataset("absolute", pattern)
        [file] = client.list_files("absolute")
        assert (file.name, len(file.replicas)) == ("absolute/a[1].root", 2)


def test_differing_replicas_name_both_roots(storage, client):
    write_events(storage / "cern/mismatch/a.root", [1, 2])
    write_events(storage / "fnal/mismatch/a.root", [1, 3])
    with pytest.raises(RegistrationError, match=r"mismatch/a.root differs between storage roots cern.* and fnal"):
        client.register_dataset("mismatch", "mismatch/*.root")


def test_copy_under_a_second_name_needs_allow_duplicates(storage, client):
    copy_file(write_events(storage / "cern/copies/a.root", [1]), storage / "fnal/copies/b.root")
    with pytest.raises(RegistrationError, match=r"copies/b.root is a copy of copies/a.root"):
        client.register_dataset("copies", "copies/*.root")
    client.register_dataset("copies", "copies/*.root", allow_duplicates=True)
    assert client.refresh_dataset("copies").file_count == 2
    assert list_values(client, "copies") == [1, 1]


def test_empty_files_form_a_valid_dataset_unless_one_is_a_copy(storage, client):
    copy_file(write_events(storage / "cern/empty/a.root", []), storage / "cern/empty/b.root")
    with pytest.raises(RegistrationError, match=r"empty/b.root is a copy of empty/a.root"):
        client.register_dataset("empty", "empty/*.root")
    write_events(storage / "cern/empty/b.root", [])
    assert client.register_dataset("empty", "empty/*.root").file_count == 2
    assert list_values(client, "empty") == []


def test_each_file_has_its_own_tree(storage, client):
    write_events(storage / "cern/trees/a.root", [1], tree="First")
    write_events(storage / "fnal/trees/b.root", [2], tree="directory/Second")
    client.register_dataset("trees", {"trees/a.root": "First", "trees/b.root": "directory/Second"})
    assert list_values(client, "trees") == [1, 2]
    with pytest.raises(RegistrationError, match=r"trees/b.root.*First"):
        client.register_dataset("trees", "trees/*.root", tree="First")
    with pytest.raises(RegistrationError, match=r"trees/a.root is listed with two trees"):
        client.register_dataset("trees", ["trees/a.root:First", "trees/a.root:Other"])


def test_failure_is_named_and_keeps_the_previous_registration(storage, client):
    path = write_events(storage / "cern/corrupt/good.root", [1])
    expected = client.register_dataset("corrupt", "corrupt/*.root")
    path.with_name("truncated.root").write_bytes(path.read_bytes()[:300])
    path.with_name("text.root").write_text("not a ROOT file")
    with pytest.raises(RegistrationError, match=r"(?s)corrupt/text.root.*corrupt/truncated.root"):
        client.register_dataset("corrupt", "corrupt/*.root")
    with pytest.raises(RegistrationError, match=r"'absent/\*.root' matches no file"):
        client.register_dataset("corrupt", ["corrupt/good.root", "absent/*.root"])
    assert client.get_dataset("corrupt") == expected
    with pytest.raises(NotFoundError, match="close matches: 'corrupt'"):
        client.get_dataset("corupt")


def test_file_outside_the_storage_roots_is_refused(storage, client):
    path = write_events(storage / "outside.root", [1])
    for pattern in ("../outside.root", f"zip://{path}"):
        with pytest.raises(InvalidRequestError, match=r"outside\.root"):
            client.register_dataset("outside", pattern)
    for pattern in (path, f"file://{path}", storage / "cern/../outside.root"):
        with pytest.raises(RegistrationError, match="matches no file"):
            client.register_dataset("outside", pattern)


def test_verify_reports_changes_and_refresh_takes_them_in(storage, client):
    for name, value in (("changed", 1), ("kept", 2), ("removed", 3)):
        write_events(storage / f"cern/refresh/{name}.root", [value])
    client.register_dataset("refresh", "refresh/*.root", metadata={"year": 2018})
    assert client.verify_dataset("refresh") == []
    write_events(storage / "cern/refresh/changed.root", [4])
    write_events(storage / "fnal/refresh/new.root", [5])
    (storage / "cern/refresh/removed.root").unlink()
    names = [problem.split()[0] for problem in client.verify_dataset("refresh")]
    assert names == ["refresh/changed.root", "refresh/removed.root"]
    assert client.refresh_dataset("refresh").metadata == {"year": 2018}
    assert client.verify_dataset("refresh") == []
    assert list_values(client, "refresh") == [4, 2, 5]


def test_query_keeps_its_manifest_when_the_dataset_is_replaced(storage, cluster, client):
    write_events(storage / "cern/pinned/old.root", range(10))
    write_events(storage / "cern/pinned/new.root", [99])
    client.register_dataset("pinned", "pinned/old.root")
    query = client.submit(lambda events: time.sleep(0.1) or {"x": events.x.tolist()}, "pinned", chunk_size=1)
    query.stop()
    client.register_dataset("pinned", "pinned/new.root")
    query.resume()
    result = cluster.connect().get_query(query.id).result(120)
    assert (result.outputs["x"], result.coverage) == (list(range(10)), [("pinned", "pinned/old.root", 0, 10)])


def test_only_owner_or_administrator_replaces_a_dataset(storage, cluster, client):
    write_events(storage / "cern/owned/a.root", [1])
    cluster.connect("owner").register_dataset("owned", "owned/*.root")
    other_client = cluster.connect("other")
    with pytest.raises(AuthenticationError, match="'owner'"):
        other_client.register_dataset("owned", "owned/a.root")
    with pytest.raises(AuthenticationError):
        other_client.refresh_dataset("owned")
    with pytest.raises(AuthenticationError):
        other_client.forget_storage_root("cern")
    assert list_values(other_client, "owned") == [1]
    assert client.register_dataset("owned", "owned/a.root").owner == "owner"


def test_deleted_dataset_keeps_its_queries_and_stays_deleted_after_a_restart(storage, cluster, client):
    write_events(storage / "cern/deleted/a.root", range(10))
    owner_client, other_client = cluster.connect("owner"), cluster.connect("other")
    owner_client.register_dataset("deleted", "deleted/a.root")
    query = client.submit(lambda events: time.sleep(0.1) or events.x.tolist(), "deleted", chunk_size=1)
    query.stop()
    with pytest.raises(AuthenticationError, match="'owner'"):
        other_client.delete_dataset("deleted")
    owner_client.delete_dataset("deleted")
    cluster.restart_node("master-0")
    with pytest.raises(NotFoundError):
        owner_client.delete_dataset("deleted")
    query.resume()
    assert cluster.connect().get_query(query.id).result(120).outputs == list(range(10))
    assert other_client.register_dataset("deleted", "deleted/a.root").owner == "other"


def test_relative_pattern_is_a_local_path_only_if_it_matches_no_logical_name(storage, client, monkeypatch):
    write_events(storage / "cern/relative/a.root", [1])
    write_events(storage / "fnal/relative/b.root", [2])
    cases = [("cern", "relative/*", 2), ("cern", "../fnal/relative/*", 1), (".", "./cern/relative/*", 1)]
    for directory, pattern, file_count in cases:
        monkeypatch.chdir(storage / directory)
        assert client.register_dataset("relative", pattern).file_count == file_count
    monkeypatch.chdir(storage / "disk")
    assert client.refresh_dataset("relative").file_count == 1
    with pytest.raises(RegistrationError, match=r"for a directory, use 'relative/\*\*/\*.root'"):
        client.register_dataset("relative", "relative/")


def test_catalog_survives_restarts_and_scanners_end_with_their_daemon(storage, cluster, client):
    write_events(storage / "disk/restart/a.root", [1])
    expected = client.register_dataset("restart", "restart/*.root")
    [worker] = [node for node in cluster.nodes if (node.role, node.site) == ("worker", "fnal")]
    daemon = psutil.Process(worker.pid)
    assert not any("awkward" in region.path for region in daemon.memory_maps())
    scanners = [child for child in daemon.children() if "livehist.file_service.scanner" in child.cmdline()]
    daemon.kill()
    _, survivors = psutil.wait_procs(scanners, timeout=10)
    assert scanners and all(process.status() == psutil.STATUS_ZOMBIE for process in survivors)
    [master] = [node for node in cluster.nodes if node.role == "master"]
    cluster.restart_node(master.name)
    assert client.get_dataset("restart") == expected
    [root] = client.list_files("restart")[0].replicas
    with pytest.raises(RegistrationError, match=f"storage root {root} is unreachable"):
        client.refresh_dataset("restart")
    cluster.restart_node(worker.name)
    assert list_values(client, "restart") == [1]


def test_url_is_a_logical_name_under_a_storage_root_and_its_own_replica_elsewhere(require_program):
    with start_xrootd_server(require_program) as server:
        write_events(server.directory / "store/a.root", [1])
        write_events(server.directory / "external/b.root", [2])
        with LocalCluster({"cern": f"{server.url}store"}, workers_per_site=1) as cluster:
            client = cluster.connect()
            client.register_dataset("urls", [f"{server.url}store/a.root", f"{server.url}external/*.root"])
            external_url = f"{server.url}external/b.root"
            expected = [("a.root", ("cern",)), (external_url, (external_url,))]
            assert [(file.name, file.replicas) for file in client.list_files("urls")] == expected
            assert (list_values(client, "urls"), client.verify_dataset("urls")) == ([1, 2], [])
            with pytest.raises(RegistrationError, match=r"external/absent\.root"):
                client.register_dataset("urls", f"{server.url}external/absent.root")


def test_cluster_without_storage_roots_scans_urls_in_a_confined_process(tmp_path, monkeypatch, require_program):
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        write_events(server.directory / "a.root", [1])
        with LocalCluster({"cern": None}, workers_per_site=1) as cluster:
            client = cluster.connect("analyst")
            client.register_dataset("urls", f"{server.url}/a.root")
            assert list_values(client, "urls") == [1]
        (hook_directory := tmp_path / "hook").mkdir()
        (hook_directory / "sitecustomize.py").write_text(ACCESS_REPORT_HOOK)
        for name in ("token", "hidden"):
            (hook_directory / name).write_text(name)
        monkeypatch.setenv("PYTHONPATH", str(hook_directory), prepend=":")
        settings = {"submaster": {"hidden_paths": [str(hook_directory / "hidden")]}}
        with LocalCluster({"cern": None}, workers_per_site=0, node_settings=settings) as cluster:
            assert cluster.connect().register_dataset("urls", f"{server.url}/a.root").event_count == 1
            log_text = "".join(path.read_text() for path in (cluster.state_directory / "logs").iterdir())
            assert "readable secrets: ['token']" in log_text


def test_literal_name_excludes_its_glob_matches_under_every_root(storage, client):
    write_events(storage / "cern/literal/new.root", [1]).rename(storage / "cern/literal/job[1].root")
    write_events(storage / "fnal/literal/job1.root", [2])
    for pattern in ["literal/job[1].root", storage / "cern/literal/job[1].root"]:
        client.register_dataset("literal", pattern)
        assert list_values(client, "literal") == [1]


def test_emptied_directory_shrinks_a_dataset_only_with_allow_missing(storage, client):
    write_events(storage / "cern/mounts/a.root", [1])
    path = write_events(storage / "fnal/mounts/b.root", [2])
    expected = client.register_dataset("mounts", "mounts/*.root")
    path.unlink()
    with pytest.raises(RegistrationError, match=r"mounts/b\.root .* disappeared from storage root fnal"):
        client.refresh_dataset("mounts")
    with pytest.raises(RegistrationError, match="allow_missing"):
        client.register_dataset("mounts", "mounts/*.root")
    assert client.get_dataset("mounts") == expected
    assert client.refresh_dataset("mounts", allow_missing=True).file_count == 1
