"""Where and when a client gets the content of a large view."""

import numpy as np
import pytest

import livehist
from livehist.errors import AuthenticationError, NotFoundError
from livehist.master.view_mirrors import MIN_REQUEST_COUNT
from livehist.model.client_messages import GetMirroredView, GetView
from livehist.model.node_messages import MirrorView
from tests.cluster.test_derived_data import write_tree

WEIGHTS = np.random.default_rng(0).random(500_000)


def fill_weights(events):
    return {"count": len(events), "weights": len(events) * np.random.default_rng(0).random(500_000)}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, require_program):
    require_program("etcd")
    write_tree((directory := tmp_path_factory.mktemp("data")) / "0.root", {"id": np.arange(10)})
    with livehist.LocalCluster({"site": directory}, workers_per_site=1, master_count=3) as cluster:
        yield cluster


def record_calls(client, monkeypatch, change_message=lambda message: message):
    calls, start_call = [], client._connection._caller.start_call

    def start_recorded_call(address, message, *arguments, **options):
        calls.append((address, message))
        return start_call(address, change_message(message), *arguments, **options)

    monkeypatch.setattr(client._connection._caller, "start_call", start_recorded_call)
    return calls


@pytest.mark.parametrize("has_lost_copy", [False, True])
def test_follower_sends_a_popular_view_or_else_the_leader_does(cluster, monkeypatch, has_lost_copy):
    def change_key(message):
        return GetMirroredView("other") if has_lost_copy and isinstance(message, GetMirroredView) else message

    client = cluster.connect("alice")
    query, calls = client.submit(fill_weights, "0.root"), record_calls(client, monkeypatch, change_key)
    follower = client._connection.list_followers()[0]
    monkeypatch.setattr(query._sources, "_choose_address", lambda: follower)
    for _ in range(MIN_REQUEST_COUNT + 2):
        np.testing.assert_array_equal(query.result().outputs["weights"], 10 * WEIGHTS)
    assert [address for address, message in calls if isinstance(message, GetMirroredView)] == [follower] * 2


def test_follower_gives_a_client_nothing_without_a_key_and_takes_no_view_from_it(cluster):
    connection = cluster.connect("bob")._connection
    with pytest.raises(NotFoundError):
        connection.call_master(connection.list_followers()[0], GetMirroredView(""), np.inf)
    with pytest.raises(AuthenticationError):
        connection.call_master(connection.list_followers()[0], MirrorView("key"), np.inf)


@pytest.mark.parametrize("method_name", ["result", "get_view"])
@pytest.mark.parametrize(("max_bytes", "expected_request_count"), [(10**8, 0), (10**6, 1)])
def test_submitter_that_watches_one_output_already_has_a_result_of_moderate_size(
    cluster, monkeypatch, max_bytes, expected_request_count, method_name
):
    monkeypatch.setattr("livehist.client.query.MAX_PREFETCHED_BYTES", max_bytes)
    client = cluster.connect("alice")
    query, calls = client.submit(fill_weights, "0.root"), record_calls(client, monkeypatch)
    assert list(query.iter_views("count"))[-1].outputs == {"count": 10}
    np.testing.assert_array_equal(getattr(query, method_name)().outputs["weights"], 10 * WEIGHTS)
    requests = [message for _, message in calls if isinstance(message, GetView) and message.selections is None]
    assert sum(request.max_byte_count is None for request in requests) == expected_request_count
