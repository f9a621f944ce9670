"""Blobs that are durable on a majority of the masters."""

import asyncio
import itertools
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from weakref import WeakValueDictionary

from cachetools import TTLCache

from livehist.errors import AuthenticationError, DiskFullError, InvalidRequestError, UnavailableError
from livehist.model.blob_messages import CountBlobs, DeleteBlobs, ListBlobs, ReadBlob, WriteBlob
from livehist.model.codec import Buffer, count_bytes, encode
from livehist.storage.blobs.maintenance import BlobMaintenance
from livehist.storage.blobs.names import (
    SMALL_BLOB_BYTES,
    BlobProperties,
    format_blob_name,
    hash_content,
    sum_blob_bytes,
)
from livehist.storage.blobs.quorum_writer import QuorumWriter
from livehist.storage.blobs.replica import RemoteBlobStore, Replica, count_local_blobs, write_to_store
from livehist.storage.blobs.replica_reads import read_from_any_replica
from livehist.storage.interface import BlobStore
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import get_time, map_bounded, run_all
from livehist.transport.interface import Network, Reply, Request

MAX_LARGE_WRITES_PER_PEER = 3  # More would only fill the link's queue, in which commits and views also wait.
MAX_UNCONTENDED_WRITES = 2  # Of large blobs.
REPAIR_DELAY_SECONDS = 15.0  # For a temporary blob that only a majority has.
INHERITED_REPAIR_DELAY_SECONDS = 5.0
MAX_SMALL_WRITES = 192
MAX_WRITES_PER_OWNER = 16
MAX_READS_PER_OWNER = 8
REQUEST_TYPES = (WriteBlob, ReadBlob, DeleteBlobs, ListBlobs, CountBlobs)


async def handle_blob_request(local: BlobStore, request: Request) -> Reply:
    """Serve a call of `REQUEST_TYPES` from another master."""
    if request.user is not None:
        raise AuthenticationError(f"only nodes may send {type(request.message).__name__}")
    try:
        match request.message:
            case WriteBlob(name, further_sizes):
                payload = memoryview(request.payload)
                offsets = itertools.accumulate([0, len(payload) - sum(further_sizes.values()), *further_sizes.values()])
                await run_all(
                    write_to_store(local, item, [payload[start:stop]])
                    for item, (start, stop) in zip([name, *further_sizes], itertools.pairwise(offsets), strict=True)
                )
                return Reply()
            case ReadBlob(name):
                return Reply(payload=[await local.read(name)])
            case DeleteBlobs(names):
                await local.delete(names)
                return Reply()
            case ListBlobs():
                return Reply(payload=[encode(await local.list_names())])
            case CountBlobs():
                return Reply(await count_local_blobs(local))
    except DiskFullError:
        raise
    except OSError as error:
        raise UnavailableError(f"the blob store failed: {error}") from error
    raise InvalidRequestError(f"{type(request.message).__name__} is not a blob request")


