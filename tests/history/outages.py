"""What the fault log says was unreachable, and when.

A fault record has `kind`, `role` (master, submaster, worker, or site for all of a site's nodes), `target` (the node's
name; the site's for the roles submaster and site), `start`, and `end` (null if the fault is permanent).
"""

import itertools
import math
from collections import defaultdict

# After a fault ends, its nodes have this long to reconnect before they count as reachable.
RECOVERY_SECONDS = 10.0
# These leave a node reachable.
DEGRADING_KINDS = {"full_disk", "slow_disk", "slow_link"}


def merge_intervals(intervals):
    merged = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], end)
        else:
            merged.append([start, end])
    return merged


def measure_time_outside(intervals, start, end):
    """Return how much of [start, end] lies outside the merged `intervals`."""
    return end - start - sum(max(0.0, min(last, end) - max(first, start)) for first, last in intervals)


class Outages:
    def __init__(self, history):
        self._faults = history.list_confirmed("fault")
        self._clock_tolerance = history.clock_tolerance
        self._site_by_worker = history.list_confirmed("setup")[0]["site_by_worker"]
        self._outages_by_target = defaultdict(list)
        for fault in self._faults:
            if fault["kind"] not in DEGRADING_KINDS:
                self._outages_by_target[fault["target"]].append(fault)

    def is_root_unreachable(self, root, start, end):
        """Return whether storage root `root`, named WORKER or WORKER-KEY, was unreachable throughout [start, end]."""
        worker = root if root in self._site_by_worker else root.rpartition("-")[0]
        faults = self._outages_by_target[worker] + self._outages_by_target[self._site_by_worker[worker]]
        intervals = merge_intervals(self._get_interval(fault, RECOVERY_SECONDS) for fault in faults)
        return any(first <= start and end <= last for first, last in intervals)

    def has_fault(self, start, end):
        """A worker's `slow_disk` does not count: it explains no failed request, and may last for the whole run."""
        faults = (fault for fault in self._faults if (fault["role"], fault["kind"]) != ("worker", "slow_disk"))
        intervals = (self._get_interval(fault, RECOVERY_SECONDS) for fault in faults)
        return any(first <= end and start <= last for first, last in intervals)

    def list_stall_intervals(self):
        """Return when views may stall: while a site or its sub-master is unreachable, or two masters have faults."""
        sites = set(self._site_by_worker.values())
        intervals = [self._get_interval(fault) for site in sites for fault in self._outages_by_target[site]]
        for pair in itertools.combinations([fault for fault in self._faults if fault["role"] == "master"], 2):
            starts, ends = zip(*map(self._get_interval, pair), strict=True)
            if pair[0]["target"] != pair[1]["target"] and max(starts) < min(ends):
                intervals.append((max(starts), min(ends)))
        return merge_intervals(intervals)

    def list_site_outages(self):
        """Return when a whole site is down or a site's link is cut, which alone excuse lag in the strict rule."""
        faults = (fault for faults in self._outages_by_target.values() for fault in faults)
        outages = (item for item in faults if item["role"] == "site" or item["kind"] == "partition")
        return merge_intervals(self._get_interval(item) for item in outages if item["role"] in ("site", "submaster"))

    def _get_interval(self, fault, extra_seconds=0.0):
        end = math.inf if fault["end"] is None else fault["end"]
        return fault["start"] - self._clock_tolerance, end + extra_seconds + self._clock_tolerance
