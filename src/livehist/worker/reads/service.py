"""Serves executors' reads from the column cache, and fills it from replicas on demand or ahead of need."""

import asyncio
import functools
import itertools
import logging
import math
import operator
import time
from collections.abc import Awaitable, Callable, Hashable, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import TypeVar
from weakref import WeakValueDictionary

from cachetools import LRUCache, TTLCache
from msgspec.structs import replace

from livehist.errors import LivehistError, ReadError
from livehist.events.cache.column_cache import ColumnCache, compute_key, compute_marker_key
from livehist.events.cache.spans import SharedSpans
from livehist.events.cache.transcoding import MIN_SPEEDUP, REQUEST_SECONDS, is_transcoded
from livehist.events.identity import awaits_hashing
from livehist.events.index.block_ranges import BlockRange, BlockRequest, check_request_size, list_byte_ranges
from livehist.events.index.file_index import FileIndex
from livehist.events.index.planning import batch_cacheable_ranges, plan_prediction, plan_prefetch
from livehist.events.index.store import decode_record
from livehist.events.listing import join_location
from livehist.executor.file_reader import OpenFile, TranscodeBlocks
from livehist.executor.protocol import FileLocation, ReadRemote, RunSpec
from livehist.file_service.fork_client import Forker
from livehist.file_service.reader_pool import ReaderPool
from livehist.file_service.user_processes import UserProcesses, UserSession
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer
from livehist.model.credentials import Requester
from livehist.model.files import ColumnPrediction, FileRecord, ReadHints, StorageRoot, is_url
from livehist.model.queries import Job, Usage
from livehist.scheduling.transfer_cost import ReadTimes
from livehist.system import hung_paths
from livehist.transport.interface import Network
from livehist.worker.executors.interface import FetchArtifacts
from livehist.worker.reads.cache_policy import CachePolicy
from livehist.worker.reads.idle_queue import IdleQueue
from livehist.worker.reads.prediction import ColumnPredictor
from livehist.worker.reads.replicas import LocatedReplica, Replica, ServedReplica
from livehist.worker.reads.served_roots import ServedRoot, classify_priority
from livehist.worker.reads.shared_reads import ReadIntoBuffer

PREFETCH_DEPTH = 4  # Chunks after the running one.
MAX_PREFETCHES_PER_SLOT = 6  # Of all URLs, and of each served root and priority class.
_MAX_CACHED_ROOT_COUNT = 1024
_MAX_CACHED_PREFETCH_COUNT = 4096
_MAX_CACHED_TRANSCODING_COUNT = 16_384
_TRANSCODING_RETRY_SECONDS = 600.0  # The entries may have been evicted since.

T = TypeVar("T")
RequestIndex = Callable[[StorageRoot, FileRecord, UserSession | None], Awaitable[None]]
_EntryByRange = dict[BlockRange, Buffer]
_PrefetchKey = tuple[str, int, str]  # (job ID, chunk index, replica)

logger = logging.getLogger(__name__)


def _get_prefetch_key(job: Job, chunk: Chunk) -> _PrefetchKey:
    return job.id, chunk.index, chunk.file.replicas[0]


def _get_opening_key(replica: Replica) -> tuple[Requester, str, str]:
    return replica.requester, replica.file.replicas[0], replica.file.name


def _is_path(location: FileLocation | None) -> bool:
    return location is not None and not is_url(location.location)


def _compute_index_key(replica: Replica) -> str:
    """Each job opens a path or URL itself, which checks that the file is still accessible and unchanged."""
    return compute_key(replica.file, None) + (replica.opening.job_id if isinstance(replica, LocatedReplica) else "")


def _get_prefetch_group(replica: Replica) -> Hashable:
    """Reads wait only for those of their group, so neither a slow node nor a long job delays the others."""
    return (replica.root.name, classify_priority(replica.priority)) if isinstance(replica, ServedReplica) else None


async def _read_missing_blocks(
    replica: Replica, block_ranges: list[BlockRange], entry_by_range: _EntryByRange
) -> _EntryByRange:
    missing_ranges = [block_range for block_range in block_ranges if block_range not in entry_by_range]
    return dict(zip(missing_ranges, await replica.read_blocks(missing_ranges), strict=True)) if missing_ranges else {}


