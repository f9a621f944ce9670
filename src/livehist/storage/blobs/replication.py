"""Blobs that are durable on a majority of the masters."""

import asyncio
import itertools
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from contextlib import nullcontext

from livehist.errors import AuthenticationError, InvalidRequestError, UnavailableError
from livehist.model.blob_messages import BlobCount, CountBlobs, DeleteBlobs, ListBlobs, ReadBlob, WriteBlob
from livehist.model.codec import Buffer, count_bytes, encode
from livehist.storage.blobs.maintenance import BlobMaintenance
from livehist.storage.blobs.names import SMALL_BLOB_BYTES, BlobProperties, format_blob_name, hash_content
from livehist.storage.blobs.quorum_writer import QuorumWriter
from livehist.storage.blobs.replica import RemoteBlobStore, Replica
from livehist.storage.blobs.replica_reads import read_from_any_replica
from livehist.storage.interface import BlobStore
from livehist.storage.metadata.fenced import FencedStore
from livehist.transport.interface import Network, Reply, Request

MAX_LARGE_WRITES_PER_PEER = 2  # More would only fill the link's queue, in which commits and views also wait.
REQUEST_TYPES = (WriteBlob, ReadBlob, DeleteBlobs, ListBlobs, CountBlobs)


async def handle_blob_request(local: BlobStore, request: Request) -> Reply:
    """Serve a call of `REQUEST_TYPES` from another master."""
    if request.user is not None:
        raise AuthenticationError(f"only nodes may send {type(request.message).__name__}")
    try:
        match request.message:
            case WriteBlob(name):
                await local.write(name, [request.payload])
                return Reply()
            case ReadBlob(name):
                return Reply(payload=[await local.read(name)])
            case DeleteBlobs(names):
                await local.delete(names)
                return Reply()
            case ListBlobs():
                return Reply(payload=[encode(await local.list_names())])
            case CountBlobs():
                return Reply(BlobCount(len(await local.list_names())))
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
        self._large_write_permits = asyncio.Semaphore(MAX_LARGE_WRITES_PER_PEER * max(1, len(self._peers)))
        self._indices = itertools.count()
        self._unreleased_names: set[str] = set()
        self._released_names: set[str] = set()
        self._reader_counts: Counter[str] = Counter()
        self.replicas = [self._local, *self._peers]
        self.quorum_size = self._writer.quorum_size

    async def put(self, owner: str, content: Sequence[Buffer]) -> str:
        """Store the concatenation of `content` on a majority and return its name, or raise `UnavailableError`.

        The caller must not mutate `content` afterwards. The blob is not collected before `release`.
        """
        properties = BlobProperties(self._term, count_bytes(content), await hash_content(content))
        name = format_blob_name(owner, next(self._indices), properties)
        self._unreleased_names.add(name)
        try:
            async with self._large_write_permits if properties.byte_count > SMALL_BLOB_BYTES else nullcontext():
                await self._writer.write_blob(name, content)
        except BaseException:
            self.release(name)
            raise
        return name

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

    async def maintain(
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
