"""No timer delays a new term once etcd has regained its quorum."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from livehist.errors import NotLeaderError, UnavailableError
from livehist.master.peers import Peers
from livehist.storage.etcd.admission import Phase, may_have_quorum
from livehist.storage.etcd.store import EtcdStore
from livehist.storage.metadata.election import LEASE_SECONDS, Election
from tests.unit.storage.test_election import LeaderAndFollower, create_election, refuse_probe
from tests.unit.storage.test_etcd_admission import COPY
from tests.unit.storage_fakes import MemoryMetadataStore, get_time, run_with_virtual_clock

VOTER = replace(COPY, is_copy=False, is_running=True)
LEARNER = replace(VOTER, state=replace(VOTER.state, phase=Phase.LEARNER))
STOPPED = replace(VOTER, is_running=False)


@pytest.mark.parametrize(
    ("local", "peers", "expected"),
    [
        (STOPPED, [VOTER, VOTER], True),
        (STOPPED, [STOPPED], True),  # The silent peer may have been forced into a cluster of its own.
        (STOPPED, [VOTER, STOPPED], False),
        (STOPPED, [VOTER, LEARNER], False),
        (COPY, [VOTER, LEARNER], True),
    ],
)
def test_member_waits_for_its_peers_etcd_only_if_they_may_have_a_quorum(local, peers, expected):
    assert may_have_quorum(local, peers, peer_count=2) == expected


@run_with_virtual_clock
async def test_read_does_not_wait_for_a_silent_learner_once_the_first_member_has_recovered():
    async def call_first_member(method, request, timeout=None):
        if get_time() < recovery_time:
            raise UnavailableError("no quorum")
        return {"kvs": [{"key": "a2V5", "value": "MQ=="}]}

    async def call_learner(method, request, timeout=None):
        await asyncio.sleep(4)
        raise UnavailableError("no answer")

    recovery_time, store = get_time() + 0.6, EtcdStore([], None)
    store._gateways = [SimpleNamespace(call=call) for call in (call_first_member, call_learner)]
    assert await store.get("key") == b"1"
    assert get_time() < recovery_time + 0.3


@run_with_virtual_clock
async def test_follower_takes_over_at_once_after_an_outage_that_outlasts_the_lease():
    masters = await LeaderAndFollower().start()
    for store in masters.stores:
        store.is_available = False
    await asyncio.sleep(2 * LEASE_SECONDS)
    masters.stores[1].is_available, start_time = True, get_time()
    assert (await masters.acquiring).term == 2
    assert get_time() - start_time < 0.5
    assert not masters.leader.has_lease


@run_with_virtual_clock
async def test_rejoining_master_follows_the_leader_but_proposes_no_term():
    store, is_rejoining = MemoryMetadataStore({}), True
    await create_election(store, "a").acquire()
    election = Election(store, "b", "b:1", False, probe_master=refuse_probe, is_rejoining=lambda: is_rejoining)
    acquiring = asyncio.create_task(election.acquire())
    await asyncio.sleep(10 * LEASE_SECONDS)
    assert (acquiring.done(), election.leader_address) == (False, "a:1")
    is_rejoining = False
    assert (await acquiring).term == 2


@run_with_virtual_clock
async def test_leader_reads_its_loaded_records_without_the_store():
    fenced = await create_election(store := MemoryMetadataStore({"key": b"1"}), "a").acquire()
    await fenced.load_records()
    store.is_available = False
    assert await fenced.get_prefix("key") == {"key": b"1"}


@run_with_virtual_clock
async def test_leader_resigns_with_a_growing_timeout_while_no_other_master_answers():
    async def measure_term():
        start_time = get_time()
        with pytest.raises(NotLeaderError, match="no other master has answered"):
            await peers.check_majority(replicas)
        return get_time() - start_time

    peers = Peers(SimpleNamespace(address="a"), None)
    replicas = [SimpleNamespace(address=name, is_reachable=name == "a", is_listed=name == "a") for name in "abc"]
    assert [await measure_term() for _ in range(2)] == pytest.approx([10, 20], abs=1)
    replicas[1].is_reachable = replicas[1].is_listed = True
    asyncio.get_running_loop().call_later(500, vars(replicas[1]).update, {"is_reachable": False, "is_listed": False})
    assert await measure_term() == pytest.approx(510, abs=1)


def test_delays_of_the_event_loop_do_not_count_against_etcd():
    async def send_response(reader, writer):
        await reader.readuntil(b"}")
        time.sleep(1.2)  # The caller shares this event loop, and its timeout is 1 s.
        await asyncio.sleep(0.01)
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
        writer.close()

    async def read_key():
        async with await asyncio.start_server(send_response, "127.0.0.1") as server:
            store = EtcdStore([f"127.0.0.1:{server.sockets[0].getsockname()[1]}"], None)
            async with contextlib.aclosing(SimpleNamespace(aclose=store.close)):
                return await store.get("key")

    assert asyncio.run(read_key()) is None
