"""The client against a real cluster."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import livehist
from livehist.errors import InvalidRequestError
from livehist.model.client_messages import OutputSelection
from livehist.testing.generator import generate_dataset

EVENT_COUNT = 800


def build_analysis(delay_seconds=0.0):
    def process(events):
        import hist

        time.sleep(delay_seconds)
        histogram = hist.Hist.new.Reg(10, 0, 100).Int(0, 5).Double().fill(events.MET_pt, events.nMuon)
        return {"met": histogram, "cutflow": {"all": len(events), "chunks": 1}}

    return process


def submit_slow_query(client):
    return client.submit(build_analysis(0.05), "dy", chunk_size=10, view_interval=0.1)


def wait_for_events(query):
    return next(view for view in query.iter_views() if view.event_count)


def check_views(views):
    assert [view.sequence for view in views] == sorted({view.sequence for view in views})
    assert [view.event_count for view in views] == sorted(view.event_count for view in views)
    for view in views:
        covered_count = sum(item.stop - item.start for item in view.coverage)
        assert view.outputs["cutflow"]["all"] == covered_count == view.event_count
    assert (views[-1].status, views[-1].event_count) == ("complete", EVENT_COUNT)


@pytest.fixture(scope="module")
def roots(tmp_path_factory):
    roots = {site: tmp_path_factory.mktemp(site) for site in ("cern", "fnal")}
    generate_dataset(roots, "dy", file_count=4, event_count=EVENT_COUNT // 4)
    return roots


@pytest.fixture(scope="module")
def cluster(roots):
    with livehist.LocalCluster(roots, workers_per_site=1, wan_rtt_ms=0) as cluster:
        cluster.connect().register_dataset("dy", "dy/*.root", metadata={"xsec": 1.5, "year": 2018})
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


def test_views_ascend_and_end_with_the_result(cluster, client):
    query = submit_slow_query(client)
    views = list(query.iter_views())
    check_views(views)
    attached = cluster.connect().get_query(query.id)
    assert [view.sequence for view in attached.iter_views()] == [views[-1].sequence]
    assert attached.result(60).outputs == views[-1].outputs
    assert attached.get_view(after_sequence=views[-1].sequence) is None
    assert (client.list_queries()[0].id, query.get_info().name) == (query.id, "process")


def test_view_carries_only_the_selected_outputs(client):
    query = client.submit(build_analysis(), ["dy", "dy"], max_events=np.int64(250))
    expected = query.result(120).outputs
    assert query.get_view(outputs=[]).outputs == {}
    assert query.get_view(outputs=[("cutflow", "all")]).outputs == {"cutflow": {"all": 250}}
    projection = query.get_view(outputs=[OutputSelection(("met",), ("keep", "sum"))]).outputs["met"]
    assert projection.values().tolist() == expected["met"].project(0).values().tolist()
    assert ["met"] in [output["path"] for output in query.describe_outputs()]


def test_datasets_that_share_files_keep_their_own_metadata(client):
    client.register_dataset("shared", "dy/*.root", metadata={"xsec": 7.0, "year": 2016})

    def collect_metadata(events):
        return {events.metadata["dataset"]: {events.metadata["xsec"], events.metadata["year"]}}

    for xsec in (2.5, 3.5):
        result = client.submit(collect_metadata, {"dy": {"xsec": xsec}, "shared": {}}).result(120)
        assert result.outputs == {"dy": {xsec, 2018}, "shared": {7.0, 2016}}


def test_timeout_stop_and_resume(client):
    query = submit_slow_query(client)
    with pytest.raises(TimeoutError):
        query.result(timeout=0.01)
    wait_for_events(query)
    query.stop()
    assert query.result(60).status == "stopped" and 0 < query.result(60).event_count < EVENT_COUNT
    query.resume()
    check_views(list(query.iter_views()))


def test_cancelled_query_has_no_result(client):
    query = submit_slow_query(client)
    query.cancel()
    with pytest.raises(livehist.QueryCancelledError):
        query.result(60)
    assert [view.status for view in query.iter_views()] == ["cancelled"]


def test_failed_query_raises_the_traceback(client):
    query = client.submit(lambda events: 1 / 0, "dy")
    with pytest.raises(livehist.QueryFailedError, match="ZeroDivisionError"):
        list(query.iter_views())
    with pytest.raises(livehist.QueryFailedError, match="dy/events_"):
        query.result(60)


def test_incomplete_result_lists_the_missing_ranges(roots, client):
    names = generate_dataset({"cern": roots["cern"]}, "removed", file_count=2, event_count=10)
    client.register_dataset("removed", names)
    (roots["cern"] / names[0]).unlink()
    with pytest.raises(livehist.IncompleteResultError) as raised:
        client.submit(build_analysis(), "removed", unavailable_timeout=0.2).result(120)
    assert [item[:4] for item in raised.value.view.missing] == [("removed", names[0], 0, 10)]
    assert raised.value.view.coverage == [("removed", names[1], 0, 10)]


def test_large_artifact_is_sent_on_request(client, tmp_path):
    (tmp_path / "table.bin").write_bytes(bytes(1 << 20))
    query = client.submit(lambda _: {"size": {Path("table.bin").stat().st_size}}, "dy", files=[tmp_path / "table.bin"])
    assert query.result(120).outputs == {"size": {1 << 20}}


@pytest.mark.parametrize(
    ("datasets", "options", "message"),
    [
        ("dy", {"chunksize": 5}, "'chunksize'.*chunk_size"),
        ("dy", {"chunk_size": 0}, "chunk_size must be positive"),
        ("dy", {"chunk_size": 2.5}, "chunk_size"),
        (None, {}, "must be a string, not None"),
        ([], {}, "at least one data set"),
        ({"dy": {"key": object()}}, {}, "metadata of data set 'dy'"),
    ],
)
def test_invalid_submission_names_the_argument(client, datasets, options, message):
    with pytest.raises(InvalidRequestError, match=message):
        client.submit(build_analysis(), datasets, **options)


def test_lookup_without_a_name_is_refused(client):
    for get_item in (client.get_query, client.get_dataset):
        with pytest.raises(InvalidRequestError, match="must be a string, not None"):
            get_item(None)


def test_numpy_metadata_keeps_its_types(client):
    metadata = {"sums": [np.float32(1.5), np.arange(2)], "channel": ("e", "m")}
    query = client.submit(lambda events: [repr(events.metadata["sums"])], {"dy": metadata}, max_events=1)
    assert query.result(120).outputs == [repr(metadata["sums"])]


def test_threads_share_one_client(client):
    def count_events(max_events):
        return client.submit(build_analysis(), "dy", max_events=max_events).result(120).outputs["cutflow"]["all"]

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(count_events, range(1, 17))) == list(range(1, 17))


def test_revoked_token_is_refused(cluster, client):
    token = client.create_token("analyst")
    with livehist.connect(cluster.url, token) as analyst_client:
        assert analyst_client.list_queries() == []
        client.revoke_tokens("analyst")
        with pytest.raises(livehist.AuthenticationError):
            analyst_client.list_queries()
    with pytest.raises(livehist.AuthenticationError):
        livehist.connect(cluster.url, token)


def test_views_continue_across_a_master_restart(cluster, client):
    query = submit_slow_query(client)
    first_view = wait_for_events(query)
    [master] = [node for node in cluster.nodes if node.role == "master"]
    cluster.kill_node(master.name)
    with ThreadPoolExecutor() as pool:
        views = pool.submit(list, query.iter_views())
        cluster.restart_node(master.name)
    assert views.result()[0].event_count >= first_view.event_count
    check_views(views.result())


def test_views_continue_when_the_leader_goes_silent(roots, require_program):
    require_program("etcd")
    with livehist.LocalCluster(roots, workers_per_site=1, wan_rtt_ms=0, master_count=3) as cluster:
        client = cluster.connect()
        client.register_dataset("dy", "dy/*.root")
        leader = cluster.get_node(client.get_cluster_status().leader)
        views = []
        for view in submit_slow_query(client).iter_views():
            views.append(view)
            if view.event_count:
                os.kill(leader.pid, signal.SIGSTOP)
        check_views(views)
        assert client.get_cluster_status().leader != leader.name
