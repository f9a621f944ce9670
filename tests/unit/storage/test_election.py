import asyncio
import contextlib
import random
import time

import pytest

from livehist.errors import AuthenticationError, InvalidRequestError, NotLeaderError, UnavailableError
from livehist.storage.metadata.election import (
    HOST_SILENCE_SECONDS,
    LEASE_SECONDS,
    RESIGNATION_BACKOFF_SECONDS,
    Election,
)
from livehist.storage.metadata.fenced import MAX_COMMIT_BYTES, MAX_COMMIT_KEYS
from livehist.tasks import cancel_tasks, run_in_own_loop
from tests.unit.storage_fakes import MemoryMetadataStore, get_time, run_with_virtual_clock


class LossyMetadataStore(MemoryMetadataStore):
    """Reports timeouts at random, and applies some of those transactions at once and some much later."""

    def __init__(self, entries, seed):
        super().__init__(entries)
        self.random = random.Random(seed)

    async def transact(self, conditions, writes):
        if self.random.random() < 0.5:
            return await super().transact(conditions, writes)
        delay = self.random.choice([0, 0.1, 1, 5, 1000])
        asyncio.get_running_loop().call_later(delay, self.apply_transaction, dict(conditions), dict(writes))
        await asyncio.sleep(0.05)
        raise UnavailableError("injected timeout")


def create_election(store, name, is_sole_master=False, probe_master=None, is_host_silent=False):
    return Election(store, name, f"{name}:1", is_sole_master, None, probe_master, bool, lambda _: is_host_silent)


async def answer_probe(address, term):
    await asyncio.sleep(0.04)


async def ignore_probe(address, term):
    await asyncio.sleep(1000)


async def refuse_probe(address, term):
    raise UnavailableError(f"cannot connect to {address}")


class LeaderAndFollower:
    async def start(self, probe_master=answer_probe, is_host_silent=False):
        self.entries = {}
        self.stores = [MemoryMetadataStore(self.entries) for _ in range(2)]
        self.leader = create_election(self.stores[0], "a")
        self.follower = create_election(self.stores[1], "b", probe_master=probe_master, is_host_silent=is_host_silent)
        self.fenced = await self.leader.acquire()
        self.holding = asyncio.create_task(self.leader.hold(self.fenced))
        self.acquiring = asyncio.create_task(self.follower.acquire())
        await asyncio.sleep(20)
        return self


@pytest.mark.parametrize(
    ("probe_master", "is_host_silent"), [(answer_probe, False), (answer_probe, True), (ignore_probe, False)]
)
@pytest.mark.parametrize("stalled_count", [1, 2])
@run_with_virtual_clock
async def test_leader_survives_stalls_of_two_seconds(stalled_count, probe_master, is_host_silent):
    masters = await LeaderAndFollower().start(probe_master, is_host_silent)
    for _ in range(20):
        for is_available, duration in [(False, 2), (True, 2.03)]:
            for store in masters.stores[:stalled_count]:
                store.is_available = is_available
            await asyncio.sleep(duration)
    assert not masters.holding.done() and not masters.acquiring.done()
    assert masters.leader.leader_address == masters.follower.leader_address == "a:1"


@pytest.mark.parametrize(("probe_master", "min_seconds"), [(refuse_probe, 0.6), (ignore_probe, HOST_SILENCE_SECONDS)])
@run_with_virtual_clock
async def test_leader_whose_process_or_host_is_gone_is_replaced_early(probe_master, min_seconds):
    masters = await LeaderAndFollower().start(probe_master, is_host_silent=True)
    assert not masters.acquiring.done()  # The leader still renews its lease.
    masters.stores[0].is_available = False
    fenced = await masters.acquiring
    assert masters.follower.has_lease
    assert min_seconds <= fenced.renewed_at - masters.fenced.renewed_at < min_seconds + 0.4


@run_with_virtual_clock
async def test_report_of_a_hang_ends_only_the_term_of_its_detector():
    async def record_transaction(conditions, writes):
        transactions.append((conditions, writes))

    entries, transactions = {}, []
    leader = Election(store := MemoryMetadataStore(entries), "a", "a:1", False, run_hang_detector=record_transaction)
    holding = asyncio.create_task(leader.hold(await leader.acquire()))
    followers = [create_election(MemoryMetadataStore(entries), name, probe_master=ignore_probe) for name in "bc"]
    candidacies = {asyncio.create_task(follower.acquire()): follower for follower in followers}
    await asyncio.sleep(5)
    store.is_available = False
    assert store.apply_transaction(*transactions[0])
    [winner], [loser] = await asyncio.wait(candidacies, timeout=0.4, return_when=asyncio.FIRST_COMPLETED)
    await asyncio.sleep(1)  # The successor has not renewed its lease yet.
    assert not store.apply_transaction(*transactions[0]) and not loser.done()
    assert candidacies[winner].replaced_address == "a:1"
    await cancel_tasks([holding, loser])


