"""The file that has everything a worker needs to join a pool."""

import ssl
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from livehist.errors import InvalidRequestError
from livehist.system.durable_files import write_private_file

FORMAT_VERSION = 1


class JoinToken(Struct, frozen=True, forbid_unknown_fields=True):
    """`authority` is the content of the cluster's ca.pem, or empty if the cluster has no TLS."""

    pool: str
    master_addresses: Annotated[list[str], Meta(min_length=1)]
    secret: str
    authority: str
    format_version: int = FORMAT_VERSION

    def __post_init__(self) -> None:
        if self.format_version != FORMAT_VERSION:
            raise InvalidRequestError(f"format_version is {self.format_version}; expected {FORMAT_VERSION}")

    def __repr__(self) -> str:
        return f"<JoinToken of pool {self.pool}>"


def write_token_file(path: Path, token: JoinToken) -> None:
    try:
        write_private_file(path, msgspec.toml.encode(token))
    except OSError as error:
        raise InvalidRequestError(f"cannot write the join token to {path}: {error}") from error


def read_token_file(path: Path) -> JoinToken:
    try:
        token = msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=JoinToken)
        if token.authority:
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=token.authority)
        return token
    except ssl.SSLError as error:
        raise InvalidRequestError(
            f"the authority in {path} is damaged; `livehist pool token` writes the file again"
        ) from error
    except (OSError, UnicodeError, msgspec.DecodeError, TypeError) as error:
        raise InvalidRequestError(f"cannot read {path} as a file of `livehist pool create`: {error}") from error
