"""What the servers of the sub-master and the worker share: both merge partials and fetch code for a parent."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import Protocol

from cachetools import LRUCache

from livehist import metrics
from livehist.control.commands import H, Merge
from livehist.control.job_errors import build_job_failure
from livehist.control.uplink import Uplink
from livehist.merging.interface import PartialLostError
from livehist.model.codec import decode, encode
from livehist.model.node_messages import ArtifactsPending, GetArtifacts
from livehist.model.queries import ChunkFailure
from livehist.tasks import run_in_thread_if_large
from livehist.transport.interface import Network, Reply

CALL_TIMEOUT_SECONDS = 5.0


class MergingMachine(Protocol[H]):
    def fail_merge(self, merge: Merge[H], failure: ChunkFailure | None) -> None:
        """Discard the outputs of `merge`. Without a `failure`, the job continues and redoes their chunks."""


@contextlib.contextmanager
def isolate_merge_errors(machine: MergingMachine[H], merge: Merge[H]) -> Iterator[None]:
    """On any exception, have `machine` discard the outputs of `merge`, which may be half merged."""
    try:
        yield
    except PartialLostError:
        machine.fail_merge(merge, None)
    except Exception as error:
        machine.fail_merge(merge, build_job_failure(merge.job_id, error))


async def perform_merge(
    machine: MergingMachine[H], merge: Merge[H], merge_partials: Callable[[list[H]], Awaitable[H]]
) -> H | None:
    """Return the merged partial, or None after `machine.fail_merge`."""
    partials, merge.partials = merge.partials[::-1], []
    with isolate_merge_errors(machine, merge), metrics.MERGE_SECONDS.time():
        return partials[0] if len(partials) == 1 else await merge_partials(partials)
    return None


class ArtifactCache:
    """Fetches each artifact once, however many callers ask for it at the same time."""

    def __init__(self, network: Network, uplink: Uplink, max_bytes: int) -> None:
        self._network = network
        self._uplink = uplink
        self._artifacts: LRUCache[str, bytes] = LRUCache(max_bytes, getsizeof=lambda item: min(max_bytes, len(item)))
        self._fetches: dict[tuple[str, ...], asyncio.Task[dict[str, bytes]]] = {}

    def add_artifacts(self, artifacts: dict[str, bytes]) -> None:
        self._artifacts.update(artifacts)

    async def get_artifacts(self, digests: list[str]) -> dict[str, bytes]:
        artifacts = {digest: self._artifacts[digest] for digest in digests if digest in self._artifacts}
        if missing := tuple(digest for digest in digests if digest not in artifacts):
            if missing not in self._fetches:
                self._fetches[missing] = asyncio.create_task(self._fetch_artifacts(missing))
            artifacts |= await asyncio.shield(self._fetches[missing])
        return artifacts

    async def answer_request(self, digests: list[str]) -> Reply:
        """Answer before the caller's timeout, however slow the link to the parent is. The fetch continues."""
        try:
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS / 2):
                return Reply(payload=[encode(await self.get_artifacts(digests))])
        except TimeoutError:
            return Reply(ArtifactsPending())

    async def _fetch_artifacts(self, digests: tuple[str, ...]) -> dict[str, bytes]:
        """One call fetches them all: a call for each would make every worker open many connections at once."""
        try:
            request, response = GetArtifacts(list(digests)), None
            while response is None or isinstance(response.message, ArtifactsPending):
                response = await self._network.call(self._uplink.parent_address, request, timeout=CALL_TIMEOUT_SECONDS)
            artifacts = await run_in_thread_if_large(len(response.payload), decode, response.payload, dict[str, bytes])
            self.add_artifacts(artifacts)
            return artifacts
        finally:
            del self._fetches[digests]
