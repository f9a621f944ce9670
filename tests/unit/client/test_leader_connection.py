"""The client's failover logic, against scripted masters."""

import contextlib
import itertools
import math
import threading
import time
from concurrent.futures import Future, wait
from types import SimpleNamespace

import pytest

from livehist.client import connection
from livehist.client.client import Client
from livehist.client.settings import ClientSettings
from livehist.errors import AuthenticationError, LivehistError, NotLeaderError, UnavailableError, UnknownOutcomeError
from livehist.model.catalog_messages import AwaitScan, ScanProgress
from livehist.model.client_messages import (
    ControlQuery,
    Datasets,
    GetLeader,
    GetRequestSequence,
    Leader,
    ListDatasets,
    MissingArtifacts,
    Mutation,
    Queries,
    RequestSequence,
    Verification,
    VerifyDataset,
    ViewHeader,
)
from livehist.model.descriptions import pack_descriptions
from livehist.model.files import DatasetInfo
from livehist.model.message import Done
from livehist.model.queries import QueryInfo, QueryOptions
from livehist.transport.interface import Response

ADDRESSES = ["a:1", "b:1", "c:1"]


class ScriptedMasters:
    """Replaces the transport. The leader answers each request with `answer(message)`."""

    def __init__(self):
        self.leader = "a:1"
        self.silent_addresses = set()
        self.requests = []
        self.sequence = 0
        self.answer = lambda message: Datasets([])
        self.closed = threading.Event()

    def call(self, address, message, payload=(), *, timeout):
        if address in self.silent_addresses:
            self.closed.wait()
            raise UnavailableError("closed")
        if isinstance(message, GetLeader):
            return Response(Leader(self.leader, ADDRESSES), b"")
        if address != self.leader:
            raise NotLeaderError(address)
        if isinstance(message, GetRequestSequence):
            return Response(RequestSequence(self.sequence), b"")
        self.requests.append((address, type(message)))
        return Response(self.answer(message), b"")

    def start_call(self, *arguments, timeout):
        return connection.run_in_thread(self.call, *arguments, timeout=timeout)

    def open_connection(self, address):
        pass

    def close(self):
        self.closed.set()


@pytest.fixture
def masters(monkeypatch):
    masters = ScriptedMasters()
    monkeypatch.setattr(connection, "BlockingCaller", lambda *_: masters)
    monkeypatch.setattr(connection, "OVERDUE_SECONDS", 0.02)
    monkeypatch.setattr(connection, "PROBE_INTERVAL", 0.01)
    return masters


@pytest.fixture
def client(masters):
    with Client(ClientSettings("livehist://a:1", "token")) as client:
        yield client


def test_call_leaves_a_silent_leader_for_one_that_the_url_omits(masters, client):
    masters.silent_addresses, masters.leader = {"a:1", "b:1"}, "c:1"
    assert client.list_datasets() == []
    assert [address for address, _ in masters.requests] == ["c:1"]


def test_unanswered_probe_is_repeated_on_another_connection(monkeypatch, masters, client):
    def lose_first_probe(address, message, *arguments, **keywords):
        if address == "c:1" and next(probe_indexes) == 0:
            masters.closed.wait()
        return call(address, message, *arguments, **keywords)

    call, probe_indexes = masters.call, itertools.count()
    monkeypatch.setattr(connection, "MAX_PROBE_INTERVAL", 0.05)
    masters.call, masters.silent_addresses, masters.leader = lose_first_probe, {"a:1"}, "c:1"
    assert client._connection.call(ListDatasets(), deadline=time.monotonic() + 60).message == Datasets([])


@pytest.mark.parametrize("is_leader_silent", [False, True])
def test_mutation_uses_the_prefetched_sequence_unless_that_is_late(masters, client, is_leader_silent):
    sequences, masters.sequence = [], 5
    masters.answer = lambda message: sequences.append(message.min_sequence) or Done()
    if is_leader_silent:
        masters.silent_addresses, masters.leader = {"a:1"}, "c:1"
    client._connection.prefetch_sequence()
    wait([client._connection._sequence_prefetch[1]], 0 if is_leader_silent else 60)
    masters.sequence = 6
    client._connection.call(ControlQuery("id", "stop"))
    assert sequences == [6 if is_leader_silent else 5]


