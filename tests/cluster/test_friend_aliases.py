"""A query reads the friend of its own data set, under each of its names."""

import numpy as np

import livehist
from tests.cluster.test_catalog import write_events


def test_owner_prefix_in_a_stored_name_is_no_qualifier(tmp_path):
    write_events(tmp_path / "a.root", [1])
    with livehist.LocalCluster({"site": tmp_path}, workers_per_site=1) as cluster:
        cluster.connect().register_dataset("dy", "a.root")
        client = cluster.connect("user_a")
        client.register_dataset("user_a/dy", "a.root")

        def write_friend(dataset, weight):
            client.submit(
                lambda events: livehist.Friend({"weight": np.full(len(events), weight)}, "f"), dataset
            ).result()

        def read_weights(dataset):
            return client.submit(lambda events: events.weight.tolist(), dataset, friends="f").result().outputs

        write_friend("user_a/dy", 1)
        write_friend("dy", 2)
        assert list(map(read_weights, ["user_a/dy", "user_a::user_a/dy", "dy", "admin/dy"])) == [[1], [1], [2], [2]]
        write_friend("user_a::user_a/dy", 3)
        assert list(map(read_weights, ["user_a/dy", "dy"])) == [[3], [2]]
