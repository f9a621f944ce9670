"""Which chunks of a job can be read, and where. This decides the missing ranges (P4)."""

import functools
import itertools
import math
import operator
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.environment.profile import explain_unmatched_query
from livehist.master.failed_chunks import ChunksByReplicaAndSite, FailedChunks
from livehist.master.topology import Locations, Topology, sum_slots_by_profile
from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.failures import explain_missing_chunk
from livehist.model.files import FileRecord, is_url
from livehist.model.queries import ChunkFailure, FailureKind
from livehist.model.subchunks import Division
from livehist.model.urls import strip_credentials

MAX_REASON_COUNT = 1000
MAX_REASON_LENGTH = 1000
MAX_EXPLAINED_CHUNKS = 20_000  # The others get a general reason.
REPLICAS_PER_LOCATED_CHUNK = 4  # Locating one chunk by itself costs as much as this many replicas do among all.


class Availability:
    """The readers of a replica are the sites that store it, or all sites if none of those can run the job or the chunk
    has friends.

    A replica has failed for a chunk once it has failed at all of its readers. After `update_readable_chunks`:

    - `local_by_site`: the chunks that a site's workers can read without leaving the site;
    - `excluded_by_site`: the `readable` chunks that a site must not get, because they have failed there;
    - `blocked`: those with no reachable replica that has never failed.
    """

    def __init__(self, plan: ChunkPlan, profile: str = "") -> None:
        self.profile_error = ""  # Set while workers are attached, but none matches the numeric `profile`.
        self._profile = profile
        self.local_by_site: dict[str, BitMap] = {}
        self.excluded_by_site: dict[str, BitMap] = {}
        self.readable = BitMap()
        self.blocked = BitMap()
        self.failures = FailedChunks()
        self.blocked_since = math.inf
        self.unstartable_sites: set[str] = set()  # Each has failed to start the job since its last finished packet.
        self._plan = plan
        self._urls = set(filter(is_url, plan.chunks_by_replica))
        self._failed_chunks = BitMap()
        self._chunks_with_friends = BitMap()  # Failed ones. The cause may be one site's link to a friend.
        self._unfinished_count = self._worker_count = 0
        self.usable_by_replica = plan.chunks_by_replica  # Without failed ones, and slow ones that have a faster one.
        self._slow_roots_by_site: dict[str, list[str]] = {}
        self._has_retried_sites = False
        self._messages: dict[int, str] = {}
        self._topology_version: int | None = None
        self._reachable_replicas: set[str] = set()
        self._final_retry: tuple[float, int] | None = None  # `blocked_since` and the unsaved chunk count at its start.

    def set_divided_plan(self, plan: ChunkPlan, division: Division) -> None:
        """The subchunks start without failures."""
        self._plan, self._topology_version = plan, None
        self.blocked = self.blocked - division.divided
        self.readable = self.readable - division.divided

    def record_failure(
        self, failure: ChunkFailure, site: Child, remaining: BitMap, now: float, attempt_seconds: float = 0.0
    ) -> None:
        index = failure.chunk_index
        if index in self._messages or len(self._messages) < MAX_EXPLAINED_CHUNKS:
            self._messages[index] = explain_missing_chunk(failure)[:MAX_REASON_LENGTH]
        self._failed_chunks.add(index)
        self._topology_version = None
        if failure.kind is FailureKind.SKIPPED:
            self.failures.skip_chunks(BitMap([index]))
        elif failure.kind is not FailureKind.READ:
            self.failures.record_crash(failure, site, len(self.local_by_site), self._worker_count, now)
        else:
            is_new = index not in self.failures.unreadable[failure.replica][site.name]
            if is_new and self._plan.build_chunks(BitMap([index]))[0].file.friends:
                self._chunks_with_friends.add(index)
            self.failures.record_read_failure(failure, site, attempt_seconds, self._is_in_final_retry(remaining), now)

    def record_progress(self, unfinished_count: int, remaining: BitMap, now: float) -> None:
        """Restart the timeout of failed reads if a chunk has finished, since their storage may have recovered."""
        has_progress = unfinished_count < self._unfinished_count
        if has_progress and self.failures.unreadable and remaining.intersect(self._failed_chunks):
            self.blocked_since = now
        self._unfinished_count = unfinished_count

    def clear_exclusions(self, chunks: BitMap, now: float) -> None:
        if chunks.intersect(self._failed_chunks) and self.failures.clear_exclusions(chunks, now):
            self._topology_version = None

    def set_slow_roots(self, site: str, roots: list[str]) -> None:
        """`site` is empty for the roots that are slow in every job."""
        if roots != self._slow_roots_by_site.get(site, []):
            self._slow_roots_by_site[site] = roots
            self._topology_version = None

    def set_startable(self, site: str, is_startable: bool) -> None:
        """A site that cannot start the job's code is no reader."""
        if is_startable == (site in self.unstartable_sites):
            self.unstartable_sites ^= {site}
            self._topology_version = None

    def update_readable_chunks(self, topology: Topology, remaining: BitMap, now: float) -> None:
        if self.failures.is_retry_due(remaining, self.blocked, now) and not self._is_in_final_retry(remaining):
            self.failures.start_retry(self.blocked, now)
            self._topology_version = None
        self._worker_count = topology.count_workers()
        if topology.version == self._topology_version:
            return
        roots, self._topology_version = topology.list_changed_roots(self._topology_version), topology.version
        if roots is not None and self._plan.chunks_by_replica.keys().isdisjoint(roots):
            return
        chunks, chunks_by_replica = self._select_changed_chunks(roots)
        previous_replicas = self._reachable_replicas.intersection(chunks_by_replica)
        if roots is None and not (self._failed_chunks or self.failures.abandoned or self._slow_roots_by_site):
            blocked = (self.blocked | chunks) - self._locate_like_other_jobs(topology)
        else:
            blocked = (self.blocked | chunks) - self._locate_chunks(topology.sites, chunks, chunks_by_replica)
        affected = blocked - self.blocked
        for replica in previous_replicas - self._reachable_replicas:
            affected |= blocked & chunks_by_replica[replica]
        if affected.intersect(remaining):
            self.blocked_since = now
        self.blocked = blocked
        if any(map(blocked.intersect, self.failures.iter_exclusions())):
            self.failures.schedule_retry(now)

    def confirm_missing(self, remaining: BitMap, timeout: float, now: float) -> bool:
        """Return whether the blocked chunks `remaining` have failed on every reachable replica after `timeout`.

        That final retry starts again if it saves a chunk, since a storage root may just have recovered.
        """
        if now - self.blocked_since < timeout:
            return False
        if self.unstartable_sites and (self._urls or self._chunks_with_friends) and not self._has_retried_sites:
            # One of them may have recovered, and be the only site that reaches the file.
            self.unstartable_sites, self._has_retried_sites, self._topology_version = set(), True, None
            return False
        if self._is_in_final_retry(remaining):
            return not remaining.intersect(self.readable)
        self._final_retry, self._topology_version = (self.blocked_since, len(remaining)), None
        self.failures.start_retry(self.blocked, now, is_final=True)
        return False

    def select_unrestricted_chunks(self, chunks: BitMap) -> BitMap:
        """Return those of `chunks` that `list_usable_chunks` leaves all their replicas, as no read has failed."""
        slow_roots = itertools.chain(*self._slow_roots_by_site.values())
        return chunks.difference(self._failed_chunks, *filter(None, map(self._plan.chunks_by_replica.get, slow_roots)))

    def list_usable_chunks(self, indexes: Sequence[int], site: str) -> list[Chunk]:
        """Return the chunks for a grant to `site`: without cluster boundaries, and without failed and slow replicas."""
        return [
            replace(
                chunk,
                file=_trim_file(chunk.file, self._select_replicas(chunk, site)),
                has_failed_slowly=chunk.index in self.failures.slow,
            )
            for chunk in self._plan.build_chunks(BitMap(indexes))
        ]

    def explain_missing(self, chunks: BitMap) -> dict[str, BitMap]:
        chunks_by_reason: defaultdict[str, BitMap] = defaultdict(BitMap)
        unreachable = chunks - self._failed_chunks
        reasons = [(index, message) for index, message in self._messages.items() if index in chunks]
        if unreachable and self.local_by_site:
            explained = self._plan.build_chunks(unreachable[:MAX_EXPLAINED_CHUNKS])
            reasons += [(chunk.index, _explain_unreachable(chunk.file.replicas)) for chunk in explained]
        for index, reason in sorted(reasons):
            if reason in chunks_by_reason or len(chunks_by_reason) < MAX_REASON_COUNT:
                chunks_by_reason[reason].add(index)
        others = chunks.difference(BitMap(), *chunks_by_reason.values())
        chunks_by_reason["every attempt failed"] |= others - unreachable
        general_reason = self.profile_error or f"no {'replica' if self.local_by_site else 'worker'} is reachable"
        chunks_by_reason[general_reason] |= others & unreachable
        return {reason: group for reason, group in chunks_by_reason.items() if group}

    def _select_replicas(self, chunk: Chunk, site: str) -> tuple[str, ...]:
        if len(chunk.file.replicas) == 1:
            return chunk.file.replicas
        return tuple(
            replica
            for replica in chunk.file.replicas
            if chunk.index in self.usable_by_replica[replica]
            if replica not in self.failures.excluded or chunk.index not in self.failures.excluded[replica][site]
        )

    def _is_in_final_retry(self, remaining: BitMap) -> bool:
        return self._final_retry == (self.blocked_since, len(remaining))

    def _select_changed_chunks(self, roots: list[str] | None) -> tuple[BitMap, dict[str, BitMap]]:
        """Return the chunks on `roots`, in total and by each of their replicas, or all chunks if that is cheaper."""
        all_by_replica = self._plan.chunks_by_replica
        chunks = BitMap().union(*(all_by_replica[root] for root in roots or () if root in all_by_replica))
        if roots is None or REPLICAS_PER_LOCATED_CHUNK * len(chunks) > len(all_by_replica):
            return self._plan.all_chunks, all_by_replica
        replicas = {replica for chunk in self._plan.build_chunks(chunks) for replica in chunk.file.replicas}
        return chunks, {replica: all_by_replica[replica] & chunks for replica in replicas}

    def _locate_like_other_jobs(self, topology: Topology) -> BitMap:
        """Like `_locate_chunks` for all chunks of a job without failures. Its result serves every job of the plan."""
        plan, entry = self._plan, topology.locations.get(self._plan)
        if entry is None or entry[:2] != (topology.version, self._profile):
            readable = self._locate_chunks(topology.sites, plan.all_chunks, plan.chunks_by_replica)
            replicas = frozenset(self._reachable_replicas)
            locations = Locations(readable, dict(self.local_by_site), replicas, self.profile_error)
            topology.locations[plan] = topology.version, self._profile, locations
            return readable
        self.readable, local_by_site, replicas, self.profile_error = entry[2]
        self.local_by_site, self.excluded_by_site = dict(local_by_site), {name: BitMap() for name in local_by_site}
        self._reachable_replicas, self.usable_by_replica = set(replicas), dict(plan.chunks_by_replica)
        return self.readable

    def _locate_chunks(
        self, sites: Mapping[str, Child], chunks: BitMap, chunks_by_replica: dict[str, BitMap]
    ) -> BitMap:
        """Recompute where `chunks` can be read, and return those that have a reachable replica with no failure."""
        replicas = chunks_by_replica.keys()
        urls = replicas & self._urls
        replicas_by_site = {
            name: (replicas & site.capacity.servers_by_root.keys()) | urls for name, site in sites.items()
        }
        working_sites = [name for name, site in sites.items() if site.capacity.count_slots(self._profile)]
        self.profile_error = explain_unmatched_query(sum_slots_by_profile(sites.values()), self._profile)
        readers = [name for name in working_sites if name not in self.unstartable_sites] or working_sites
        replicas_by_reader = {name: replicas_by_site[name] for name in readers}
        reachable = set[str]().union(*replicas_by_site.values() if working_sites else ())
        self._reachable_replicas.difference_update(replicas)
        self._reachable_replicas |= reachable
        excluded = self.failures.excluded
        usable = _subtract_chunks(chunks_by_replica, self._intersect_readers(excluded, replicas_by_reader))
        healthy = readable = self._unite_chunks(usable, reachable)
        if failed := self._intersect_readers(self.failures.unreadable, replicas_by_reader):
            healthy = self._unite_chunks(_subtract_chunks(usable, failed), reachable)
        slow_roots = reachable.intersection(itertools.chain(*self._slow_roots_by_site.values()))
        fast = self._unite_chunks(usable, reachable - slow_roots if slow_roots else ())
        usable = _subtract_chunks(usable, dict.fromkeys(slow_roots, fast))
        local_by_site, excluded_by_site = {}, {}
        for name in working_sites:
            exclusions = {replica: by_site[name] for replica, by_site in excluded.items() if by_site[name]}
            usable_at_site = _subtract_chunks(usable, exclusions)
            local_by_site[name] = self._unite_chunks(usable_at_site, replicas_by_site[name])
            excluded_by_site[name] = readable - (
                self._unite_chunks(usable_at_site, reachable) if exclusions else readable
            )
        self.readable = (self.readable - chunks) | readable
        if chunks is self._plan.all_chunks:
            self.usable_by_replica, self.local_by_site, self.excluded_by_site = usable, local_by_site, excluded_by_site
        else:
            _replace_chunks(self.usable_by_replica, chunks, usable)
            _replace_chunks(self.local_by_site, chunks, local_by_site)
            _replace_chunks(self.excluded_by_site, chunks, excluded_by_site)
        self._exclude_crashed_chunks(readers)
        return healthy

    def _intersect_readers(
        self, chunks: ChunksByReplicaAndSite, replicas_by_site: dict[str, set[str]]
    ) -> dict[str, BitMap]:
        """Return, by replica, the chunks that `chunks` has for all readers of that replica."""
        shared = {}
        for replica, chunks_by_site in chunks.items() if replicas_by_site else ():
            local_sites = [name for name, replicas in replicas_by_site.items() if replica in replicas]
            at_local_sites, at_all_sites = (
                functools.reduce(operator.and_, map(chunks_by_site.__getitem__, names))
                for names in (local_sites or replicas_by_site, replicas_by_site)
            )
            shared[replica] = (at_local_sites - self._chunks_with_friends) | at_all_sites
        return shared

    def _exclude_crashed_chunks(self, readers: list[str]) -> None:
        """Exclude each chunk from the sites at which it has crashed, unless no other reader can take it."""
        if self.failures.crashed_by_site:
            avoided = (self.excluded_by_site[name] | self.failures.crashed_by_site[name] for name in readers)
            avoided_everywhere = self.readable.intersection(self.readable, *avoided)
            for name in readers:
                self.excluded_by_site[name] |= self.failures.crashed_by_site[name] - avoided_everywhere
                self.local_by_site[name] -= self.excluded_by_site[name]

    def _unite_chunks(self, chunks_by_replica: Mapping[str, BitMap], replicas: Iterable[str]) -> BitMap:
        return BitMap().union(*map(chunks_by_replica.__getitem__, replicas)) - self.failures.abandoned


@functools.lru_cache(MAX_REASON_COUNT)
def _explain_unreachable(replicas: tuple[str, ...]) -> str:
    return f"no replica is reachable ({', '.join(map(strip_credentials, replicas))})"[:MAX_REASON_LENGTH]


def _trim_file(file: FileRecord, replicas: tuple[str, ...]) -> FileRecord:
    """Workers take the cluster boundaries from the file's index."""
    friends = tuple(replace(part, file=_trim_file(part.file, part.file.replicas)) for part in file.friends)
    return replace(file, cluster_boundaries=(), replicas=replicas, friends=friends)


def _subtract_chunks(chunks_by_replica: dict[str, BitMap], removed: Mapping[str, BitMap]) -> dict[str, BitMap]:
    shared = chunks_by_replica.keys() & removed.keys()
    return chunks_by_replica | {replica: chunks_by_replica[replica] - removed[replica] for replica in shared}


def _replace_chunks(bitmaps: dict[str, BitMap], chunks: BitMap, replacements: Mapping[str, BitMap]) -> None:
    for key, replacement in replacements.items():
        bitmaps[key] = (bitmaps[key] - chunks) | replacement
