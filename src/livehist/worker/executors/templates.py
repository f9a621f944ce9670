"""The daemon's handles on the template processes, from which executors are forked."""

import asyncio
import logging
import os
import signal
import socket
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
from msgspec.structs import replace

from livehist.analysis_state.environment import SCRATCH_VARIABLES
from livehist.errors import ProtocolError, RequirementsError, UnavailableError
from livehist.executor import protocol
from livehist.executor.protocol import COFFEA_LIBRARIES
from livehist.executor.spawn import spawn_template
from livehist.system.channel import AsyncChannel
from livehist.system.confined_command import confine_command
from livehist.system.copied_pages import PageNumbers, list_copied_pages
from livehist.system.hash_secret import build_interpreter_arguments
from livehist.system.memory import measure_process_memory
from livehist.tasks import limit_running_time
from livehist.worker.executors.output_capture import OutputCapture

logger = logging.getLogger(__name__)

MAX_LIBRARY_TEMPLATE_COUNT = 4  # Unless more are in use.
PAGE_SAMPLE_INTERVAL_SECONDS, PAGE_SAMPLE_RETRY_SECONDS = 300.0, 5.0
MAX_COPIED_PAGE_COUNT = 8192  # Per spare.
CALL_TIMEOUT_SECONDS = 60.0
START_TIMEOUT_SECONDS = 600.0  # With another version of numba, the template compiles livehist's kernels.


class UserEnvironment(NamedTuple):
    """`writable_directory` contains the code directories of the queries of `user` that run in this environment."""

    user: str
    prefix: Path
    writable_directory: Path
    cache_directory: str  # Inside `writable_directory`.


class TemplateProcess:
    """Calls raise `ConnectionError` once the process has died. It exits with its executors when `channel` closes."""

    def __init__(self, channel_socket: socket.socket | None = None) -> None:
        self.channel = AsyncChannel(channel_socket)
        self.pid = 0
        self.executor_count = 0
        self.byte_count = 0  # When it became ready. A fork copies most of its parent's heap into huge pages.
        self._copied_pages = b""
        self._sampled_pages: PageNumbers | None = None
        self._next_sample_at = 0.0
        self._lock = asyncio.Lock()

    @property
    def is_alive(self) -> bool:
        return self.channel.is_connected()

    def get_copied_pages(self) -> bytes:
        """Return the pages for a spare to copy, or none if the next executor is to be sampled."""
        return self._copied_pages if time.monotonic() < self._next_sample_at else b""

    async def sample_copied_pages(self, executor_pid: int) -> None:
        """Keep the pages that this executor and the previously sampled one have both written to."""
        if time.monotonic() < self._next_sample_at:
            return
        self._next_sample_at = time.monotonic() + PAGE_SAMPLE_INTERVAL_SECONDS
        try:
            pages = await asyncio.to_thread(list_copied_pages, executor_pid, self.pid)
        except (OSError, RuntimeError):  # The executor has ended or is unreadable, or this interpreter is exiting.
            self._next_sample_at = time.monotonic() + PAGE_SAMPLE_RETRY_SECONDS
            return
        if self._sampled_pages is None:
            self._next_sample_at = 0.0
        else:
            common_pages = np.intersect1d(pages, self._sampled_pages, assume_unique=True)
            self._copied_pages = common_pages[:MAX_COPIED_PAGE_COUNT].tobytes()
        self._sampled_pages = pages

    async def call(self, request: object, descriptors: Sequence[int] = ()) -> protocol.ChildState:
        """Must not be cancelled while the template stays in use: the next call would receive this one's reply."""
        async with self._lock:
            if not self.is_alive:
                raise ConnectionResetError("the template process has exited")
            socket.send_fds(self.channel.socket, [b"\0"], descriptors)
            async with self.kill_on_timeout(CALL_TIMEOUT_SECONDS):
                await self.channel.send(request)
                return (await self.channel.receive(protocol.ChildState))[0]

    @asynccontextmanager
    async def kill_on_timeout(self, timeout: float) -> AsyncIterator[None]:
        """The next use of a killed template starts another."""
        try:
            async with limit_running_time(timeout):
                yield
        except TimeoutError:
            with suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGKILL)
            self.channel.close()
            raise ConnectionResetError(f"the template process has not answered within {timeout:g} s") from None

    async def fork_process(self, request: object, descriptors: Sequence[int]) -> int:
        """Return the ID of the new process. It is verified, since an environment's template is untrusted."""
        pid = (await self.call(request, descriptors)).pid
        with suppress(psutil.Error, ValueError):
            if psutil.Process(pid).ppid() == self.pid:
                return pid
        raise ProtocolError(f"process {pid} is not a child of the template")


