import asyncio
import random
from unittest import mock

import pytest

from livehist.errors import AuthenticationError, DiskFullError, NotLeaderError, UnavailableError
from livehist.master.drains import Drains
from livehist.model.blob_messages import DeleteBlobs, ListBlobs
from livehist.model.node_messages import MasterState
from livehist.storage.blobs.names import ARCHIVE_OWNER
from livehist.storage.blobs.replication import REPAIR_DELAY_SECONDS, ReplicatedBlobStore, handle_blob_request
from livehist.storage.metadata.election import Election
from livehist.tasks import TaskSet
from livehist.transport.interface import Request
from tests.unit.storage_fakes import BlobNetwork, MemoryBlobStore, MemoryMetadataStore, get_time, run_with_virtual_clock

LARGE_CONTENT = random.Random(1).randbytes(1 << 20)


class Masters(BlobNetwork):
    def __init__(self, addresses="abc"):
        super().__init__(addresses)
        self.metadata = MemoryMetadataStore({})
        self.tasks = []

    async def elect_leader(self, address):
        fenced = await Election(self.metadata, address, address, is_sole_master=True).acquire()
        return fenced, ReplicatedBlobStore(self.stores[address], self, address, list(self.stores), fenced.term)

    async def start_leader(self, address, referenced_names):
        fenced, blobs = await self.elect_leader(address)
        self.tasks.append(asyncio.create_task(blobs.repair_and_collect_blobs(fenced, lambda: referenced_names)))
        return blobs


async def put_referenced(blobs, referenced_names, content):
    name = await blobs.put("query", [content])
    referenced_names.add(name)
    blobs.release(name)
    return name


@pytest.mark.parametrize("content", [b"", b"small", LARGE_CONTENT], ids=len)
@pytest.mark.parametrize("faulty_address", "abc")
@pytest.mark.parametrize(("attribute", "value"), [("is_full", True), ("write_seconds", 1000)])
@run_with_virtual_clock
async def test_put_tolerates_one_full_or_stalled_disk(content, faulty_address, attribute, value):
    masters = Masters()
    _, blobs = await masters.elect_leader("a")
    setattr(masters.stores[faulty_address], attribute, value)
    name = await blobs.put("../a query", [content])
    assert get_time() < 1
    assert set(masters.list_holders(name)) == set("abc") - {faulty_address}
    assert await blobs.get(name) == content


@run_with_virtual_clock
async def test_concurrent_small_blobs_share_calls():
    masters, contents = Masters(), [bytes([index]) * index for index in range(100)]
    _, blobs = await masters.elect_leader("a")
    with mock.patch.object(masters, "call", wraps=masters.call) as call:
        names = await asyncio.gather(*(blobs.put(str(len(content)), [content]) for content in contents))
        await asyncio.sleep(1)
    assert call.call_count < 40
    for store in masters.stores.values():
        assert [await store.read(name) for name in names] == contents


@run_with_virtual_clock
async def test_put_without_a_majority_fails_and_its_copy_is_collected():
    masters = Masters()
    blobs = await masters.start_leader("a", set())
    masters.unreachable_addresses.add("b")
    masters.stores["c"].is_full = True
    with pytest.raises(UnavailableError, match="No space left"):
        await blobs.put("query", [LARGE_CONTENT])
    await asyncio.sleep(3)
    assert not masters.stores["a"].blobs


@run_with_virtual_clock
async def test_large_blob_has_three_copies_when_it_is_confirmed():
    masters = Masters()
    _, blobs = await masters.elect_leader("a")
    masters.stores["b"].write_seconds = 0.2
    for _ in range(3):
        assert masters.list_holders(await blobs.put("query", [LARGE_CONTENT])) == ["a", "b", "c"]


@run_with_virtual_clock
async def test_new_leader_reads_small_blobs_from_a_peer_concurrently():
    masters = Masters()
    _, blobs = await masters.elect_leader("a")
    contents = {await blobs.put("query", [content]): content for content in (bytes([index]) for index in range(16))}
    large_name = await blobs.put("query", [LARGE_CONTENT])
    await asyncio.sleep(1)
    masters.stores["a"].blobs.clear()
    masters.stores["b"].read_seconds, masters.stores["c"].read_seconds = 0.1, 1000
    started_at = get_time()
    assert await blobs.get_small_blobs([large_name, *contents]) == contents
    assert get_time() - started_at < 0.5


@run_with_virtual_clock
async def test_stalled_local_disk_delays_only_the_first_put_and_blocks_no_get():
    masters = Masters()
    _, blobs = await masters.elect_leader("a")
    masters.stores["a"].write_seconds = masters.stores["a"].read_seconds = 1000
    for _ in range(20):
        name = await blobs.put("query", [LARGE_CONTENT])
    assert get_time() < 2
    assert await blobs.get(name) == LARGE_CONTENT
    assert get_time() < 4


