"""Serves other nodes' reads of the files under this node's storage roots."""

import asyncio
import contextlib
import functools
import weakref
from collections.abc import Awaitable, Callable, Iterator

import numpy as np
from cachetools import LRUCache

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.cache.column_cache import ColumnCache
from livehist.events.index.block_ranges import (
    MAX_REQUEST_BYTES,
    BlockRange,
    check_request_size,
    count_extent_bytes,
    list_byte_ranges,
    pack_buffers,
)
from livehist.events.index.planning import plan_prefetch
from livehist.events.listing import join_location, resolve_location
from livehist.events.sources import FileSource, is_local, open_source
from livehist.executor.file_reader import SendExtents
from livehist.file_service.index_requests import IndexRequests
from livehist.file_service.read_queue import Permit, ReadQueue
from livehist.file_service.reader_pool import ReaderPool
from livehist.file_service.recent_scans import read_root_stamps
from livehist.file_service.remote import READ_TIMEOUT
from livehist.file_service.user_processes import UserProcesses, UserSession
from livehist.file_service.user_reads import serve_user_read
from livehist.model.catalog_messages import FileRead, ReadBlocks, ReadIndex, ReadRanges, StreamExtents
from livehist.model.codec import Buffer, count_bytes, decode
from livehist.model.derived import is_derived_root
from livehist.model.files import ColumnPrediction, FileRecord, StorageRoot, is_url
from livehist.system import hung_paths
from livehist.transport.handover import ExternalPayload, Handover
from livehist.transport.interface import Reply

MAX_CACHED_STAMP_COUNT = 8192

_NO_INDEX = b"".join(pack_buffers([b""]))


def _build_reply(permit: Permit, buffers: list[Buffer]) -> Reply:
    """`permit` lasts until the transport drops the first of `buffers`."""
    permit.reserve_bytes(count_bytes(buffers))
    first = np.frombuffer(buffers[0] if buffers else b"", np.uint8)  # Unlike bytes, it supports weak references.
    weakref.finalize(first, id, permit)
    return Reply(payload=[first.data, *buffers[1:]], is_urgent=True)


