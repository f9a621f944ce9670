"""Much metadata, and a corrupt code blob, affect no other request."""

import numpy as np
import pytest
import uproot

import livehist
from livehist.master.listings import PAGE_BYTES
from livehist.model import client_messages as messages
from livehist.model.codec import encode

TIMEOUT = 120


@pytest.fixture
def data_directory(tmp_path):
    (tmp_path / "data").mkdir()
    with uproot.recreate(tmp_path / "data/0.root") as file:
        file.mktree("Events", {"x": "f8"}).extend({"x": np.arange(10.0)})
    return tmp_path / "data"


def test_listings_with_much_metadata_come_in_pages(data_directory):
    with livehist.LocalCluster({"site": data_directory}, 1) as cluster:
        client, names = cluster.connect(), [f"sample_{index:03}" for index in range(100)]
        for name in names:
            client.register_dataset(name, "0.root", metadata={"notes": "x" * 64_000})
        cluster.kill_node("worker-site-0")
        metadata = {names[0]: {"notes": "x" * 1_000_000}}
        query_ids = [client.submit(len, metadata, name="large", unavailable_timeout=3600).id for _ in range(12)]

        with pytest.raises(livehist.InvalidRequestError, match="100 data sets take"):
            client.submit(len, names)
        assert [(info.name, len(info.metadata["notes"])) for info in client.list_datasets()] == [
            (name, 64_000) for name in names
        ]
        assert [info.id for info in client.list_queries(11)] == query_ids[:0:-1]
        assert {(info.id, info.name) for info in client.get_cluster_status().queries} == {
            (query_id, "large") for query_id in query_ids
        }
        for request in (messages.ListDatasets(), messages.ListQueries(), messages.GetClusterStatus()):
            assert len(encode(client._connection.call(request).message)) < PAGE_BYTES + 1_100_000


def test_new_query_replaces_a_corrupt_code_blob(data_directory, tmp_path):
    marker = "a constant of the shipped analysis"

    def count_events(events):
        return len(events) if marker else 0

    for has_corrupt_blob in (False, True):
        if has_corrupt_blob:
            [path] = [path for path in tmp_path.glob("state/masters/*/blobs/*") if marker.encode() in path.read_bytes()]
            path.write_bytes(path.read_bytes().replace(marker.encode(), marker.upper().encode()))
        with livehist.LocalCluster({"site": data_directory}, 1, state_directory=tmp_path / "state") as cluster:
            assert (
                cluster.connect().submit(count_events, "0.root", unavailable_timeout=10).result(TIMEOUT).outputs == 10
            )
