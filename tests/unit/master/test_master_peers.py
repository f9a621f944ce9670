"""What a master does about its peers' libraries, and about a view request that races with a resumption."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from livehist.errors import DiskFullError, LivehistError, NotLeaderError, UnavailableError, VersionMismatchError
from livehist.master.drains import _has_blobs_of
from livehist.master.peers import MAX_RESIGNATION_COUNT, Peers
from livehist.master.queries.records import QueryDefinition, QueryState
from livehist.master.queries.stored_query import QueryStorage, StoredQuery
from livehist.master.queries.total import Total
from livehist.master.queries.views import ViewPublisher
from livehist.model.client_messages import GetView
from livehist.model.message import Done
from livehist.model.node_messages import PeerState
from livehist.model.queries import Code, QueryInfo, QueryOptions, Status
from livehist.outputs.partial import Partial
from livehist.tasks import get_time, run_with_background
from livehist.transport.interface import Response
from tests.unit.storage_fakes import run_with_virtual_clock


@pytest.mark.parametrize(
    ("third_version", "error_type"), [("1", VersionMismatchError), ("2", TimeoutError), (None, TimeoutError)]
)
@run_with_virtual_clock
async def test_follower_stops_only_if_its_release_differs_from_both_other_masters(third_version, error_type):
    async def call(address, message, timeout):
        if (version := {"leader": "1", "third": third_version}[address]) is None:
            raise UnavailableError("the master is down")
        return Response(PeerState([], {"livehist": version}), b"")

    addresses = ["leader", "follower", "third"]
    settings = SimpleNamespace(address="follower", master_addresses=addresses, profile={"livehist": "2"})
    with pytest.raises(error_type):
        await asyncio.wait_for(Peers(settings, SimpleNamespace(call=call)).check_leader_profiles(lambda: "leader"), 60)


@run_with_virtual_clock
async def test_profile_is_checked_before_a_term_until_a_peer_has_matched_it():
    async def call(address, message, timeout):
        return Response(PeerState([], {"livehist": versions.pop()}), b"")

    versions = ["1", "2", "1", "1"]
    settings = SimpleNamespace(address="m0", master_addresses=["m0", "m1", "m2"], profile={"livehist": "2"})
    peers = Peers(settings, SimpleNamespace(call=call))
    with pytest.raises(VersionMismatchError, match="livehist"):
        await peers.check_own_profile()
    for _ in range(2):
        await peers.check_own_profile()
    assert versions == []


async def count_resignations(build_peer_state, terms):
    """Master m0 leads in each of `terms`, without site b. Return how many end before it calls data missing."""

    async def call(address, message, timeout):
        return Response(build_peer_state(terms[index]), b"")

    settings = SimpleNamespace(address="m0", master_addresses=["m0", "m1", "m2"], site_names=["a", "b"], profile={})
    peers = Peers(settings, SimpleNamespace(call=call))
    machine = SimpleNamespace(children={"a": SimpleNamespace(is_responsive=lambda now: True)})
    for index, term in enumerate(terms):
        try:
            await asyncio.wait_for(peers.check_isolation(machine, term), 1000)
        except NotLeaderError:
            assert not machine.may_time_out
        except TimeoutError:
            assert machine.may_time_out
            return index
    return len(terms)


@pytest.mark.parametrize(
    ("build_peer_state", "expected_count"),
    [
        (lambda term: PeerState(["b"], {}, connected_term=term - 1), 10),
        (lambda term: PeerState(["b"], {}, resigned_term=term - 1), 1),
        (lambda term: PeerState(["b"], {}), MAX_RESIGNATION_COUNT),
    ],
    ids=["successors have all sites", "successors resign too", "no other master is elected"],
)
@run_with_virtual_clock
async def test_leader_that_lacks_a_site_resigns_while_another_master_may_do_better(build_peer_state, expected_count):
    assert await count_resignations(build_peer_state, range(1, 20, 2)) == expected_count


@run_with_virtual_clock
async def test_resignations_expire_although_each_successor_with_all_sites_is_killed():
    async def call(address, message, timeout):
        return Response(PeerState(["b"], {}, connected_term=connected_term), b"")

    settings = SimpleNamespace(address="m0", master_addresses=["m0", "m1", "m2"], site_names=["a", "b"], profile={})
    peers = Peers(settings, SimpleNamespace(call=call))
    machine = SimpleNamespace(children={"a": SimpleNamespace(is_responsive=lambda now: True)})
    for term in range(1, 4 * MAX_RESIGNATION_COUNT, 2):
        connected_term = 0
        with pytest.raises(NotLeaderError):
            await asyncio.wait_for(peers.check_isolation(machine, term), 60)
        connected_term = term + 1
        await run_with_background(asyncio.sleep(2), peers.poll_connected_term())


@run_with_virtual_clock
async def test_master_is_not_drained_while_another_has_no_space():
    async def count_blobs():
        return 0

    replica = SimpleNamespace(address="b", stored_names=set(), missing_names=set(), is_listed=True, available_bytes=0)
    replica.count_blobs = count_blobs
    with pytest.raises(DiskFullError, match="no space for new results"):
        await _has_blobs_of(replica, replica)


def build_stopped_query():
    info = QueryInfo("id", "user", "name", [], QueryOptions(), 0, 0, 0, Status.STOPPED)
    return StoredQuery(
        QueryDefinition(2, [], {}, Code(""), {}, {}), QueryState(2, info), QueryStorage(None, None, None)
    )


@run_with_virtual_clock
async def test_handle_that_is_ahead_of_a_restored_master_is_refused():
    with pytest.raises(LivehistError, match="restored from an older state"):
        await ViewPublisher().get_view(build_stopped_query(), GetView("id", 0, known_sequence=1))


@run_with_virtual_clock
async def test_request_for_the_final_view_is_not_answered_with_that_of_a_resumed_query():
    info = (query := build_stopped_query()).state.info
    async with query.lock:
        reply = asyncio.create_task(ViewPublisher().get_view(query, GetView("id", wait_seconds=1.0, final_only=True)))
        await asyncio.sleep(0.1)
        query.state = replace(query.state, info=replace(info, status=Status.QUEUED, sequence=1))
        query.total = Total(partial := Partial(), partial, 0, {}, {})
    assert (await reply).message == Done()


@run_with_virtual_clock
async def test_master_that_differs_from_one_peer_waits_for_the_other_before_its_term():
    async def call(address, message, timeout):
        if address == "m2" and get_time() < start_time + 5:
            raise UnavailableError("the master is starting")
        return Response(PeerState([], {"livehist": "1"}), b"")

    start_time = get_time()
    settings = SimpleNamespace(address="m0", master_addresses=["m0", "m1", "m2"], profile={"livehist": "2"})
    with pytest.raises(VersionMismatchError, match="livehist"):
        await Peers(settings, SimpleNamespace(call=call)).check_own_profile()
