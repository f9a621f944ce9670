"""Serves executors' reads from the column cache, and fills it from replicas on demand or ahead of need."""

import asyncio
import functools
import itertools
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from weakref import WeakValueDictionary

from cachetools import LRUCache

from livehist.errors import LivehistError, ReadError
from livehist.events.column_cache import ColumnCache, compute_key
from livehist.events.index import FileIndex
from livehist.events.index_store import decode_record
from livehist.events.planning import plan_prefetch
from livehist.events.runs import BlockRun, RunRequest, check_request_size, list_ranges, split_content
from livehist.events.sources import join_location
from livehist.events.transcoding import is_transcoded
from livehist.executor.file_reader import OpenFile, TranscodeRuns
from livehist.executor.protocol import FileLocation, ReadRemote, RunPacket
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer
from livehist.model.files import ColumnPrediction, FileRecord, StorageRoot, is_url
from livehist.model.queries import Job
from livehist.transport.interface import Network
from livehist.worker.executors.interface import FetchArtifacts
from livehist.worker.reads.prediction import ColumnPredictor
from livehist.worker.reads.reader_pool import ReaderPool
from livehist.worker.reads.replicas import LocatedReplica, Replica, ServedReplica

PREFETCH_DEPTH = 4  # Chunks after the running one.
MAX_PREFETCHES_PER_SLOT = 6
_REMEMBERED_PREFETCH_COUNT = 4096

RequestIndex = Callable[[StorageRoot, FileRecord], Awaitable[None]]
_PrefetchKey = tuple[str, int, str]  # (job ID, chunk index, replica)

logger = logging.getLogger(__name__)


def _get_prefetch_key(job: Job, chunk: Chunk) -> _PrefetchKey:
    return job.id, chunk.index, chunk.file.replicas[0]


def _is_intact(run: BlockRun, entry: Buffer) -> bool:
    with suppress(ValueError):
        if not is_transcoded(run, entry):
            run.verify_blocks(split_content(entry, run.sizes))
        return True
    return False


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
        self._roots = roots
        self._network = network
        self._request_index = request_index
        self._fetch_artifacts = fetch_artifacts
        self._cache = cache or ColumnCache(slot_count)
        self._readers = ReaderPool(slot_count)
        self._max_prefetch_count = MAX_PREFETCHES_PER_SLOT * slot_count
        self._prefetches: dict[_PrefetchKey, asyncio.Task[LivehistError | None]] = {}
        self._prefetched_names: LRUCache[_PrefetchKey, frozenset[str]] = LRUCache(_REMEMBERED_PREFETCH_COUNT)
        self._index_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    def start(self) -> None:
        if self._cache.is_persistent or any(is_url(root.location) for root in self._roots.values()):
            self._readers.start_fork_server()

    async def close(self) -> None:
        await asyncio.gather(*(task for task in self._prefetches.values() if task.cancel()), return_exceptions=True)
        self._readers.close()

    def locate_file(self, chunk: Chunk, servers: Mapping[str, str]) -> FileLocation | None:
        """Return the path or URL of the chunk's first replica, or None if one of `servers` serves it."""
        replica = chunk.file.replicas[0]
        if (root := self._roots.get(replica)) is not None:
            location = join_location(root.location, chunk.file.name)
            return FileLocation(location, root.index_directory, self._cache.is_persistent)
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

    def _get_replica(
        self, job: Job, chunk: Chunk, location: FileLocation | None, servers: Mapping[str, str]
    ) -> Replica:
        if location is not None:
            request_index = None
            if self._request_index and (root := self._roots.get(chunk.file.replicas[0])):
                request_index = functools.partial(self._request_index, root, chunk.file)
            return LocatedReplica(
                OpenFile(job.id, location, chunk.file), self._readers, self._fetch_artifacts, request_index
            )
        assert self._network is not None
        return ServedReplica(chunk.file, self._network, servers[chunk.file.replicas[0]])

    def _start_prefetch(
        self, job: Job, chunk: Chunk, location: FileLocation | None, servers: Mapping[str, str]
    ) -> bool:
        """Return False if the chunk needs a prefetch but too many are running."""
        key = _get_prefetch_key(job, chunk)
        if key in self._prefetches or (location is not None and not is_url(location.location)):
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
            await self._fetch_runs(replica, [run for run in runs if compute_key(replica.file, run) not in self._cache])
        except LivehistError as error:
            return error
        except Exception:  # The index of a URL comes from an untrusted process.
            logger.exception("cannot prefetch %s", replica.file.name)
        self._prefetched_names[key] = prediction.names
        return None

    async def _load_index(self, replica: Replica, prediction: ColumnPrediction) -> tuple[Buffer, bool]:
        """Return the encoded index, and whether the predicted runs arrived with it.

        Each job opens a path or URL itself, which checks that the file is still accessible and unchanged.
        """
        key = compute_key(replica.file, None) + (replica.opening.job_id if isinstance(replica, LocatedReplica) else "")
        async with self._index_locks.setdefault(key, asyncio.Lock()):
            if (index := (await self._load_entries([key]))[0]) is not None:
                return index, False
            index, *entries = await replica.read_index(prediction)
            if entries:
                self._save_runs(replica, plan_prefetch(decode_record(index, FileIndex), prediction), entries)
            if isinstance(replica, LocatedReplica):
                self._cache.keep_in_memory(key, index)
            elif index:
                self._cache.save_entries({key: index})
            return index, bool(entries)

    async def _serve_runs(self, replica: Replica, request: RunRequest) -> list[Buffer]:
        """A corrupt run is served as it was read, so that the executor reports it with the name of its branch."""
        entries = await self._load_entries([compute_key(replica.file, run) for run in request.runs])
        entry_by_run = {run: entry for run, entry in zip(request.runs, entries, strict=True) if entry is not None}
        missing_runs = [run for run in request.runs if run not in entry_by_run]
        if request.is_lzma and self._cache.is_persistent:
            if missing_runs:
                entry_by_run.update(zip(missing_runs, await replica.read_runs(missing_runs), strict=True))
            if stored := {run: entry for run, entry in entry_by_run.items() if not is_transcoded(run, entry)}:
                transcoded = await self._readers.call_reader(TranscodeRuns(list(stored)), list(stored.values()))
                entry_by_run |= self._save_runs(replica, list(stored), transcoded)
        else:
            entry_by_run |= await self._fetch_runs(replica, missing_runs)
        return [entry_by_run[run] for run in request.runs]

    async def _load_entries(self, keys: Sequence[str]) -> list[Buffer | None]:
        entries = list(map(self._cache.memory.get, keys))
        if any(entry is None and key in self._cache for key, entry in zip(keys, entries, strict=True)):
            return await asyncio.to_thread(lambda: list(map(self._cache.load_entry, keys)))
        return entries

    async def _fetch_runs(self, replica: Replica, runs: list[BlockRun]) -> dict[BlockRun, Buffer]:
        return self._save_runs(replica, runs, await replica.read_runs(runs)) if runs else {}

    def _save_runs(self, replica: Replica, runs: list[BlockRun], entries: list[Buffer]) -> dict[BlockRun, Buffer]:
        entry_by_run = dict(zip(runs, entries, strict=True))
        self._cache.save_entries(
            {compute_key(replica.file, run): entry for run, entry in entry_by_run.items() if _is_intact(run, entry)}
        )
        return entry_by_run
