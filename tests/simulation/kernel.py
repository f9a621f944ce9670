"""Virtual time, and one asyncio event loop per simulated process."""

import asyncio
import contextlib
import heapq
import itertools
import math
from collections import deque
from dataclasses import dataclass

from livehist.errors import LivehistError, ProtocolError
from livehist.outputs.partial import OverlapError

TICKS_PER_SECOND = 1000  # The resolution of uvloop. Events of one tick share a loop iteration, so their tasks race.
MAX_CALLBACKS_PER_TICK = 100_000


class Violation(AssertionError):
    """`rule` is "P1" to "P4", "invariant", "leak" or "liveness"."""

    def __init__(self, rule, description):
        super().__init__(f"{rule}: {description}")
        self.rule = rule


@dataclass
class Clock:
    offset: float = 0.0
    rate: float = 1.0
    wall_offset: float = 1.8e9


class Handle:
    __slots__ = ("arguments", "callback", "process")

    def __init__(self, process, callback, arguments):
        self.process = process
        self.callback = callback
        self.arguments = arguments

    def cancel(self):
        self.callback = self.arguments = None


class OrderedTask(asyncio.Task):
    """asyncio iterates over sets of tasks, so the hash of a task must not depend on its memory address."""

    def __init__(self, coroutine, index, **options):
        self._index = index
        super().__init__(coroutine, **options)

    def __hash__(self):
        return self._index


class Kernel:
    """`now` is the true time, which no simulated process can read."""

    def __init__(self, random):
        self.random = random
        self.now = 0.0
        self.processes = []
        self.runnable = deque()
        self._tick = 0
        self._ticks = []
        self._handles_by_tick = {}

    def schedule_handle(self, delay, handle):
        tick = self._tick + (math.ceil(delay * TICKS_PER_SECOND) if delay > 0 else 1)
        if (handles := self._handles_by_tick.get(tick)) is None:
            self._handles_by_tick[tick] = [handle]
            heapq.heappush(self._ticks, tick)
        else:
            handles.append(handle)
        return handle

    def run_until_complete(self, task):
        runnable = self.runnable
        try:
            while True:
                while runnable:
                    runnable.popleft().run_ready_callbacks()
                if task.done():
                    return task.result()
                self._tick = heapq.heappop(self._ticks)
                self.now = self._tick / TICKS_PER_SECOND
                for handle in self._handles_by_tick.pop(self._tick):
                    if handle.callback is not None:
                        handle.process.enqueue_handle(handle)
        finally:
            asyncio._set_running_loop(None)

    def close(self):
        """Unwind every task, those of killed processes included."""
        for process in self.processes:
            process.cancel_tasks()
        asyncio._set_running_loop(None)


class Process(asyncio.AbstractEventLoop):
    """A killed process never runs again, so none of its `finally` blocks can affect the simulation."""

    def __init__(self, kernel, name, clock):
        self.name = name
        self.is_alive = True
        self._kernel = kernel
        self._clock = clock
        self._pause_count = 0
        self._ready = deque()
        self._tasks = {}
        self._task_indexes = itertools.count()
        kernel.processes.append(self)

    def time(self):
        return self._clock.offset + self._clock.rate * self._kernel.now

    def get_wall_time(self):
        return self._clock.wall_offset + self._clock.rate * self._kernel.now

    def get_debug(self):
        return False

    def call_soon(self, callback, *arguments, context=None):
        return self.enqueue_handle(Handle(self, callback, arguments))

    def call_later(self, delay, callback, *arguments, context=None):
        return self._kernel.schedule_handle(delay / self._clock.rate, Handle(self, callback, arguments))

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(when - self.time(), callback, *arguments)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        task = OrderedTask(coroutine, next(self._task_indexes), loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._check_task)
        return task

    def run_in_executor(self, executor, function, *arguments):
        """As in a thread, `function` runs at an arbitrary later time, even if its future is cancelled."""
        future = self.create_future()

        def call_function():
            try:
                resolve_future(future, function(*arguments))
            except LivehistError as error:
                resolve_future(future, error)

        self.call_later(0.001 * 100 ** self._kernel.random.random(), call_function)
        return future

    def call_exception_handler(self, context):
        """asyncio reports unretrieved exceptions at garbage collection. `_check_task` has already seen them."""

    def pause(self):
        self._pause_count += 1

    def resume(self):
        self._pause_count -= 1
        self._kernel.runnable.append(self)

    def kill(self):
        self.is_alive = False
        self.pause()

    def enqueue_handle(self, handle):
        if not self._ready:
            self._kernel.runnable.append(self)
        self._ready.append(handle)
        return handle

    def run_ready_callbacks(self):
        if not (ready := self._ready):
            return
        asyncio._set_running_loop(self)
        for _ in range(MAX_CALLBACKS_PER_TICK):
            if not ready or self._pause_count:
                return
            handle = ready.popleft()
            if handle.callback is not None:
                handle.callback(*handle.arguments)
        raise Violation("liveness", f"{self.name} ran {MAX_CALLBACKS_PER_TICK} callbacks without waiting")

    def cancel_tasks(self):
        self.is_alive = False
        while self._tasks:
            self._pause_count = 0
            for task in self._tasks:
                task.cancel()
            with contextlib.suppress(Exception):  # The verdict has been reached.
                self.run_ready_callbacks()

    def _check_task(self, task):
        del self._tasks[task]
        error = None if task.cancelled() else task.exception()
        if isinstance(error, OverlapError):
            raise Violation("P1", f"{self.name} accepted overlapping partials: {error}") from error
        if isinstance(error, ProtocolError) or not isinstance(error, LivehistError | OSError | None):
            raise error


def resolve_future(future, outcome):
    """Set the result of `future`, or its exception if `outcome` is one, unless it is already done."""
    if not future.done():
        (future.set_exception if isinstance(outcome, Exception) else future.set_result)(outcome)
