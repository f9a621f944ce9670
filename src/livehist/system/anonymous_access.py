"""What a process gets that contacts servers of a user's choice.

XRootD's client presents any credential that it can find to any server that asks, and a URL or a redirection can name a
credential's path. So such a process has none of the node's variables and is confined like an executor.
"""

import os

from livehist.system.access_rules import list_credential_paths, list_home_directories

_AUTHORITY_VARIABLES = ("SSL_CERT_DIR", "SSL_CERT_FILE", "X509_CERT_DIR", "X509_CERT_FILE")


def get_connection_variables() -> dict[str, str]:
    """Return the node's certificate authorities and XRootD settings. Authentication uses variables with other names."""
    return {
        name: value for name, value in os.environ.items() if name in _AUTHORITY_VARIABLES or name.startswith("XRD_")
    }


def list_authority_paths() -> list[str]:
    return [path for name in _AUTHORITY_VARIABLES for path in os.environ.get(name, "").split(os.pathsep) if path]


def list_account_paths() -> list[str]:
    """Return the paths to hide in addition to the node's own."""
    return [*list_home_directories(), *list_credential_paths()]
