"""The `Authorization` header of HTTP requests: from a URL's `user:password@`, or the node's bearer token."""

import base64
import os
import urllib.parse
from pathlib import Path

from livehist.errors import ReadError
from livehist.model.urls import strip_credentials

# The URLs of the node's storage roots, one per line. Its scanner and reader processes inherit the variable.
_ROOTS_VARIABLE = "LIVEHIST_BEARER_ROOTS"
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


def _list_root_prefixes() -> tuple[str, ...]:
    return tuple(os.environ.get(_ROOTS_VARIABLE, "").splitlines())


def allow_bearer_token(root_location: str) -> None:
    """Let requests under `root_location` carry the token, unless they are unencrypted. Any user can name other URLs."""
    url = urllib.parse.urlsplit(root_location)
    if url.scheme == "https" or (url.scheme == "http" and url.hostname in _LOOPBACK_HOSTS):
        prefix = strip_credentials(root_location).rstrip("/") + "/"
        os.environ[_ROOTS_VARIABLE] = "\n".join({*_list_root_prefixes(), prefix})


def _read_bearer_token() -> str:
    """The file is read for each request, since tokens are renewed in place."""
    if token := os.environ.get("BEARER_TOKEN", "").strip():
        return token
    try:
        return Path(path).read_text().strip() if (path := os.environ.get("BEARER_TOKEN_FILE")) else ""
    except FileNotFoundError:
        return ""
    except OSError as error:
        raise ReadError(f"cannot read BEARER_TOKEN_FILE: {error.strerror}") from error


def build_authorization_headers(url: str) -> dict[str, str]:
    """urllib3 removes the header when it follows a redirection to another host."""
    parts = urllib.parse.urlsplit(url)
    if parts.username is not None:
        credentials = urllib.parse.unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
        return {"Authorization": f"Basic {base64.b64encode(credentials).decode()}"}
    is_under_root = url.startswith(_list_root_prefixes())
    if is_under_root and ".." not in urllib.parse.unquote(parts.path).split("/") and (token := _read_bearer_token()):
        return {"Authorization": f"Bearer {token}"}
    return {}
