"""Scanner subprocesses, which are forked on demand from a server that keeps their imports, and end when idle."""

import asyncio
import contextlib
import select
import subprocess
from typing import NamedTuple

import msgspec
from msgspec import Struct

from livehist.file_service.fork_client import ForkClient, Forker
from livehist.model.catalog_messages import MAX_CONCURRENT_URL_SCANS, Listing, ScanDepth
from livehist.model.files import FileRecord, StorageRoot, is_url
from livehist.system.channel import poll_socket

SCANNER_IDLE_TIMEOUT = 0.5
LIST_TIMEOUT = 1800.0
DESCRIBE_TIMEOUT = 900.0
MAX_RESULT_BYTES = 512 << 20
_EXIT_CODE_TIMEOUT = 1.0


class ListTask(Struct, tag=True):
    """`root` is None for URLs that are under no storage root."""

    root: StorageRoot | None
    patterns: list[str]


class DescribeTask(Struct, tag=True):
    root: StorageRoot | None
    name: str
    tree: str
    depth: ScanDepth
    known_file: FileRecord | None = None
    may_refuse: bool = False  # See `DescribeFiles`.


class TaskResult(Struct):
    listing: Listing | None = None
    file: FileRecord | None = None
    error: str | None = None
    is_internal_error: bool = False
    has_process_ended: bool = False
    stored_index: bytes = b""
    is_outage: bool = False  # See `StorageOutageError`.
    has_answered: bool = False
    is_refused: bool = False
    stamp: bytes = b""  # Of a path. A scan of its header gives `file` for as long as it has this stamp.


class ScannerSlots:
    """Limits the number of scanner processes. A query may be waiting for metadata, which no long task may delay."""

    def __init__(self, process_count: int) -> None:
        self._long_task_slots = asyncio.Semaphore(process_count)
        self._background_slots = asyncio.Semaphore(1)
        self._metadata_slots = asyncio.Semaphore(process_count)
        self._url_root_metadata_slots = asyncio.Semaphore(max(process_count, MAX_CONCURRENT_URL_SCANS))

    def select_slots(self, task: ListTask | DescribeTask) -> asyncio.Semaphore:
        if isinstance(task, ListTask):
            return self._long_task_slots
        uses_checksum = task.root is not None and task.root.verifies_checksums
        if task.depth > ScanDepth.CONTENT or (task.depth is ScanDepth.CONTENT and not uses_checksum):
            return self._background_slots if task.depth is ScanDepth.BACKGROUND_CONTENT else self._long_task_slots
        return self._url_root_metadata_slots if task.root and is_url(task.root.location) else self._metadata_slots


def encode_line(message: Struct) -> bytes:
    return msgspec.json.encode(message) + b"\n"


def build_exit_result(exit_code: int | None) -> TaskResult:
    status = "unknown" if exit_code is None else exit_code
    return TaskResult(error=f"the scanner process ended with status {status}", has_process_ended=True)


class _Scanner(NamedTuple):
    """Closing `writer` kills the scanner process."""

    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    fork_server: subprocess.Popen[bytes]


class ScannerPool:
    """Runs each task in a process, within the limits of `ScannerSlots`. A crash or timeout fails only its own task."""

    def __init__(self, process_count: int | ScannerSlots, fork_client: Forker | None = None) -> None:
        """Pools that get the same `ScannerSlots` share their limits."""
        self._slots = ScannerSlots(process_count) if isinstance(process_count, int) else process_count
        self._scanners: set[_Scanner] = set()
        self._idle_timers: dict[_Scanner, asyncio.TimerHandle] = {}
        self._fork_client = fork_client or ForkClient("livehist.file_service.scanner")

    def start(self) -> None:
        """Let the fork server import its libraries in the background. Otherwise the first task waits for that."""
        self._fork_client.start_server()

    async def run_task(self, task: ListTask | DescribeTask) -> TaskResult:
        timeout = LIST_TIMEOUT if isinstance(task, ListTask) else DESCRIBE_TIMEOUT
        async with self._slots.select_slots(task):
            scanner = await self._acquire_scanner()
            try:
                scanner.writer.write(encode_line(task))
                async with asyncio.timeout(timeout):
                    line = await scanner.reader.readuntil(b"\n")
                result = msgspec.json.decode(line, type=TaskResult)
                if not result.has_process_ended:
                    loop = asyncio.get_running_loop()
                    self._idle_timers[scanner] = loop.call_later(SCANNER_IDLE_TIMEOUT, self._stop_scanner, scanner)
                return result
            except TimeoutError:
                return TaskResult(error=f"the scanner process gave no result within {timeout:g} s")
            except asyncio.LimitOverrunError:
                return TaskResult(error=f"the result exceeds {MAX_RESULT_BYTES} bytes")
            except msgspec.DecodeError:
                return TaskResult(error="the scanner process ended while it wrote its result")
            except (asyncio.IncompleteReadError, ConnectionError):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_EXIT_CODE_TIMEOUT):
                        while scanner.fork_server.poll() is None:
                            await asyncio.sleep(_EXIT_CODE_TIMEOUT / 100)
                return build_exit_result(scanner.fork_server.returncode)
            finally:
                if scanner not in self._idle_timers:
                    self._stop_scanner(scanner)

    def close(self) -> None:
        for scanner in self._scanners:
            scanner.writer.transport.abort()
        self._fork_client.stop_server()

    async def _acquire_scanner(self) -> _Scanner:
        while self._idle_timers:
            scanner, timer = self._idle_timers.popitem()
            timer.cancel()
            if _is_connected(scanner.writer):
                return scanner
            self._stop_scanner(scanner)
        connection, process = self._fork_client.fork_child()
        scanner = _Scanner(*await asyncio.open_unix_connection(sock=connection, limit=MAX_RESULT_BYTES), process)
        self._scanners.add(scanner)
        return scanner

    def _stop_scanner(self, scanner: _Scanner) -> None:
        self._scanners.discard(scanner)
        scanner.writer.transport.abort()
        if timer := self._idle_timers.pop(scanner, None):
            timer.cancel()


def _is_connected(writer: asyncio.StreamWriter) -> bool:
    return not writer.is_closing() and not poll_socket(writer.get_extra_info("socket"), select.POLLHUP)
