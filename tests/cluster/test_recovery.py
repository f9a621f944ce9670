"""Recovery and sharing, with real processes."""

import time

import numpy as np
import pytest

import livehist
from livehist.master.queries.stored_query import MAX_INLINE_TOTAL_BYTES
from livehist.testing.generator import generate_dataset

EVENT_COUNT = 1200


def build_analysis(delay_seconds, padding_length=0):
    def list_event_numbers(events):
        time.sleep(delay_seconds)
        padding = np.random.default_rng(0).random(padding_length)
        return {"event_numbers": events.event.to_list(), "padding": padding}

    return list_event_numbers


def submit_and_wait_for_events(client, delay_seconds=0.05, padding_length=0, **options):
    analysis = build_analysis(delay_seconds, padding_length)
    query = client.submit(analysis, "dy", chunk_size=10, view_interval=0.2, **options)
    next(view for view in query.iter_views() if view.event_count)
    return query


def check_result(query):
    event_numbers = query.result(timeout=120).outputs["event_numbers"]
    assert len(event_numbers) == len(set(event_numbers)) == EVENT_COUNT


def find_node(cluster, role, site=None):
    return next(node for node in cluster.nodes if node.role == role and site in (None, node.site))


@pytest.fixture
def cluster(tmp_path):
    roots = {site: tmp_path / site for site in ("cern", "fnal")}
    generate_dataset(roots, "dy", file_count=6, event_count=EVENT_COUNT // 6)
    with livehist.LocalCluster(roots, workers_per_site=1) as cluster:
        cluster.connect().register_dataset("dy", "dy/*.root")
        yield cluster


@pytest.mark.parametrize("role", ["worker", "submaster"])
def test_query_ends_without_a_node_of_the_only_site_that_has_the_data(cluster, role):
    query = submit_and_wait_for_events(cluster.connect())
    cluster.kill_node(find_node(cluster, role, "fnal").name)
    check_result(query)


def test_partition_gives_an_incomplete_result_that_resumes(cluster):
    cluster.partition_site("fnal")
    query = cluster.connect().submit(build_analysis(0), "dy", unavailable_timeout=5)
    with pytest.raises(livehist.IncompleteResultError) as error:
        query.result(timeout=120)
    view = error.value.view
    assert view.event_count == sum(item.stop - item.start for item in view.missing) == EVENT_COUNT // 2
    cluster.heal_network()
    query.resume()
    check_result(query)


@pytest.mark.parametrize("content", ["saved outputs", "a manifest"])
def test_query_with_lost_blobs_does_not_block_other_queries(cluster, content):
    client = cluster.connect()
    padding_length = MAX_INLINE_TOTAL_BYTES // 2  # The saved outputs are a blob.
    client.submit(build_analysis(0.5, padding_length), "dy").cancel()  # This query owns the blobs of the shared code.
    query = submit_and_wait_for_events(client, 0.5, padding_length)
    master = find_node(cluster, "master")
    cluster.kill_node(master.name)
    lost_paths = list(master.state_directory.rglob("*catalog*" if content == "a manifest" else f"*{query.id}*"))
    assert lost_paths
    for path in lost_paths:
        path.unlink()
    cluster.restart_node(master.name)
    while not all(site.is_reachable for site in client.get_cluster_status().sites):
        time.sleep(0.1)
    client.register_dataset("dy", "dy/*.root")
    check_result(client.submit(build_analysis(0), "dy"))
    assert f"waiting for {content}" in str(query.get_timeline())
    assert query.cancel().status == "cancelled"


def test_small_live_total_needs_no_blob_and_survives_a_stop_and_a_restart(cluster):
    client, master = cluster.connect(), find_node(cluster, "master")
    client.submit(build_analysis(0.05), "dy").cancel()  # This query owns the blobs of the shared code.
    (query := submit_and_wait_for_events(client)).stop()
    stopped_view = query.get_view()
    cluster.kill_node(master.name)
    assert stopped_view.status == "stopped" and not list(master.state_directory.rglob(f"*{query.id}*"))
    cluster.restart_node(master.name)
    assert client.get_query(query.id).get_view().outputs["event_numbers"] == stopped_view.outputs["event_numbers"]
    query.resume()
    check_result(query)


@pytest.mark.parametrize("user", ["alice", "bob"])
def test_short_query_passes_a_long_one(cluster, user):
    long_query = submit_and_wait_for_events(cluster.connect("alice"), delay_seconds=1.0)
    check_result(cluster.connect(user).submit(build_analysis(0), "dy"))
    assert long_query.get_info().status == "running"


def test_commit_of_a_large_result_waits_for_the_watching_client(cluster):
    def fill_large_array(events):
        time.sleep(1)
        return {"counts": np.full(13_000_000, float(len(events)))}

    query = cluster.connect().submit(fill_large_array, "dy", chunk_size=10)
    view = query.wait_for_view(after_sequence=0)
    time.sleep(5)
    assert query.get_info().sequence <= view.sequence + 1  # One commit may have been under way.
    assert query.wait_for_view(after_sequence=view.sequence + 1).event_count > view.event_count


def test_three_hundred_queries_run_at_once(cluster):
    client = cluster.connect()
    cluster.partition_site("fnal")
    for _ in range(300):
        client.submit(len, "dy")
    assert [info.status for info in client.get_cluster_status().queries] == ["running"] * 300


def test_job_starts_before_its_submission_is_saved_and_commits_afterwards(cluster):
    query = cluster.connect().submit(build_analysis(0), "dy")
    check_result(query)
    events = [event for _, event in query.get_timeline()]
    assert events.index("first grant") < events.index("submission saved") < events.index("first view")


def test_queries_beyond_the_memory_limit_are_queued(tmp_path):
    generate_dataset({"cern": tmp_path}, "dy", file_count=1, event_count=EVENT_COUNT)
    with livehist.LocalCluster({"cern": tmp_path}, node_settings={"master": {"memory_limit_bytes": 1}}) as cluster:
        client = cluster.connect()
        client.register_dataset("dy", "dy/*.root")
        first, second = (client.submit(build_analysis(delay), "dy", chunk_size=10) for delay in (5, 0))
        assert [info.status for info in client.get_cluster_status().queries] == ["running", "queued"]
        first.cancel()
        check_result(second)
