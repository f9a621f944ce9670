"""The template process: holds the warm libraries, forks executors and reaps them. It never runs an analysis."""

import ctypes
import faulthandler
import functools
import gc
import mmap
import multiprocessing
import os
import resource
import signal
import socket
import sys
import tempfile
import time
import traceback
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

from livehist.analysis_state import numba_cache
from livehist.analysis_state.object_graph import LibraryObjects
from livehist.executor import protocol, warm_up
from livehist.executor.executor import Executor
from livehist.executor.sample_run import SampleRun
from livehist.system import access_rules, isolation
from livehist.system.channel import BlockingChannel
from livehist.system.descendants import adopt_orphans, list_children, list_descendants, mark_descendants, read_mark
from livehist.system.linux import libc, set_parent_death_signal
from livehist.system.mapping_limit import limit_mapping_size
from livehist.system.memory import SEGMENT_TABLE_PATH, collapse_into_huge_pages, fill_heap

_MAX_DESCRIPTOR_COUNT = 16
_MAX_SOCKET_DIRECTORY_BYTES = 107 - len("/pymp-12345678/listener-12345678")  # The limit is that of AF_UNIX.
_REAP_INTERVAL_SECONDS = 0.002
_ORPHAN_INTERVAL_SECONDS, _IDLE_ORPHAN_INTERVAL_SECONDS = 0.1, 1.0
_REQUEST_TYPES: Any = protocol.ForkTemplate | protocol.ForkExecutor | protocol.ReapExecutor | protocol.WarmUpTemplate


def _kill_process_group(pid: int) -> None:
    _kill_process_tree(pid)
    with suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGKILL)


def _kill_process_tree(pid: int) -> None:
    for descendant in [*list_descendants(pid), pid]:
        with suppress(ProcessLookupError):
            os.kill(descendant, signal.SIGKILL)


def _limit_resources(memory_limit_bytes: int, file_limit_bytes: int) -> None:
    """Both limits end the process by a signal. The daemon enforces the totals."""
    with suppress(OSError, KeyError):  # A sandbox or architecture without this filter.
        limit_mapping_size(memory_limit_bytes)
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    with suppress(ValueError):  # The inherited limit is lower.
        resource.setrlimit(resource.RLIMIT_FSIZE, (file_limit_bytes, file_limit_bytes))
    with suppress(ValueError):  # The inherited limit is 0.
        resource.setrlimit(resource.RLIMIT_CORE, (1, 1))  # Unlike 0, it also prevents a dump into a crash handler.


def _redirect_output(descriptor: int) -> None:
    for stream in (sys.stdout, sys.stderr):
        os.dup2(descriptor, stream.fileno())
    sys.stdout = sys.stderr = os.fdopen(descriptor, "w", buffering=1, encoding="utf-8", errors="backslashreplace")
    faulthandler.enable(all_threads=False)


