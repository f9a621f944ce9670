"""Repeated requests, revocation, sharing, deletion and quotas."""

import time
from datetime import timedelta

import numpy as np
import pytest
from typer.testing import CliRunner

import livehist
from livehist.cli.main import app
from livehist.client.connection import LeaderConnection
from livehist.errors import AuthenticationError, IncompleteResultError, InvalidRequestError, NotFoundError
from livehist.model.client_messages import Mutation
from livehist.model.codec import encode
from livehist.testing.generator import generate_dataset

EVENT_COUNT = 40
QUOTA_BYTES = 3_000_000


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("data")


@pytest.fixture(scope="module")
def cluster(data_directory):
    sites = {"cern": data_directory}
    generate_dataset(sites, "dy", file_count=1, event_count=EVENT_COUNT)
    with livehist.LocalCluster(sites, 2, node_settings={"master": {"user_quota_bytes": QUOTA_BYTES}}) as cluster:
        cluster.connect().register_dataset("dy", "dy/*.root")
        yield cluster


def restart_master(cluster):
    cluster.restart_node(next(node.name for node in cluster.nodes if node.role == "master"))


def submit_slow_query(client, datasets="dy", **options):
    return client.submit(lambda events: time.sleep(1) or len(events), datasets, chunk_size=1, **options)


def record_mutation(function, *arguments, **keywords):
    """Call `function`. Return its result, and a function that sends its last mutation again."""
    calls, call = [], LeaderConnection.call

    def record_call(connection, message, *payload, **options):
        if isinstance(message, Mutation):
            calls.append((connection, message, *payload))
        return call(connection, message, *payload, **options)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(LeaderConnection, "call", record_call)
        return function(*arguments, **keywords), lambda: call(*calls[-1])


def test_requests_repeated_to_a_new_leader_undo_no_later_request(cluster):
    admin = cluster.connect()
    revoked_token, repeat_creation = record_mutation(admin.create_token, "carol")
    _, repeat_revocation = record_mutation(admin.revoke_tokens, "carol")
    valid_token = admin.create_token("carol")
    _, repeat_bulk_deletion = record_mutation(admin.delete_queries, older_than=timedelta(0))
    deleted, repeat_submission = record_mutation(admin.submit, len, "dy")
    deleted.result(timeout=120)
    _, repeat_deletion = record_mutation(deleted.delete)
    stopped, running = submit_slow_query(admin), submit_slow_query(admin)
    stopped.stop()
    _, repeat_resume = record_mutation(stopped.resume)
    stopped.stop()
    _, repeat_stop = record_mutation(running.stop)
    _, repeat_ineffective_stop = record_mutation(running.stop)
    running.resume()
    _, repeat_share = record_mutation(running.share, "carol")
    running.unshare("carol")

    restart_master(cluster)
    for repeat_request in (repeat_revocation, repeat_creation, repeat_bulk_deletion, repeat_deletion):
        repeat_request()
    for repeat_request in (repeat_resume, repeat_stop, repeat_ineffective_stop, repeat_share):
        repeat_request()
    for function in (repeat_submission, deleted.get_info):
        with pytest.raises(NotFoundError, match="deleted"):
            function()
    assert stopped.get_info().status == "stopped"
    info = running.cancel()
    assert (info.status, info.shared_with) == ("cancelled", [])
    with livehist.connect(cluster.url, valid_token) as client:
        assert client.list_queries() == []
    with pytest.raises(AuthenticationError, match="revoked"):
        livehist.connect(cluster.url, revoked_token)


def test_running_query_cannot_be_deleted_and_cancelled_query_cannot_be_resumed(cluster):
    query = submit_slow_query(cluster.connect())
    with pytest.raises(InvalidRequestError, match="stop or cancel it"):
        query.delete()
    query.cancel()
    with pytest.raises(InvalidRequestError, match="was cancelled"):
        query.resume()
    assert query.get_info().status == "cancelled"


def test_revocation_stops_only_the_queries_of_that_user(cluster):
    admin = cluster.connect()
    other, query = submit_slow_query(admin), admin.get_query(submit_slow_query(cluster.connect("dave")).id)
    admin.revoke_tokens("dave")
    info = query.get_info()
    assert (info.status, info.error) == ("stopped", "the tokens of user 'dave' were revoked")
    assert other.cancel().status == "cancelled"
    with pytest.raises(NotFoundError, match="revoked"):
        query.resume()
    admin.create_token("dave")
    query.resume()
    assert query.cancel().status == "cancelled"