def test_call_that_exceeds_its_deadline_is_cancelled(masters, client):
    call = Future()
    masters.start_call = lambda *arguments, timeout: call
    with pytest.raises(TimeoutError):
        client._connection.call(Done(), deadline=time.monotonic() + 0.2)
    assert call.cancelled()


def test_call_to_a_busy_leader_is_not_repeated(masters, client):
    masters.answer = lambda message: time.sleep(0.2) or Datasets([])
    client.list_datasets()
    assert len(masters.requests) == 1


def test_call_fails_after_reconnect_timeout(masters):
    masters.leader = None
    settings = ClientSettings("livehist://a:1", "token")
    with Client(settings, reconnect_timeout=0.1) as client, pytest.raises(UnavailableError, match="reconnect_timeout"):
        client.list_datasets()


def test_close_ends_a_waiting_call(masters, client):
    masters.leader = None
    threading.Timer(0.05, client.close).start()
    with pytest.raises(LivehistError, match="closed"):
        client.list_datasets()


def test_refusal_is_not_repeated(masters, client):
    def refuse_request(message):
        raise AuthenticationError("revoked")

    masters.answer = refuse_request
    with pytest.raises(AuthenticationError):
        client.list_datasets()
    assert len(masters.requests) == 1


def test_older_view_from_a_stale_master_is_discarded(masters, client):
    def build_info(sequence):
        return QueryInfo("id", "user", "name", [], QueryOptions(), 0, 0, 0, sequence=sequence)

    views = [
        ViewHeader(build_info(sequence), description=pack_descriptions([{"path": [sequence]}]))
        for sequence in (4, 7, 6, 7)
    ]
    answers = iter([Queries([build_info(5)]), *views])
    masters.answer = lambda message: next(answers)
    query = client.get_query("id")
    assert [query.describe_outputs(), query.describe_outputs()] == [[{"path": [7]}]] * 2


def test_only_a_request_that_was_sent_once_gets_a_new_sequence(masters, client):
    sequences = []

    def answer_deletion(message):
        sequences.append(message.min_sequence)
        if message.min_sequence < masters.sequence:
            raise UnknownOutcomeError("evicted")
        if len(sequences) == 4:
            masters.sequence = 9
            raise UnavailableError("the response is lost")
        return Done()

    masters.answer = answer_deletion
    client.delete_dataset("dy")
    masters.sequence = 5
    client.delete_dataset("dy")
    with pytest.raises(UnknownOutcomeError):
        client.delete_dataset("dy")
    assert sequences == [0, 0, 5, 5, 5]


def test_request_that_lacked_artifacts_still_counts_as_unsent(masters, client):
    def answer_request(message):
        if not masters.sequence:
            masters.sequence = 5
            return MissingArtifacts(["digest"])
        if message.min_sequence < masters.sequence:
            raise UnknownOutcomeError("evicted")
        return Done()

    masters.answer, request = answer_request, Mutation()
    assert [type(client._connection.call(request).message) for _ in range(2)] == [MissingArtifacts, Done]


def test_repeated_registration_keeps_its_request_id(masters, client):
    request_ids = []

    def answer_second_attempts(message):
        request_ids.append(message.request_id)
        return Done() if len(request_ids) % 2 else Datasets([DatasetInfo("dy", "user", "blob", 0, 0, 0, 0.0)])

    masters.answer = answer_second_attempts
    client.register_dataset("dy", "dy/*.root")
    client.refresh_dataset("dy")
    assert request_ids[0] == request_ids[1] != request_ids[2] == request_ids[3]
    assert None not in request_ids