class ReadService:
    """An executor names only a chunk of its run, so it gets cached columns only of files that its query reads.

    It gets those of a URL or another node only once its job has opened the file, which checks its user's access.
    """

    def __init__(
        self,
        roots: Mapping[str, StorageRoot],
        network: Network | None,
        fetch_artifacts: FetchArtifacts,
        slot_count: int,
        cache: ColumnCache | None,
        request_index: RequestIndex | None = None,
        hidden_paths: Sequence[str] = (),
        user_processes: UserProcesses | None = None,
        reader_forker: Forker | None = None,
        get_priority: Callable[[str], float] = lambda job_id: 1.0,
    ) -> None:
        self._get_priority = get_priority
        self._slot_count = slot_count
        self._user_processes = user_processes
        self.read_times = ReadTimes()
        self.predictor = ColumnPredictor()
        self.idle_queue = IdleQueue(slot_count)
        self._roots = roots
        self._network = network
        self._request_index = request_index
        self._fetch_artifacts = fetch_artifacts
        self._cache = cache or ColumnCache(slot_count)
        self._policy = CachePolicy(self._cache.capacity_bytes, slot_count)
        self._readers = ReaderPool(slot_count, fork_client=reader_forker)
        # For URLs under no storage root. `run_local` hides nothing, and reads them with its user's credentials.
        self._url_readers = ReaderPool(slot_count, hidden_paths) if hidden_paths else self._readers
        self._max_prefetch_count = MAX_PREFETCHES_PER_SLOT * slot_count
        self._served_roots = LRUCache[str, ServedRoot](_MAX_CACHED_ROOT_COUNT)
        self._prefetch_groups: dict[_PrefetchKey, Hashable] = {}
        self._prefetches: dict[_PrefetchKey, asyncio.Task[LivehistError | None]] = {}
        self._prefetched_names: LRUCache[_PrefetchKey, frozenset[str]] = LRUCache(_MAX_CACHED_PREFETCH_COUNT)
        self._attempted_transcodings: TTLCache[tuple[str, int], None] = TTLCache(
            _MAX_CACHED_TRANSCODING_COUNT, _TRANSCODING_RETRY_SECONDS
        )
        self._first_seen_times: LRUCache[str, float] = LRUCache(_MAX_CACHED_PREFETCH_COUNT)  # By job ID.
        self._check_times: LRUCache[tuple[str, str], float] = LRUCache(
            _MAX_CACHED_PREFETCH_COUNT
        )  # By index key and user.
        self._opened_files: LRUCache[tuple[Requester, str, str], None] = LRUCache(_MAX_CACHED_PREFETCH_COUNT)
        self._fetch_locks: WeakValueDictionary[Hashable, asyncio.Lock] = WeakValueDictionary()

    def start(self) -> None:
        if self._cache.is_persistent or any(is_url(root.location) for root in self._roots.values()):
            self._readers.fork_client.start_server()

    async def close(self) -> None:
        await asyncio.gather(*(task for task in self._prefetches.values() if task.cancel()), return_exceptions=True)
        await self.idle_queue.close()
        self._readers.close()
        self._url_readers.close()

    def locate_file(self, chunk: Chunk, servers: Mapping[str, str]) -> FileLocation | None:
        """Return the path or URL of the chunk's first replica, or None if one of `servers` serves it."""
        replica = chunk.file.replicas[0]
        if replica in servers:
            return None
        if (root := self._roots.get(replica)) is not None:
            location = join_location(root.location, chunk.file.name)
            hung_paths.check_path(location)
            return FileLocation(location, root.index_directory, chunk.has_failed_slowly)
        if is_url(replica):
            return FileLocation(replica, None, has_failed_slowly=chunk.has_failed_slowly)
        raise ReadError("no node serves this storage root")

    def add_hints(self, spec: RunSpec) -> RunSpec:
        job, names = spec.job, self.predictor.predict_names(spec.job)

        def is_cached(chunk: Chunk, location: FileLocation | None) -> bool:
            if _is_path(location):
                return self._cache.is_persistent and self._cache.touch_entry(compute_marker_key(chunk))
            return bool(self._prefetched_names.get(_get_prefetch_key(job, chunk)))

        hints = ReadHints(
            names,
            not self.predictor.has_names(job),
            frozenset(item[0].index for item in zip(spec.chunks, spec.locations, strict=True) if is_cached(*item)),
            frozenset(chunk.index for chunk in spec.chunks if self._is_reused(job, chunk)),
            self._policy.is_small(job.id),
            self._cache.is_persistent,
        )
        return replace(spec, hints=hints)

    def add_next_chunk(self, spec: RunSpec, chunk: Chunk | None, servers: Mapping[str, str]) -> RunSpec:
        """Let a scan read ahead into its next run, from the storage root that would be at fault if that hangs."""
        if chunk is None or self._policy.is_small(spec.job.id) or self._is_reused(spec.job, chunk):
            return spec
        if chunk.file.replicas[0] == spec.chunks[-1].file.replicas[0]:
            with suppress(ReadError):
                return replace(spec, next_chunk=(chunk, self.locate_file(chunk, servers)))
        return spec

    async def prefetch_chunk(self, job: Job, chunk: Chunk, servers: Mapping[str, str]) -> None:
        with suppress(LivehistError):  # The chunk reports it when it runs.
            location = self.locate_file(chunk, servers)
            while not self._start_prefetch(job, chunk, location, servers):
                await asyncio.wait(self._prefetches.values(), return_when=asyncio.FIRST_COMPLETED)
            if task := self._prefetches.get(_get_prefetch_key(job, chunk)):
                await asyncio.wait([task])

    def prefetch_run(self, spec: RunSpec, servers: Mapping[str, str], first_position: int = 0) -> None:
        """Prefetch the next chunks, and the first of the following file, which takes the most round trips."""
        chunks, positions = spec.chunks, range(first_position, len(spec.chunks))
        file_starts = (item for item in positions[PREFETCH_DEPTH:] if chunks[item].file != chunks[item - 1].file)
        for position in (*positions[:PREFETCH_DEPTH], *itertools.islice(file_starts, 1)):
            self._start_prefetch(spec.job, chunks[position], spec.locations[position], servers)

    async def serve_read(self, spec: RunSpec, servers: Mapping[str, str], request: ReadRemote) -> list[Buffer]:
        job, chunk = spec.job, spec.get_chunk(request.position)
        replica = self._get_replica(job, chunk, spec.locations[request.position], servers)
        if isinstance(request, ReadIntoBuffer) and request.destination is not None:
            await replica.copy_ranges(request.extents, request.destination)
            return []
        if request.ranges is not None:
            check_request_size(request.ranges)
            return [await replica.read_ranges(request.ranges)]
        if request.block_ranges is not None:
            check_request_size(list_byte_ranges(request.block_ranges.block_ranges))
            self.predictor.record_names(job, request.block_ranges.predicted_names)
        self.prefetch_run(spec, servers, request.position + 1)
        if prefetch := self._prefetches.get(_get_prefetch_key(job, chunk)):
            try:
                await asyncio.wait([prefetch])
            finally:
                prefetch.cancel()  # If it hangs, it ends with the executor that has waited for it.
            if not prefetch.cancelled() and (error := prefetch.result()):
                raise error
        if request.block_ranges is not None:
            if not _is_path(spec.locations[request.position]) and _get_opening_key(replica) not in self._opened_files:
                await self._load_index(replica, ColumnPrediction(frozenset(), chunk.start, chunk.stop))
            return await self._serve_blocks(spec, chunk, replica, request.block_ranges)
        return [(await self._load_index(replica, self._predict_columns(job, chunk)))[0]]

    def finish_run(self, spec: RunSpec, servers: Mapping[str, str], names: frozenset[str], usage: Usage) -> None:
        """Record that the finished chunks have read the branches `names`, and queue those worth transcoding."""
        job, chunks = spec.job, spec.chunks[: usage.chunk_count]
        reused_chunks = {chunk.index for chunk in chunks if self._policy.is_reused(job.id, chunk, names)}
        self._policy.record_reads(job.id, chunks, names, usage.node_bytes)
        cpu_seconds = usage.cpu_seconds - usage.startup_seconds
        if not (self._cache.is_persistent and names) or cpu_seconds < usage.chunk_count * MIN_SPEEDUP * REQUEST_SECONDS:
            return
        for chunk, location in zip(chunks, spec.locations, strict=False):
            if self._policy.allows_transcoding(job.id, is_reused := chunk.index in reused_chunks):
                replica, is_local = self._get_replica(job, chunk, location, servers), _is_path(location)
                task = functools.partial(self._transcode_chunk, job.id, is_reused, replica, chunk, names, is_local)
                self.idle_queue.add_task(task)

    def _is_reused(self, job: Job, chunk: Chunk) -> bool:
        """A small chunk of a slow node counts as reused at its first read, since a second one would cost more."""
        root = self._served_roots.get(chunk.file.replicas[0])
        if root is not None and root.is_slow and self._policy.has_small_chunks(job.id):
            return True
        names = self.predictor.predict_names(job) if self.predictor.has_names(job) else frozenset()
        return self._policy.is_reused(job.id, chunk, names)

    async def _transcode_chunk(
        self, job_id: str, is_reused: bool, replica: Replica, chunk: Chunk, names: frozenset[str], is_local: bool
    ) -> None:
        """Cache the block ranges in the form that is faster to decode. Nothing is read over the network for this."""
        key = compute_marker_key(chunk), hash(names)
        if key in self._attempted_transcodings or not self._policy.allows_transcoding(job_id, is_reused):
            return
        self._attempted_transcodings[key] = None
        prediction = ColumnPrediction(names, chunk.start, chunk.stop)
        encoded = (await replica.read_index(prediction))[0] if is_local else await self._load_cached_index(replica)
        index = decode_record(encoded or b"", FileIndex)
        if index is None or index.is_lzma or index.metadata_stream is not None:  # Parquet has no ROOT frames.
            return
        for block_ranges in batch_cacheable_ranges(plan_prediction(index, prediction, SharedSpans())):
            entry_by_range = await self._load_cached_blocks(replica, block_ranges)
            if is_local:
                entry_by_range |= await _read_missing_blocks(replica, block_ranges, entry_by_range)
            entry_by_range |= await self._transcode_blocks(replica, entry_by_range, requires_speedup=True)
            is_faster = any(itertools.starmap(is_transcoded, entry_by_range.items()))
            if entry_by_range:
                self._policy.record_transcoding(job_id, is_faster)
            if not is_faster:
                return
            if is_local:
                self._cache.save_entries({compute_marker_key(chunk): b""})

    def _get_replica(
        self, job: Job, chunk: Chunk, location: FileLocation | None, servers: Mapping[str, str]
    ) -> Replica:
        cached_file = chunk.file
        if not _is_path(location) and awaits_hashing(chunk.file.revisions):
            # A server's stamp can survive an edit, so only this job may reuse the block ranges that have no checksums.
            cached_file = replace(chunk.file, revisions=(*chunk.file.revisions, job.id.encode()))
        requester = Requester(job.user, job.id)
        if location is not None:
            request_index, session = None, None
            if (root := self._roots.get(chunk.file.replicas[0])) and root.has_user_credentials:
                session = UserSession.open(self._user_processes, requester)
            if self._request_index and root:
                request_index = functools.partial(self._request_index, root, chunk.file, session)
            readers = session or (self._url_readers if is_url(chunk.file.replicas[0]) else self._readers)
            return LocatedReplica(
                OpenFile(job.id, location, chunk.file),
                readers,
                self._fetch_artifacts,
                request_index,
                cached_file,
                requester,
            )
        assert self._network is not None
        if (name := chunk.file.replicas[0]) not in self._served_roots:
            self._served_roots[name] = ServedRoot(name, self._network, self._slot_count)
        return ServedReplica(
            self._first_seen_times.setdefault(job.id, time.monotonic()),
            chunk.file,
            self._served_roots[name],
            servers[name],
            cached_file,
            requester,
            self._get_priority(job.id) or 1.0,
            self.read_times,
            self._readers,
        )

    def _get_fetch_lock(self, replica: Replica, start: int | None = None) -> asyncio.Lock:
        """Return the lock for the index, or for the blocks of the chunk at `start`, so that they are fetched once."""
        key = _compute_index_key(replica), start, _get_prefetch_group(replica)
        return self._fetch_locks.setdefault(key, asyncio.Lock())

    def _start_prefetch(
        self, job: Job, chunk: Chunk, location: FileLocation | None, servers: Mapping[str, str]
    ) -> bool:
        """Return False if the chunk needs a prefetch but too many are running."""
        key = _get_prefetch_key(job, chunk)
        if key in self._prefetches or _is_path(location):
            return True
        if (names := self._prefetched_names.get(key)) is not None and self.predictor.predict_names(job) <= names:
            return True
        prediction = self._predict_columns(job, chunk)
        if names is not None and not prediction.names:
            return True
        group = _get_prefetch_group(replica := self._get_replica(job, chunk, location, servers))
        if operator.countOf(self._prefetch_groups.values(), group) >= self._max_prefetch_count:
            return False
        self._prefetch_groups[key] = group
        self._prefetches[key] = asyncio.create_task(self._prefetch_blocks(job, chunk, replica, prediction))
        self._prefetches[key].add_done_callback(lambda _: (self._prefetches.pop(key), self._prefetch_groups.pop(key)))
        return True

    def _predict_columns(self, job: Job, chunk: Chunk) -> ColumnPrediction:
        """Only the index is prefetched for a chunk that is not to be cached. Its executor reads ahead by itself."""
        is_cached = self._policy.is_small(job.id) or self._is_reused(job, chunk)
        return ColumnPrediction(
            self.predictor.predict_names(job) if is_cached else frozenset(), chunk.start, chunk.stop
        )

    async def _prefetch_blocks(
        self, job: Job, chunk: Chunk, replica: Replica, prediction: ColumnPrediction
    ) -> LivehistError | None:
        """Return any error, for a read that has waited for it. Nothing is transcoded, as it may never be used."""
        try:
            index, byte_count = await self._load_index(replica, prediction)
            block_ranges = [] if byte_count else self._list_uncached_ranges(replica, index, prediction)
            byte_count += sum(block_range.byte_count for block_range in block_ranges)
            if self._is_reused(job, chunk) or self._policy.admit_bytes(job.id, chunk, byte_count):
                await self._fetch_blocks(replica, chunk, block_ranges)
            elif block_ranges:
                prediction = replace(prediction, names=frozenset())
        except LivehistError as error:
            return error
        except Exception:  # The index of a URL comes from an untrusted process.
            logger.exception("cannot prefetch %s", replica.file.name)
        self._prefetched_names[_get_prefetch_key(job, chunk)] = prediction.names
        return None

    def _list_uncached_ranges(self, replica: Replica, index: Buffer, prediction: ColumnPrediction) -> list[BlockRange]:
        block_ranges = plan_prefetch(decode_record(index, FileIndex), prediction) if prediction.names else []
        return [item for item in block_ranges if compute_key(replica.cached_file, item) not in self._cache]

    async def _load_index(self, replica: Replica, prediction: ColumnPrediction) -> tuple[Buffer, int]:
        """Return the encoded index, and the size of the predicted block ranges if they arrived with it.

        A served file is checked once after the job has arrived, so a user's waiting jobs share one check.
        """
        check_key = (key := _compute_index_key(replica)), replica.requester.user
        async with self._get_fetch_lock(replica):
            started_at = time.monotonic()
            if (index := await self._load_cached_index(replica)) is not None:
                if (
                    isinstance(replica, ServedReplica)
                    and self._check_times.get(check_key, -math.inf) < replica.job_seen_at
                    and not await replica.root.is_unchanged(replica.address, replica.file, replica.job_seen_at)
                ):
                    await replica.read_ranges([])  # Raises if the file is changed, deleted or no longer readable.
                    self._check_times[check_key] = started_at
                self._opened_files[_get_opening_key(replica)] = None
                return index, 0
            index, *entries = await replica.read_index(prediction)
            self._opened_files[_get_opening_key(replica)] = None
            block_ranges = plan_prefetch(decode_record(index, FileIndex), prediction) if entries else []
            for block_range, entry in zip(block_ranges, entries, strict=True):
                if compute_key(replica.cached_file, block_range) not in self._cache:  # A cached one may be transcoded.
                    self._cache.save_ranges(replica.cached_file, [block_range], [entry])
            if isinstance(replica, LocatedReplica):
                self._cache.keep_in_memory(key, index)
            elif index:
                self._cache.save_entries({key: index})
                self._check_times[check_key] = started_at
            return index, sum(map(len, entries))

    async def _serve_blocks(self, spec: RunSpec, chunk: Chunk, replica: Replica, request: BlockRequest) -> list[Buffer]:
        """A corrupt block range is served as it was read, so that the executor reports it with its branch's name."""
        entry_by_range = await self._load_cached_blocks(replica, request.block_ranges)
        missing_ranges = [block_range for block_range in request.block_ranges if block_range not in entry_by_range]
        is_path = isinstance(replica, LocatedReplica) and _is_path(replica.opening.location)
        is_admitted = not request.omits_misses and (
            chunk.index in spec.hints.reused_chunks
            or self._policy.admit_bytes(spec.job.id, chunk, sum(item.byte_count for item in missing_ranges), is_path)
        )
        if is_admitted and request.is_lzma and self._cache.is_persistent:  # Transcoding adds little to its decoding.
            entry_by_range |= await _read_missing_blocks(replica, request.block_ranges, entry_by_range)
            entry_by_range |= await self._transcode_blocks(replica, entry_by_range, requires_speedup=False)
            if is_path and missing_ranges:
                self._cache.save_entries({compute_marker_key(chunk): b""})
        elif is_admitted:
            entry_by_range |= await self._fetch_blocks(replica, chunk, missing_ranges)
        return [entry_by_range.get(block_range, b"") for block_range in request.block_ranges]

    async def _transcode_blocks(
        self, replica: Replica, entry_by_range: _EntryByRange, requires_speedup: bool
    ) -> _EntryByRange:
        """Return replacements for the entries that are not transcoded. Those made from equal blocks are reused."""
        stored = {
            block_range: entry for block_range, entry in entry_by_range.items() if not is_transcoded(block_range, entry)
        }
        range_by_hashed_range = {block_range.add_checksums(entry): block_range for block_range, entry in stored.items()}
        cached = await self._load_cached_blocks(replica, list(range_by_hashed_range))
        transcoded = {block_range: entry for block_range, entry in cached.items() if is_transcoded(block_range, entry)}
        if block_ranges := [block_range for block_range in range_by_hashed_range if block_range not in transcoded]:
            payload = [stored[range_by_hashed_range[block_range]] for block_range in block_ranges]
            if entries := await self._readers.call_reader(TranscodeBlocks(block_ranges, requires_speedup), payload):
                transcoded |= self._cache.save_ranges(replica.cached_file, block_ranges, entries)
        return {range_by_hashed_range[block_range]: entry for block_range, entry in transcoded.items()}

    async def _load_cached_index(self, replica: Replica) -> Buffer | None:
        key = _compute_index_key(replica)
        return await self._call_cache([key], lambda: self._cache.load_entry(key))

    async def _load_cached_blocks(self, replica: Replica, block_ranges: list[BlockRange]) -> _EntryByRange:
        return await self._call_cache(
            (compute_key(replica.cached_file, block_range) for block_range in block_ranges),
            lambda: {
                block_range: entry
                for block_range in block_ranges
                if (entry := self._cache.load_range(replica.cached_file, block_range)) is not None
            },
        )

    async def _call_cache(self, keys: Iterable[str], load: Callable[[], T]) -> T:
        """Call `load`, in a thread if the entry of one of `keys` is only on disk."""
        if any(self._cache.memory.get(key) is None and key in self._cache for key in keys):
            return await asyncio.to_thread(load)
        return load()

    async def _fetch_blocks(self, replica: Replica, chunk: Chunk, block_ranges: list[BlockRange]) -> _EntryByRange:
        """Read and cache `block_ranges`, except those that another job is already fetching."""
        if not block_ranges:
            return {}
        has_waited = (lock := self._get_fetch_lock(replica, chunk.start)).locked()
        async with lock:
            cached = await self._load_cached_blocks(replica, block_ranges) if has_waited else {}
            fetched = await _read_missing_blocks(replica, block_ranges, cached)
            return cached | self._cache.save_ranges(replica.cached_file, list(fetched), list(fetched.values()))
