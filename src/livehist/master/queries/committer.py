"""Saves the batches of one running job: those of one interval become one blob and one commit."""

import asyncio
import contextlib
import functools
import math
from collections.abc import Callable

from pyroaring import BitMap

from livehist import metrics
from livehist.control.flushing import SMALL_PARTIAL_BYTES, compute_transfer_timeout
from livehist.control.job_errors import describe_job_error
from livehist.errors import DiskFullError, OutputError, ProtocolError, UnavailableError
from livehist.master.cluster_job import ClusterJob
from livehist.master.derived.publisher import Publisher
from livehist.master.epochs import MAX_SHORT_JOB_CHUNKS
from livehist.master.machine import MAX_ATTACH_SECONDS, EndQuery, MasterMachine
from livehist.master.queries.commit_draft import CommitDraft, DraftBuilder, EarlyDecoder, SiteBatch
from livehist.master.queries.commit_queue import CommitQueues
from livehist.master.queries.status import replaces_request
from livehist.master.queries.stored_query import StatusChange, StoredQuery
from livehist.merging.handles import EncodedPartial
from livehist.merging.interface import PartialLostError
from livehist.merging.store import abandon_partial
from livehist.merging.transfer import Arrival
from livehist.model.chunks import ChunkPlan
from livehist.model.queries import Status
from livehist.model.subchunks import select_descendants
from livehist.storage.blobs.names import SMALL_BLOB_BYTES
from livehist.storage.metadata.request_log import Commit
from livehist.tasks import TaskSet, get_time, run_with_background

LOAD_RETRY_SECONDS = 0.5
MAX_COMMITS_PER_SECOND = 30  # Of live views, shared by all jobs.
MAX_COMMIT_SPACING_SECONDS = 3.3  # However many jobs there are.
MAX_VIEW_GAP_SECONDS = 5.0
SHORT_JOB_VIEW_DELAY_SECONDS = 0.15  # Its first view would otherwise often delay its final commit by a round trip.
BLOCKED_CHECK_SECONDS = 2.0
MAX_STOP_SECONDS = 4.0  # For the flush of small outputs.
STOP_TRANSFER_COUNT = 3  # Large outputs may follow an earlier batch, and then travel to a sub-master and to the leader.
MAX_STOPPED_PUBLICATION_SECONDS = 60.0
INITIAL_SAVE_BYTES_PER_SECOND = 40e6  # Estimates the duration of a query's first commit.
MAX_ARRIVAL_STALL_SECONDS = 2.0  # Without a further part of the last batches, their commit is no longer prepared.
ARRIVAL_CHECK_SECONDS = 0.25


