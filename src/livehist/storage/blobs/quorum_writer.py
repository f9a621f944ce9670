"""Writes a blob to all masters or to a majority, and waits for at least a majority."""

import asyncio
import functools
from collections import Counter
from collections.abc import Sequence

from livehist.errors import DiskFullError, UnavailableError
from livehist.model.codec import Buffer, count_bytes
from livehist.storage.blobs.names import SMALL_BLOB_BYTES
from livehist.storage.blobs.replica import Replica
from livehist.tasks import get_time

_MAX_SMALL_BACKGROUND_WRITES = 192
_MIN_LAST_COPY_TIMEOUT_SECONDS = 0.3
_MIN_HEDGE_DELAY_SECONDS = 1.0
_HEDGE_BYTES_PER_SECOND = 25e6

_WriteTask = asyncio.Task[UnavailableError | None]


class QuorumWriter:
    def __init__(self, local: Replica, peers: list[Replica]) -> None:
        self.quorum_size = (len(peers) + 1) // 2 + 1
        self._replicas = [local, *peers]
        self._small_background_writes: set[_WriteTask] = set()
        self._late_large_writes: dict[Replica, _WriteTask] = {}
        self._write_counts: Counter[Replica] = Counter()  # Of running writes.

    async def write_blob(self, name: str, content: Sequence[Buffer], prefers_majority: bool = False) -> None:
        """Return once at least `quorum_size` replicas have the blob on disk, or raise `UnavailableError`.

        The last copy of a large blob gets as much time again, unless its replica is unreachable or already late.
        With `prefers_majority`, the busiest peers get the blob only if another write fails or is late.
        """
        is_small, start_time = count_bytes(content) <= SMALL_BLOB_BYTES, get_time()
        writes: dict[Replica, _WriteTask] = {}

        def start_writes(replicas: list[Replica]) -> None:
            for replica in (replica for replica in replicas if replica not in writes):
                writes[replica] = asyncio.create_task(replica.write_blob(name, content))
                self._write_counts[replica] += 1
                writes[replica].add_done_callback(functools.partial(self._count_finished_write, replica))

        try:
            if prefers_majority:
                start_writes(self._select_majority())
                hedge_delay = _MIN_HEDGE_DELAY_SECONDS + count_bytes(content) / _HEDGE_BYTES_PER_SECOND
                if await _wait_for_success(list(writes.values()), hedge_delay):
                    return
            start_writes(self._replicas)
            await self._reach_quorum(name, list(writes.values()))
            pending = [task for replica, task in writes.items() if not task.done() and self._is_timely(replica)]
            if pending and not is_small:
                await asyncio.wait(pending, timeout=max(get_time() - start_time, _MIN_LAST_COPY_TIMEOUT_SECONDS))
        finally:
            for replica, task in writes.items():
                if not task.done():
                    self._continue_in_background(replica, task, is_small)

    def _count_finished_write(self, replica: Replica, _: _WriteTask) -> None:
        self._write_counts[replica] -= 1

    def _select_majority(self) -> list[Replica]:
        local, *peers = self._replicas
        peers.sort(key=lambda peer: (not self._is_timely(peer), self._write_counts[peer]))
        return [local, *peers[: self.quorum_size - 1]]

    def _is_timely(self, replica: Replica) -> bool:
        return replica.is_reachable and replica not in self._late_large_writes

    def _continue_in_background(self, replica: Replica, task: _WriteTask, is_small: bool) -> None:
        """Past the limits, the write is cancelled, and `BlobMaintenance` makes the copy."""
        if is_small and len(self._small_background_writes) < _MAX_SMALL_BACKGROUND_WRITES:
            self._small_background_writes.add(task)
            task.add_done_callback(self._small_background_writes.discard)
        elif not is_small and replica not in self._late_large_writes:
            self._late_large_writes[replica] = task
            task.add_done_callback(lambda _: self._late_large_writes.pop(replica))
        else:
            task.cancel()

    async def _reach_quorum(self, name: str, writes: list[_WriteTask]) -> None:
        while True:
            results = [task.result() for task in writes if task.done()]
            failures = [failure for failure in results if failure is not None]
            if len(results) - len(failures) >= self.quorum_size:
                return
            if len(writes) - len(failures) < self.quorum_size:
                is_full = any(isinstance(failure, DiskFullError) for failure in failures)
                raise (DiskFullError if is_full else UnavailableError)(
                    f"cannot store blob {name} on {self.quorum_size} masters: {'; '.join(map(str, failures))}"
                )
            await asyncio.wait([task for task in writes if not task.done()], return_when=asyncio.FIRST_COMPLETED)


async def _wait_for_success(writes: list[_WriteTask], timeout: float) -> bool:
    """Return whether all `writes` succeed within `timeout`, as soon as that is known."""
    deadline = get_time() + timeout
    while not any(task.done() and task.result() for task in writes):
        if not (pending := [task for task in writes if not task.done()]):
            return True
        if not (await asyncio.wait(pending, timeout=deadline - get_time(), return_when=asyncio.FIRST_COMPLETED))[0]:
            break
    return False
