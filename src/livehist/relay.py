"""What the servers of the sub-master and the worker share: both merge partials and fetch code for a parent."""

import asyncio
from typing import Protocol

from cachetools import LRUCache

from livehist import metrics
from livehist.errors import OutputError, VersionMismatchError
from livehist.execution.profile import check_profile
from livehist.model.control_messages import Directive
from livehist.model.node_messages import GetArtifact
from livehist.model.queries import ChunkFailure, FailureKind
from livehist.outputs.partial import Partial, merge_partials
from livehist.scheduling.commands import Merge
from livehist.scheduling.uplink import Uplink
from livehist.tasks import TaskSet, run_sized
from livehist.transport.interface import Network

CALL_TIMEOUT_SECONDS = 5.0
ARTIFACT_CACHE_BYTES = 512 * 1024**2


class MergingMachine(Protocol):
    def fail_merge(self, merge: Merge, failure: ChunkFailure) -> None: ...


async def perform_merge(machine: MergingMachine, merge: Merge) -> Partial | None:
    """Return the merged partial, or None after telling `machine` that the chunks' outputs do not match."""
    partials, merge.partials = merge.partials, []
    try:
        with metrics.MERGE_SECONDS.time():
            return await run_sized(merge.byte_count * (len(partials) > 1), merge_partials, partials)
    except OutputError as error:
        machine.fail_merge(merge, ChunkFailure(merge.coverage.min(), FailureKind.USER, str(error)))
        return None


def accept_profile(directive: Directive, profile: dict[str, str], tasks: TaskSet) -> bool:
    """Stop the node, naming both versions, and return False if the numeric profile of its parent differs."""
    try:
        if directive.profile is not None:
            check_profile(profile, directive.profile, directive.address)
    except VersionMismatchError as error:
        tasks.fail(error)
        return False
    return True


async def fetch_artifact(network: Network, uplink: Uplink, digest: str) -> bytes:
    response = await network.call(uplink.parent_address, GetArtifact(digest), timeout=CALL_TIMEOUT_SECONDS)
    return bytes(response.payload)


class ArtifactCache:
    """Fetches each artifact once, however many workers ask for it at the same time."""

    def __init__(self, network: Network, uplink: Uplink) -> None:
        self._network = network
        self._uplink = uplink
        self._artifacts: LRUCache[str, bytes] = LRUCache(ARTIFACT_CACHE_BYTES, getsizeof=len)
        self._fetches: dict[str, asyncio.Task[bytes]] = {}

    async def get_artifact(self, digest: str) -> bytes:
        if digest in self._artifacts:
            return self._artifacts[digest]
        if digest not in self._fetches:
            self._fetches[digest] = asyncio.create_task(self._fetch_artifact(digest))
        return await asyncio.shield(self._fetches[digest])

    async def _fetch_artifact(self, digest: str) -> bytes:
        try:
            artifact = self._artifacts[digest] = await fetch_artifact(self._network, self._uplink, digest)
            return artifact
        finally:
            del self._fetches[digest]
