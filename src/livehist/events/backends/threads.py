"""The threads in which requests to storage servers run. They are daemons, so a hung one cannot block an exit."""

import functools
import os
import queue
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")
U = TypeVar("U")

IDLE_SECONDS = 5.0


class _ThreadCache:
    """Every call starts at once, in an idle thread if there is one: a new thread costs as much as a small request."""

    def __init__(self) -> None:
        self._calls: queue.SimpleQueue[tuple[Callable[[], Any], Future[Any]]] = queue.SimpleQueue()
        self._idle_threads = threading.Semaphore(0)

    def start_call(self, function: Callable[[], T]) -> Future[T]:
        self._calls.put((function, future := Future[T]()))
        if not self._idle_threads.acquire(blocking=False):
            threading.Thread(target=self._serve_calls, name="livehist-storage", daemon=True).start()
        return future

    def _serve_calls(self) -> None:
        while True:
            try:
                self._run_call(*self._calls.get(timeout=IDLE_SECONDS))
                self._idle_threads.release()
            except queue.Empty:
                if self._idle_threads.acquire(blocking=False):
                    return

    @staticmethod
    def _run_call(function: Callable[[], T], future: Future[T]) -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)


@functools.lru_cache(maxsize=1)
def _get_threads(process_id: int) -> _ThreadCache:
    return _ThreadCache()


def start_call(function: Callable[[], T]) -> Future[T]:
    return _get_threads(os.getpid()).start_call(function)


def map_concurrently(function: Callable[[T], U], items: Sequence[T], max_count: int) -> list[U]:
    """Return the results in order, from up to `max_count` calls at a time. The first error cancels further calls."""
    results: dict[int, U] = {}
    remaining = iter(range(len(items)))

    def process_items() -> None:
        try:
            for index in remaining:
                results[index] = function(items[index])
        finally:
            list(remaining)

    futures = [start_call(process_items) for _ in range(min(max_count, len(items)) - 1)]
    process_items()
    for future in futures:
        future.result()
    return [results[index] for index in range(len(items))]
