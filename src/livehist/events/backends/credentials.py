"""How a request presents the credentials of its URL, or the bearer token in this process's environment."""

import base64
import hashlib
import os
import urllib.parse
from pathlib import Path
from typing import NamedTuple

from livehist.errors import ReadError
from livehist.events.backends.interface import AccessDeniedError
from livehist.model.credentials import StorageCredential
from livehist.model.urls import strip_credentials

# The URLs of the node's storage roots, one per line. Its scanner and reader processes inherit the variable.
_ROOTS_VARIABLE = "LIVEHIST_BEARER_ROOTS"
_ANONYMITY_VARIABLE = "LIVEHIST_IGNORES_CREDENTIALS"
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")
_LOGIN_NAME_LENGTH = 8  # The most that XRootD's protocol transmits.


class _UserLogin(NamedTuple):
    token: str
    proxy_path: str
    refusal: str


_user_login: _UserLogin | None = None


def _list_root_prefixes() -> tuple[str, ...]:
    return tuple(os.environ.get(_ROOTS_VARIABLE, "").splitlines())


def allow_bearer_token(root_location: str) -> None:
    """Let requests under `root_location` carry the token, unless they are unencrypted. Any user can name other URLs."""
    url = urllib.parse.urlsplit(root_location)
    if url.scheme in ("https", "davs") or (url.scheme in ("http", "dav") and url.hostname in _LOOPBACK_HOSTS):
        prefix = strip_credentials(root_location).rstrip("/") + "/"
        os.environ[_ROOTS_VARIABLE] = "\n".join({*_list_root_prefixes(), prefix})


def adopt_user_credential(credential: StorageCredential, refusal: str) -> None:
    """Make this process present `credential` and no other. With a `refusal`, every request raises that instead."""
    global _user_login
    _user_login = _UserLogin(credential.token.text if credential.token else "", "", refusal)
    if credential.token:
        os.environ["BEARER_TOKEN"] = credential.token.text
    if credential.proxy:
        os.fchmod(descriptor := os.memfd_create("proxy"), 0o600)  # XRootD refuses a file that others may read.
        os.write(descriptor, credential.proxy.text.encode())
        os.environ["X509_USER_PROXY"] = path = f"/proc/self/fd/{descriptor}"
        _user_login = _user_login._replace(proxy_path=path)
    protocols = ["ztn"] * bool(credential.token) + ["gsi"] * bool(credential.proxy)
    os.environ.update(XrdSecPROTOCOL=",".join(protocols), XrdSecGSICREATEPROXY="0")


def ignore_own_credentials() -> None:
    """Keep this process and its children from presenting any credential that they can discover."""
    os.environ.update({"XrdSecPROTOCOL": "unix", _ANONYMITY_VARIABLE: "1"})


def get_user_proxy_path() -> str:
    return _user_login.proxy_path if _user_login else ""


def read_bearer_token() -> str:
    """Follow WLCG's token discovery, as XRootD's client does. Tokens are renewed in place, so nothing is cached."""
    if _user_login is not None:
        if _user_login.refusal:
            raise AccessDeniedError(_user_login.refusal)
        return _user_login.token
    if _ANONYMITY_VARIABLE in os.environ:
        return ""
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
    if "@" in rest.partition("/")[0] or not (token := read_bearer_token()):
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
    if is_under_root and ".." not in urllib.parse.unquote(parts.path).split("/") and (token := read_bearer_token()):
        return {"Authorization": f"Bearer {token}"}
    return {}