class Template:
    def __init__(self, channel: BlockingChannel) -> None:
        self._channel = channel
        self._settings = channel.receive(protocol.TemplateSettings)[0]
        self._pid = os.getpid()
        self._mechanisms = isolation.list_available_mechanisms()
        # Executors cannot mount below a confined template, so they share its private /dev/shm and /tmp, if any.
        self._inherited_paths: list[str] = []
        if self._settings.is_confined:
            isolation.deny_tracing()
            for path in (str(access_rules.SHARED_MEMORY_DIRECTORY), "/tmp"):
                with suppress(OSError), tempfile.TemporaryFile(dir=path):
                    self._inherited_paths.append(path)
        self._library_objects = LibraryObjects()
        # A child is reaped only after the daemon has released it, so that its process ID cannot be reused before.
        self._children: set[int] = set()
        self._killed_children: set[int] = set()
        self._template_pids: list[int] = []
        self._has_orphans = False
        self._log_descriptor = None
        if self._settings.execution_log is not None:
            self._log_descriptor = os.open(self._settings.execution_log, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        warm_up.warm_up_libraries()
        if self._settings.defers_warm_up:
            self._library_objects.add_modules()
            gc.freeze()
        else:
            self._warm_up()
        if self._settings.is_confined:
            os.dup2(sys.stdout.fileno(), sys.stderr.fileno())  # The daemon reads errors only during the start.

    def serve_requests(self) -> None:
        signal.signal(signal.SIGHUP, lambda *_: self._exit())
        adopt_orphans()
        self._channel.send(protocol.TemplateReady(" and ".join(self._mechanisms) or None))
        try:
            while True:
                is_reaping = self._killed_children or self._has_orphans
                if self._channel.wait_until_readable(
                    _ORPHAN_INTERVAL_SECONDS if is_reaping else _IDLE_ORPHAN_INTERVAL_SECONDS
                ):
                    self._serve_request()
                else:
                    self._reap_killed_children()
        except ConnectionError:
            self._exit()

    def _exit(self) -> NoReturn:
        for pid in self._children:
            _kill_process_group(pid)
        for pid in set(list_children(self._pid)).difference(self._template_pids):
            _kill_process_tree(pid)
        os._exit(0)

    def _serve_request(self) -> None:
        # One byte precedes each request and carries its file descriptors.
        descriptors = socket.recv_fds(self._channel.socket, 1, _MAX_DESCRIPTOR_COUNT)[1]
        request = self._channel.receive(_REQUEST_TYPES)[0]
        if isinstance(request, protocol.ForkExecutor):
            self._channel.send(protocol.ChildState(self._fork_executor(request, descriptors)))
        elif isinstance(request, protocol.ForkTemplate):
            self._channel.send(protocol.ChildState(self._fork_template(request.libraries, descriptors[0])))
        elif isinstance(request, protocol.WarmUpTemplate):
            self._warm_up()
            self._channel.send(protocol.ChildState(self._pid))
        else:
            exit_code = self._kill_executor(request.pid, request.wait_seconds)
            self._channel.send(protocol.ChildState(request.pid, exit_code))

    @functools.cached_property
    def _sample(self) -> SampleRun:
        return SampleRun(self._library_objects)

    def _warm_up(self) -> None:
        """Do what executors would repeat, and keep their garbage collections away from the pages that they share."""
        numba_cache.load_compiler()
        self._sample.specialize_code()
        self._library_objects.add_modules()
        gc.collect()
        gc.freeze()
        libc.malloc_trim(0)
        collapse_into_huge_pages()
        fill_heap()

    def _fork_template(self, libraries: frozenset[str], channel_descriptor: int) -> int:
        if (pid := os.fork()) == 0:
            try:
                set_parent_death_signal(signal.SIGHUP, self._pid)
                self._channel.socket.close()
                self._channel, self._pid = BlockingChannel(channel_descriptor), os.getpid()
                self._children, self._killed_children, self._template_pids = set(), set(), []
                warm_up.preload_libraries(libraries)
                self._warm_up()
                self.serve_requests()
            except BaseException:
                traceback.print_exc()
            finally:
                os._exit(1)
        os.close(channel_descriptor)
        self._template_pids = [pid, *(item for item in self._template_pids if not os.waitpid(item, os.WNOHANG)[0])]
        return pid

    def _fork_executor(self, request: protocol.ForkExecutor, descriptors: Sequence[int]) -> int:
        if (pid := os.fork()) == 0:
            self._run_executor(request, descriptors)
        self._children.add(pid)
        for descriptor in descriptors:
            os.close(descriptor)
        return pid

    def _run_executor(self, request: protocol.ForkExecutor, descriptors: Sequence[int]) -> NoReturn:
        try:
            signal.signal(signal.SIGHUP, signal.SIG_DFL)
            set_parent_death_signal(signal.SIGKILL, self._pid)
            os.setpgid(0, 0)
            mark_descendants()
            self._channel.socket.close()
            for descriptor in descriptors:
                os.set_inheritable(descriptor, False)
            output_descriptor, status_descriptor, *channel_descriptors = descriptors
            _redirect_output(output_descriptor)
            if not self._settings.is_confined:
                isolation.lower_priority()
            memory = mmap.mmap(status_descriptor, ctypes.sizeof(protocol.SharedStatus))
            status = protocol.SharedStatus.from_buffer(memory)
            run_channel, read_channel = map(BlockingChannel, channel_descriptors)
            if request.is_spare:
                warm_up.prefault_memory(
                    self._sample,
                    request.copied_pages,
                    run_channel.wait_until_readable,
                    not self._settings.defers_warm_up,
                )
            assignment = run_channel.receive(protocol.AssignCode)[0]
            self._confine_executor(assignment)
            self._send_shared_memory_directory(run_channel)
            self._send_segment_table(run_channel)
            os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
            Executor(
                self._settings.node_name, assignment, status, read_channel, self._library_objects, self._log_descriptor
            ).serve_runs(run_channel)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _confine_executor(self, assignment: protocol.AssignCode) -> None:
        settings = self._settings
        numba_directory = Path(assignment.code_directory, protocol.NUMBA_DIRECTORY)
        tempfile.tempdir = os.path.join(assignment.scratch_directory, protocol.TEMPORARY_DIRECTORY)
        os.makedirs(tempfile.tempdir)
        rules = access_rules.Rules(
            hidden_paths=settings.list_hidden_paths(assignment.user),
            readable_paths=[*settings.readable_paths, assignment.code_directory],
            writable_paths=[assignment.scratch_directory, str(numba_directory), *self._inherited_paths],
            renewed_paths=settings.renewed_paths,
        )
        isolation.isolate_process(self._mechanisms, rules, is_inspected=True)
        log_bytes = 0 if self._log_descriptor is None else os.fstat(self._log_descriptor).st_size
        _limit_resources(settings.memory_limit_bytes, settings.scratch_limit_bytes + log_bytes)
        set_parent_death_signal(signal.SIGKILL, self._pid)  # A change of credentials clears it.
        numba_cache.set_cache_directory(numba_directory)
        configuration = vars(multiprocessing.current_process())["_config"]  # "tempdir" holds its sockets.
        if isolation.MOUNT_NAMESPACE in self._mechanisms or self._inherited_paths:
            configuration["tempdir"] = str(access_rules.SHARED_MEMORY_DIRECTORY)
        elif len(os.fsencode(tempfile.tempdir)) > _MAX_SOCKET_DIRECTORY_BYTES:
            # TMPDIR is a sibling of the analysis's working directory.
            configuration["tempdir"] = f"/proc/self/cwd/../{protocol.TEMPORARY_DIRECTORY}"

    def _send_shared_memory_directory(self, channel: BlockingChannel) -> None:
        is_private = isolation.MOUNT_NAMESPACE in self._mechanisms or self._inherited_paths
        descriptors = [os.open(access_rules.SHARED_MEMORY_DIRECTORY, os.O_RDONLY)] if is_private else []
        socket.send_fds(channel.socket, [b"\0"], descriptors)

    def _send_segment_table(self, channel: BlockingChannel) -> None:
        is_private = isolation.MOUNT_NAMESPACE in self._mechanisms and os.path.exists(SEGMENT_TABLE_PATH)
        socket.send_fds(channel.socket, [b"\0"], [os.open(SEGMENT_TABLE_PATH, os.O_RDONLY)] if is_private else [])

    def _kill_executor(self, pid: int, wait_seconds: float) -> int | None:
        # The kernel keeps the exit status of a process that is exiting already.
        _kill_process_group(pid)
        self._children.remove(pid)
        self._killed_children.add(pid)
        deadline = time.monotonic() + wait_seconds
        while (exit_code := self._reap_killed_children().get(pid)) is None and time.monotonic() < deadline:
            time.sleep(_REAP_INTERVAL_SECONDS)
        return exit_code

    def _reap_killed_children(self) -> dict[int, int]:
        results = [os.waitpid(pid, os.WNOHANG) for pid in self._killed_children]
        exit_codes = {pid: os.waitstatus_to_exitcode(status) for pid, status in results if pid}
        self._killed_children -= exit_codes.keys()
        self._reap_orphans()
        return exit_codes

    def _reap_orphans(self) -> None:
        """Reap the orphans that have ended, and kill those whose executor has."""
        orphans = set(list_children(self._pid)).difference(self._children, self._killed_children, self._template_pids)
        self._has_orphans = bool(orphans)
        for pid in orphans:
            if read_mark(pid) not in self._children:
                _kill_process_tree(pid)
            os.waitpid(pid, os.WNOHANG)
