"""Derived files survive a master with other metadata, the loss of a site or of two disks, and corrupt copies."""

import mmap
import os
import shutil
import signal
import time
from pathlib import Path

import numpy as np
import pytest

import livehist
from livehist.client.downloads import download_files
from livehist.errors import UnavailableError
from livehist.model.control_messages import CLUSTER_ID_FILE_NAME
from tests.cluster.test_derived_data import read_rows, wait_until, write_tree
from tests.cluster.test_derived_life_cycle import read_ids, submit_skim

IDS = list(range(200))


@pytest.fixture
def data_directory(tmp_path):
    (directory := tmp_path / "data").mkdir()
    for index, ids in enumerate(np.reshape(IDS, (2, -1))):
        write_tree(directory / f"{index}.root", {"id": ids})
    return directory


def get_path(cluster, root, file):
    name = root.removeprefix("derived@")
    return cluster.get_node(name).state_directory / "derived" / name / "files" / file.name


def get_identity_path(node):
    return node.state_directory / CLUSTER_ID_FILE_NAME


def delete_identities(cluster, *names):
    for name in names:
        cluster.kill_node(name)
        get_identity_path(cluster.get_node(name)).unlink(missing_ok=True)
    for name in names:
        cluster.restart_node(name)


def replace_master_state(cluster, saved_name, restored_name):
    replace_state(cluster, "master-0", saved_name, restored_name)


def replace_state(cluster, node_name, saved_name, restored_name):
    directory = cluster.get_node(node_name).state_directory
    cluster.kill_node(node_name)
    directory.rename(directory.with_name(saved_name))
    directory.with_name(restored_name).mkdir(0o700, exist_ok=True)
    directory.with_name(restored_name).rename(directory)
    cluster.restart_node(node_name)


def wait_for_collection(cluster, client):
    """Return once the leader has audited every store, as the deletion of a new skim's files shows."""
    submit_skim(client, "probe", "*.root").result(120)
    paths = [get_path(cluster, root, file) for file in client.list_files("probe") for root in file.replicas]
    client.delete_dataset("probe")
    wait_until(lambda: not any(path.exists() for path in paths))


def is_refused(client):
    try:
        client.list_datasets()
    except UnavailableError as error:
        return "Mount or restore the master's state directory" in str(error)
    return False


def test_master_with_an_empty_state_directory_serves_nothing_and_deletes_nothing(data_directory, tmp_path, monkeypatch):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        submit_skim(client := cluster.connect(), "skim", "*.root").result(120)
        replace_master_state(cluster, "disk", "mount_point")
        with monkeypatch.context() as patch:
            patch.setattr(client._connection, "_reconnect_timeout", 1.0)
            wait_until(lambda: is_refused(client))
        delete_identities(cluster, "submaster-site", "worker-site-0")
        wait_for_collection(cluster, client)
        cluster.kill_node("master-0")
        delete_identities(cluster, "submaster-site", "worker-site-0")
        replace_master_state(cluster, "mount_point", "disk")
        assert read_rows(client.download_dataset("skim", tmp_path / "download")).id.tolist() == IDS


@pytest.mark.parametrize("sites", ["a", "ab"])
def test_master_and_submaster_with_empty_state_directories_serve_nothing(data_directory, monkeypatch, sites):
    with livehist.LocalCluster(dict.fromkeys(sites, data_directory), workers_per_site=1) as cluster:
        submit_skim(client := cluster.connect(), "skim", "*.root").result(120)
        wait_until(lambda: all(get_identity_path(node).exists() for node in cluster.nodes if node.role != "master"))
        cluster.kill_node("master-0")
        replace_state(cluster, "submaster-a", "submaster_disk", "submaster_mount_point")
        replace_master_state(cluster, "disk", "mount_point")
        wait_until(get_identity_path(cluster.get_node("submaster-a")).exists)
        with monkeypatch.context() as patch:
            patch.setattr(client._connection, "_reconnect_timeout", 1.0)
            wait_until(lambda: is_refused(client))
        replace_master_state(cluster, "mount_point", "disk")
        replace_state(cluster, "submaster-a", "submaster_mount_point", "submaster_disk")
        assert read_ids(client, "skim") == IDS


def test_master_from_a_backup_keeps_the_files_of_later_queries(data_directory, tmp_path):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        client, directory = cluster.connect(), cluster.get_node("master-0").state_directory
        cluster.kill_node("master-0")
        shutil.copytree(directory, directory.with_name("backup"), ignore=shutil.ignore_patterns("ballast"))
        cluster.restart_node("master-0")
        submit_skim(client, "skim", "*.root").result(120)
        paths = [get_path(cluster, root, file) for file in client.list_files("skim") for root in file.replicas]
        replace_master_state(cluster, "disk", "backup")
        cluster.restart_node("submaster-site")
        assert client.list_datasets() == []
        wait_for_collection(cluster, client)
        assert all(path.exists() for path in paths)


