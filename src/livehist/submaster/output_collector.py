"""The part of a sub-master that confirms its workers' claims and decides when and how their partials move."""

from abc import abstractmethod
from collections.abc import Collection, Iterable

from pyroaring import BitMap

from livehist.control.credits import SMALL_PARTIAL_BYTES, Key
from livehist.control.parent import Child, Parent
from livehist.model.control_messages import JobDirective, JobReport, Report
from livehist.submaster import rounds, sweeps
from livehist.submaster.rounds import PeerGroups, Round
from livehist.submaster.site_job import SiteJob

FLUSH_BUDGET_BYTES = 300_000_000  # Per job.
PERIODIC_BYTES_PER_SLOT_SECOND = 250e3  # Under 1% of what one core can send.
MAX_IDLE_PARTIAL_BYTES = 100_000_000  # Per worker.
SWEEP_CHECKS_PER_TICK = 20


class OutputCollector(Parent[SiteJob]):
    """A subclass issues the packets."""

    def __init__(self, address: str, incarnation: str, profile: dict[str, str]) -> None:
        super().__init__(address, incarnation, profile, FLUSH_BUDGET_BYTES)
        self._peer_groups = PeerGroups()
        self._rounds: dict[Key, Round] = {}  # By job and member.
        self._new_rounds: list[Round] = []
        self._round_count = 0
        self._sweep_job_ids: list[str] = []  # The rest of one round-robin pass over the jobs.
        self._withheld_job_ids: dict[str, None] = {}  # Those with final partials that wait for their peers.
        self._has_new_final_partial = False

    def end_job(self, job_id: str) -> None:
        super().end_job(job_id)
        self._withheld_job_ids.pop(job_id, None)
        self._rounds = {key: round_ for key, round_ in self._rounds.items() if round_.job_id != job_id}

    def has_swept(self, job_id: str, chunks: BitMap) -> bool:
        """Return whether the last sweep has arrived in full, and some of `chunks` came with it."""
        job = self.jobs.get(job_id)
        return job is not None and job.swept.intersect(chunks) and not job.swept.intersect(job.ledger.claimed)

    def is_finishing(self, job: SiteJob) -> bool:
        """Return whether all that the site still lacks of `job` are large partials that are being transferred."""
        ledger = job.ledger
        is_processed = 0 < len(ledger.claimed) == len(ledger.owned) - len(ledger.received)
        is_waiting = bool(self.credits.get_ready_partials(job.spec.id))
        return is_processed and job.partial_bytes >= SMALL_PARTIAL_BYTES and not is_waiting

    def take_rounds(self) -> list[Round]:
        new_rounds, self._new_rounds = self._new_rounds, []
        return new_rounds

    def accept_round(self, round_: Round, coverage: BitMap, now: float) -> bool:
        """Decide whether the sum of a round may be merged. It counts as a delivery by all members, or by none."""
        if coverage != BitMap().union(*round_.chunks_by_member.values()):
            self.abort_round(round_, round_.chunks_by_member, now)
        elif not all(self._has_claims(round_, name) for name in round_.chunks_by_member):
            self.abort_round(round_, (), now)
        if not self._close_round(round_):
            return False
        for name, chunks in round_.chunks_by_member.items():
            self.accept_delivery(round_.job_id, name, chunks)
            self._peer_groups.record_success(name)
        return True

    def abort_round(self, round_: Round, failed_members: Collection[str], now: float) -> bool:
        """Flush the members' partials again, those of `failed_members` directly. Return False if it had ended."""
        if not self._close_round(round_):
            return False
        job = self.jobs[round_.job_id]
        names = [name for name in round_.chunks_by_member if name in job.ledger.holders]
        for name in names:
            if name in failed_members:
                self._peer_groups.record_failure(name, now)
            self.credits.request((round_.job_id, name), round_.partial_bytes, False, now)
        self._flush_partials(job, names, now)
        return True

    def disable_rounds(self, job_id: str) -> None:
        if job := self.jobs.get(job_id):
            job.allows_rounds = False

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

    def _start_periodic_flushes(self, now: float) -> None:
        for key in list(self._rounds):
            self._check_contribution(key, now)
        bytes_per_second = PERIODIC_BYTES_PER_SLOT_SECOND * max(1, self.slot_count)
        supplied_job_ids = {job_id for job_id in self.credits.list_paced_jobs(now) if self.jobs[job_id].ledger.received}
        self._send_credits(self.credits.grant_periodic(bytes_per_second, now, supplied_job_ids))
        self._sweep_job_ids = self._sweep_job_ids[SWEEP_CHECKS_PER_TICK:] or list(self.jobs)
        for job_id in filter(self.jobs.__contains__, self._sweep_job_ids[:SWEEP_CHECKS_PER_TICK]):
            job, partials = self.jobs[job_id], self.credits.get_ready_partials(job_id)
            if sweeps.is_sweep_due(job, partials, now) and self.credits.backlog_bytes[job_id] < FLUSH_BUDGET_BYTES:
                job.swept = job.ledger.claimed - job.contested
                self._flush_partials(job, partials, now)
        self._flush_withheld_partials(now)

    def _start_final_flushes(self, now: float) -> None:
        if self._has_new_final_partial:
            self._flush_withheld_partials(now)
        self._send_credits(self.credits.grant_urgent())

    def _flush_withheld_partials(self, now: float) -> None:
        job_ids, self._withheld_job_ids, self._has_new_final_partial = self._withheld_job_ids, {}, False
        for job_id in job_ids:
            job, partials = self.jobs[job_id], self.credits.get_ready_partials(job_id)
            final_times = {
                name: partial.final_since
                for name, partial in partials.items()
                if partial.final_since is not None and not partial.is_due
            }
            holders = job.ledger.holders.items()
            busy_names = [name for name, holder in holders if holder.unconfirmed or holder.reported.working]
            for group in self._peer_groups.split_by_group(dict.fromkeys([*final_times, *busy_names])):
                times = {name: final_times[name] for name in group if name in final_times}
                if times and now < rounds.compute_start_time(
                    times.values(), len(group) - len(times), job.partial_bytes
                ):
                    self._withheld_job_ids[job_id] = None
                else:
                    self._flush_partials(job, times, now)

    def _flush_partials(self, job: SiteJob, names: Iterable[str], now: float) -> None:
        """Put the ready partials of the workers `names` into rounds, and let the rest be delivered directly."""
        for group in self._peer_groups.split_by_group(names):
            members = [name for name in group if self._can_join_round(job, name, now)]
            if len(members) >= rounds.MIN_MEMBER_COUNT:
                self._start_round(job, members)
            for name in group:
                if (job.spec.id, name) not in self._rounds:
                    self.credits.expedite((job.spec.id, name))

    def _can_join_round(self, job: SiteJob, name: str, now: float) -> bool:
        claimed = job.ledger.holders[name].claimed
        return (
            job.allows_rounds
            and len(job.ledger.holders) * job.partial_bytes > rounds.MAX_DIRECT_BYTES
            and bool(claimed)
            and not claimed.intersect(job.contested)
            and self.children[name].is_responsive(now)
            and not self._peer_groups.is_excluded(name, now)
        )

    def _start_round(self, job: SiteJob, members: list[str]) -> None:
        job_id, partials = job.spec.id, self.credits.get_ready_partials(job.spec.id)
        self._round_count += 1
        round_ = Round(
            id=f"{self.incarnation}/{self._round_count}",
            job_id=job_id,
            chunks_by_member={name: job.compute_confirmed_claims(name) for name in members},
            address_by_member={name: self.children[name].report.address for name in members},
            partial_bytes=max(partials[name].byte_count for name in members),
        )
        self._new_rounds.append(round_)
        for name in members:
            self._rounds[job_id, name] = round_
            self.credits.release((job_id, name))
            self._notify_child(name, job_id)

    def _close_round(self, round_: Round) -> bool:
        """Return whether `round_` was still running."""
        keys = [(round_.job_id, name) for name in round_.chunks_by_member]
        if self._rounds.get(keys[0]) is not round_:
            return False
        for key in keys:
            del self._rounds[key]
        return True

    def _has_claims(self, round_: Round, name: str) -> bool:
        job = self.jobs.get(round_.job_id)
        holder = job.ledger.holders.get(name) if job else None
        return holder is not None and round_.chunks_by_member[name].issubset(holder.claimed)

    def _attach_child(self, report: Report, now: float) -> Child | None:
        if child := super()._attach_child(report, now):
            self._peer_groups.add_worker(child.name)
        return child

    def _remove_child(self, child: Child) -> None:
        super()._remove_child(child)
        self._peer_groups.remove_worker(child.name)

    def _reconcile(self, child: Child, job: SiteJob, job_report: JobReport, now: float) -> None:
        super()._reconcile(child, job, job_report, now)
        self._check_contribution((job.spec.id, child.name), now)

    def _check_contribution(self, key: Key, now: float) -> None:
        if (round_ := self._rounds.get(key)) and not self._has_claims(round_, key[1]):
            self.abort_round(round_, (), now)

    def _complete_job_directive(self, child: Child, job: SiteJob, job_directive: JobDirective) -> None:
        super()._complete_job_directive(child, job, job_directive)
        job_directive.claimed = job.compute_confirmed_claims(child.name) or None
        holder = job.ledger.holders[child.name]
        job_directive.accepted = holder.delivered & holder.held or None
        if round_ := self._rounds.get((job.spec.id, child.name)):
            job_directive.contribution = round_.build_contribution(child.name)

    def _request_credit(self, key: Key, byte_count: int, is_final: bool, now: float) -> None:
        job = self.jobs[key[0]]
        job.partial_bytes = byte_count
        if key not in self._rounds:
            is_confirmed = not job.contested.intersect(job.ledger.holders[key[1]].claimed)
            is_final = is_final and is_confirmed and not self._should_keep_partial(job, self.children[key[1]])
            super()._request_credit(key, byte_count, is_final, now)
            if is_final and self._can_join_round(job, key[1], now):
                self.credits.withhold(key)
                self._withheld_job_ids[key[0]], self._has_new_final_partial = None, True

    def _should_keep_partial(self, job: SiteJob, worker: Child) -> bool:
        """A worker keeps a large partial while it runs other jobs, since the job will return to it."""
        held_bytes = (job_report.ready_bytes for job_report in worker.report.job_reports.values())
        return self._expects_more_packets(job, worker) and sum(held_bytes) <= MAX_IDLE_PARTIAL_BYTES
