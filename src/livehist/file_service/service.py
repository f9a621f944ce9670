"""The service through which other nodes list, describe and read the files under one node's storage roots."""

import asyncio
import hashlib
import math
import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from livehist.errors import AuthenticationError, InvalidRequestError, ReadError, RegistrationError
from livehist.events.backends.credentials import allow_bearer_token
from livehist.events.cache.column_cache import ColumnCache
from livehist.events.index.store import keep_more_indexes
from livehist.file_service.index_mirror import load_stored_index
from livehist.file_service.index_requests import IndexRequests
from livehist.file_service.patterns import normalize_pattern
from livehist.file_service.reader_pool import ReaderPool
from livehist.file_service.recent_scans import RecentScans, read_root_stamps, sum_stamps
from livehist.file_service.root_reads import RootReads
from livehist.file_service.scanner_pool import DescribeTask, ListTask, ScannerPool, TaskResult
from livehist.file_service.url_scanner import UrlPolicy, UrlScanner
from livehist.file_service.user_processes import UserProcesses, UserSession
from livehist.model.catalog_messages import (
    EXTERNAL_ROOT,
    MAX_CONCURRENT_URL_SCANS,
    CheckStamps,
    DescribeFiles,
    Descriptions,
    FileRequest,
    GetStoredIndex,
    ListFiles,
    Listing,
    Outage,
    ProbeFileService,
    ReadBlocks,
    ReadIndex,
    ReadRanges,
    ScanDepth,
    StreamExtents,
)
from livehist.model.codec import decode, encode
from livehist.model.credentials import CurrentCredential, GetCredential, Requester
from livehist.model.derived import is_derived_root
from livehist.model.files import StorageRoot, is_url
from livehist.model.urls import has_wildcards, is_http_url, strip_credentials
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Reply, Request

URLS_PER_PROCESS = 64
FILES_PER_PROCESS = 64
# A site's answer waits for all its roots, so a slow one postpones its other files after this long.
MAX_DESCRIBE_SECONDS = 3.0
MAX_LOADED_INDEX_BYTES = 128 << 20


