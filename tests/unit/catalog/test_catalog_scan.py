"""The catalog and the sites' part of a scan in virtual time, against simulated file services."""

import asyncio
import math
import secrets
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from livehist.catalog import catalog as catalog_module
from livehist.catalog.catalog import Catalog
from livehist.catalog.scan_sites import SiteLocation
from livehist.catalog.service import CatalogService
from livehist.catalog.site_scan import SiteScanner
from livehist.errors import NotFoundError, ProtocolError, RegistrationError, UnavailableError
from livehist.model.catalog_messages import (
    AwaitScan,
    DescribeFiles,
    Descriptions,
    FileRequest,
    ListFiles,
    Listing,
    ScanProgress,
)
from livehist.model.client_messages import (
    DeleteDataset,
    ForgetStorageRoot,
    GetManifest,
    RefreshDataset,
    RegisterDataset,
    ResolveFiles,
    VerifyDataset,
)
from livehist.model.codec import decode, encode
from livehist.model.files import FilePattern, FileRecord
from livehist.model.message import Done
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.storage.metadata import request_log
from livehist.storage.metadata.election import Election
from livehist.tasks import TaskSet, get_time
from livehist.transport.interface import Request, Response
from tests.unit.storage_fakes import MemoryBlobStore, MemoryMetadataStore, run_with_virtual_clock


def build_record(name):
    return FileRecord(name, "Events", 1000, 10, name.encode(), (0, 10))


class SimulatedCluster:
    """The network of a leader. A site's name is its sub-master's address. A server describes one file at a time."""

    def __init__(self, seconds_per_file=1.0):
        self.seconds_per_file = seconds_per_file
        self.servers_by_site = defaultdict(dict)
        self.names_by_root = {}
        self.silent_addresses = set()
        self.max_count_by_root = {}  # Of one request. Its other files are postponed.
        self.described_counts = Counter()
        self.slowdown_by_server = {}
        self.checksum_queue_length = self.checksum_query_count = 0
        self.scanners = defaultdict(lambda: SiteScanner(self, TaskSet()))  # By site.
        self.server_locks = defaultdict(asyncio.Lock)
        self.metadata, self.blob_store = MemoryMetadataStore({}), MemoryBlobStore()

    def add_root(self, site, root, file_count, server_count=1):
        self.servers_by_site[site][root] = [f"{root}:{index}" for index in range(server_count)]
        self.names_by_root[root] = [f"dy/{root}_{index}.root" for index in range(file_count)]

    def get_sites(self):
        return {site: servers and SiteLocation(site, list(servers)) for site, servers in self.servers_by_site.items()}

    async def start_leader(self):
        store = await Election(self.metadata, "master", "master", is_sole_master=True).acquire()
        self.blobs = ReplicatedBlobStore(self.blob_store, self, "master", ["master"], store.term)
        requests = request_log.RequestLog(store)
        await requests.load()
        self.catalog = Catalog(store, self.blobs, self, self.get_sites)
        self.service = CatalogService(self.catalog, store.term, requests, self.blobs)
        await self.catalog.load()

    async def send_request(self, message):
        payload = encode([FilePattern("dy/*.root", "Events")])
        while True:
            answer = (await self.service.handle_request(Request(message, payload, "admin"))).message
            if not isinstance(answer, ScanProgress):
                return answer
            message = AwaitScan(answer.scan_id)

    async def register_dataset(self, request_id=None):
        return (await self.send_request(RegisterDataset("dy", request_id=request_id or secrets.token_hex()))).datasets[
            0
        ]

    async def call(self, address, message, payload=(), *, timeout):
        try:
            content = await asyncio.wait_for(self.answer_call(address, message, b"".join(payload)), timeout)
        except TimeoutError:
            raise UnavailableError(f"{address} did not answer") from None
        return Response(Done(), content)

    async def query_checksums(self, message, requests):
        """One storage server answers its queued queries at once, and tells further ones to wait for 30 s."""
        while self.checksum_query_count + message.scan_count > self.checksum_queue_length:
            if message.may_refuse:
                return Descriptions(postponed=[item[:2] for item in requests], is_refused=True)
            await asyncio.sleep(30)
        self.checksum_query_count += message.scan_count
        await asyncio.sleep(math.ceil(len(requests) / message.scan_count) * self.seconds_per_file)
        self.checksum_query_count -= message.scan_count
        return Descriptions([build_record(name) for name, *_ in requests])

    async def answer_call(self, address, message, payload):
        content = b""
        if address in self.servers_by_site:
            request = Request(message, payload, None)
            reply = await self.scanners[address].handle_request(request, self.servers_by_site[address])
            content = b"".join(reply.payload)
        elif isinstance(message, ListFiles):
            names = self.names_by_root[message.root] if decode(payload, list[str]) else []
            content = encode(Listing([(0, name) for name in names], 16, verifies_checksums=message.root == "verifying"))
        elif isinstance(message, DescribeFiles) and self.checksum_queue_length:
            content = encode(await self.query_checksums(message, decode(payload, list[FileRequest])))
        elif isinstance(message, DescribeFiles):
            requests, count = decode(payload, list[FileRequest]), self.max_count_by_root.get(message.root, 1000)
            files = [build_record(name) for name, *_ in requests[:count]]
            async with self.server_locks[address]:
                await asyncio.sleep(len(files) * self.seconds_per_file * self.slowdown_by_server.get(address, 1))
            self.described_counts[address] += len(files)
            content = encode(Descriptions(files, postponed=[item[:2] for item in requests[count:]]))
        if address in self.silent_addresses:
            await asyncio.Event().wait()
        return content