class Committer:
    """While it runs, it is the only writer of its query's status and outputs."""

    def __init__(
        self,
        query: StoredQuery,
        job: ClusterJob,
        machine: MasterMachine,
        queue: CommitQueues,
        publisher: Publisher,
        tasks: TaskSet,
        check_disk_share: Callable[[str, int], None],
    ) -> None:
        self.query = query
        self.job = job
        self.backlog_bytes = 0
        self.is_suspended = False
        self.is_deferred = False  # It needs no samples, and does not start unless the query ends.
        self._has_committed = asyncio.Event()
        self._machine = machine
        self._queue = queue
        self._publisher = publisher
        self._tasks = tasks
        self._check_disk_share = check_disk_share
        self._decoder = EarlyDecoder(query.results, query.id)
        self._builder = DraftBuilder(query.results, query.id, self._decoder)
        self._arrivals: list[Arrival] = []
        self._end_command: EndQuery | None = None
        self._end_commit: Commit | None = None
        self._end_requested_at = math.inf
        self._definition = query.definition
        self._wakeup = asyncio.Event()
        query.on_new_manifest = self._wakeup.set
        self._next_commit_at = -math.inf
        self._committed_at = get_time()
        self._save_seconds = 0.0  # For the replication and the transaction of the last commit.

    def set_plan(self, plan: ChunkPlan) -> None:
        self.job.set_plan(plan)
        self._wakeup.set()  # A plan without chunks completes the query.

    def add_batch(self, site: str, batch: EncodedPartial) -> None:
        """Queue a batch that the state machine has accepted."""
        if not self._builder.batches and self._next_commit_at == -math.inf:
            self.query.record_event("first batch received")
            if self.query.is_replicated and len(self.job.ledger.owned) <= MAX_SHORT_JOB_CHUNKS:
                self._next_commit_at = get_time() + SHORT_JOB_VIEW_DELAY_SECONDS
        if self._has_all_batches():
            self.query.record_event("last batch received")
            for text in self._machine.flush_schedules[self.job.spec.id].statistics.format_events():
                self.query.record_event(text)
        self._builder.batches.append(self._describe_batch(site, batch))
        self.job.estimator.partial_bytes = batch.byte_count  # No report announces a batch that no order asked for.
        self.backlog_bytes += batch.byte_count
        if self.backlog_bytes > SMALL_BLOB_BYTES:
            self._tasks.spawn(self._builder.merge_early())
        self._wakeup.set()

    def announce_batch(self, arrival: Arrival) -> None:
        def remove_arrival(_: object) -> None:
            self._arrivals = [item for item in self._arrivals if item is not arrival]
            self._wakeup.set()

        self._arrivals.append(arrival)
        self._decoder.add_arrival(arrival, self._tasks)
        arrival.verdict.add_done_callback(remove_arrival)
        self._wakeup.set()

    def needs_batches(self, now: float) -> bool:
        """Return whether a further batch would give a client a view sooner."""
        return now < self.query.watched_until and not (self.is_deferred or self._queue.large.is_waiting(self._wakeup))

    def resume_commits(self) -> None:
        self.is_deferred = False
        self._wakeup.set()

    async def wait_for_first_commit(self, timeout: float) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._has_committed.wait()
        return self._has_committed.is_set()

    def request_end(self, command: EndQuery, commit: Commit | None = None) -> None:
        """The first command wins, unless `replaces_request`. `commit` is that of the client's request."""
        if self._end_command is None or replaces_request(self._end_command.status, command.status):
            self._end_command, self._end_commit, self._end_requested_at = command, commit, get_time()
        self._wakeup.set()

    def request_save(self) -> None:
        """While this is repeated, finished chunks are saved despite a long `view_interval` or `flush_interval`."""
        if schedule := self._machine.flush_schedules.get(self.job.spec.id):
            schedule.start_epoch_if_old(get_time())
        if self._next_commit_at > get_time() + MAX_VIEW_GAP_SECONDS:
            self._next_commit_at = get_time() + MAX_VIEW_GAP_SECONDS
            self._wakeup.set()

    async def run(self) -> None:
        """Return once a final status is committed, or a new attempt for a job with current replicas.

        `UnavailableError` ends the term; any other error fails the query.
        """
        try:
            await self._commit_until_final()
        except UnavailableError:
            raise
        except Exception as error:
            message = describe_job_error(self.job.spec.id, error)
            self._queue.release(self._wakeup)
            async with self.query.lock:
                if not self.query.status.is_final:
                    await self.query.commit_status(Status.FAILED, message)
        finally:
            self.query.results.end_work(self.query.id)

    async def _commit_until_final(self) -> None:
        while self.is_deferred and self._end_command is None and not self._has_all_batches():
            await self._wait_for_wakeup(None)
        await self._load_total()
        while not self.query.status.is_final:
            await self._wait_until_due()
            if self._list_last_arrivals():
                async with self.query.lock:
                    await self._commit_last_arrivals()
                continue
            await self._wait_for_plan_if_published()
            if self._end_command is not None and self._end_command.status is Status.STOPPED:
                await self._flush_finished_chunks()
            is_idle = not (self._builder.batches or self._is_ending() or self._has_outdated_plan())
            is_published = is_idle and await self._publish_datasets()
            async with self.query.lock:
                if self._end_command is not None or self._has_outdated_plan():
                    self._machine.end_job(self.job.spec.id)
                if self._builder.batches and not self.is_suspended:
                    await self._commit_batches()
                elif is_published:
                    await self.query.commit_status(Status.COMPLETE)
                elif self._end_command is not None and self._is_ending():
                    await self._commit_end(self._end_command)
                elif self._has_outdated_plan():
                    await self.query.commit_status(Status.RUNNING)
                    if self._end_command is None:
                        return
            self._queue.release(self._wakeup)

    def _has_outdated_plan(self) -> bool:
        """Return whether derived files that the job has yet to read have got other replicas."""
        is_reading = self._end_command is None and not self._has_all_batches()
        return is_reading and self.query.definition is not self._definition

    def _is_ending(self) -> bool:
        """A query that has saved all its chunks completes despite a quota or, within a time limit, its user's stop.

        So does one that is cancelled after it has published a data set.
        """
        if (command := self._end_command) is None:
            return False
        if self.is_suspended or not self.job.has_plan or self.query.state.coverage != self.job.plan.all_chunks:
            return True
        is_too_late = command.status is Status.CANCELLED and self._publisher.list_published_names(self.query)
        if is_too_late or (command.status is Status.STOPPED and command.error is None):
            return get_time() >= self._end_requested_at + MAX_STOPPED_PUBLICATION_SECONDS
        return command.status is not Status.INCOMPLETE

    async def _publish_datasets(self) -> bool:
        """Return whether the query's data sets, if it writes any, are in the catalog."""
        try:
            return await self._publisher.publish_datasets(self.query, self.job, self._is_ending)
        except OutputError as error:
            if not self._is_ending():
                self._end_command = EndQuery(self.job, Status.FAILED, str(error))
        except (UnavailableError, ProtocolError) as error:
            self.query.record_event(f"waiting to publish data sets: {error}")
            await asyncio.sleep(LOAD_RETRY_SECONDS)
        return False

    async def _load_total(self) -> None:
        """While no master has one of its blobs, this query alone waits. It can still be stopped or cancelled."""
        while True:
            try:
                async with self.query.lock:
                    await self.query.load_total()
                self.is_suspended = False
                return
            except (UnavailableError, ProtocolError) as error:
                if not self.is_suspended:
                    self.query.record_event(f"waiting for saved outputs: {error}")
                self.is_suspended = True
            if self._end_command is not None:
                return
            await asyncio.sleep(LOAD_RETRY_SECONDS)

    def _has_all_batches(self) -> bool:
        return len(self.job.ledger.received) == len(self.job.ledger.owned)

    def _list_last_arrivals(self) -> list[Arrival]:
        """Return the batches on their way if they have exactly the chunks that the job lacks."""
        if not self._arrivals or self._end_command or self.is_suspended or self._has_outdated_plan():
            return []
        arrivals = [item for item in self._arrivals if not item.verdict.done()]
        coverages, missing = (
            [item.partial.coverage for item in arrivals],
            self.job.ledger.owned - self.job.ledger.received,
        )
        return (
            arrivals
            if sum(map(len, coverages)) == len(missing) and BitMap().union(BitMap(), *coverages) == missing
            else []
        )

    def _describe_batch(self, site: str, batch: EncodedPartial) -> SiteBatch:
        return SiteBatch(batch, site, self.job.plan.count_events(batch.coverage))

    def _are_last_batches_sealed(self) -> bool:
        """Return whether no site waits for any more outputs from its workers."""
        ledger = self.job.ledger
        return not ledger.pending and all(holder.reported.is_final for holder in ledger.holders.values() if holder.held)

    async def _wait_until_due(self) -> None:
        while self._end_command is None and not (self._has_all_batches() or self._has_outdated_plan()):
            if self._list_last_arrivals():
                break
            delay = min(self._next_commit_at - get_time(), BLOCKED_CHECK_SECONDS) if self._builder.batches else None
            # A query can only become incomplete once its batches are saved, however long its `view_interval` is.
            is_blocked = get_time() >= self._committed_at + BLOCKED_CHECK_SECONDS and self.job.has_all_readable_batches
            if delay is not None and (delay <= 0.001 or is_blocked):
                is_large = self.backlog_bytes > SMALL_BLOB_BYTES
                is_exempt = not (self.query.state.blobs or (is_large and self.query.state.coverage))
                if is_exempt or self._queue.try_acquire(self._wakeup, self._next_commit_at, is_large):
                    return
                delay = None
            await self._wait_for_wakeup(delay)
        self._queue.release(self._wakeup)  # The last commit does not wait.

    async def _wait_for_plan_if_published(self) -> None:
        """A new leader needs the plan to complete a query that was told to end after its publication."""
        while not self.job.has_plan and self._end_command and self._publisher.list_published_names(self.query):
            if get_time() >= self._end_requested_at + MAX_STOPPED_PUBLICATION_SECONDS:
                return
            await self._wait_for_wakeup(LOAD_RETRY_SECONDS)

    async def _flush_finished_chunks(self) -> None:
        """Stop granting chunks, and wait for one epoch, so that a stopped query keeps what its workers have done."""
        ledger = self.job.ledger
        if self.job.spec.id not in self._machine.jobs or self.is_suspended:
            return
        self.job.is_ending = True
        await self._wait_while_stopping(lambda: self.job.has_plan and self._machine.has_all_reports, MAX_ATTACH_SECONDS)
        if self.job.has_plan:
            finished = ledger.compute_undelivered()
            self._machine.start_epoch(self.job.spec.id, get_time())
            timeout = MAX_STOP_SECONDS
            if (byte_count := self.job.estimator.partial_bytes) >= SMALL_PARTIAL_BYTES:
                timeout = STOP_TRANSFER_COUNT * compute_transfer_timeout(byte_count)
            await self._wait_while_stopping(lambda: not finished.intersect(ledger.compute_undelivered()), timeout)

    async def _wait_while_stopping(self, is_ready: Callable[[], bool], timeout: float) -> None:
        deadline = get_time() + timeout
        while self._end_command and self._end_command.status is Status.STOPPED:
            if is_ready() or get_time() >= deadline:
                return
            await self._wait_for_wakeup(LOAD_RETRY_SECONDS)

    async def _wait_for_wakeup(self, timeout: float | None) -> None:
        self._wakeup.clear()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._wakeup.wait()

    async def _wait_for_last_batches(self) -> None:
        """Saving a large live total would delay the final one, so wait for the last batches if the next view can."""
        if self.backlog_bytes <= SMALL_BLOB_BYTES:
            return
        save_seconds = self._save_seconds or self.backlog_bytes / INITIAL_SAVE_BYTES_PER_SECOND
        slack_seconds = self._committed_at + MAX_VIEW_GAP_SECONDS - 2 * save_seconds - get_time()
        deadline = get_time() + min(max(save_seconds, min(1.0, slack_seconds)), MAX_VIEW_GAP_SECONDS - save_seconds)
        while self._end_command is None and not self._has_all_batches() and self._are_last_batches_sealed():
            if (timeout := deadline - get_time()) <= 0.001 or self._list_last_arrivals():
                return
            await self._wait_for_wakeup(timeout)

    async def _wait_for_verdicts(self, arrivals: list[Arrival]) -> None:
        """Return once all `arrivals` are accepted. Raise `PartialLostError` if that cannot or should not be awaited."""
        part_count, stall_deadline, deadline = -1, math.inf, math.inf
        while not all(item.verdict.done() and item.verdict.result() for item in arrivals):
            if part_count < (part_count := sum(item.partial.parts.available_count for item in arrivals)):
                stall_deadline = get_time() + MAX_ARRIVAL_STALL_SECONDS
            if self._builder.batches and deadline == math.inf:  # Their view must not wait for a slow link.
                deadline = get_time() + MAX_ARRIVAL_STALL_SECONDS + self.backlog_bytes / INITIAL_SAVE_BYTES_PER_SECOND
            is_refused = any(item.verdict.done() and not item.verdict.result() for item in arrivals)
            if is_refused or self._end_command is not None or get_time() >= min(stall_deadline, deadline):
                raise PartialLostError("the last batches were not accepted in time")
            await self._wait_for_wakeup(ARRIVAL_CHECK_SECONDS)

    async def _commit_last_arrivals(self) -> None:
        """Sum, store and send the final total while its batches arrive, and commit it once they are all accepted.

        A failure changes nothing: the accepted batches stay in the builder, whose own commit reports any error.
        """
        if not (arrivals := self._list_last_arrivals()):
            return
        self._arrivals, previous_coverage = [], self.query.state.coverage
        batches = self._builder.close() + [
            self._describe_batch(item.delivery.sender, item.partial) for item in arrivals
        ]
        wait_for_verdicts, draft = functools.partial(self._wait_for_verdicts, arrivals), None
        try:
            draft = await run_with_background(self._build_draft(self._builder, batches, True), wait_for_verdicts())
            self._check_disk_share(self.query.user, draft.content.estimate_bytes())
            await self.query.commit_draft(draft, self.job.plan.all_chunks, StatusChange(), wait_for_verdicts)
        except (PartialLostError, DiskFullError, OutputError, ProtocolError) as error:
            self.query.record_event(f"the last batches are saved after their arrival: {error}")
            if draft is not None:
                abandon_partial(draft.total.handle)
            return
        self._builder, self.backlog_bytes = DraftBuilder(self.query.results, self.query.id, self._decoder), 0
        await self._finish_commit(previous_coverage)

    async def _build_draft(self, builder: DraftBuilder, batches: list[SiteBatch], is_last: bool) -> CommitDraft:
        return await builder.build_draft(batches, await self.query.load_total(), len(self.query.state.blobs), is_last)

    async def _commit_batches(self) -> None:
        previous_coverage, started_at = self.query.state.coverage, get_time()
        await self._wait_for_last_batches()
        if self._list_last_arrivals():
            return
        spacing_seconds = min(len(self._machine.jobs) / MAX_COMMITS_PER_SECOND, MAX_COMMIT_SPACING_SECONDS)
        self._next_commit_at = started_at + max(self.job.spec.options.view_interval, spacing_seconds)
        builder, self._builder = self._builder, DraftBuilder(self.query.results, self.query.id, self._decoder)
        try:
            with metrics.COMMIT_SECONDS.time():
                while self.query.state.coverage is previous_coverage:
                    with contextlib.suppress(PartialLostError):
                        await self._save_draft(
                            await self._build_draft(builder, builder.close(), self._has_all_batches())
                        )
        except DiskFullError as error:
            missing = {str(error): self.job.plan.all_chunks}
            await self._commit_end(self._end_command or EndQuery(self.job, Status.INCOMPLETE, None, missing))
            return
        self.backlog_bytes -= builder.byte_count
        await self._finish_commit(previous_coverage)

    async def _finish_commit(self, previous_coverage: BitMap) -> None:
        await self._publisher.check_targets(self.query)
        self._committed_at = get_time()
        self._has_committed.set()
        self._machine.remove_chunks(self.job.spec.id, self.query.state.coverage - previous_coverage)
        if not previous_coverage:
            self.query.record_event("first view")

    async def _save_draft(self, draft: CommitDraft) -> None:
        """Wait for disk space for up to `unavailable_timeout`, unless the query is ending."""
        deadline = math.inf
        while True:
            saved_from = get_time()
            try:
                self._check_disk_share(self.query.user, draft.content.estimate_bytes())
                await self.query.commit_draft(draft, self.job.plan.all_chunks, self._select_status_change())
                self._save_seconds = get_time() - saved_from
                return
            except DiskFullError as error:
                if deadline == math.inf:
                    deadline = get_time() + self.job.spec.options.unavailable_timeout
                    self.query.record_event(f"waiting for disk space: {error}")
                # A refusal is as old as its attempt, which may have waited long for a silent master.
                if self._end_command is not None or saved_from >= deadline:
                    raise
            self._queue.release(self._wakeup)
            await asyncio.sleep(LOAD_RETRY_SECONDS)

    def _select_status_change(self) -> StatusChange:
        """A stop shares the commit of the job's last batches."""
        command = self._end_command
        is_last = self.job.spec.id not in self._machine.jobs and not self._builder.batches
        if is_last and command is not None and command.status is Status.STOPPED:
            return StatusChange(command.status, command.error, self._end_commit)
        return StatusChange()

    async def _commit_end(self, command: EndQuery) -> None:
        # A late batch may have saved some of the missing chunks, or subchunks of them, since the decision.
        coverage = self.query.state.coverage
        unsaved = self.job.plan.all_chunks - coverage
        missing = {key: select_descendants(unsaved, item) for key, item in command.missing_chunks_by_reason.items()}
        missing = {reason: chunks for reason, chunks in missing.items() if chunks}
        await self.query.commit_status(command.status, command.error, missing, self._end_commit)