class ReplicatedBlobStore:
    """The leader's access to the blob stores of all masters. There is one instance per term."""

    def __init__(
        self, local: BlobStore, network: Network, address: str, master_addresses: Sequence[str], term: int
    ) -> None:
        self._term = term
        self._local = Replica(address, local)
        self._peers = [
            Replica(peer, RemoteBlobStore(network, peer)) for peer in dict.fromkeys(master_addresses) if peer != address
        ]
        self._writer = QuorumWriter(self._local, self._peers)
        self._large_write_permits = asyncio.Semaphore(MAX_LARGE_WRITES_PER_PEER * max(2, len(self._peers)))
        self._large_write_count = 0  # With those that wait for a permit.
        self.deferred_names: TTLCache[str, None] = TTLCache(math.inf, REPAIR_DELAY_SECONDS, get_time)
        self.unrepaired_names: TTLCache[str, None] = TTLCache(math.inf, INHERITED_REPAIR_DELAY_SECONDS, get_time)
        self._all_copies_until = -math.inf
        self._small_write_permits = asyncio.Semaphore(MAX_SMALL_WRITES)
        self._permits_by_owner: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()
        self._unwritten_bytes = 0
        self._indices = itertools.count()
        self._unreleased_names: set[str] = set()
        self._released_names: set[str] = set()
        self._reader_counts: Counter[str] = Counter()
        self.replicas = [self._local, *self._peers]
        self.quorum_size = self._writer.quorum_size

    @property
    def available_bytes(self) -> float:
        """The space that a majority of the masters has beyond its reserve, once the current writes have ended."""
        byte_counts = sorted(replica.available_bytes for replica in self.replicas)
        return max(0, byte_counts[-self.quorum_size] - self._unwritten_bytes)

    async def put(self, owner: str, content: Sequence[Buffer], is_temporary: bool = False) -> str:
        """Store the concatenation of `content` on a majority and return its name, or raise `UnavailableError`.

        The caller must not mutate `content` afterwards. The blob is not collected before `release`.
        While the links are busy, a blob that `is_temporary` gets its other copies only if it is not replaced soon.
        """
        byte_count = count_bytes(content)
        self._unwritten_bytes += byte_count
        try:
            async with self._permits_by_owner.setdefault(owner, asyncio.Semaphore(MAX_WRITES_PER_OWNER)):
                return await self._write_blob(owner, content, is_temporary)
        finally:
            self._unwritten_bytes -= byte_count

    async def _write_blob(self, owner: str, content: Sequence[Buffer], is_temporary: bool) -> str:
        properties = BlobProperties(self._term, count_bytes(content), await hash_content(content))
        name = format_blob_name(owner, next(self._indices), properties)
        self._unreleased_names.add(name)
        is_large = properties.byte_count > SMALL_BLOB_BYTES
        self._large_write_count += is_large
        try:
            async with self._large_write_permits if is_large else self._small_write_permits:
                is_contended = is_large and self._large_write_count > MAX_UNCONTENDED_WRITES
                prefers_majority = is_temporary and is_contended and get_time() >= self._all_copies_until
                await self._writer.write_blob(name, content, prefers_majority)
        except BaseException:
            self.release(name)
            raise
        finally:
            self._large_write_count -= is_large
        if prefers_majority:
            self.deferred_names[name] = None
        return name

    def inherit_temporary_blobs(self, names: Iterable[str]) -> None:
        """Delay the repair of those of an earlier term. The commits that replace them need the same links."""
        large_names = dict.fromkeys(name for name in names if sum_blob_bytes([name]) > SMALL_BLOB_BYTES)
        self.deferred_names.update(large_names)
        self.unrepaired_names.update(large_names)

    def require_all_copies(self) -> None:
        """While this is repeated, temporary blobs go to every master too."""
        self._all_copies_until = get_time() + REPAIR_DELAY_SECONDS
        self.deferred_names.clear()

    def release(self, name: str) -> None:
        """Declare that the blob is now among the referenced names, or will never be."""
        self._unreleased_names.discard(name)
        self._released_names.add(name)

    async def get(self, name: str) -> Buffer:
        """Return a writable copy from the local disk or else from a peer, or raise `UnavailableError`."""
        self._reader_counts[name] += 1
        try:
            return await read_from_any_replica(name, self._local, self._peers)
        finally:
            self._reader_counts -= Counter([name])

    async def get_small_blobs(self, names: Collection[str]) -> dict[str, Buffer]:
        """Read the small ones among `names` concurrently: each that only a peer has takes a round trip."""
        small_names = [name for name in names if sum_blob_bytes([name]) <= SMALL_BLOB_BYTES]
        return dict(zip(small_names, await map_bounded(self.get, small_names, MAX_READS_PER_OWNER), strict=True))

    async def repair_and_collect_blobs(
        self, fenced: FencedStore, list_referenced: Callable[[], set[str]], archived_names: Collection[str] = ()
    ) -> None:
        """Repair referenced blobs and delete the others, until the term ends.

        `list_referenced` must include every blob that the metadata names, except those in `archived_names`. That
        collection may be large; the caller keeps it current, and calls `release` for each name that it removes.
        Both may omit a blob as soon as the `fenced.commit` that removes the last reference has been called, and must
        never include it again.
        """
        await BlobMaintenance(self, fenced, list_referenced, archived_names).run()

    def get_protected_names(self) -> set[str]:
        return self._unreleased_names.union(self._reader_counts)

    def pop_released_names(self) -> set[str]:
        names, self._released_names = self._released_names, set()
        return names
