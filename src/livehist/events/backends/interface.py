"""What each storage protocol provides."""

import importlib
from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol, cast

from livehist.errors import InvalidRequestError, ReadError
from livehist.model.codec import Buffer
from livehist.model.files import is_url
from livehist.model.urls import HTTP_SCHEMES, XROOTD_SCHEMES, strip_credentials

ByteRange = tuple[int, int]  # (offset, size)
ReadRanges = Callable[[Sequence[ByteRange]], list[Buffer]]

_MODULE_BY_SCHEME = dict.fromkeys(HTTP_SCHEMES, "http") | dict.fromkeys(XROOTD_SCHEMES, "xrootd")


class StaleHandleError(ReadError):
    """The file's stamp changed after it was opened. Its content may or may not have changed."""


class AccessDeniedError(ReadError):
    """The server denies access to the URL."""


class DirectoryEntry(NamedTuple):
    name: str
    is_directory: bool | None  # None if the storage cannot stat the entry, as for a broken symbolic link.
    links_to_ancestor: bool = False


class FileHandle(Protocol):
    """An open file. `stamp` encodes its size and modification times.

    Timestamps have a finite resolution, so only a write after the Unix time `stamp_valid_from` is certain to change
    the stamp. It is infinite if the storage reports no modification time. `full_stamp` includes the fields in which
    mirrors of one file may differ. With `has_weak_stamp`, a modification may have preserved the stamp. It
    has then changed `change_time`, which is 0 unless a server reports one. That differs between mirrors too.
    """

    size: int
    stamp: bytes
    full_stamp: bytes
    stamp_valid_from: float
    has_weak_stamp: bool
    change_time: int

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        """Return the ranges as of `stamp`, or raise `ReadError`. Every range lies within the file."""

    def close(self) -> None: ...


class Backend(Protocol):
    """The functions of a backend module. Each raises `ReadError` if the storage is unreachable."""

    def open_file(self, location: str, allows_replaced: bool = False) -> FileHandle:
        """With `allows_replaced`, the handle may be of a file that another has since replaced at `location`."""

    def read_checksum(self, location: str) -> tuple[str, str]:
        """Return the algorithm and the value of the checksum that the storage has for the file, in a canonical form."""

    def is_file(self, location: str, data_server_count: int | None = None) -> bool:
        """With `data_server_count`, a redirector's data servers are asked, and not its cache."""

    def list_directory(self, location: str, data_server_count: int | None) -> list[DirectoryEntry]:
        """Return the directory's entries, or none if it does not exist. Only a redirector needs the count."""


def build_checksum_error(location: str) -> ReadError:
    return ReadError(
        f"the server has no checksum of {strip_credentials(location)}, but its root has verifies_checksums"
    )


def get_backend(location: str) -> Backend:
    module_name = _MODULE_BY_SCHEME.get(location.partition("://")[0]) if is_url(location) else "local"
    if module_name is None:
        raise InvalidRequestError(
            f"{strip_credentials(location)}: the scheme is not one of {', '.join(_MODULE_BY_SCHEME)}"
        )
    try:
        return cast(Backend, importlib.import_module(f"livehist.events.backends.{module_name}"))
    except ModuleNotFoundError as error:
        raise ReadError(f"{strip_credentials(location)}: {error}; install livehist[{module_name}]") from error
