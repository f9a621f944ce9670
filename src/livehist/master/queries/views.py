"""Answers `GetView`. A view is built when a client asks for it, so a slow client skips views."""

import asyncio
import math

from cachetools import LRUCache

from livehist.master.queries.stored_query import StoredQuery
from livehist.model.client_messages import GetView, OutputSelection, ViewHeader
from livehist.model.codec import Buffer
from livehist.outputs.partial import Partial
from livehist.tasks import get_time, run_in_thread_if_large
from livehist.transport.interface import Reply

MAX_WAIT_SECONDS = 30.0
CACHE_BYTES = 256 * 1024**2
MAX_CONCURRENT_BUILDS = 4
# After a view this large, the next commit waits for the client's next request, so it lags by one transfer, not two.
MIN_PACED_BYTES = 100_000_000
MAX_COMMIT_DELAY_SECONDS = 10.0

Selections = tuple[OutputSelection, ...] | None


def _encode_view(total: Partial, selections: Selections) -> list[Buffer]:
    outputs = total.outputs if selections is None else total.outputs.select(selections)
    return Partial(total.coverage, outputs.round(), total.splits).encode()


def _count_entry_bytes(entry: tuple[int, list[Buffer]]) -> int:
    return min(CACHE_BYTES, 4096 + sum(map(len, entry[1])))


class ViewPublisher:
    def __init__(self) -> None:
        self._latest: LRUCache[tuple[str, float, Selections], tuple[int, list[Buffer]]] = LRUCache(
            CACHE_BYTES, getsizeof=_count_entry_bytes
        )
        self._build_permits = asyncio.Semaphore(MAX_CONCURRENT_BUILDS)

    async def get_view(self, query: StoredQuery, request: GetView) -> Reply:
        if is_watching := request.selections is None and not request.final_only:
            query.next_commit_at = -math.inf
        deadline = get_time() + min(MAX_WAIT_SECONDS, request.wait_seconds)
        while query.state.info.sequence <= request.after_sequence or (request.final_only and not query.status.is_final):
            if (remaining_seconds := deadline - get_time()) <= 0.001:
                return Reply()
            await query.wait_for_commit(remaining_seconds)
        if (total := query.total) is None:
            async with query.lock:
                total = await query.load_total()
        # No await separates `total` from `query.state`, so both belong to one commit.
        header = ViewHeader(query.info, query.state.missing_chunks_by_reason)
        if request.describe_outputs:
            header.description = total.outputs.describe()
        key = (query.id, header.info.submitted_at, request.selections)  # A deleted query's ID can be used again.
        async with self._build_permits:
            sequence, content = self._latest.get(key, (-1, []))
            if sequence != header.info.sequence:
                content = await run_in_thread_if_large(total.byte_count, _encode_view, total, request.selections)
                self._latest[key] = (header.info.sequence, content)
        if is_watching and total.byte_count > MIN_PACED_BYTES and not header.info.status.is_final:
            query.next_commit_at = get_time() + MAX_COMMIT_DELAY_SECONDS
        return Reply(header, content)
