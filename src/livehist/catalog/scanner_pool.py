"""Scanner subprocesses, which start on demand and end when idle."""

import asyncio
import contextlib
import os
import sys
from asyncio.subprocess import PIPE, Process

import msgspec
from msgspec import Struct

from livehist.model.files import FileRecord, StorageRoot

IDLE_TIMEOUT = 15.0
LIST_TIMEOUT = 1800.0
DESCRIBE_TIMEOUT = 900.0
MAX_RESULT_BYTES = 512 << 20


class ListTask(Struct, tag=True):
    """`root` is None for URLs that are under no storage root."""

    root: StorageRoot | None
    patterns: list[str]


class DescribeTask(Struct, tag=True):
    root: StorageRoot | None
    name: str
    tree: str
    refresh: bool


class TaskResult(Struct):
    matches: list[tuple[int, str]] = []
    file: FileRecord | None = None
    error: str | None = None
    is_internal_error: bool = False


async def start_scanner_process(module: str, working_directory: str | None = None) -> Process:
    # A new session keeps a terminal's Ctrl-C from the scanner; it ends when its standard input closes.
    return await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", module),
        stdin=PIPE,
        stdout=PIPE,
        limit=MAX_RESULT_BYTES,
        cwd=working_directory,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        start_new_session=True,
    )


async def _exchange(process: Process, task: ListTask | DescribeTask) -> TaskResult:
    assert process.stdin is not None and process.stdout is not None
    process.stdin.write(msgspec.json.encode(task) + b"\n")
    return msgspec.json.decode(await process.stdout.readuntil(b"\n"), type=TaskResult)


class ScannerPool:
    """Runs each task in one of at most `process_count` processes. A crash or timeout fails only its own task."""

    def __init__(self, process_count: int) -> None:
        self._free_slots = asyncio.Semaphore(process_count)
        self._processes: set[Process] = set()
        self._idle_timers: dict[Process, asyncio.TimerHandle] = {}

    async def run_task(self, task: ListTask | DescribeTask) -> TaskResult:
        timeout = LIST_TIMEOUT if isinstance(task, ListTask) else DESCRIBE_TIMEOUT
        async with self._free_slots:
            process = await self._acquire_process()
            try:
                result = await asyncio.wait_for(_exchange(process, task), timeout)
                loop = asyncio.get_running_loop()
                self._idle_timers[process] = loop.call_later(IDLE_TIMEOUT, self._kill_process, process)
                return result
            except TimeoutError:
                return TaskResult(error=f"the scanner process gave no result within {timeout:g} s")
            except asyncio.LimitOverrunError:
                return TaskResult(error=f"the result exceeds {MAX_RESULT_BYTES} bytes")
            except asyncio.IncompleteReadError:
                return TaskResult(error=f"the scanner process ended with status {await process.wait()}")
            finally:
                if process not in self._idle_timers:
                    self._kill_process(process)

    async def _acquire_process(self) -> Process:
        while self._idle_timers:
            process, timer = self._idle_timers.popitem()
            timer.cancel()
            if process.returncode is None:
                return process
            self._kill_process(process)
        process = await start_scanner_process("livehist.catalog.scanner")
        self._processes.add(process)
        return process

    def _kill_process(self, process: Process) -> None:
        self._processes.discard(process)
        if timer := self._idle_timers.pop(process, None):
            timer.cancel()
        with contextlib.suppress(ProcessLookupError):
            process.kill()

    def close(self) -> None:
        for process in list(self._processes):
            self._kill_process(process)
