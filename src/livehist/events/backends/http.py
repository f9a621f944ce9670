"""Files at http:// and https:// URLs, read with range requests."""

import bisect
import contextlib
import email.utils
import functools
import math
import os
import re
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import NamedTuple

import urllib3

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.credentials import build_authorization_headers
from livehist.events.backends.interface import ByteRange, DirectoryEntry, StaleHandleError
from livehist.events.backends.retries import (
    ServerError,
    ThrottledError,
    TransientError,
    call_with_retries,
    compute_timeout,
)
from livehist.model.codec import Buffer
from livehist.model.urls import strip_credentials

MAX_CONNECTION_COUNT = 32
MAX_GAP_BYTES = 128 << 10
MAX_COALESCED_BYTES = 8 << 20

_READ_SIZE = 1 << 20
_MIRROR_PROBE_COUNT = 32
_MIRROR_ATTEMPT_COUNT = 256
_CONTENT_RANGE = re.compile(r"bytes (\d+)-(\d+)/(\d+)")
_REDIRECTS_ONLY = urllib3.Retry(total=None, connect=False, read=False, other=0, redirect=10, status=0)


class _NotFoundError(ReadError):
    """The server has no file at the URL."""


class _RangeResponse(NamedTuple):
    content: bytearray
    file_size: int
    stamp: bytes
    full_stamp: bytes
    stamp_valid_from: float


@functools.lru_cache(maxsize=1)
def _get_pool(process_id: int) -> urllib3.PoolManager:
    """`process_id` is the cache key, so that a forked process does not use its parent's connections."""
    return urllib3.PoolManager(maxsize=MAX_CONNECTION_COUNT)


def _check_status(url: str, response: urllib3.BaseHTTPResponse) -> None:
    status = response.status
    if status in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
        return
    if status in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE):
        raise _NotFoundError(f"cannot open {strip_credentials(url)}: HTTP status {status}")
    if status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE):
        with contextlib.suppress(urllib3.exceptions.InvalidHeader):
            if (delay_seconds := _REDIRECTS_ONLY.get_retry_after(response)) is not None:
                raise ThrottledError(f"HTTP status {status} with Retry-After {delay_seconds:.0f} s", delay_seconds)
    if status == HTTPStatus.TOO_MANY_REQUESTS:
        raise ThrottledError(f"HTTP status {status}", 0.0)
    if status >= 500 or status == HTTPStatus.REQUEST_TIMEOUT:
        raise ServerError(f"HTTP status {status}")
    raise ReadError(f"cannot read {strip_credentials(url)}: HTTP status {status}")


def _parse_sizes(url: str, response: urllib3.BaseHTTPResponse, offset: int, size: int) -> tuple[int, int]:
    """Return the sizes of the body and of the file. The body must be the requested range, or its start.

    Status 200 is valid for a range that is the whole file.
    """
    content_range = response.headers.get("Content-Range", "")
    if (match := _CONTENT_RANGE.fullmatch(content_range)) and int(match[1]) == offset <= int(match[2]) < offset + size:
        return int(match[2]) + 1 - offset, int(match[3])
    if response.status != HTTPStatus.OK:
        raise TransientError(f"expected {size} bytes at offset {offset}, got {content_range!r}")
    if offset != 0 or response.length_remaining not in (size, None):
        raise ReadError(f"cannot read {strip_credentials(url)}: the server does not support range requests")
    return size, size


def _compute_stamp_valid_from(headers: urllib3.HTTPHeaderDict) -> float:
    # Servers commonly derive the ETag from the modification time, in whole seconds.
    if (modified := email.utils.parsedate_tz(headers.get("Last-Modified"))) is not None:
        return email.utils.mktime_tz(modified) + 1.0
    return 0.0 if "ETag" in headers else math.inf


