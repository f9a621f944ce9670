"""The chunks that each worker of a site can read, and the replica from which it reads them."""

import functools
import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.model.chunks import Chunk
from livehist.model.derived import is_derived_root
from livehist.model.files import is_url
from livehist.model.job_directives import Assignment
from livehist.model.members import Member, select_servers
from livehist.scheduling import constants
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.chunk_table import hash_pairs
from livehist.scheduling.congestion import unite_roots
from livehist.submaster.site_job import SiteJob


def _count_supplied_readers(job: SiteJob, slowdown: float) -> int:
    """Return how many readers a worker with `slowdown` can keep busy, and at least `PARTNER_COUNT`."""
    estimate = job.estimator.estimate
    serving_rate = max(slowdown * estimate.transfer_seconds_per_weight, 1e-12)
    return max(constants.PARTNER_COUNT, int(estimate.seconds_per_weight / serving_rate))


class Locality:
    """The `submaster` serves those of its roots that no attached worker does."""

    def __init__(self, submaster: Member) -> None:
        self.workers_by_root: dict[str, dict[str, Child]] = {}
        self.slowdown_by_starved_root: dict[str, float] = {}  # Of the roots that only a starved worker serves.
        self._submaster = submaster
        self._worker_keys: dict[str, int] = {}  # By name, for rendezvous hashing.
        self._key_array: NDArray[np.uint32] | None = None  # The values of `_worker_keys`, and their names.
        self._names: list[str] = []
        self._unannounced_roots: list[str] = []
        self._rankings: dict[str, list[str]] = {}  # By storage root: its first partners, in order.

    def add_worker(self, worker: Child) -> None:
        if worker.slot_count:
            self._worker_keys[worker.name] = zlib.crc32(worker.name.encode())
        for root in worker.capacity.servers_by_root:
            self.workers_by_root.setdefault(root, {})[worker.name] = worker

    def remove_worker(self, worker: Child) -> None:
        self._worker_keys.pop(worker.name, None)
        self._key_array, self._rankings = None, {}
        for root in worker.capacity.servers_by_root:
            del self.workers_by_root[root][worker.name]
            if not self.workers_by_root[root]:
                del self.workers_by_root[root]

    def list_servers(self, root: str) -> list[Member]:
        workers = [worker.member for worker in self.workers_by_root.get(root, {}).values()]
        return select_servers([*workers, self._submaster] if root in self._submaster.roots else workers)

    def list_exclusive_roots(self, worker: Child) -> list[str]:
        return [root for root in worker.capacity.servers_by_root if len(self.workers_by_root[root]) == 1]

    def select_next_source(self) -> tuple[str, list[str]]:
        """Return the address of one worker's storage root, each in turn, and the partners that should connect to it."""
        self._unannounced_roots = self._unannounced_roots or list(self.workers_by_root)
        root = self._unannounced_roots.pop() if self._unannounced_roots else ""
        if len(workers := self.workers_by_root.get(root, {})) != 1 or is_derived_root(root):
            return "", []
        return next(iter(workers.values())).report.address, self._list_partners(root, 2 * constants.PARTNER_COUNT)

    def compute_common_chunks(self, job: SiteJob) -> BitMap:
        """Return the chunks that every worker reads without another worker's help."""
        return (job.unplaced - job.cross_site) | unite_roots(
            job.chunks_by_root, filter(self._is_served_by_submaster, self._submaster.roots)
        )

    def compute_stored_chunks(self, job: SiteJob, worker: Child) -> BitMap:
        return unite_roots(job.chunks_by_root, worker.capacity.servers_by_root)

    def list_holding_workers(self, job: SiteJob, chunks: BitMap) -> list[str]:
        roots = (root for root, stored in job.chunks_by_root.items() if stored.intersect(chunks))
        return [name for root in roots for name in self.workers_by_root.get(root, ())]

    def compute_partner_chunks(self, job: SiteJob, unfinished: BitMap) -> defaultdict[str, BitMap]:
        """Return, by worker, the chunks on the storage roots of which it is a partner, if any is `unfinished`."""
        chunks_by_worker: defaultdict[str, BitMap] = defaultdict(BitMap)
        workers_per_chunk = len(self._worker_keys) / max(1, job.granted_counts.total())
        for root, chunk_count in job.granted_counts.items():
            chunks = job.chunks_by_root.get(root) or job.remote_chunks_by_root[root] & job.cross_site
            if chunks.intersect(unfinished):
                partner_count = max(constants.PARTNER_COUNT, round(2 * chunk_count * workers_per_chunk))
                if slowdown := self.slowdown_by_starved_root.get(root):
                    partner_count = min(partner_count, _count_supplied_readers(job, slowdown))
                for name in self._list_partners(root, min(partner_count, constants.PARTNER_COUNT * chunk_count)):
                    chunks_by_worker[name] |= chunks
        return chunks_by_worker

    def exclude_other_readers(self, job: SiteJob, candidates: Sequence[Candidate]) -> None:
        """Leave the chunks of starved roots to their partners, except those that no partner can take.

        Each further reader costs the starved worker connections, and another transfer of the same bytes.
        """
        if starved := unite_roots(job.chunks_by_root, self.slowdown_by_starved_root):
            partner_chunks = ((starved & item.nearby) - item.excluded for item in candidates if item.is_responsive)
            restricted = BitMap().union(BitMap(), *partner_chunks)
            for candidate in candidates:
                candidate.excluded = candidate.excluded | (restricted - candidate.nearby - candidate.local)

    def compute_readable_chunks(self, job: SiteJob) -> BitMap:
        return (
            self.compute_common_chunks(job)
            | job.cross_site
            | unite_roots(job.chunks_by_root, filter(self.workers_by_root.__contains__, job.chunks_by_root))
        )

    def select_duplicable_chunks(self, job: SiteJob, chunks: BitMap, now: float) -> BitMap:
        """Return those of `chunks` with a responsive replica that is not known to be slow, or is their only one."""
        roots = [
            root
            for root, workers in self.workers_by_root.items()
            if any(worker.is_responsive(now) for worker in workers.values())
        ]
        healthy = unite_roots(job.chunks_by_root, (root for root in roots if root not in job.slow_roots))
        slow = chunks & unite_roots(job.chunks_by_root, job.slow_roots.keys() & roots)
        healthy.update(index for index in slow if len(job.chunks[index].file.replicas) == 1)
        return chunks & (self.compute_common_chunks(job) | job.cross_site | healthy)

    def find_stalled_roots(self, job: SiteJob, overdue_by_worker: dict[str, BitMap]) -> list[str]:
        """Return the roots that delay most of their own workers, and at least two. A slow CPU delays only one."""
        stalled = {name: chunks for name, chunks in overdue_by_worker.items() if chunks}
        roots = []
        for root, workers in self.workers_by_root.items() if stalled else ():
            readers = [name for name, chunks in stalled.items() if chunks.intersect(job.chunks_by_root[root])]
            if len(readers) > len(workers) // 2 + 1 and not workers.keys().isdisjoint(readers):
                roots.append(root)
        return roots

    def compute_relayed_chunks(self, job: SiteJob, indexes: Iterable[int]) -> BitMap:
        """Return those of `indexes` that are to be read through the sub-master, although workers have their root."""
        if not job.chunk_failures.relayed:
            return BitMap()
        roots = self.workers_by_root.keys() & self._submaster.roots
        return job.chunk_failures.relayed & BitMap(indexes) & unite_roots(job.chunks_by_root, roots)

    def build_assignment(self, job: SiteJob, worker: Child, indexes: Iterable[int], is_relayed: bool) -> Assignment:
        """Narrow each chunk to one replica, and omit those that `worker` cannot read."""
        assignment = Assignment([])
        select_replica = self._select_own_replica if is_relayed else functools.partial(self._select_replica, job)
        for chunk in map(job.chunks.__getitem__, indexes):
            if replica := select_replica(worker, chunk, assignment):
                assignment.chunks.append(chunk.restrict_replicas((replica,)) if chunk.file.replicas[1:] else chunk)
                if chunk.file.name in job.cost_factors:
                    assignment.cost_factors[chunk.file.name] = job.cost_factors[chunk.file.name]
        return assignment

    def _list_partners(self, root: str, count: int) -> list[str]:
        servers = self.workers_by_root.get(root, ())
        if root not in self._rankings or len(self._rankings[root]) < min(count, len(self._worker_keys) - len(servers)):
            if self._key_array is None:
                self._names, self._key_array = (
                    list(self._worker_keys),
                    np.fromiter(self._worker_keys.values(), np.uint32),
                )
            indexes = np.argsort(hash_pairs(self._key_array, root), kind="stable")[: 2 * count + len(servers)].tolist()
            self._rankings[root] = [name for index in indexes if (name := self._names[index]) not in servers]
        return self._rankings[root][:count]

    def _select_replica(self, job: SiteJob, worker: Child, chunk: Chunk, assignment: Assignment) -> str | None:
        """Return the nearest replica, and add its file service to `assignment` if it needs one."""
        for replica in chunk.file.replicas:
            if replica in worker.capacity.servers_by_root:
                return replica
        for replica in chunk.file.replicas:
            if replica in assignment.servers or is_url(replica):
                return replica
            if chunk.index in job.unplaced and replica in job.remote_servers:
                assignment.servers[replica] = job.remote_servers[replica]
                assignment.is_cross_site = True
                return replica
            if servers := [
                self.workers_by_root[replica][item.name] for item in self.list_servers(replica) if item.name
            ]:
                server = max(servers, key=lambda item: item.last_received_at)
                assignment.servers[replica] = server.report.address
                assignment.is_cross_site |= server.member.site != worker.member.site
                return replica
            if replica in self._submaster.roots:
                return self._select_own_replica(worker, chunk, assignment)
        return None

    def _select_own_replica(self, worker: Child, chunk: Chunk, assignment: Assignment) -> str:
        replica = next(filter(self._submaster.roots.__contains__, chunk.file.replicas))
        assignment.servers[replica] = self._submaster.address
        assignment.is_cross_site |= self._submaster.site != worker.member.site
        return replica

    def _is_served_by_submaster(self, root: str) -> bool:
        return root in self._submaster.roots and root not in self.workers_by_root
