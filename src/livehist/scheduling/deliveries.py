"""How long the batches of one job take to reach the master from each site, and what follows for placement."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from pyroaring import BitMap

from livehist.scheduling import constants
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.estimator import is_slow
from livehist.scheduling.job import PlannedJob


@dataclass(slots=True)
class _Link:
    """`waiting_since` is when the site began to hold outputs that it could not deliver.

    `waited_seconds` is the length of that wait at its latest report, and `delivery_seconds` that of the wait for its
    last accepted batch.
    """

    waiting_since: float = math.inf
    waited_seconds: float = 0.0
    delivery_seconds: float = 0.0


class Stall(NamedTuple):
    """`site` cannot deliver the outputs of `chunks`, and `idle_site` should compute them again."""

    site: str
    idle_site: str
    chunks: BitMap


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

    def find_stalled_outputs(self, job: PlannedJob, sites: Sequence[Candidate], now: float) -> Stall | None:
        """Return outputs that have waited for as long as an idle site needs to redo them.

        Without the option `speculation`, they first wait for `unavailable_timeout`.
        """
        options, holders = job.spec.options, job.ledger.holders
        timeout = constants.STALL_TIMEOUT_SECONDS + 2 * job.estimator.flush_seconds
        timeout = timeout if options.speculation else max(timeout, options.unavailable_timeout)
        excess_seconds = {name: now - self._links[name].waiting_since - timeout for name in holders}
        if not (stalled := [name for name, seconds in excess_seconds.items() if seconds >= 0]):
            return None
        redone = job.ledger.received.union(BitMap(), *(holders[name].held for name in holders if name not in stalled))
        idle_sites = [
            site for site in sites if site.is_responsive and not (site.name in stalled or site.planned or site.started)
        ]
        for name in stalled:
            waiting = ((holders[name].claimed | holders[name].yielded) & job.ledger.owned) - redone
            for site in sorted(idle_sites, key=lambda site: -site.local.intersection_cardinality(waiting)):
                chunks = (waiting & (site.local | site.nearby)) - site.excluded
                seconds = job.table.sum_weights(chunks) * job.estimator.estimate_rate(site.name) / site.slot_share
                remote_weight = job.table.sum_weights(chunks - site.local)
                seconds += remote_weight * job.estimator.estimate.transfer_seconds_per_weight
                if 0 < seconds < excess_seconds[name]:
                    return Stall(name, site.name, chunks)
        return None
