"""The blob store of one master, as the leader sees it."""

import asyncio
import math
from collections import Counter, deque
from collections.abc import Sequence
from typing import NamedTuple

from livehist.errors import DiskFullError, LivehistError, NotFoundError, UnavailableError
from livehist.model.blob_messages import BlobCount, CountBlobs, DeleteBlobs, ListBlobs, ReadBlob, WriteBlob
from livehist.model.codec import Buffer, count_bytes, decode
from livehist.storage.blobs.names import ARCHIVE_OWNER, SMALL_BLOB_BYTES, parse_blob_name
from livehist.storage.interface import BlobStore
from livehist.transport.interface import Network

REPLICA_ERRORS = (LivehistError, OSError)

MAX_SMALL_CALLS = 8  # Of writes. They stay within the idle connections that the pool keeps.
MAX_BLOBS_PER_CALL = 16
_MAX_SMALL_READS = 64  # Each needs a connection.
_PROBE_TIMEOUT_SECONDS = 3.0
_CALL_TIMEOUT_SECONDS = 5.0
# No byte moves on the connection while the peer accesses its disk.
_MIN_DISK_BYTES_PER_SECOND = 5e6


class _Write(NamedTuple):
    name: str
    content: Sequence[Buffer]
    result: asyncio.Future[None]


class RemoteBlobStore:
    """The `BlobStore` of the master at `address`."""

    def __init__(self, network: Network, address: str) -> None:
        self._network = network
        self._address = address
        self._small_writes: deque[_Write] = deque()  # Those that wait for a call.
        self._small_calls: set[asyncio.Task[None]] = set()

    async def write(self, name: str, content: Sequence[Buffer]) -> None:
        """Small blobs share their calls once several are in flight, since each call needs a connection."""
        write = _Write(name, content, asyncio.get_running_loop().create_future())
        if count_bytes(content) > SMALL_BLOB_BYTES:
            return await self._call_write([write])
        self._small_writes.append(write)
        if len(self._small_calls) < MAX_SMALL_CALLS:
            self._small_calls.add(asyncio.create_task(self._send_small_writes()))
        await write.result

    async def _send_small_writes(self) -> None:
        try:
            while group := self._take_group():
                [error] = await asyncio.gather(self._call_write(group), return_exceptions=True)
                for result in (write.result for write in group if not write.result.cancelled()):
                    result.set_exception(error) if error else result.set_result(None)
        finally:
            self._small_calls.discard(asyncio.current_task())

    def _take_group(self) -> list[_Write]:
        group: list[_Write] = []
        while self._small_writes and len(group) < MAX_BLOBS_PER_CALL:
            if not (write := self._small_writes.popleft()).result.cancelled():
                group.append(write)
        return group

    async def _call_write(self, writes: list[_Write]) -> None:
        first, *others = {write.name: write for write in writes}.values()
        message = WriteBlob(first.name, {write.name: count_bytes(write.content) for write in others})
        content = [buffer for write in (first, *others) for buffer in write.content]
        await self._network.call(self._address, message, content, timeout=_compute_timeout(count_bytes(content)))

    async def read(self, name: str) -> Buffer:
        properties = parse_blob_name(name)
        timeout = _compute_timeout(properties.byte_count if properties else 0)
        return (await self._network.call(self._address, ReadBlob(name), timeout=timeout)).payload

    async def delete(self, names: Sequence[str]) -> None:
        await self._network.call(self._address, DeleteBlobs(list(names)), timeout=_CALL_TIMEOUT_SECONDS)

    async def list_names(self) -> list[str]:
        response = await self._network.call(self._address, ListBlobs(), timeout=_CALL_TIMEOUT_SECONDS)
        return decode(response.payload, list[str])

    async def count_blobs(self) -> BlobCount:
        response = await self._network.call(self._address, CountBlobs(), timeout=_PROBE_TIMEOUT_SECONDS)
        return response.get_message(BlobCount)


async def count_local_blobs(store: BlobStore) -> BlobCount:
    return BlobCount(len(await store.list_names()), await store.measure_available_bytes())


async def write_to_store(store: BlobStore | RemoteBlobStore, name: str, content: Sequence[Buffer]) -> None:
    """Raise `DiskFullError` for any refusal by the disk: a quota or a read-only mount has the effect of ENOSPC."""
    try:
        await store.write(name, content)
    except LivehistError:
        raise
    except OSError as error:
        raise DiskFullError(str(error)) from error


def _compute_timeout(byte_count: int) -> float:
    return _CALL_TIMEOUT_SECONDS + byte_count / _MIN_DISK_BYTES_PER_SECOND


class Replica:
    """A store and its inventory. The inventory may be stale: it directs repairs, and never proves durability."""

    def __init__(self, address: str, store: BlobStore | RemoteBlobStore) -> None:
        self.address = address
        self.store = store
        self.is_reachable = True
        self.is_listed = False
        self.available_bytes = math.inf  # as last measured, less the later writes
        self.writing_names: Counter[str] = Counter()
        self.small_read_permits = asyncio.Semaphore(_MAX_SMALL_READS)
        self.stored_names: set[str] = set()
        self.missing_names: set[str] = set()
        self.tombstoned_names: list[str] = []

    async def write_blob(self, name: str, content: Sequence[Buffer]) -> UnavailableError | None:
        """Return None once the blob is durable, or else the failure."""
        byte_count = count_bytes(content)
        if byte_count > self.available_bytes and not name.startswith(ARCHIVE_OWNER):
            return DiskFullError(f"{self.address}: the disk has no space for {byte_count:,} bytes")
        self.writing_names[name] += 1
        try:
            await write_to_store(self.store, name, content)
        except DiskFullError as error:
            return DiskFullError(f"{self.address}: {error}")
        except LivehistError as error:
            return UnavailableError(f"{self.address}: {error}")
        finally:
            self.writing_names -= Counter([name])
        self.available_bytes -= byte_count
        self.stored_names.add(name)
        self.missing_names.discard(name)
        return None

    async def read_blob(self, name: str) -> Buffer:
        try:
            return await self.store.read(name)
        except NotFoundError:
            if name in self.stored_names:
                self.stored_names.remove(name)
                self.missing_names.add(name)
            raise

    async def count_blobs(self) -> int:
        """Also updates `available_bytes`."""
        store = self.store
        answer = await (store.count_blobs() if isinstance(store, RemoteBlobStore) else count_local_blobs(store))
        self.available_bytes = answer.available_bytes
        return answer.count