class FileService:
    """Serves `storage_roots` to the cluster's nodes, with at most `process_count` scanner subprocesses.

    URLs under no storage root are scanned by as many further subprocesses, which cannot read `hidden_paths`.
    """

    def __init__(
        self,
        storage_roots: list[StorageRoot],
        process_count: int,
        hidden_paths: Sequence[str] = (),
        url_policy: UrlPolicy = UrlPolicy.REQUIRE_ISOLATION,
        column_cache: ColumnCache | None = None,
        user_processes: UserProcesses | None = None,
    ) -> None:
        self._user_processes = user_processes
        self.readers = ReaderPool(process_count)
        self._roots = {root.name: root for root in storage_roots}
        self.root_names = list(self._roots)
        self._process_count = process_count
        self._scanners = ScannerPool(process_count)
        self.index_requests = IndexRequests(self._scanners)
        for root in storage_roots:
            if not root.has_user_credentials:
                allow_bearer_token(root.location)
        root_paths = [path for root in storage_roots for path in root.list_local_paths()]
        self._url_scanner = UrlScanner(process_count, hidden_paths, root_paths, url_policy)
        column_cache = column_cache or ColumnCache(slot_count=0)
        self._reads = {
            root.name: RootReads(root, process_count, self.readers, self.index_requests, column_cache, user_processes)
            for root in storage_roots
        }
        self._recent_scans = RecentScans()

    def start(self) -> None:
        keep_more_indexes(MAX_LOADED_INDEX_BYTES)
        if not all(map(is_derived_root, self._roots)):
            self._scanners.start()
            self.readers.fork_client.start_server()

    async def handle_request(self, request: Request) -> Reply:
        if request.user is not None:
            raise AuthenticationError("only nodes of the cluster may call the file service")
        match request.message:
            case GetStoredIndex(root) as lookup:
                return Reply(payload=[await asyncio.to_thread(load_stored_index, self._get_root(root), lookup)])
            case ProbeFileService():
                return Reply()
            case ListFiles(root, user):
                return Reply(payload=[encode(await self._list_files(root, decode(request.payload, list[str]), user))])
            case DescribeFiles() as message:
                files = decode(request.payload, list[FileRequest])
                return Reply(payload=[encode(await self._describe_files(message, files))])
            case GetCredential(requester) if self._user_processes is not None:
                return Reply(CurrentCredential(await self._user_processes.credentials.get_credential(requester)))
            case ReadRanges() | ReadBlocks() | ReadIndex() | StreamExtents() as read:
                return await self._reads[self._get_root(read.root).name].serve_read(read, request.payload)
            case CheckStamps(root):
                keys = decode(request.payload, list[tuple[str, bytes]])
                return Reply(payload=[await self._reads[self._get_root(root).name].check_stamps(keys)])
        raise InvalidRequestError(f"unexpected request {type(request.message).__name__}")

    def close(self) -> None:
        self.index_requests.close()
        self._scanners.close()
        self._url_scanner.stop_fork_servers()
        self.readers.close()
        for reads in self._reads.values():
            reads.queue.close()

    def _get_root(self, root_name: str) -> StorageRoot:
        if root_name not in self._roots:
            raise ReadError(f"this node does not serve storage root {root_name!r}")
        return self._roots[root_name]

    def _get_scan_root(self, root_name: str, patterns: list[str]) -> StorageRoot | None:
        if root_name == EXTERNAL_ROOT and all(is_url(normalize_pattern(pattern)) for pattern in patterns):
            return None
        return self._get_root(root_name)

    def _select_scanners(self, root: StorageRoot | None, user: str) -> ScannerPool | UserSession:
        if root is None or not root.has_user_credentials:
            return self._scanners
        return UserSession.open(self._user_processes, Requester(user, secrets.token_hex(8)))

    def _count_scanners(self, root: StorageRoot | None) -> int:
        return max(self._process_count, MAX_CONCURRENT_URL_SCANS if root and is_url(root.location) else 1)

    async def _list_files(self, root_name: str, patterns: list[str], user: str) -> Listing:
        task = ListTask(self._get_scan_root(root_name, patterns), patterns)
        if task.root is not None:
            result = await self._select_scanners(task.root, user).run_task(task)
        elif any(map(has_wildcards, patterns)):
            (result,) = await self._url_scanner.run_tasks([task], user)
        else:
            result = TaskResult(Listing(list(enumerate(patterns)), 0))
        if result.listing is None:
            raise ReadError(result.error)
        batch_size = self._count_scanners(task.root) * (FILES_PER_PROCESS if task.root else URLS_PER_PROCESS)
        if task.root is None:  # A scanner of URLs is trusted only with its matches.
            return Listing(result.listing.matches, batch_size)
        supports_globs, is_verifying = not is_http_url(task.root.location), task.root.verifies_checksums
        return replace(
            result.listing, batch_size=batch_size, supports_globs=supports_globs, verifies_checksums=is_verifying
        )

    async def _describe_files(self, message: DescribeFiles, files: list[FileRequest]) -> Descriptions:
        root_name, depth, user = message.root, message.depth, message.user
        root = self._get_scan_root(root_name, [file.name for file in files])
        origin = f" in storage root {root_name}" if root else ""
        descriptions, deadline = Descriptions(), get_time() + MAX_DESCRIBE_SECONDS
        if root is not None and depth is ScanDepth.STAMP:
            stamps = await read_root_stamps(root, names := [file.name for file in files], self._reads[root_name].queue)
            return Descriptions(stamp_sum=sum_stamps(zip(names, stamps, strict=True)))
        if root is not None and depth is ScanDepth.HEADER:
            descriptions, files = await self._recent_scans.split_files(root, files, self._reads[root_name].queue)
        tasks = [
            DescribeTask(root, name, tree, depth, known_file, message.may_refuse) for name, tree, known_file in files
        ]
        remaining_tasks, scanners = iter(tasks), self._select_scanners(root, user)

        def add_result(task: DescribeTask, result: TaskResult) -> None:
            descriptions.add_stamps(sum_stamps([(task.name, result.stamp)]) if root and result.stamp else None)
            if result.file is None:
                problem = f"{strip_credentials(task.name)}{origin}: {result.error}"
                if result.is_internal_error:  # As a problem of the file, it would let `check_files` omit intact events.
                    raise RegistrationError(problem)
                descriptions.problems.append(problem)
                if result.is_outage:
                    descriptions.outages.append(Outage(task.name, task.tree, problem, result.has_answered))
                return
            index_digest = task.known_file.index_digest if task.known_file else ""
            if result.stored_index:  # A scanner of URLs is not trusted to compute the digest.
                index_digest = hashlib.sha256(result.stored_index).hexdigest()
                descriptions.indexes[index_digest] = result.stored_index
            descriptions.files.append(replace(result.file, name=task.name, index_digest=index_digest))

        # A request queues only one task per process, so that concurrent registrations alternate.
        async def describe_remaining_files(root: StorageRoot) -> None:
            for task in remaining_tasks:
                if (result := await scanners.run_task(task)).is_refused:
                    descriptions.is_refused = True
                    descriptions.postponed.append((task.name, task.tree))
                    break
                add_result(task, result)
                self._recent_scans.record_scan(root, task.name, task.tree, result.stamp, result.file)
                if get_time() > deadline or descriptions.is_refused:
                    break

        async def describe_urls(shard: list[DescribeTask]) -> None:
            for task, result in zip(shard, await self._url_scanner.run_tasks(shard, user), strict=True):
                add_result(task, result)

        count = min(message.scan_count or self._count_scanners(root), len(tasks))
        if root is None and depth < ScanDepth.CONTENT:
            count = min(count, math.ceil(len(tasks) / MAX_CONCURRENT_URL_SCANS))
        await run_all(
            describe_remaining_files(root) if root else describe_urls(tasks[index::count]) for index in range(count)
        )
        descriptions.postponed += [(task.name, task.tree) for task in remaining_tasks] if root else []
        return descriptions
