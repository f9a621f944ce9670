"""One HTTP range request, and the parsing of its response."""

import contextlib
import email.utils
import functools
import math
import os
import re
import ssl
import time
import urllib.parse
from collections.abc import Iterator, Sequence
from http import HTTPStatus
from typing import NamedTuple

import urllib3

from livehist.errors import ReadError
from livehist.events.backends.byte_ranges import Part
from livehist.events.backends.credentials import build_authorization_headers, get_user_proxy_path
from livehist.events.backends.interface import AccessDeniedError, ByteRange
from livehist.events.backends.retries import ServerError, ThrottledError, TransientError
from livehist.model.urls import strip_credentials

MAX_CONNECTION_COUNT = 32

_READ_SIZE = 4 << 20
_MAX_PART_HEADER_BYTES = 512
_MULTIPART_REFUSALS = (400, 413, 416, 431, 501)  # HTTP statuses.
_CONTENT_RANGE = re.compile(r"bytes (\d+)-(\d+)/(\d+)")
_PART_HEADER = re.compile(rb"(?i)\ncontent-range: *bytes (\d+)-(\d+)/(\d+) *\r?\n(?:[^\r\n]+\r?\n)*\r?\n")
_REDIRECTS_ONLY = urllib3.Retry(total=None, connect=False, read=False, other=0, redirect=10, status=0)
_DEFAULT_AUTHORITY_DIRECTORY = "/etc/grid-security/certificates"


class NotFoundError(ReadError):
    """The server has no file at the URL."""


class Target(NamedTuple):
    """Where the requests for a URL go. A redirection to another origin has ended its authorization."""

    url: str
    is_authorized: bool = True


class RangeResponse(NamedTuple):
    parts: list[Part]
    file_size: int
    stamp: bytes
    full_stamp: bytes
    stamp_valid_from: float
    target: Target


@functools.lru_cache(maxsize=1)
def _get_pool(process_id: int, authority_directory: str, *ssl_variables: str | None) -> urllib3.PoolManager:
    """`process_id` is in the cache key, so that a forked process does not use its parent's connections."""
    context = ssl.create_default_context()
    context.load_verify_locations(capath=authority_directory)
    if proxy_path := get_user_proxy_path():
        context.load_cert_chain(proxy_path)
    return urllib3.PoolManager(maxsize=MAX_CONNECTION_COUNT, ssl_context=context)


def _check_status(url: str, response: urllib3.BaseHTTPResponse) -> None:
    status = response.status
    if status in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
        return
    if status in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE):
        raise NotFoundError(f"cannot open {strip_credentials(url)}: HTTP status {status}")
    if status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE):
        with contextlib.suppress(urllib3.exceptions.InvalidHeader):
            if (delay_seconds := _REDIRECTS_ONLY.get_retry_after(response)) is not None:
                raise ThrottledError(f"HTTP status {status} with Retry-After {delay_seconds:.0f} s", delay_seconds)
    if status == HTTPStatus.TOO_MANY_REQUESTS:
        raise ThrottledError(f"HTTP status {status}", 0.0)
    if status >= 500 or status == HTTPStatus.REQUEST_TIMEOUT:
        raise ServerError(f"HTTP status {status}")
    error_type = AccessDeniedError if status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN) else ReadError
    raise error_type(f"cannot read {strip_credentials(url)}: HTTP status {status}")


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


def _follow_redirections(target: Target, response: urllib3.BaseHTTPResponse) -> Target:
    for item in response.retries.history if response.retries else ():
        url = urllib.parse.urljoin(target.url, item.redirect_location)
        origins = {
            (parts.scheme, parts.hostname, parts.port) for parts in map(urllib.parse.urlsplit, (url, target.url))
        }
        target = Target(url, target.is_authorized and len(origins) == 1)
    return target


def _describe_response(target: Target, response: urllib3.BaseHTTPResponse, file_size: int) -> RangeResponse:
    etag, valid_from = response.headers.get("ETag"), _compute_stamp_valid_from(response.headers)
    full_stamp = f"{file_size} {etag} {response.headers.get('Last-Modified')}".encode()
    stamp = f"{file_size} {etag}".encode() if etag else full_stamp  # RFC 9110 gives the ETag precedence.
    return RangeResponse([], file_size, stamp, full_stamp, valid_from, _follow_redirections(target, response))


