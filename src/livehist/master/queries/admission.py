"""Decides which queries run and which wait for the leader's memory. See journal/shares-and-reserves.md."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterable

from livehist.errors import InvalidRequestError
from livehist.master.cluster_job import ClusterJob
from livehist.master.queries.shares import compute_free_bytes, is_within_share
from livehist.master.queries.stored_query import StoredQuery
from livehist.model.chunks import ChunkPlan
from livehist.tasks import get_time

MAX_UNFINISHED_QUERIES_PER_USER = 2000
RESULT_COPY_COUNT = 6  # The total, the next total, waiting batches and a view, in multiples of the encoded result.
PLAN_BYTES_PER_CHUNK = 300
MIN_RESULT_BYTES = 512 * 1024
MAX_UNCHECKED_FRACTION = 0.05  # Of the busy users. An estimate visits every query, so a burst shares one.
MAX_ESTIMATE_AGE_SECONDS = 0.5


class QueryAdmission:
    def __init__(self, memory_limit_bytes: int) -> None:
        self._memory_limit_bytes = memory_limit_bytes
        self._queued_by_user: defaultdict[str, dict[StoredQuery, None]] = defaultdict(dict)
        # The job is None until it has been created.
        self._admitted_by_user: defaultdict[str, dict[StoredQuery, ClusterJob | None]] = defaultdict(dict)
        self._wakeup = asyncio.Event()
        self._unchecked_count, self._unchecked_until = 0, 0.0  # The submissions that need no new estimate.

    def can_admit(self, query: StoredQuery) -> bool:
        """Return whether a new query may run at once. Raise `InvalidRequestError` if it may not be queued either."""
        queued = self._queued_by_user[query.user]
        if len(queued) + len(self._admitted_by_user[query.user]) >= MAX_UNFINISHED_QUERIES_PER_USER:
            raise InvalidRequestError(
                f"user {query.user!r} already has {MAX_UNFINISHED_QUERIES_PER_USER} unfinished queries"
            )
        if not queued and self._unchecked_count > 0 and get_time() < self._unchecked_until:
            self._unchecked_count -= 1
            return True
        return not queued and self._select_query([query]) is not None

    def enqueue_query(self, query: StoredQuery) -> None:
        self._queued_by_user[query.user][query] = None
        self._wakeup.set()

    def add_job(self, query: StoredQuery, job: ClusterJob) -> None:
        self._admitted_by_user[query.user][query] = job

    def remove_query(self, query: StoredQuery) -> None:
        self._admitted_by_user[query.user].pop(query, None)
        self._queued_by_user[query.user].pop(query, None)
        self._wakeup.set()

    async def wait_for_query(self) -> StoredQuery:
        """Admit and return the next queued query."""
        queues = self._queued_by_user.values()
        while (query := self._select_query([next(iter(queue)) for queue in queues if queue])) is None:
            self._wakeup.clear()
            await self._wakeup.wait()
        del self._queued_by_user[query.user][query]
        self._admitted_by_user[query.user][query] = None
        return query

    def list_queued(self) -> list[StoredQuery]:
        return self._sort_queries(query for queue in self._queued_by_user.values() for query in queue)

    def count_queued(self) -> int:
        return sum(map(len, self._queued_by_user.values()))

    def _sort_queries(self, queries: Iterable[StoredQuery]) -> list[StoredQuery]:
        """Users with fewer running queries come first, and then older queries."""
        admitted = self._admitted_by_user
        return sorted(queries, key=lambda query: (len(admitted[query.user]), query.state.info.committed_at))

    def _select_query(self, queries: list[StoredQuery]) -> StoredQuery | None:
        if not queries:
            return None
        bytes_by_user = self._estimate_memory()
        free_bytes = compute_free_bytes(self._memory_limit_bytes, bytes_by_user)
        # Every user is far from the limit while the free memory exceeds twice the largest usage.
        spare_count = (free_bytes / 2 - max(bytes_by_user.values(), default=0)) / (RESULT_COPY_COUNT * MIN_RESULT_BYTES)
        self._unchecked_count = int(min(spare_count, len(bytes_by_user) * MAX_UNCHECKED_FRACTION))
        self._unchecked_until = get_time() + MAX_ESTIMATE_AGE_SECONDS
        candidates = (query for query in queries if is_within_share(bytes_by_user[query.user], free_bytes))
        return next(iter(self._sort_queries(candidates)), None)

    def _estimate_memory(self) -> Counter[str]:
        """Return the bytes that each user's admitted queries need. A shared plan counts once."""
        bytes_by_user: Counter[str] = Counter()
        user_by_plan: dict[ChunkPlan, str] = {}
        for user, jobs in self._admitted_by_user.items():
            if jobs:
                bytes_by_user[user] = RESULT_COPY_COUNT * sum(max(MIN_RESULT_BYTES, query.heap_bytes) for query in jobs)
                user_by_plan |= {job.plan: user for job in jobs.values() if job}
        for plan, user in user_by_plan.items():
            bytes_by_user[user] += PLAN_BYTES_PER_CHUNK * len(plan.all_chunks)
        return bytes_by_user
