"""Shipped files count towards the quota for as long as any query keeps them."""

from datetime import timedelta

import numpy as np

import livehist
from livehist.master.queries.records import ARCHIVE_PREFIX
from tests.cluster.test_derived_data import wait_until, write_tree
from tests.cluster.test_query_archive import DATASETS

FILE_BYTES = 1_000_000


def test_shipped_file_counts_once_until_its_last_query_is_deleted(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_tree(tmp_path / "0.root", {"id": np.arange(10)})
    (tmp_path / "model.bin").write_bytes(np.random.default_rng(1).bytes(FILE_BYTES))
    with livehist.LocalCluster({"site": tmp_path}, workers_per_site=1) as cluster:
        client, file_counts = cluster.connect("user_a"), []
        queries = [client.submit(len, "0.root", files=["model.bin"]) for _ in range(3)]
        for query in queries:
            query.result(120)
        for query in queries:
            query.delete()
            file_counts.append(client.get_cluster_usage()[0].stored_byte_count // FILE_BYTES)
        assert file_counts == [1, 1, 0]


def has_volume_record(cluster):
    path = cluster.get_node("master-0").state_directory / "metadata.sqlite-wal"
    return ARCHIVE_PREFIX.encode() in path.read_bytes()


def test_shipped_file_counts_while_only_archived_queries_use_it(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_tree(tmp_path / "0.root", {"id": np.arange(10)})
    (tmp_path / "model.bin").write_bytes(np.random.default_rng(1).bytes(FILE_BYTES))
    with livehist.LocalCluster({"site": tmp_path}, workers_per_site=1) as cluster:
        admin, client = cluster.connect(), cluster.connect("user_a")
        admin.register_dataset("dy", "0.root")
        (first := client.submit(len, "dy", files=["model.bin"])).result(120)
        for files in 3 * [["model.bin"]] + 3 * [[]]:
            client.submit(len, DATASETS, files=files).result(120)
        first.delete()
        cluster.restart_node("master-0")  # A new leader archives the first three at once.
        wait_until(lambda: has_volume_record(cluster))
        for _ in range(2):  # The second leader reads the volume's record.
            assert client.get_cluster_usage()[0].stored_byte_count // FILE_BYTES == 1
            cluster.restart_node("master-0")
        client.delete_queries(older_than=timedelta(0))
        assert client.get_cluster_usage()[0].stored_byte_count < FILE_BYTES
