"""The state machine for a worker's outputs, from the end of a packet until the sub-master has them."""

from collections.abc import Mapping
from dataclasses import dataclass

from pyroaring import BitMap

from livehist.control.commands import Merge
from livehist.control.credits import SMALL_PARTIAL_BYTES
from livehist.control.merge_buffer import MergeBuffer
from livehist.control.uplink import Uplink
from livehist.model.control_messages import Collection, JobDirective, JobEvents, JobReport
from livehist.model.queries import ChunkFailure
from livehist.outputs.partial import Partial

MAX_ATTACHED_PARTIAL_BYTES = 32 * 1024


@dataclass(slots=True)
class Deliver:
    """Perform `merge`, send the result to the sub-master at `address`, and call `finish_delivery`."""

    merge: Merge
    address: str


@dataclass(slots=True, eq=False)
class Collect:
    """Fetch another worker's partial, and call `finish_collection`."""

    job_id: str
    collection: Collection


OutputCommand = Merge | Deliver | Collect


class _JobOutputs:
    """Outputs move from `unclaimed`, where each packet is kept apart, to `buffer`, to `deliveries`."""

    def __init__(self, job_id: str) -> None:
        self.collections: list[Collect] = []
        self.unclaimed: list[Partial] = []
        self.buffer = MergeBuffer(job_id)
        self.deliveries: list[Merge] = []
        self._attached: Partial | None = None

    def compute_coverage(self) -> BitMap:
        unclaimed = (partial.coverage for partial in self.unclaimed)
        return BitMap().union(self.buffer.coverage, *unclaimed, *(merge.coverage for merge in self.deliveries))

    def build_job_report(self, working: BitMap) -> JobReport:
        working = BitMap().union(working, *(item.collection.chunks for item in self.collections))
        return JobReport(
            working=working,
            finished=self.compute_coverage(),
            ready_bytes=max([self.buffer.ready_bytes, *(partial.byte_count for partial in self.unclaimed)]),
            is_final=not working,
            is_sending=bool(self.deliveries) or self.buffer.has_credit,
        )

    def encode_attachment(self) -> bytes | None:
        """Return the small partial of a job's only packet, once. In a report it needs no credit and no call."""
        if self.buffer.coverage or len(self.unclaimed) != 1:
            return None
        [partial] = self.unclaimed
        if partial is self._attached or partial.byte_count > MAX_ATTACHED_PARTIAL_BYTES:
            return None
        self._attached = partial
        return b"".join(partial.encode())


class OutputMachine:
    """It performs no I/O. `is_report_due` says that the sub-master should hear of a change at once."""

    def __init__(self, uplink: Uplink) -> None:
        self.is_report_due = False
        self._uplink = uplink
        self._jobs: dict[str, _JobOutputs] = {}
        self._commands: list[OutputCommand] = []

    def add_partial(self, job_id: str, partial: Partial) -> bool:
        """Keep the outputs of a packet until their claim is decided. Return False if they were dropped."""
        job = self._get_job(job_id)
        # A claim names chunks, not packets, so a second copy of a chunk must not wait beside the first.
        if partial.coverage.intersect(job.compute_coverage()):
            return False
        job.unclaimed.append(partial)
        return True

    def has_chunks(self) -> bool:
        return any(job.collections or job.compute_coverage() for job in self._jobs.values())

    def end_job(self, job_id: str) -> None:
        if job := self._jobs.get(job_id):
            job_report = job.build_job_report(BitMap())
            self._discard_chunks(job, job_report.working | job_report.finished)

    def apply_job_directive(self, job_id: str, job_directive: JobDirective, has_work: bool) -> None:
        """`has_work` says that the worker has chunks of the job to run, those of `job_directive` included."""
        job = self._get_job(job_id)
        if job_directive.revoked:
            self._discard_chunks(job, job_directive.revoked)
        if accepted := job_directive.accepted:
            job.unclaimed = [partial for partial in job.unclaimed if not partial.coverage.issubset(accepted)]
        if claimed := job_directive.claimed:
            for partial in job.unclaimed:
                if partial.coverage.issubset(claimed):
                    job.buffer.add_partial(partial)
                    self.is_report_due |= not (has_work or job.collections or job_directive.has_credit)
            job.unclaimed = [partial for partial in job.unclaimed if not partial.coverage.issubset(claimed)]
        if job_directive.has_credit:
            job.buffer.grant_credit()
        if job_directive.collection is not None:
            job.collections.append(Collect(job_id, job_directive.collection))
            self._commands.append(job.collections[-1])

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

    def finish_collection(self, collect: Collect, partial: Partial | None) -> None:
        job = self._jobs.get(collect.job_id)
        if job is not None and collect in job.collections:
            job.collections.remove(collect)
            if partial is not None and partial.coverage.issubset(collect.collection.chunks):
                self.add_partial(collect.job_id, partial)
        self.is_report_due = True

    def finish_merge(self, merge: Merge, partial: Partial) -> None:
        if job := self._jobs.get(merge.job_id):
            job.buffer.finish_merge(merge, partial)

    def fail_merge(self, merge: Merge, failure: ChunkFailure) -> None:
        if job := self._jobs.get(merge.job_id):
            self._discard_chunks(job, merge.coverage)
            self._uplink.add_events(JobEvents(merge.job_id, failures=[failure]))

    def finish_delivery(self, merge: Merge) -> None:
        job = self._jobs[merge.job_id]
        job.deliveries.remove(merge)
        # The sub-master needs to know at once only if it can then give another credit.
        self.is_report_due |= merge.byte_count >= SMALL_PARTIAL_BYTES or bool(job.buffer.coverage or job.unclaimed)

    def has_partial(self, job_id: str, chunks: BitMap) -> bool:
        job = self._jobs.get(job_id)
        return job is not None and job.buffer.coverage == chunks

    def hand_over_partial(self, job_id: str) -> Merge | None:
        """Give up the job's merged outputs for another worker to deliver. Return None while a merge is running."""
        self.is_report_due = True
        return self._jobs[job_id].buffer.take_all()

    def take_commands(self, submaster_address: str) -> list[OutputCommand]:
        commands, self._commands = self._commands, []
        for job in self._jobs.values():
            if job.buffer.has_credit and (merge := job.buffer.take_all()):
                job.deliveries.append(merge)
                commands.append(Deliver(merge, submaster_address))
            elif merge := job.buffer.start_merge():
                commands.append(merge)
        return commands

    def _get_job(self, job_id: str) -> _JobOutputs:
        if job_id not in self._jobs:
            self._jobs[job_id] = _JobOutputs(job_id)
        return self._jobs[job_id]

    def _discard_chunks(self, job: _JobOutputs, chunks: BitMap) -> None:
        """Drop every partial that overlaps `chunks`, apart from one that is being delivered."""
        collections = [item for item in job.collections if not item.collection.chunks.intersect(chunks)]
        unclaimed = [partial for partial in job.unclaimed if not partial.coverage.intersect(chunks)]
        if job.buffer.discard_overlapping(chunks) or (collections, unclaimed) != (job.collections, job.unclaimed):
            self.is_report_due = True
        job.collections, job.unclaimed = collections, unclaimed