@run_with_virtual_clock
async def test_failed_probe_does_not_shorten_the_lease_of_a_later_renewal():
    async def refuse_first_probe(address, term):
        if not masters.stores[1].is_available:
            raise UnavailableError(f"cannot connect to {address}")

    masters = LeaderAndFollower()
    await masters.start(refuse_first_probe)
    for stalled_store in reversed(masters.stores):
        stalled_store.is_available = False
        await asyncio.sleep(2)
        stalled_store.is_available = True
        await asyncio.sleep(2)
    assert not masters.acquiring.done()


@run_with_virtual_clock
async def test_follower_waits_for_the_lease_of_a_leader_that_rejects_its_probe():
    async def reject_probe(address, term):
        raise AuthenticationError("the cluster_secret is invalid")

    masters = await LeaderAndFollower().start(reject_probe)
    masters.stores[0].is_available = False
    await masters.acquiring
    assert not masters.leader.has_lease


@run_with_virtual_clock
async def test_follower_replaces_an_isolated_leader():
    masters = await LeaderAndFollower().start(ignore_probe)
    masters.stores[0].is_available = False
    start_time = get_time()
    commit = asyncio.create_task(masters.fenced.commit({"key": b"old"}))
    fenced = await masters.acquiring
    assert LEASE_SECONDS - 0.3 < get_time() - start_time < LEASE_SECONDS + 0.6
    assert fenced.term == 2
    await masters.holding
    assert masters.leader.leader_address is None
    with pytest.raises(NotLeaderError):
        await commit
    assert not any(masters.stores[0].apply_transaction(*delayed) for delayed in masters.stores[0].transactions)


@run_with_virtual_clock
async def test_renewal_that_is_seen_late_does_not_delay_the_takeover():
    masters = await LeaderAndFollower().start()
    masters.stores[1].is_available = False
    await asyncio.sleep(0.4)
    masters.holding.cancel()
    start_time = get_time()
    await asyncio.sleep(1.5)
    masters.stores[1].is_available = True
    await masters.acquiring
    assert LEASE_SECONDS - 0.3 < get_time() - start_time < LEASE_SECONDS + 0.6
    assert len(masters.entries) == 4


@run_with_virtual_clock
async def test_delayed_renewal_does_not_hide_a_later_one():
    masters = await LeaderAndFollower().start()
    masters.stores[1].is_available = False
    await asyncio.sleep(5)
    masters.stores[0].is_available = False
    await asyncio.sleep(0.1)
    assert masters.stores[0].apply_transaction(*masters.stores[0].transactions[-19])
    masters.stores[1].is_available = True
    await masters.acquiring
    assert not masters.leader.has_lease


@run_with_virtual_clock
async def test_lease_expires_before_a_follower_takes_over():
    store = MemoryMetadataStore({})
    leader, follower = create_election(store, "a"), create_election(store, "b")
    await leader.acquire()
    assert leader.has_lease and not follower.has_lease
    await follower.acquire()
    assert follower.has_lease and not leader.has_lease


@run_with_virtual_clock
async def test_paused_leader_can_neither_commit_nor_read():
    store = MemoryMetadataStore({})
    first, second, _ = [await create_election(store, name).acquire() for name in "abc"]
    with pytest.raises(NotLeaderError):
        await first.commit({"key": b"old"})
    with pytest.raises(NotLeaderError):
        await second.get_prefix("key")
    assert "key" not in store.entries


@run_with_virtual_clock
async def test_resignation_transfers_leadership_before_the_lease_expires():
    masters = await LeaderAndFollower().start()
    start_time = get_time()
    await masters.leader.resign(masters.fenced)
    reacquiring = asyncio.create_task(masters.leader.acquire())
    await masters.acquiring
    assert get_time() - start_time < 1
    assert masters.holding.done()
    assert (await reacquiring).term == 3  # the follower never renewed
    assert get_time() - start_time >= RESIGNATION_BACKOFF_SECONDS


@run_with_virtual_clock
async def test_resignation_during_an_outage_of_the_store_is_recorded_afterwards():
    masters = await LeaderAndFollower().start()
    masters.stores[1].is_available = False
    await asyncio.sleep(1)  # The follower misses the last renewals, so it would wait for a whole lease.
    masters.stores[0].is_available = False
    await masters.holding
    await masters.leader.resign(masters.fenced)
    reacquiring = asyncio.create_task(masters.leader.acquire())
    for store in masters.stores:
        store.is_available = True
    start_time = get_time()
    assert (await masters.acquiring).term == 2
    assert get_time() - start_time < LEASE_SECONDS / 2
    reacquiring.cancel()


