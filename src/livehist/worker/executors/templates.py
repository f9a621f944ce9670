"""The daemon's handles on the template processes, from which executors are forked."""

import asyncio
import logging
import os
import signal
import socket
import subprocess
import sys
from collections import defaultdict
from collections.abc import Sequence

from livehist.executor import protocol
from livehist.executor.environment import build_template_environment
from livehist.system.channel import AsyncChannel

logger = logging.getLogger(__name__)

# Freed arrays stay in the heap, which uses transparent huge pages: see journal/executor-memory.md.
ALLOCATOR_TUNABLES = {"mmap_threshold": 1 << 30, "trim_threshold": 1 << 30, "top_pad": 4 << 20, "hugetlb": 1}
MAX_LIBRARY_TEMPLATE_COUNT = 4  # Unless more are in use.


class TemplateProcess:
    """Calls raise `ConnectionError` once the process has died. It exits with its executors when `channel` closes."""

    def __init__(self) -> None:
        self.channel = AsyncChannel()
        self.executor_count = 0
        self._lock = asyncio.Lock()

    @property
    def is_alive(self) -> bool:
        return self.channel.is_connected()

    async def call(self, request: object, descriptors: Sequence[int] = ()) -> protocol.ChildState:
        """Must not be cancelled while the template stays in use: the next call would receive this one's reply."""
        async with self._lock:
            if not self.is_alive:
                raise ConnectionResetError("the template process has exited")
            socket.send_fds(self.channel.socket, [b"\0"], descriptors)
            await self.channel.send(request)
            return (await self.channel.receive(protocol.ChildState))[0]


class Templates:
    """The base template, and a fork of it for each set of slowly importing libraries that analyses have used.

    Those imports then neither repeat for each query, nor delay or affect the queries that do not need them.
    """

    def __init__(self, settings: protocol.TemplateSettings) -> None:
        self.isolation: str | None = None  # The mechanism that hides paths, known once a template has started.
        self._settings = settings
        self._base: tuple[subprocess.Popen[bytes], TemplateProcess] | None = None
        self._template_by_libraries: dict[frozenset[str], TemplateProcess] = {}  # Least recently used first.
        self._locks: defaultdict[frozenset[str], asyncio.Lock] = defaultdict(asyncio.Lock)

    async def get_template(self, libraries: frozenset[str] = frozenset()) -> TemplateProcess:
        """Return a template that has imported exactly `libraries`, which are keys of `MODULES_BY_LIBRARY`."""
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

    def evict_template(self) -> bool:
        """End the least recently used library template without executors, or return False if there is none."""
        for libraries, template in self._template_by_libraries.items():
            if not template.executor_count:
                self._template_by_libraries.pop(libraries).channel.close()
                return True
        return False

    async def close(self) -> None:
        """Stop all templates, which kills their executors."""
        while self._template_by_libraries:
            self._template_by_libraries.popitem()[1].channel.close()
        if self._base is not None:
            (process, template), self._base = self._base, None
            process.terminate()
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
        template = TemplateProcess()
        tunables = ":".join(f"glibc.malloc.{name}={value}" for name, value in ALLOCATOR_TUNABLES.items())
        with template.channel.peer_socket as peer:
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", "livehist.executor", str(peer.fileno()), str(os.getpid())],
                env=build_template_environment() | {"GLIBC_TUNABLES": tunables},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[peer.fileno()],
                process_group=0,  # Ctrl-C in the daemon's terminal does not reach it.
            )
        self._base = process, template
        await template.channel.send(self._settings)
        self.isolation = (await template.channel.receive(protocol.TemplateReady))[0].isolation
        return template

    async def _fork_template(self, libraries: frozenset[str]) -> TemplateProcess:
        base, template = await self.get_template(), TemplateProcess()
        try:
            with template.channel.peer_socket as peer:
                await base.call(protocol.ForkTemplate(libraries), [peer.fileno()])
            await template.channel.receive(protocol.TemplateReady)
        except BaseException:
            template.channel.close()
            raise
        return template
