"""Makes the second copy of a derived file, on another node of the worker's site."""

import math

from msgspec.structs import replace

from livehist.errors import LivehistError, UnavailableError
from livehist.file_service.store_calls import call_store
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import CopyFile
from livehist.model.files import FileRecord
from livehist.tasks import get_time
from livehist.transport.interface import Network
from livehist.worker.root_directory import RootDirectory

MAX_ATTEMPT_COUNT = 4
AVOIDANCE_SECONDS = 30.0  # After a failure, a node is the last choice for this long.


class Replicator:
    """`address` is this worker's."""

    def __init__(self, address: str, network: Network, directory: RootDirectory) -> None:
        self._address = address
        self._network = network
        self._directory = directory
        self._failed_at_by_root: dict[str, float] = {}

    async def replicate_file(self, file: FileRecord, user: str) -> FileRecord:
        """Return `file` with a second replica, once that is durable."""
        errors = []
        for root, address in (await self._list_candidates(file.replicas[0]))[:MAX_ATTEMPT_COUNT]:
            try:
                await call_store(self._network, address, CopyFile(file, self._address, user))
                return replace(file, replicas=(*file.replicas, root))
            except LivehistError as error:
                self._failed_at_by_root[root] = get_time()
                errors.append(str(error))
        raise UnavailableError(f"no other node of the site has stored a second copy: {'; '.join(errors)}")

    async def _list_candidates(self, own_root: str) -> list[tuple[str, str]]:
        """Prefer another host, then a worker, then the next name in a ring, which spreads the copies evenly."""
        own_host, parent_address = self._address.rpartition(":")[0], self._directory.get_parent_address()

        def build_sort_key(candidate: tuple[str, str]) -> tuple[bool, bool, bool, bool, str]:
            root, address = candidate
            has_failed = get_time() < self._failed_at_by_root.get(root, -math.inf) + AVOIDANCE_SECONDS
            return has_failed, address.rpartition(":")[0] == own_host, address == parent_address, root < own_root, root

        servers_by_root = await self._directory.locate_roots()
        roots = filter(is_derived_root, servers_by_root.keys() - {own_root})
        return sorted(((root, servers_by_root[root][0]) for root in roots), key=build_sort_key)
