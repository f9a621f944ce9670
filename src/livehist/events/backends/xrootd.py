"""Files at root:// URLs, read with XRootD's vector reads."""

import contextlib
import functools
import itertools
import math
import random
import socket
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from XRootD.client.env import EnvPutInt
from XRootD.client.file import File
from XRootD.client.filesystem import FileSystem
from XRootD.client.flags import DirListFlags, HostTypes, QueryCode, StatInfoFlags
from XRootD.client.url import URL

from livehist.errors import ReadError
from livehist.events.backends.byte_ranges import Part, assemble_ranges, batch_ranges, coalesce_ranges
from livehist.events.backends.credentials import add_login_name
from livehist.events.backends.interface import (
    AccessDeniedError,
    ByteRange,
    DirectoryEntry,
    StaleHandleError,
    build_checksum_error,
)
from livehist.events.backends.retries import (
    Attempt,
    QueueFullError,
    ServerError,
    TransientError,
    call_with_retries,
    compute_timeout,
    reports_full_queue,
)
from livehist.events.backends.threads import map_concurrently, start_call
from livehist.model.codec import Buffer
from livehist.model.urls import redact_message, split_parameters, strip_credentials

# A server's default limits are 1024 elements per vector read and 2 MiB - 16 bytes per element.
MAX_ELEMENT_COUNT = 1024
MAX_ELEMENT_BYTES = 1 << 20
MAX_VECTOR_BYTES = 8 << 20
MAX_CONCURRENT_READ_COUNT = 8
MAX_CONCURRENT_STAT_COUNT = 16

# A server shares one descriptor among all clients of a path, so an open file hides the one that has replaced it.
IDLE_CLOSE_SECONDS = 2.0
REPLACEMENT_TIMEOUT = 3 * IDLE_CLOSE_SECONDS

PING_TIMEOUT = 2.0
_QUEUE_PROBE_TIMEOUT = 25.0  # Below the 30 s for which a server with a full checksum queue asks to wait.
HUNG_SERVER_SECONDS = 60.0  # For this long, a redirector is asked for another data server.

_AUTHENTICATION_FAILED = 204  # errAuthFailed
_OPERATION_EXPIRED = 206  # errOperationExpired
_ERROR_RESPONSE = 400  # errErrorResponse
_IS_CACHE = 0x80  # kXR_attrCache
_IS_PROXY = 0x200  # kXR_attrProxy
_NOT_AUTHORIZED = 3010  # kXR_NotAuthorized
_NOT_FOUND = 3011  # kXR_NotFound
_UNSUPPORTED = 3013  # kXR_Unsupported
_PARTIAL_SUCCESS = 3  # suPartial
_PREFER_HOST_NAMES = 256  # kXR_prefname: certificates name hosts, not addresses.

# By default the client waits 2 minutes between connection attempts, and fails all requests to a server for
# 30 minutes after a connection error. `call_with_retries` replaces both. XRD_* environment variables take precedence.
EnvPutInt("ConnectionRetry", 1)
EnvPutInt("ConnectionWindow", 15)
EnvPutInt("StreamErrorWindow", 0)
EnvPutInt("TimeoutResolution", 1)


_hung_hosts: dict[tuple[str, str], float] = {}  # The end of its exclusion, by redirector and data server.


class _NotFoundError(ReadError):
    """The server has no file or directory at the URL."""


class _ExpiredError(TransientError):
    """The timeout has passed, or the server has asked to wait beyond it."""


def _call_server(url: str, method: Callable[..., Any], *arguments: object, timeout: float = 0.0) -> Any:
    status, response = method(*arguments, timeout=math.ceil(timeout or compute_timeout()))
    if status.ok and status.code == _PARTIAL_SUCCESS:
        raise TransientError("the response is incomplete")
    if status.ok:
        return response
    message = redact_message(status.message.strip(), url)
    if status.errno == _NOT_FOUND:
        raise _NotFoundError(f"cannot open {strip_credentials(url)}: {message}")
    if status.errno == _UNSUPPORTED:
        raise ReadError(f"cannot read {strip_credentials(url)}: {message}")
    if status.errno == _NOT_AUTHORIZED or status.code == _AUTHENTICATION_FAILED:
        raise AccessDeniedError(f"cannot read {strip_credentials(url)}: {message}")
    if status.code == _OPERATION_EXPIRED:
        raise _ExpiredError(message)
    raise (ServerError if status.code == _ERROR_RESPONSE else TransientError)(message)


def _encode_stamp(status: Any) -> bytes:
    return b"%d %d" % (status.size, status.modtime)


