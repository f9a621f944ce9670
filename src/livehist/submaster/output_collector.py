"""The part of a sub-master that confirms its workers' claims, and moves their partials directly or in rounds."""

import functools
import math
from collections.abc import Collection

from pyroaring import BitMap

from livehist.control.flushing import SMALL_PARTIAL_BYTES, SUBMASTER_BYTES_PER_SECOND
from livehist.control.parent import Child, Parent
from livehist.model.control_messages import Report
from livehist.model.job_directives import FlushOrder, JobDirective
from livehist.model.job_reports import JobReport
from livehist.model.node_messages import FlushReason
from livehist.submaster import rounds
from livehist.submaster.rounds import PeerGroups, Round
from livehist.submaster.site_flush import MIN_LATE_SECONDS, SiteFlush
from livehist.submaster.site_job import SiteJob

FLUSH_BUDGET_BYTES = 300_000_000  # Per job: direct deliveries that are requested, or received and not merged.
MAX_SAMPLED_PARTIALS = 25  # In one sample of each job together.


class OutputCollector(Parent[SiteJob]):
    """A subclass issues the packets."""

    def __init__(self, address: str, incarnation: str) -> None:
        super().__init__(address, incarnation)
        self._flushes: dict[str, SiteFlush] = {}  # By job ID.
        self._changed_flushes: dict[str, SiteFlush] = {}
        self._batch_reasons: dict[str, FlushReason] = {}
        self._peer_groups = PeerGroups()
        self._rounds: list[Round] = []
        self._new_rounds: list[Round] = []
        self._round_count = 0
        self._group_rounds_until = -math.inf

    def get_flush(self, job_id: str) -> SiteFlush:
        if job_id not in self._flushes:
            self._flushes[job_id] = SiteFlush(self.jobs[job_id])
        return self._flushes[job_id]

    def estimate_flush_seconds(self, job_id: str) -> float:
        """Return the slot time that an epoch costs.

        Workers that accept no connection all deliver to the sub-master. Its time counts once for each slot of the site,
        so that epochs take the same small part of it at a site of any size.
        """
        sizes = (flush := self.get_flush(job_id)).list_partial_sizes().items()
        direct_bytes = sum(size for name, size in sizes if not self.children[name].member.accepts_connections)
        return max(flush.estimate_flush_seconds(), self.slot_count * direct_bytes / SUBMASTER_BYTES_PER_SECOND)

    def count_in_flight_bytes(self) -> int:
        direct_bytes = sum(flush.count_in_flight_bytes() for flush in self._flushes.values() if flush.deliveries)
        return direct_bytes + sum(round_.partial_bytes for round_ in self._rounds)

    def apply_flush_order(self, job_id: str, order: FlushOrder, now: float) -> None:
        if flush := self._mark_changed(job_id):
            flush.apply_order(order, max(1, MAX_SAMPLED_PARTIALS // len(self.jobs)), now)

    def set_buffered_bytes(self, job_id: str, merging_bytes: int, unsealed_bytes: int) -> None:
        if flush := self._flushes.get(job_id):
            flush.merging_bytes, flush.unsealed_bytes = merging_bytes, unsealed_bytes

    def accept_delivery(self, job_id: str, sender: str, coverage: BitMap) -> bool:
        if flush := self._mark_changed(job_id):
            flush.record_delivery(sender)
        return super().accept_delivery(job_id, sender, coverage)

    def remove_chunks(self, job_id: str, chunks: BitMap) -> None:
        self._mark_changed(job_id)
        super().remove_chunks(job_id, chunks)

    def end_job(self, job_id: str) -> None:
        super().end_job(job_id)
        self._flushes.pop(job_id, None)
        self._changed_flushes.pop(job_id, None)
        self._rounds = [round_ for round_ in self._rounds if round_.job_id != job_id]

    def take_batch_reasons(self) -> dict[str, FlushReason]:
        """Return the jobs whose delivered partials are now to be sealed."""
        reasons, self._batch_reasons = self._batch_reasons, {}
        return reasons

    def take_rounds(self) -> list[Round]:
        new_rounds, self._new_rounds = self._new_rounds, []
        return new_rounds

    def accept_round(self, round_: Round, coverage: BitMap, now: float) -> bool:
        """Decide whether the sum of a round may be merged. It counts as a delivery by all members, or by none."""
        if coverage != BitMap().union(*round_.chunks_by_member.values()):
            self.abort_round(round_, round_.chunks_by_member, now)
        elif not self._has_claims(round_):
            self.abort_round(round_, (), now)
        if round_ not in self._rounds:
            return False
        self._rounds.remove(round_)
        for name, chunks in round_.chunks_by_member.items():
            self.accept_delivery(round_.job_id, name, chunks)
            self._peer_groups.record_success(name)
        return True

    def abort_round(self, round_: Round, failed_workers: Collection[str], now: float) -> bool:
        """Let the members' partials be collected again. Return False if `round_` had ended."""
        if round_ not in self._rounds:
            return False
        self._rounds.remove(round_)
        self._mark_changed(round_.job_id)
        for name in filter(self.children.__contains__, failed_workers):
            self._peer_groups.record_failure(name, now)
        return True

    def disable_rounds(self, job_id: str) -> None:
        if flush := self._flushes.get(job_id):
            flush.allows_rounds = False

    def confirm_claims(self, job: SiteJob, chunks: BitMap) -> None:
        job.contested -= chunks
        job.ledger.notify_holders(chunks)
        self._notify_holders(job)
        self._mark_changed(job.spec.id)

    def take_attachment(self, report: Report, job_id: str) -> bool:
        """Return whether the claim on a partial in `report` is confirmed."""
        worker, job = self.children.get(report.name), self.jobs.get(job_id)
        if worker is None or job is None or worker.report is not report:
            return False
        return report.job_reports[job_id].finished.issubset(job.compute_confirmed_claims(worker.name))

    def _mark_changed(self, job_id: str) -> SiteFlush | None:
        """Have the job's flush advanced with the next commands, and return it. Return None for an unknown job."""
        if job_id in self.jobs:
            self._changed_flushes[job_id] = self.get_flush(job_id)
        return self._changed_flushes.get(job_id)

    def _review_flushes(self, now: float) -> None:
        """A round with a late worker starts again without it, since every shard must sum the same members."""
        for round_ in list(self._rounds):
            late_seconds = self.get_flush(round_.job_id).compute_late_seconds(round_.entry_count)
            if names := [name for name in round_.workers if now - self.children[name].last_received_at > late_seconds]:
                self.abort_round(round_, names, now)
                self._group_rounds_until = now + rounds.GROUP_ROUND_SECONDS
        self._changed_flushes |= {job_id: flush for job_id, flush in self._flushes.items() if flush.needs_review}

    def _advance_flushes(self, now: float) -> None:
        for round_ in list(self._rounds):
            if round_.job_id in self._changed_flushes and not self._has_claims(round_):
                self.abort_round(round_, (), now)
        flushes, self._changed_flushes = self._changed_flushes, {}
        for job_id, flush in flushes.items():
            flush.update_awaited_chunks(functools.partial(self._is_late, flush, now=now), now)
            if flush.is_collecting:
                self._collect_partials(flush, now)
            if reason := flush.take_batch_reason(now):
                self._batch_reasons[job_id] = reason

    def _collect_partials(self, flush: SiteFlush, now: float) -> None:
        """Start the transfer of every awaited partial that is not yet in one.

        A worker with a contested claim waits for the master's verdict, since one partial may mix it with others.
        """
        job, chunks = flush.job, flush.awaited | flush.early
        sizes = {
            name: holder.reported.ready_bytes
            for name, holder in job.ledger.holders.items()
            if holder.claimed.intersect(chunks)
            and not (self._is_transferring(flush, name) or job.has_contested_claim(name))
        }
        member_sizes = {
            name: size for name, size in sizes.items() if size >= SMALL_PARTIAL_BYTES and self._is_reachable(name, now)
        }
        groups = self._peer_groups.list_groups() if member_sizes else []
        for round_groups in [[group] for group in groups] if now < self._group_rounds_until else [groups]:
            names = {name for group in round_groups for name in group}
            round_sizes = {name: size for name, size in member_sizes.items() if name in names}
            entry_count = max((job.ledger.holders[name].reported.entry_count for name in round_sizes), default=0)
            if flush.allows_rounds and rounds.is_worthwhile(round_sizes.values(), entry_count, flush.is_ending):
                sizes = {name: size for name, size in sizes.items() if name not in round_sizes}
                if rounds.may_start(round_sizes.values(), self._rounds):
                    self._start_round(job, round_groups, round_sizes, entry_count, now)
        for name in sizes:
            self._request_delivery(flush, name)

    def _is_late(self, flush: SiteFlush, name: str, now: float) -> bool:
        if (silent_seconds := now - self.children[name].last_received_at) <= MIN_LATE_SECONDS:
            return False
        return silent_seconds > flush.compute_late_seconds(flush.job.ledger.holders[name].reported.entry_count)

    def _is_transferring(self, flush: SiteFlush, name: str) -> bool:
        return (
            name in flush.deliveries
            or self._find_round(flush.job.spec.id, name) is not None
            or flush.job.ledger.holders[name].reported.is_sending
        )

    def _is_reachable(self, name: str, now: float) -> bool:
        worker = self.children[name]
        is_excluded = not worker.member.accepts_connections or self._peer_groups.is_excluded(name, now)
        is_excluded |= worker.is_starved
        return bool(worker.slot_count) and worker.is_responsive(now) and not is_excluded  # Otherwise it is leaving.

    def _request_delivery(self, flush: SiteFlush, name: str) -> None:
        job = flush.job
        # A worker that is leaving has a deadline, so it must not wait behind the others.
        budget_bytes = FLUSH_BUDGET_BYTES if self.children[name].slot_count else 2 * FLUSH_BUDGET_BYTES
        if flush.merging_bytes + flush.count_in_flight_bytes() < budget_bytes:
            flush.deliveries[name] = job.compute_confirmed_claims(name), job.ledger.holders[name].reported.ready_bytes
            self._notify_child(name, job.spec.id)

    def _start_round(
        self, job: SiteJob, names_by_group: list[list[str]], sizes: dict[str, int], entry_count: int, now: float
    ) -> None:
        groups = [
            {name: self.children[name].report.address for name in group if self._is_reachable(name, now)}
            for group in names_by_group
        ]
        busy_workers = {name for name in job.ledger.holders if name not in sizes and job.is_working(name)}
        self._round_count += 1
        round_ = Round(
            id=f"{self.incarnation}/{self._round_count}",
            job_id=job.spec.id,
            chunks_by_member={name: job.compute_confirmed_claims(name) for name in sizes},
            trees=rounds.build_trees(
                list(filter(None, groups)), sizes, busy_workers if self.get_flush(job.spec.id).is_ending else ()
            ),
            partial_bytes=max(sizes.values()),
            entry_count=entry_count,
        )
        self._rounds.append(round_)
        self._new_rounds.append(round_)
        for name in sizes:
            self._notify_child(name, job.spec.id)

    def _find_round(self, job_id: str, member: str) -> Round | None:
        for round_ in self._rounds:
            if round_.job_id == job_id and member in round_.chunks_by_member:
                return round_
        return None

    def _has_claims(self, round_: Round) -> bool:
        holders = job.ledger.holders if (job := self.jobs.get(round_.job_id)) else {}
        contributions = round_.chunks_by_member.items()
        return all(name in holders and chunks.issubset(holders[name].claimed) for name, chunks in contributions)

    def _attach_child(self, report: Report, now: float) -> Child | None:
        if child := super()._attach_child(report, now):
            self._peer_groups.add_worker(child.name)
        return child

    def _remove_child(self, child: Child) -> None:
        super()._remove_child(child)
        self._peer_groups.remove_worker(child.name)
        self._rounds = [round_ for round_ in self._rounds if child.name not in round_.workers]
        self._changed_flushes |= self._flushes

    def _reconcile(self, child: Child, job: SiteJob, job_report: JobReport, now: float) -> None:
        super()._reconcile(child, job, job_report, now)
        job.partial_bytes = job_report.ready_bytes or job.partial_bytes
        flush = self._changed_flushes[job.spec.id] = self.get_flush(job.spec.id)
        # A worker that can join no round need not wait for the others' last chunks.
        has_finished = not child.member.accepts_connections and flush.is_draining and not job.ledger.pending
        is_due = (has_finished or not child.slot_count) and job_report.ready_bytes and not job_report.working
        if is_due and job.compute_confirmed_claims(child.name) and not self._is_transferring(flush, child.name):
            self._request_delivery(flush, child.name)

    def _complete_job_directive(self, child: Child, job: SiteJob, job_directive: JobDirective) -> None:
        super()._complete_job_directive(child, job, job_directive)
        job_directive.claimed = job.compute_confirmed_claims(child.name) or None
        holder = job.ledger.holders[child.name]
        job_directive.accepted = holder.delivered & holder.held or None
        if round_ := self._find_round(job.spec.id, child.name):
            job_directive.contribution = round_.build_contribution(child.name)
        elif delivery := self.get_flush(job.spec.id).deliveries.get(child.name):
            job_directive.requested, job_directive.is_streamed = delivery[0], self.get_flush(job.spec.id).is_streamed
