"""Derived files in the simulator. Only the disks and the executor's side are simulated; the rest is production code.

A file holds the JSON list of the [file name, start, stop] ranges that its rows come from.
"""

import asyncio
import errno
import functools
import json

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import LivehistError, ReadError
from livehist.events.index.block_ranges import pack_buffers
from livehist.events.index.file_index import IndexBuilder
from livehist.events.index.store import encode_record
from livehist.executor.protocol import AppendBlock, RunSpec, SealFile
from livehist.file_service.derived_service import DerivedService
from livehist.file_service.remote import read_remote_ranges
from livehist.model.catalog_messages import ProbeFileService, ReadIndex
from livehist.model.derived import DERIVED_ROOT_PREFIX, Encoding, Target, parse_query_id
from livehist.model.files import FileRecord, StorageRoot
from livehist.outputs.partial import Partial
from livehist.transport.interface import Reply
from livehist.worker.derived.executor_requests import write_parts
from livehist.worker.derived.replication import Replicator
from livehist.worker.derived.run_files import DerivedStorage, RunFiles
from livehist.worker.executors.interface import RunResult
from livehist.worker.root_directory import RootDirectory

EMPTY_INDEX = IndexBuilder().build_index(b"", "Events")


class MemoryUpload:
    def __init__(self, store):
        self._store = store
        self._content = b""

    async def append_block(self, block):
        self._content += bytes(block)

    async def has_content(self, file):
        return self._content in file.revisions

    async def seal_file(self, name, index):
        await self._store.write_file(name, content := self._content)
        row_count = sum(stop - start for _, start, stop in json.loads(content))
        return FileRecord(name, index.tree, len(content), row_count, b"", (), (self._store.root.name,), (content,))


class MemoryStore:
    """Implements `DerivedStore`. `files` has what is durable."""

    def __init__(self, world, host, checker):
        self.root = StorageRoot(DERIVED_ROOT_PREFIX + host.name, "")
        self.files = {}
        self._world, self._host, self._checker = world, host, checker

    def create_upload(self, user):
        return MemoryUpload(self)

    async def write_file(self, name, content):
        await self._wait_for_disk()
        if self._world.has_condition("full disk", self._host):
            raise OSError(errno.ENOSPC, "No space left on device")
        self.files[name] = content
        self._checker.record_sync(self.root.name, name, content)
        self._world.reach_step("derived file synced", self._host)

    async def list_files(self, query_id=None):
        await self._wait_for_disk()
        self._checker.record_listing(self.files)
        return [name for name in self.files if query_id in (None, parse_query_id(name))]

    async def list_corrupt_files(self, files):
        await self._wait_for_disk()
        return [file.name for file in files if self.files.get(file.name) not in file.revisions]

    async def delete_files(self, names):
        await self._wait_for_disk()
        self._checker.record_deletion(self.root.name, names)
        self.files = {name: content for name, content in self.files.items() if name not in names}

    async def _wait_for_disk(self):
        is_slow = self._world.has_condition("slow disk", self._host)
        await asyncio.sleep(0.002 + (self._world.draw_delay(0.2, 5.0) if is_slow else 0))


class DerivedNode:
    """The derived data of the current process of a worker or sub-master. `service` replaces its `file_service`."""

    def __init__(self, world, host, network, file_service):
        self._world, self._host, self._network, self._file_service = world, host, network, file_service
        self._directory = RootDirectory(network, lambda: host.server.get_parent_address())
        self._storage = DerivedStorage(host.store, Replicator(host.name, network, self._directory).replicate_file)
        self.root_names = [*host.root_names, host.store.root.name]
        self.service = DerivedService(self, host.store, network, functools.partial(write_parts, self, self._directory))

    async def handle_request(self, request):
        message, store = request.message, self._host.store
        if isinstance(message, ProbeFileService):
            return Reply()
        if message.root != store.root.name:
            return await self._file_service.handle_request(request)
        if message.file.name not in store.files or self._world.draw_fault("disk read error"):
            raise ReadError(f"cannot read {message.file.name}")
        if isinstance(message, ReadIndex):
            return Reply(payload=pack_buffers([encode_record(EMPTY_INDEX)]))
        return Reply(payload=[store.files[message.file.name]])

    async def write_rows(self, job, chunk, ranges, result):
        """Return `result` as `ExecutorPool` does after `chunk` has returned a `Snapshot`."""
        files, packet = RunFiles(self._storage), RunSpec(job, [chunk], [None])
        target = Target("snapshot", f"skim-{job.query_id}", chunk.dataset)
        await files.serve_write(packet, AppendBlock(json.dumps(ranges).encode()))
        await files.serve_write(packet, SealFile(0, target, "part.root", Encoding(), EMPTY_INDEX))
        return await files.complete_result(result)

    async def execute_located_run(self, packet, run_id):
        """Combine the friends of the packet's only chunk."""
        (chunk,), ranges = packet.chunks, []
        try:
            for part in chunk.file.friends:
                for root, addresses in list((await self._directory.locate_roots(part.file.replicas)).items())[:1]:
                    file = replace(part.file, replicas=(root,))
                    ranges += json.loads(await read_remote_ranges(self._network, addresses[0], root, file, []))
        except LivehistError as error:
            return RunResult(printed_text=str(error))
        result = await self.write_rows(packet.job, chunk, ranges, RunResult(Partial(BitMap([chunk.index]))))
        self._world.counts["parts combined"] += result.partial is not None
        self._world.reach_step("parts combined", self._host)
        return result

    def set_splits(self, job_id, splits):
        """The rows of a simulated chunk do not depend on its splits."""

    async def execute_run(self, job, chunks, servers, run_id, may_divide):
        """Recompute the only chunk."""
        (chunk,) = chunks
        if (chunk.file.name, chunk.file.replicas[0]) in self._world.scenario.corrupt_replicas:
            return RunResult(printed_text="the replica is corrupt")
        ranges = [(chunk.file.name, chunk.start, chunk.stop)]
        result = await self.write_rows(job, chunk, ranges, RunResult(Partial(BitMap([chunk.index]))))
        self._world.counts["chunk recomputed"] += result.partial is not None
        return result
