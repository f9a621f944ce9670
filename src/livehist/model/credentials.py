"""Users' storage credentials, and the messages that carry them. No process writes one to a file or a log."""

import math
import time
from typing import Annotated

from msgspec import Meta, Struct

from livehist.model.message import Message

MAX_SECRET_LENGTH = 32 << 10


class Secret(Struct, frozen=True, array_like=True):
    """`expires_at` is a Unix time, and infinite for an opaque token."""

    text: Annotated[str, Meta(max_length=MAX_SECRET_LENGTH, pattern=r"^[^\x00]+$")]
    expires_at: float

    def __repr__(self) -> str:
        return f"Secret(..., {self.expires_at})"


class StorageCredential(Struct, frozen=True, array_like=True):
    """A bearer token, and an X.509 proxy with its key in PEM. It is false if it has neither."""

    token: Secret | None = None
    proxy: Secret | None = None

    def __bool__(self) -> bool:
        return bool(self.token or self.proxy)

    @property
    def expires_at(self) -> float:
        """The time at which its first part expires."""
        return min((item.expires_at for item in (self.token, self.proxy) if item), default=-math.inf)

    def omit_expired(self) -> "StorageCredential":
        now = time.time()
        return StorageCredential(
            *(item if item and now < item.expires_at else None for item in (self.token, self.proxy))
        )

    def explain_unusable(self, user: str) -> str:
        """Return why no storage can be read with this credential of `user`, or ""."""
        if self.omit_expired():
            return ""
        problem = "has expired" if self else "is not known to the cluster"
        return (
            f"the storage credential of user {user!r} {problem}; obtain a bearer token or an X.509 proxy, "
            "and keep a client connected, which forwards it and its renewals"
        )


class Requester(Struct, frozen=True, array_like=True):
    """The user for whom a file is read. A node fetches the credential anew for each `scope`: a job or a scan."""

    user: str = ""
    scope: str = ""


class ForwardCredential(Message):
    """From a client. Answered with `CredentialReceipt`. With an empty `credential`, it only asks for that answer.

    Unless it `starts_work`, the leader keeps it only while the user has work. Unless it `replaces` the leader's, it
    applies only if that is absent or has expired.
    """

    credential: StorageCredential = StorageCredential()
    starts_work: bool = False
    replaces: bool = False


class CredentialReceipt(Message):
    is_needed: bool  # Whether any storage root has `credentials = "user"`.


class GetCredential(Message):
    """From a node to its parent. Answered with `CurrentCredential`."""

    requester: Requester


class CurrentCredential(Message):
    credential: StorageCredential


class ReplicateCredentials(Message):
    """From the leader to the other masters: all that it has, by user."""

    credentials: dict[str, StorageCredential]
