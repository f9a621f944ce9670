"""Finished queries behave the same after their records have moved to archive volumes."""

import time
from datetime import timedelta

import pytest

import livehist
from livehist.errors import AuthenticationError, InvalidRequestError, NotFoundError
from livehist.master.queries.table import VOLUME_BYTES
from livehist.testing.generator import generate_dataset

EVENT_COUNT = 40
DATASETS = {"dy": {"padding": "x" * (VOLUME_BYTES // 3)}}  # Three queries with this metadata fill a volume.


def build_analysis(factor, gate_path):
    def count_events(events):
        while not gate_path.exists():
            time.sleep(0.01)
        return {"count": factor * len(events)}

    return count_events


def wait_for_blob_count(master, pattern, expected_count):
    deadline = time.monotonic() + 60
    while len(list(master.state_directory.glob(f"blobs/{pattern}"))) != expected_count:
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_new_leader_reuses_an_archived_result(tmp_path):
    sites = {"cern": tmp_path / "data"}
    generate_dataset(sites, "dy", file_count=1, event_count=EVENT_COUNT)
    with livehist.LocalCluster(sites, 1, state_directory=tmp_path / "state") as cluster:
        master, client = next(node for node in cluster.nodes if node.role == "master"), cluster.connect()
        client.register_dataset("dy", "dy/*.root")
        for factor in range(7):
            client.submit(build_analysis(factor, sites["cern"]), DATASETS).result()
        wait_for_blob_count(master, "archive.*", 2)
        cluster.restart_node(master.name)
        view = client.submit(build_analysis(2, sites["cern"]), DATASETS, reuse=True).result()
        assert (view.outputs["count"], view.info.reused_event_count) == (2 * EVENT_COUNT, EVENT_COUNT)


def test_archived_queries_are_listed_read_resumed_and_expired(tmp_path):
    sites, gate_path = {"cern": tmp_path / "data"}, tmp_path / "data" / "gate"
    generate_dataset(sites, "dy", file_count=1, event_count=EVENT_COUNT)
    with livehist.LocalCluster(sites, 1, state_directory=tmp_path / "state") as cluster:
        master = next(node for node in cluster.nodes if node.role == "master")
        admin, alice, bob = cluster.connect(), cluster.connect("alice"), cluster.connect("bob")
        admin.register_dataset("dy", "dy/*.root")
        stopped = alice.submit(build_analysis(-1, gate_path), DATASETS)
        stopped.stop()
        query_ids = [stopped.id]
        for factor in range(1, 9):
            query = (alice, bob)[factor % 2].submit(build_analysis(factor, sites["cern"]), DATASETS)
            query.result(timeout=120)
            query_ids.append(query.id)
        expected_infos = admin.list_queries()
        assert [info.id for info in expected_infos] == query_ids[::-1]

        cluster.restart_node(master.name)  # A new leader archives at once.
        wait_for_blob_count(master, "archive.*", 4)
        admin.create_token("carol")  # Its commit follows that of the last volume.
        cluster.restart_node(master.name)
        admin.get_cluster_status()
        time.sleep(3)  # Garbage collection runs once a second.

        assert admin.list_queries() == expected_infos
        assert admin.list_queries(limit=5) == expected_infos[:5]
        assert bob.list_queries() == [info for info in expected_infos if info.user == "bob"]
        with pytest.raises(AuthenticationError):
            bob.get_query(query_ids[2])
        with pytest.raises(NotFoundError):
            admin.get_query(query_ids[1][1:])
        for factor in range(1, 5):
            assert admin.get_query(query_ids[factor]).result().outputs == {"count": factor * EVENT_COUNT}
        gate_path.touch()
        stopped.resume()
        assert stopped.result(timeout=120).outputs == {"count": -EVENT_COUNT}
        cluster.restart_node(master.name)
        assert [(info.id, info.status) for info in admin.list_queries()] == [
            (key, "complete") for key in query_ids[::-1]
        ]

    settings = {"master": {"retention_seconds": 1}}
    with livehist.LocalCluster(sites, 1, state_directory=tmp_path / "state", node_settings=settings) as cluster:
        for owner in ("archive", *query_ids):
            wait_for_blob_count(master, f"{owner}.*", 0)
        assert cluster.connect().list_queries() == []


def test_archived_queries_count_towards_the_quota_until_they_are_deleted(tmp_path):
    sites, state_directory = {"cern": tmp_path / "data"}, tmp_path / "state"
    generate_dataset(sites, "dy", file_count=1, event_count=EVENT_COUNT)
    with livehist.LocalCluster(sites, 1, state_directory=state_directory) as cluster:
        cluster.connect().register_dataset("dy", "dy/*.root")
        clients = [cluster.connect("alice"), cluster.connect("alice"), cluster.connect("bob")] * 2
        queries = [  # Equal environments would share one blob, which outlives the query that stored it.
            client.submit(build_analysis(index, sites["cern"]), DATASETS, environment={"INDEX": str(index)})
            for index, client in enumerate(clients)
        ]
        infos = [query.result(timeout=120).info for query in queries]

    byte_count = sum(info.stored_byte_count for info in infos if info.user == "alice")
    settings = {"master": {"user_quota_bytes": 1, "retention_seconds": 3600}}
    with livehist.LocalCluster(sites, 1, state_directory=state_directory, node_settings=settings) as cluster:
        master = next(node for node in cluster.nodes if node.role == "master")
        wait_for_blob_count(master, "archive.*", 2)
        alice = cluster.connect("alice")  # The commit of its token follows that of the volume.
        assert [info.expires_at - info.committed_at for info in alice.list_queries()] == pytest.approx([3600] * 4)
        with pytest.raises(InvalidRequestError, match=f"stores {byte_count:,} bytes"):
            alice.submit(len, "dy")
        alice.get_query(infos[0].id).delete()
        with pytest.raises(InvalidRequestError, match=f"stores {byte_count - infos[0].stored_byte_count:,} bytes"):
            alice.submit(len, "dy")
        cluster.restart_node(master.name)  # A new leader compacts at once.
        wait_for_blob_count(master, f"{infos[0].id}.*", 0)
        assert cluster.connect().delete_queries(older_than=timedelta(0), user="alice") == 3
        for index in (1, 3, 4):
            wait_for_blob_count(master, f"{infos[index].id}.*", 0)
        assert alice.list_queries() == []
        assert cluster.connect("bob").get_query(infos[2].id).result().outputs == {"count": 2 * EVENT_COUNT}


def test_lost_volume_blobs_stop_neither_listings_nor_garbage_collection(tmp_path):
    sites = {"cern": tmp_path}
    generate_dataset(sites, "dy", file_count=1, event_count=EVENT_COUNT)
    with livehist.LocalCluster(sites, 1) as cluster:
        client, master = cluster.connect(), next(node for node in cluster.nodes if node.role == "master")
        client.register_dataset("dy", "dy/*.root")
        query_ids = [client.submit(len, DATASETS).result(timeout=120).info.id for _ in range(6)]
        cluster.restart_node(master.name)
        wait_for_blob_count(master, "archive.*", 2)
        client.create_token("alice")  # Its commit follows that of the volume.
        cluster.kill_node(master.name)
        content_by_path = {path: path.read_bytes() for path in master.state_directory.glob("blobs/archive.*")}
        for path in content_by_path:
            path.unlink()
        cluster.restart_node(master.name)
        with pytest.warns(RuntimeWarning, match="up to 3 archived queries were not listed"):
            assert [info.id for info in client.list_queries()] == query_ids[:2:-1]
        query = client.submit(lambda events: time.sleep(0.2), "dy", chunk_size=4, view_interval=0.1)
        assert query.result(timeout=120).sequence > 1
        wait_for_blob_count(master, f"{query.id}.*", 3)  # Its code, its environment and its last checkpoint.
        for path, content in content_by_path.items():
            path.write_bytes(content)
        assert client.get_query(query_ids[0]).result().outputs == EVENT_COUNT