class RootReads:
    """The reads of one storage root. Those for a column cache run in threads, and a scan's in `readers`."""

    def __init__(
        self,
        root: StorageRoot,
        core_count: int,
        readers: ReaderPool,
        index_requests: IndexRequests,
        column_cache: ColumnCache,
        user_processes: UserProcesses | None,
    ) -> None:
        self.queue = ReadQueue(core_count)
        self._root = root
        self._readers = readers
        self._index_requests = index_requests
        self._column_cache = column_cache
        self._user_processes = user_processes
        self._stamps = LRUCache[tuple[str, bytes], bytes](MAX_CACHED_STAMP_COUNT)  # Of the last read paths.

    async def serve_read(self, message: FileRead, payload: Buffer) -> Reply:
        hung_paths.check_path(join_location(self._root.location, message.file.name))
        serve: Callable[[Permit], Awaitable[Reply]]
        if isinstance(message, StreamExtents):
            serve = functools.partial(self._stream_extents, message, bytes(payload), count_extent_bytes(payload))
        elif self._root.has_user_credentials:
            serve = functools.partial(self._serve_user_read, message, payload)
        elif isinstance(message, ReadRanges):
            check_request_size(ranges := decode(payload, list[tuple[int, int]]))
            serve = functools.partial(self._read_file, message.file, lambda source: [source.read_concatenation(ranges)])
        elif isinstance(message, ReadBlocks):
            check_request_size(list_byte_ranges(block_ranges := decode(payload, list[BlockRange])))
            serve = functools.partial(
                self._read_file,
                message.file,
                lambda source: pack_buffers(self._read_blocks(source, message.file, block_ranges)),
            )
        elif 0 <= message.prediction.start <= message.prediction.stop:
            if not is_derived_root(self._root.name):  # A scan begins so. A sub-master has not started it yet.
                self._readers.fork_client.start_server()
            serve = functools.partial(self._serve_index, message)
        else:
            raise InvalidRequestError(f"unexpected request for the entries from {message.prediction.start} on")
        return await self.queue.serve_read(message.requester.scope, message.priority, serve)

    async def check_stamps(self, keys: list[tuple[str, bytes]]) -> bytes:
        """Answer `CheckStamps`. A path that has the stamp of its last open would open again."""
        if is_url(self._root.location) or self._root.has_user_credentials:
            return b""
        known_stamps = {key: stamp for key in keys if (stamp := self._stamps.get(key))}
        stamps = await read_root_stamps(self._root, [name for name, _ in known_stamps], self.queue)
        for (key, known_stamp), stamp in zip(known_stamps.items(), stamps, strict=True):
            if stamp != known_stamp:  # A file that hangs is thus looked up only once.
                self._stamps.pop(key, None)
        return bytes(key in known_stamps and self._stamps.get(key) == known_stamps[key] for key in keys)

    @contextlib.contextmanager
    def _watch_file(self, name: str) -> Iterator[None]:
        """If this takes long, find the directory that hangs."""
        location = join_location(self._root.location, name)
        timer = asyncio.get_running_loop().call_later(hung_paths.HANG_TIMEOUT_SECONDS, hung_paths.start_probe, location)
        try:
            yield
        finally:
            timer.cancel()

    async def _stream_extents(self, message: StreamExtents, extents: bytes, byte_count: int, permit: Permit) -> Reply:
        root, name, requester = self._root, message.file.name, message.requester
        readers = UserSession.open(self._user_processes, requester) if root.has_user_credentials else self._readers

        async def send_extents(handover: Handover) -> ReadError | None:
            permit.reserve_bytes(min(byte_count, MAX_REQUEST_BYTES))
            request = SendExtents(requester.scope, root, message.file, extents, handover.transfer)
            try:
                with self._watch_file(name):
                    errors = await readers.call_reader(
                        request,
                        affinity=name if is_url(root.location) else None,
                        descriptors=[handover.socket.fileno()],
                        is_repeatable=False,
                    )
            finally:
                permit.release()
            return ReadError(bytes(errors[0]).decode()) if errors else None

        return Reply(external=ExternalPayload(byte_count, send_extents))

    async def _serve_user_read(
        self, message: ReadRanges | ReadBlocks | ReadIndex, payload: Buffer, permit: Permit
    ) -> Reply:
        session = UserSession.open(self._user_processes, message.requester)
        return _build_reply(permit, await serve_user_read(session, self._index_requests, self._root, message, payload))

    def _read_blocks(self, source: FileSource, file: FileRecord, block_ranges: list[BlockRange]) -> list[Buffer]:
        """A block range that this node has transcoded is sent in that form, which spares the caller its decompression.

        The stamp of a URL can survive an edit, so its block ranges need checksums for that.
        """
        cached = [
            self._column_cache.load_range(file, block_range) if block_range.checksums or is_local(source) else None
            for block_range in block_ranges
        ]
        missing_ranges = [block_range for block_range, entry in zip(block_ranges, cached, strict=True) if entry is None]
        stored = iter(source.read_blocks(missing_ranges))
        return [next(stored) if entry is None else entry for entry in cached]

    def _read_index(self, source: FileSource, file: FileRecord, prediction: ColumnPrediction) -> list[Buffer]:
        if (index := source.identity.file_index) is None:
            return [_NO_INDEX]
        return pack_buffers([source.identity.index, *self._read_blocks(source, file, plan_prefetch(index, prediction))])

    async def _serve_index(self, message: ReadIndex, permit: Permit) -> Reply:
        read = functools.partial(self._read_index, file=message.file, prediction=message.prediction)
        if (reply := await self._read_file(message.file, read, permit)).payload != [_NO_INDEX]:
            return reply
        await self._index_requests.request_index(self._root, message.file)
        return await self._read_file(message.file, read, permit)

    async def _read_file(self, file: FileRecord, read: Callable[[FileSource], list[Buffer]], permit: Permit) -> Reply:
        def read_source() -> tuple[list[Buffer], bytes]:
            location = resolve_location(self._root.location, file.name)
            with contextlib.closing(open_source(location, file, self._root.index_directory)) as source:
                return read(source), source.handle.stamp

        try:
            with self._watch_file(file.name):
                async with asyncio.timeout(READ_TIMEOUT):  # The caller of a deferred reply has none.
                    buffers, stamp = await self.queue.run_call(read_source)
        except TimeoutError:
            raise ReadError(f"the read of {file.name} has not ended within {READ_TIMEOUT:g} s") from None
        self._stamps[file.name, file.content_key] = stamp
        return _build_reply(permit, buffers)
