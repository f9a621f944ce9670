"""Starts the queries that are admitted, runs their jobs, and applies stop, cancel and resume."""

import asyncio
import functools
import math
from collections.abc import Callable

from cachetools import TTLCache
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.control.job_errors import describe_job_error
from livehist.environment.profile import adopt_platform, decode_profile, encode_profile, explain_unmatched_query
from livehist.errors import InvalidRequestError, UnavailableError, VersionMismatchError
from livehist.master.cluster_job import ClusterJob
from livehist.master.derived.publisher import Publisher
from livehist.master.machine import EndQuery, MasterMachine
from livehist.master.queries.admission import MIN_RESULT_BYTES, QueryAdmission
from livehist.master.queries.code_versions import adopt_code
from livehist.master.queries.commit_queue import CommitQueues
from livehist.master.queries.committer import LOAD_RETRY_SECONDS, Committer
from livehist.master.queries.status import can_change
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.table import QueryTable, Submission
from livehist.master.queries.takeover_queue import defer_large_queries, resume_in_turns
from livehist.master.reuse.friends import FriendCopier
from livehist.master.reuse.seeding import ResultReuse
from livehist.master.term_log import TermLog
from livehist.master.topology import sum_slots_by_profile
from livehist.model.client_messages import Submit
from livehist.model.message import Message
from livehist.model.nesting import check_nesting
from livehist.model.plans import PlanKey
from livehist.model.queries import Job, Status
from livehist.storage.metadata.fenced import Entries
from livehist.storage.metadata.request_log import Commit
from livehist.tasks import TaskSet, get_time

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
        friend_copier: FriendCopier,
        term_log: TermLog,
        tasks: TaskSet,
        memory_limit_bytes: int,
        on_change: Callable[[], None],
        send_artifacts: Callable[[dict[str, bytes]], None],
    ) -> None:
        self.committers: dict[str, Committer] = {}  # By query ID.
        self.admission = QueryAdmission(memory_limit_bytes)
        self._table = table
        self._machine = machine
        self._publisher = publisher
        self._term_log = term_log
        self._tasks = tasks
        self._on_change = on_change
        self._send_artifacts = send_artifacts
        self._commit_queue = CommitQueues()
        self._finished = _LoadedResults(int(memory_limit_bytes * FINISHED_MEMORY_FRACTION))
        self._plan_lock = asyncio.Lock()
        self._reuse = ResultReuse(table, friend_copier, self.retain_result)

    async def submit_query(self, request: Submit, artifacts: dict[str, bytes], user: str, commit: Commit) -> None:
        """The job runs while the submission is being saved. Only its commits have to wait for that."""
        async with (
            self._table.open_submission(request, artifacts, user) as submission,
            self._reuse.seed_query(submission.query),
        ):
            if self.admission.can_admit(submission.query):
                await self._start_submission(submission, commit)
            else:
                await self._table.save_submission(submission, commit)
                self.admission.enqueue_query(submission.query)

    async def add_queries(self, queries: list[StoredQuery]) -> None:
        """Take charge of the queries that earlier terms stored.

        No change is served yet, so this needs no lock. A request for a view may hold it for a whole transfer.
        """
        for query in queries:
            if query.status is Status.QUEUED:
                self.admission.enqueue_query(query)
        running = [query for query in queries if query.status is Status.RUNNING and await self._check_metadata(query)]
        committers = list(map(self._add_job, running))
        if len(self._table.blobs.replicas) > 1:
            self._tasks.spawn(resume_in_turns(defer_large_queries(committers)))
        for committer in committers:
            self._tasks.spawn(self._run_job(committer))

    async def resume_query(self, query: StoredQuery, commit: Commit, code_source: StoredQuery | None = None) -> None:
        async with query.lock:
            records = code_source and adopt_code(query, code_source)
            if query.status is Status.CANCELLED:
                raise InvalidRequestError(f"query {query.id} was cancelled, so it cannot be resumed; submit it again")
            if can_change(query.status, Status.QUEUED):
                worker_profiles = sum_slots_by_profile(self._machine.children.values())
                if error := explain_unmatched_query(worker_profiles, encode_profile(query.definition.profile)):
                    raise VersionMismatchError(f"cannot resume query {query.id}: {error}")
                if violation := self._table.find_quota_violation(query.user):
                    raise InvalidRequestError(violation)
                if records:
                    await query.commit_new_code(*records, commit)
                    self._table.set_definition(query, records[0])
                else:
                    await query.commit_status(Status.QUEUED, commit=commit)
                query.diagnostics.failures_by_cause.clear()
                self.admission.enqueue_query(query)

    async def end_query(
        self, query: StoredQuery, status: Status, error: str | None = None, commit: Commit | None = None
    ) -> None:
        """A query that has ended keeps its status, except that a stopped one can be cancelled."""

        def needs_commit() -> bool:
            return can_change(query.status, status)

        while needs_commit():
            # A committer holds the lock while it waits for disk space.
            if (committer := self.committers.get(query.id)) and not query.status.is_final:
                committer.request_end(EndQuery(committer.job, status, error), commit)
                while self.committers.get(query.id) is committer and not query.status.is_final:
                    await query.wait_for_commit(timeout=1.0)
                if query.status is not Status.STOPPED:
                    return
            else:
                async with query.lock:
                    if needs_commit() and (query.status.is_final or query.id not in self.committers):
                        self.admission.remove_query(query)
                        await query.commit_status(status, error, commit=commit)
                        return

    def enforce_quotas(self) -> None:
        """End the running queries of users who have reached their quota as incomplete, so that they can be resumed."""
        find_violation = functools.cache(self._table.find_quota_violation)
        for committer in self.committers.values():
            job = committer.job
            if job.has_plan and job.plan.all_chunks and (violation := find_violation(job.spec.user)):
                missing = {violation: BitMap(job.plan.all_chunks)}
                committer.request_end(EndQuery(job, Status.INCOMPLETE, missing_chunks_by_reason=missing))

    async def adopt_platforms(self) -> None:
        """Let the queries that have no outputs yet use workers that differ only in their platform, if no others exist.

        A query that is submitted before a pool has any worker gets the masters' profile.
        """
        for committer in [item for item in self.committers.values() if item.job.availability.profile_error]:
            query, job = committer.query, committer.job
            async with query.lock:
                profiles = map(decode_profile, sum_slots_by_profile(self._machine.children.values()))
                profile = next(
                    filter(None, (adopt_platform(query.definition.profile, item) for item in profiles)), None
                )
                is_unstarted = not (query.state.coverage or job.ledger.received or job.has_attempts or job.is_ending)
                is_running = (
                    query.status is Status.RUNNING and job.saved_at < math.inf and job.spec.id in self._machine.jobs
                )
                if profile and is_unstarted and is_running and query.definition.selected_chunks is None:
                    self._machine.end_job(job.spec.id)
                    await query.commit_profile(profile)

    def list_active(self) -> list[StoredQuery]:
        """Return the running queries, then the queued ones."""
        saved = (item.query for query_id, item in self.committers.items() if query_id in self._table.queries)
        return [*saved, *self.admission.list_queued()]

    def list_plan_keys(self) -> list[PlanKey]:
        queries = (self.committers[job.spec.query_id].query for job in self._machine.jobs.values())
        return list(dict.fromkeys(query.plan_key for query in queries))

    def retain_result(self, query: StoredQuery) -> None:
        """Keep the total of a finished query in memory, and unload the least recently used ones."""
        if query.status.is_final:
            self._finished[query.id] = query

    def unload_idle_results(self) -> None:
        self._finished.expire()

    async def admit_queries(self) -> None:
        while True:
            self._tasks.spawn(self._admit_query(await self.admission.wait_for_query()))

    async def _admit_query(self, query: StoredQuery) -> None:
        async with query.lock:
            if query.status is Status.QUEUED:
                await query.commit_status(Status.RUNNING)
                if await self._check_metadata(query):
                    self._tasks.spawn(self._run_job(self._add_job(query)))
            if query.id not in self.committers:
                self.admission.remove_query(query)

    async def _start_submission(self, submission: Submission, commit: Commit) -> None:
        async def commit_with_job(writes: Entries, response: Message | None = None) -> None:
            await commit({**writes, **self._term_log.encode_record()}, response)

        state = submission.query.state
        submission.query.state = replace(state, info=replace(state.info, status=Status.RUNNING))
        self._send_artifacts(submission.artifacts)
        committer = self._add_job(submission.query, saved_at=math.inf)
        try:
            await self._table.save_submission(submission, commit_with_job)
        except Exception:
            self._remove_job(committer)
            raise
        committer.job.saved_at = get_time()
        self._tasks.spawn(self._run_job(committer))

    async def _check_metadata(self, query: StoredQuery) -> bool:
        """Return False if it has failed the query."""
        try:
            for name, metadata in query.definition.metadata_by_dataset.items():
                check_nesting(name, metadata)
        except InvalidRequestError as error:  # The cluster was upgraded while the query ran.
            await query.commit_status(Status.FAILED, str(error))
            return False
        return True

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
            tag=self._term_log.create_job_tag(),
            profile=encode_profile(definition.profile),
        )
        job = ClusterJob(spec, state.coverage, query.usage, state.info.name, definition.selected_chunks)
        job.saved_at, query.job_times = saved_at, job.times
        committer = self.committers[query.id] = Committer(
            query, job, self._machine, self._commit_queue, self._publisher, self._tasks, self._table.check_disk_share
        )
        if plan := self._table.plans.find_plan(query.plan_key):
            committer.set_plan(plan)
        else:
            self._tasks.spawn(self._load_plan(committer))
        self.admission.add_job(query, job)
        self._machine.start_job(job, get_time())
        self._on_change()
        return committer

    def _remove_job(self, committer: Committer) -> None:
        del self.committers[committer.query.id]
        self._machine.end_job(committer.job.spec.id)
        self.admission.remove_query(committer.query)
        self._on_change()

    async def _load_plan(self, committer: Committer) -> None:
        """The leader serves views meanwhile. Plans load one at a time, so that the first jobs continue early."""
        query, job = committer.query, committer.job
        while self.committers.get(query.id) is committer:
            try:
                async with self._plan_lock:
                    committer.set_plan(await self._table.load_plan(query.plan_key))
                self._machine.review_job(job, get_time())
                self._on_change()
                return
            except UnavailableError as error:
                query.record_event(f"waiting for a manifest: {error}")
            except Exception as error:
                committer.request_end(EndQuery(job, Status.FAILED, describe_job_error(job.spec.id, error)))
                return
            await asyncio.sleep(LOAD_RETRY_SECONDS)

    async def _run_job(self, committer: Committer) -> None:
        await committer.run()
        if committer.query.state.info.derived_byte_count:
            self._term_log.add_checkpoint()
        self._remove_job(committer)
        if not committer.query.status.is_final:
            self._tasks.spawn(self._run_job(self._add_job(committer.query)))
        self.retain_result(committer.query)
        await committer.query.move_inline_total()


def _estimate_result_bytes(query: StoredQuery) -> int:
    return max(MIN_RESULT_BYTES, 0 if query.total is None else query.total.byte_count)
