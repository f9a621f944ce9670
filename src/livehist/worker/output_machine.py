"""The state machine for a worker's outputs, from the end of a packet until the sub-master has them."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from pyroaring import BitMap

from livehist.control.commands import Merge
from livehist.control.flushing import SMALL_PARTIAL_BYTES
from livehist.control.merge_buffer import MergeBuffer
from livehist.control.uplink import Uplink
from livehist.merging.handles import EncodedPartial
from livehist.model.job_directives import Contribution, JobDirective
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import JobReport
from livehist.model.queries import ChunkFailure
from livehist.outputs.partial import Partial, merge_partials

MAX_ATTACHED_PARTIAL_BYTES = 32 * 1024
MIN_STREAMED_SUM_BYTES = 100_000_000  # A job's last partials of this size are summed only during their delivery.


@dataclass(slots=True)
class Deliver:
    """Perform `merge`, send the result to the sub-master at `address`, and call `finish_delivery`."""

    merge: Merge[Partial]
    address: str
    is_streamed: bool = False


@dataclass(slots=True, eq=False)
class FrozenPartial:
    """The outputs that a worker contributes to a round. `shards` are encoded, or empty if one is too large."""

    contribution: Contribution
    buffer: MergeBuffer[Partial]
    is_split_started: bool = False
    shards: list[EncodedPartial] | None = None


@dataclass(slots=True)
class Split:
    """Perform `merge`, set `frozen.shards` to the shards of the result, and call `finish_merge`."""

    merge: Merge[Partial]
    frozen: FrozenPartial


OutputCommand = Merge[Partial] | Split | Deliver


class _JobOutputs:
    """Outputs move from `unclaimed`, where each packet is kept apart, to `buffer`, to `deliveries` or `frozen`."""

    def __init__(self, job_id: str) -> None:
        self.unclaimed: list[Partial] = []
        self.unclaimed_coverage = BitMap()
        self.buffer = MergeBuffer[Partial](job_id)
        self.deliveries: list[Merge[Partial]] = []
        self.frozen: FrozenPartial | None = None
        self.has_work = self.is_streamed = False  # As of the last directive.
        self._job_id = job_id
        self._attached_coverage = BitMap()

    def list_buffers(self) -> list[MergeBuffer[Partial]]:
        return [self.buffer, self.frozen.buffer] if self.frozen else [self.buffer]

    def compute_coverage(self) -> BitMap:
        items: list[Merge[Partial] | MergeBuffer[Partial]] = [*self.list_buffers(), *self.deliveries]
        return self.unclaimed_coverage.union(*(item.coverage for item in items))

    def confirm_claims(self, chunks: BitMap) -> None:
        """Move the packets within `chunks` to the buffer."""
        for partial in self._take_unclaimed(chunks.issuperset):
            self.buffer.add_partial(partial)

    def discard_overlapping(self, chunks: BitMap) -> BitMap:
        """Drop every partial in `unclaimed` and `buffer` that overlaps `chunks`, and return their coverage."""
        discarded = [partial.coverage for partial in self._take_unclaimed(chunks.intersect)]
        return self.buffer.discard_overlapping(chunks).union(*discarded)

    def _take_unclaimed(self, matches: Callable[[BitMap], bool]) -> list[Partial]:
        taken = [partial for partial in self.unclaimed if matches(partial.coverage)]
        self.unclaimed = [partial for partial in self.unclaimed if not matches(partial.coverage)]
        for partial in taken:
            self.unclaimed_coverage -= partial.coverage
        return taken

    def set_contribution(self, contribution: Contribution | None) -> None:
        """Return the partial of an aborted round to the buffer, and freeze that of a new round.

        If outputs of `contribution` are missing, nothing is frozen. The next report then aborts the round.
        """
        if self.frozen is not None and self.frozen.contribution != contribution:
            self.buffer.add_buffer(self.frozen.buffer)
            self.frozen = None
        if contribution is not None and self.frozen is None:
            self.confirm_claims(contribution.chunks)
            if self.buffer.coverage == contribution.chunks:
                self.frozen, self.buffer = FrozenPartial(contribution, self.buffer), MergeBuffer(self._job_id)

    def start_split(self) -> Split | None:
        frozen = self.frozen
        if frozen is None or frozen.is_split_started or not (merge := frozen.buffer.start_last_merge()):
            return None
        frozen.is_split_started = True
        return Split(merge, frozen)

    def build_job_report(self, working: BitMap) -> JobReport:
        sizes = [buffer.ready_bytes for buffer in self.list_buffers()] + [item.byte_count for item in self.unclaimed]
        buffered_entry_count = sum(buffer.count_entries() for buffer in self.list_buffers())
        return JobReport(
            working=working,
            finished=self.compute_coverage(),
            ready_bytes=max(sizes),
            is_final=not working,
            is_sending=bool(self.deliveries) or self.buffer.is_due,
            entry_count=buffered_entry_count + sum(item.outputs.entry_count for item in self.unclaimed),
        )

    def encode_attachment(self) -> bytes | None:
        """Return the sum of the partials once, if it is small. In a report it needs no call."""
        buffered, coverage = self.buffer.list_partials(), self.compute_coverage()
        if buffered is None or self.frozen or self.buffer.is_due or coverage == self._attached_coverage:
            return None
        self._attached_coverage, partials = coverage, buffered + self.unclaimed
        if not partials or any(partial.byte_count > MAX_ATTACHED_PARTIAL_BYTES for partial in partials):
            return None
        try:  # The originals stay apart, since the claim on one of them may be refused.
            total = merge_partials(partial.copy() for partial in partials) if partials[1:] else partials[0]
            return b"".join(total.encode()) if total.byte_count <= MAX_ATTACHED_PARTIAL_BYTES else None
        except Exception:  # The delivery reports it.
            return None


class OutputMachine:
    """It performs no I/O. `is_report_due` says that the sub-master should hear of a change at once."""

    def __init__(self, uplink: Uplink) -> None:
        self.is_report_due = False
        self._uplink = uplink
        self._jobs: dict[str, _JobOutputs] = {}

    @property
    def parent_address(self) -> str:
        return self._uplink.parent_address

    def is_parent_stalled(self, now: float) -> bool:
        return self._uplink.is_parent_stalled(now)

    def add_partial(self, job_id: str, partial: Partial) -> bool:
        """Keep the outputs of a packet until their claim is decided. Return False if they were dropped."""
        job = self._get_job(job_id)
        # A claim names chunks, not packets, so a second copy of a chunk must not wait beside the first.
        if partial.coverage.intersect(job.compute_coverage()):
            return False
        job.unclaimed.append(partial)
        job.unclaimed_coverage |= partial.coverage
        return True

    def has_chunks(self) -> bool:
        return any(job.compute_coverage() for job in self._jobs.values())

    def end_job(self, job_id: str) -> None:
        if job := self._jobs.get(job_id):
            self._discard_chunks(job, job.compute_coverage())

    def apply_job_directive(self, job_id: str, job_directive: JobDirective, has_work: bool) -> None:
        """`has_work` says that the worker has chunks of the job to run, those of `job_directive` included."""
        job = self._get_job(job_id)
        job.has_work, job.is_streamed = has_work, job_directive.is_streamed
        if job_directive.revoked:
            self._discard_chunks(job, job_directive.revoked)
        if accepted := job_directive.accepted:
            # After a late delivery from the worker's previous incarnation, `accepted` can cover part of a partial.
            self.is_report_due |= not job.discard_overlapping(accepted).issubset(accepted)
            if job.frozen is not None and job.frozen.contribution.chunks.intersect(accepted):
                job.frozen, self.is_report_due = None, True
        job.set_contribution(job_directive.contribution)
        if job_directive.claimed:
            job.confirm_claims(job_directive.claimed)
        is_requested = job_directive.requested and job_directive.requested.intersect(job.buffer.coverage)
        if is_requested or (not has_work and job.buffer.ready_bytes < SMALL_PARTIAL_BYTES):
            job.buffer.request_flush()

    def build_job_reports(self, working_by_job: Mapping[str, BitMap]) -> dict[str, JobReport]:
        """Return a report for every job that has outputs or chunks in `working_by_job`, and forget the others."""
        self.is_report_due = False
        job_reports = {
            job_id: self._get_job(job_id).build_job_report(working_by_job.get(job_id) or BitMap())
            for job_id in {**working_by_job, **self._jobs}
        }
        job_reports = {job_id: item for job_id, item in job_reports.items() if item.working or item.finished}
        self._jobs = {job_id: self._jobs[job_id] for job_id in job_reports}
        return job_reports

    def encode_attachments(self, job_reports: Mapping[str, JobReport]) -> dict[str, bytes]:
        final_job_ids = (job_id for job_id, job_report in job_reports.items() if job_report.is_final)
        return {job_id: content for job_id in final_job_ids if (content := self._jobs[job_id].encode_attachment())}

    def finish_merge(self, merge: Merge[Partial], partial: Partial) -> None:
        if job := self._jobs.get(merge.job_id):
            for buffer in job.list_buffers():
                buffer.finish_merge(merge, partial)

    def fail_merge(self, merge: Merge[Partial], failure: ChunkFailure | None) -> None:
        if job := self._jobs.get(merge.job_id):
            self._discard_chunks(job, merge.coverage)
            self._uplink.add_events(JobEvents(merge.job_id, failures=[failure] if failure else []))
            self.is_report_due = True

    def finish_delivery(self, merge: Merge[Partial]) -> None:
        job = self._jobs[merge.job_id]
        job.deliveries.remove(merge)
        # The sub-master needs to know at once only if it can then request the job's last partial, or another large one.
        has_last_outputs = not job.has_work and bool(job.buffer.coverage or job.unclaimed)
        self.is_report_due |= merge.byte_count >= SMALL_PARTIAL_BYTES or has_last_outputs

    def get_shards(self, job_id: str, round_id: str) -> list[EncodedPartial] | None:
        frozen = self._jobs[job_id].frozen if job_id in self._jobs else None
        return frozen.shards if frozen is not None and frozen.contribution.round_id == round_id else None

    def take_commands(self, submaster_address: str) -> list[OutputCommand]:
        commands: list[OutputCommand] = []
        for job in self._jobs.values():
            if split := job.start_split():
                commands.append(split)
            if job.buffer.is_due and (merge := job.buffer.take_all()):
                job.deliveries.append(merge)
                commands.append(Deliver(merge, submaster_address, job.is_streamed))
            elif (job.has_work or job.buffer.ready_bytes < MIN_STREAMED_SUM_BYTES) and (
                merge := job.buffer.start_merge()
            ):
                commands.append(merge)
        return commands

    def _get_job(self, job_id: str) -> _JobOutputs:
        if job_id not in self._jobs:
            self._jobs[job_id] = _JobOutputs(job_id)
        return self._jobs[job_id]

    def _discard_chunks(self, job: _JobOutputs, chunks: BitMap) -> None:
        """Drop every partial that overlaps `chunks`, apart from one that is being delivered."""
        if job.frozen is not None and job.frozen.contribution.chunks.intersect(chunks):
            job.set_contribution(None)
        if job.discard_overlapping(chunks):
            self.is_report_due = True