@run_with_virtual_clock
async def test_node_local_roots_are_scanned_in_parallel():
    cluster = SimulatedCluster(seconds_per_file=0.01)
    for index in range(600):
        cluster.add_root(f"site{index % 6}", f"disk{index}", file_count=34)
    await cluster.start_leader()
    registration = asyncio.create_task(cluster.register_dataset())
    await asyncio.sleep(0.1)
    assert sum(lock.locked() for lock in cluster.server_locks.values()) == 600
    assert (await registration).file_count == cluster.described_counts.total() == 20_400


@pytest.mark.parametrize("has_shared_root", [False, True])
@run_with_virtual_clock
async def test_slow_server_does_not_delay_the_others(has_shared_root):
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=200, server_count=1 + has_shared_root)
    if not has_shared_root:
        cluster.add_root("cern", "disk", file_count=32)
    cluster.slowdown_by_server["eos:1" if has_shared_root else "disk:0"] = 100
    await cluster.start_leader()
    registration = asyncio.create_task(cluster.register_dataset())
    await asyncio.sleep(210)
    assert cluster.described_counts == {"eos:0": 168 if has_shared_root else 200}
    assert (await registration).file_count == cluster.described_counts.total()


@run_with_virtual_clock
async def test_restarted_submaster_starts_the_unfinished_batches_again():
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=100)
    await cluster.start_leader()
    started_at = get_time()
    asyncio.get_running_loop().call_later(20, cluster.scanners.clear)
    assert (await cluster.register_dataset()).file_count == 100
    assert cluster.described_counts.total() == 116 and get_time() - started_at < 120


@run_with_virtual_clock
async def test_postponed_files_are_described_once():
    cluster = SimulatedCluster()
    for root in "fast", "slow":
        cluster.add_root("cern", root, file_count=40)
    cluster.max_count_by_root["slow"] = 3
    await cluster.start_leader()
    assert (await cluster.register_dataset()).file_count == cluster.described_counts.total() == 80


@pytest.mark.parametrize(("root", "expected_count"), [("verifying", 6), ("hashed", 2)])
@run_with_virtual_clock
async def test_files_of_a_verifying_root_are_spread_over_all_sites(root, expected_count):
    cluster = SimulatedCluster()
    cluster.add_root("cern", root, file_count=600)
    for site in "cern", "desy", "fnal":
        cluster.servers_by_site[site][root] = [f"{site}:{index}" for index in range(2)]
    await cluster.start_leader()
    assert (await cluster.register_dataset()).file_count == cluster.described_counts.total() == 600
    assert len(cluster.described_counts) == expected_count


@pytest.mark.parametrize(("queue_length", "max_seconds"), [(12, 250), (48, 125), (10_000, 20)])
@run_with_virtual_clock
async def test_concurrent_scans_fill_the_checksum_queue_without_exceeding_it(queue_length, max_seconds):
    cluster = SimulatedCluster(seconds_per_file=0.5)
    cluster.add_root("cern", "verifying", file_count=5000, server_count=80)
    cluster.checksum_queue_length = queue_length
    await cluster.start_leader()
    started_at = get_time()
    assert (await cluster.register_dataset()).file_count == 5000
    assert get_time() - started_at < max_seconds


@run_with_virtual_clock
async def test_long_registration_is_spread_over_servers_and_joined_by_a_repeated_request():
    cluster = SimulatedCluster(seconds_per_file=20)
    cluster.add_root("cern", "eos", file_count=200, server_count=4)
    await cluster.start_leader()
    first = asyncio.create_task(cluster.register_dataset("first"))
    await asyncio.sleep(600)
    assert await cluster.register_dataset("first") == await first
    assert list(cluster.described_counts.values()) == [50] * 4


