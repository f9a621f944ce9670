"""The administrator's calls that concern pools."""

from pathlib import Path
from typing import Self

from livehist.client.connection import LeaderConnection
from livehist.client.settings import ClientSettings, parse_url
from livehist.membership.token_file import JoinToken, write_token_file
from livehist.model import pool_messages as messages

RECONNECT_TIMEOUT = 60.0


class PoolClient:
    def __init__(self, settings: ClientSettings) -> None:
        self._settings = settings
        self._connection = LeaderConnection(settings, RECONNECT_TIMEOUT)

    def __enter__(self) -> Self:
        self._connection.open()
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close()

    def create_pool(
        self, name: str, site: str, token_path: Path, certificate_seconds: float = messages.DEFAULT_CERTIFICATE_SECONDS
    ) -> None:
        """A pool whose token cannot be written is removed again."""
        self._connection.call(messages.CreatePool(name, site, certificate_seconds))
        try:
            self.write_token(name, token_path)
        except ValueError:
            self.revoke_pool(name)
            raise

    def write_token(self, name: str, token_path: Path) -> None:
        """The token has the masters' own addresses, and then any other in this client's URL."""
        answer = self._connection.call(messages.GetJoinSecret(name)).get_message(messages.JoinSecret)
        addresses = list(dict.fromkeys([*answer.master_addresses, *parse_url(self._settings.url)]))
        authority = Path(self._settings.ca_file).read_text() if self._settings.ca_file else ""
        write_token_file(token_path, JoinToken(name, addresses, answer.secret, authority))

    def revoke_pool(self, name: str) -> None:
        self._connection.call(messages.RevokePool(name))

    def list_pools(self) -> list[messages.PoolInfo]:
        return self._connection.call(messages.ListPools()).get_message(messages.Pools).pools

    def get_demand(self, name: str, job_count: int) -> messages.Demand:
        """Also tell the leader that the pool has `job_count` unfinished batch jobs."""
        return self._connection.call(messages.GetDemand(name, job_count)).get_message(messages.Demand)
