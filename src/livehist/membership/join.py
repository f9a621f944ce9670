"""A worker's side of a pool: it makes a key, has the leader certify it, and renews that certificate."""

import asyncio
import contextlib
import functools
import logging
import random
import socket
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NamedTuple, TypeVar

from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from livehist.errors import AuthenticationError, LivehistError, UnavailableError
from livehist.membership.token_file import JoinToken
from livehist.model.node_messages import SubmasterAddress
from livehist.model.pool_messages import Admission, DescribeSite, JoinPool, SiteSettings
from livehist.tasks import get_time
from livehist.transport.addresses import join_address, split_address
from livehist.transport.caller import Caller
from livehist.transport.certificate_builder import encode_key, generate_key
from livehist.transport.credentials import (
    Credentials,
    TlsFiles,
    load_node_credentials,
    load_user_credentials,
    open_memory_file,
)
from livehist.transport.pool_workers import WorkerIdentity, build_worker_address

JOIN_TIMEOUT_SECONDS = 30.0
CALL_TIMEOUT_SECONDS = 3.0
FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.05, 2.0
CHECK_INTERVAL_SECONDS = 0.5
MAX_RENEWAL_RETRY_SECONDS = 30.0
MAX_DETACHED_SECONDS = 300.0  # The batch slot is then given back.

T = TypeVar("T")
logger = logging.getLogger(__name__)


class Membership(NamedTuple):
    """`listening_socket` is reachable at `address`, unless that says that the worker accepts no connection.

    `renew_certificates` takes a function that returns for how many seconds the worker has had no lease.
    It and `locate_submaster` raise once the pool has been revoked.
    """

    authority: str  # See `JoinToken`.
    admission: Admission
    credentials: Credentials
    site_settings: SiteSettings
    address: str
    listening_socket: socket.socket
    renew_certificates: Callable[[Callable[[], float]], Coroutine[Any, Any, None]]
    locate_submaster: Callable[[], Awaitable[SubmasterAddress | None]]


async def _repeat_call(call: Callable[[], Awaitable[T]], deadline: float) -> T:
    delay = FIRST_RETRY_SECONDS
    while True:
        try:
            return await call()
        except UnavailableError:
            if get_time() + delay >= deadline:
                raise
        await asyncio.sleep(random.uniform(delay / 2, delay))
        delay = min(2 * delay, MAX_RETRY_SECONDS)


def _open_listening_socket(submaster_address: str, ports: range) -> socket.socket:
    """Listen on the interface that leads to the sub-master, at a free one of `ports`."""
    family, kind, _, _, destination = socket.getaddrinfo(*split_address(submaster_address), type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, kind) as route:
        route.connect(destination)  # This sends nothing.
        host = route.getsockname()[0]
    for port in random.sample(ports, len(ports)):
        with contextlib.suppress(OSError):
            return socket.create_server((host, port), family=family, backlog=4096)
    raise LivehistError(f"no port from {ports[0]} to {ports[-1]} is free on {host}")


def _take_connection(listening_socket: socket.socket) -> bool:
    listening_socket.setblocking(False)
    try:
        listening_socket.accept()[0].close()
    except BlockingIOError:
        return False
    return True


