"""Serves executors' reads from the column cache, and fills it from replicas on demand or ahead of need."""

import asyncio
import functools
import itertools
import logging
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from typing import TypeVar
from weakref import WeakValueDictionary

from cachetools import LRUCache, TTLCache
from msgspec.structs import replace

from livehist.errors import LivehistError, ReadError
from livehist.events.column_cache import ColumnCache, compute_key, compute_marker_key
from livehist.events.identity import awaits_hashing
from livehist.events.index import FileIndex
from livehist.events.index_store import decode_record
from livehist.events.planning import batch_cacheable_runs, plan_prediction, plan_prefetch
from livehist.events.runs import BlockRun, RunRequest, check_request_size, list_ranges
from livehist.events.sources import join_location
from livehist.events.spans import SharedSpans
from livehist.events.transcoding import MIN_SPEEDUP, REQUEST_SECONDS, is_transcoded
from livehist.executor.file_reader import OpenFile, TranscodeRuns
from livehist.executor.protocol import FileLocation, ReadRemote, RunPacket
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer
from livehist.model.files import ColumnPrediction, FileRecord, StorageRoot, is_url
from livehist.model.queries import Job, Usage
from livehist.transport.interface import Network
from livehist.worker.executors.interface import FetchArtifacts
from livehist.worker.reads.idle_queue import IdleQueue
from livehist.worker.reads.prediction import ColumnPredictor
from livehist.worker.reads.reader_pool import ReaderPool
from livehist.worker.reads.replicas import LocatedReplica, Replica, ServedReplica

PREFETCH_DEPTH = 4  # Chunks after the running one.
MAX_PREFETCHES_PER_SLOT = 6
_REMEMBERED_PREFETCH_COUNT = 4096
_REMEMBERED_TRANSCODING_COUNT = 16_384
_TRANSCODING_RETRY_SECONDS = 600.0  # The entries may have been evicted since.

T = TypeVar("T")
RequestIndex = Callable[[StorageRoot, FileRecord], Awaitable[None]]
_EntryByRun = dict[BlockRun, Buffer]
_PrefetchKey = tuple[str, int, str]  # (job ID, chunk index, replica)

logger = logging.getLogger(__name__)


def _get_prefetch_key(job: Job, chunk: Chunk) -> _PrefetchKey:
    return job.id, chunk.index, chunk.file.replicas[0]


def _is_path(location: FileLocation | None) -> bool:
    return location is not None and not is_url(location.location)


def _compute_index_key(replica: Replica) -> str:
    """Each job opens a path or URL itself, which checks that the file is still accessible and unchanged."""
    return compute_key(replica.file, None) + (replica.opening.job_id if isinstance(replica, LocatedReplica) else "")


async def _read_missing_runs(replica: Replica, runs: list[BlockRun], entry_by_run: _EntryByRun) -> _EntryByRun:
    missing_runs = [run for run in runs if run not in entry_by_run]
    return dict(zip(missing_runs, await replica.read_runs(missing_runs), strict=True)) if missing_runs else {}


