"""Answers `GetView`. A view is built when a client asks for it, so a slow client skips views."""

import asyncio
import math
from typing import NamedTuple
from weakref import WeakValueDictionary

from cachetools import TTLCache
from pyroaring import BitMap

from livehist.master.queries.stored_query import PendingView, StoredQuery
from livehist.master.queries.total import Total
from livehist.master.queries.view_content import Selections, describe_outputs, encode_view
from livehist.model.client_messages import GetView, ViewHeader, check_known_sequence
from livehist.model.codec import Buffer, count_bytes
from livehist.model.message import Done, Message
from livehist.tasks import get_time
from livehist.transport.interface import OutgoingMessage, Reply

MAX_WAIT_SECONDS = 30.0
MIN_COMMIT_WAIT_SECONDS = 1.0  # A client that waits less would probably discard a view that was sent ahead.
MAX_COMMIT_WAIT_SECONDS = 600.0
CACHE_BYTES = 256 * 1024**2
CACHE_SECONDS = 10.0  # The clients that watch one query ask for a view at nearly the same time.
# After a view this large, the next commit waits for the client's next request, so it lags by one transfer, not two.
MIN_PACED_BYTES = 100_000_000
MAX_COMMIT_DELAY_SECONDS = 10.0

_ViewKey = tuple[str, Selections]  # With the query ID.


class _CachedView(NamedTuple):
    coverage: BitMap  # Its identity is that of the total.
    content: list[Buffer]


def _count_entry_bytes(view: _CachedView) -> int:
    return min(CACHE_BYTES, 4096 + count_bytes(view.content))


class ViewPublisher:
    def __init__(self) -> None:
        self._latest: TTLCache[_ViewKey, _CachedView] = TTLCache(
            CACHE_BYTES, CACHE_SECONDS, get_time, _count_entry_bytes
        )
        self._build_locks: WeakValueDictionary[_ViewKey, asyncio.Lock] = WeakValueDictionary()

    async def get_view(self, query: StoredQuery, request: GetView) -> Reply:
        check_known_sequence(query.id, query.state.info.sequence, request.known_sequence)
        if is_watching := request.selections is None and not request.final_only:
            query.next_commit_at = -math.inf
        if (view := await _wait_for_view(query, request)) is None:
            return Reply()
        total, header = view
        if request.describe_outputs and isinstance(header, ViewHeader):
            header.description = await query.results.read(query.id, describe_outputs, total.shown)
        content = await self._get_content(query, total, request.selections)

        def delay_next_commit(_: object = None) -> None:
            if not query.status.is_final:
                query.next_commit_at = get_time() + MAX_COMMIT_DELAY_SECONDS

        if is_watching and total.byte_count > MIN_PACED_BYTES:
            if isinstance(header, asyncio.Future):
                header.add_done_callback(delay_next_commit)
            else:
                delay_next_commit()
        return Reply(header, content)

    async def _get_content(self, query: StoredQuery, total: Total, selections: Selections) -> list[Buffer]:
        """Each view is built once, however many clients wait for it."""
        key = (query.id, selections)
        async with self._build_locks.setdefault(key, asyncio.Lock()):
            if (view := self._latest.get(key)) is None or view.coverage is not total.coverage:
                _, content = await query.results.read_content(query.id, encode_view, total.shown, selections)
                view = self._latest[key] = _CachedView(total.coverage, content)
        return view.content


async def _wait_for_view(query: StoredQuery, request: GetView) -> tuple[Total, OutgoingMessage] | None:
    """Return a total and its header, or None after `request.wait_seconds`."""
    deadline = get_time() + min(MAX_WAIT_SECONDS, request.wait_seconds)
    commit_deadline = get_time() + min(MAX_COMMIT_WAIT_SECONDS, request.commit_wait_seconds)

    def has_view() -> bool:
        return query.state.info.sequence > request.after_sequence and (query.status.is_final or not request.final_only)

    while not has_view() or query.total is None or not query.has_total:
        if has_view():
            async with query.lock:  # The query may be resumed meanwhile.
                await query.load_total()
            continue
        can_send_ahead = commit_deadline - get_time() >= MIN_COMMIT_WAIT_SECONDS and not request.describe_outputs
        if can_send_ahead and (pending := query.pending_view) and (pending.status.is_final or not request.final_only):
            return pending.total, asyncio.create_task(_wait_for_header(pending, commit_deadline))
        if (remaining_seconds := deadline - get_time()) <= 0.001:
            return None
        await query.wait_for_commit(remaining_seconds)
    return query.total, query.build_view_header()  # No await separates them, so both belong to one commit.


async def _wait_for_header(view: PendingView, deadline: float) -> Message:
    await asyncio.wait([view.header], timeout=deadline - get_time())
    return view.header.result() if view.header.done() else Done()
