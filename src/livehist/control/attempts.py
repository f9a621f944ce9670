"""The attempt table of all retry policies: which nodes have failed at a task, how often and when.

| Policy | Task | Node |
| --- | --- | --- |
| `submaster/startup_failures.py` | Starting a job | Worker |
| `submaster/chunk_failures.py` | A chunk | Worker |
| `master/startup_errors.py` | Starting a job | Site |
| `master/failed_chunks.py` | A chunk, or its read from one replica | Site |
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple, TypeVar

MIN_BACKOFF_SECONDS = 0.5
MAX_BACKOFF_SECONDS = 8.0

_Task = TypeVar("_Task")


def clamp_backoff(seconds: float) -> float:
    return min(max(MIN_BACKOFF_SECONDS, seconds), MAX_BACKOFF_SECONDS)


class NodeFailures(NamedTuple):
    failure_count: int = 0
    first_at: float = math.inf
    last_at: float = -math.inf


_NO_FAILURES = NodeFailures()


class Attempts(dict[str, NodeFailures]):
    """The failed attempts at one task, by node, in the order of each node's last failure."""

    __slots__ = ()

    @property
    def failure_count(self) -> int:
        return sum(failures.failure_count for failures in self.values())

    @property
    def first_failure_at(self) -> float:
        return min((failures.first_at for failures in self.values()), default=math.inf)

    def record_failure(self, node: str, now: float) -> int:
        """Return the failure count of `node`."""
        previous = self.pop(node, NodeFailures(first_at=now))
        self[node] = NodeFailures(previous.failure_count + 1, previous.first_at, now)
        return previous.failure_count + 1

    def pop_oldest(self) -> str:
        """Remove and return the node whose last failure is the earliest."""
        del self[node := next(iter(self))]
        return node

    def list_untried(self, nodes: Iterable[str], since: float = -math.inf) -> list[str]:
        return [node for node in nodes if node not in self or self[node].last_at < since]

    def have_all_failed(self, nodes: Iterable[str], since: float = -math.inf) -> bool:
        return not self.list_untried(nodes, since)

    def has_failed_within(self, node: str, seconds: float, now: float) -> bool:
        return now < self.get(node, _NO_FAILURES).last_at + seconds

    def is_in_backoff(self, node: str, now: float) -> bool:
        """A node waits for as long as it has been failing, so its backoff doubles."""
        failures = self.get(node, _NO_FAILURES)
        return self.has_failed_within(node, clamp_backoff(failures.last_at - failures.first_at), now)


class AttemptTable(defaultdict[_Task, Attempts]):
    def __init__(self) -> None:
        super().__init__(Attempts)
