"""Copies a new derived file to another node of the worker's site, and to one at another site."""

import contextlib
import math
from typing import NamedTuple

from msgspec.structs import replace

from livehist.errors import LivehistError, UnavailableError
from livehist.file_service.store_calls import StoreRefusalError, call_store
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import CopyFile
from livehist.model.files import FileRecord
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Network
from livehist.worker.root_directory import RootDirectory

MAX_ATTEMPT_COUNT = 4
AVOIDANCE_SECONDS = 30.0  # After a failure, a node is the last choice for this long, or none if it is remote.
MAX_AVOIDANCE_SECONDS = 300.0  # That time doubles with each further failure. Behind a firewall, no copy ever succeeds.
QUICK_FAILURE_SECONDS = 2.0  # A remote node that has failed this fast, as during its restart, stays the last choice.


class _Avoidance(NamedTuple):
    end_time: float = -math.inf
    next_duration: float = AVOIDANCE_SECONDS
    is_refusal: bool = False  # The leader then names another node. Each one behind a cut link would cost a timeout.
    is_quick: bool = False


class Replicator:
    """`address` is this worker's."""

    def __init__(self, address: str, network: Network, directory: RootDirectory) -> None:
        self._address = address
        self._network = network
        self._directory = directory
        self._avoidances_by_root: dict[str, _Avoidance] = {}
        self._remote_servers: dict[str, list[str]] = {}  # As the leader has last named them.

    async def replicate_file(self, file: FileRecord, user: str) -> FileRecord:
        """Return `file` with its further replicas, once they are durable. The leader adds one that has failed."""
        errors: list[str] = []
        candidates = await self._list_candidates(file.replicas[0])
        # While a sub-master is down, another one has nodes of two sites. Only the leader tells them apart.
        first_remote = await self._find_remote_candidate(file.replicas[0], set())
        candidates.sort(key=lambda item: (self._has_failed(item[0]), item[0] in self._remote_servers))
        tried_roots = {first_remote[0]} if first_remote else set()

        async def copy_file(root: str, address: str) -> bool:
            tried_roots.add(root)
            started_at = get_time()
            try:
                await call_store(self._network, address, CopyFile(file, self._address, user))
            except LivehistError as error:
                self._avoid_root(root, isinstance(error, StoreRefusalError), get_time() - started_at)
                errors.append(str(error))
                return False
            self._avoidances_by_root.pop(root, None)
            return True

        async def copy_within_site() -> str | None:
            for root, address in candidates[:MAX_ATTEMPT_COUNT]:
                if root not in tried_roots and await copy_file(root, address):
                    return root
            return None

        async def copy_to_other_site() -> str | None:
            candidate = first_remote
            while candidate and not await copy_file(*candidate):
                candidate = await self._find_remote_candidate(file.replicas[0], tried_roots)
            return candidate[0] if candidate else None

        if not (roots := tuple(filter(None, await run_all([copy_within_site(), copy_to_other_site()])))):
            raise UnavailableError(f"no other node has stored a second copy: {'; '.join(errors)}")
        return replace(file, replicas=file.replicas + roots)

    def _avoid_root(self, root: str, is_refusal: bool, elapsed_seconds: float) -> None:
        if not self._has_failed(root):  # Concurrent copies fail together.
            duration = self._avoidances_by_root.get(root, _Avoidance()).next_duration
            next_duration = min(2 * duration, MAX_AVOIDANCE_SECONDS)
            self._avoidances_by_root[root] = _Avoidance(get_time() + duration, next_duration, is_refusal)
        is_quick = not is_refusal and elapsed_seconds < QUICK_FAILURE_SECONDS
        self._avoidances_by_root[root] = self._avoidances_by_root[root]._replace(is_quick=is_quick)

    def _has_failed(self, root: str) -> bool:
        return get_time() < self._avoidances_by_root.get(root, _Avoidance()).end_time

    async def _find_remote_candidate(self, own_root: str, excluded_roots: set[str]) -> tuple[str, str] | None:
        """While no leader answers, its last answer applies. A node that has left is tried as soon as it is back."""
        with contextlib.suppress(LivehistError):
            refusing_roots = [root for root, avoidance in self._avoidances_by_root.items() if avoidance.is_refusal]
            servers = await self._directory.locate_remote_stores(
                own_root, tuple(filter(self._has_failed, refusing_roots))
            )
            for root in servers.keys() - self._remote_servers.keys() - set(refusing_roots):
                self._avoidances_by_root.pop(root, None)
            self._remote_servers = servers
        roots = (
            root
            for root in sorted(self._remote_servers, key=self._has_failed)
            if root not in excluded_roots and (not self._has_failed(root) or self._avoidances_by_root[root].is_quick)
        )
        return next(((root, self._remote_servers[root][0]) for root in roots), None)

    async def _list_candidates(self, own_root: str) -> list[tuple[str, str]]:
        """Prefer another host, then a worker, then the next name in a ring, which spreads the copies evenly."""
        own_host, parent_address = self._address.rpartition(":")[0], self._directory.get_parent_address()

        def build_sort_key(candidate: tuple[str, str]) -> tuple[bool, bool, bool, bool, str]:
            root, address = candidate
            has_failed = self._has_failed(root)
            return has_failed, address.rpartition(":")[0] == own_host, address == parent_address, root < own_root, root

        servers_by_root = await self._directory.locate_roots()
        roots = filter(is_derived_root, servers_by_root.keys() - {own_root})
        return sorted(((root, servers_by_root[root][0]) for root in roots), key=build_sort_key)