@run_with_virtual_clock
async def test_superseded_large_blobs_are_deleted_and_each_copy_is_sent_once():
    masters, referenced_names = Masters(), set()
    blobs = await masters.start_leader("a", referenced_names)
    for _ in range(30):
        name = await put_referenced(blobs, referenced_names, LARGE_CONTENT)
        referenced_names &= {name}
        await asyncio.sleep(1)
        assert len(masters.stores["a"].blobs) <= 3
    assert masters.payload_byte_count == 2 * 30 * len(LARGE_CONTENT)
    await asyncio.sleep(3)
    assert [list(store.blobs) for store in masters.stores.values()] == [[name]] * 3


@pytest.mark.parametrize("unreachable_addresses", ["", "a", "b"])
@run_with_virtual_clock
async def test_new_leader_fetches_a_large_blob_once(unreachable_addresses):
    masters = Masters()
    _, old_blobs = await masters.elect_leader("a")
    name = await old_blobs.put("query", [LARGE_CONTENT])
    masters.stores["c"].blobs.clear()
    masters.payload_byte_count = 0
    masters.unreachable_addresses.update(unreachable_addresses)
    _, blobs = await masters.elect_leader("c")
    assert await blobs.get(name) == LARGE_CONTENT
    assert get_time() < 1
    await asyncio.sleep(10)
    assert masters.payload_byte_count == len(LARGE_CONTENT)


@run_with_virtual_clock
async def test_get_rejects_wrong_content_from_a_peer():
    masters = Masters()
    _, blobs = await masters.elect_leader("a")
    masters.stores["a"].is_full = True
    name = await blobs.put("query", [LARGE_CONTENT])
    masters.stores["b"].blobs[name] = LARGE_CONTENT[::-1]
    assert await blobs.get(name) == LARGE_CONTENT
    masters.stores["c"].blobs.clear()
    with pytest.raises(UnavailableError, match="checksum"):
        await blobs.get(name)


@run_with_virtual_clock
async def test_young_blob_gets_its_third_copy_as_soon_as_the_disk_accepts_it():
    masters, referenced_names = Masters(), set()
    blobs = await masters.start_leader("a", referenced_names)
    masters.stores["c"].is_full = True
    name = await put_referenced(blobs, referenced_names, LARGE_CONTENT)
    masters.stores["c"].is_full = False
    await asyncio.sleep(3)
    assert masters.list_holders(name) == ["a", "b", "c"]


@pytest.mark.parametrize("address", "ab")
@run_with_virtual_clock
async def test_empty_disk_is_detected_without_frequent_listings(address):
    masters, referenced_names = Masters(), set()
    _, old_blobs = await masters.elect_leader("a")
    for index in range(5000):
        await put_referenced(old_blobs, referenced_names, b"%d" % index)
    await masters.start_leader("a", referenced_names)
    await asyncio.sleep(8)
    assert masters.call_counts[ListBlobs] == 2
    masters.stores[address].blobs.clear()
    await asyncio.sleep(4)
    assert masters.stores[address].blobs
    await asyncio.sleep(20)
    assert masters.stores[address].blobs == masters.stores["c"].blobs


@pytest.mark.parametrize("addresses", ["a", "abc"])
@run_with_virtual_clock
async def test_blob_is_protected_until_released(addresses):
    masters = Masters(addresses)
    blobs = await masters.start_leader("a", set())
    name = await blobs.put("query", [b"content"])
    await asyncio.sleep(60)
    assert masters.list_holders(name) == list(addresses)
    blobs.release(name)
    await asyncio.sleep(3)
    assert not masters.list_holders(name)


@run_with_virtual_clock
async def test_old_leader_deletes_nothing():
    masters, old_names = Masters(), set()
    old_blobs = await masters.start_leader("a", old_names)
    inherited_name = await put_referenced(old_blobs, old_names, b"inherited")
    new_names = {inherited_name}
    new_blobs = await masters.start_leader("b", new_names)
    await put_referenced(new_blobs, new_names, b"new")
    await old_blobs.put("query", [b"orphan"])
    await asyncio.sleep(30)
    old_names.clear()
    with pytest.raises(NotLeaderError):
        await masters.tasks[0]
    await asyncio.sleep(30)
    assert [set(store.blobs) for store in masters.stores.values()] == [new_names] * 3