def _request_host_type(location: str, timeout: float = 0.0) -> int:
    protocol = _call_server(location, _open_file_system(URL(location)).protocol, timeout=timeout)
    # XRootD clients up to 6.2.0 leave both fields in network byte order. A protocol version has 16 bits.
    return int(socket.ntohl(protocol.hostinfo) if protocol.version > 0xFFFF else protocol.hostinfo)


def _is_cache(location: str) -> bool:
    """Return whether the server answers, and fetches its files from an origin, which can take minutes.

    This needs a connection of its own, since a server answers the requests of one in order.
    """
    url = URL(location)
    with contextlib.suppress(ReadError, TransientError):
        host_type = _request_host_type(f"{url.protocol}://probe@{url.hostname}:{url.port}", PING_TIMEOUT)
        return bool(host_type & (_IS_CACHE | _IS_PROXY))
    return False


def _is_replaced(file: Any, status: Any) -> bool:
    """Return whether the data server has another file at the path of the open `file`, which has `status`."""
    url = URL(location := file.get_property("LastURL"))
    try:
        path_status = _call_server(location, _open_file_system(url).stat, url.path_with_params)
    except (ReadError, TransientError):  # The data servers of some storage systems answer only for open files.
        return False
    if path_status.size != status.size:
        return True
    has_other_id = bool(path_status.id != status.id)
    has_other_times = (path_status.modtime, path_status.ctime) != (status.modtime, status.ctime)
    if not (status.ctime and path_status.ctime and (has_other_id or has_other_times)):
        return False  # A server without change times may not report real IDs or times.
    if not (host_type := _request_host_type(location)) & _IS_PROXY:
        return has_other_id
    # A plain proxy gives all files one ID. A cache, which older servers do not declare, mixes the IDs and times of its
    # origin and of its own copy.
    return not (has_other_id or host_type & _IS_CACHE)


def _exclude_hung_servers(url: str, previous_file: Any) -> None:
    """Ping the data server of `previous_file`, or else those that the redirector of `url` locates the file at."""
    redirector = URL(url)

    def ping_server(address: str) -> None:
        server = URL(f"{redirector.protocol}://{address}")
        if server.hostname != redirector.hostname:
            try:
                _call_server(url, _open_file_system(server).ping, timeout=PING_TIMEOUT)
            except (ReadError, ServerError):  # It has answered.
                pass
            except TransientError:
                _hung_hosts[redirector.hostid, server.hostname] = time.monotonic() + HUNG_SERVER_SECONDS

    with contextlib.suppress(ReadError, TransientError):
        if previous_file is not None:
            addresses = [previous_file.get_property("DataServer")]
        else:
            locate = _open_file_system(redirector).locate
            locations = _call_server(url, locate, redirector.path_with_params, _PREFER_HOST_NAMES, timeout=PING_TIMEOUT)
            addresses = [location.address for location in locations]
        map_concurrently(ping_server, addresses, MAX_CONCURRENT_STAT_COUNT)


def _open_url(url: str, timeout: float) -> Any:
    """A hung data server is used only if the redirector has no other."""
    redirector, now = URL(url).hostid, time.monotonic()
    if hosts := [host for (origin, host), end in list(_hung_hosts.items()) if origin == redirector and now < end]:
        parameter = f"{'&' if split_parameters(url)[1] else '?'}tried={','.join(hosts)}"
        with contextlib.suppress(ReadError, ServerError):
            _call_server(url, (file := File()).open, add_login_name(url + parameter), timeout=timeout)
            return file
    _call_server(url, (file := File()).open, add_login_name(url), timeout=timeout)
    return file


