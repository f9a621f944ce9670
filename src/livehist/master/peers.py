"""What a master learns from the other masters: which sites reach them, and whether its libraries match the leader's."""

import asyncio
import contextlib
from collections.abc import Callable

from livehist.environment.profile import check_profile, select_release
from livehist.errors import NotLeaderError, UnavailableError
from livehist.master.machine import MasterMachine
from livehist.master.settings import LeaderSettings
from livehist.model.node_messages import GetPeerState, PeerState
from livehist.storage.blobs.replica import Replica
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Network

POLL_INTERVAL_SECONDS = 0.5
POLL_TIMEOUT_SECONDS = 1.0
MAX_REPORT_AGE_SECONDS = 1.5
ISOLATION_TIMEOUT_SECONDS = 5.0
MAX_RESIGNATION_COUNT = 4  # In favor of a master that is never elected.
PROFILE_TIMEOUT_SECONDS = 15.0
MIN_PEER_TIMEOUT_SECONDS, MAX_PEER_TIMEOUT_SECONDS = 10.0, 160.0


class Peers:
    """Each master asks over its own connections, so it gets answers even while its port is blocked."""

    def __init__(self, settings: LeaderSettings, network: Network) -> None:
        self._settings = settings
        self._network = network
        self._report_times: dict[str, float] = {}  # By site.
        self._resigned_terms: list[int] = []  # Those since `_connected_term` that ended for lack of a site.
        self._connected_term = 0  # The last term of any master in which no site reached only other masters.
        self._has_matching_peer = False  # Whether another master has reported this one's profile.
        self._has_differing_peer = False
        self._peer_timeout = MIN_PEER_TIMEOUT_SECONDS

    def record_report(self, site: str) -> None:
        self._report_times[site] = get_time()

    def build_state(self) -> PeerState:
        sites = [site for site, time in self._report_times.items() if get_time() - time < MAX_REPORT_AGE_SECONDS]
        return PeerState(
            sites, select_release(self._settings.profile), max(self._resigned_terms, default=0), self._connected_term
        )

    async def check_leader_profiles(self, get_leader_address: Callable[[], str | None]) -> None:
        """Compare profiles once with each new leader. One that alone differs may be the updated master."""
        checked_address = self._settings.address
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            address = get_leader_address()
            if address and address not in (checked_address, self._settings.address) and await self._compare_profiles():
                checked_address = address

    async def check_own_profile(self) -> None:
        """Run before a term. Only a restart changes a profile, so a failover does not wait for the old leader here."""
        deadline = get_time() + PROFILE_TIMEOUT_SECONDS
        while not (self._has_matching_peer or await self._compare_profiles()):
            # A master that is still starting decides which of two profiles is the updated one.
            if self._has_matching_peer or not self._has_differing_peer or get_time() >= deadline:
                return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _compare_profiles(self) -> bool:
        """Raise `VersionMismatchError` if all other masters share another profile. Return whether all have answered."""
        states = await self._fetch_peer_states()
        profiles = [state.profile for state in states if state]
        release = select_release(self._settings.profile)  # Masters run no analysis, so their libraries may differ.
        self._has_matching_peer |= release in profiles
        self._has_differing_peer |= any(profile != release for profile in profiles)
        if profiles and profiles.count(profiles[0]) == len(states):
            check_profile(release, profiles[0], "every other master")
        return len(profiles) == len(states)

    async def check_isolation(self, machine: MasterMachine, term: int) -> None:
        """Raise `NotLeaderError` once a site has reached only other masters for `ISOLATION_TIMEOUT_SECONDS`.

        If no master hears a site, or no master can do better, the term goes on, so that queries can end as incomplete.
        """
        deadlines: dict[str, float] = {}  # By site.
        peer_reported_at = get_time()
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            attached = {name for name, site in machine.children.items() if site.is_responsive(get_time())}
            missing = set(self._settings.site_names) - attached
            peers = list(filter(None, await self._fetch_peer_states())) if missing else []
            if peer_reported := missing & {site for peer in peers for site in peer.reporting_sites}:
                peer_reported_at = get_time()
            is_connected = not missing or get_time() - peer_reported_at >= ISOLATION_TIMEOUT_SECONDS
            self._expire_resignations([term * is_connected, *(peer.connected_term for peer in peers)])
            sites = sorted(site for site in peer_reported if self._should_resign(site, peers, bool(attached)))
            deadlines = {site: deadlines.get(site, get_time() + ISOLATION_TIMEOUT_SECONDS) for site in sites}
            machine.may_time_out = not sites
            if isolated := [site for site, deadline in deadlines.items() if get_time() >= deadline]:
                self._resigned_terms.append(term)
                raise NotLeaderError(f"for {ISOLATION_TIMEOUT_SECONDS:g} s, {isolated} have reached only other masters")

    async def check_majority(self, replicas: list[Replica]) -> None:
        """Raise `NotLeaderError` once too few other masters' blob stores for a majority have answered for a timeout.

        Nothing can be saved then. The others may be down and not cut off, so the timeout doubles until they answer.
        """
        peers, failed_seconds = [replica for replica in replicas if replica.address != self._settings.address], 0.0
        while failed_seconds < self._peer_timeout:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            is_isolated = sum(peer.is_reachable for peer in peers) < len(replicas) // 2
            failed_seconds = failed_seconds + POLL_INTERVAL_SECONDS if is_isolated else 0.0
            if sum(peer.is_listed for peer in peers) >= len(replicas) // 2:
                self._peer_timeout = MIN_PEER_TIMEOUT_SECONDS
        self._peer_timeout = min(2 * self._peer_timeout, MAX_PEER_TIMEOUT_SECONDS)
        subject = "at most one" if len(replicas) > 3 else "no"
        raise NotLeaderError(f"for {failed_seconds:g} s, {subject} other master has answered")

    async def poll_connected_term(self) -> None:
        """A leader's `connected_term` is lost with its process, so a master that has resigned asks for it early."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if self._resigned_terms:
                self._expire_resignations(
                    [peer.connected_term if peer else 0 for peer in await self._fetch_peer_states()]
                )

    def _expire_resignations(self, connected_terms: list[int]) -> None:
        """A leader that has all sites shows that a change of leader can help."""
        self._connected_term = max(self._connected_term, *connected_terms)
        self._resigned_terms = [term for term in self._resigned_terms if term >= self._connected_term]

    def _should_resign(self, site: str, peers: list[PeerState], has_sites: bool) -> bool:
        """Every master may lack a site, so each resigns once, and again only for a master that has not."""
        if not self._resigned_terms or not (has_sites or self.build_state().reporting_sites):
            return True
        min_term = max(1, self._connected_term)
        has_successor = any(site in peer.reporting_sites and peer.resigned_term < min_term for peer in peers)
        return has_successor and len(self._resigned_terms) < MAX_RESIGNATION_COUNT

    async def _fetch_peer_states(self) -> list[PeerState | None]:
        addresses = (address for address in self._settings.master_addresses if address != self._settings.address)
        return await run_all(map(self._fetch_state, addresses))

    async def _fetch_state(self, address: str) -> PeerState | None:
        with contextlib.suppress(UnavailableError):
            response = await self._network.call(address, GetPeerState(), timeout=POLL_TIMEOUT_SECONDS)
            return response.get_message(PeerState)
        return None