def test_saved_file_is_on_three_disks_at_two_sites(data_directory, tmp_path):
    with livehist.LocalCluster({"a": data_directory, "b": data_directory}, workers_per_site=1) as cluster:
        submit_skim(client := cluster.connect(), "skim", "*.root").result(120)
        (file,) = client.list_files("skim")
        sites = [cluster.get_node(root.removeprefix("derived@")).site for root in file.replicas]
        assert (len(sites), set(sites)) == (3, {"a", "b"})
        assert all(get_path(cluster, root, file).exists() for root in file.replicas)
        for node in cluster.nodes:
            if node.site == sites[0]:
                cluster.kill_node(node.name)
        assert read_ids(client, "skim") == IDS


def test_corrupt_copy_is_replaced_after_any_read_of_it(data_directory, tmp_path):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        submit_skim(client := cluster.connect(), "skim", "*.root").result(120)
        (file,) = client.list_files("skim")
        content = (path := get_path(cluster, file.replicas[0], file)).read_bytes()
        for read_skim in (client.verify_dataset, lambda name: client.download_dataset(name, tmp_path / "download")):
            with path.open("r+b") as handle, mmap.mmap(handle.fileno(), 0) as mapping:
                mapping[file.size // 2] ^= 1
            read_skim("skim")
            wait_until(lambda: path.exists() and path.read_bytes() == content)


def test_download_replaces_hidden_files_and_numbers_a_file_that_is_another_chunks_directory(data_directory, tmp_path):
    def download_paths(first_path, second_path):
        def write_file(events):
            shutil.rmtree("out/result", ignore_errors=True)
            (path := Path("out", second_path if events.id[0] else first_path)).parent.mkdir(exist_ok=True)
            path.write_text("content")

        client.submit(write_file, "*.root", output_directory="out").result(120)
        client.download_dataset("out", directory)
        paths = (path for path in directory.rglob("*") if path.is_file() and not path.name.startswith(".livehist"))
        return sorted(str(path.relative_to(directory)) for path in paths)

    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        client, directory = cluster.connect(), tmp_path / "download"
        assert download_paths(".old", "result") == [".old", "result"]
        assert download_paths("result", "result/part") == ["result-00000", "result/part"]
        assert download_paths(".new", "result") == [".new", "result"]
        (directory / ".new").write_text("edited")
        with pytest.raises(livehist.errors.InvalidRequestError, match="not a file of this download"):
            client.download_dataset("out", directory)


def test_worker_that_was_drained_while_paused_takes_neither_chunks_nor_files(data_directory):
    def get_slot_count():
        return client.get_cluster_status().sites[0].slots_by_worker.get(worker.name)

    with livehist.LocalCluster({"site": data_directory}, workers_per_site=2) as cluster:
        client, worker = cluster.connect(), cluster.get_node("worker-site-0")
        submit_skim(client, "earlier", "*.root", delay=2).result(120)  # Meanwhile, the workers get their records.
        client.delete_dataset("earlier")
        os.kill(worker.pid, signal.SIGSTOP)
        wait_until(lambda: client.get_cluster_status().sites[0].lost_workers == [worker.name])
        client.drain_node(worker.name)
        os.kill(worker.pid, signal.SIGCONT)
        wait_until(lambda: get_slot_count() == 0)
        client.drain_node(worker.name)
        (query := submit_skim(client, "skim", "*.root")).result(120)
        assert not list(worker.state_directory.glob(f"derived/*/files/{query.id}/*"))
        cluster.restart_node(worker.name)
        wait_until(get_slot_count)


def test_running_query_reads_the_copies_that_were_made_after_its_start(data_directory):
    def read_slowly(events):
        while not (data_directory / "released").exists():
            time.sleep(0.05)
        return events.id.tolist()

    with livehist.LocalCluster({"site": data_directory}, workers_per_site=2) as cluster:
        submit_skim(client := cluster.connect(), "skim", "*.root").result(120)
        cluster.add_worker("site")
        (file,) = client.list_files("skim")
        names = [root.removeprefix("derived@") for root in file.replicas]
        query = client.submit(read_slowly, "skim", chunk_size=10, unavailable_timeout=60)
        for name in names:
            cluster.kill_node(name)
            client.drain_node(name)
        (data_directory / "released").touch()
        assert query.result(120).outputs == IDS


def test_stop_during_the_publication_completes_the_query(data_directory):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        client = cluster.connect()
        query = submit_skim(client, "skim", "*.root", chunk_size=5, view_interval=0.05)
        next(view for view in query.iter_views() if view.event_count == len(IDS))
        assert query.stop().status == "complete"
        assert read_ids(client, "skim") == IDS


def test_download_follows_files_that_have_moved_since_its_listing(data_directory, tmp_path):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=3) as cluster:
        submit_skim(client := cluster.connect(), "skim", "*.root").result(120)
        (file,) = client.list_files("skim")
        for root in file.replicas:
            client.drain_node(root.removeprefix("derived@"))
        wait_until(lambda: not any(get_path(cluster, root, file).exists() for root in file.replicas))
        paths = download_files(client._connection, "skim", [file], tmp_path / "download", is_published=True)
        assert read_rows(paths).id.tolist() == IDS


