"""Deadlines and retries for requests to storage servers."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import TypeVar

from livehist.errors import ReadError

T = TypeVar("T")


class TransientError(Exception):
    """A request failed, and may succeed if it is repeated."""


@dataclass(frozen=True)
class RetryPolicy:
    attempt_count: int = 3
    base_timeout_seconds: float = 15.0
    min_bytes_per_second: float = 500_000.0
    backoff_seconds: float = 0.2


POLICY = RetryPolicy()


def compute_timeout(byte_count: int = 0) -> float:
    return POLICY.base_timeout_seconds + byte_count / POLICY.min_bytes_per_second


def start_call(function: Callable[[], T]) -> Future[T]:
    """Run `function` in a daemon thread, which unlike a pool's thread cannot block the process's exit."""
    future: Future[T] = Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, name="livehist-storage", daemon=True).start()
    return future


def call_with_retries(request: Callable[[], T], location: str, byte_count: int = 0) -> T:
    """Call `request` until it neither raises `TransientError` nor misses its deadline.

    An attempt that misses its deadline is abandoned in its thread, so the deadline holds wherever a library blocks.
    """
    timeout = compute_timeout(byte_count)
    for attempt in range(POLICY.attempt_count):
        time.sleep(POLICY.backoff_seconds * (2**attempt - 1))
        try:
            return start_call(request).result(timeout)
        except TimeoutError:
            reason = f"timed out after {timeout:.1f} s"
        except TransientError as error:
            reason = str(error)
    raise ReadError(f"cannot read {location} in {POLICY.attempt_count} attempts: {reason}")
