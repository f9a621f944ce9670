"""Deadlines and retries for requests to storage servers."""

import functools
import random
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextvars import ContextVar
from dataclasses import dataclass, replace
from typing import NamedTuple, TypeVar
from urllib.parse import urlsplit

from livehist.errors import ReadError
from livehist.events.backends.threads import start_call
from livehist.model.urls import redact_message, strip_credentials

T = TypeVar("T")


class TransientError(Exception):
    """A request failed, and may succeed if it is repeated."""


class ServerError(TransientError):
    """The server has answered with an error, which may concern only this file."""


class ThrottledError(Exception):
    """The server is working, and asks for at least `delay_seconds` before the next request."""

    def __init__(self, reason: str, delay_seconds: float) -> None:
        super().__init__(reason)
        self.delay_seconds = delay_seconds


class StorageOutageError(ReadError):
    """All attempts have failed, but a later one may succeed. With `has_answered`, the server itself is running."""

    has_answered = False


class QueueFullError(ReadError):
    """The server's queue of checksum queries is full. Raised instead of waiting, if `reports_full_queue` is set."""


reports_full_queue = ContextVar("reports_full_queue", default=False)


class Attempt(NamedTuple):
    number: int  # From 0.
    timeout: float  # For the library. The next attempt may start long before.


@dataclass(frozen=True)
class RetryPolicy:
    attempt_count: int = 3
    base_timeout_seconds: float = 15.0
    min_bytes_per_second: float = 500_000.0
    backoff_seconds: float = 0.2
    max_throttled_seconds: float = 120.0
    # How long a first attempt stays open. XRootD's client obeys a server's request to wait only within that time.
    max_response_seconds: float = 300.0


POLICY = RetryPolicy()
# A circuit breaker: after a server has exhausted POLICY, each request gets one short attempt, until any succeeds.
# Otherwise an outage would cost all retries once per chunk. A slow server gets twice its longest response time.
OUTAGE_POLICY = RetryPolicy(
    attempt_count=1, base_timeout_seconds=1.0, max_throttled_seconds=0.0, max_response_seconds=0.0
)
OUTAGE_SECONDS = 30.0  # After the last failure.
_outage_deadlines: dict[str, float] = {}  # By server or URL.
# A `ServerError` opens the breaker only for its URL. After that many URLs without a success in between, the server's
# other requests get one attempt too, but with the full timeout.
MAX_FAILED_URL_COUNT = 3
_failed_urls: dict[str, set[str]] = {}  # By server.
# By server: the longest response time, without the time allowed for its bytes, and when it was measured.
_slowest_responses: dict[str, tuple[float, float]] = {}
SLOW_RESPONSE_MEMORY_SECONDS = 600.0
# During an outage, a file whose request has timed out fails without a request for this long, whatever its chunk count.
FILE_RETRY_SECONDS = 2.0
_timeouts: dict[str, tuple[float, str]] = {}  # By URL: the time of the next request, and the message until then.
_urls_without_retries: set[str] = set()


def disable_retries(url: str) -> None:
    """Give the next request for `url` one attempt, since the scheduler is already repeating it."""
    _urls_without_retries.add(url)


def compute_timeout(byte_count: int = 0, policy: RetryPolicy | None = None) -> float:
    policy = policy or POLICY
    return policy.base_timeout_seconds + byte_count / policy.min_bytes_per_second


def _get_response_seconds(server: str) -> float:
    seconds, measured_at = _slowest_responses.get(server, (0.0, 0.0))
    return seconds if time.monotonic() < measured_at + SLOW_RESPONSE_MEMORY_SECONDS else 0.0


def _wait_for_attempts(futures: list[Future[T]], timeout: float) -> T:
    """Return the first result of any of `futures`, or raise the error of the last, which is then removed."""
    deadline = time.monotonic() + timeout
    while done := wait(futures, max(deadline - time.monotonic(), 0.0), FIRST_COMPLETED).done:
        for future in done:
            if future.exception() is None:
                return future.result()
        is_last_done, last_future = futures[-1] in done, futures[-1]
        futures[:] = [future for future in futures if future not in done]
        if is_last_done:
            return last_future.result()
    raise TimeoutError


