"""Files at HTTP and WebDAV URLs, read with range requests."""

import base64
import contextlib
import functools
import itertools
import re
import time
from collections.abc import Sequence
from operator import itemgetter
from urllib.parse import urlsplit

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.byte_ranges import Part, assemble_ranges, batch_ranges, coalesce_ranges, extract_ranges
from livehist.events.backends.http_requests import (
    MAX_CONNECTION_COUNT,
    NotFoundError,
    RangeResponse,
    Target,
    request_digests,
    request_ranges,
)
from livehist.events.backends.interface import ByteRange, DirectoryEntry, StaleHandleError, build_checksum_error
from livehist.events.backends.retries import Attempt, TransientError, call_with_retries
from livehist.events.backends.threads import map_concurrently
from livehist.model.codec import Buffer
from livehist.model.urls import strip_credentials

MAX_REQUEST_BYTES = 4 << 20
MAX_CONCURRENT_BATCH_COUNT = 8
MAX_RANGE_COUNT = 200  # Apache's default limit. The header then also stays within the usual 8 KiB.
MAX_PART_GAP_BYTES = 512  # Servers may join closer ranges themselves.
MAX_GAP_BYTES = 128 << 10  # Where each range needs a request of its own.

_MIRROR_PROBE_COUNT = 32
_MIRROR_ATTEMPT_COUNT = 256
# Object stores answer several ranges with one, with the whole file, or with an error. The value is when to try again.
_single_range_servers: dict[str, float] = {}
_multipart_servers: set[str] = set()
_SINGLE_RANGE_SECONDS = 600.0


def _supports_multipart(server: str) -> bool:
    return time.monotonic() >= _single_range_servers.get(server, 0.0)


def _build_origin(url: str) -> Target:
    return Target(re.sub("^dav", "http", url))


class HttpFile:
    """Sends its requests to where the first was redirected, until one fails there."""

    change_time = 0

    def __init__(self, url: str, allows_replaced: bool = False) -> None:
        self._url = url
        self._origin = self._target = _build_origin(url)
        self._has_reused_target = self._has_unusable_targets = False
        self.stamp = b""
        _, self.size, self.stamp, self.full_stamp, self.stamp_valid_from, self._target = self._fetch_range((0, 1))
        self.has_weak_stamp = self.stamp.partition(b" ")[2].startswith((b"None ", b"W/"))  # It has no strong ETag.

    def _request_ranges(self, ranges: Sequence[ByteRange], attempt: Attempt) -> RangeResponse:
        if (target := self._target) != self._origin and not attempt.number:
            with contextlib.suppress(ReadError, TransientError):  # A signed URL expires, or is valid only once.
                if (response := request_ranges(self._url, target, ranges, self.stamp, attempt.timeout)).parts:
                    self._has_reused_target = True
                    return response
            self._has_unusable_targets |= not self._has_reused_target and len(ranges) == 1
        self._target = self._origin
        response = request_ranges(self._url, self._origin, ranges, self.stamp, attempt.timeout)
        if response.stamp == self.stamp and not self._has_unusable_targets:
            self._target = response.target
        return response

    def _request_batch(self, server: str, ranges: Sequence[ByteRange], attempt: Attempt) -> RangeResponse | None:
        """Return None after an error that may be the server's way to refuse several ranges."""
        try:
            return self._request_ranges(ranges, attempt)
        except TransientError:
            if server in _multipart_servers:
                raise
        return None

    def _fetch_range(self, byte_range: ByteRange) -> RangeResponse:
        return call_with_retries(functools.partial(self._request_ranges, [byte_range]), self._url, byte_range[1])

    def _is_stamp_available(self) -> bool:
        """A modification replaces the old stamp permanently, whereas mirrors alternate theirs."""
        return any(self._fetch_range((0, 1)).stamp == self.stamp for _ in range(_MIRROR_PROBE_COUNT))

    def _fetch_prefix(self, byte_range: ByteRange) -> Part:
        """Mirrors may differ in their content, so only the one that was opened may answer."""
        for attempt in range(_MIRROR_ATTEMPT_COUNT):
            if (response := self._fetch_range(byte_range)).stamp == self.stamp:
                return response.parts[0]
            if not attempt and not self._is_stamp_available():
                break
        raise StaleHandleError(f"{strip_credentials(self._url)} changed while it was being read")

    def _read_range(self, byte_range: ByteRange) -> list[Part]:
        (offset, size), parts = byte_range, []
        while size:
            parts.append(part := self._fetch_prefix((offset, size)))
            offset, size = offset + len(part[1]), size - len(part[1])
        return parts

    def _read_batch(self, ranges: list[ByteRange]) -> list[Part]:
        """Whatever is wrong with the response to several ranges, requests for single ones overcome or report it."""
        server, lacks_multipart = urlsplit(self._target.url).netloc, False
        if len(ranges) > 1 and _supports_multipart(server):
            byte_count = sum(map(itemgetter(1), ranges))
            response = call_with_retries(functools.partial(self._request_batch, server, ranges), self._url, byte_count)
            parts = response.parts if response and response.stamp == self.stamp else []
            if (buffers := extract_ranges(parts, ranges)) is not None:
                _multipart_servers.add(server)
                return list(zip(map(itemgetter(0), ranges), buffers, strict=True))
            lacks_multipart = not parts and server not in _multipart_servers
        requests = coalesce_ranges(ranges, MAX_GAP_BYTES, MAX_REQUEST_BYTES)
        parts = list(itertools.chain(*map_concurrently(self._read_range, requests, MAX_CONNECTION_COUNT)))
        if lacks_multipart:
            _single_range_servers[server] = time.monotonic() + _SINGLE_RANGE_SECONDS
        return parts

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        requests = coalesce_ranges(ranges, MAX_PART_GAP_BYTES, MAX_REQUEST_BYTES)
        batches = batch_ranges(requests, MAX_RANGE_COUNT, MAX_REQUEST_BYTES)
        if not _supports_multipart(urlsplit(self._target.url).netloc):
            batches = [requests]
        parts = list(itertools.chain(*map_concurrently(self._read_batch, batches, MAX_CONCURRENT_BATCH_COUNT)))
        return assemble_ranges(requests, parts, ranges)

    def close(self) -> None:
        """Connections stay in the process's pool."""


open_file = HttpFile


def read_checksum(location: str) -> tuple[str, str]:
    origin = _build_origin(location)
    digests = call_with_retries(lambda attempt: request_digests(location, origin, attempt.timeout), location)
    if "adler32" in digests:
        return "adler32", digests["adler32"].lower().lstrip("0")
    with contextlib.suppress(KeyError, ValueError):
        return "md5", base64.b64decode(digests["md5"], validate=True).hex().lstrip("0")
    raise build_checksum_error(location)


def is_file(location: str, data_server_count: int | None = None) -> bool:
    try:
        HttpFile(location)
    except NotFoundError:
        return False
    return True


def list_directory(location: str, data_server_count: int | None) -> list[DirectoryEntry]:
    raise InvalidRequestError(
        f"cannot expand a glob under {strip_credentials(location)}: HTTP has no directory listing; name each file"
    )