def test_cluster_status_has_only_the_progress_of_queries_that_the_caller_may_not_read(cluster):
    alice, bob = cluster.connect("alice"), cluster.connect("bob")
    query = submit_slow_query(alice, {"dy": {"note": "private metadata"}}, name="private name")
    status = bob.get_cluster_status()
    assert [(info.user, info.total_event_count) for info in status.queries] == [("alice", EVENT_COUNT)]
    assert b"private" not in encode(status)
    query.share("bob")
    for client in (alice, bob, cluster.connect()):
        assert [info.name for info in client.get_cluster_status().queries] == ["private name"]
    assert query.cancel().shared_with == ["bob"]


def test_shared_query_is_read_only(cluster):
    query, bob = cluster.connect("alice").submit(len, "dy"), cluster.connect("bob")
    expected = query.result(timeout=120)
    with pytest.raises(NotFoundError, match="'bbo' is unknown"):
        query.share("bbo")
    query.share("bob")
    restart_master(cluster)
    shared = bob.get_query(query.id)
    assert (shared.result().outputs, shared.result().sequence) == (EVENT_COUNT, expected.sequence)
    assert shared.get_timeline() == query.get_timeline()
    for change_query in (shared.stop, shared.cancel, shared.resume, shared.delete, lambda: shared.share("admin")):
        with pytest.raises(AuthenticationError, match="reading only"):
            change_query()
    query.unshare("bob")
    with pytest.raises(AuthenticationError, match="another user"):
        shared.result()


def test_quota_ends_a_query_resumably_and_refuses_others_until_results_are_deleted(cluster, data_directory):
    client, gate_path, value_count = cluster.connect("erin"), data_directory / "gate", QUOTA_BYTES // 12

    def build_outputs(events):
        return {"count": len(events), "values": np.random.default_rng(1).integers(2**56, 2**57, value_count)}

    def build_outputs_slowly(events):
        time.sleep(0 if gate_path.exists() else 1)
        return build_outputs(events)

    first = client.submit(build_outputs, "dy")
    assert QUOTA_BYTES / 2 < first.result(timeout=120).info.stored_byte_count < QUOTA_BYTES
    second = client.submit(build_outputs_slowly, "dy", chunk_size=1)
    with pytest.raises(IncompleteResultError, match="user_quota_bytes"):
        second.result(timeout=120)
    for function in (second.resume, lambda: client.submit(len, "dy")):
        with pytest.raises(InvalidRequestError, match=r"'erin' stores .* is 3,000,000; delete results"):
            function()
    assert cluster.connect("bob").submit(len, "dy").result(timeout=120).outputs == EVENT_COUNT
    gate_path.touch()
    first.delete()
    second.resume()
    assert second.result(timeout=120).outputs["count"] == EVENT_COUNT


def test_commands_share_and_delete_queries(cluster):
    token = cluster.connect().create_token("frank")

    def run_command(*arguments):
        environment = {"LIVEHIST_URL": cluster.url, "LIVEHIST_TOKEN": token}
        return CliRunner().invoke(app, ["query", *arguments], env=environment)

    other = cluster.connect("bob").submit(len, "dy")
    with livehist.connect(cluster.url, token) as client:
        queries = [client.submit(len, "dy") for _ in range(3)]
        assert [query.result(timeout=120).info.expires_at for query in (other, *queries)] == [None] * 4
        running = submit_slow_query(client)
        assert "shared with bob" in run_command("share", running.id, "bob").output
        assert "no other user" in run_command("unshare", running.id, "bob").output
        assert run_command("delete").exit_code == 2
        assert f"Deleted query {queries[0].id}" in run_command("delete", queries[0].id).output
        assert "Deleted 0 queries" in run_command("delete", "--older-than-days", "1").output
        assert "Deleted 2 queries" in run_command("delete", "--older-than-days", "0").output
        with pytest.raises(AuthenticationError, match="administrator"):
            client.delete_queries(older_than=timedelta(0), user="bob")
        with pytest.raises(InvalidRequestError, match="timedelta"):
            client.delete_queries(older_than=30)
        assert [info.id for info in client.list_queries()] == [running.id]
        running.cancel()
    assert other.result().outputs == EVENT_COUNT