@run_with_virtual_clock
async def test_files_of_a_silent_server_move_to_another():
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=100, server_count=2)
    await cluster.start_leader()
    asyncio.get_running_loop().call_later(5, cluster.silent_addresses.add, "eos:0")
    assert (await cluster.register_dataset()).file_count == 100


@pytest.mark.parametrize(("address", "message"), [("fnal", "site fnal"), ("dcache:0", "root dcache is unreachable")])
@run_with_virtual_clock
async def test_node_that_goes_silent_during_a_scan_fails_it_by_name(address, message):
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=10)
    cluster.add_root("fnal", "dcache", file_count=100)
    await cluster.start_leader()
    asyncio.get_running_loop().call_later(5, cluster.silent_addresses.add, address)
    with pytest.raises(RegistrationError, match=message):
        await cluster.register_dataset()
    with pytest.raises(NotFoundError):
        cluster.catalog.get_dataset("dy", "analyst")


@pytest.mark.parametrize("request_type", [RegisterDataset, RefreshDataset])
@run_with_virtual_clock
async def test_new_leader_confirms_a_stored_registration_without_a_scan(request_type):
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=1)
    await cluster.start_leader()
    await cluster.register_dataset()
    lost_response = await cluster.send_request(request_type("dy", request_id="repeated"))
    cluster.servers_by_site["cern"] = None
    await cluster.start_leader()
    assert await cluster.send_request(request_type("dy", request_id="repeated")) == lost_response
    with pytest.raises(RegistrationError, match="site cern"):
        await cluster.send_request(request_type("dy", request_id="new"))


@run_with_virtual_clock
async def test_repeated_registration_undoes_no_later_change():
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=1)
    await cluster.start_leader()
    first, second = await cluster.register_dataset("first"), await cluster.register_dataset("second")
    assert await cluster.register_dataset("first") == first
    assert cluster.catalog.get_dataset("dy", "analyst") == second != first
    await cluster.send_request(DeleteDataset("dy"))
    await cluster.start_leader()
    assert await cluster.register_dataset("first") == first
    with pytest.raises(NotFoundError):
        cluster.catalog.get_dataset("dy", "analyst")


@run_with_virtual_clock
async def test_registration_finds_a_file_that_was_added_during_an_equal_one():
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=10)
    await cluster.start_leader()
    for file_count, request_type in enumerate([RegisterDataset, RefreshDataset, ResolveFiles], 11):
        first = asyncio.create_task(cluster.send_request(request_type("dy")))
        await asyncio.sleep(1)
        cluster.add_root("cern", "eos", file_count)
        assert (await cluster.send_request(request_type("dy"))).datasets[0].file_count == file_count
        await first


@pytest.mark.parametrize(
    "later_request", [RegisterDataset("dy", {"version": 2}), RegisterDataset("dy"), DeleteDataset("dy")]
)
@run_with_virtual_clock
async def test_slow_registration_undoes_no_later_request(later_request):
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=1)
    await cluster.start_leader()
    await cluster.register_dataset()
    cluster.add_root("cern", "eos", file_count=100)
    slow = asyncio.create_task(cluster.register_dataset())
    await asyncio.sleep(1)
    cluster.add_root("cern", "eos", file_count=2)
    await cluster.send_request(later_request)
    expected = cluster.catalog.list_entries()
    assert not slow.done()
    if isinstance(later_request, RegisterDataset) and not later_request.metadata:
        assert await slow == expected[0].info
    else:
        with pytest.raises(RegistrationError, match="deleted or changed by another call"):
            await slow
    assert cluster.catalog.list_entries() == expected


@run_with_virtual_clock
async def test_equal_concurrent_scans_succeed_with_nan_in_the_metadata():
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=1)
    await cluster.start_leader()
    await cluster.send_request(RegisterDataset("dy", {"cross_section": float("nan")}))
    slow = asyncio.create_task(cluster.send_request(RegisterDataset("dy", {"cross_section": float("nan")})))
    await asyncio.sleep(0.5)
    await cluster.send_request(RefreshDataset("dy"))
    assert (await slow).datasets[0].file_count == 1


@run_with_virtual_clock
async def test_repeated_deletion_spares_a_later_registration_whether_or_not_it_was_refused():
    cluster = SimulatedCluster()
    cluster.add_root("cern", "eos", file_count=1)
    await cluster.start_leader()
    refused, applied = DeleteDataset("dy"), DeleteDataset("dy")
    with pytest.raises(NotFoundError):
        await cluster.send_request(refused)
    await cluster.register_dataset()
    await cluster.send_request(applied)
    expected = await cluster.register_dataset()
    await cluster.start_leader()
    await cluster.send_request(applied)
    with pytest.raises(NotFoundError, match="no data set is called 'dy'"):
        await cluster.send_request(refused)
    assert cluster.catalog.get_dataset("dy", "analyst") == expected


