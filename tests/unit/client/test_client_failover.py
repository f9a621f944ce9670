"""A client finds the next leader, and the current manifest, from whatever state it is in."""

import contextlib
import math
import threading
import time
from concurrent.futures import Future, wait
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from livehist.client import connection
from livehist.client.client import Client
from livehist.client.query import DescribedView, Query
from livehist.client.settings import ClientSettings
from livehist.model.files import DatasetInfo
from livehist.model.message import Done
from livehist.model.queries import QueryInfo, QueryOptions, Status
from tests.unit.client import test_leader_connection
from tests.unit.client.test_leader_connection import ADDRESSES

masters, client = test_leader_connection.masters, test_leader_connection.client


def test_call_that_times_out_before_it_is_overdue_still_finds_the_next_leader(masters, client, monkeypatch):
    monkeypatch.setattr(connection, "OVERDUE_SECONDS", 3600)
    wait([probe for _, probe in client._connection._probes.values()])
    masters.silent_addresses, masters.leader = {"a:1"}, "c:1"
    with pytest.raises(TimeoutError):
        client._connection.call(Done(), deadline=time.monotonic() + 0.2)
    wait([probe for address, (_, probe) in client._connection._probes.items() if address != "a:1"])
    assert client._connection._leader == "c:1"


def test_forked_process_does_not_wait_for_the_probes_of_its_parent(masters, monkeypatch):
    client = Client(ClientSettings("livehist://a:1", "token"), reconnect_timeout=5)
    client._connection._probes = dict.fromkeys(ADDRESSES, (0.0, Future()))
    monkeypatch.setattr("os.getpid", lambda: 0)
    masters.leader = "c:1"
    with client:
        assert client.list_datasets() == []


def test_plan_is_loaded_from_the_manifest_that_has_replaced_a_deleted_one():
    class Plans:
        def get_plan(self, info):
            if info.datasets[0].manifest_blob == "deleted":
                has_ended.wait()
            return "plan"

    has_ended, dataset = threading.Event(), DatasetInfo("skim", "user", "deleted", 1, 1, 1, 0.0)
    info = QueryInfo("id", "user", "name", [dataset], QueryOptions(), 0, 0, 0)
    query = Query(None, None, Plans(), info)
    query._load_plan(info)
    try:
        assert query._load_plan(replace(info, datasets=[replace(dataset, manifest_blob="moved")])).result(60) == "plan"
    finally:
        has_ended.set()


@pytest.mark.parametrize("is_resumed", [False, True])
def test_result_that_outlasts_every_timeout_arrives_for_a_later_call(monkeypatch, is_resumed):
    def fetch_slowly(after_sequence, wait_seconds, deadline, final_only):
        if deadline < math.inf:
            raise TimeoutError
        may_arrive.wait(60)
        return DescribedView(view, [])

    may_arrive, view = threading.Event(), SimpleNamespace(sequence=1, status=Status.STOPPED)
    query = Query(None, None, None, QueryInfo("id", "user", "name", [], QueryOptions(), 0, 0, 0))
    query._fetch_view, query._fetch_info = fetch_slowly, lambda *_: SimpleNamespace(sequence=1 + is_resumed)
    monkeypatch.setattr("livehist.client.query.RESPONSE_GRACE_SECONDS", 0.0)
    for _ in range(2):
        with pytest.raises(TimeoutError):
            query.result(0)
    may_arrive.set()
    with pytest.raises(TimeoutError) if is_resumed else contextlib.nullcontext():
        assert query.result(60) is view
