"""Passes the list of valid pools from the leader down to every node, and enforces it there."""

import asyncio
import contextlib
from typing import Generic, TypeVar

from cachetools import TTLCache

from livehist.errors import AuthenticationError
from livehist.membership.permissions import check_permission
from livehist.model.control_messages import Report
from livehist.model.message import Message
from livehist.model.pool_messages import DescribeSite, PoolTrust, SiteSettings
from livehist.tasks import get_time
from livehist.transport.addresses import split_address
from livehist.transport.credentials import Credentials, open_memory_file
from livehist.transport.interface import Handler, Network, Reply, Request
from livehist.transport.pool_workers import WorkerIdentity

RESEND_SECONDS = 10.0  # A one-way message may be lost.
REACHABILITY_TIMEOUT_SECONDS = 0.5  # Within a site. A firewall that drops the connection gives no earlier answer.
_MAX_CHILD_COUNT = 100_000

M = TypeVar("M", bound=Message)


class TrustSender(Generic[M]):
    """Answers the reports of children with `trust`, once it has been set."""

    def __init__(self, network: Network) -> None:
        self.trust: M | None = None
        self._network = network
        self._notified_incarnations = TTLCache[str, None](_MAX_CHILD_COUNT, RESEND_SECONDS, get_time)

    def set_trust(self, trust: M) -> None:
        if trust != self.trust:
            self.trust = trust
            self._notified_incarnations.clear()

    def answer_report(self, report: Report) -> None:
        if self.trust is not None and report.incarnation not in self._notified_incarnations:
            self._notified_incarnations[report.incarnation] = None
            self._network.send(report.address, self.trust)


class PoolGate:
    """The `Handler` and `WorkerGate` of a sub-master or a worker, around its `server`.

    Only a sub-master has `site_settings`.
    """

    def __init__(
        self, server: Handler, network: Network, credentials: Credentials, site_settings: SiteSettings | None
    ) -> None:
        self._server = server
        self._credentials = credentials
        self._site_settings = site_settings
        self._sender = TrustSender[PoolTrust](network)

    def check_worker(self, worker: WorkerIdentity) -> None:
        self._get_pool_name(worker)

    def check_message(self, worker: WorkerIdentity, message: Message) -> None:
        check_permission(worker.name, self._get_pool_name(worker), message)

    def handle_message(self, message: Message) -> None:
        if isinstance(message, PoolTrust):
            self._adopt_trust(message)
            return
        if isinstance(message, Report):
            self._sender.answer_report(message)
        self._server.handle_message(message)

    async def handle_request(self, request: Request) -> Reply:
        if isinstance(request.message, DescribeSite) and self._site_settings is not None:
            if request.message.endpoint is not None:
                await _try_connection(request.message.endpoint)
            return Reply(self._site_settings)
        return await self._server.handle_request(request)

    async def authenticate_user(self, token: str) -> str:
        return await self._server.authenticate_user(token)

    def _get_pool_name(self, worker: WorkerIdentity) -> str:
        if self._sender.trust is None or worker.pool_id not in self._sender.trust.names_by_pool_id:
            raise AuthenticationError(f"the pool of worker {worker.name} is unknown or has been revoked")
        return self._sender.trust.names_by_pool_id[worker.pool_id]

    def _adopt_trust(self, trust: PoolTrust) -> None:
        if self._sender.trust is None or trust.authority != self._sender.trust.authority:
            with open_memory_file(trust.authority) as path:
                for context in self._credentials.list_contexts():
                    context.load_verify_locations(path)
        self._sender.set_trust(trust)


async def _try_connection(endpoint: str) -> None:
    """The worker learns the outcome from its own socket, since another host may have the same private address."""
    with contextlib.suppress(OSError):
        async with asyncio.timeout(REACHABILITY_TIMEOUT_SECONDS):
            (await asyncio.open_connection(*split_address(endpoint)))[1].close()