@run_with_virtual_clock
async def test_new_leader_requires_every_site_and_remembered_root():
    cluster = SimulatedCluster()
    for root in ("eos", "disk"):
        cluster.add_root("cern", root, file_count=1)
    await cluster.start_leader()
    await cluster.catalog.save_roots(["eos", "disk"])
    await cluster.register_dataset()
    del cluster.servers_by_site["cern"]["disk"]
    await cluster.start_leader()
    assert (await cluster.send_request(VerifyDataset("dy"))).problems == ["storage root disk is unreachable"]
    with pytest.raises(RegistrationError, match="storage root disk is unreachable"):
        await cluster.register_dataset()
    await cluster.send_request(ForgetStorageRoot("disk"))
    assert (await cluster.register_dataset()).file_count == 1
    cluster.servers_by_site["fnal"] = None
    with pytest.raises(RegistrationError, match="site fnal is unreachable"):
        await cluster.register_dataset()


@run_with_virtual_clock
async def test_manifests_load_on_demand_through_a_cache_smaller_than_they_are(monkeypatch):
    monkeypatch.setattr("livehist.catalog.manifest_store.MANIFEST_CACHE_BYTES", 1000)
    cluster = SimulatedCluster()
    await cluster.start_leader()
    expected = {f"size{size}": [build_record(f"{index:03}.root") for index in range(size)] for size in (15, 20, 500)}
    for name, files in expected.items():
        await cluster.catalog.add_dataset(name, "analyst", files[::-1])
    stored_blobs, cluster.blob_store.blobs = cluster.blob_store.blobs, {}
    await cluster.start_leader()
    cluster.blob_store.blobs = stored_blobs
    for name in [*expected, *expected]:
        manifest = await cluster.catalog.get_manifest(cluster.catalog.get_dataset(name, "analyst").manifest_blob)
        assert manifest.files == expected[name]


@run_with_virtual_clock
async def test_replaced_manifest_stays_referenced_for_submissions_in_progress():
    cluster = SimulatedCluster()
    await cluster.start_leader()
    replaced = await cluster.catalog.add_dataset("dy", "analyst", [build_record("a.root")])
    await cluster.catalog.add_dataset("dy", "analyst", [build_record("b.root")])
    assert replaced.manifest_blob in cluster.catalog.list_blobs()
    await asyncio.sleep(catalog_module.SUPERSEDED_RETENTION_SECONDS + 1)
    assert replaced.manifest_blob not in cluster.catalog.list_blobs()


@run_with_virtual_clock
async def test_blob_that_is_no_manifest_is_not_served():
    cluster = SimulatedCluster()
    await cluster.start_leader()
    with pytest.raises(ProtocolError):
        await cluster.send_request(GetManifest(await cluster.blobs.put("query", [encode({"digest": b"code"})])))


@run_with_virtual_clock
async def test_entry_of_format_1_loses_the_credentials_in_its_names():
    cluster, url = SimulatedCluster(), "https://host.invalid/a.root?authz=SECRET"
    await cluster.start_leader()
    file = replace(build_record("a"), name=url, replicas=(url,))
    await cluster.catalog.add_dataset("dy", "owner", [file], {"year": 2018}, [FilePattern(url, "Events")])
    store = cluster.catalog._store
    entry = decode((await store.get_prefix("datasets/"))["datasets/dy"], dict)
    del entry["index_table_blob"]
    await store.commit({"datasets/dy": encode(entry | {"format_version": 1})})
    await cluster.start_leader()
    info = cluster.catalog.get_dataset("dy", "analyst")
    assert (info.owner, info.metadata) == ("owner", {"year": 2018})
    expected = replace(file, name="https://host.invalid/a.root")
    assert (await cluster.catalog.get_manifest(info.manifest_blob)).files == [expected]
    reply = await cluster.service.handle_request(Request(GetManifest(info.manifest_blob), b"", "other"))
    assert b"SECRET" not in b"".join(reply.payload)


@run_with_virtual_clock
async def test_blobs_of_a_dataset_count_towards_its_owner_until_it_is_deleted():
    cluster = SimulatedCluster()
    cluster.add_root("cern", "disk", file_count=5)
    await cluster.start_leader()
    assert cluster.catalog.count_blob_bytes("admin") == 0
    await cluster.register_dataset()
    stored_bytes = sum([len(await cluster.blobs.get(name)) for name in await cluster.blob_store.list_names()])
    assert [cluster.catalog.count_blob_bytes(user) for user in ("admin", "other")] == [stored_bytes, 0]
    await cluster.send_request(DeleteDataset("dy", request_id="deletion"))
    assert cluster.catalog.count_blob_bytes("admin") == 0
