"""The sites that cannot start one job. This decides which sites try it next, and when its query fails."""

import math
from collections.abc import Collection, Mapping

from livehist.control.attempts import Attempts

# With the failures before the sites' errors, it outlasts a change of leader, during which no code can be fetched.
MIN_TIMEOUT_SECONDS = 7.0


class StartupErrors:
    """The errors since the job's last finished packet.

    The timeout runs while every attached site has had an error. In the final round after it, each site gets chunks
    until its next error.
    """

    def __init__(self) -> None:
        self.message = ""
        self._current_sites: set[str] = set()
        self._attempts = Attempts()
        self._final_round = Attempts()
        self._failing_since = math.inf

    def update_errors(self, errors_by_site: Mapping[str, str | None], timeout: float, now: float) -> None:
        """`errors_by_site` has every site with workers."""
        previous_sites, self._current_sites = self._current_sites, set(filter(errors_by_site.get, errors_by_site))
        self.message = next(filter(None, errors_by_site.values()), self.message)
        for site in (new_sites := self._current_sites - previous_sites):
            self._attempts.record_failure(site, now)
        if not self._attempts.have_all_failed(errors_by_site):
            self._failing_since = math.inf
            self._final_round.clear()
        elif errors_by_site:
            self._failing_since = min(self._failing_since, now)
        for site in new_sites if now - self._failing_since >= max(timeout, MIN_TIMEOUT_SECONDS) else ():
            self._final_round.record_failure(site, now)

    def list_usable_sites(self, sites: Collection[str], unstartable_sites: Collection[str]) -> list[str]:
        """A site that fails passes its chunks to those that have not, since two sites could otherwise alternate.

        A site outside `unstartable_sites` counts as a reader, for whose attempt a failed chunk may be waiting.
        """
        avoided_sites = self._current_sites | (self._attempts.keys() & unstartable_sites)
        if self._current_sites and (untried := [site for site in sites if site not in avoided_sites]):
            return untried
        return [site for site in self._final_round.list_untried(sites) if site not in self._current_sites]

    def may_end_final_round(self, sites: Collection[str]) -> bool:
        """A site whose error precedes the timeout is tried again once that error expires."""
        if self._final_round.keys().isdisjoint(sites):
            return False
        return self._attempts.have_all_failed(sites) and self._final_round.have_all_failed(self._current_sites)
