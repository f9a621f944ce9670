"""A sub-master's or worker's copies of users' storage credentials, which it fetches from its parent when it reads."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from cachetools import LRUCache, TTLCache

from livehist.errors import LivehistError
from livehist.model.credentials import CurrentCredential, GetCredential, Requester, StorageCredential
from livehist.tasks import get_time
from livehist.transport.interface import Network

CALL_TIMEOUT_SECONDS = 5.0
MIN_REFRESH_SECONDS, MAX_REFRESH_SECONDS = 0.5, 20.0
EXPIRY_MARGIN_SECONDS = 2.0  # A request may reach the storage this much later.
RETENTION_SECONDS = 60.0  # After the last read.
_MAX_CACHED_SCOPE_COUNT = 1024


@dataclass
class _Entry:
    credential: StorageCredential = field(default_factory=StorageCredential)
    valid_until: float = -math.inf  # The Unix time at which a part that was valid at the last fetch expires.
    refresh_at: float = -math.inf
    refresh: asyncio.Task[None] | None = None
    first_fetches: LRUCache[str, asyncio.Task[None]] = field(default_factory=lambda: LRUCache(_MAX_CACHED_SCOPE_COUNT))


class CredentialCache:
    """A credential stays in use while the parent is unreachable or has none, as after a restart of all masters."""

    def __init__(self, network: Network, get_parent_address: Callable[[], str]) -> None:
        self._network = network
        self._get_parent_address = get_parent_address
        self._entries = TTLCache[str, _Entry](math.inf, RETENTION_SECONDS, get_time)

    async def get_credential(self, requester: Requester) -> StorageCredential:
        """Wait for the parent only in a new scope, or if the credential is about to expire."""
        entry = self._entries[requester.user] = self._entries.get(requester.user) or _Entry()
        if requester.scope not in entry.first_fetches:
            entry.first_fetches[requester.scope] = asyncio.create_task(self._fetch_credential(entry, requester))
        await asyncio.shield(entry.first_fetches[requester.scope])
        if get_time() >= entry.refresh_at and (entry.refresh is None or entry.refresh.done()):
            entry.refresh = asyncio.create_task(self._fetch_credential(entry, requester))
        if entry.refresh is not None and time.time() + EXPIRY_MARGIN_SECONDS >= entry.valid_until:
            await asyncio.shield(entry.refresh)
        return entry.credential

    def discard_unused(self) -> None:
        self._entries.expire()

    async def _fetch_credential(self, entry: _Entry, requester: Requester) -> None:
        with contextlib.suppress(LivehistError):
            request = GetCredential(requester)
            response = await self._network.call(self._get_parent_address(), request, timeout=CALL_TIMEOUT_SECONDS)
            entry.credential = response.get_message(CurrentCredential).credential or entry.credential
        entry.valid_until = entry.credential.omit_expired().expires_at
        half_life = (entry.valid_until - time.time()) / 2
        entry.refresh_at = get_time() + max(MIN_REFRESH_SECONDS, min(half_life, MAX_REFRESH_SECONDS))
