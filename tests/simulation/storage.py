"""An in-memory `BlobStore` and `MetadataStore`. Operations take effect after a delay, whatever their caller does."""

import errno

from livehist.errors import NotFoundError, UnavailableError
from livehist.master.queries.records import STATE_PREFIX
from tests.simulation.analysis import measure_payload
from tests.simulation.kernel import resolve_future

DISK_BYTES_PER_SECOND = 500e6
METADATA_TIMEOUT_SECONDS = 1.0


class Disk:
    """Implements `BlobStore`. `blobs` has what is durable.

    `synced_names` were made durable and not deleted; it keeps the names that a disk fault has lost.
    """

    def __init__(self, world, host, checker):
        self.blobs = {}
        self.synced_names = set()
        self.has_been_full = False
        self._world = world
        self._host = host
        self._checker = checker
        self._kind = "blob" if host.role == "master" else "batch"
        self._snapshots = [{}]
        self._unsynced_deletions = {}

    async def write(self, name, content):
        process, data = self._host.process, b"".join(content)
        self._world.reach_step(f"{self._kind} written", self._host)
        await self._perform(process, measure_payload(data), lambda: self._sync_blob(process, name, data))

    async def read(self, name):
        return await self._perform(self._host.process, 0, lambda: self._read_blob(name))

    async def delete(self, names):
        await self._perform(self._host.process, 0, lambda: self._delete_blobs(names))

    async def list_names(self):
        return await self._perform(self._host.process, 0, lambda: list(self.blobs))

    async def measure_available_bytes(self):
        return 0 if self._check_full() else 10**12

    def lose_power(self):
        """A deletion is durable only after the next fsync of the directory."""
        self.blobs |= self._unsynced_deletions

    def restore_snapshot(self, is_empty):
        self.blobs = {} if is_empty else dict(self._world.random.choice(self._snapshots))
        self._unsynced_deletions = {}

    def _perform(self, process, byte_count, operation):
        """If `process` is killed first, `operation` may still take effect, but not after the host has restarted."""
        world, future = self._world, process.create_future()
        seconds = byte_count / DISK_BYTES_PER_SECOND + 0.001 * 30 ** world.random.random()
        if world.has_condition("slow disk", self._host):
            seconds += world.draw_delay(0.2, 5.0)
            world.disturb_hosts([self._host], seconds)

        def complete_operation():
            if process.is_alive or (process is self._host.process and world.random.random() < 0.5):
                resolve_future(future, operation())

        world.loop.call_later(seconds, complete_operation)
        return future

    def _check_full(self):
        is_full = self._world.has_condition("full disk", self._host)
        self.has_been_full |= is_full
        return is_full

    def _sync_blob(self, process, name, data):
        if self._check_full():
            return OSError(errno.ENOSPC, "No space left on device")
        self.blobs[name] = data
        self.synced_names.add(name)
        self._snapshots.append(dict(self.blobs))
        self._unsynced_deletions = {}
        self._checker.record_sync(self._host, name, data)
        if process.is_alive:
            self._world.reach_step(f"{self._kind} synced", self._host)
        return None

    def _read_blob(self, name):
        if self._world.draw_fault("disk read error"):
            self._world.disturb_hosts([self._host])
            return OSError(errno.EIO, "Input/output error")
        return bytearray(self.blobs[name]) if name in self.blobs else NotFoundError(f"blob {name} does not exist")

    def _delete_blobs(self, names):
        self._checker.check_deletion(self._host, names)
        self.synced_names.difference_update(names)
        self._unsynced_deletions |= {name: self.blobs.pop(name) for name in names if name in self.blobs}
        self._world.reach_step(f"{self._kind} deleted", self._host)


class MetadataClient:
    """Implements `MetadataStore` on the linearizable `entries`, for the current process of the master `host`."""

    def __init__(self, world, host, entries, checker):
        self._world = world
        self._host = host
        self._process = host.process
        self._peers = [peer for peer in world.list_hosts("master") if peer is not host]
        self._entries = entries
        self._checker = checker

    async def get(self, key):
        return await self._perform(lambda: self._entries.get(key))

    async def get_prefix(self, prefix):
        entries = self._entries
        return await self._perform(lambda: {key: entries[key] for key in sorted(entries) if key.startswith(prefix)})

    async def transact(self, conditions, writes):
        world, conditions, writes = self._world, dict(conditions), dict(writes)
        is_commit = any(key.startswith(STATE_PREFIX) for key in writes)

        def apply_writes():
            if any(self._entries.get(key) != value for key, value in conditions.items()):
                world.counts["commit rejected by the fence"] += is_commit
                return False
            for key, value in writes.items():
                if value is None:
                    self._entries.pop(key, None)
                else:
                    self._entries[key] = value
                self._checker.record_write(key, value)
            self._checker.check_transaction_end()
            if is_commit:
                world.reach_step("commit applied", self._host)
            return True

        if world.draw_fault("transaction applied late") or (not self._has_quorum() and world.random.random() < 0.5):
            world.loop.call_later(world.draw_delay(world.random.choice([0.1, 3.0]), 10.0), apply_writes)
            future = self._fail_request()
        elif world.draw_fault("transaction applied without a response"):
            world.loop.call_soon(apply_writes)
            future = self._fail_request()
        else:
            future = self._perform(apply_writes)
        if is_commit:
            world.reach_step("commit sent", self._host)
        return await future

    def _perform(self, operation):
        world = self._world
        if not self._has_quorum() or world.draw_fault("metadata request loss"):
            return self._fail_request()
        future, call_later = self._process.create_future(), world.loop.call_later
        call_later(self._draw_latency(), lambda: call_later(self._draw_latency(), resolve_future, future, operation()))
        return future

    def _fail_request(self):
        world, future = self._world, self._process.create_future()
        seconds = world.random.choice([0.01, METADATA_TIMEOUT_SECONDS])
        world.disturb_hosts([self._host], seconds)
        world.loop.call_later(seconds, resolve_future, future, UnavailableError("the metadata store did not answer"))
        return future

    def _draw_latency(self):
        world = self._world
        latency = world.scenario.wan_latency if self._peers else 0.002
        if world.draw_fault("metadata delay"):
            latency += world.draw_delay(0.05, 2.0)
            world.disturb_hosts([self._host], latency)
        return latency

    def _has_quorum(self):
        """A member of the store may outlive its master's process, so only partitions and outages remove it."""
        has_condition, host = self._world.has_condition, self._host
        reachable_count = sum(
            not has_condition("partition", host, peer) and not has_condition("partition", peer, host)
            for peer in self._peers
        )
        return not has_condition("metadata outage", host) and reachable_count >= len(self._peers) // 2
