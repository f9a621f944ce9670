"""What a process presents to its peers, and how it verifies them."""

import contextlib
import os
import ssl
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from msgspec import Struct

from livehist.errors import InvalidRequestError
from livehist.transport.pool_workers import WorkerIdentity


class TlsFiles(Struct, frozen=True, forbid_unknown_fields=True):
    """PEM files: the cluster's certificate authority, and one node's certificate and private key."""

    ca_file: str
    certificate_file: str
    key_file: str

    def resolve_paths(self, resolve: Callable[[str], str]) -> "TlsFiles":
        return TlsFiles(resolve(self.ca_file), resolve(self.certificate_file), resolve(self.key_file))


@dataclass(frozen=True)
class Credentials:
    """A client has a `token`. A node has both TLS contexts or, on loopback, the `cluster_secret`.

    A node that has joined a pool also has its `worker` identity.
    """

    token: str | None = field(default=None, repr=False)
    cluster_secret: str | None = field(default=None, repr=False)
    client_context: ssl.SSLContext | None = None
    server_context: ssl.SSLContext | None = None
    worker: WorkerIdentity | None = None

    def list_contexts(self) -> list[ssl.SSLContext]:
        return [context for context in (self.client_context, self.server_context) if context is not None]


def load_user_credentials(token: str, ca_file: str | Path | None) -> Credentials:
    context = None if ca_file is None else _create_context(ca_file, is_server=False)
    return Credentials(token=token, client_context=context)


@contextlib.contextmanager
def open_memory_file(content: str) -> Iterator[str]:
    """Yield a path that has `content`, since `ssl` loads keys and revocation lists only from files."""
    with open(os.memfd_create("pem"), "w") as file:
        file.write(content)
        file.flush()
        yield f"/proc/self/fd/{file.fileno()}"


def load_node_credentials(files: TlsFiles) -> Credentials:
    client_context = _create_context(files.ca_file, is_server=False)
    server_context = _create_context(files.ca_file, is_server=True)
    server_context.verify_mode = ssl.CERT_OPTIONAL  # Clients present a token instead of a certificate.
    server_context.num_tickets = 0
    for context in (client_context, server_context):
        try:
            context.load_cert_chain(files.certificate_file, files.key_file)
        except OSError as error:
            raise InvalidRequestError(
                f"cannot load certificate_file {files.certificate_file} with key_file {files.key_file}: {error}"
            ) from error
    return Credentials(client_context=client_context, server_context=server_context)


def _create_context(ca_file: str | Path, *, is_server: bool) -> ssl.SSLContext:
    """The context enforces the revocation list in `ca_file`, if it has one."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    try:
        context.load_verify_locations(ca_file)
    except OSError as error:
        raise InvalidRequestError(f"cannot load ca_file {ca_file}: {error}") from error
    if context.cert_store_stats()["crl"]:
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    return context
