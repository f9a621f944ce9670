"""A worker's look-up of the nodes that serve storage roots, for files that no assignment names."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

from cachetools import TTLCache

from livehist.errors import LivehistError, UnavailableError
from livehist.file_service.store_calls import SILENCE_TIMEOUT
from livehist.model.derived_messages import LocateRoots, RootServers
from livehist.tasks import get_time
from livehist.transport.interface import Network

MAX_AGE_SECONDS = 2.0
MAX_REFRESH_SECONDS = 0.5
_CACHED_RESPONSE_COUNT = 256
_CACHED_ROOT_COUNT = 1024

_Servers = dict[str, list[str]]  # Addresses, by root.
_RequestKey = tuple[tuple[str, ...], str]  # The fields of `LocateRoots`.


class _PendingCall(NamedTuple):
    task: asyncio.Task[_Servers]
    started_at: float


class RootDirectory:
    """Concurrent look-ups with equal arguments share one call."""

    def __init__(self, network: Network, get_parent_address: Callable[[], str]) -> None:
        self.get_parent_address = get_parent_address
        self._network = network
        self._responses = TTLCache[_RequestKey, _Servers](_CACHED_RESPONSE_COUNT, MAX_AGE_SECONDS, get_time)
        self._servers_by_root = TTLCache[str, list[str]](_CACHED_ROOT_COUNT, MAX_AGE_SECONDS, get_time)
        self._pending_calls: dict[_RequestKey, _PendingCall] = {}
        self._pinned_responses: list[_Servers] = []

    async def locate_roots(self, roots: tuple[str, ...] = ()) -> _Servers:
        """Return the addresses that serve `roots` at any site or, by default, those of all roots of this site."""
        known_servers = {root: self._get_known_servers(root) for root in roots}
        if roots and None not in known_servers.values():
            return {root: addresses for root, addresses in known_servers.items() if addresses}
        return await self._request_servers((roots, ""))

    @contextlib.asynccontextmanager
    async def pin_roots(self, roots: tuple[str, ...]) -> AsyncIterator[None]:
        """Locate `roots` in one call, whose response does not expire inside the context. A failure is ignored."""
        servers: _Servers = {}
        with contextlib.suppress(LivehistError):
            servers = {root: list[str]() for root in roots} | await self.locate_roots(roots)
        self._pinned_responses.append(servers)
        try:
            yield
        finally:
            self._pinned_responses.remove(servers)

    async def locate_remote_stores(self, writer_root: str, excluded_roots: tuple[str, ...], may_wait: bool) -> _Servers:
        """Return the derived stores at other sites that should get copies from `writer_root`, the best first.

        Unless `may_wait`, raise `UnavailableError` once the call has taken `MAX_REFRESH_SECONDS`. It continues then.
        """
        if not may_wait and (key := (excluded_roots, writer_root)) not in self._responses:
            call = self._start_call(key)
            await asyncio.wait([call.task], timeout=max(0, call.started_at + MAX_REFRESH_SECONDS - get_time()))
            if not call.task.done():
                raise UnavailableError(f"the leader has not named remote stores within {MAX_REFRESH_SECONDS:g} s")
            return call.task.result()
        return await self._request_servers((excluded_roots, writer_root))

    def _get_known_servers(self, root: str) -> list[str] | None:
        pinned_servers = (servers[root] for servers in reversed(self._pinned_responses) if root in servers)
        return self._servers_by_root.get(root, next(pinned_servers, None))

    async def _request_servers(self, key: _RequestKey) -> _Servers:
        servers = self._responses.get(key)
        return await asyncio.shield(self._start_call(key).task) if servers is None else servers

    def _start_call(self, key: _RequestKey) -> _PendingCall:
        if key not in self._pending_calls:
            task = asyncio.create_task(self._call_parent(*key))
            task.add_done_callback(functools.partial(self._finish_call, key))
            self._pending_calls[key] = _PendingCall(task, get_time())
        return self._pending_calls[key]

    def _finish_call(self, key: _RequestKey, task: asyncio.Task[_Servers]) -> None:
        del self._pending_calls[key]
        if not task.cancelled():
            task.exception()  # Its callers may have stopped waiting.

    async def _call_parent(self, roots: tuple[str, ...], writer_root: str) -> _Servers:
        request = LocateRoots(roots, writer_root)
        response = await self._network.call(self.get_parent_address(), request, timeout=SILENCE_TIMEOUT)
        servers = self._responses[roots, writer_root] = response.get_message(RootServers).servers_by_root
        self._servers_by_root.update({root: servers.get(root, []) for root in roots if not writer_root})
        return servers
