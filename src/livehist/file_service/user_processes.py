"""The readers and scanners of the storage roots with `credentials = "user"`: one set for each credential in use."""

import asyncio
import contextlib
import math
import os
import socket
import struct
import subprocess
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from livehist.analysis_state.environment import build_template_environment
from livehist.errors import ReadError
from livehist.file_service.credential_cache import CredentialCache
from livehist.file_service.fork_client import ForkClient
from livehist.file_service.reader_pool import ReaderPool
from livehist.file_service.scanner_pool import DescribeTask, ListTask, ScannerPool, ScannerSlots, TaskResult
from livehist.model.codec import Buffer, encode
from livehist.model.credentials import Requester, StorageCredential
from livehist.model.files import StorageRoot
from livehist.system.anonymous_access import Confinement, build_confinement, get_connection_variables
from livehist.tasks import get_time

LOGIN_HEADER = struct.Struct("=I")  # The size of the encoded `Login`.
SLOTS_PER_READER = 2
IDLE_TIMEOUT_SECONDS = 8.0
RECENT_SET_COUNT, RECENT_IDLE_TIMEOUT_SECONDS = 4, 60.0  # Those of the most recently used credentials stay longer.
CLEANUP_INTERVAL_SECONDS = 2.0


class Login(Struct, frozen=True):
    """The first message to a child of `user_process`. With a `refusal`, each of its requests fails with that text."""

    confinement: Confinement
    root_locations: list[str]
    index_directories: list[str]
    credential: StorageCredential = StorageCredential()
    refusal: str = ""
    is_scanner: bool = False


class _LoginForker(NamedTuple):
    """Implements `Forker` on a server that all credentials share."""

    server: ForkClient
    login: Login

    def start_server(self) -> object:
        return self.server.start_server()

    def stop_server(self) -> None:
        pass

    def fork_child(self) -> tuple[socket.socket, subprocess.Popen[bytes]]:
        connection, process = self.server.fork_child()
        with contextlib.suppress(ConnectionError):  # The socket's buffer has room for it.
            connection.sendall(LOGIN_HEADER.pack(len(content := encode(self.login))) + content)
        return connection, process


@dataclass
class _ProcessSet:
    readers: ReaderPool
    scanners: ScannerPool
    call_count: int = 0
    used_at: float = 0.0

    def close(self) -> None:
        self.readers.close()
        self.scanners.close()


class UserProcesses:
    """The processes cannot read `hidden_paths`, apart from the index directories of the `roots` that they serve."""

    def __init__(
        self, roots: Sequence[StorageRoot], credentials: CredentialCache, slot_count: int, hidden_paths: Sequence[str]
    ) -> None:
        roots = [root for root in roots if root.has_user_credentials]
        index_directories = [root.index_directory for root in roots if root.index_directory]
        self.credentials = credentials
        self._login = Login(build_confinement(hidden_paths), [root.location for root in roots], index_directories)
        self._slot_count = slot_count
        self._scanner_slots = ScannerSlots(slot_count)
        self._sets: dict[tuple[StorageCredential, str], _ProcessSet] = {}
        self._server = ForkClient(
            "livehist.file_service.user_process", lambda: build_template_environment() | get_connection_variables()
        )
        for directory in index_directories:
            with contextlib.suppress(OSError):  # Only an existing directory can be hidden, or made writable.
                os.makedirs(directory, exist_ok=True)

    async def run(self) -> None:
        """End the processes of the credentials that are idle or have been renewed."""
        if self._login.root_locations:
            self._server.start_server()
        while True:
            await asyncio.sleep(CLEANUP_INTERVAL_SECONDS)
            self.credentials.discard_unused()
            idle_items = [item for item in self._sets.items() if not item[1].call_count]
            for index, (key, processes) in enumerate(sorted(idle_items, key=lambda item: -item[1].used_at)):
                timeout = RECENT_IDLE_TIMEOUT_SECONDS if index < RECENT_SET_COUNT else IDLE_TIMEOUT_SECONDS
                if get_time() > processes.used_at + timeout:
                    self._sets.pop(key).close()

    def close(self) -> None:
        while self._sets:
            self._sets.popitem()[1].close()
        self._server.stop_server()

    @contextlib.asynccontextmanager
    async def use_processes(self, requester: Requester) -> AsyncIterator[_ProcessSet]:
        credential = await self.credentials.get_credential(requester)
        if (key := (credential.omit_expired(), credential.explain_unusable(requester.user))) not in self._sets:
            login = replace(self._login, credential=key[0], refusal=key[1])
            reader_count = 1 if login.refusal else math.ceil(self._slot_count / SLOTS_PER_READER)
            self._sets[key] = _ProcessSet(
                ReaderPool(reader_count, fork_client=_LoginForker(self._server, login)),
                ScannerPool(self._scanner_slots, _LoginForker(self._server, replace(login, is_scanner=True))),
            )
        (processes := self._sets[key]).call_count += 1
        try:
            yield processes
        finally:
            processes.call_count, processes.used_at = processes.call_count - 1, get_time()


class UserSession(NamedTuple):
    """Stands in for a `ReaderPool` and a `ScannerPool`. Each call has the current credential of `requester`."""

    processes: UserProcesses
    requester: Requester

    @classmethod
    def open(cls, processes: UserProcesses | None, requester: Requester) -> "UserSession":
        if processes is None:
            raise ReadError("this process cannot read with users' storage credentials")
        return cls(processes, requester)

    async def call_reader(self, request: object, payload: Sequence[Buffer] = (), **options: Any) -> list[Buffer]:
        async with self.processes.use_processes(self.requester) as processes:
            return await processes.readers.call_reader(request, payload, **options)

    async def run_task(self, task: ListTask | DescribeTask) -> TaskResult:
        async with self.processes.use_processes(self.requester) as processes:
            return await processes.scanners.run_task(task)