class PoolWorker:
    """The private key never leaves this process's memory. `label` becomes a part of the worker's name."""

    def __init__(self, token: JoinToken, label: str) -> None:
        self._token = token
        self._master_addresses = token.master_addresses.copy()
        key = generate_key()
        self._key_pem = encode_key(key).decode()
        self._request = JoinPool(key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo), label)
        with open_memory_file(token.authority) as ca_file:
            self._token_credentials = load_user_credentials(token.secret, ca_file if token.authority else None)

    async def join_pool(self, ports: range | None, timeout: float = JOIN_TIMEOUT_SECONDS) -> Membership:
        """With `ports` None, the worker accepts no connection. Otherwise it does if its sub-master can open one."""
        deadline = get_time() + timeout
        try:
            admission = await _repeat_call(self._request_first_admission, deadline)
            credentials, submaster_address = self._build_credentials(admission), admission.submaster_addresses[0]
            listening_socket = _open_listening_socket(submaster_address, ports or range(1))
            endpoint = join_address(*listening_socket.getsockname()[:2])
            with contextlib.closing(Caller(credentials)) as caller:
                request = DescribeSite(endpoint if ports else None)
                response = await _repeat_call(
                    lambda: caller.call(submaster_address, request, (), CALL_TIMEOUT_SECONDS), deadline
                )
        except (LivehistError, OSError) as error:
            raise LivehistError(f"cannot join pool {self._token.pool}: {error}") from error
        address = build_worker_address(admission.name, endpoint if _take_connection(listening_socket) else "")
        renew = functools.partial(self._renew_certificates, credentials, admission.certificate_seconds)
        settings, locate = response.get_message(SiteSettings), functools.partial(self._locate_submaster, credentials)
        return Membership(
            self._token.authority, admission, credentials, settings, address, listening_socket, renew, locate
        )

    async def _renew_certificates(
        self, credentials: Credentials, lifetime: float, measure_detached_seconds: Callable[[], float]
    ) -> None:
        """Renew the certificate at half of its lifetime. Raise once the pool is revoked or the cluster is gone."""
        renew_at, retry_seconds = get_time() + lifetime / 2, min(lifetime / 8, MAX_RENEWAL_RETRY_SECONDS)
        while measure_detached_seconds() < MAX_DETACHED_SECONDS:
            if get_time() >= renew_at:
                renew_at = get_time() + (lifetime / 2 if await self._renew_certificate(credentials) else retry_seconds)
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        raise UnavailableError(f"no sub-master has granted this worker a lease for {MAX_DETACHED_SECONDS:g} s")

    async def _locate_submaster(self, credentials: Credentials) -> SubmasterAddress | None:
        admission = await self._renew_certificate(credentials)
        addresses = admission.submaster_addresses if admission else []
        return SubmasterAddress(addresses[0], addresses[1:]) if addresses else None

    async def _renew_certificate(self, credentials: Credentials) -> Admission | None:
        try:
            admission = await self._request_admission()
        except UnavailableError as error:
            logger.warning("cannot renew the certificate: %s", error)
            return None
        except AuthenticationError as error:
            raise AuthenticationError(f"this worker is no longer in pool {self._token.pool}: {error}") from error
        with open_memory_file(self._key_pem + admission.certificate) as path:
            for context in credentials.list_contexts():
                context.load_cert_chain(path)
        return admission

    async def _request_first_admission(self) -> Admission:
        if (admission := await self._request_admission()).pool_name != self._token.pool:
            raise AuthenticationError(f"the token's secret is that of pool {admission.pool_name}; its file was edited")
        if not admission.submaster_addresses:
            raise UnavailableError(f"the sub-master of site {admission.site} is not attached to the leader")
        return admission

    async def _request_admission(self) -> Admission:
        """Ask each master in turn, beginning with the last leader."""
        errors = []
        with contextlib.closing(Caller(self._token_credentials)) as caller:
            for _ in self._master_addresses:
                try:
                    response = await caller.call(self._master_addresses[0], self._request, (), CALL_TIMEOUT_SECONDS)
                    return response.get_message(Admission)
                except UnavailableError as error:
                    errors.append(str(error))
                    self._master_addresses.append(self._master_addresses.pop(0))
        raise UnavailableError("; ".join(errors))

    def _build_credentials(self, admission: Admission) -> Credentials:
        worker = WorkerIdentity(admission.name, admission.pool_id)
        if not self._token.authority:
            return Credentials(cluster_secret=admission.cluster_secret, worker=worker)
        with (
            open_memory_file(self._token.authority) as ca,
            open_memory_file(self._key_pem + admission.certificate) as key,
        ):
            node = load_node_credentials(TlsFiles(ca, key, key))
        return Credentials(client_context=node.client_context, server_context=node.server_context, worker=worker)
