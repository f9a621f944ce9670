"""Adds the replication, listing, verification and deletion of derived files to a node's file service."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from typing import Protocol

from livehist.errors import ReadError, UnavailableError
from livehist.events.index.file_index import FileIndex, build_empty_index
from livehist.events.index.store import decode_record
from livehist.file_service.derived_store import DerivedStore
from livehist.file_service.remote import read_remote_index, read_remote_ranges
from livehist.file_service.store_calls import reply_when_done
from livehist.model.catalog_messages import ReadRanges
from livehist.model.codec import Buffer, encode
from livehist.model.derived import PartsByTarget, compute_listing_digest, parse_query_id, split_blocks
from livehist.model.derived_messages import (
    CombineParts,
    CopyFile,
    DeleteStoredFiles,
    DigestStoredFiles,
    DownloadBlock,
    DuplicateFiles,
    ExecutorRequest,
    ListStoredFiles,
    RecomputeChunk,
    StoreRequest,
    VerifyStoredFiles,
)
from livehist.model.files import ColumnPrediction, FileRecord
from livehist.tasks import map_bounded, run_all, run_with_background
from livehist.transport.interface import Network, Reply, Request

DISK_CHECK_SECONDS = 0.5
MAX_CONCURRENT_COPIES = 8  # Of one request.

_NO_COLUMNS = ColumnPrediction(frozenset(), 0, 0)


class FileServer(Protocol):
    root_names: list[str]

    async def handle_request(self, request: Request) -> Reply: ...


class DerivedService:
    """`files` serves the root of `store`, among others. Only a worker has `write_parts`."""

    def __init__(
        self,
        files: FileServer,
        store: DerivedStore,
        network: Network,
        write_parts: Callable[[ExecutorRequest], Awaitable[PartsByTarget | None]] | None = None,
        is_disk_hung: Callable[[], bool] | None = None,
    ) -> None:
        self.root_names = files.root_names
        self._files = files
        self._store = store
        self._network = network
        self._write_parts = write_parts
        self._is_disk_hung = is_disk_hung
        self._is_draining = False

    async def handle_request(self, request: Request) -> Reply:
        if isinstance(request.message, StoreRequest):
            return reply_when_done(self._execute_request(request.message))
        return await self._files.handle_request(request)

    async def _execute_request(self, message: StoreRequest) -> Buffer:
        match message:
            case CopyFile() | DuplicateFiles():
                self._check_acceptance()
                copy = self._copy_files(message)
                await (run_with_background(copy, self._watch_disk(self._is_disk_hung)) if self._is_disk_hung else copy)
                self._check_acceptance()  # The leader's last listing may lack this copy.
            case DigestStoredFiles(is_draining):
                self._is_draining = is_draining
                groups = itertools.groupby(sorted(await self._store.list_files()), parse_query_id)
                return encode({query_id: compute_listing_digest(names) for query_id, names in groups})
            case ListStoredFiles(query_id, names):
                stored_names = await self._store.list_files(query_id)
                return encode(stored_names if names is None else sorted(set(names).intersection(stored_names)))
            case VerifyStoredFiles(files):
                return encode(await self._store.list_corrupt_files(files))
            case DeleteStoredFiles(names):
                await self._store.delete_files(names)
            case DownloadBlock(file, byte_range):
                request = Request(ReadRanges(self._store.root.name, file), encode([byte_range]), None)
                reply = await self._files.handle_request(request)
                return b"".join((await reply.deferred if reply.deferred else reply).payload)
            case CombineParts() | RecomputeChunk():
                if self._write_parts is None:
                    raise UnavailableError(f"the node of {self._store.root.name} has no executors")
                return encode(await self._write_parts(message))
        return b""

    def _check_acceptance(self) -> None:
        if self._is_draining:
            raise UnavailableError(f"{self._store.root.name} is drained, and takes no files until its node restarts")

    async def _watch_disk(self, is_disk_hung: Callable[[], bool]) -> None:
        """Raise `UnavailableError` once the store's disk hangs, so that the caller tries another node."""
        while not is_disk_hung():
            await asyncio.sleep(DISK_CHECK_SECONDS)
        raise UnavailableError(f"the disk of {self._store.root.name} does not respond")

    async def _copy_files(self, message: CopyFile | DuplicateFiles) -> None:
        files = {message.file.name: message.file} if isinstance(message, CopyFile) else message.file_by_new_name
        await map_bounded(
            lambda name: self._copy_file(files[name], name, message.address, message.user), files, MAX_CONCURRENT_COPIES
        )

    async def _copy_file(self, file: FileRecord, name: str, address: str, user: str) -> None:
        source = self._network, address, file.replicas[0], file
        upload = self._store.create_upload(user)

        async def copy_content() -> list[Buffer]:
            for byte_range in split_blocks(file.size):
                await upload.append_block(await read_remote_ranges(*source, [byte_range]))
            return []

        (encoded_index, *_), _ = await run_all([read_remote_index(*source, _NO_COLUMNS), copy_content()])
        index = decode_record(encoded_index, FileIndex) or build_empty_index(file.cluster_boundaries)
        if not await upload.has_content(file):
            raise ReadError(f"the copy of {file.name} from {file.replicas[0]} has an incorrect checksum")
        await upload.seal_file(name, index)
