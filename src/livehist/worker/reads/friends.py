"""Reads a friend's file from its nearest working replica. The scheduler places a chunk by its main file alone."""

from collections.abc import AsyncIterator, Container, Iterable

from cachetools import LRUCache, TTLCache
from msgspec.structs import replace

from livehist.errors import LivehistError, ReadError
from livehist.executor.protocol import FileLocation, ReadRemote, RunSpec
from livehist.model.codec import Buffer
from livehist.model.derived import is_derived_root
from livehist.model.files import FileRecord, is_url
from livehist.model.queries import ChunkFailure, FailureKind
from livehist.worker.reads.service import ReadService
from livehist.worker.root_directory import RootDirectory

AVOIDANCE_SECONDS = 30.0  # After a failure, a replica is the last choice at its site for this long.
MAX_FAILED_REPLICAS = 1024
MAX_CACHED_FILE_COUNT = 16_384


class FriendReader:
    """Without a `directory`, as in `run_local`, a replica that is not one of `own_roots` is a path or a URL."""

    def __init__(self, reads: ReadService, own_roots: Container[str], directory: RootDirectory | None) -> None:
        self._reads = reads
        self._own_roots = own_roots
        self._directory = directory
        self._failed_replicas = TTLCache[str, None](MAX_FAILED_REPLICAS, AVOIDANCE_SECONDS)
        self._last_replica_by_name = LRUCache[str, str](MAX_CACHED_FILE_COUNT)
        self._suspect_replicas_by_name = LRUCache[str, list[str]](MAX_CACHED_FILE_COUNT)  # The least recent first.

    def record_failures(self, spec: RunSpec, failures: Iterable[ChunkFailure]) -> None:
        """Only the executor verifies checksums, so the replicas that a failed chunk has read become the last choice."""
        indexes = {failure.chunk_index for failure in failures if failure.kind is FailureKind.READ}
        for name in {part.file.name for chunk in spec.chunks if chunk.index in indexes for part in chunk.file.friends}:
            if replica := self._last_replica_by_name.pop(name, None):
                others = [item for item in self._suspect_replicas_by_name.get(name, ()) if item != replica]
                self._suspect_replicas_by_name[name] = [*others, replica]

    async def serve_read(self, spec: RunSpec, request: ReadRemote) -> list[Buffer]:
        chunk = spec.get_chunk(request.position)
        if request.friend_index is None or not 0 <= request.friend_index < len(chunk.file.friends):
            raise ReadError(f"{chunk.file.name} has no friend at index {request.friend_index}")
        part = chunk.file.friends[request.friend_index]
        reasons: dict[str, str] = {}  # The first of each replica.
        async for replica, servers in self._iter_replicas(part.file):
            friend_chunk = replace(chunk, file=part.file, start=0, stop=0).restrict_replicas((replica,))
            try:
                is_path = self._directory is None and replica not in self._own_roots
                location = FileLocation(replica, None) if is_path else self._reads.locate_file(friend_chunk, servers)
                friend_spec = replace(spec, chunks=[friend_chunk], locations=[location])
                self._last_replica_by_name[part.file.name] = replica
                return await self._reads.serve_read(friend_spec, servers, replace(request, position=0))
            except LivehistError as error:
                reasons.setdefault(replica, str(error))
                self._failed_replicas[replica] = None
        reason = next(reversed(reasons.values()), "no replica is reachable")
        suffix = f" of friend {part.name!r}" if part.name else ""  # The parts of a combination have no friend name.
        raise ReadError(f"cannot read {part.file.name}{suffix}: {reason}")

    async def _iter_replicas(self, file: FileRecord) -> AsyncIterator[tuple[str, dict[str, str]]]:
        suspects = [item for item in self._suspect_replicas_by_name.get(file.name, ()) if item in file.replicas]
        for replicas in ([item for item in file.replicas if item not in suspects], *([item] for item in suspects)):
            async for item in self._locate_replicas(replicas):
                yield item
        # Every worker may lack a mount that the sub-master has.
        mounts = [item for item in file.replicas if not (is_url(item) or is_derived_root(item))]
        if mounts and self._directory is not None:
            for replica in filter((await self._directory.locate_roots(())).__contains__, mounts):
                yield replica, {replica: self._directory.get_parent_address()}

    async def _locate_replicas(self, replicas: list[str]) -> AsyncIterator[tuple[str, dict[str, str]]]:
        """Yield each replica with its server, if it needs one: this node's first, then the site's, then the others."""
        remaining = [item for item in replicas if item not in self._own_roots and not is_url(item)]
        remaining.sort(key=self._failed_replicas.__contains__)
        for replica in replicas:
            if replica not in remaining or self._directory is None:
                yield replica, {}
        for is_cross_site in (False, True):
            if remaining and self._directory is not None:
                servers_by_root = await self._directory.locate_roots(tuple(remaining) if is_cross_site else ())
                for replica in [item for item in remaining if item in servers_by_root]:
                    remaining.remove(replica)
                    yield replica, {replica: servers_by_root[replica][0]}
