"""Where a client finds its cluster: arguments, then environment variables, then a TOML file."""

import os
import re
from pathlib import Path

import msgspec
from msgspec import Struct

from livehist.errors import InvalidRequestError
from livehist.system.durable_files import write_private_file

URL_PREFIX = "livehist://"
_ADDRESS_PATTERN = re.compile(r"[^\s/@]+:(\d{1,5})")


class ClientSettings(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """`ca_file` is the certificate of the cluster's authority. Without it, the client does not use TLS."""

    url: str
    token: str
    ca_file: str | None = None

    def __repr__(self) -> str:
        return f"ClientSettings(url={self.url!r}, token=..., ca_file={self.ca_file!r})"


def get_settings_path() -> Path:
    return Path(os.environ.get("LIVEHIST_CONFIG") or "~/.config/livehist/client.toml").expanduser()


def save_settings(settings: ClientSettings, path: str | os.PathLike[str] | None = None) -> Path:
    """Write `settings` atomically to a file that only its owner can read, and return its path."""
    path = get_settings_path() if path is None else Path(path)
    write_private_file(path, msgspec.toml.encode(settings))
    return path


def read_settings(path: Path) -> ClientSettings:
    """Read a settings file. A relative `ca_file` is relative to the file's directory."""
    try:
        settings = msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=ClientSettings)
    except FileNotFoundError:
        raise InvalidRequestError(
            f"no cluster is configured: pass url and token, set LIVEHIST_URL and LIVEHIST_TOKEN, or create {path}"
        ) from None
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise InvalidRequestError(f"cannot read {path}: {error}") from error
    ca_file = settings.ca_file and str(path.resolve().parent / Path(settings.ca_file).expanduser())
    return ClientSettings(settings.url, settings.token, ca_file)


def resolve_settings(
    url: str | None = None, token: str | None = None, ca_file: str | os.PathLike[str] | None = None
) -> ClientSettings:
    """Fill in the omitted values. The file's token and `ca_file` apply only to the cluster that the file names."""
    url = url or os.environ.get("LIVEHIST_URL")
    token = token or os.environ.get("LIVEHIST_TOKEN")
    ca_file = os.fspath(ca_file or os.environ.get("LIVEHIST_CA_FILE", "")) or None
    path = get_settings_path()
    if url and token and (ca_file or not path.exists()):
        return ClientSettings(url, token, ca_file)
    saved = read_settings(path)
    if not url or set(parse_url(url)) <= set(parse_url(saved.url)):
        return ClientSettings(url or saved.url, token or saved.token, ca_file or saved.ca_file)
    if not token:
        raise InvalidRequestError(f"no token for {url}: pass token or set LIVEHIST_TOKEN ({path} is for {saved.url})")
    return ClientSettings(url, token, ca_file)


def parse_url(url: str) -> list[str]:
    """Return the master addresses of "livehist://host:port[,host:port...]"."""
    addresses = [address.strip() for address in url.strip().removeprefix(URL_PREFIX).rstrip("/").split(",")]
    for address in addresses:
        if not (match := _ADDRESS_PATTERN.fullmatch(address)) or int(match[1]) > 65535:
            raise InvalidRequestError(f"url must have the form {URL_PREFIX}host:port[,host:port...], not {url!r}")
    return addresses
