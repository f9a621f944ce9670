"""What a process gets that contacts servers of a user's choice.

XRootD's client presents any credential that it can find to any server that asks, and a URL or a redirection can name a
credential's path. So such a process has none of the node's variables and is confined like an executor.
"""

import os
from collections.abc import Sequence
from typing import NamedTuple

from livehist.system.access_rules import (
    Rules,
    list_credential_paths,
    list_home_directories,
    list_renewed_credential_paths,
)

_AUTHORITY_VARIABLES = ("SSL_CERT_DIR", "SSL_CERT_FILE", "X509_CERT_DIR", "X509_CERT_FILE")


def get_connection_variables() -> dict[str, str]:
    """Return the node's certificate authorities and XRootD settings. Authentication uses variables with other names."""
    return {
        name: value for name, value in os.environ.items() if name in _AUTHORITY_VARIABLES or name.startswith("XRD_")
    }


class Confinement(NamedTuple):
    """The arguments of `Rules`, which the daemon must choose, since they depend on its variables."""

    hidden_paths: Sequence[str]
    readable_paths: Sequence[str]
    renewed_paths: Sequence[str]

    def build_rules(self, writable_paths: Sequence[str] = ()) -> Rules:
        return Rules(self.hidden_paths, self.readable_paths, writable_paths, self.renewed_paths)


def build_confinement(hidden_paths: Sequence[str], readable_paths: Sequence[str] = ()) -> Confinement:
    """Add the account's own paths and the certificate authorities to those of the node."""
    authorities = [path for name in _AUTHORITY_VARIABLES for path in os.environ.get(name, "").split(os.pathsep) if path]
    return Confinement(
        [*hidden_paths, *list_home_directories(), *list_credential_paths()],
        [*readable_paths, *authorities],
        list_renewed_credential_paths(),
    )