def _read_body(response: urllib3.BaseHTTPResponse, max_size: int, deadline: float) -> bytes:
    """Return more than `max_size` bytes if the body has them."""
    pieces, size = [], 0
    while size <= max_size and time.monotonic() < deadline and (piece := response.read(_READ_SIZE, False)):
        pieces.append(piece)
        size += len(piece)
    return b"".join(pieces)


def _parse_parts(body: bytes) -> tuple[list[Part], set[int]]:
    """Return the whole parts of a multipart/byteranges `body` in ascending order, and their file sizes."""
    view, position, content_by_offset, file_sizes = memoryview(body), 0, {}, set()
    while match := _PART_HEADER.search(body, position, position + _MAX_PART_HEADER_BYTES):
        first, last, file_size = map(int, match.groups())
        position = match.end() + last + 1 - first
        if last < first or not body.startswith((b"\r\n--", b"\n--"), position):
            break
        content_by_offset[first] = view[match.end() : position]
        file_sizes.add(file_size)
    return sorted(content_by_offset.items()), file_sizes


def _receive_range(
    url: str, target: Target, response: urllib3.BaseHTTPResponse, byte_range: ByteRange, stamp: bytes, deadline: float
) -> RangeResponse:
    _check_status(url, response)
    size, file_size = _parse_sizes(url, response, *byte_range)
    if stamp in (b"", (result := _describe_response(target, response, file_size)).stamp):
        if len(content := _read_body(response, size, deadline)) != size:
            raise TransientError(f"received {len(content)} bytes, expected {size}")
        result.parts.append((byte_range[0], content))
    return result


def _receive_parts(
    url: str, target: Target, response: urllib3.BaseHTTPResponse, ranges: Sequence[ByteRange], deadline: float
) -> RangeResponse:
    if response.status not in _MULTIPART_REFUSALS:
        _check_status(url, response)
    parts, file_sizes = list[Part](), set[int]()
    if response.headers.get("Content-Type", "").lower().startswith("multipart/byteranges"):
        max_size = sum(2 * size + _MAX_PART_HEADER_BYTES for _, size in ranges)  # A server may join close ranges.
        parts, file_sizes = _parse_parts(_read_body(response, max_size, deadline))
    return _describe_response(target, response, file_sizes.pop() if len(file_sizes) == 1 else -1)._replace(parts=parts)


@contextlib.contextmanager
def _send_request(
    method: str, url: str, target: Target, headers: dict[str, str], timeout: float
) -> Iterator[urllib3.BaseHTTPResponse]:
    headers |= build_authorization_headers(url) if target.is_authorized else {}
    authority_directory = os.environ.get("X509_CERT_DIR") or _DEFAULT_AUTHORITY_DIRECTORY
    pool = _get_pool(os.getpid(), authority_directory, *map(os.environ.get, ("SSL_CERT_FILE", "SSL_CERT_DIR")))
    try:
        with pool.request(
            method, target.url, headers=headers, timeout=timeout, retries=_REDIRECTS_ONLY, preload_content=False
        ) as response:
            yield response
    except urllib3.exceptions.HTTPError as error:
        raise TransientError(str(error)) from error


def request_ranges(
    url: str, target: Target, ranges: Sequence[ByteRange], stamp: bytes, timeout: float
) -> RangeResponse:
    """Request `ranges` of `url` from `target`. The caller must check the response's stamp, and which parts it has.

    The body of a single range is not received if it has another stamp than a non-empty `stamp`.
    """
    deadline = time.monotonic() + timeout
    headers = {"Range": "bytes=" + ",".join([f"{offset}-{offset + size - 1}" for offset, size in ranges])}
    with _send_request("GET", url, target, headers, timeout) as response:
        if len(ranges) == 1:
            return _receive_range(url, target, response, ranges[0], stamp, deadline)
        return _receive_parts(url, target, response, ranges, deadline)


def request_digests(url: str, target: Target, timeout: float) -> dict[str, str]:
    """Return the file's checksums by algorithm, as RFC 3230 encodes them."""
    with _send_request("HEAD", url, target, {"Want-Digest": "adler32, md5;q=0.5"}, timeout) as response:
        _check_status(url, response)
        response.drain_conn()
        items = (item.strip().partition("=") for item in response.headers.get("Digest", "").split(","))
        return {algorithm.lower(): value for algorithm, _, value in items if value}
