"""Copies a new derived file to another node of the worker's site, and to one at another site."""

import contextlib
import math
import zlib
from typing import NamedTuple

from msgspec.structs import replace

from livehist.errors import LivehistError, UnavailableError
from livehist.file_service.derived_store import DerivedStore
from livehist.file_service.store_calls import StoreRefusalError, call_store
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import CopyFile
from livehist.model.files import FileRecord
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Network
from livehist.transport.pool_workers import split_worker_address
from livehist.worker.root_directory import RootDirectory

MAX_ATTEMPT_COUNT = 4
AVOIDANCE_SECONDS = 30.0  # After a failure, a node is the last choice for this long, or none if it is remote.
MAX_AVOIDANCE_SECONDS = 300.0  # That time doubles with each further failure. Behind a firewall, no copy ever succeeds.
SOLE_SITE_SECONDS = 6.0  # Longer than the sites need to attach to a new leader.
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
        self._sole_site_since = math.inf  # The leader has named none since then.

    async def replicate_file(self, file: FileRecord, user: str) -> FileRecord:
        """Return `file` with its further replicas, once they are durable. The leader adds one that has failed."""
        errors: list[str] = []
        if not (roots := await self._add_copies(file, self._address, user, errors)):
            raise UnavailableError(f"no other node has stored a second copy: {'; '.join(errors)}")
        return replace(file, replicas=file.replicas + roots)

    async def move_file(self, store: DerivedStore, has_other_sites: bool, file: FileRecord, user: str) -> FileRecord:
        """Like `replicate_file` for a pool worker, whose own copy in `store` does not count and is then deleted.

        One copy suffices where the site has one store, and the cluster no other site that has been attached recently.
        """
        errors: list[str] = []
        try:
            candidates = await self._list_candidates(file.replicas[0], self._address, file.name)
            if not split_worker_address(self._address)[1]:  # Only the sub-master can fetch the file.
                candidates = [item for item in candidates if item[1] == self._directory.get_parent_address()]
            for root, address in candidates[:MAX_ATTEMPT_COUNT]:
                if await self._copy_file(CopyFile(file, self._address, user), root, address, errors):
                    break
            else:
                raise UnavailableError(f"no node has stored a copy: {'; '.join(errors)}")
        finally:
            await store.delete_files([file.name])
        errors.clear()
        roots = await self._add_copies(file := replace(file, replicas=(root,)), address, user, errors)
        expects_other_site = has_other_sites and get_time() < self._sole_site_since + SOLE_SITE_SECONDS
        if (errors or expects_other_site) and not roots:
            reason = "; ".join(errors) or "no other site is reachable"
            raise UnavailableError(f"no node has stored a second copy: {reason}")
        return replace(file, replicas=file.replicas + roots)

    async def _copy_file(self, request: CopyFile, root: str, address: str, errors: list[str]) -> bool:
        started_at = get_time()
        try:
            await call_store(self._network, address, request)
        except LivehistError as error:
            self._avoid_root(root, isinstance(error, StoreRefusalError), get_time() - started_at)
            errors.append(str(error))
            return False
        self._avoidances_by_root.pop(root, None)
        return True

    async def _add_copies(self, file: FileRecord, source_address: str, user: str, errors: list[str]) -> tuple[str, ...]:
        """Return the roots that have got a copy from the file's only replica, which `source_address` serves."""
        candidates = await self._list_candidates(file.replicas[0], source_address)
        # While a sub-master is down, another one has nodes of two sites. Only the leader tells them apart.
        first_remote = await self._find_remote_candidate(file.replicas[0], set())
        candidates.sort(key=lambda item: (self._has_failed(item[0]), item[0] in self._remote_servers))
        tried_roots = {first_remote[0]} if first_remote else set()

        async def copy_file(root: str, address: str) -> bool:
            tried_roots.add(root)
            return await self._copy_file(CopyFile(file, source_address, user), root, address, errors)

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

        return tuple(filter(None, await run_all([copy_within_site(), copy_to_other_site()])))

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
        """While the leader is slow, its last answer applies. A node that has left is tried as soon as it is back."""
        with contextlib.suppress(LivehistError):
            refusing_roots = [root for root, avoidance in self._avoidances_by_root.items() if avoidance.is_refusal]
            servers = await self._directory.locate_remote_stores(
                own_root, tuple(filter(self._has_failed, refusing_roots)), may_wait=not self._remote_servers
            )
            for root in servers.keys() - self._remote_servers.keys() - set(refusing_roots):
                self._avoidances_by_root.pop(root, None)
            self._remote_servers = servers
            self._sole_site_since = math.inf if servers else min(self._sole_site_since, get_time())
        roots = (
            root
            for root in sorted(self._remote_servers, key=self._has_failed)
            if root != own_root  # That of a pool worker's first copy may differ from the one of the last answer.
            and root not in excluded_roots
            and (not self._has_failed(root) or self._avoidances_by_root[root].is_quick)
        )
        return next(((root, self._remote_servers[root][0]) for root in roots), None)

    async def _list_candidates(self, own_root: str, own_address: str, file_name: str = "") -> list[tuple[str, str]]:
        """Prefer another host, then a worker, then the opposite name in a ring, which spreads the copies evenly.

        Machines with adjacent names often share a rack, and fail together. A pool worker has no position in that ring,
        so its `file_name` decides.
        """
        own_host, parent_address = own_address.rpartition(":")[0], self._directory.get_parent_address()
        servers_by_root = await self._directory.locate_roots()
        roots = sorted(filter(is_derived_root, servers_by_root.keys() - {own_root}))
        roots.sort(key=lambda root: zlib.crc32((root + file_name).encode()) if file_name else root < own_root)
        workers = [root for root in roots if servers_by_root[root][0] != parent_address]
        nearer_roots = set(workers[: max(0, len(workers) - 1) // 2])

        def build_sort_key(candidate: tuple[str, str]) -> tuple[bool, ...]:
            root, address = candidate
            shares_host = address.rpartition(":")[0] == own_host
            return self._has_failed(root), shares_host, address == parent_address, root in nearer_roots

        return sorted(((root, servers_by_root[root][0]) for root in roots), key=build_sort_key)
