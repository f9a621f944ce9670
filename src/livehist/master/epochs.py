"""When the leader has the sites flush a job's outputs. See journal/flush-epochs.md.

An epoch flushes every worker, and a sample only enough workers of one site for a live view. Neither depends on the
load of the cluster, so a job that waits for slots moves no more bytes for it, apart from one sample per view.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Container
from dataclasses import dataclass

from msgspec.structs import replace

from livehist.control.flushing import SMALL_PARTIAL_BYTES, compute_transfer_timeout, estimate_transfer_seconds
from livehist.master.cluster_job import ClusterJob
from livehist.master.flush_statistics import FlushStatistics
from livehist.model.job_directives import FlushOrder
from livehist.model.job_reports import JobReport
from livehist.scheduling.constants import SITE_MOVE_SECONDS

BATCH_BUDGET_BYTES = 2_000_000_000  # Per job: batches that are ordered, or received and not committed.
EPOCH_INTERVAL_SECONDS = 8.0
EPOCH_BYTES_PER_SECOND = 30e6  # Into the leader, from the periodic epochs of all other jobs.
MIN_WORK_TO_FLUSH_RATIO = 10  # Of the slot time since the previous epoch to the workers' time for the next.
MIN_UNFINISHED_RATIO = 0.3  # Of unfinished to unflushed chunks. Below it, an epoch would delay the final flush.
MAX_STALLED_WORK_FRACTION = 0.1  # A job has stalled if one interval adds no more to its unflushed slot time.
MAX_SHORT_JOB_CHUNKS = 64  # Such a job drains once it is granted, since its chunks rarely move between sites.
MIN_STRAGGLER_TIMEOUT_SECONDS = 1.5
SAMPLE_BYTES_PER_SECOND = 6e6
MAX_SAMPLE_BYTES_PER_SECOND = 30e6  # Applies where the lower rate would exceed the next limit.
MAX_SAMPLE_INTERVAL_SECONDS = 3.5  # Keeps the gap between views under 5 s.
FAILOVER_SAMPLE_INTERVAL_SECONDS = (
    1.5  # Keeps it so across a failover, while all jobs' samples stay within the next rate.
)
FAILOVER_SAMPLE_BYTES_PER_SECOND = 45e6
MAX_SAMPLES_PER_SECOND = 50  # Of all jobs.


@dataclass(slots=True)
class _Site:
    """The batch that `order` asks for has about `expected_bytes`, which count against the budget until `deadline`."""

    order: FlushOrder
    sampled_at: float = -math.inf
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
        self._sampled_times = sampled_times
        self._sites: defaultdict[str, _Site] = defaultdict(lambda: _Site(FlushOrder(term)))
        self._sites_to_notify: dict[str, None] = {}
        self._epoch = 0
        self._epoch_started_at = self._stall_checked_at = math.inf  # Finite from the job's first outputs on.
        self._epoch_slot_seconds = self._stall_slot_seconds = job.usage.slot_seconds  # The values at those times.
        self._draining_since = math.inf
        self._straggler_epoch_count = 0
        self._sample_site = ""  # That of the last sample, until its batch arrives.
        self._next_review_at = self._next_sample_at = -math.inf

    def get_order(self, site: str) -> FlushOrder:
        return self._sites[site].order

    def take_sites_to_notify(self) -> list[str]:
        names, self._sites_to_notify = list(self._sites_to_notify), {}
        return names

    def count_in_flight_bytes(self, now: float) -> int:
        return sum(site.expected_bytes for site in self._sites.values() if now < site.deadline)

    def record_batch(self, site: str) -> None:
        self._sites[site].deadline = -math.inf
        if site == self._sample_site:
            self._sample_site = ""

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
        if self._epoch_started_at == math.inf:
            self._epoch_started_at = self._stall_checked_at = now
            self._next_sample_at = now + min(1.0, self._job.spec.options.view_interval) / 8
            if self._is_draining():  # It ends sooner without a live view.
                self._next_sample_at += min(1.0, 2 * estimate_transfer_seconds(result_bytes))
        if self._is_periodic_epoch_due(reports, now) or self._detect_stall(result_bytes, now):
            self.start_epoch(now)
        elif now >= self._next_sample_at and (self.needs_large_samples or not is_large):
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
            order = self._sites[name].order
            if (order.epoch, order.is_draining) != (self._epoch, is_draining):
                self._send_order(name, replace(order, epoch=self._epoch, is_draining=is_draining), now)

    def _is_draining(self) -> bool:
        """Return whether every chunk that can be read has started, so that an idle site will get no other."""
        ledger = self._job.ledger
        if not ledger.pending.issubset(self._job.availability.blocked):
            return False
        return len(self._job.plan.all_chunks) <= MAX_SHORT_JOB_CHUNKS or not any(
            holder.unconfirmed or (holder.reported.backlog and holder.reported.backlog.queued)
            for holder in ledger.holders.values()
        )

    def _is_periodic_epoch_due(self, reports: dict[str, JobReport], now: float) -> bool:
        ledger, age = self._job.ledger, now - self._epoch_started_at
        if (flush_interval := self._job.spec.options.flush_interval) is not None:
            return age >= flush_interval
        flush_seconds = sum(report.flush_seconds for report in reports.values())
        return (
            age >= self.epoch_interval
            and self._job.usage.slot_seconds - self._epoch_slot_seconds >= MIN_WORK_TO_FLUSH_RATIO * flush_seconds
            and self._job.unfinished_count >= MIN_UNFINISHED_RATIO * len(ledger.claimed)
        )

    def _detect_stall(self, result_bytes: int, now: float) -> bool:
        """Return whether finished outputs have waited too long for the job's other chunks."""
        timeout = MIN_STRAGGLER_TIMEOUT_SECONDS + 4 * estimate_transfer_seconds(result_bytes)
        if now >= self._draining_since + timeout * 2**self._straggler_epoch_count:
            self._draining_since = now
            self._straggler_epoch_count += 1
            return True
        if now < self._stall_checked_at + EPOCH_INTERVAL_SECONDS:
            return False
        slot_seconds = self._job.usage.slot_seconds
        added_seconds = slot_seconds - self._stall_slot_seconds
        self._stall_checked_at, self._stall_slot_seconds = now, slot_seconds
        return added_seconds <= MAX_STALLED_WORK_FRACTION * (slot_seconds - self._epoch_slot_seconds)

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
    """Lengthen the periodic epochs of concurrent jobs with large results, which would displace the samples."""
    total_bytes = sum(schedule.epoch_bytes for schedule in schedules)
    for schedule in schedules:
        other_bytes = total_bytes - schedule.epoch_bytes if schedule.epoch_bytes else 0
        schedule.epoch_interval = max(EPOCH_INTERVAL_SECONDS, other_bytes / EPOCH_BYTES_PER_SECOND)


def shorten_sample_intervals(schedules: Collection[FlushSchedule]) -> None:
    """Leave time for a change of the leader between two views, as far as the links have spare capacity."""
    total_bytes = sum(schedule.sample_bytes for schedule in schedules if schedule.is_watched)
    interval = max(FAILOVER_SAMPLE_INTERVAL_SECONDS, total_bytes / FAILOVER_SAMPLE_BYTES_PER_SECOND)
    for schedule in schedules:
        schedule.max_sample_interval = min(interval, MAX_SAMPLE_INTERVAL_SECONDS)
