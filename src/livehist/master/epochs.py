"""When the leader has the sites flush a job's outputs. See journal/flush-epochs.md.

An epoch flushes every worker of a site, and a sample only enough of them for a live view. Periodic epochs rotate over
the sites, so that each view adds a site's work. A job that waits for slots moves no more bytes for that, apart from one
sample per view.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Container
from dataclasses import dataclass

from msgspec.structs import replace

from livehist.control.flushing import (
    SMALL_PARTIAL_BYTES,
    SUBMASTER_BYTES_PER_SECOND,
    compute_transfer_timeout,
    estimate_transfer_seconds,
)
from livehist.master.cluster_job import ClusterJob
from livehist.master.flush_statistics import FlushStatistics
from livehist.model.job_directives import FlushOrder
from livehist.model.job_reports import JobReport
from livehist.scheduling.constants import SITE_MOVE_SECONDS

BATCH_BUDGET_BYTES = 2_000_000_000  # Per job: batches that are ordered, or received and not committed.
EPOCH_INTERVAL_SECONDS = 8.0
MIN_EARLY_INTERVAL_SECONDS = 2.0  # A long, watched job begins with this one, which then doubles with each epoch.
MIN_REMAINING_TO_FLUSH_RATIO = 25  # Of its remaining slot time to that of an epoch. Its first interval shrinks beyond.
UNWATCHED_INTERVAL_SECONDS = 24.0  # For large results, whose epoch takes about 0.6 s of each worker's core.
MIN_IDLE_SECONDS = 0.5  # A site that has had no chunk for this long flushes out of turn.
EPOCH_BYTES_PER_SECOND = 30e6  # Into the leader, from the periodic epochs of all other jobs.
MIN_WORK_TO_FLUSH_RATIO = 10  # Of the slot time since the previous epoch to the workers' time for the next.
MIN_UNFINISHED_RATIO = 0.3  # Of unfinished to unflushed chunks. Below it, an epoch would delay the final flush.
MAX_POSTPONEMENT_SECONDS = 2.5  # Of an epoch, for that reason.
MAX_STALLED_WORK_FRACTION = 0.1  # A job has stalled if one interval adds no more to its unflushed slot time.
MAX_SHORT_JOB_CHUNKS = 64  # Such a job drains once it is granted, since its chunks rarely move between sites.
MIN_STRAGGLER_TIMEOUT_SECONDS = 1.5
SAMPLE_BYTES_PER_SECOND = 6e6
MAX_SAMPLE_BYTES_PER_SECOND = 30e6  # Applies where the lower rate would exceed the next limit.
MAX_SAMPLE_DUTY_CYCLE = 1 / 3  # A sample that arrives this much faster than that rate assumes is followed sooner.
MAX_POSTPONED_CYCLES = 2  # After one, a job that is a little late would get its sample just before its end.
MAX_SAMPLE_INTERVAL_SECONDS = 3.5  # Keeps the gap between views under 5 s.
# These intervals keep it so across a failover. Each applies while all samples stay within its bytes per second.
FAILOVER_SAMPLE_LIMITS = ((1.5, 45e6), (2.0, 110e6))
MAX_SAMPLES_PER_SECOND = 50  # Of all jobs.


@dataclass(slots=True)
class _Site:
    """The batch that `order` asks for has about `expected_bytes`, which count against the budget until `deadline`."""

    order: FlushOrder
    sampled_at: float = -math.inf
    epoch_count: int = 0  # Of those that only this site had.
    flushed_at: float = -math.inf  # The start of the last of them.
    flushed_slot_seconds: float = -math.inf  # Those of the job at that time.
    idle_since: float = math.inf
    expected_bytes: int = 0
    deadline: float = -math.inf


class FlushSchedule:
    """The flush orders of one job. `backlog_bytes` are those of its batches that wait for their commit.

    All jobs share `sampled_times`, by site, so that their samples use different links.
    """

    def __init__(self, job: ClusterJob, term: int, sampled_times: defaultdict[str, float]) -> None:
        self.backlog_bytes = 0
        self.needs_large_samples = self.is_watched = True
        self.epoch_bytes = 0  # What an epoch sends to the leader, if its partials are large.
        self.epoch_interval = EPOCH_INTERVAL_SECONDS
        self.sample_bytes = 0
        self.max_sample_interval = MAX_SAMPLE_INTERVAL_SECONDS
        self.statistics = FlushStatistics()
        self._job = job
        self._is_new = not job.usage.chunk_count  # Otherwise its next view is already due.
        self._sampled_times = sampled_times
        self._sites: defaultdict[str, _Site] = defaultdict(lambda: _Site(FlushOrder(term)))
        self._sites_to_notify: dict[str, None] = {}
        self._epoch = 0
        self._first_outputs_at = self._epoch_started_at = self._stall_checked_at = math.inf  # Until its first outputs.
        self._epoch_slot_seconds = self._stall_slot_seconds = job.usage.slot_seconds  # The values at those times.
        self._turn_started_at = -math.inf  # That of the last periodic epoch of one site.
        self._large_epoch_at = self._batch_received_at = -math.inf  # The last of any site.
        self._draining_since = math.inf
        self._straggler_epoch_count = 0
        self._sample_site = ""  # That of the last sample, until its batch arrives.
        self._next_review_at = self._next_sample_at = -math.inf
        self._sample_cycle_seconds = 0.0  # The interval that its last sample's speed allows.

    def get_order(self, site: str) -> FlushOrder:
        return self._sites[site].order

    def take_sites_to_notify(self) -> list[str]:
        names, self._sites_to_notify = list(self._sites_to_notify), {}
        return names

    def count_in_flight_bytes(self, now: float) -> int:
        return sum(site.expected_bytes for site in self._sites.values() if now < site.deadline)

    def record_batch(self, site: str, now: float) -> None:
        self._sites[site].deadline, self._batch_received_at = -math.inf, now
        if site == self._sample_site:
            self._sample_site, sampled_at = "", self._sites[site].sampled_at
            interval = max(MAX_SAMPLE_INTERVAL_SECONDS, (now - sampled_at) / MAX_SAMPLE_DUTY_CYCLE)
            self._next_sample_at = min(self._next_sample_at, sampled_at + interval)
            self._sample_cycle_seconds = interval

    def tick(self, job_count: int, now: float, silent_sites: Container[str] = ()) -> None:
        if self._sample_site in silent_sites:  # Another site must provide the next view.
            self._sample_site, self._next_review_at, self._next_sample_at = "", now, now
        if now < self._next_review_at or not self._job.has_plan:
            return
        holders = self._job.ledger.holders
        if not (reports := {name: item.reported for name, item in holders.items() if item.reported.ready_bytes}):
            return
        result_bytes = max(report.ready_bytes for report in reports.values())
        is_large = result_bytes >= SMALL_PARTIAL_BYTES
        self.epoch_bytes, self.sample_bytes = len(reports) * result_bytes * is_large, result_bytes
        self._first_outputs_at = min(self._first_outputs_at, now)
        if self._epoch_started_at == math.inf:
            self._epoch_started_at = self._stall_checked_at = now
            self._next_sample_at = now + min(1.0, self._job.spec.options.view_interval) / 8 * self._is_new
            if self._is_draining():  # It ends sooner without a live view.
                self._next_sample_at += min(1.0, 2 * estimate_transfer_seconds(result_bytes))
        flush_interval = self._job.spec.options.flush_interval
        if now - self._epoch_started_at >= (
            math.inf if flush_interval is None else flush_interval
        ) or self._detect_stall(reports, result_bytes, now):
            self.start_epoch(now)
        elif flush_interval is None and (name := self._select_epoch_site(reports, silent_sites, now)):
            site = self._sites[name]
            site.epoch_count += 1
            site.flushed_at, site.flushed_slot_seconds = now, self._job.usage.slot_seconds
            if is_large:
                self._large_epoch_at = now
        elif self._is_sample_due(now) and (self.needs_large_samples or not is_large):
            self._next_review_at = now + min(MAX_SAMPLE_INTERVAL_SECONDS, job_count / MAX_SAMPLES_PER_SECOND)
            self._order_sample({name: report for name, report in reports.items() if name not in silent_sites}, now)
        self.update_orders(now)

    def start_epoch(self, now: float) -> None:
        self._epoch += 1
        self._next_review_at = now
        self._epoch_started_at = self._stall_checked_at = now
        self._epoch_slot_seconds = self._stall_slot_seconds = self._job.usage.slot_seconds

    def start_epoch_if_old(self, now: float) -> None:
        if now >= self._epoch_started_at + EPOCH_INTERVAL_SECONDS:
            self.start_epoch(now)

    def update_orders(self, now: float) -> None:
        """Tell the sites the current epoch and whether the job is draining, as far as the budget allows."""
        is_draining = self._is_draining()
        self._draining_since = min(self._draining_since, now) if is_draining else math.inf
        # No chunk moves to an idle site this close to the end. Its early batch leaves the leader's link to the last.
        is_draining |= self._job.finish_seconds < SITE_MOVE_SECONDS + self._job.estimator.flush_seconds
        for name in self._job.ledger.holders:
            order, epoch = self._sites[name].order, self._epoch + self._sites[name].epoch_count
            if (order.epoch, order.is_draining) != (epoch, is_draining):
                self._send_order(name, replace(order, epoch=epoch, is_draining=is_draining), now)

    def _is_sample_due(self, now: float) -> bool:
        """An epoch replaces a sample unless its batch is late.

        A huge sample is postponed if its commit would still be running when the final batch arrives.
        """
        is_huge = self.sample_bytes > MAX_SAMPLE_INTERVAL_SECONDS * MAX_SAMPLE_BYTES_PER_SECOND
        seconds = self._sample_cycle_seconds or self.sample_bytes / SUBMASTER_BYTES_PER_SECOND / MAX_SAMPLE_DUTY_CYCLE
        is_ending = is_huge and self._job.finish_seconds < seconds
        replaced_at = self._large_epoch_at if is_huge else min(self._large_epoch_at, self._batch_received_at)
        due_at = max(self._next_sample_at, replaced_at + self.max_sample_interval)
        return now >= due_at + is_ending * MAX_POSTPONED_CYCLES * seconds

    def _is_draining(self) -> bool:
        """Return whether every chunk that can be read has started, so that an idle site will get no other."""
        ledger = self._job.ledger
        if not ledger.pending.issubset(self._job.availability.blocked):
            return False
        return len(self._job.plan.all_chunks) <= MAX_SHORT_JOB_CHUNKS or not any(
            holder.unconfirmed or (holder.reported.backlog and holder.reported.backlog.queued)
            for holder in ledger.holders.values()
        )

    def _select_epoch_site(self, reports: dict[str, JobReport], silent_sites: Container[str], now: float) -> str | None:
        """Return a site that has run out of chunks, or else the least recently flushed one if its turn has come."""
        sites = {name: self._sites[name] for name in reports if name not in silent_sites}
        for name, site in sites.items():
            is_idle = reports[name].is_final and not (reports[name].is_collecting or reports[name].is_sending)
            site.idle_since = min(site.idle_since, now) if is_idle else math.inf
            if now >= max(site.idle_since + MIN_IDLE_SECONDS, site.flushed_at + self.epoch_interval):
                return name
        flush_seconds = sum(report.flush_seconds for report in reports.values())
        interval = self._compute_interval(flush_seconds, now)
        if not sites or now < self._turn_started_at + interval / len(reports):
            return None
        site = sites[name := min(sites, key=lambda name: sites[name].flushed_at)]
        # After an epoch of all sites, the turns are spread around the time of the next.
        first_turn_at = self._epoch_started_at + interval * (1 + 1 / len(reports)) / 2
        due_at = max(first_turn_at, site.flushed_at + interval)
        if self._job.unfinished_count < MIN_UNFINISHED_RATIO * len(self._job.ledger.claimed):
            due_at += MAX_POSTPONEMENT_SECONDS
        min_work_seconds = MIN_WORK_TO_FLUSH_RATIO * flush_seconds * interval / self.epoch_interval
        if now < due_at or self._count_unflushed_seconds(name) < min_work_seconds:
            return None
        self._turn_started_at = now
        return name

    def _compute_interval(self, flush_seconds: float, now: float) -> float:
        """The additional epochs of the first seconds take up to a fiftieth of the job's time."""
        is_long = self._job.estimator.has_samples and self._job.finish_seconds > EPOCH_INTERVAL_SECONDS
        if not (is_long and self.is_watched) or self.epoch_interval > EPOCH_INTERVAL_SECONDS:
            return self.epoch_interval
        cost_ratio = MIN_REMAINING_TO_FLUSH_RATIO * flush_seconds / max(self._job.estimate_remaining_seconds(), 1e-3)
        age_seconds = now - self._first_outputs_at
        interval = max(MIN_EARLY_INTERVAL_SECONDS, age_seconds / 2, cost_ratio * self.epoch_interval)
        return min(interval, self.epoch_interval)

    def _count_unflushed_seconds(self, site: str) -> float:
        """Return the job's slot time since the last epoch of `site`."""
        return self._job.usage.slot_seconds - max(self._epoch_slot_seconds, self._sites[site].flushed_slot_seconds)

    def _detect_stall(self, reports: dict[str, JobReport], result_bytes: int, now: float) -> bool:
        """Return whether finished outputs have waited too long for the job's other chunks."""
        timeout = MIN_STRAGGLER_TIMEOUT_SECONDS + 4 * estimate_transfer_seconds(result_bytes)
        if now >= self._draining_since + timeout * 2**self._straggler_epoch_count:
            self._draining_since = now
            self._straggler_epoch_count += 1
            return True
        if now < self._stall_checked_at + max(EPOCH_INTERVAL_SECONDS, estimate_transfer_seconds(result_bytes)):
            return False
        slot_seconds = self._job.usage.slot_seconds
        added_seconds = slot_seconds - self._stall_slot_seconds
        self._stall_checked_at, self._stall_slot_seconds = now, slot_seconds
        return added_seconds <= MAX_STALLED_WORK_FRACTION * max(map(self._count_unflushed_seconds, reports))

    def _order_sample(self, reports: dict[str, JobReport], now: float) -> None:
        """Ask the site that was sampled least recently, among those that are not flushing."""
        names = [
            name
            for name, report in reports.items()
            if not (report.is_collecting or report.is_sending or name in self._job.deliveries.paused_sites)
            and now >= self._sites[name].sampled_at + self._job.spec.options.view_interval / 2
        ]
        if not names:
            return
        site = self._sites[name := min(names, key=self._sampled_times.__getitem__)]
        if self._send_order(name, replace(site.order, sample=site.order.sample + 1), now):
            site.sampled_at = self._sampled_times[name] = now
            self._sample_site = name
            byte_count = reports[name].ready_bytes
            interval = min(byte_count / SAMPLE_BYTES_PER_SECOND, self.max_sample_interval)
            self._next_sample_at = now + max(interval, byte_count / MAX_SAMPLE_BYTES_PER_SECOND)

    def _send_order(self, name: str, order: FlushOrder, now: float) -> bool:
        """Return False, and keep the site's previous order, if the budget has no room for its batch."""
        site, byte_count = self._sites[name], self._job.ledger.holders[name].reported.ready_bytes
        if byte_count >= SMALL_PARTIAL_BYTES and now >= site.deadline:
            if self.backlog_bytes + self.count_in_flight_bytes(now) >= BATCH_BUDGET_BYTES:
                return False
            site.expected_bytes, site.deadline = byte_count, now + compute_transfer_timeout(byte_count)
        site.order = order
        if byte_count:
            self._sites_to_notify[name] = None
        return True


def space_epochs(schedules: Collection[FlushSchedule]) -> None:
    """Lengthen the periodic epochs of large results that nobody watches, or that would displace others' samples."""
    total_bytes = sum(schedule.epoch_bytes for schedule in schedules)
    for schedule in schedules:
        other_bytes = total_bytes - schedule.epoch_bytes if schedule.epoch_bytes else 0
        is_unwatched = schedule.epoch_bytes and not schedule.is_watched
        min_interval = UNWATCHED_INTERVAL_SECONDS if is_unwatched else EPOCH_INTERVAL_SECONDS
        schedule.epoch_interval = max(min_interval, other_bytes / EPOCH_BYTES_PER_SECOND)


def shorten_sample_intervals(schedules: Collection[FlushSchedule]) -> None:
    """Leave time for a change of the leader between two views, as far as the links have spare capacity."""
    total_bytes = sum(schedule.sample_bytes for schedule in schedules if schedule.is_watched)
    interval = min(max(seconds, total_bytes / rate) for seconds, rate in FAILOVER_SAMPLE_LIMITS)
    for schedule in schedules:
        schedule.max_sample_interval = min(interval, MAX_SAMPLE_INTERVAL_SECONDS)
