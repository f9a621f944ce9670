"""A drain needs the chunks of a node's derived files to be saved, whatever intervals their query has."""

import time

import numpy as np

import livehist
from livehist.model.client_messages import DrainNode, DrainProgress
from tests.cluster.test_derived_data import wait_until, write_tree


def write_skim(events):
    time.sleep(0.5)  # The query outlasts the test.
    return livehist.Snapshot({"id": events.id}, "skim")


def test_long_intervals_do_not_delay_a_drain(tmp_path):
    def is_drained():
        return client._connection.call(DrainNode("worker-site-0")).get_message(DrainProgress).is_drained

    def count_files():
        return len(list(cluster.get_node("worker-site-0").state_directory.glob("derived/*/files/*/*")))

    write_tree(tmp_path / "0.root", {"id": np.arange(5000)})
    with livehist.LocalCluster({"site": tmp_path}, 3) as cluster:
        client = cluster.connect()
        query = client.submit(write_skim, "0.root", chunk_size=1, view_interval=3600, flush_interval=3600)
        wait_until(lambda: query.get_info().event_count, timeout=120)
        file_count = count_files()
        wait_until(lambda: count_files() > file_count + 2, timeout=120)
        wait_until(is_drained, timeout=240)
        assert query.get_info().status == "running"
