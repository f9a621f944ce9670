"""How long the batches of one job take to reach the master from each site, and what follows for placement."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from livehist.scheduling import constants
from livehist.scheduling.estimator import is_slow
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.placement import Candidate


@dataclass(slots=True)
class _Link:
    """`waiting_since` is when the site began to hold outputs that it could not deliver.

    `waited_seconds` is the length of that wait at its latest report, and `delivery_seconds` that of the wait for its
    last accepted batch.
    """

    waiting_since: float = math.inf
    waited_seconds: float = 0.0
    delivery_seconds: float = 0.0


class DeliveryTimes:
    def __init__(self) -> None:
        self.paused_sites: set[str] = set()  # Those that send no live batch, because it would delay their last one.
        self._links: defaultdict[str, _Link] = defaultdict(_Link)
        self._fastest_seconds = math.inf

    def record_report(self, site: str, is_sending: bool, now: float) -> None:
        link = self._links[site]
        link.waiting_since = min(link.waiting_since, now) if is_sending else math.inf
        if is_sending:
            link.waited_seconds = now - link.waiting_since

    def record_delivery(self, site: str) -> None:
        seconds = self._links[site].waited_seconds
        self._links[site] = _Link(delivery_seconds=seconds)
        self._fastest_seconds = min(self._fastest_seconds, seconds)

    def estimate_delay(self, site: str) -> float:
        """Return how much longer a batch of `site` takes than the job's fastest, or 0 if the difference is small."""
        seconds = max(self._links[site].delivery_seconds, self._links[site].waited_seconds)
        return seconds - self._fastest_seconds if is_slow(seconds, self._fastest_seconds) else 0.0

    def update_paused_sites(self, sites: Sequence[Candidate]) -> None:
        """A site pauses only while faster ones supply the views."""
        finish_seconds = max((site.finish_seconds for site in sites if not site.delay_seconds), default=0.0)
        self.paused_sites = {site.name for site in sites if 0 < finish_seconds < 2 * self.estimate_delay(site.name)}

    def find_stalled_outputs(self, job: PlannedJob, sites: Sequence[Candidate], now: float) -> tuple[str, str] | None:
        """Return (stalled site, idle site) if outputs have waited for as long as the idle site needs to redo them."""
        for name, holder in job.ledger.holders.items():
            timeout = constants.STALL_TIMEOUT_SECONDS + 2 * job.estimator.flush_seconds
            if (excess_seconds := now - self._links[name].waiting_since - timeout) < 0:
                continue
            weight = job.table.sum_weights(holder.claimed)
            for site in sites:
                if site.name == name or site.planned or site.started or not site.is_responsive:
                    continue
                other = job.ledger.holders.get(site.name)
                is_local = holder.claimed.issubset(site.local - other.held if other else site.local)
                if is_local and 0 < weight * job.estimator.estimate_rate(site.name) / site.slot_share < excess_seconds:
                    return name, site.name
        return None
