"""In-memory stores with injectable faults, and an event loop with a virtual clock."""

import asyncio
import functools
import selectors
from collections import Counter

from livehist.errors import NotFoundError, UnavailableError
from livehist.model.blob_messages import ReadBlob
from livehist.storage.blobs.replication import handle_blob_request
from livehist.transport.interface import Request, Response


class VirtualClockSelector(selectors.SelectSelector):
    time = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "deadlock: no task is runnable and no timer is set"
        self.time += timeout
        return []


class VirtualClockLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self.clock = VirtualClockSelector()
        super().__init__(self.clock)

    def time(self):
        return self.clock.time

    async def run_in_executor(self, executor, function, *arguments):
        return function(*arguments)


def run_with_virtual_clock(test):
    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        with asyncio.Runner(loop_factory=VirtualClockLoop) as runner:
            runner.run(asyncio.wait_for(test(*arguments, **keywords), 3600))

    return run_test


def get_time():
    return asyncio.get_running_loop().time()


class MemoryMetadataStore:
    """One client of the shared dictionary `entries`."""

    def __init__(self, entries):
        self.entries = entries
        self.is_available = True
        self.transactions = []

    async def get(self, key):
        await self.send_request()
        return self.entries.get(key)

    async def get_prefix(self, prefix):
        await self.send_request()
        return {key: value for key, value in self.entries.items() if key.startswith(prefix)}

    async def transact(self, conditions, writes):
        self.transactions.append((dict(conditions), dict(writes)))
        await self.send_request()
        return self.apply_transaction(conditions, writes)

    def apply_transaction(self, conditions, writes):
        if any(self.entries.get(key) != value for key, value in conditions.items()):
            return False
        for key, value in writes.items():
            if value is None:
                self.entries.pop(key, None)
            else:
                self.entries[key] = value
        return True

    async def send_request(self):
        if not self.is_available:
            await asyncio.sleep(1)
            raise UnavailableError("injected timeout")
        await asyncio.sleep(0.04)


class MemoryBlobStore:
    def __init__(self):
        self.blobs = {}
        self.is_full = False
        self.available_bytes = 10**12
        self.write_seconds = 0.001
        self.read_seconds = 0.0
        self.listing_seconds = 0.0

    async def write(self, name, content):
        await asyncio.sleep(self.write_seconds)
        if self.is_full:
            raise OSError("No space left on device")
        self.blobs[name] = b"".join(content)

    async def read(self, name):
        await asyncio.sleep(self.read_seconds)
        if name not in self.blobs:
            raise NotFoundError(name)
        return bytearray(self.blobs[name])

    async def delete(self, names):
        for name in names:
            self.blobs.pop(name, None)

    async def measure_available_bytes(self):
        return self.available_bytes

    async def list_names(self):
        names = list(self.blobs)
        await asyncio.sleep(self.listing_seconds)
        return names


class BlobNetwork:
    """Connects masters that serve only blob requests."""

    def __init__(self, addresses):
        self.stores = {address: MemoryBlobStore() for address in addresses}
        self.unreachable_addresses = set()
        self.payload_byte_count = 0
        self.call_counts = Counter()

    async def call(self, address, message, payload=(), *, timeout):
        if address in self.unreachable_addresses:
            await asyncio.sleep(timeout)
            raise UnavailableError("injected timeout")
        self.call_counts[type(message)] += 1
        self.payload_byte_count += sum(map(len, payload))
        await asyncio.sleep(0.02)
        reply = await handle_blob_request(self.stores[address], Request(message, bytearray().join(payload), None))
        if isinstance(message, ReadBlob):
            self.payload_byte_count += sum(map(len, reply.payload))
        await asyncio.sleep(0.02)
        return Response(reply.message, bytearray().join(reply.payload))

    def list_holders(self, name):
        return [address for address, store in self.stores.items() if name in store.blobs]
