"""How a request presents the credentials of its URL, or the bearer token in this process's environment."""

import base64
import hashlib
import os
import urllib.parse
from pathlib import Path

from livehist.errors import ReadError
from livehist.model.urls import strip_credentials

# The URLs of the node's storage roots, one per line. Its scanner and reader processes inherit the variable.
_ROOTS_VARIABLE = "LIVEHIST_BEARER_ROOTS"
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")
_LOGIN_NAME_LENGTH = 8  # The most that XRootD's protocol transmits.


def _list_root_prefixes() -> tuple[str, ...]:
    return tuple(os.environ.get(_ROOTS_VARIABLE, "").splitlines())


def allow_bearer_token(root_location: str) -> None:
    """Let requests under `root_location` carry the token, unless they are unencrypted. Any user can name other URLs."""
    url = urllib.parse.urlsplit(root_location)
    if url.scheme in ("https", "davs") or (url.scheme in ("http", "dav") and url.hostname in _LOOPBACK_HOSTS):
        prefix = strip_credentials(root_location).rstrip("/") + "/"
        os.environ[_ROOTS_VARIABLE] = "\n".join({*_list_root_prefixes(), prefix})


def _read_bearer_token() -> str:
    """Follow WLCG's token discovery, as XRootD's client does. Tokens are renewed in place, so nothing is cached."""
    if token := os.environ.get("BEARER_TOKEN", "").strip():
        return token
    default_paths = [f"{path}/bt_u{os.geteuid()}" for path in (os.environ.get("XDG_RUNTIME_DIR"), "/tmp") if path]
    for path in filter(None, [os.environ.get("BEARER_TOKEN_FILE"), *default_paths]):
        try:
            if token := Path(path).read_text(errors="replace").strip():
                return token
        except OSError as error:
            if path not in default_paths and not isinstance(error, FileNotFoundError):
                raise ReadError(f"cannot read BEARER_TOKEN_FILE: {error.strerror}") from error
    return ""


def add_login_name(url: str) -> str:
    """Return the XRootD `url` with a login name that is unique to the current bearer token, unless it has a name.

    A connection keeps the token of its login, and the client shares one among all URLs with that name and host.
    """
    scheme, _, rest = url.partition("://")
    if "@" in rest.partition("/")[0] or not (token := _read_bearer_token()):
        return url
    digest = base64.b32encode(hashlib.sha256(token.encode()).digest()).decode().lower()
    return f"{scheme}://t{digest[: _LOGIN_NAME_LENGTH - 1]}@{rest}"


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
