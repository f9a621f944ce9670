"""How the transport identifies, addresses and restricts the workers that have joined a pool.

Such a worker has the address "NAME@host:port", or "NAME@" if it accepts no connection.
"""

import hashlib
from typing import Any, Protocol

from msgspec import Struct

from livehist.errors import AuthenticationError
from livehist.model.message import Message

POOL_AUTHORITY_NAME = "livehist pool authority"
WORKER_DOMAIN = "pool.livehist.invalid"


class WorkerIdentity(Struct, frozen=True, array_like=True):
    name: str
    pool_id: str


class WorkerGate(Protocol):
    """Decides what pool workers may do at a node. Both methods raise `AuthenticationError`."""

    def check_worker(self, worker: WorkerIdentity) -> None:
        """Called for each connection and each frame."""

    def check_message(self, worker: WorkerIdentity, message: Message) -> None: ...


class ClosedGate:
    def check_worker(self, worker: WorkerIdentity) -> None:
        raise AuthenticationError("this node does not serve the workers of pools")

    def check_message(self, worker: WorkerIdentity, message: Message) -> None:
        self.check_worker(worker)


def identify_worker(certificate: dict[str, Any]) -> WorkerIdentity | None:
    """Return the subject of a verified `certificate`, or None if the pool authority has not issued it."""
    issuer, subject = (dict(pair for part in certificate[key] for pair in part) for key in ("issuer", "subject"))
    if issuer.get("commonName") != POOL_AUTHORITY_NAME:
        return None
    return WorkerIdentity(subject["commonName"], subject["organizationalUnitName"])


def build_worker_address(name: str, endpoint: str = "") -> str:
    return f"{name}@{endpoint}"


def split_worker_address(address: str) -> tuple[str, str]:
    """Return the name of the pool worker, and its "host:port". Either may be empty."""
    name, _, endpoint = address.rpartition("@")
    return name, endpoint


def build_worker_hostname(name: str) -> str:
    """Return the only DNS name in the worker's certificate, which thus cannot pass for that of any host."""
    return f"{hashlib.sha256(name.encode()).hexdigest()[:32]}.{WORKER_DOMAIN}"