@pytest.mark.parametrize("seed", range(10))
@run_with_virtual_clock
async def test_replicas_converge_after_faults_and_stale_listings(seed):
    generator = random.Random(seed)
    masters, referenced_names = Masters(), set()
    blobs = await masters.start_leader("a", referenced_names)
    for _ in range(100):
        faulty_address = generator.choice("abc")
        masters.unreachable_addresses = {faulty_address} if generator.random() < 0.3 else set()
        for address, store in masters.stores.items():
            store.listing_seconds = generator.choice([0, 4])
            store.is_full = address == faulty_address and generator.random() < 0.3
        await put_referenced(blobs, referenced_names, generator.choice([b"small", LARGE_CONTENT]))
        if generator.random() < 0.8:
            referenced_names.remove(generator.choice(sorted(referenced_names)))
        await asyncio.sleep(generator.uniform(0, 3))
        assert all(len(masters.list_holders(name)) >= 2 for name in referenced_names)
    masters.unreachable_addresses.clear()
    masters.stores[faulty_address].is_full = False
    await asyncio.sleep(90)
    assert [set(store.blobs) for store in masters.stores.values()] == [referenced_names] * 3


@run_with_virtual_clock
async def test_users_cannot_send_blob_requests():
    with pytest.raises(AuthenticationError):
        await handle_blob_request(MemoryBlobStore(), Request(DeleteBlobs(["name"]), b"", "admin"))


@run_with_virtual_clock
async def test_drain_waits_until_each_other_master_has_the_blobs():
    async def get_state(address):
        return MasterState(address, can_vote=True)

    masters, referenced_names = Masters(), set()
    blobs = await masters.start_leader("a", referenced_names)
    name = await put_referenced(blobs, referenced_names, LARGE_CONTENT)
    drains = Drains("a", masters, blobs, mock.Mock(drain_node=mock.AsyncMock(return_value=None)), TaskSet())
    drains._get_master_state = get_state
    await asyncio.sleep(3)
    assert await drains.drain_node("b")
    store = masters.stores["c"]
    store.blobs.clear()
    store.write_seconds = 4
    while name not in store.blobs:
        assert not await drains.drain_node("b") or name in store.blobs
    await asyncio.sleep(1)
    assert await drains.drain_node("b")
    store.blobs.clear()
    store.available_bytes = 0
    await asyncio.sleep(3)
    with pytest.raises(DiskFullError, match="at c has no space"):
        await drains.drain_node("b")


@pytest.mark.parametrize("addresses", ["a", "abc"])
@run_with_virtual_clock
async def test_only_archive_blobs_use_the_reserve(addresses):
    masters = Masters(addresses)
    for address in addresses[:2]:
        masters.stores[address].available_bytes = 100
    blobs = await masters.start_leader("a", set())
    await asyncio.sleep(2)
    assert blobs.available_bytes == 100
    with pytest.raises(DiskFullError, match="no space for 101 bytes"):
        await blobs.put("query", [bytes(101)])
    assert await blobs.get(await blobs.put(ARCHIVE_OWNER, [bytes(101)])) == bytes(101)


async def put_temporary_blobs(blobs, referenced_names, count):
    names = await asyncio.gather(*(blobs.put(f"query{index}", [LARGE_CONTENT], True) for index in range(count)))
    referenced_names.update(names)
    for name in names:
        blobs.release(name)
    return names


@run_with_virtual_clock
async def test_concurrent_temporary_blobs_share_the_peers_and_get_their_third_copies_later():
    masters, referenced_names = Masters(), set()
    blobs = await masters.start_leader("a", referenced_names)
    for store in masters.stores.values():
        store.write_seconds = 0.2
    await put_temporary_blobs(blobs, referenced_names, 20)
    await asyncio.sleep(REPAIR_DELAY_SECONDS / 2)
    assert min(len(masters.list_holders(name)) for name in referenced_names) == 2
    assert [len(masters.stores[address].blobs) for address in "bc"] == pytest.approx([12, 12], abs=2)
    await asyncio.sleep(REPAIR_DELAY_SECONDS)
    assert all(len(masters.list_holders(name)) == 3 for name in referenced_names)


@run_with_virtual_clock
async def test_new_leader_repairs_temporary_blobs_only_after_their_replacements_are_due():
    masters = Masters()
    _, blobs = await masters.elect_leader("a")
    names = [await blobs.put("query", [content]) for content in (b"small", LARGE_CONTENT)]
    await asyncio.sleep(1)
    masters.unreachable_addresses.add("a")
    masters.stores["c"].blobs.clear()
    (await masters.start_leader("b", set(names))).inherit_temporary_blobs(names)
    for expected_names in (names[:1], names):
        await asyncio.sleep(4)
        assert list(masters.stores["c"].blobs) == expected_names


@pytest.mark.parametrize("faulty_address", "abc")
@pytest.mark.parametrize(("attribute", "value"), [("is_full", True), ("write_seconds", 1000)])
@run_with_virtual_clock
async def test_temporary_blobs_reach_a_majority_despite_one_faulty_disk(faulty_address, attribute, value):
    masters = Masters()
    _, blobs = await masters.elect_leader("a")
    setattr(masters.stores[faulty_address], attribute, value)
    for name in await put_temporary_blobs(blobs, set(), 8):
        assert set(masters.list_holders(name)) == set("abc") - {faulty_address}
    assert get_time() < 6