def call_with_retries(
    request: Callable[[Attempt], T], url: str, byte_count: int = 0, is_working: Callable[[], bool] = bool
) -> T:
    """Call `request` until it succeeds within its deadline. A `ThrottledError` does not count as an attempt.

    An attempt that misses its deadline continues in its thread beside the next, and the first result counts. While a
    silent server `is_working` on the request, attempts continue for up to `max_response_seconds`.
    """
    server = urlsplit(url).netloc
    is_open = any(time.monotonic() < _outage_deadlines.get(key, 0.0) for key in (server, url))
    policy = OUTAGE_POLICY if is_open else POLICY
    if url in _urls_without_retries or len(_failed_urls.get(server, ())) >= MAX_FAILED_URL_COUNT:
        policy = replace(policy, attempt_count=1)
        _urls_without_retries.discard(url)
    retry_at, message = _timeouts.get(url, (0.0, ""))
    if policy is OUTAGE_POLICY and time.monotonic() < retry_at:
        raise StorageOutageError(message)
    _timeouts.pop(url, None)
    started_at = time.monotonic()

    def attempt_request(attempt: Attempt) -> T:
        attempted_at, result = time.monotonic(), request(attempt)
        seconds = time.monotonic() - attempted_at - byte_count / policy.min_bytes_per_second
        if seconds > _get_response_seconds(server):
            _slowest_responses[server] = seconds, time.monotonic()
        _outage_deadlines.pop(server, None)  # Also after the deadline, since the server may merely be slow.
        _outage_deadlines.pop(url, None)
        _failed_urls.pop(server, None)
        return result

    timeout, failure_count, throttled_seconds = compute_timeout(byte_count, policy), 0, 0.0
    timeout, is_outage = max(timeout, min(2 * _get_response_seconds(server), POLICY.max_response_seconds)), True
    futures: list[Future[T]] = []
    while True:
        try:
            limit = max(timeout, compute_timeout(byte_count), 0.0 if failure_count else policy.max_response_seconds)
            futures.append(start_call(functools.partial(attempt_request, Attempt(failure_count, limit))))
            return _wait_for_attempts(futures, timeout)
        except ThrottledError as error:
            # The jitter separates the executors that were throttled together, whose global generators are seeded.
            backoff_seconds = (policy.backoff_seconds + throttled_seconds / 4) * random.SystemRandom().uniform(1, 2)
            delay_seconds = max(error.delay_seconds, backoff_seconds)
            if (throttled_seconds := throttled_seconds + delay_seconds) > policy.max_throttled_seconds:
                problem = f"within {policy.max_throttled_seconds:g} s: {error}"
                break
        except (TimeoutError, TransientError) as error:
            is_silent = not isinstance(error, ServerError) and timeout <= time.monotonic() - started_at
            may_continue = is_silent and time.monotonic() < started_at + policy.max_response_seconds
            if (failure_count := failure_count + 1) >= policy.attempt_count and not (may_continue and is_working()):
                reason = str(error) if isinstance(error, TransientError) else f"timed out after {timeout:.1f} s"
                problem, is_outage = f"in {failure_count} attempts: {reason}", not isinstance(error, ServerError)
                break
            delay_seconds = policy.backoff_seconds * (2 ** min(failure_count, policy.attempt_count) - 1)
        time.sleep(delay_seconds)
    if not is_outage and len(failed_urls := _failed_urls.setdefault(server, set())) < MAX_FAILED_URL_COUNT:
        failed_urls.add(url)
    _outage_deadlines[server if is_outage else url] = time.monotonic() + OUTAGE_SECONDS
    message = f"cannot read {strip_credentials(url)} {redact_message(problem, url)}"
    if time.monotonic() - started_at >= timeout:
        _timeouts[url] = time.monotonic() + FILE_RETRY_SECONDS, message
    outage_error = StorageOutageError(message)
    outage_error.has_answered = not is_outage
    raise outage_error
