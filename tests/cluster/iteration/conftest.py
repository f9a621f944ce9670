"""One cluster for the tests of failures, profiles and reuse in each module."""

import pytest

import livehist
from tests.cluster.iteration.files import write_events


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("root")


@pytest.fixture(scope="module")
def cluster(root):
    with livehist.LocalCluster({"site": root}, workers_per_site=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster, root):
    for index in range(4):
        write_events(root / f"dy/{index}.root", seed=index)
    client = cluster.connect("alice")
    client.register_dataset("dy", "dy/*.root")
    return client
