"""The two ways in which a daemon reads a replica: through another node's file service, or through a reader process."""

import asyncio
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange
from livehist.events.index.block_ranges import (
    BlockRange,
    count_extent_bytes,
    list_byte_ranges,
    split_content,
    unpack_buffers,
)
from livehist.executor.file_reader import CopyFileRanges, OpenFile, ReadFileIndex, ReadFileRanges, ReceiveExtents
from livehist.file_service.reader_pool import ReaderPool
from livehist.file_service.remote import fetch_url_index, request_read
from livehist.file_service.user_processes import UserSession
from livehist.model.catalog_messages import FileRead, ReadBlocks, ReadIndex, ReadRanges, StreamExtents
from livehist.model.codec import Buffer, encode
from livehist.model.credentials import Requester
from livehist.model.files import ColumnPrediction, FileRecord
from livehist.scheduling.transfer_cost import ReadTimes
from livehist.transport.handover import Handover
from livehist.worker.executors.interface import FetchArtifacts
from livehist.worker.reads.served_roots import ServedRoot, classify_priority
from livehist.worker.reads.shared_reads import Destination

READER_STOP_TIMEOUT = 2.0  # After its socket was shut down. The process is then killed.


@dataclass
class ServedReplica:
    job_seen_at: float
    file: FileRecord
    root: ServedRoot
    address: str
    cached_file: FileRecord  # For the keys of its block ranges in the column cache.
    requester: Requester
    priority: float
    read_times: ReadTimes
    readers: ReaderPool

    async def read_index(self, prediction: ColumnPrediction) -> list[Buffer]:
        """Return the encoded index or no bytes, and then an entry for each block range of `plan_prefetch`."""
        message = ReadIndex(self.root.name, self.file, prediction, self.requester, self.priority)
        return unpack_buffers(await self._request_read(message, b""))

    async def read_blocks(self, block_ranges: list[BlockRange]) -> list[Buffer]:
        message = ReadBlocks(self.root.name, self.file, self.requester, self.priority)
        return unpack_buffers(await self._request_read(message, encode(block_ranges)))

    async def read_ranges(self, ranges: list[ByteRange]) -> Buffer:
        message = ReadRanges(self.root.name, self.file, self.requester, self.priority)
        return await self._request_read(message, encode(ranges))

    async def copy_ranges(self, extents: bytes, destination: Destination) -> None:
        async def receive_extents(handover: Handover) -> bytes:
            if (size := handover.transfer.byte_count) != byte_count:
                raise ReadError(f"a read of {self.file.name} returned {size} bytes, expected {byte_count}")
            request = ReceiveExtents(handover.transfer, destination.offset)
            descriptors = handover.socket.fileno(), destination.buffer.file.fileno()
            call = asyncio.ensure_future(
                self.readers.call_reader(
                    request,
                    [handover.buffered],
                    affinity=destination.buffer.number,
                    descriptors=descriptors,
                    is_repeatable=False,
                )
            )
            try:
                return bytes((await asyncio.shield(call))[0])
            except ReadError as error:
                raise ConnectionError(str(error)) from error
            finally:
                if not call.done():  # The executor may reuse the region once this has ended.
                    with suppress(OSError):
                        handover.socket.shutdown(socket.SHUT_RDWR)
                    with suppress(ReadError, TimeoutError):
                        async with asyncio.timeout(READER_STOP_TIMEOUT):
                            await call

        byte_count = count_extent_bytes(extents)
        message = StreamExtents(self.root.name, self.file, self.requester, self.priority)
        await self._request_read(message, extents, byte_count, receive_externally=receive_extents)

    async def _request_read(self, message: FileRead, payload: Buffer, byte_count: int = 0, **options: object) -> Buffer:
        async with self.root.call_limits[classify_priority(self.priority)]:
            started_at = time.monotonic()
            content = await request_read(self.root.network, self.address, message, payload, **options)
        byte_count, seconds = byte_count or len(content), time.monotonic() - started_at
        self.read_times.record_read(byte_count, seconds)
        self.root.record_read(self.file, byte_count, seconds)
        return content


@dataclass
class LocatedReplica:
    """A path or URL. `request_index` has a missing index built."""

    opening: OpenFile
    readers: ReaderPool | UserSession
    fetch_artifacts: FetchArtifacts
    request_index: Callable[[], Awaitable[None]] | None
    cached_file: FileRecord
    requester: Requester

    @property
    def file(self) -> FileRecord:
        return self.opening.file

    async def read_index(self, prediction: ColumnPrediction) -> list[Buffer]:
        buffers = await self._call_reader(ReadFileIndex(self.opening))
        if buffers[0] or self.request_index is None:
            return buffers
        await self.request_index()
        return await self._call_reader(ReadFileIndex(self.opening))

    async def read_blocks(self, block_ranges: list[BlockRange]) -> list[Buffer]:
        return split_content(
            await self.read_ranges(list_byte_ranges(block_ranges)),
            (block_range.byte_count for block_range in block_ranges),
        )

    async def read_ranges(self, ranges: list[ByteRange]) -> Buffer:
        return (await self._call_reader(ReadFileRanges(self.opening, ranges)))[0]

    async def copy_ranges(self, extents: bytes, destination: Destination) -> None:
        await self._call_reader(
            CopyFileRanges(self.opening, extents, destination.offset), destination.buffer.file.fileno()
        )

    async def _call_reader(self, request: object, *descriptors: int) -> list[Buffer]:
        return await self.readers.call_reader(
            request,
            affinity=self.file.name,
            fetch_index=lambda: fetch_url_index(self.fetch_artifacts, self.file),
            descriptors=descriptors,
        )


Replica = ServedReplica | LocatedReplica