def test_scan_is_repeated_when_the_leader_has_lost_it(masters, client):
    answers = iter([ScanProgress("1-0", 1, 4), Done(), ScanProgress("2-0", 3, 4), Verification(["changed"])])
    masters.answer = lambda message: next(answers)
    progress = []
    assert client.verify_dataset("dy", report_progress=lambda *counts: progress.append(counts)) == ["changed"]
    assert [request_type for _, request_type in masters.requests] == [VerifyDataset, AwaitScan] * 2
    assert progress == [(1, 4), (3, 4)]


def test_call_leaves_a_master_that_cannot_forward_it_for_one_that_can(masters):
    def call(address, message, payload=(), *, timeout):
        if address == "c:1":
            raise UnavailableError("no route to host")
        if isinstance(message, GetLeader):
            can_relay = address == "b:1" and "c:1" in message.unreachable_addresses
            return Response(Leader("c:1" if address == "b:1" else None, ADDRESSES, can_relay), b"")
        if address == "a:1":  # It is cut off from the other masters.
            raise NotLeaderError(address)
        return Response(Datasets([]), b"")

    masters.call = call
    with Client(ClientSettings("livehist://a:1", "token"), reconnect_timeout=30) as client:
        assert client.list_datasets() == []


@pytest.mark.parametrize(("is_relayed", "expected_timeouts"), [(False, [30, 60]), (True, [4, 8])])
def test_timeout_of_a_forwarded_call_excludes_the_wait_at_the_leader(
    monkeypatch, masters, is_relayed, expected_timeouts
):
    def call(address, message, payload=(), *, timeout):
        if isinstance(message, GetLeader):
            return Response(Leader(None, ADDRESSES), b"")
        timeouts.append(timeout)
        if len(timeouts) == 1:
            clock.monotonic = lambda: time.monotonic() + timeout
            raise UnavailableError("no byte moved")
        return Response(Done(), b"")

    masters.call, timeouts, clock = call, [], SimpleNamespace(monotonic=time.monotonic, sleep=time.sleep)
    monkeypatch.setattr(connection, "time", clock)
    leader_connection = connection.LeaderConnection(ClientSettings("livehist://a:1", "token"), math.inf)
    leader_connection._is_relayed = is_relayed
    leader_connection.call(Done(), wait_seconds=20)
    assert timeouts == expected_timeouts


def test_failed_forwarded_call_is_repeated_at_the_follower_that_has_just_got_its_permit(monkeypatch, masters):
    def call(address, message, payload=(), *, timeout):
        if not isinstance(message, GetLeader):
            called_addresses.append(address)
        if address == "a:1":
            raise UnavailableError("no byte moved")
        if isinstance(message, GetLeader):
            return Response(Leader("c:1", ["a:1", "b:1"], can_relay=next(probe_counts) > 0), b"")
        return Response(Done(), b"")

    masters.call, called_addresses, probe_counts = call, [], itertools.count()
    monkeypatch.setattr(connection, "wait", lambda futures, timeout: wait(futures))
    leader_connection = connection.LeaderConnection(ClientSettings("livehist://a:1,b:1", "token"), math.inf)
    leader_connection._is_relayed = leader_connection._has_answer = True
    leader_connection.call(Done())
    assert called_addresses == ["a:1", "b:1"]


@pytest.mark.parametrize("is_successor_leader", [False, True])
def test_forwarded_call_is_abandoned_for_a_leader_but_not_for_another_follower(masters, client, is_successor_leader):
    def check_active(deadline):
        if next(check_counts) == 3:
            call.set_result("response")

    leader_connection, call, check_counts = client._connection, Future(), itertools.count()
    answer = Leader("b:1", ADDRESSES) if is_successor_leader else Leader("c:1", ADDRESSES, can_relay=True)
    masters.call = lambda *_, **__: Response(answer, b"")
    leader_connection._failed_address, leader_connection._check_active = "a:1", check_active
    leader_connection._probe_master("b:1")
    assert leader_connection._leader == "b:1"
    with pytest.raises(UnavailableError, match="replaced") if is_successor_leader else contextlib.nullcontext():
        assert leader_connection._await_response(call, "a:1", math.inf, math.inf) == "response"