def _request_range(url: str, offset: int, size: int, expected_stamp: bytes | None) -> _RangeResponse:
    """A response with another stamp than `expected_stamp` is returned without content."""
    timeout = compute_timeout(size)
    deadline = time.monotonic() + timeout
    last_offset = offset + size - 1
    try:
        with _get_pool(os.getpid()).request(
            "GET",
            url,
            headers={"Range": f"bytes={offset}-{last_offset}"} | build_authorization_headers(url),
            timeout=timeout,
            retries=_REDIRECTS_ONLY,
            preload_content=False,
        ) as response:
            _check_status(url, response)
            headers, (size, file_size) = response.headers, _parse_sizes(url, response, offset, size)
            etag, content = headers.get("ETag"), bytearray()
            full_stamp = f"{file_size} {etag} {headers.get('Last-Modified')}".encode()
            stamp = f"{file_size} {etag}".encode() if etag else full_stamp  # RFC 9110 gives the ETag precedence.
            if expected_stamp not in (None, stamp):
                return _RangeResponse(content, file_size, stamp, full_stamp, 0.0)
            while len(content) <= size and time.monotonic() < deadline and (data := response.read1(_READ_SIZE)):
                content += data
    except urllib3.exceptions.HTTPError as error:
        raise TransientError(str(error)) from error
    if len(content) != size:
        raise TransientError(f"received {len(content)} bytes, expected {size}")
    return _RangeResponse(content, file_size, stamp, full_stamp, _compute_stamp_valid_from(headers))


def _fetch_range(url: str, byte_range: ByteRange, expected_stamp: bytes | None = None) -> _RangeResponse:
    return call_with_retries(functools.partial(_request_range, url, *byte_range, expected_stamp), url, byte_range[1])


def coalesce_ranges(ranges: Sequence[ByteRange]) -> list[ByteRange]:
    """Return disjoint ascending ranges, each of which contains one or more of the non-empty `ranges`."""
    coalesced: list[ByteRange] = []
    for offset, size in sorted(byte_range for byte_range in ranges if byte_range[1]):
        if coalesced:
            last_offset, last_size = coalesced[-1]
            gap = offset - last_offset - last_size
            if gap < 0 or (gap <= MAX_GAP_BYTES and last_size + gap + size <= MAX_COALESCED_BYTES):
                coalesced[-1] = last_offset, max(last_size, last_size + gap + size)
                continue
        coalesced.append((offset, size))
    return coalesced


class HttpFile:
    """Sends parallel single-range requests, since object stores do not implement multipart ranges."""

    change_time = 0

    def __init__(self, url: str, allows_replaced: bool = False) -> None:
        self._url = url
        _, self.size, self.stamp, self.full_stamp, self.stamp_valid_from = _fetch_range(url, (0, 1))
        self.has_weak_stamp = self.stamp.partition(b" ")[2].startswith((b"None ", b"W/"))  # It has no strong ETag.

    def _is_stamp_available(self) -> bool:
        """A modification replaces the old stamp permanently, whereas mirrors alternate theirs."""
        return any(_fetch_range(self._url, (0, 1)).stamp == self.stamp for _ in range(_MIRROR_PROBE_COUNT))

    def _fetch_prefix(self, byte_range: ByteRange) -> bytearray:
        """Mirrors may differ in their content, so only the one that was opened may answer."""
        for attempt in range(_MIRROR_ATTEMPT_COUNT):
            if (response := _fetch_range(self._url, byte_range, self.stamp)).stamp == self.stamp:
                return response.content
            if not attempt and not self._is_stamp_available():
                break
        raise StaleHandleError(f"{strip_credentials(self._url)} changed while it was being read")

    def _read_range(self, byte_range: ByteRange) -> memoryview:
        (offset, size), content = byte_range, self._fetch_prefix(byte_range)
        while len(content) < size:
            content += self._fetch_prefix((offset + len(content), size - len(content)))
        return memoryview(content)

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        requests = coalesce_ranges(ranges)
        with ThreadPoolExecutor(MAX_CONNECTION_COUNT) as pool:
            contents = list(pool.map(self._read_range, requests))
        request_offsets = [offset for offset, _ in requests]

        def extract_range(offset: int, size: int) -> Buffer:
            index = bisect.bisect_right(request_offsets, offset) - 1
            return contents[index][offset - request_offsets[index] :][:size]

        return [extract_range(offset, size) if size else b"" for offset, size in ranges]

    def close(self) -> None:
        """Connections stay in the process's pool."""


open_file = HttpFile


def is_file(location: str, data_server_count: int | None = None) -> bool:
    try:
        HttpFile(location)
    except _NotFoundError:
        return False
    return True


def list_directory(location: str, data_server_count: int | None) -> list[DirectoryEntry]:
    raise InvalidRequestError(
        f"cannot expand a glob under {strip_credentials(location)}: HTTP has no directory listing; name each file"
    )
