"""Keeps a job's executors between its runs. An executor serves one job, so none of its state outlives the query."""

import asyncio
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple, TypeVar

from livehist.model.queries import Job
from livehist.worker.executors.code_store import CodeKey
from livehist.worker.executors.launcher import ExecutorLauncher
from livehist.worker.executors.processes import ExecutorProcess

T = TypeVar("T")

MAX_UNTRIMMED_SECONDS = 60.0


class _JobKey(NamedTuple):
    job_id: str
    code_key: CodeKey


def _build_job_key(job: Job) -> _JobKey:
    return _JobKey(job.id, (job.user, job.code))


class IdleExecutors:
    def __init__(
        self, launcher: ExecutorLauncher, max_count: int, list_running_jobs: Callable[[], Iterable[Job]]
    ) -> None:
        self._launcher = launcher
        self._max_count = max_count
        self._list_running_jobs = list_running_jobs
        self._idle: dict[ExecutorProcess, _JobKey] = {}  # Least recently used first.
        self._unawaited_starts: dict[asyncio.Task[ExecutorProcess], _JobKey] = {}
        self._release_waiters: dict[asyncio.Future[None], _JobKey] = {}

    def list_job_ids(self) -> set[str]:
        return {key.job_id for key in self._idle.values()}

    async def acquire_executor(self, job: Job) -> ExecutorProcess:
        """Return an idle executor of `job`, or else a new one."""
        key = _build_job_key(job)
        while True:
            while executor := _pop_last(self._idle, key):
                if executor.is_alive:
                    return executor
                self._launcher.discard_executor(executor)
            if (started := await self._wait_for_executor(key)) and self._idle.pop(started, None) is not None:
                return started

    def release_executor(self, executor: ExecutorProcess, job: Job) -> None:
        self._idle[executor] = key = _build_job_key(job)
        while len(self._idle) > self._max_count:
            self.evict_executor()
        if release := _pop_last(self._release_waiters, key):
            release.set_result(None)

    def evict_executor(self, is_selected: Callable[[ExecutorProcess], object] = bool) -> bool:
        """End the least recently used of the selected executors, or return False if there is none."""
        if (executor := next(filter(is_selected, self._idle), None)) is not None:
            del self._idle[executor]
            self._launcher.discard_executor(executor)
        return executor is not None

    def discard_executors(self, is_selected: Callable[[ExecutorProcess, str], bool]) -> None:
        """`is_selected` takes an executor and its job ID."""
        for executor in [executor for executor, key in self._idle.items() if is_selected(executor, key.job_id)]:
            del self._idle[executor]
            self._launcher.discard_executor(executor)

    def trim_heaps(self, kept_count: int, kept_bytes: int) -> None:
        """Trim all but the latest `kept_count` heaps, or the latest that fit in `kept_bytes` if those are more."""
        oldest_time = time.monotonic() - MAX_UNTRIMMED_SECONDS
        for index, executor in enumerate(reversed(self._idle)):
            kept_bytes -= executor.memory_bytes
            if (index >= kept_count and kept_bytes < 0) or executor.last_used_at < oldest_time:
                executor.trim_heap()

    async def _wait_for_executor(self, key: _JobKey) -> ExecutorProcess | None:
        """Return a new idle executor; or None if a run releases one sooner, as a template forks one at a time."""
        if (start := _pop_last(self._unawaited_starts, key)) is None:
            start = self._launcher.start_task(self._add_executor(key))
            start.add_done_callback(self._forget_start)
        release = asyncio.get_running_loop().create_future()
        self._release_waiters[release] = key
        try:
            await asyncio.wait([start, release], return_when=asyncio.FIRST_COMPLETED)
        finally:
            self._release_waiters.pop(release, None)
            if not start.done():
                self._unawaited_starts[start] = key
        return start.result() if start.done() else None

    def list_code_keys(self) -> set[CodeKey]:
        """Return the keys of the code that a run, an idle executor or a pending start uses."""
        running_keys = map(_build_job_key, self._list_running_jobs())
        return {key.code_key for key in (*running_keys, *self._idle.values(), *self._unawaited_starts.values())}

    def _forget_start(self, start: asyncio.Task[ExecutorProcess]) -> None:
        self._unawaited_starts.pop(start, None)
        if not start.cancelled():
            start.exception()  # If no run awaits this start, the next one repeats it and reports the error.

    async def _add_executor(self, key: _JobKey) -> ExecutorProcess:
        executor = await self._launcher.start_executor(key.code_key, lambda: {key.code_key, *self.list_code_keys()})
        self._idle[executor] = key
        return executor


def _pop_last(key_by_item: dict[T, _JobKey], key: _JobKey) -> T | None:
    item = next((item for item, item_key in reversed(key_by_item.items()) if item_key == key), None)
    if item is not None:
        del key_by_item[item]
    return item
