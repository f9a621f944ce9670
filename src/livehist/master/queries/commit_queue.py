"""Commits of live views wait here rather than at the blob store, where they would delay first and last commits.

Batches that arrive during the wait join the commit.
"""

import asyncio
import heapq

MAX_RUNNING_COMMITS = 12  # Twice what the blob store writes at once, so that merges and transactions overlap with that.
MAX_RUNNING_SMALL_COMMITS = 96  # Fewer than the small blobs that it writes at once.


class CommitQueue:
    """Each committer is represented by an event, which is set when it should call `try_acquire` again."""

    def __init__(self, max_running_count: int = MAX_RUNNING_COMMITS) -> None:
        self._max_running_count = max_running_count
        self._running: set[asyncio.Event] = set()
        self._due_times: dict[asyncio.Event, float] = {}

    def try_acquire(self, wakeup: asyncio.Event, due_at: float) -> bool:
        """Join the queue, in which the earliest `due_at` goes first, and return whether the commit may start."""
        self._due_times[wakeup] = due_at
        if wakeup not in self._list_admitted():
            return False
        del self._due_times[wakeup]
        self._running.add(wakeup)
        return True

    def is_waiting(self, wakeup: asyncio.Event) -> bool:
        return wakeup in self._due_times

    def release(self, wakeup: asyncio.Event) -> None:
        """End the commit of `wakeup`, or its wait."""
        if wakeup not in self._running and wakeup not in self._due_times:
            return
        self._running.discard(wakeup)
        self._due_times.pop(wakeup, None)
        for admitted in self._list_admitted():
            admitted.set()

    def _list_admitted(self) -> list[asyncio.Event]:
        return heapq.nsmallest(
            self._max_running_count - len(self._running), self._due_times, self._due_times.__getitem__
        )


class CommitQueues:
    """Small commits do not wait for large ones."""

    def __init__(self) -> None:
        self.small, self.large = CommitQueue(MAX_RUNNING_SMALL_COMMITS), CommitQueue(MAX_RUNNING_COMMITS)

    def try_acquire(self, wakeup: asyncio.Event, due_at: float, is_large: bool) -> bool:
        (self.small if is_large else self.large).release(wakeup)  # Its batches may have grown while it waited.
        return (self.large if is_large else self.small).try_acquire(wakeup, due_at)

    def release(self, wakeup: asyncio.Event) -> None:
        self.small.release(wakeup)
        self.large.release(wakeup)