class ReadService:
    """An executor names only a chunk of its packet, so it gets cached columns only of files that its query reads."""

    def __init__(
        self,
        roots: Mapping[str, StorageRoot],
        network: Network | None,
        fetch_artifacts: FetchArtifacts,
        slot_count: int,
        cache: ColumnCache | None,
        request_index: RequestIndex | None = None,
    ) -> None:
        self.predictor = ColumnPredictor()
        self.idle_queue = IdleQueue(slot_count)
        self._roots = roots
        self._network = network
        self._request_index = request_index
        self._fetch_artifacts = fetch_artifacts
        self._cache = cache or ColumnCache(slot_count)
        self._readers = ReaderPool(slot_count)
        self._max_prefetch_count = MAX_PREFETCHES_PER_SLOT * slot_count
        self._prefetches: dict[_PrefetchKey, asyncio.Task[LivehistError | None]] = {}
        self._prefetched_names: LRUCache[_PrefetchKey, frozenset[str]] = LRUCache(_REMEMBERED_PREFETCH_COUNT)
        self._scheduled_transcodings: TTLCache[tuple[str, int], None] = TTLCache(
            _REMEMBERED_TRANSCODING_COUNT, _TRANSCODING_RETRY_SECONDS
        )
        self._checked_files: LRUCache[tuple[str, str], None] = LRUCache(_REMEMBERED_PREFETCH_COUNT)  # (job ID, key)
        self._index_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    def start(self) -> None:
        if self._cache.is_persistent or any(is_url(root.location) for root in self._roots.values()):
            self._readers.start_fork_server()

    async def close(self) -> None:
        await asyncio.gather(*(task for task in self._prefetches.values() if task.cancel()), return_exceptions=True)
        await self.idle_queue.close()
        self._readers.close()

    def locate_file(self, chunk: Chunk, servers: Mapping[str, str]) -> FileLocation | None:
        """Return the path or URL of the chunk's first replica, or None if one of `servers` serves it."""
        replica = chunk.file.replicas[0]
        if (root := self._roots.get(replica)) is not None:
            location = join_location(root.location, chunk.file.name)
            has_cached_runs = self._cache.touch_entry(compute_marker_key(chunk))
            return FileLocation(location, root.index_directory, self._cache.is_persistent, has_cached_runs)
        if is_url(replica):
            return FileLocation(replica, None)
        if replica not in servers:
            raise ReadError("no node serves this storage root")
        return None

    async def prefetch_chunk(self, job: Job, chunk: Chunk, servers: Mapping[str, str]) -> None:
        with suppress(LivehistError):  # The chunk reports it when it runs.
            location = self.locate_file(chunk, servers)
            while not self._start_prefetch(job, chunk, location, servers):
                await asyncio.wait(self._prefetches.values(), return_when=asyncio.FIRST_COMPLETED)
            if task := self._prefetches.get(_get_prefetch_key(job, chunk)):
                await asyncio.wait([task])

    def prefetch_packet(self, packet: RunPacket, servers: Mapping[str, str], first_position: int = 0) -> None:
        """Prefetch the next chunks, and the first of the following file, which takes the most round trips."""
        chunks, positions = packet.chunks, range(first_position, len(packet.chunks))
        file_starts = (item for item in positions[PREFETCH_DEPTH:] if chunks[item].file != chunks[item - 1].file)
        for position in (*positions[:PREFETCH_DEPTH], *itertools.islice(file_starts, 1)):
            self._start_prefetch(packet.job, chunks[position], packet.locations[position], servers)

    async def serve_read(self, packet: RunPacket, servers: Mapping[str, str], request: ReadRemote) -> list[Buffer]:
        job, chunk = packet.job, packet.get_chunk(request.position)
        replica = self._get_replica(job, chunk, packet.locations[request.position], servers)
        if request.ranges is not None:
            check_request_size(request.ranges)
            return [await replica.read_ranges(request.ranges)]
        if request.runs is not None:
            check_request_size(list_ranges(request.runs.runs))
            self.predictor.record_names(job, request.runs.predicted_names)
        self.prefetch_packet(packet, servers, request.position + 1)
        if prefetch := self._prefetches.get(_get_prefetch_key(job, chunk)):
            try:
                await asyncio.wait([prefetch])
            finally:
                prefetch.cancel()  # If it hangs, it ends with the executor that has waited for it.
            if not prefetch.cancelled() and (error := prefetch.result()):
                raise error
        if request.runs is not None:
            return await self._serve_runs(replica, request.runs)
        return [(await self._load_index(replica, self._predict_columns(job, chunk)))[0]]

    def schedule_transcoding(
        self, packet: RunPacket, servers: Mapping[str, str], names: frozenset[str], usage: Usage
    ) -> None:
        """Queue the branches `names` of the finished chunks for transcoding, unless a hit could not be faster."""
        cpu_seconds = usage.cpu_seconds - usage.startup_seconds
        if not (self._cache.is_persistent and names) or cpu_seconds < usage.chunk_count * MIN_SPEEDUP * REQUEST_SECONDS:
            return
        for chunk, location in zip(packet.chunks[: usage.chunk_count], packet.locations, strict=False):
            if (key := (compute_marker_key(chunk), hash(names))) not in self._scheduled_transcodings:
                replica = self._get_replica(packet.job, chunk, location, servers)
                is_local = _is_path(location)
                if self.idle_queue.add_task(functools.partial(self._transcode_chunk, replica, chunk, names, is_local)):
                    self._scheduled_transcodings[key] = None

    async def _transcode_chunk(self, replica: Replica, chunk: Chunk, names: frozenset[str], is_local: bool) -> None:
        """Cache the runs in the form that is faster to decode. Nothing is read over the network for this."""
        prediction = ColumnPrediction(names, chunk.start, chunk.stop)
        encoded = (await replica.read_index(prediction))[0] if is_local else await self._load_cached_index(replica)
        index = decode_record(encoded or b"", FileIndex)
        if index is None or index.is_lzma or index.metadata_stream is not None:  # Parquet has no ROOT frames.
            return
        for runs in batch_cacheable_runs(plan_prediction(index, prediction, SharedSpans())):
            entry_by_run = await self._load_cached_runs(replica, runs)
            if is_local:
                entry_by_run |= await _read_missing_runs(replica, runs, entry_by_run)
            entry_by_run |= await self._transcode_runs(replica, entry_by_run, requires_speedup=True)
            if is_local and any(itertools.starmap(is_transcoded, entry_by_run.items())):
                self._cache.save_entries({compute_marker_key(chunk): b""})

    def _get_replica(
        self, job: Job, chunk: Chunk, location: FileLocation | None, servers: Mapping[str, str]
    ) -> Replica:
        cached_file = chunk.file
        if not _is_path(location) and awaits_hashing(chunk.file.revisions):
            # A server's stamp can survive an edit, so only this job may reuse the runs that have no checksums.
            cached_file = replace(chunk.file, revisions=(*chunk.file.revisions, job.id.encode()))
        if location is not None:
            request_index = None
            if self._request_index and (root := self._roots.get(chunk.file.replicas[0])):
                request_index = functools.partial(self._request_index, root, chunk.file)
            return LocatedReplica(
                OpenFile(job.id, location, chunk.file), self._readers, self._fetch_artifacts, request_index, cached_file
            )
        assert self._network is not None
        return ServedReplica(job.id, chunk.file, self._network, servers[chunk.file.replicas[0]], cached_file)

    def _start_prefetch(
        self, job: Job, chunk: Chunk, location: FileLocation | None, servers: Mapping[str, str]
    ) -> bool:
        """Return False if the chunk needs a prefetch but too many are running."""
        key = _get_prefetch_key(job, chunk)
        if key in self._prefetches or _is_path(location):
            return True
        prediction = self._predict_columns(job, chunk)
        if key in self._prefetched_names and prediction.names <= self._prefetched_names[key]:
            return True
        if len(self._prefetches) >= self._max_prefetch_count:
            return False
        replica = self._get_replica(job, chunk, location, servers)
        self._prefetches[key] = asyncio.create_task(self._prefetch_runs(key, replica, prediction))
        self._prefetches[key].add_done_callback(lambda _: self._prefetches.pop(key))
        return True

    def _predict_columns(self, job: Job, chunk: Chunk) -> ColumnPrediction:
        return ColumnPrediction(self.predictor.predict_names(job), chunk.start, chunk.stop)

    async def _prefetch_runs(
        self, key: _PrefetchKey, replica: Replica, prediction: ColumnPrediction
    ) -> LivehistError | None:
        """Return any error, for a read that has waited for it. Nothing is transcoded, as it may never be used."""
        try:
            index, has_runs = await self._load_index(replica, prediction)
            runs = [] if has_runs else plan_prefetch(decode_record(index, FileIndex), prediction)
            await self._fetch_runs(
                replica, [run for run in runs if compute_key(replica.cached_file, run) not in self._cache]
            )
        except LivehistError as error:
            return error
        except Exception:  # The index of a URL comes from an untrusted process.
            logger.exception("cannot prefetch %s", replica.file.name)
        self._prefetched_names[key] = prediction.names
        return None

    async def _load_index(self, replica: Replica, prediction: ColumnPrediction) -> tuple[Buffer, bool]:
        """Return the encoded index, and whether the predicted runs arrived with it."""
        key = _compute_index_key(replica)
        async with self._index_locks.setdefault(key, asyncio.Lock()):
            if (index := await self._load_cached_index(replica)) is not None:
                if isinstance(replica, ServedReplica) and (replica.job_id, key) not in self._checked_files:
                    await replica.read_ranges([])  # Raises if the file is changed, deleted or no longer readable.
                    self._checked_files[replica.job_id, key] = None
                return index, False
            index, *entries = await replica.read_index(prediction)
            runs = plan_prefetch(decode_record(index, FileIndex), prediction) if entries else []
            for run, entry in zip(runs, entries, strict=True):
                if compute_key(replica.cached_file, run) not in self._cache:  # The cached one may be transcoded.
                    self._cache.save_runs(replica.cached_file, [run], [entry])
            if isinstance(replica, LocatedReplica):
                self._cache.keep_in_memory(key, index)
            elif index:
                self._cache.save_entries({key: index})
                self._checked_files[replica.job_id, key] = None
            return index, bool(entries)

    async def _serve_runs(self, replica: Replica, request: RunRequest) -> list[Buffer]:
        """A corrupt run is served as it was read, so that the executor reports it with the name of its branch."""
        entry_by_run = await self._load_cached_runs(replica, request.runs)
        if request.is_lzma and self._cache.is_persistent:  # Transcoding adds little to so slow a decompression.
            entry_by_run |= await _read_missing_runs(replica, request.runs, entry_by_run)
            entry_by_run |= await self._transcode_runs(replica, entry_by_run, requires_speedup=False)
        elif not request.omits_misses:
            entry_by_run |= await self._fetch_runs(replica, [run for run in request.runs if run not in entry_by_run])
        return [entry_by_run.get(run, b"") for run in request.runs]

    async def _transcode_runs(self, replica: Replica, entry_by_run: _EntryByRun, requires_speedup: bool) -> _EntryByRun:
        """Return replacements for the entries that are not transcoded. Those made from equal blocks are reused."""
        stored = {run: entry for run, entry in entry_by_run.items() if not is_transcoded(run, entry)}
        run_by_hashed_run = {run.add_checksums(entry): run for run, entry in stored.items()}
        cached = await self._load_cached_runs(replica, list(run_by_hashed_run))
        transcoded = {run: entry for run, entry in cached.items() if is_transcoded(run, entry)}
        if runs := [run for run in run_by_hashed_run if run not in transcoded]:
            payload = [stored[run_by_hashed_run[run]] for run in runs]
            if entries := await self._readers.call_reader(TranscodeRuns(runs, requires_speedup), payload):
                transcoded |= self._cache.save_runs(replica.cached_file, runs, entries)
        return {run_by_hashed_run[run]: entry for run, entry in transcoded.items()}

    async def _load_cached_index(self, replica: Replica) -> Buffer | None:
        key = _compute_index_key(replica)
        return await self._call_cache([key], lambda: self._cache.load_entry(key))

    async def _load_cached_runs(self, replica: Replica, runs: list[BlockRun]) -> _EntryByRun:
        return await self._call_cache(
            (compute_key(replica.cached_file, run) for run in runs),
            lambda: {
                run: entry for run in runs if (entry := self._cache.load_run(replica.cached_file, run)) is not None
            },
        )

    async def _call_cache(self, keys: Iterable[str], load: Callable[[], T]) -> T:
        """Call `load`, in a thread if the entry of one of `keys` is only on disk."""
        if any(self._cache.memory.get(key) is None and key in self._cache for key in keys):
            return await asyncio.to_thread(load)
        return load()

    async def _fetch_runs(self, replica: Replica, runs: list[BlockRun]) -> dict[BlockRun, Buffer]:
        return self._cache.save_runs(replica.cached_file, runs, await replica.read_runs(runs)) if runs else {}
