"""Spreads the cluster authority's newest revocation list, so that only one node has to be installed with it."""

import asyncio
import contextlib
import logging
import ssl
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from livehist.membership.trust import RESEND_SECONDS, TrustSender
from livehist.model.control_messages import Report
from livehist.model.message import Message
from livehist.model.pool_messages import RevocationList
from livehist.system.durable_files import write_private_file
from livehist.transport.credentials import Credentials, open_memory_file
from livehist.transport.interface import Handler, Network, Reply, Request

FILE_NAME = "revoked.pem"  # In the state directory.

logger = logging.getLogger(__name__)


class RevocationRelay:
    """The `Handler` around a node's `server`. Nodes send their list to the masters, and parents to their children.

    The authority signs each list, and only ever adds to it. So the longest is the newest, whoever has sent it.
    """

    def __init__(
        self, server: Handler, network: Network, credentials: Credentials, ca_pem: str, state_directory: Path
    ) -> None:
        self._server = server
        self._network = network
        self._credentials = credentials
        self._authorities = x509.load_pem_x509_certificates(ca_pem.encode()) if ca_pem else []
        self._path = state_directory / FILE_NAME
        self._sender = TrustSender[RevocationList](network)
        self._entry_count = 0
        self._adopt_list(ca_pem)
        with contextlib.suppress(OSError, UnicodeError):
            self._adopt_list(self._path.read_text())

    async def send_to_masters(self, master_addresses: list[str]) -> None:
        while True:
            if self._sender.trust is not None:
                for address in master_addresses:
                    self._network.send(address, self._sender.trust)
            await asyncio.sleep(RESEND_SECONDS)

    def handle_message(self, message: Message) -> None:
        if isinstance(message, Report):
            self._sender.answer_report(message)
        if not isinstance(message, RevocationList):
            self._server.handle_message(message)
        elif message != self._sender.trust and self._adopt_list(message.pem):
            logger.info("adopted a list of %d revoked certificates", self._entry_count)
            asyncio.get_running_loop().run_in_executor(None, self._store_list, message.pem)

    async def handle_request(self, request: Request) -> Reply:
        return await self._server.handle_request(request)

    async def authenticate_user(self, token: str) -> str:
        return await self._server.authenticate_user(token)

    def _adopt_list(self, pem: str) -> bool:
        try:
            revoked = x509.load_pem_x509_crl(pem.encode())
        except ValueError:
            return False
        keys = (item.public_key() for item in self._authorities if item.subject == revoked.issuer)
        if len(revoked) <= self._entry_count or not any(map(revoked.is_signature_valid, keys)):  # type: ignore[arg-type]
            return False
        self._entry_count, pem = len(revoked), revoked.public_bytes(Encoding.PEM).decode()
        with open_memory_file(pem) as path:
            for context in self._credentials.list_contexts():
                context.load_verify_locations(path)
                context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
        self._sender.set_trust(RevocationList(pem))
        return True

    def _store_list(self, pem: str) -> None:
        with contextlib.suppress(OSError):  # Its parent sends it again after a restart.
            write_private_file(self._path, pem.encode())
