"""A master's drain returns only once each other master has every part of every result."""

import shutil

import numpy as np

import livehist
from tests.cluster.test_derived_data import wait_until, write_tree

RESULT_COUNT, RESULT_LENGTH = 3, 1_000_000


def build_large_output(events):
    return np.random.random(RESULT_LENGTH)


def test_drain_waits_until_a_peer_with_a_new_disk_has_every_part(tmp_path, require_program):
    def list_blob_sizes(name):
        directory = cluster.get_node(name).state_directory / "blobs"
        return {path.name: path.stat().st_size for query in queries for path in directory.glob(f"{query.id}.*")}

    require_program("etcd")
    write_tree(tmp_path / "events.root", {"id": np.arange(10)})
    with livehist.LocalCluster({"a": tmp_path, "b": None, "c": None}, {"a": 1}, master_count=3) as cluster:
        client = cluster.connect()
        queries = [client.submit(build_large_output, "events.root") for _ in range(RESULT_COUNT)]
        for query in queries:
            query.result(60)
        wait_until(lambda: list_blob_sizes("master-0") == list_blob_sizes("master-1") == list_blob_sizes("master-2"))
        expected_sizes = list_blob_sizes("master-1")
        assert sum(expected_sizes.values()) > 6 * RESULT_LENGTH * RESULT_COUNT

        cluster.set_link("c", mbit_s=10)  # The repair then takes much longer than the peer's rejoin.
        cluster.kill_node("master-2")
        shutil.rmtree(cluster.get_node("master-2").state_directory)
        cluster.restart_node("master-2")
        client.drain_node("master-1")
        assert [list_blob_sizes(name) for name in ("master-2", "master-0")] == [expected_sizes] * 2
