"""What a master learns from the other masters: which sites reach them, and whether its libraries match the leader's."""

import asyncio
import contextlib
import math
from collections.abc import Callable

from livehist.environment.profile import check_profile
from livehist.errors import NotLeaderError, UnavailableError
from livehist.master.machine import MasterMachine
from livehist.master.settings import LeaderSettings
from livehist.model.node_messages import GetPeerState, PeerState
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Network

POLL_INTERVAL_SECONDS = 0.5
POLL_TIMEOUT_SECONDS = 1.0
MAX_REPORT_AGE_SECONDS = 1.5
ISOLATION_TIMEOUT_SECONDS = 5.0
# A leader that hears some site resigns at most this often, since every master may lack a site.
RESIGNATION_INTERVAL_SECONDS = 300.0


class Peers:
    """Each master asks over its own connections, so it gets answers even while its port is blocked."""

    def __init__(self, settings: LeaderSettings, network: Network) -> None:
        self._settings = settings
        self._network = network
        self._report_times: dict[str, float] = {}  # By site.
        self._resigned_at = -math.inf
        self._has_matching_peer = False  # Whether another master has reported this one's profile.

    def record_report(self, site: str) -> None:
        self._report_times[site] = get_time()

    def build_state(self) -> PeerState:
        sites = [site for site, time in self._report_times.items() if get_time() - time < MAX_REPORT_AGE_SECONDS]
        return PeerState(sites, self._settings.profile)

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
        if not self._has_matching_peer:
            await self._compare_profiles()

    async def _compare_profiles(self) -> bool:
        """Raise `VersionMismatchError` if all other masters share another profile. Return whether all have answered."""
        states = await self._fetch_peer_states()
        profiles = [state.profile for state in states if state]
        self._has_matching_peer |= self._settings.profile in profiles
        if profiles and profiles.count(profiles[0]) == len(states):
            check_profile(self._settings.profile, profiles[0], "every other master")
        return len(profiles) == len(states)

    async def check_isolation(self, machine: MasterMachine) -> None:
        """Raise `NotLeaderError` once a site has reached only other masters for `ISOLATION_TIMEOUT_SECONDS`.

        If no master hears a site, the term goes on, so that its queries can end as incomplete.
        """
        deadlines: dict[str, float] = {}  # By site.
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            sites = await self._list_overheard_sites(machine)
            deadlines = {site: deadlines.get(site, get_time() + ISOLATION_TIMEOUT_SECONDS) for site in sites}
            machine.may_time_out = not sites
            if isolated := [site for site, deadline in deadlines.items() if get_time() >= deadline]:
                self._resigned_at = get_time()
                raise NotLeaderError(f"for {ISOLATION_TIMEOUT_SECONDS:g} s, {isolated} have reached only other masters")

    async def _list_overheard_sites(self, machine: MasterMachine) -> list[str]:
        attached = {name for name, site in machine.children.items() if site.is_responsive(get_time())}
        missing = [site for site in self._settings.site_names if site not in attached]
        is_reachable = attached or self.build_state().reporting_sites
        if not missing or (is_reachable and get_time() - self._resigned_at < RESIGNATION_INTERVAL_SECONDS):
            return []
        states = await self._fetch_peer_states()
        return [site for site in missing if any(state and site in state.reporting_sites for state in states)]

    async def _fetch_peer_states(self) -> list[PeerState | None]:
        addresses = (address for address in self._settings.master_addresses if address != self._settings.address)
        return await run_all(map(self._fetch_state, addresses))

    async def _fetch_state(self, address: str) -> PeerState | None:
        with contextlib.suppress(UnavailableError):
            response = await self._network.call(address, GetPeerState(), timeout=POLL_TIMEOUT_SECONDS)
            return response.get_message(PeerState)
        return None
