"""The daemon's handle on an executor process."""

import asyncio
import ctypes
import errno
import functools
import mmap
import os
import secrets
import signal
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from livehist.executor import protocol
from livehist.model.codec import Buffer
from livehist.model.urls import strip_credentials
from livehist.system.channel import AsyncChannel
from livehist.system.descendants import list_descendants, map_orphans
from livehist.system.disk_usage import measure_disk_usage, measure_memory_files
from livehist.system.linux import create_memory_file, measure_process_time, measure_run_queue_time, read_process_memory
from livehist.system.memory import (
    ProcessMemory,
    list_pids_by_group,
    measure_descendant_bytes,
    measure_process_memory,
    measure_segment_bytes,
)
from livehist.worker.executors.interface import HeldPartial
from livehist.worker.executors.output_capture import OutputCapture
from livehist.worker.executors.templates import TemplateProcess
from livehist.worker.reads.request_server import RequestServer

DESCRIPTOR_COUNT = 7  # Those that the daemon holds for one executor.
_MAX_UNTRIMMED_BYTES = 8 << 20  # Trimming a smaller heap costs more page faults than it saves.
_EXIT_POLL_SECONDS = 0.005

ReadLine = Callable[[str], Awaitable[str]]  # Takes the text that precedes the input.


class ProcessTable:
    """What one scan of several executors needs to read only once."""

    def __init__(self) -> None:
        self._pids_by_group = list_pids_by_group()
        self._map_orphans = functools.cache(map_orphans)

    def list_descendants(self, pid: int, parent_pid: int) -> set[int]:
        return {*self._pids_by_group.get(pid, ()), *list_descendants(pid, self._map_orphans(parent_pid))}


