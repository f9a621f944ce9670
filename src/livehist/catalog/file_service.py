"""The service through which other nodes list, describe and read the files under one node's storage roots."""

import contextlib
from collections.abc import Callable

from livehist.catalog.concurrency import run_all
from livehist.catalog.patterns import normalize_pattern
from livehist.catalog.read_queue import ReadQueue
from livehist.catalog.remote import MAX_RANGE_COUNT, MAX_READ_BYTES
from livehist.catalog.scanner_pool import DescribeTask, ListTask, ScannerPool
from livehist.errors import AuthenticationError, InvalidRequestError, ReadError
from livehist.events.sources import Source, join_location, open_source
from livehist.model.catalog_messages import (
    EXTERNAL_ROOT,
    DescribeFiles,
    Descriptions,
    ListFiles,
    Listing,
    ProbeFileService,
    ReadIndex,
    ReadRanges,
)
from livehist.model.codec import Buffer, decode, encode
from livehist.model.files import FileRecord, StorageRoot, is_url
from livehist.transport.interface import Reply, Request


def _check_ranges(file: FileRecord, ranges: list[tuple[int, int]]) -> None:
    if len(ranges) > MAX_RANGE_COUNT or sum(size for _, size in ranges) > MAX_READ_BYTES:
        raise InvalidRequestError(f"one read is limited to {MAX_RANGE_COUNT} ranges and {MAX_READ_BYTES} bytes")
    for offset, size in ranges:
        if offset < 0 or size < 0 or offset + size > file.size:
            raise ReadError(f"{size} bytes at offset {offset} are outside {file.name}, which has {file.size} bytes")


class FileService:
    """Serves `storage_roots` to the cluster's nodes, with at most `process_count` scanner subprocesses."""

    def __init__(self, storage_roots: list[StorageRoot], process_count: int) -> None:
        self._roots = {root.name: root for root in storage_roots}
        self.root_names = list(self._roots)
        self._process_count = process_count
        self._scanners = ScannerPool(process_count)
        self._read_queues = {name: ReadQueue() for name in self._roots}

    async def handle_request(self, request: Request) -> Reply:
        if request.user is not None:
            raise AuthenticationError("only nodes of the cluster may call the file service")
        match request.message:
            case ProbeFileService():
                return Reply()
            case ListFiles(root):
                return Reply(payload=[encode(await self._list_files(root, decode(request.payload, list[str])))])
            case DescribeFiles(root, refresh):
                files = decode(request.payload, list[tuple[str, str]])
                return Reply(payload=[encode(await self._describe_files(root, files, refresh))])
            case ReadRanges(root, file):
                ranges = decode(request.payload, list[tuple[int, int]])
                _check_ranges(file, ranges)
                byte_count = sum(size for _, size in ranges)
                return await self._read_file(root, file, byte_count, lambda source: source.read_ranges(ranges))
            case ReadIndex(root, file):
                return await self._read_file(root, file, 0, lambda source: [source.read_index() or b""])
        raise InvalidRequestError(f"unexpected request {type(request.message).__name__}")

    def close(self) -> None:
        self._scanners.close()
        for queue in self._read_queues.values():
            queue.close()

    def _get_root(self, root_name: str) -> StorageRoot:
        if root_name not in self._roots:
            raise ReadError(f"this node does not serve storage root {root_name!r}")
        return self._roots[root_name]

    def _get_scan_root(self, root_name: str, patterns: list[str]) -> StorageRoot | None:
        if root_name == EXTERNAL_ROOT and all(is_url(normalize_pattern(pattern)) for pattern in patterns):
            return None
        return self._get_root(root_name)

    async def _list_files(self, root_name: str, patterns: list[str]) -> Listing:
        result = await self._scanners.run_task(ListTask(self._get_scan_root(root_name, patterns), patterns))
        if result.error is not None:
            raise ReadError(result.error)
        return Listing(result.matches, self._process_count)

    async def _describe_files(self, root_name: str, files: list[tuple[str, str]], refresh: bool) -> Descriptions:
        root = self._get_scan_root(root_name, [name for name, _ in files])
        origin = f" in storage root {root_name}" if root else ""
        descriptions = Descriptions()
        remaining_files = iter(files)

        # A request queues only one task per process, so that concurrent registrations alternate.
        async def describe_remaining_files() -> None:
            for name, tree in remaining_files:
                result = await self._scanners.run_task(DescribeTask(root, name, tree, refresh))
                if result.file is None:
                    descriptions.problems.append(f"{name}{origin}: {result.error}")
                else:
                    descriptions.files.append(result.file)

        await run_all(describe_remaining_files() for _ in range(self._process_count))
        return descriptions

    async def _read_file(
        self, root_name: str, file: FileRecord, expected_byte_count: int, read: Callable[[Source], list[Buffer]]
    ) -> Reply:
        root = self._get_root(root_name)

        def read_source() -> list[Buffer]:
            location = join_location(root.location, file.name)
            with contextlib.closing(open_source(location, file, root.index_directory)) as source:
                return read(source)

        return Reply(payload=[await self._read_queues[root_name].run_read(expected_byte_count, read_source)])
