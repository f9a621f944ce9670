"""The part of a sub-master that confirms its workers' claims and decides when and how their partials move."""

from abc import abstractmethod

from pyroaring import BitMap

from livehist.control.credits import Key
from livehist.control.parent import Child, Parent
from livehist.model.control_messages import Collection, JobDirective, Report
from livehist.submaster.merge_tree import MergeTree
from livehist.submaster.site_job import SiteJob

FLUSH_BUDGET_BYTES = 300_000_000
PERIODIC_BYTES_PER_SLOT_SECOND = 250e3  # Under 1% of what one core can send.
MAX_IDLE_PARTIAL_BYTES = 100_000_000  # Per worker.


class OutputCollector(Parent[SiteJob]):
    """A subclass issues the packets."""

    def __init__(self, address: str, incarnation: str, profile: dict[str, str]) -> None:
        super().__init__(address, incarnation, profile, FLUSH_BUDGET_BYTES)
        self._merge_tree = MergeTree(self.jobs)

    def confirm_claims(self, job: SiteJob, chunks: BitMap) -> None:
        job.contested -= chunks
        job.ledger.notify_holders(chunks)
        self._notify_holders(job)

    def take_attachment(self, report: Report, job_id: str) -> bool:
        """Return whether the claim on a partial in `report` is confirmed. The partial then needs no credit."""
        worker, job = self.children.get(report.name), self.jobs.get(job_id)
        if worker is None or job is None or worker.report is not report:
            return False
        if not report.job_reports[job_id].finished.issubset(job.compute_confirmed_claims(worker.name)):
            return False
        self.credits.release((job_id, worker.name))
        return True

    @abstractmethod
    def _expects_more_packets(self, job: SiteJob, worker: Child) -> bool:
        """Return whether `worker`, which has no packet of `job` now, will probably get another."""

    def _start_periodic_flushes(self, backlog_bytes: int, now: float) -> None:
        self._merge_tree.expire_collections(now)
        bytes_per_second = PERIODIC_BYTES_PER_SLOT_SECOND * max(1, self.slot_count)
        supplied_job_ids = {job_id for job_id, job in self.jobs.items() if job.ledger.received}
        self._send_credits(self.credits.grant_periodic(backlog_bytes, bytes_per_second, now, supplied_job_ids))
        self._order_collections(now)

    def _start_final_flushes(self, backlog_bytes: int, now: float) -> None:
        self._send_credits(self.credits.grant_final(backlog_bytes))

    def _complete_job_directive(self, child: Child, job: SiteJob, job_directive: JobDirective) -> None:
        super()._complete_job_directive(child, job, job_directive)
        job_directive.claimed = job.compute_confirmed_claims(child.name) or None
        holder = job.ledger.holders[child.name]
        job_directive.accepted = holder.delivered & holder.held or None

    def _request_credit(self, key: Key, byte_count: int, is_final: bool, now: float) -> None:
        job = self.jobs[key[0]]
        job.partial_bytes = byte_count
        if not self._merge_tree.is_being_collected(key):
            is_confirmed = not job.contested.intersect(job.ledger.holders[key[1]].claimed)
            is_final = is_final and is_confirmed and not self._should_keep_partial(job, self.children[key[1]])
            super()._request_credit(key, byte_count, is_final, now)

    def _should_keep_partial(self, job: SiteJob, worker: Child) -> bool:
        """A worker keeps a large partial while it runs other jobs, since the job will return to it."""
        held_bytes = (job_report.ready_bytes for job_report in worker.report.job_reports.values())
        return self._expects_more_packets(job, worker) and sum(held_bytes) <= MAX_IDLE_PARTIAL_BYTES

    def _order_collections(self, now: float) -> None:
        for job, collector, source in self._merge_tree.pair_workers(self.credits.list_waiting_final(), now):
            job_id, chunks = job.spec.id, job.ledger.yield_claims(source)
            job.ledger.assign_chunks(collector, chunks, self._sequence)
            self._get_job_directive(collector, job_id).collection = Collection(
                self.children[source].report.address, chunks
            )
            self._schedule_directive(collector)
            self.credits.release((job_id, source))
            self.credits.revoke_final((job_id, collector))
