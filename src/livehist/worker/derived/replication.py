"""Copies a new derived file to another node of the worker's site, and to one at another site."""

import contextlib
import math

from msgspec.structs import replace

from livehist.errors import LivehistError, UnavailableError
from livehist.file_service.store_calls import SILENCE_TIMEOUT, call_store
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import CopyFile
from livehist.model.files import FileRecord
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Network
from livehist.worker.root_directory import RootDirectory

MAX_ATTEMPT_COUNT = 4
MAX_REMOTE_DELAY_SECONDS = 300.0
AVOIDANCE_SECONDS = 30.0  # After a failure, a node is the last choice for this long, or none if it is remote.


class Replicator:
    """`address` is this worker's."""

    def __init__(self, address: str, network: Network, directory: RootDirectory) -> None:
        self._address = address
        self._network = network
        self._directory = directory
        self._failed_at_by_root: dict[str, float] = {}
        self._remote_servers: dict[str, list[str]] = {}  # As the leader has last named them.
        self._remote_retry_at, self._remote_delay = -math.inf, AVOIDANCE_SECONDS

    async def replicate_file(self, file: FileRecord, user: str) -> FileRecord:
        """Return `file` with its further replicas, once they are durable. The leader adds one that has failed."""
        errors: list[str] = []
        candidates = await self._list_candidates(file.replicas[0])

        async def copy_file(root: str, address: str) -> bool:
            try:
                await call_store(self._network, address, CopyFile(file, self._address, user))
            except LivehistError as error:
                self._failed_at_by_root[root] = get_time()
                errors.append(str(error))
                return False
            return True

        async def copy_within_site() -> str | None:
            for root, address in candidates[:MAX_ATTEMPT_COUNT]:
                if await copy_file(root, address):
                    return root
            return None

        async def copy_to_other_site() -> str | None:
            local_roots, tried_roots, started_at = {root for root, _ in candidates}, set[str](), get_time()
            while get_time() >= self._remote_retry_at:
                if (
                    candidate := await self._find_remote_candidate(file.replicas[0], local_roots | tried_roots)
                ) is None:
                    break
                if tried_roots.intersection(self._remote_servers) and get_time() >= started_at + SILENCE_TIMEOUT:
                    self._postpone_remote_copies()
                elif await copy_file(*candidate):
                    self._remote_delay = AVOIDANCE_SECONDS
                    return candidate[0]
                tried_roots.add(candidate[0])
            return None

        if not (roots := tuple(filter(None, await run_all([copy_within_site(), copy_to_other_site()])))):
            raise UnavailableError(f"no other node has stored a second copy: {'; '.join(errors)}")
        return replace(file, replicas=file.replicas + roots)

    def _postpone_remote_copies(self) -> None:
        """A node that the leader reaches has not answered in time. Behind a firewall, none ever will."""
        if get_time() >= self._remote_retry_at:
            self._remote_retry_at = get_time() + self._remote_delay
            self._remote_delay = min(2 * self._remote_delay, MAX_REMOTE_DELAY_SECONDS)

    def _has_failed(self, root: str) -> bool:
        return get_time() < self._failed_at_by_root.get(root, -math.inf) + AVOIDANCE_SECONDS

    async def _find_remote_candidate(self, own_root: str, excluded_roots: set[str]) -> tuple[str, str] | None:
        """While no leader answers, its last answer applies. A node that has left is tried as soon as it is back."""
        with contextlib.suppress(LivehistError):
            servers = await self._directory.locate_remote_stores(own_root)
            for root in servers.keys() - self._remote_servers.keys():
                self._failed_at_by_root.pop(root, None)
            self._remote_servers = servers
        roots = (root for root in self._remote_servers if root not in excluded_roots and not self._has_failed(root))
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
