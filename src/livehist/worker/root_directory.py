"""A worker's look-up of the nodes that serve storage roots, for files that no assignment names."""

from collections.abc import Callable

from cachetools import TTLCache

from livehist.file_service.store_calls import SILENCE_TIMEOUT
from livehist.model.derived_messages import LocateRoots, RootServers
from livehist.tasks import get_time
from livehist.transport.interface import Network

MAX_AGE_SECONDS = 2.0
_CACHED_RESPONSE_COUNT = 256
_CACHED_ROOT_COUNT = 1024


class RootDirectory:
    def __init__(self, network: Network, get_parent_address: Callable[[], str]) -> None:
        self.get_parent_address = get_parent_address
        self._network = network
        self._responses: TTLCache[tuple[tuple[str, ...], str], dict[str, list[str]]] = TTLCache(
            _CACHED_RESPONSE_COUNT, MAX_AGE_SECONDS, get_time
        )
        self._servers_by_root: TTLCache[str, list[str]] = TTLCache(_CACHED_ROOT_COUNT, MAX_AGE_SECONDS, get_time)

    async def locate_roots(self, roots: tuple[str, ...] = ()) -> dict[str, list[str]]:
        """Return the addresses that serve `roots` at any site or, by default, those of all roots of this site."""
        known_servers = {root: self._servers_by_root.get(root) for root in roots}
        if roots and None not in known_servers.values():
            return {root: addresses for root, addresses in known_servers.items() if addresses}
        return await self._request_servers(roots, writer_root="")

    async def locate_remote_stores(self, writer_root: str, excluded_roots: tuple[str, ...]) -> dict[str, list[str]]:
        """Return the derived stores at other sites that should get copies from `writer_root`, the best first."""
        return await self._request_servers(excluded_roots, writer_root)

    async def _request_servers(self, roots: tuple[str, ...], writer_root: str) -> dict[str, list[str]]:
        if (servers := self._responses.get((roots, writer_root))) is None:
            request = LocateRoots(roots, writer_root)
            response = await self._network.call(self.get_parent_address(), request, timeout=SILENCE_TIMEOUT)
            servers = self._responses[roots, writer_root] = response.get_message(RootServers).servers_by_root
            self._servers_by_root.update({root: servers.get(root, []) for root in roots if not writer_root})
        return servers