class Templates:
    """The base template, and a fork of it for each set of slowly importing libraries that analyses have used.

    Those imports then neither repeat for each query, nor delay or affect the queries that do not need them.
    With `environment`, the base template runs in that environment, confined like an executor. With `hash_secret`,
    it hashes strings like the client that has this secret.
    """

    def __init__(
        self, settings: protocol.TemplateSettings, environment: UserEnvironment | None = None, hash_secret: bytes = b""
    ) -> None:
        self.isolation: str | None = None  # The mechanism that hides paths, known once a template has started.
        self.created_at = self.used_at = time.monotonic()
        self._settings = settings
        self._environment = environment
        self._interpreter_arguments = build_interpreter_arguments(hash_secret) if hash_secret else []
        self._base: tuple[subprocess.Popen[bytes], TemplateProcess] | None = None
        self._template_by_libraries: dict[frozenset[str], TemplateProcess] = {}  # Least recently used first.
        self._locks: defaultdict[frozenset[str], asyncio.Lock] = defaultdict(asyncio.Lock)

    @property
    def byte_count(self) -> int:
        return sum(template.byte_count for template in self._list_templates())

    def _list_templates(self) -> list[TemplateProcess]:
        return [*self._template_by_libraries.values(), *(self._base[1:] if self._base else ())]

    @property
    def is_in_use(self) -> bool:
        templates = self._list_templates()
        return any(item.executor_count for item in templates) or any(lock.locked() for lock in self._locks.values())

    async def get_template(self, libraries: frozenset[str] = frozenset()) -> TemplateProcess:
        """Return a template that has imported `libraries`, which are keys of `MODULES_BY_LIBRARY`.

        If a template has all `COFFEA_LIBRARIES`, it serves every coffea analysis, or is forked for further libraries.
        """
        self.used_at = time.monotonic()
        is_preloaded = COFFEA_LIBRARIES in self._template_by_libraries or self._locks[COFFEA_LIBRARIES].locked()
        if is_preloaded and "coffea" in libraries:
            libraries |= COFFEA_LIBRARIES
        async with self._locks[libraries]:
            if not libraries:
                return await self._get_base_template()
            template = self._template_by_libraries.pop(libraries, None)
            if template is None or not template.is_alive:
                if template is not None:
                    template.channel.close()
                while len(self._template_by_libraries) >= MAX_LIBRARY_TEMPLATE_COUNT and self.evict_template():
                    pass
                template = await self._fork_template(libraries)
            self._template_by_libraries[libraries] = template
            return template

    async def warm_up(self) -> None:
        """End the deferral in the settings."""
        self._settings = replace(self._settings, defers_warm_up=False)
        await (await self.get_template()).call(protocol.WarmUpTemplate())

    def evict_template(self) -> bool:
        """End the least recently used library template without executors, or return False if there is none."""
        for libraries, template in self._template_by_libraries.items():
            is_parent = libraries == COFFEA_LIBRARIES and any(libraries < item for item in self._template_by_libraries)
            if not (template.executor_count or is_parent):
                self._template_by_libraries.pop(libraries).channel.close()
                return True
        return False

    async def close(self) -> None:
        """Stop all templates, which kills their executors."""
        while self._template_by_libraries:
            self._template_by_libraries.popitem()[1].channel.close()
        if self._base is not None:
            (process, template), self._base = self._base, None
            process.send_signal(signal.SIGHUP if self._environment is None else signal.SIGKILL)
            process.send_signal(signal.SIGCONT)
            template.channel.close()
            while process.poll() is None:  # Not in a thread: `run_local` calls this at exit, when none can be started.
                await asyncio.sleep(0.005)

    async def _get_base_template(self) -> TemplateProcess:
        if self._base is not None:
            if self._base[1].is_alive:
                return self._base[1]
            logger.warning("the executor template has exited; starting another")
            await self.close()
        if self._environment is not None:
            return await self._start_confined_template(self._environment)
        return await self._start_template([sys.executable], self._settings, {})

    async def _start_confined_template(self, environment: UserEnvironment) -> TemplateProcess:
        settings, directory = self._settings, str(environment.writable_directory)
        os.makedirs(cache_directory := environment.cache_directory, exist_ok=True)
        interpreter = confine_command(
            [str(environment.prefix / "bin/python")],
            hidden_paths=settings.list_hidden_paths(environment.user),
            readable_paths=[*settings.readable_paths, str(environment.prefix)],
            writable_paths=[directory, *filter(None, [settings.execution_log])],
            renewed_paths=settings.renewed_paths,
        )
        # The executors inherit these rules, and add only those that separate them from each other.
        settings = replace(
            settings,
            hidden_paths=[directory],
            readable_paths=[cache_directory],
            account_owner=environment.user,
            is_confined=True,
        )
        variables = dict.fromkeys(SCRATCH_VARIABLES, cache_directory) | {"PYTHONPATH": ""}
        output = OutputCapture()
        try:
            return await self._start_template(interpreter, settings, variables, output.write_descriptor)
        except (OSError, ProtocolError) as error:
            text = output.take_text()
            await self.close()
            if "Traceback" in text:
                raise RequirementsError(f"livehist's executor fails with these requirements:\n{text}") from None
            raise UnavailableError(f"the environment's template did not start: {error!r}\n{text}") from None
        finally:
            output.close()
            os.close(output.write_descriptor)

    async def _start_template(
        self,
        interpreter: list[str],
        settings: protocol.TemplateSettings,
        variables: dict[str, str],
        error_descriptor: int | None = None,
    ) -> TemplateProcess:
        process, channel_socket = spawn_template(
            [*interpreter, *self._interpreter_arguments], variables, error_descriptor
        )
        template = TemplateProcess(channel_socket)
        self._base, template.pid = (process, template), process.pid
        async with template.kill_on_timeout(START_TIMEOUT_SECONDS):
            await template.channel.send(settings)
            self.isolation = (await template.channel.receive(protocol.TemplateReady))[0].isolation
        template.byte_count, self.used_at = sum(measure_process_memory(process.pid) or ()), time.monotonic()
        return template

    async def _fork_template(self, libraries: frozenset[str]) -> TemplateProcess:
        base = await self.get_template(COFFEA_LIBRARIES if libraries > COFFEA_LIBRARIES else frozenset())
        template = TemplateProcess()
        try:
            with template.channel.peer_socket as peer:
                template.pid = await base.fork_process(protocol.ForkTemplate(libraries), [peer.fileno()])
            async with template.kill_on_timeout(START_TIMEOUT_SECONDS):
                await template.channel.receive(protocol.TemplateReady)
            template.byte_count = sum(measure_process_memory(template.pid) or ())
        except BaseException:
            template.channel.close()
            raise
        return template
