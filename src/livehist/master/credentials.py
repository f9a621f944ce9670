"""The masters' copies of users' storage credentials, which exist only in memory and only while a user has work."""

import asyncio
import contextlib
from collections.abc import Callable, Collection

from livehist.master.settings import LeaderSettings
from livehist.model.credentials import ForwardCredential, ReplicateCredentials, StorageCredential
from livehist.tasks import get_time
from livehist.transport.interface import Network

RETENTION_SECONDS = 60.0  # After the user's last query or scan.
REPLICATION_INTERVAL_SECONDS = 5.0


class CredentialTable:
    """It outlives a term: a follower has the last table of its leader, and continues with that if it is elected."""

    def __init__(self, settings: LeaderSettings, network: Network) -> None:
        self._follower_addresses = [address for address in settings.master_addresses if address != settings.address]
        self._network = network
        self._credentials: dict[str, StorageCredential] = {}
        self._used_times: dict[str, float] = {}
        self._changed = asyncio.Event()

    def get_credential(self, user: str) -> StorageCredential:
        return self._credentials.get(user, StorageCredential())

    def adopt_replica(self, message: ReplicateCredentials) -> None:
        self._credentials, self._used_times = message.credentials, {}

    def add_credential(
        self, user: str, message: ForwardCredential, list_active_users: Callable[[], Collection[str]]
    ) -> None:
        current = self.get_credential(user)
        if message.starts_work:
            self._used_times[user] = get_time()
        is_outdated = not current or (current != current.omit_expired() and message.credential.omit_expired())
        is_new = message.credential not in (current, StorageCredential()) and (message.replaces or is_outdated)
        if is_new and (message.starts_work or current or user in list_active_users()):
            self._credentials[user] = message.credential
            self._changed.set()

    async def run_term(self, is_needed: Callable[[], bool], list_active_users: Callable[[], Collection[str]]) -> None:
        """Discard the credentials of idle users, and replicate the others."""
        while True:
            self._changed.clear()
            if self._credentials or is_needed():
                now, active_users = get_time(), list_active_users()
                times = {
                    user: now if user in active_users else self._used_times.get(user, now) for user in self._credentials
                }
                self._used_times = {user: time for user, time in times.items() if now - time < RETENTION_SECONDS}
                self._credentials = {user: self._credentials[user] for user in self._used_times}
                for address in self._follower_addresses:
                    self._network.send(address, ReplicateCredentials(self._credentials.copy()))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(REPLICATION_INTERVAL_SECONDS):
                    await self._changed.wait()