def test_download_of_a_query_that_completes_meanwhile_gives_its_data_set(data_directory, tmp_path, monkeypatch):
    def complete_and_download(connection, dataset, files, *arguments, **keywords):
        monkeypatch.undo()
        (data_directory / "away").rename(data_directory / "1.root")
        query.resume()
        query.result(120)
        wait_until(lambda: not any(get_path(cluster, root, file).exists() for file in files for root in file.replicas))
        return download_files(connection, dataset, files, *arguments, **keywords)

    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        (client := cluster.connect()).register_dataset("main", "*.root")
        (data_directory / "1.root").rename(data_directory / "away")
        with pytest.raises(livehist.IncompleteResultError):
            (query := submit_skim(client, "skim", unavailable_timeout=1)).result(120)
        (output_directory := tmp_path / "download").mkdir()
        (output_directory / ".livehist-0.download").touch()
        monkeypatch.setattr("livehist.client.query.download_files", complete_and_download)
        assert read_rows(query.download_files("skim", output_directory)).id.tolist() == IDS
        assert not list(output_directory.glob(".*.download"))


def test_drain_of_a_submaster_is_withdrawn_if_it_fails_and_else_outlasts_its_leader(data_directory):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        client, submaster = cluster.connect(), cluster.get_node("submaster-site")
        submit_skim(client, "skim", "*.root").result(120)
        with pytest.raises(livehist.InvalidRequestError, match="fewer than 2 other nodes"):
            client.drain_node(submaster.name)
        submit_skim(client, "skim", "*.root").result(120)
        cluster.add_worker("site")
        client.drain_node(submaster.name)
        cluster.restart_node("master-0")
        wait_until(lambda: len(client.get_cluster_status().sites[0].slots_by_worker) == 2)
        with pytest.raises(livehist.InvalidRequestError, match="fewer than 2 other nodes"):
            client.drain_node("worker-site-0")


def test_copy_from_a_node_that_has_lost_its_indexes_is_verified_and_read(data_directory):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        submit_skim(client := cluster.connect(), "skim", "*.root").result(120)
        worker = cluster.get_node("worker-site-0")
        cluster.kill_node(worker.name)
        shutil.rmtree(worker.state_directory / "derived")
        shutil.rmtree(cluster.get_node("submaster-site").state_directory / "derived/submaster-site/indexes")
        cluster.restart_node(worker.name)
        wait_until(lambda: not client.verify_dataset("skim"))
        assert read_ids(client, "skim") == IDS


def test_verification_of_a_copy_without_its_index_depends_only_on_its_content(data_directory):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        submit_skim(client := cluster.connect(), "skim", "*.root").result(120)
        [file] = client.list_files("skim")
        paths = [get_path(cluster, root, file) for root in file.replicas]
        for is_corrupt in (False, True):
            for root in file.replicas:
                name = root.removeprefix("derived@")
                shutil.rmtree(cluster.get_node(name).state_directory / "derived" / name / "indexes")
            for path in paths if is_corrupt else ():
                path.write_bytes(bytes(file.size))
            assert len(client.verify_dataset("skim")) == 2 * is_corrupt


def test_lost_manifest_stops_no_other_repair_and_only_the_drains_of_its_nodes(data_directory):
    def write_skims(events):
        return {name: livehist.Snapshot({"id": events.id}, name) for name in ("lost", "intact")}

    with livehist.LocalCluster({"site": data_directory}, workers_per_site=2) as cluster:
        (client := cluster.connect()).submit(write_skims, "0.root").result(120)
        [lost_file], [intact_file] = map(client.list_files, ("lost", "intact"))
        blob = next(info.manifest_blob for info in client.list_datasets() if info.name == "lost")
        cluster.kill_node("master-0")
        (cluster.get_node("master-0").state_directory / "blobs" / blob).unlink()
        (repaired_path := get_path(cluster, intact_file.replicas[0], intact_file)).unlink()
        cluster.restart_node("master-0")
        wait_until(repaired_path.exists)
        roots = {f"derived@{node.name}" for node in cluster.nodes if node.role != "master"}
        [unused_root] = roots.difference(lost_file.replicas, intact_file.replicas)
        client.drain_node(unused_root.removeprefix("derived@"))
        assert all(get_path(cluster, root, lost_file).exists() for root in lost_file.replicas)
