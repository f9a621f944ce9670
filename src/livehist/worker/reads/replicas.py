"""The two ways in which a daemon reads a replica: through another node's file service, or through a reader process."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange
from livehist.events.index.block_ranges import BlockRange, list_byte_ranges, split_content, split_ranges, unpack_ranges
from livehist.executor.file_reader import CopyFileRanges, OpenFile, ReadFileIndex, ReadFileRanges
from livehist.file_service.reader_pool import ReaderPool
from livehist.file_service.remote import fetch_url_index, read_remote_blocks, read_remote_index, read_remote_ranges
from livehist.file_service.user_processes import UserSession
from livehist.model.codec import Buffer, count_bytes
from livehist.model.credentials import Requester
from livehist.model.files import ColumnPrediction, FileRecord
from livehist.scheduling.transfer_cost import ReadTimes
from livehist.tasks import run_in_thread_if_large
from livehist.transport.interface import Network
from livehist.worker.executors.interface import FetchArtifacts
from livehist.worker.reads.shared_reads import Destination

T = TypeVar("T", Buffer, list[Buffer])


@dataclass
class ServedReplica:
    job_seen_at: float
    file: FileRecord
    network: Network
    address: str
    cached_file: FileRecord  # For the keys of its block ranges in the column cache.
    call_limit: asyncio.Semaphore  # Shared by all files of the storage root.
    requester: Requester
    read_times: ReadTimes

    async def read_index(self, prediction: ColumnPrediction) -> list[Buffer]:
        """Return the encoded index or no bytes, and then an entry for each block range of `plan_prefetch`."""
        return await self._time_read(read_remote_index, prediction)

    async def read_blocks(self, block_ranges: list[BlockRange]) -> list[Buffer]:
        return await self._time_read(read_remote_blocks, block_ranges)

    async def read_ranges(self, ranges: list[ByteRange]) -> Buffer:
        return await self._time_read(read_remote_ranges, ranges)

    async def _time_read(self, read: Callable[..., Awaitable[T]], selection: object, **options: object) -> T:
        async with self.call_limit:
            source, started_at = (self.network, self.address, self.file.replicas[0], self.file), time.monotonic()
            content = await read(*source, selection, self.requester, **options)
        buffers = content if isinstance(content, list) else [content]
        self.read_times.record_read(count_bytes(buffers), time.monotonic() - started_at)
        return content

    async def copy_ranges(self, extents: bytes, destination: Destination) -> None:
        offset = destination.offset
        for ranges in split_ranges(unpack_ranges(extents)):
            region = destination.buffer.map_region(offset, size := sum(size for _, size in ranges))
            content = await self._time_read(read_remote_ranges, ranges, destination=region)
            if len(content) != size:
                raise ReadError(f"a read of {self.file.name} returned {len(content)} bytes, expected {size}")
            if content is not region:
                await run_in_thread_if_large(size, np.copyto, np.asarray(region), np.frombuffer(content, np.uint8))
            offset += size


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
            file_name=self.file.name,
            fetch_index=lambda: fetch_url_index(self.fetch_artifacts, self.file),
            descriptors=descriptors,
        )


Replica = ServedReplica | LocatedReplica
