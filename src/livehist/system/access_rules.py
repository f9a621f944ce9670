"""Which paths a confined process may read and write. A path without a rule is read-only."""

import os
import pwd
import re
import sys
from collections.abc import Container, Iterable
from contextlib import suppress
from enum import Enum, auto
from pathlib import Path

import livehist

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")

_PLACEHOLDER_HOME_DIRECTORIES = {"/", "/bin", "/dev", "/sbin", "/usr/bin", "/usr/sbin", os.devnull}
# They name files, directories or sockets that authenticate their reader as this account.
_CREDENTIAL_VARIABLES = (
    "AWS_SHARED_CREDENTIALS_FILE",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "BEARER_TOKEN_FILE",
    "CREDENTIALS_DIRECTORY",
    "GOOGLE_APPLICATION_CREDENTIALS",
    "KRB5CCNAME",
    "KRB5_CLIENT_KTNAME",
    "KRB5_KTNAME",
    "NETRC",
    "OIDC_SOCK",
    "SSH_AUTH_SOCK",
    "SSL_CLIENT_CERT",
    "UV_CONFIG_FILE",
    "UV_CREDENTIALS_DIR",
    "X509_USER_KEY",
    "X509_USER_PROXY",
    "XDG_RUNTIME_DIR",
    "XrdSecGSIUSERKEY",
    "XrdSecGSIUSERPROXY",
    "XrdSecSSSKT",
    "XrdSecsssKT",
    "_CONDOR_CREDS",
)
# XRootD's client, or the HTTP backend, presents these to a storage server.
_STORAGE_VARIABLE_PATTERN = re.compile(
    r"BEARER_TOKEN(_FILE)?|KRB5CCNAME|X509_USER_(KEY|PROXY)|XrdSec(GSIUSER.*|(?i:sss)KT)"
)
_STORAGE_CREDENTIAL_PATHS = (
    "$XDG_RUNTIME_DIR/bt_u{user_id}",
    "/tmp/bt_u{user_id}",
    "/tmp/krb5cc_{user_id}",
    "/tmp/x509up_u{user_id}",
    "~/.globus/userkey.pem",
    "~/.xrd/sss.keytab",
)
_KERBEROS_TYPE_PREFIX = re.compile(r"^(FILE|WRFILE|DIR):")
_OTHER_TYPE_PREFIX = re.compile(r"[A-Z]+:")  # Such as KEYRING: or KCM:, which name no file.
_DEFAULT_CREDENTIAL_PATHS = (
    "/etc/grid-security/hostkey.pem",
    "/etc/krb5.keytab",
    "/etc/uv",
    "/etc/xdg/uv",
    "/run/.heim_org.h5l.kcm-socket",
    "/run/docker.sock",
    "/run/screen",
    "/run/secrets",
    "/run/user/{user_id}",
    "/tmp/bt_u{user_id}",
    "/tmp/krb5cc_{user_id}",
    "/tmp/tmux-{user_id}",
    "/tmp/vt_u{user_id}",
    "/tmp/x509up_u{user_id}",
    "~/.globus",
    "~/.xrd",
)


class Access(Enum):
    HIDDEN = auto()
    READ_ONLY = auto()
    WRITABLE = auto()


class Rules:
    """A path has its nearest ancestor's rule. The Python installation is readable, and /dev/shm hidden.

    A rule applies only if its path exists, unless that is one of the `hidden_paths` and also in `renewed_paths`.
    """

    def __init__(
        self,
        hidden_paths: Iterable[str],
        readable_paths: Iterable[str],
        writable_paths: Iterable[str],
        renewed_paths: Container[str] = (),
    ) -> None:
        rules = [
            (Path(os.path.abspath(path)), Path(os.path.realpath(path)), access)
            for access, paths in (
                (Access.READ_ONLY, [*_list_installation_paths(), *readable_paths]),
                (Access.HIDDEN, [str(SHARED_MEMORY_DIRECTORY), *hidden_paths]),
                (Access.WRITABLE, writable_paths),
            )
            for path in dict.fromkeys(paths)
            if os.path.exists(path) or (access is Access.HIDDEN and path in renewed_paths)
        ]
        self.real_path_by_alias = {
            path: real_path for path, real_path, access in rules if path != real_path and access is not Access.HIDDEN
        }
        # Real paths, ancestors first, whose access differs from their parent directory's.
        self.access_by_path: dict[Path, Access] = {}
        for path, access in sorted({real_path: access for _, real_path, access in rules}.items()):
            if access is not self._get_access(path):
                self.access_by_path[path] = access

    def list_paths(self, access: Access) -> list[Path]:
        return [path for path, path_access in self.access_by_path.items() if path_access is access]

    def _get_access(self, path: Path) -> Access:
        ancestors = [other for other in self.access_by_path if path.parts[: len(other.parts)] == other.parts]
        return self.access_by_path[ancestors[-1]] if ancestors else Access.READ_ONLY


def _list_installation_paths() -> list[str]:
    library_paths = os.environ.get("LD_LIBRARY_PATH", "").split(os.pathsep)
    return [sys.prefix, sys.base_prefix, *livehist.__path__, *sys.path, *library_paths]


def list_home_directories() -> list[str]:
    paths = {os.path.expanduser("~")}
    with suppress(KeyError):
        paths.add(pwd.getpwuid(os.geteuid()).pw_dir)
    return sorted(set(map(os.path.realpath, paths)) - _PLACEHOLDER_HOME_DIRECTORIES)


def get_user_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "livehist")


def list_credential_paths() -> list[str]:
    """Return where storage clients and uv look for this account's credentials."""
    return sorted({*list_renewed_credential_paths(), *_expand_default_paths()})


def find_storage_credential() -> str | None:
    """Return the name of a variable, or a path, from which a storage client would take this account's credential."""
    names = [name for name, value in os.environ.items() if _STORAGE_VARIABLE_PATTERN.fullmatch(name) and value]
    templates = (os.path.expandvars(path.format(user_id=os.geteuid())) for path in _STORAGE_CREDENTIAL_PATHS)
    credentials = [f"${name}" for name in sorted(names) if os.environ[name] != os.devnull]
    return next(iter([*credentials, *filter(os.path.exists, map(os.path.expanduser, templates))]), None)


def _expand_default_paths() -> list[str]:
    return [os.path.expanduser(path.format(user_id=os.geteuid())) for path in _DEFAULT_CREDENTIAL_PATHS]


def list_renewed_credential_paths() -> list[str]:
    """Return the credentials that an agent may create at any time.

    To deny an absent path, Landlock must deny every later entry of its ancestors, so this omits the defaults in /etc.
    """
    values = [path for path in _expand_default_paths() if path.startswith("/tmp/")]
    for name in _CREDENTIAL_VARIABLES:
        value = _KERBEROS_TYPE_PREFIX.sub("", original := os.environ.get(name, ""))
        if original.startswith("DIR::"):  # One cache of a collection, whose other caches are beside it.
            values += [value[1:], os.path.dirname(value[1:])]
        elif not _OTHER_TYPE_PREFIX.match(value):
            values.append(value)
    # Containers often set XDG_RUNTIME_DIR to /tmp, and disable a credential with /dev/null.
    return sorted({os.path.abspath(value) for value in values if value} - {"/", "/tmp", os.devnull})
