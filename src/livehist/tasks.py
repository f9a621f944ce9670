"""asyncio plumbing for threads and groups of tasks.

In every group, the caller's cancellation takes precedence over a task's exception. `asyncio.TaskGroup` would discard
the cancellation, so a caller that retries after the exception would never end.
"""

import asyncio
import contextlib
import functools
import os
import sys
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar

P = ParamSpec("P")
S = TypeVar("S")
T = TypeVar("T")

MAX_INLINE_BYTES = 64 * 1024
MIN_BULK_BYTES = 4 << 20  # Smaller work has threads of its own, so that it never waits for larger work.
NICE_INCREMENT = 10  # Of executors, reader processes and bulk threads, relative to their daemon's event loop.
_TIMEOUT_STEP_SECONDS = 0.1


def create_bulk_threads(max_count: int, name: str) -> ThreadPoolExecutor:
    """Return a pool whose threads yield to the event loop, and share a core equally with executors."""
    increment = NICE_INCREMENT if sys.platform == "linux" else 0  # Elsewhere it would apply to the whole process.
    return ThreadPoolExecutor(max_count, name, os.nice, (increment,))


# Outputs with many small histograms hold the GIL most of the time, so more threads would stall the event loop.
_OUTPUT_EXECUTOR = create_bulk_threads(3, "outputs")
_BULK_OUTPUT_EXECUTOR = create_bulk_threads(6, "bulk-outputs")
_GIL_BOUND_EXECUTOR = ThreadPoolExecutor(2, "gil-bound")  # With one, a long call would delay the short ones.


def get_time() -> float:
    return asyncio.get_running_loop().time()


@contextlib.asynccontextmanager
async def limit_running_time(timeout: float) -> AsyncIterator[Callable[[], None]]:
    """Like `asyncio.timeout`, but an iteration of the event loop counts as one step at most. Yields its restart.

    The caller's own pause or overload thus does not count against the process for which it waits.
    """
    loop, remaining_seconds = asyncio.get_running_loop(), timeout
    timer: asyncio.TimerHandle

    def restart_timeout() -> None:
        nonlocal remaining_seconds
        remaining_seconds = timeout

    def count_step() -> None:
        nonlocal remaining_seconds, timer
        if (remaining_seconds := remaining_seconds - _TIMEOUT_STEP_SECONDS) > 0:
            timer = loop.call_later(min(remaining_seconds, _TIMEOUT_STEP_SECONDS), count_step)
        else:
            deadline.reschedule(loop.time())

    async with asyncio.timeout(None) as deadline:
        timer = loop.call_later(_TIMEOUT_STEP_SECONDS, count_step)
        try:
            yield restart_timeout
        finally:
            timer.cancel()


async def run_in_thread_if_large(byte_count: int, function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
    """Call `function` in a thread, unless it handles so few bytes that the hand-over would cost more."""
    if byte_count <= MAX_INLINE_BYTES:
        return function(*args, **kwargs)
    executor = _OUTPUT_EXECUTOR if byte_count < MIN_BULK_BYTES else _BULK_OUTPUT_EXECUTOR
    return await _run_in_executor(executor, functools.partial(function, *args, **kwargs))


async def run_gil_bound(function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
    """Call `function`, which holds the GIL, in a small pool. A thread per call would starve the event loop."""
    return await _run_in_executor(_GIL_BOUND_EXECUTOR, functools.partial(function, *args, **kwargs))


async def _run_in_executor(executor: ThreadPoolExecutor, function: Callable[[], T]) -> T:
    return await asyncio.get_running_loop().run_in_executor(executor, function)


async def run_in_own_loop(function: Callable[[], Coroutine[Any, Any, T]]) -> T:
    """Run `function` on a new event loop in a new thread, so that no callback of the caller's loop delays it."""
    cancellation: Future[None] = Future()

    async def run_function() -> T:
        task = asyncio.create_task(function())
        asyncio.wrap_future(cancellation).add_done_callback(lambda _: task.cancel())
        return await task

    executor = ThreadPoolExecutor(1, "event-loop")
    try:
        return await _run_in_executor(executor, lambda: asyncio.run(run_function()))
    except asyncio.CancelledError:
        cancellation.set_result(None)
        raise
    finally:
        executor.shutdown(wait=False)


async def run_all(coroutines: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Run `coroutines` concurrently. The first exception cancels the others and is raised as it is."""
    tasks: list[asyncio.Task[T]] = []
    try:
        tasks.extend(map(asyncio.create_task, coroutines))
        if tasks:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
        _raise_first_error(tasks)
        return [task.result() for task in tasks]
    finally:
        await cancel_tasks(tasks)


async def map_bounded(function: Callable[[S], Awaitable[T]], items: Iterable[S], max_concurrency: int) -> list[T]:
    """Like `run_all(map(function, items))`, but with at most `max_concurrency` calls in progress."""
    queue = deque(enumerate(items))
    results: dict[int, T] = {}

    async def consume_queue() -> None:
        while queue:
            index, item = queue.popleft()
            results[index] = await function(item)

    await run_all(consume_queue() for _ in range(min(max_concurrency, len(queue))))
    return [results[index] for index in range(len(results))]


async def run_with_background(coroutine: Coroutine[Any, Any, T], *background: Coroutine[Any, Any, Any]) -> T:
    """Like `run_all`, but return the result of `coroutine` as soon as it has one, and cancel `background`."""
    tasks = [foreground := asyncio.create_task(coroutine), *map(asyncio.create_task, background)]
    try:
        while not foreground.done():
            await asyncio.wait([task for task in tasks if not task.done()], return_when=asyncio.FIRST_COMPLETED)
            _raise_first_error(tasks)
        return foreground.result()
    finally:
        await cancel_tasks(tasks)


async def cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Cancel `tasks`, and wait until they have ended."""
    if cancelled_tasks := [task for task in tasks if task.cancel()]:
        await asyncio.shield(asyncio.gather(*cancelled_tasks, return_exceptions=True))


def _raise_first_error(tasks: Iterable[asyncio.Task[Any]]) -> None:
    for task in tasks:
        if task.done() and not task.cancelled() and (error := task.exception()):
            raise error


class TaskSet:
    """Background tasks that callbacks can add to at any time."""

    def __init__(self) -> None:
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._errors: asyncio.Queue[BaseException] = asyncio.Queue()
        self._is_closed = False

    def spawn(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = self._create_task(coroutine)
        task.add_done_callback(self._report_error)
        return task

    async def call(self, coroutine: Coroutine[Any, Any, T], cancellation_error: Exception) -> T:
        """Run `coroutine` as a task of this set that the caller cannot cancel. Its errors go to the caller alone."""
        task = self._create_task(coroutine)
        await asyncio.wait([task])
        if task.cancelled():
            raise cancellation_error
        return task.result()

    def fail(self, error: BaseException) -> None:
        self._errors.put_nowait(error)

    async def supervise(self) -> None:
        """Raise the first error of any task. On error or cancellation, cancel every task."""
        try:
            raise await self._errors.get()
        finally:
            self._is_closed = True
            for task in self._tasks:
                task.cancel()

    def _create_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        if self._is_closed:
            task.cancel()
        return task

    def _report_error(self, task: asyncio.Task[Any]) -> None:
        if not task.cancelled() and (error := task.exception()):
            self.fail(error)
