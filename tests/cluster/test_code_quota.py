"""Shipped files count towards the quota for as long as any query keeps them."""

import numpy as np

import livehist
from tests.cluster.test_derived_data import write_tree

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
