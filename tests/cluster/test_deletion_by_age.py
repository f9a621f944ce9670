import time
from datetime import timedelta
from unittest import mock

import livehist
from livehist.testing.generator import generate_dataset


def test_query_must_be_old_on_the_clocks_of_both_the_leader_and_the_client(tmp_path):
    generate_dataset({"cern": tmp_path}, "dy", file_count=1, event_count=10)
    with livehist.LocalCluster({"cern": tmp_path}, 1) as cluster:
        client = cluster.connect()
        client.submit(len, {"dy": ["dy/*.root"]}).result(120)
        time.sleep(0.1)
        with mock.patch("livehist.client.client.time", wraps=time) as client_time:
            client_time.time = lambda: time.time() - 7200  # The leader's clock is two hours ahead of it.
            assert client.delete_queries(older_than=timedelta(milliseconds=1)) == 0
        assert client.delete_queries(older_than=timedelta(milliseconds=1)) == 1
