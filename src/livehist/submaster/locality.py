"""Which chunks a worker should read, and from which replica."""

import bisect
from collections import Counter
from collections.abc import Collection, Iterable, Iterator

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.model.chunks import Chunk
from livehist.model.control_messages import Assignment, Capacity
from livehist.model.files import is_url
from livehist.submaster.site_job import SiteJob

MAX_READERS_PER_SERVER = 6
MIN_STEAL_WAIT_SECONDS = 0.3
FLUSH_BYTES_PER_SECOND = 40e6
STEAL_SAMPLE_COUNT = 3
SAMPLE_STRIDE = 7919
UNPLACED = ""  # Stands for URLs and other sites where a storage root is expected.


class Locality:
    """The storage roots of a site's workers, and the number of packets that read from each worker remotely.

    `own_capacity` has the roots of the sub-master. It serves one if no worker does, as when all are from other sites.
    """

    def __init__(self, own_capacity: Capacity) -> None:
        self.workers_by_root: dict[str, dict[str, Child]] = {}  # Each is sorted by name, as is `_workers`.
        self._workers: dict[str, Child] = {}
        self._own_capacity = own_capacity
        self._reader_counts: Counter[str] = Counter()
        self._sample_position = 0

    def add_worker(self, worker: Child) -> None:
        if worker.slot_count:  # A worker that is being removed has an empty capacity.
            self._workers = _insert_sorted(self._workers, worker)
        for root in worker.capacity.servers_by_root:
            self.workers_by_root[root] = _insert_sorted(self.workers_by_root.get(root, {}), worker)

    def remove_worker(self, worker: Child) -> None:
        self._workers.pop(worker.name, None)
        for root in worker.capacity.servers_by_root:
            del self.workers_by_root[root][worker.name]
            if not self.workers_by_root[root]:
                del self.workers_by_root[root]

    def add_readers(self, assignment: Assignment, count: int) -> None:
        for address in assignment.servers.values():
            self._reader_counts[address] += count

    def find_unreadable_chunks(self, job: SiteJob) -> BitMap:
        roots = filter(job.chunks_by_root.__contains__, (*self.workers_by_root, *self._own_capacity.servers_by_root))
        return job.ledger.owned - job.unplaced.union(*map(job.chunks_by_root.__getitem__, roots))

    def select_local_chunks(self, job: SiteJob, worker: Child, now: float) -> BitMap:
        """Return the pending chunks of the first source that `worker` reads without another worker's help.

        Those of other sites come first, because the master grants the next ones only when they have finished.
        """
        if job.cross_site and (pending := job.cross_site & job.ledger.pending):
            return pending
        roots = filter(job.chunks_by_root.__contains__, self._list_local_roots(worker))
        for root, chunks in [*((root, job.chunks_by_root[root]) for root in roots), (UNPLACED, job.unplaced)]:
            if pending := chunks & job.ledger.pending:
                job.issued_at_by_root[root] = now
                return self._select_affine_chunks(job, worker, root, pending) or pending
        return BitMap()

    def select_served_chunks(self, job: SiteJob, count: int) -> BitMap:
        """Return about `count` pending chunks from the disks of a few other workers."""
        chunks = BitMap()
        for root, _ in self._sample_roots(job):
            chunks |= job.chunks_by_root[root] & job.ledger.pending
            if len(chunks) >= count:
                break
        return chunks

    def select_stolen_chunks(self, job: SiteJob, worker: Child, now: float) -> BitMap:
        """Return up to half of the pending chunks on another worker's disk, if they would wait there for long."""
        pending = job.ledger.pending
        min_wait_seconds = MIN_STEAL_WAIT_SECONDS + (job.times.estimate_seconds(worker.name) or 0.0) / 2
        holder = job.ledger.holders.get(worker.name)
        if holder is None or not holder.reported.ready_bytes:
            min_wait_seconds += job.partial_bytes / FLUSH_BYTES_PER_SECOND
        for root, server in self._sample_roots(job):
            chunks = job.chunks_by_root[root] & pending
            slot_count = server.slot_count * len(self.workers_by_root[root])
            backlog_seconds = len(chunks) * (job.times.estimate_seconds(server.name) or 0.0) / slot_count
            idle_seconds = now - job.issued_at_by_root.setdefault(root, now)
            if max(backlog_seconds, idle_seconds) > min_wait_seconds:
                return chunks[len(chunks) // 2 :]
        return BitMap()

    def build_assignment(
        self, job: SiteJob, worker: Child, indexes: Iterable[int], avoided_replicas: Collection[str] = ()
    ) -> Assignment | None:
        """Narrow each chunk to one replica. Return None if `worker` cannot read one of the chunks now."""
        assignment = Assignment([])
        for index in indexes:
            chunk = job.chunks[index]
            if len(replicas := chunk.file.replicas) == 1 and replicas[0] in worker.capacity.servers_by_root:
                assignment.chunks.append(chunk)
                continue
            replica = self._select_replica(job, worker, chunk, avoided_replicas, assignment)
            if replica is None:
                return None
            if len(replicas) > 1:
                chunk = chunk.restrict_replicas((replica,))
            assignment.chunks.append(chunk)
        return assignment

    def _select_affine_chunks(self, job: SiteJob, worker: Child, root: str, pending: BitMap) -> BitMap:
        """Each reader of a shared root prefers one range of indexes, so that a rerun finds its files in its caches."""
        names = list(self._workers if root == UNPLACED else self.workers_by_root.get(root, ()))
        if len(names) < 2:
            return pending
        rank = bisect.bisect_left(names, worker.name)
        start, stop = (job.spec.chunk_count * boundary // len(names) for boundary in (rank, rank + 1))
        return pending & BitMap(range(start, stop))

    def _sample_roots(self, job: SiteJob) -> Iterator[tuple[str, Child]]:
        """Sampling pending chunks finds the fullest disks most often, at a cost that does not grow with the site."""
        pending = job.ledger.pending
        for _ in range(min(STEAL_SAMPLE_COUNT, len(pending))):
            self._sample_position += SAMPLE_STRIDE
            for root in job.chunks[pending[self._sample_position % len(pending)]].file.replicas:
                if server := self._select_server(root):
                    yield root, server

    def _select_replica(
        self, job: SiteJob, worker: Child, chunk: Chunk, avoided: Collection[str], assignment: Assignment
    ) -> str | None:
        """Return the nearest replica, and add its file service to `assignment` if it needs one."""
        own_roots = worker.capacity.servers_by_root
        for replica in sorted(chunk.file.replicas, key=lambda item: (item not in own_roots, item in avoided)):
            if replica in own_roots or replica in assignment.servers or is_url(replica):
                return replica
            if chunk.index in job.unplaced and replica in job.remote_servers:
                assignment.servers[replica] = job.remote_servers[replica]
                assignment.is_cross_site = True
                return replica
            if server := self._select_server(replica):
                assignment.servers[replica] = server.report.address
                assignment.is_cross_site |= server.capacity.site != worker.capacity.site
                return replica
            if self._is_served_by_submaster(replica):
                assignment.servers[replica] = self._own_capacity.servers_by_root[replica][0]
                assignment.is_cross_site |= self._own_capacity.site != worker.capacity.site
                return replica
        return None

    def _select_server(self, root: str) -> Child | None:
        servers = self.workers_by_root.get(root, {}).values()
        return next(
            (item for item in servers if self._reader_counts[item.report.address] < MAX_READERS_PER_SERVER), None
        )

    def _is_served_by_submaster(self, root: str) -> bool:
        return root in self._own_capacity.servers_by_root and root not in self.workers_by_root

    def _list_local_roots(self, worker: Child) -> list[str]:
        own_roots = filter(self._is_served_by_submaster, self._own_capacity.servers_by_root)
        return [*worker.capacity.servers_by_root, *own_roots]


def _insert_sorted(workers: dict[str, Child], worker: Child) -> dict[str, Child]:
    return dict(sorted((workers | {worker.name: worker}).items()))