class XrootdFile:
    """The server's descriptor is closed while no call has used it for `IDLE_CLOSE_SECONDS`."""

    def __init__(self, url: str, allows_replaced: bool = False) -> None:
        self._url = url
        self._file: Any = None
        self._lock = threading.Lock()
        self._call_count = 0
        self._has_idle_timer, self._idle_deadline = False, 0.0
        status = self._open_file(allows_replaced)
        self.size: int = status.size
        self.stamp = self.full_stamp = _encode_stamp(status)
        # Restoring a modification time leaves a later change time. Older servers report no change time.
        self.change_time: int = status.ctime or 0
        self.stamp_valid_from: float = max(status.modtime, self.change_time) + 1.0
        self.has_weak_stamp = not 0 < self.change_time <= status.modtime

    def _open_file(self, allows_replaced: bool) -> Any:
        """Return the status of the file that is at the path now, unless `allows_replaced`."""

        def read_status(file: Any, timeout: float) -> Any:
            # Without `force`, the client returns the status that came with the response to the open request.
            status = _call_server(self._url, file.stat)
            return None if not allows_replaced and _is_replaced(file, status) else status

        deadline = time.monotonic() + REPLACEMENT_TIMEOUT
        while (status := self._call_with_file(read_status)) is None:
            self.close()
            if time.monotonic() >= deadline:
                raise ReadError(
                    f"{strip_credentials(self._url)} was replaced, but its server returns the previous file while any "
                    "client has that open; try again when they have closed it"
                )
            # Other clients that wait must not keep the descriptor open between them.
            time.sleep(random.SystemRandom().uniform(0.1, 0.5) * IDLE_CLOSE_SECONDS)
        return status

    def _call_with_file(self, operation: Callable[[Any, float], Any], byte_count: int = 0) -> Any:
        """Call `operation` with the open file, which concurrent calls share. Each retry opens the URL again."""
        with self._lock:
            self._call_count += 1
            first_file = self._file

        def attempt_operation(attempt: Attempt) -> Any:
            if (file := first_file) is None or attempt.number:
                if attempt.number == 1:
                    _exclude_hung_servers(self._url, first_file)
                self._file = None
                file = _open_url(self._url, attempt.timeout)
            result = operation(file, attempt.timeout)
            self._file = file
            return result

        try:
            return call_with_retries(attempt_operation, self._url, byte_count, functools.partial(_is_cache, self._url))
        except ReadError:
            self._file = None
            raise
        finally:
            with self._lock:
                self._call_count -= 1
                self._restart_idle_timer()

    def _restart_idle_timer(self) -> None:
        """A timer is a thread, so a running one is left to find the later deadline."""
        self._idle_deadline = time.monotonic() + IDLE_CLOSE_SECONDS
        if self._file is not None and not self._has_idle_timer:
            self._has_idle_timer = True
            start_call(functools.partial(_close_when_idle, self))

    def close_if_idle(self) -> float:
        """Return the seconds until the next check, or 0 if the descriptor is closed."""
        with self._lock:
            seconds = IDLE_CLOSE_SECONDS if self._call_count else self._idle_deadline - time.monotonic()
            if self._file is not None and seconds > 0:
                return seconds
            self._has_idle_timer = False
            self.close()
            return 0.0

    def _read_elements(self, elements: list[ByteRange], file: Any, timeout: float) -> list[Part]:
        chunks = _call_server(self._url, file.vector_read, elements, timeout=timeout).chunks
        if _encode_stamp(_call_server(self._url, functools.partial(file.stat, force=True))) != self.stamp:
            raise StaleHandleError(f"{strip_credentials(self._url)} changed while it was being read")
        if [(chunk.offset, len(chunk.buffer)) for chunk in chunks] != elements:
            raise TransientError("the server returned other ranges than those requested")
        return [(chunk.offset, chunk.buffer) for chunk in chunks]

    def _read_batch(self, elements: list[ByteRange]) -> list[Part]:
        byte_count = sum([size for _, size in elements])
        return list(self._call_with_file(functools.partial(self._read_elements, elements), byte_count))

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        """The client rejects the response to a vector read with equal elements, as RNTuple's shared pages have."""
        elements = coalesce_ranges(ranges, 0, MAX_ELEMENT_BYTES)
        batches = batch_ranges(elements, MAX_ELEMENT_COUNT, MAX_VECTOR_BYTES)
        parts = itertools.chain(*map_concurrently(self._read_batch, batches, MAX_CONCURRENT_READ_COUNT))
        return assemble_ranges(elements, list(parts), ranges)

    def close(self) -> None:
        """Close in the background, since the server may not answer."""
        file, self._file = self._file, None
        if file is not None:
            start_call(functools.partial(_call_server, self._url, file.close))


def _close_when_idle(handle: XrootdFile) -> None:
    while seconds := handle.close_if_idle():
        time.sleep(seconds)


open_file = XrootdFile


def _open_file_system(url: Any) -> Any:
    return FileSystem(add_login_name(f"{url.protocol}://{url.hostid}"))


def _query_file_system(location: str, method_name: str, *arguments: object, prefix: str = "") -> Any:
    """Return the response of a `FileSystem` method for the URL's path, or None if the path does not exist."""
    url = URL(location)
    method = getattr(_open_file_system(url), method_name)
    path = prefix + url.path_with_params
    try:
        return call_with_retries(
            lambda attempt: _call_server(location, method, path, *arguments, timeout=attempt.timeout), location
        )
    except _NotFoundError:
        return None


