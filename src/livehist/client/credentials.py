"""Finds the user's storage credential where `xrdcp` would, and forwards it to a cluster that reads with it."""

import base64
import contextlib
import functools
import json
import math
import os
import threading
import time
import warnings
from collections.abc import Sequence
from pathlib import Path

from livehist.client.connection import LeaderConnection
from livehist.client.settings import ClientSettings
from livehist.errors import InvalidRequestError, LivehistError
from livehist.events.backends.credentials import read_bearer_token
from livehist.model import client_messages as messages
from livehist.model.codec import Buffer
from livehist.model.credentials import (
    MAX_SECRET_LENGTH,
    CredentialReceipt,
    ForwardCredential,
    Secret,
    StorageCredential,
)
from livehist.model.message import Message
from livehist.transport.interface import Response

FORWARDING_VARIABLE = "LIVEHIST_FORWARD_CREDENTIALS"
POLL_INTERVAL_SECONDS = 1.0
RESEND_INTERVAL_SECONDS = 5.0  # All masters may have restarted.
IDLE_POLL_INTERVAL_SECONDS = 10.0  # For a cluster that needs no credential.

_READING_TYPES = (
    messages.CheckFiles,
    messages.GetChunkSpec,
    messages.ReadChunkFile,
    messages.RefreshDataset,
    messages.RegisterDataset,
    messages.ResolveFiles,
    messages.Submit,
    messages.VerifyDataset,
)


def _get_proxy_path() -> Path:
    return Path(os.environ.get("X509_USER_PROXY") or f"/tmp/x509up_u{os.geteuid()}")


def _may_have_credential() -> bool:
    if os.environ.get(FORWARDING_VARIABLE) == "0":
        return False
    with contextlib.suppress(OSError):
        return bool(read_bearer_token()) or _get_proxy_path().is_file()
    return True


def _parse_token(text: str) -> Secret:
    """The storage verifies the token. Its expiry only tells the nodes when to ask for the next."""
    with contextlib.suppress(ValueError, LookupError, TypeError):
        return Secret(text, float(json.loads(base64.urlsafe_b64decode(text.split(".")[1] + "=="))["exp"]))
    return Secret(text, math.inf)


@functools.lru_cache(maxsize=1)
def _parse_proxy(text: str) -> Secret:
    from cryptography import x509  # Clients without a proxy should start quickly.

    if "PRIVATE KEY-----" not in text:
        raise ValueError("it has no private key")
    return Secret(
        text, min(item.not_valid_after_utc for item in x509.load_pem_x509_certificates(text.encode())).timestamp()
    )


def discover_credential() -> StorageCredential:
    token, path = read_bearer_token(), _get_proxy_path()
    if len(token) > MAX_SECRET_LENGTH or not (token.isascii() and token.isprintable()):
        raise InvalidRequestError(f"the bearer token is not one line of at most {MAX_SECRET_LENGTH} ASCII characters")
    try:
        if path.is_file() and path.stat().st_size > MAX_SECRET_LENGTH:
            raise ValueError(f"it exceeds {MAX_SECRET_LENGTH} bytes")
        proxy = _parse_proxy(path.read_text("ascii")) if path.is_file() else None
    except (OSError, ValueError) as error:
        raise InvalidRequestError(f"cannot read the X.509 proxy {path}: {error}") from None
    return StorageCredential(_parse_token(token) if token else None, proxy)


class ForwardingConnection(LeaderConnection):
    """Forwards the credential before each request that reads files, and from then on whenever it is renewed."""

    def __init__(self, settings: ClientSettings, reconnect_timeout: float) -> None:
        super().__init__(settings, reconnect_timeout)
        self._closed = threading.Event()
        self._renewer: threading.Thread | None = None
        self._is_needed: bool | None = None  # The cluster's last answer. No secret goes to it before it needs one.
        self._sent_credential, self._sent_at, self._work_started_at = StorageCredential(), -math.inf, -math.inf

    def open(self) -> None:
        super().open()
        self._start_renewer()  # A first submission then need not wait for the answer.

    def close(self) -> None:
        self._closed.set()
        super().close()

    def call(
        self, message: Message, payload: Sequence[Buffer] = (), *, wait_seconds: float = 0.0, deadline: float = math.inf
    ) -> Response:
        is_resumption = isinstance(message, messages.ControlQuery) and message.action == "resume"
        if self._start_renewer() and (is_resumption or isinstance(message, _READING_TYPES)):
            if self._is_needed is None:
                self._send_credential(ForwardCredential(), deadline)
            if self._is_needed:
                self._forward_for_work(deadline)
        return super().call(message, payload, wait_seconds=wait_seconds, deadline=deadline)

    def _start_renewer(self) -> bool:
        """Return whether the user has had a credential. A forked process lacks the thread, and starts its own."""
        if not (self._renewer and self._renewer.is_alive()) and _may_have_credential():
            self._renewer = threading.Thread(target=self._forward_renewals, name="livehist-credential", daemon=True)
            self._renewer.start()
        return self._renewer is not None

    def _send_credential(self, request: ForwardCredential, deadline: float) -> None:
        self._is_needed = super().call(request, deadline=deadline).get_message(CredentialReceipt).is_needed
        if self._is_needed and request.credential:
            self._sent_credential, self._sent_at = request.credential, time.monotonic()

    def _forward_for_work(self, deadline: float) -> None:
        try:
            credential = discover_credential()
        except LivehistError as error:  # The request may concern only other storage roots.
            warnings.warn(f"no storage credential was forwarded: {error}", RuntimeWarning, stacklevel=2)
            return
        if credential != self._sent_credential or time.monotonic() >= self._work_started_at + POLL_INTERVAL_SECONDS:
            self._send_credential(ForwardCredential(credential, starts_work=True, replaces=True), deadline)
            self._work_started_at = time.monotonic()

    def _forward_renewals(self) -> None:
        while not self._closed.is_set():
            with contextlib.suppress(LivehistError):
                if not self._is_needed:
                    self._send_credential(ForwardCredential(), math.inf)
                if self._is_needed:
                    credential, previous = discover_credential(), self._sent_credential
                    is_being_rewritten = (previous.token and not credential.token) or (
                        previous.proxy and not credential.proxy
                    )
                    credential = previous if is_being_rewritten and previous == previous.omit_expired() else credential
                    if credential != previous or time.monotonic() >= self._sent_at + RESEND_INTERVAL_SECONDS:
                        replaces = bool(previous) and credential != previous
                        self._send_credential(ForwardCredential(credential, replaces=replaces), math.inf)
            self._closed.wait(IDLE_POLL_INTERVAL_SECONDS if self._is_needed is False else POLL_INTERVAL_SECONDS)
