"""The state machine for outputs that stay in executors. It is a stage in front of the `OutputMachine`.

Their chunks are reported as finished, so claims are not delayed. A flush that needs them fetches them first.
See journal/executor-sums.md.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.model.job_directives import JobDirective
from livehist.model.job_reports import JobReport
from livehist.outputs.partial import Partial
from livehist.worker.executors.interface import HeldPartial
from livehist.worker.output_machine import OutputMachine


@dataclass(slots=True)
class FetchPartial:
    """Pass the result of `partial.fetch_outputs` to `finish_fetch`."""

    job_id: str
    partial: HeldPartial


@dataclass(slots=True)
class _HeldJob:
    """`directive` and `has_work` are the last arguments of `apply_job_directive`."""

    partials: list[HeldPartial] = field(default_factory=list)
    directive: JobDirective | None = None
    has_work: bool = True
    has_unfetched_partials: bool = False

    def compute_coverage(self) -> BitMap:
        return BitMap().union(BitMap(), *(partial.coverage for partial in self.partials))


class HeldOutputs:
    def __init__(self, outputs: OutputMachine) -> None:
        self._outputs = outputs
        self._jobs: dict[str, _HeldJob] = {}  # Those that have partials.
        self._commands: list[FetchPartial] = []

    def has_chunks(self) -> bool:
        return bool(self._jobs) or self._outputs.has_chunks()

    def add_partial(self, job_id: str, partial: Partial | HeldPartial) -> bool:
        """Like `OutputMachine.add_partial`."""
        if job_id in self._jobs and partial.coverage.intersect(self._jobs[job_id].compute_coverage()):
            return False
        if isinstance(partial, Partial):
            return self._outputs.add_partial(job_id, partial)
        job = self._jobs.setdefault(job_id, _HeldJob())
        job.partials.append(partial)
        job.has_unfetched_partials = True
        return True

    def end_job(self, job_id: str) -> None:
        if job := self._jobs.pop(job_id, None):
            for partial in job.partials:
                partial.is_dropped = self._outputs.is_report_due = True
        self._outputs.end_job(job_id)

    def apply_job_directive(self, job_id: str, directive: JobDirective, has_work: bool) -> None:
        if (job := self._jobs.get(job_id)) is None:
            self._outputs.apply_job_directive(job_id, directive, has_work)
            return
        job.directive, job.has_work = directive, has_work
        unusable, claimed = (directive.revoked or BitMap()) | (directive.accepted or BitMap()), directive.claimed
        for partial in job.partials:
            partial.is_dropped |= partial.coverage.intersect(unusable)
            partial.is_claimed = claimed is not None and partial.coverage.issubset(claimed)
        self._remove_dropped_partials(job)
        self._forward_directive(job_id, job)

    def finish_fetch(self, command: FetchPartial, outputs: Partial | None) -> None:
        """Without `outputs`, the next report omits the chunks, and the sub-master issues them again."""
        partial, job = command.partial, self._jobs.get(command.job_id)
        if job is not None and partial in job.partials:
            job.partials.remove(partial)
            partial.is_dropped = True
            self._outputs.is_report_due |= outputs is None or not self._outputs.add_partial(command.job_id, outputs)
            self._forward_directive(command.job_id, job)

    def tick(self) -> None:
        """Act on the flags that the executors have set."""
        for job_id, job in list(self._jobs.items()):
            self._start_fetches(job_id, job, lambda partial: partial.is_due)
            if self._remove_dropped_partials(job):
                self._forward_directive(job_id, job)

    def complete_job_reports(self, job_reports: dict[str, JobReport]) -> Mapping[str, JobReport]:
        """Add the held partials to those of the `OutputMachine`. Return the reports of the jobs that have none."""
        for job_id, job in self._jobs.items():
            report = job_reports.setdefault(job_id, JobReport(is_final=True))
            report.finished = report.finished | job.compute_coverage()
            report.ready_bytes = max(report.ready_bytes, *(partial.byte_count for partial in job.partials))
            report.entry_count += sum(partial.entry_count for partial in job.partials)
        return {job_id: report for job_id, report in job_reports.items() if job_id not in self._jobs}

    def take_commands(self, has_queued_chunks: Callable[[str], bool]) -> list[FetchPartial]:
        """Once a job's last runs have started, its partials are fetched while those run."""
        for job_id, job in self._jobs.items():
            if job.has_unfetched_partials and not has_queued_chunks(job_id):
                job.has_unfetched_partials = False
                self._start_fetches(job_id, job, lambda _: True)
        commands, self._commands = self._commands, []
        return commands

    def _start_fetches(self, job_id: str, job: _HeldJob, is_selected: Callable[[HeldPartial], bool]) -> None:
        for partial in job.partials:
            if not (partial.is_fetching or partial.is_dropped) and is_selected(partial):
                partial.is_fetching = True
                self._commands.append(FetchPartial(job_id, partial))

    def _remove_dropped_partials(self, job: _HeldJob) -> bool:
        if not (dropped := [partial for partial in job.partials if partial.is_dropped]):
            return False
        self._outputs.is_report_due |= any(partial.coverage for partial in dropped)
        job.partials = [partial for partial in job.partials if not partial.is_dropped]
        return True

    def _forward_directive(self, job_id: str, job: _HeldJob) -> None:
        """Withhold a delivery or a round's other claims until all of its chunks have been fetched."""
        if not job.partials:
            del self._jobs[job_id]
        if (directive := job.directive) is None:
            return
        job.directive = replace(directive, assignments=[], revoked=None, accepted=None)  # Those apply only once.
        awaited = directive.contribution.chunks if directive.contribution else directive.requested
        if awaited and awaited.intersect(job.compute_coverage()):
            self._start_fetches(job_id, job, lambda partial: awaited.intersect(partial.coverage))
            directive = replace(directive, claimed=awaited, requested=None)
        self._outputs.apply_job_directive(job_id, directive, job.has_work or bool(job.partials))