def read_checksum(location: str) -> tuple[str, str]:
    query, path = _open_file_system(url := URL(location)).query, url.path_with_params
    may_refuse = reports_full_queue.get()

    def request_checksum(attempt: Attempt) -> Any:
        timeout, started_at = _QUEUE_PROBE_TIMEOUT if may_refuse else attempt.timeout, time.monotonic()
        try:
            return _call_server(location, query, QueryCode.CHECKSUM, path, timeout=timeout)
        except _ExpiredError:
            if may_refuse and time.monotonic() < started_at + timeout / 2:
                raise QueueFullError(
                    f"the checksum queue of the server of {strip_credentials(location)} is full"
                ) from None
            raise

    words = call_with_retries(request_checksum, location).rstrip(b"\0").decode(errors="replace").lower().split()
    if len(words) != 2:
        raise build_checksum_error(location)
    return words[0], words[1].lstrip("0")


def _is_directory(status: Any) -> bool:
    return bool(status.flags & StatInfoFlags.IS_DIR)


def _split_url(location: str) -> tuple[str, str]:
    """Return the URL of the parent directory and the base name, which is empty for the server's root directory."""
    if not URL(location).path.strip("/"):
        return location, ""
    path, parameters = split_parameters(location)
    parent, _, name = path.rstrip("/").rpartition("/")
    return f"{parent}/{parameters}", name


def _check_directory_links(location: str) -> None:
    """Raise `ReadError` if the directory or an ancestor is a broken link: its parent lists it, but it has no status."""
    parent, name = _split_url(location)
    try:
        if not name or _query_file_system(location, "stat") is not None:
            return
        listing = _query_file_system(parent, "dirlist")
    except AccessDeniedError:  # The directory is above the exported path or the token's scope.
        return
    if listing is None:
        _check_directory_links(parent)
    elif any(entry.name == name for entry in listing):
        raise ReadError(f"cannot list {strip_credentials(location)}: it is a broken symbolic link")


def is_file(location: str, data_server_count: int | None = None) -> bool:
    if data_server_count is not None:
        return any(map(is_file, _locate_directory(location, data_server_count)))
    if (status := _query_file_system(location, "stat")) is None:
        _check_directory_links(_split_url(location)[0])
    return status is not None and not _is_directory(status)


def _locate_directory(location: str, data_server_count: int | None) -> list[str]:
    """Return the URL of `location` at each data server. A redirector's own listing has at most one server's files."""
    url = URL(location)
    host_type = call_with_retries(lambda _: _request_host_type(location), location)
    if host_type & _IS_PROXY and data_server_count != 1:
        raise ReadError(
            f"cannot expand a glob at {strip_credentials(location)}: it is a proxy, whose listing is incomplete if its "
            "origin is a redirector; name each file, or declare data_server_count = 1 for an origin of one server"
        )
    if not host_type & HostTypes.IS_MANAGER:
        return [location]
    # The prefix selects every server that exports the path, without the redirector's cache of file locations.
    servers = _query_file_system(location, "deeplocate", _PREFER_HOST_NAMES, prefix="*")
    addresses = sorted({server.address for server in servers or ()})
    if not addresses or len(addresses) != data_server_count:  # A redirector forgets a server that has disconnected.
        problem = (
            f"cannot expand a glob at {strip_credentials(location)}: "
            f"the redirector has {len(addresses)} connected data servers"
        )
        if data_server_count is not None:
            raise ReadError(f"{problem}, but the storage root's data_server_count is {data_server_count}")
        raise ReadError(
            f"{problem}, and the files of any other would be missing; "
            "name each file, or declare a storage root with data_server_count"
        )
    return [f"{url.protocol}://{address}/{url.path_with_params}" for address in addresses]


def _list_server_directory(url: str) -> list[DirectoryEntry]:
    """Only a listing of names is complete: one with statuses omits an entry that cannot be stat'ed, or ends at it."""
    if not (names := [entry.name for entry in _query_file_system(url, "dirlist") or ()]):
        _check_directory_links(url)
    statuses = {}
    with contextlib.suppress(ReadError):
        statuses = {entry.name: entry.statinfo for entry in _query_file_system(url, "dirlist", DirListFlags.STAT) or ()}
    directory, parameters = split_parameters(url)

    def build_entry(name: str) -> DirectoryEntry:
        if (status := statuses.get(name)) is None:
            with contextlib.suppress(ReadError):
                status = _query_file_system(f"{directory.removesuffix('/')}/{name}{parameters}", "stat")
        return DirectoryEntry(name, None if status is None else _is_directory(status))

    return map_concurrently(build_entry, names, MAX_CONCURRENT_STAT_COUNT)


def list_directory(location: str, data_server_count: int | None) -> list[DirectoryEntry]:
    listings = map(_list_server_directory, _locate_directory(location, data_server_count))
    return list(dict.fromkeys(itertools.chain.from_iterable(listings)))
