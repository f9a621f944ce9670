"""Writes a blob to a majority of the masters, with as few transfers as possible."""

import asyncio
from collections.abc import Sequence

from livehist.errors import DiskFullError, UnavailableError
from livehist.model.codec import Buffer, count_bytes
from livehist.storage.blobs.names import SMALL_BLOB_BYTES
from livehist.storage.blobs.replica import Replica
from livehist.tasks import get_time

_MAX_BACKGROUND_WRITES = 64
_HEDGE_CHECK_INTERVAL_SECONDS = 0.1
_MIN_HEDGE_DELAY_SECONDS = 0.3
_INITIAL_SECONDS_PER_BYTE = 1 / 100e6
_SMOOTHING_FACTOR = 0.3

_WriteTask = asyncio.Task[UnavailableError | None]


class QuorumWriter:
    """Sends a large blob to the least busy preferred replicas, and to one more for each write that fails or is late."""

    def __init__(self, local: Replica, peers: list[Replica]) -> None:
        self.quorum_size = (len(peers) + 1) // 2 + 1
        self._local = local
        self._peers = list(peers)  # in order of preference
        self._is_local_disk_slow = False
        self._bytes_in_flight = 0
        self._seconds_per_byte = _INITIAL_SECONDS_PER_BYTE
        self._background_writes: set[_WriteTask] = set()

    async def write_blob(self, name: str, content: Sequence[Buffer]) -> None:
        """Return once `quorum_size` replicas have the blob on disk, or raise `UnavailableError`."""
        byte_count = count_bytes(content)
        is_small = byte_count <= SMALL_BLOB_BYTES
        writes: dict[Replica, _WriteTask] = {}
        self._bytes_in_flight += byte_count
        try:
            await self._reach_quorum(name, content, is_small, writes)
        finally:
            self._bytes_in_flight -= byte_count
            for task in writes.values():
                if is_small and not task.done() and len(self._background_writes) < _MAX_BACKGROUND_WRITES:
                    self._background_writes.add(task)
                    task.add_done_callback(self._background_writes.discard)
                else:
                    task.cancel()

    async def _reach_quorum(
        self, name: str, content: Sequence[Buffer], is_small: bool, writes: dict[Replica, _WriteTask]
    ) -> None:
        start_time = get_time()
        replicas = [self._local, *sorted(self._peers, key=lambda peer: (not peer.is_reachable, peer.large_write_count))]
        write_start_times: dict[Replica, float] = {}
        peak_bytes_in_flight = 0  # concurrent writes share the uplink
        while True:
            results = {replica: task.result() for replica, task in writes.items() if task.done()}
            holders = [replica for replica, failure in results.items() if failure is None]
            failures = [failure for failure in results.values() if failure is not None]
            if len(holders) >= self.quorum_size:
                break
            if len(replicas) - len(failures) < self.quorum_size:
                is_full = any(isinstance(failure, DiskFullError) for failure in failures)
                raise (DiskFullError if is_full else UnavailableError)(
                    f"cannot store blob {name} on {self.quorum_size} masters: {'; '.join(map(str, failures))}"
                )
            peak_bytes_in_flight = max(peak_bytes_in_flight, self._bytes_in_flight)
            hedge_time = start_time + _MIN_HEDGE_DELAY_SECONDS + 2 * peak_bytes_in_flight * self._seconds_per_byte
            is_late = get_time() >= hedge_time or not all(replica.is_reachable for replica in writes)
            is_hedged = is_small or is_late or self._is_local_disk_slow
            write_count = len(replicas) if is_hedged else self.quorum_size + len(failures)
            for replica in replicas[len(writes) : write_count]:
                write_start_times[replica] = get_time()
                writes[replica] = asyncio.create_task(replica.write_blob(name, content))
            await asyncio.wait(
                [task for replica, task in writes.items() if replica not in results],
                timeout=_HEDGE_CHECK_INTERVAL_SECONDS if len(writes) < len(replicas) else None,
                return_when=asyncio.FIRST_COMPLETED,
            )
        if not is_small:
            duration = get_time() - max(write_start_times[replica] for replica in holders)  # without a hedge delay
            self._update_estimates(holders, duration / peak_bytes_in_flight)

    def _update_estimates(self, holders: list[Replica], seconds_per_byte: float) -> None:
        self._peers.sort(key=lambda peer: peer not in holders)
        self._is_local_disk_slow = self._local not in holders
        self._seconds_per_byte += _SMOOTHING_FACTOR * (seconds_per_byte - self._seconds_per_byte)
