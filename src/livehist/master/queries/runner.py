"""Admits queries by memory, runs their jobs, and applies stop, cancel and resume."""

import asyncio
import functools
import math
from collections import Counter, defaultdict
from collections.abc import Callable

from cachetools import TTLCache
from pyroaring import BitMap

from livehist.environment.profile import check_profile
from livehist.errors import InvalidRequestError, ProtocolError, UnavailableError, VersionMismatchError
from livehist.master.cluster_job import ClusterJob
from livehist.master.derived.publisher import Publisher
from livehist.master.machine import EndQuery, MasterMachine
from livehist.master.queries.commit_queue import CommitQueue
from livehist.master.queries.committer import LOAD_RETRY_SECONDS, Committer
from livehist.master.queries.shares import compute_free_bytes, is_within_share
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.table import QueryTable, Submission
from livehist.model.client_messages import Submit
from livehist.model.plans import PlanKey
from livehist.model.queries import Job, Status
from livehist.storage.metadata.request_log import Commit
from livehist.tasks import TaskSet, get_time

MAX_ACTIVE_QUERIES_PER_USER = 2000
RESULT_COPY_COUNT = 6  # The total, the next total, waiting batches and a view, in multiples of the encoded result.
PLAN_BYTES_PER_CHUNK = 300
MIN_RESULT_BYTES = 512 * 1024
FINISHED_MEMORY_FRACTION = 0.1
FINISHED_IDLE_SECONDS = 15.0  # An unread result is then loaded from disk again.


class _LoadedResults(TTLCache[str, StoredQuery]):
    """Finished queries whose totals are in memory."""

    def __init__(self, max_bytes: int) -> None:
        super().__init__(
            max_bytes, FINISHED_IDLE_SECONDS, get_time, lambda query: min(max_bytes, _estimate_result_bytes(query))
        )

    def popitem(self) -> tuple[str, StoredQuery]:
        query_id, query = super().popitem()
        query.unload()
        return query_id, query

    def expire(self, time: float | None = None) -> list[tuple[str, StoredQuery]]:
        for _, query in (items := super().expire(time)):
            query.unload()
        return items


