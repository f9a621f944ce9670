"""The blob store of one master, as the leader sees it."""

import asyncio
import math
from collections import Counter
from collections.abc import Sequence

from livehist.errors import DiskFullError, LivehistError, NotFoundError, UnavailableError
from livehist.model.blob_messages import BlobCount, CountBlobs, DeleteBlobs, ListBlobs, ReadBlob, WriteBlob
from livehist.model.codec import Buffer, count_bytes, decode
from livehist.storage.blobs.names import ARCHIVE_OWNER, parse_blob_name
from livehist.storage.interface import BlobStore
from livehist.transport.interface import Network

REPLICA_ERRORS = (LivehistError, OSError)

_MAX_SMALL_READS = 64  # Each needs a connection.
_PROBE_TIMEOUT_SECONDS = 3.0
_CALL_TIMEOUT_SECONDS = 5.0
# No byte moves on the connection while the peer accesses its disk.
_MIN_DISK_BYTES_PER_SECOND = 5e6


class RemoteBlobStore:
    """The `BlobStore` of the master at `address`."""

    def __init__(self, network: Network, address: str) -> None:
        self._network = network
        self._address = address

    async def write(self, name: str, content: Sequence[Buffer]) -> None:
        timeout = _compute_timeout(count_bytes(content))
        await self._network.call(self._address, WriteBlob(name), content, timeout=timeout)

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