class ExecutorProcess:
    """One executor. It is untrusted: so are its messages and `status`."""

    def __init__(self, template: TemplateProcess) -> None:
        self.is_trimmed = False
        self.scratch_directory: Path | None = None
        self.numba_directory: Path | None = None  # Shared by the executors of one code.
        self.has_exceeded_scratch_limit = False
        self.channel = AsyncChannel()
        self.output = OutputCapture()
        self.requests = RequestServer()
        self.last_used_at = time.monotonic()
        self.run_count = 0
        self.sums: dict[int, HeldPartial] = {}  # By the `run_count` after the run that has given each.
        self.is_readable = False  # The kernel lets the daemon read its memory.
        self.libraries: set[str] = set()  # Shared with the launcher, which preloads them for similar code.
        self.is_killed = self.is_stopped = self.awaits_console = False
        self.was_stopped = False  # During the current run.
        self.memory_bytes = self.scratch_bytes = 0  # As last measured.
        self.template_bytes = 0
        self._template = template
        template.executor_count += 1
        self._pid: int | None = None
        self._is_reaped = self._is_transferring = self._has_copied_pages = False
        self._child_bytes = self._memory_file_bytes = 0
        self._cpu_seconds = self._scanned_cpu_seconds = self.contention_seconds = 0.0
        self._shared_memory_descriptor: int | None = None
        self._segment_table_descriptor: int | None = None
        self._child_pids: set[int] = set()
        self._status_descriptor = create_memory_file("livehist-status")
        os.ftruncate(self._status_descriptor, ctypes.sizeof(protocol.SharedStatus))
        self.status = protocol.SharedStatus.from_buffer(mmap.mmap(self._status_descriptor, 0))
        self._read_channel = AsyncChannel()
        self._read_task: asyncio.Task[None] | None = asyncio.create_task(
            self.requests.serve_requests(self._read_channel)
        )

    @property
    def is_alive(self) -> bool:
        """Only meaningful between runs."""
        return not self.is_killed and self.channel.is_idle()

    async def start(self, is_spare: bool) -> None:
        copied_pages = self._template.get_copied_pages() if is_spare else b""
        self._has_copied_pages = bool(copied_pages)
        peers = [channel.peer_socket.detach() for channel in (self.channel, self._read_channel)]
        descriptors = [self.output.write_descriptor, self._status_descriptor, *peers]
        try:
            self._pid = await self._template.fork_process(protocol.ForkExecutor(is_spare, copied_pages), descriptors)
        finally:
            for descriptor in descriptors:
                os.close(descriptor)
        self.template_bytes, self.memory_bytes = self.measure_memory(), 0

    async def assign_code(self, code_directory: Path, user: str, has_client_secret: bool) -> None:
        self.scratch_directory = code_directory / protocol.TEMPORARY_DIRECTORY / secrets.token_hex(4)
        self.numba_directory = code_directory / protocol.NUMBA_DIRECTORY
        await self.channel.send(
            protocol.AssignCode(str(code_directory), str(self.scratch_directory), user, has_client_secret)
        )
        self._shared_memory_descriptor = await self.channel.receive_descriptor()
        self._segment_table_descriptor = await self.channel.receive_descriptor()
        try:
            self.read_memory([(0, 1)], memoryview(bytearray(1)))
        except OSError as error:  # Only a permitted read fails at its address.
            self.is_readable = error.errno == errno.EFAULT

    async def sample_copied_pages(self) -> None:
        if self._pid is not None and not (self.is_killed or self._has_copied_pages):
            await self._template.sample_copied_pages(self._pid)

    def read_memory(self, ranges: Sequence[tuple[int, int]], target: memoryview) -> None:
        """May run in another thread."""
        if self._pid is None or self.is_killed:
            raise ProcessLookupError("the executor has ended")
        read_process_memory(self._pid, ranges, target)

    def list_sum_ids(self) -> list[int]:
        """Return the sums that the executor must keep."""
        self.sums = {sum_id: item for sum_id, item in self.sums.items() if not item.is_dropped}
        return list(self.sums)

    def prepare_run(self, chunk_count: int) -> None:
        self.status.chunk_limit = chunk_count
        self.status.chunk_position = self.status.reading_position = -1
        self.run_count += 1
        self._is_transferring = self.was_stopped = False

    async def send_run(self, spec: protocol.RunSpec) -> None:
        """Send `spec` without the credentials in its URLs, which only reader processes receive."""
        chunks = [replace(chunk, file=chunk.file.remove_credentials()) for chunk in spec.chunks]
        locations = [item and replace(item, location=strip_credentials(item.location)) for item in spec.locations]
        spec = replace(spec, chunks=chunks, locations=locations, sum_ids=self.list_sum_ids(), new_sum_id=self.run_count)
        await self.channel.send(spec)

    async def relay_console(self, read_line: ReadLine | None) -> list[Buffer]:
        """The wait does not count towards `chunk_timeout`. Without `read_line`, the input is at its end."""
        self.awaits_console = True
        try:
            return [(await read_line(self.output.take_text()) if read_line else "").encode(errors="replace")]
        finally:
            self.awaits_console = False

    def trim_heap(self) -> None:
        """Only allowed between runs."""
        if not self.is_trimmed and self.memory_bytes > _MAX_UNTRIMMED_BYTES:
            self.is_trimmed = True
            self.channel.send_hint(protocol.TrimHeap(self.list_sum_ids()))

    def measure_memory(self) -> int:
        """Update and return `memory_bytes`: what the executor and its children have allocated since the fork."""
        if self._pid is not None and (memory := measure_process_memory(self._pid)) is not None:
            file_bytes, detached_bytes = self._memory_file_bytes, 0
            if self._shared_memory_descriptor is not None:
                usage = os.fstatvfs(self._shared_memory_descriptor)
                file_bytes += (usage.f_blocks - usage.f_bfree) * usage.f_frsize
            if self._segment_table_descriptor is not None:
                attached_bytes, detached_bytes = measure_segment_bytes(self._segment_table_descriptor)
                file_bytes += attached_bytes
            # `file_bytes` includes the mapped pages, but only as of the last scan.
            shared_bytes = max(memory.shared_bytes, file_bytes) + detached_bytes
            self.memory_bytes = max(0, memory.anonymous_bytes - self.template_bytes) + shared_bytes + self._child_bytes
        return self.memory_bytes

    def needs_scan(self) -> bool:
        """An executor without children cannot have allocated anything unless it has used CPU time."""
        return bool(self._child_pids) or self.measure_cpu_seconds() != self._scanned_cpu_seconds

    def scan_resources(self, table: ProcessTable) -> None:
        """Measure the scratch directory and the child processes. This is slow, and may run in another thread."""
        if self._pid is not None and self.scratch_directory is not None and self.numba_directory is not None:
            self._scanned_cpu_seconds = self.measure_cpu_seconds()
            self._child_pids = pids = table.list_descendants(self._pid, self._template.pid)
            self.scratch_bytes = measure_disk_usage([self.scratch_directory, self.numba_directory], self._pid, *pids)
            self.scan_memory()

    def scan_memory(self) -> None:
        """Measure the memory files and shared mappings, and the children that `scan_resources` has found."""
        if self._pid is not None:
            pids, memory = self._child_pids, measure_process_memory(self._pid) or ProcessMemory()
            # Most executors share only the page of `status`, and reading their mappings would take milliseconds.
            includes_mappings = bool(pids) or max(memory.shared_bytes, self._memory_file_bytes) > mmap.PAGESIZE
            file_bytes = measure_memory_files(self._pid, *pids, includes_mappings=includes_mappings)
            byte_counts = measure_descendant_bytes(self._pid, pids), file_bytes
            self._child_bytes, self._memory_file_bytes = (0, 0) if self.is_killed else byte_counts

    def measure_cpu_seconds(self) -> float:
        if self._pid is not None and not self._is_reaped:
            with suppress(OSError):
                self._cpu_seconds = measure_process_time(self._pid)
        return self._cpu_seconds

    def measure_contention_seconds(self) -> float:
        """Return the total time without a core, or 0 if the kernel does not count it."""
        if self._pid is not None and not self._is_reaped:
            with suppress(OSError):
                self.contention_seconds = measure_run_queue_time(self._pid)
        return self.contention_seconds

    def set_stopped(self, is_stopped: bool) -> None:
        if is_stopped != self.is_stopped and not self._is_transferring:
            self.is_stopped, self.was_stopped = is_stopped, True
            self._send_signal(signal.SIGSTOP if is_stopped else signal.SIGCONT)

    def start_transfer(self) -> None:
        """Keep running until the next run, since a stopped transfer would block a thread of the daemon."""
        self.set_stopped(False)
        self._is_transferring = True

    def kill(self) -> None:
        self.measure_cpu_seconds()
        self.is_killed, self._child_bytes, self._memory_file_bytes = True, 0, 0
        self._send_signal(signal.SIGKILL)
        while self.sums:
            self.sums.popitem()[1].mark_lost()
        for descriptor in (self._shared_memory_descriptor, self._segment_table_descriptor):
            if descriptor is not None:
                os.close(descriptor)
        self._shared_memory_descriptor = self._segment_table_descriptor = None

    def _send_signal(self, signal_number: int) -> None:
        if self._pid is not None and not self._is_reaped and self._template.is_alive:
            # The executor is stopped first and continued last, so it never sees a child in that state.
            pids = [self._pid, -self._pid, *list_descendants(self._pid)]
            for pid in reversed(pids) if signal_number == signal.SIGCONT else pids:
                with suppress(ProcessLookupError):  # It has ended, or has not created its process group yet.
                    os.kill(pid, signal_number)

    async def reap(self, wait_seconds: float) -> int | None:
        """Kill the executor with its children. Return its exit code if that is known within `wait_seconds`."""
        self.kill()
        if self._pid is not None and not self._is_reaped:
            self._is_reaped, deadline = True, time.monotonic() + wait_seconds
            # Freeing gigabytes takes long, and a template that waited for it could not fork for other users.
            while time.monotonic() < deadline and measure_process_memory(self._pid) != ProcessMemory():
                await asyncio.sleep(_EXIT_POLL_SECONDS)
            wait_seconds = deadline - time.monotonic()
            with suppress(OSError):
                return (await self._template.call(protocol.ReapExecutor(self._pid, wait_seconds))).exit_code
        return None

    def close(self) -> None:
        if self._read_task is None:
            return
        self.kill()
        self._template.executor_count -= 1
        self._read_task.cancel()
        self._read_task = None  # A reference cycle through the task would keep the descriptor of `status` open.
        for channel in (self.channel, self._read_channel):
            channel.close()
        self.output.close()