class QueryRunner:
    """`on_change` is called after the state machine has been given a job or has lost one.

    `send_artifacts` gets the new artifacts of a submission before its job starts.
    """

    def __init__(
        self,
        table: QueryTable,
        machine: MasterMachine,
        publisher: Publisher,
        tasks: TaskSet,
        profile: dict[str, str],
        memory_limit_bytes: int,
        on_change: Callable[[], None],
        send_artifacts: Callable[[dict[str, bytes]], None],
    ) -> None:
        self.committers: dict[str, Committer] = {}  # By query ID.
        self._table = table
        self._machine = machine
        self._publisher = publisher
        self._tasks = tasks
        self._profile = profile
        self._memory_limit_bytes = memory_limit_bytes
        self._on_change = on_change
        self._send_artifacts = send_artifacts
        self._queued_by_user: defaultdict[str, dict[str, StoredQuery]] = defaultdict(dict)
        self._starting_counts: Counter[str] = Counter()  # By user.
        self._commit_queue = CommitQueue()
        self._finished = _LoadedResults(int(memory_limit_bytes * FINISHED_MEMORY_FRACTION))
        self._wakeup = asyncio.Event()
        self._plan_lock = asyncio.Lock()

    async def submit_query(self, request: Submit, artifacts: dict[str, bytes], user: str, commit: Commit) -> None:
        """The job runs while the submission is being saved. Only its commits have to wait for that."""
        queued = self._queued_by_user[user]
        if len(queued) + self._count_running()[user] >= MAX_ACTIVE_QUERIES_PER_USER:
            raise InvalidRequestError(f"user {user!r} already has {MAX_ACTIVE_QUERIES_PER_USER} unfinished queries")
        is_admitted = not queued and self._select_user([user]) is not None
        self._starting_counts[user] += is_admitted
        try:
            status = Status.RUNNING if is_admitted else Status.QUEUED
            async with self._table.open_submission(request, artifacts, user, status) as submission:
                if is_admitted:
                    await self._start_submission(submission, commit)
                else:
                    await self._table.save_submission(submission, commit)
                    self._enqueue(submission.query)
        finally:
            self._starting_counts[user] -= is_admitted
            self._wakeup.set()

    async def add_query(self, query: StoredQuery) -> None:
        """Take charge of a query that an earlier term stored."""
        async with query.lock:
            if query.status is Status.RUNNING and query.id not in self.committers:
                await self._start_job(query)
            elif query.status is Status.QUEUED:
                self._enqueue(query)

    async def resume_query(self, query: StoredQuery, commit: Commit) -> None:
        async with query.lock:
            if query.status is Status.CANCELLED:
                raise InvalidRequestError(f"query {query.id} was cancelled, so it cannot be resumed; submit it again")
            if query.status.is_final and query.status is not Status.COMPLETE:
                check_profile(self._profile, query.definition.profile, f"query {query.id}")
                if violation := self._table.find_quota_violation(query.user):
                    raise InvalidRequestError(violation)
                await query.commit_status(Status.QUEUED, commit=commit)
                self._enqueue(query)

    async def end_query(
        self, query: StoredQuery, status: Status, error: str | None = None, commit: Commit | None = None
    ) -> None:
        if query.id not in self.committers:  # A committer holds the lock while it waits for disk space.
            async with query.lock:
                if not query.status.is_final and query.id not in self.committers:
                    self._queued_by_user[query.user].pop(query.id, None)
                    await query.commit_status(status, error, commit=commit)
        if committer := self.committers.get(query.id):
            committer.request_end(EndQuery(committer.job, status, error), commit)
            while self.committers.get(query.id) is committer and not query.status.is_final:
                await query.wait_for_commit(timeout=1.0)

    def enforce_quotas(self) -> None:
        """End the running queries of users who have reached their quota as incomplete, so that they can be resumed."""
        find_violation = functools.cache(self._table.find_quota_violation)
        for committer in self.committers.values():
            job = committer.job
            if job.has_plan and job.plan.all_chunks and (violation := find_violation(job.spec.user)):
                missing = {violation: BitMap(job.plan.all_chunks)}
                committer.request_end(EndQuery(job, Status.INCOMPLETE, missing_chunks_by_reason=missing))

    def list_active(self) -> list[StoredQuery]:
        """Return the running queries, then the queued ones: users with fewer running queries first, oldest first."""
        saved = (item.query for query_id, item in self.committers.items() if query_id in self._table.queries)
        counts = self._count_running()
        queued = (query for queries in self._queued_by_user.values() for query in queries.values())
        return [*saved, *sorted(queued, key=lambda query: (counts[query.user], query.state.info.committed_at))]

    def count_queued(self) -> int:
        return sum(map(len, self._queued_by_user.values()))

    def list_plan_keys(self) -> list[PlanKey]:
        return list(dict.fromkeys(_build_plan_key(committer.query) for committer in self.committers.values()))

    def retain_result(self, query: StoredQuery) -> None:
        """Keep the total of a finished query in memory, and unload the least recently used ones."""
        self._finished[query.id] = query

    def unload_idle_results(self) -> None:
        self._finished.expire()

    async def admit_queries(self) -> None:
        while True:
            await self._wakeup.wait()
            self._wakeup.clear()
            while (user := self._select_user(self._list_waiting_users())) is not None:
                queued = self._queued_by_user[user]
                self._starting_counts[user] += 1
                self._tasks.spawn(self._admit_query(queued.pop(next(iter(queued)))))

    def _enqueue(self, query: StoredQuery) -> None:
        self._queued_by_user[query.user][query.id] = query
        self._wakeup.set()

    def _list_waiting_users(self) -> list[str]:
        """Return the users who have queued queries, the one who has waited longest first."""
        heads = (next(iter(queries.values())) for queries in self._queued_by_user.values() if queries)
        return [query.user for query in sorted(heads, key=lambda query: query.state.info.committed_at)]

    def _count_running(self) -> Counter[str]:
        return Counter(committer.job.spec.user for committer in self.committers.values()) + self._starting_counts

    def _select_user(self, users: list[str]) -> str | None:
        """Among those of `users` who may start a query, return the first that has the fewest running ones."""
        counts, bytes_by_user = self._count_running(), self._estimate_memory()
        free_bytes = compute_free_bytes(self._memory_limit_bytes, bytes_by_user)
        candidates = (user for user in users if is_within_share(bytes_by_user[user], free_bytes))
        return min(candidates, key=counts.__getitem__, default=None)

    def _estimate_memory(self) -> Counter[str]:
        """Return the bytes that each user's running and starting queries need. A shared plan counts once."""
        bytes_by_user: Counter[str] = Counter()
        for user, count in (+self._starting_counts).items():
            bytes_by_user[user] += RESULT_COPY_COUNT * MIN_RESULT_BYTES * count
        for item in self.committers.values():
            bytes_by_user[item.job.spec.user] += RESULT_COPY_COUNT * max(MIN_RESULT_BYTES, item.query.heap_bytes)
        for plan, user in {item.job.plan: item.job.spec.user for item in self.committers.values()}.items():
            bytes_by_user[user] += PLAN_BYTES_PER_CHUNK * len(plan.all_chunks)
        return bytes_by_user

    async def _admit_query(self, query: StoredQuery) -> None:
        async with query.lock:
            if query.status is Status.QUEUED:
                await query.commit_status(Status.RUNNING)
                await self._start_job(query)
        self._starting_counts[query.user] -= 1
        self._wakeup.set()

    async def _start_submission(self, submission: Submission, commit: Commit) -> None:
        self._send_artifacts(submission.artifacts)
        committer = self._add_job(submission.query, saved_at=math.inf)
        try:
            await self._table.save_submission(submission, commit)
        except Exception:
            self._remove_job(committer)
            raise
        committer.job.saved_at = get_time()
        self._tasks.spawn(self._run_job(committer))

    async def _start_job(self, query: StoredQuery) -> None:
        try:
            check_profile(self._profile, query.definition.profile, f"query {query.id}")
        except VersionMismatchError as error:  # The cluster was upgraded while the query ran.
            await query.commit_status(Status.FAILED, str(error))
            return
        self._tasks.spawn(self._run_job(self._add_job(query)))

    def _add_job(self, query: StoredQuery, saved_at: float = -math.inf) -> Committer:
        definition, state = query.definition, query.state
        job_id = f"{query.id}.{state.attempt}"
        spec = Job(
            job_id,
            query.id,
            state.info.user,
            definition.code,
            state.info.options,
            definition.metadata_by_dataset,
        )
        job = ClusterJob(spec, state.coverage, query.usage, state.info.name)
        job.saved_at, query.job_times = saved_at, job.times
        committer = self.committers[query.id] = Committer(
            query, job, self._machine, self._commit_queue, self._publisher, self._tasks, self._table.check_disk_share
        )
        if plan := self._table.plans.find_plan(_build_plan_key(query)):
            committer.set_plan(plan)
        else:
            self._tasks.spawn(self._load_plan(committer))
        self._machine.start_job(job, get_time())
        self._on_change()
        return committer

    def _remove_job(self, committer: Committer) -> None:
        del self.committers[committer.query.id]
        self._machine.end_job(committer.job.spec.id)
        self._wakeup.set()
        self._on_change()

    async def _load_plan(self, committer: Committer) -> None:
        """The leader serves views meanwhile. Plans load one at a time, so that the first jobs continue early."""
        query, job = committer.query, committer.job
        while self.committers.get(query.id) is committer:
            try:
                async with self._plan_lock:
                    committer.set_plan(await self._table.load_plan(_build_plan_key(query)))
                self._machine.review_job(job, get_time())
                self._on_change()
                return
            except ProtocolError as error:
                committer.request_end(EndQuery(job, Status.FAILED, str(error)))
                return
            except UnavailableError as error:
                query.record_event(f"waiting for a manifest: {error}")
            await asyncio.sleep(LOAD_RETRY_SECONDS)

    async def _run_job(self, committer: Committer) -> None:
        await committer.run()
        self._remove_job(committer)
        self.retain_result(committer.query)


def _build_plan_key(query: StoredQuery) -> PlanKey:
    return PlanKey.from_query(query.definition.datasets, query.state.info.options)


def _estimate_result_bytes(query: StoredQuery) -> int:
    return max(MIN_RESULT_BYTES, 0 if query.total is None else query.total.byte_count)