@pytest.mark.parametrize(("name", "is_sole_master"), [("a", False), ("renamed", True)])
@run_with_virtual_clock
async def test_restarted_leader_does_not_wait_for_its_own_lease(name, is_sole_master):
    store = MemoryMetadataStore({})
    await create_election(store, "a").acquire()
    assert (await create_election(store, name, is_sole_master).acquire()).term == 2
    assert get_time() < 0.5


@run_with_virtual_clock
async def test_undecidable_commit_ends_the_term_of_a_sole_master():
    store = MemoryMetadataStore({})
    election = create_election(store, "a", is_sole_master=True)
    fenced = await election.acquire()
    holding = asyncio.create_task(election.hold(fenced))
    for store.is_available in (False, True):
        with pytest.raises(NotLeaderError, match="unavailable"):
            await fenced.commit({"key": b"value"})
    await holding


@run_with_virtual_clock
async def test_concurrent_commits_share_bounded_transactions():
    store = MemoryMetadataStore({})
    fenced = await create_election(store, "a").acquire()
    await asyncio.gather(*(fenced.commit({f"key/{index}": b"", "last": b"%d" % index}) for index in range(2000)))
    assert len(store.transactions) == 1 + 4
    assert len(await fenced.get_prefix("key/")) == 2000
    assert store.entries["last"] == b"1999"


@run_with_virtual_clock
async def test_oversized_and_cancelled_commits_do_not_end_the_term():
    store = MemoryMetadataStore({})
    fenced = await create_election(store, "a").acquire()
    for writes in ({"key": bytes(MAX_COMMIT_BYTES)}, dict.fromkeys(map(str, range(MAX_COMMIT_KEYS + 1)))):
        with pytest.raises(InvalidRequestError, match="exceeds the limit"):
            await fenced.commit(writes)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(fenced.commit({"key/cancelled": b"1"}), 0.01)
    await fenced.commit({"key/later": b"2"})
    assert await fenced.get_prefix("key") == {"key/cancelled": b"1", "key/later": b"2"}


@pytest.mark.parametrize("seed", range(10))
@run_with_virtual_clock
async def test_acknowledged_appends_survive_competing_leaders_and_delayed_transactions(seed):
    entries, acknowledged_logs, terms = {}, [], []

    async def run_master(name):
        store = LossyMetadataStore(entries, f"{seed}{name}")
        election = create_election(store, name)
        while get_time() < 200:
            fenced = await election.acquire()  # without renewals, another master takes over while this one commits
            terms.append(fenced.term)
            with contextlib.suppress(NotLeaderError):
                log = (await fenced.get_prefix("log")).get("log", b"")
                while get_time() < 200:
                    log += b"%d," % fenced.term
                    await fenced.commit({"log": log})
                    acknowledged_logs.append(log)

    await asyncio.gather(*map(run_master, "abc"))
    await asyncio.sleep(1001)
    assert len(terms) == len(set(terms)) > 20
    assert len(acknowledged_logs) > 200
    assert all(entries["log"].startswith(log) for log in acknowledged_logs)


@run_with_virtual_clock
async def test_concurrent_confirmations_return_in_one_loop_iteration():
    fenced = await Election(MemoryMetadataStore({}), "a", "a", is_sole_master=True).acquire()
    confirmations = [asyncio.create_task(fenced.confirm_leadership()) for _ in range(300)]
    await confirmations[0]
    assert all(confirmation.done() for confirmation in confirmations)


@pytest.mark.parametrize(("max_stall_seconds", "keeps_lease"), [(1000, True), (0.1, False)])
def test_lease_is_renewed_while_the_event_loop_is_blocked(monkeypatch, max_stall_seconds, keeps_lease):
    monkeypatch.setattr("livehist.storage.metadata.election.MAX_STALL_SECONDS", max_stall_seconds)
    store = MemoryMetadataStore({})

    async def block_event_loop():
        election = Election(store, "a", "a:1", False, lambda send: run_in_own_loop(lambda: send(store)))
        holding = asyncio.create_task(election.hold(await election.acquire()))
        for _ in range(10):
            await asyncio.sleep(0)
        time.sleep(LEASE_SECONDS + 0.5)
        assert election.has_lease == keeps_lease
        await cancel_tasks([holding])

    asyncio.run(block_event_loop())


@run_with_virtual_clock
async def test_stale_read_does_not_confirm_a_leader_whose_lease_has_expired():
    metadata = MemoryMetadataStore({})  # Its fence stays current, as in a stale read.
    election = Election(metadata, "a", "a:1", is_sole_master=False, run_renewals=lambda _: asyncio.Event().wait())
    fenced = await election.acquire()
    holder = asyncio.create_task(election.hold(fenced))
    await fenced.confirm_leadership()
    await asyncio.sleep(HOST_SILENCE_SECONDS)
    confirmation = asyncio.create_task(fenced.confirm_leadership())
    await asyncio.sleep(1)
    await cancel_tasks([holder])
    with pytest.raises(NotLeaderError):
        await confirmation
