"""Answers `GetView`. A view is built when a client asks for it, so a slow client skips views."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator
from typing import NamedTuple
from weakref import WeakValueDictionary

from cachetools import TTLCache
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import InvalidRequestError
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.total import Total
from livehist.master.queries.view_content import Selections, describe_outputs, encode_view_part, start_view
from livehist.master.queries.view_differences import PieceIndex, list_other_ranges
from livehist.master.view_mirrors import MIN_MIRRORED_BYTES, MirroredView, MirrorWriter
from livehist.merging.interface import PartialLostError
from livehist.merging.part_stream import PartStream
from livehist.merging.store import choose_part_bytes
from livehist.model.client_messages import ContentCopy, GetView, ViewHeader, check_known_sequence
from livehist.model.codec import Buffer, count_bytes
from livehist.model.message import Done, Message
from livehist.tasks import MIN_BULK_BYTES, get_time
from livehist.transport.interface import Reply

MAX_WAIT_SECONDS = 30.0
MIN_COMMIT_WAIT_SECONDS = 1.0  # A client that waits less would probably discard a view that was sent ahead.
MAX_COMMIT_WAIT_SECONDS = 600.0
CACHE_BYTES = 256 * 1024**2
CACHE_SECONDS = 10.0  # The clients that watch one query ask for a view at nearly the same time.
MIN_INDEXED_BYTES = 128 << 10  # A smaller view is always sent whole.
INDEX_CACHE_BYTES = 64 * 1024**2
INDEX_CACHE_SECONDS = 600.0  # A client whose previous view is older gets the whole content.
# After a view this large, the next commit waits for the client's next request, so it lags by one transfer, not two.
MIN_PACED_BYTES = 100_000_000
MAX_COMMIT_DELAY_SECONDS = 10.0
# Further requests for a large view wait, and then get the newest. Under overload, views become rarer, but not older.
MAX_TRANSFER_COUNT = 32  # Of one query.
MAX_TURN_SECONDS = 0.5  # A slower transfer no longer counts, so at least 64 start per second.
MAX_TURN_WAIT_SECONDS = 6.0  # Below a client's timeout.

_ViewKey = tuple[str, Selections]  # With the query ID.


class _ViewPart(NamedTuple):
    pieces: PieceIndex
    content: Buffer


class _CachedView(NamedTuple):
    coverage: BitMap  # Its identity is that of the total.
    parts: PartStream[_ViewPart]
    byte_count: int  # An estimate, if it has several parts.
    mirrored: MirroredView


def _build_part(pieces: PieceIndex, buffers: list[Buffer]) -> _ViewPart:
    return _ViewPart(pieces, buffers[0] if len(buffers) == 1 else b"".join(buffers))


def _count_entry_bytes(view: _CachedView) -> int:
    return min(CACHE_BYTES, 4096 + view.byte_count)


def _count_index_bytes(index: PieceIndex) -> int:
    return min(INDEX_CACHE_BYTES, 1024 + index.byte_count)


class ViewPublisher:
    def __init__(self, mirrors: MirrorWriter | None = None) -> None:
        self._mirrors = mirrors
        self._latest: TTLCache[_ViewKey, _CachedView] = TTLCache(
            CACHE_BYTES, CACHE_SECONDS, get_time, _count_entry_bytes
        )
        self._indexes: TTLCache[tuple[str, str], PieceIndex] = TTLCache(  # By query ID and content ID.
            INDEX_CACHE_BYTES, INDEX_CACHE_SECONDS, get_time, _count_index_bytes
        )
        self._transfer_permits: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()  # By query ID.
        self._build_locks: WeakValueDictionary[_ViewKey, asyncio.Lock] = WeakValueDictionary()

    async def get_view(self, query: StoredQuery, request: GetView) -> Reply:
        check_known_sequence(query.id, query.state.info.sequence, request.known_sequence)
        if not request.final_only:
            query.record_watcher()
        if _is_paced(request):
            query.next_commit_at = -math.inf
        commit_deadline = (requested_at := get_time()) + min(MAX_COMMIT_WAIT_SECONDS, request.commit_wait_seconds)
        item, queued_at = await _wait_for_view(query, request, commit_deadline), get_time()
        with contextlib.ExitStack() as turn:
            if item and _is_paced(request) and item[0].byte_count >= MIN_BULK_BYTES and not request.mirror_address:
                await self._wait_for_turn(query.id, turn)
                item = await _wait_for_view(query, request, commit_deadline)
            if item is None:
                return Reply()
            return await self._build_reply(query, request, *item, commit_deadline, queued_at - requested_at, turn)

    async def _wait_for_turn(self, query_id: str, turn: contextlib.ExitStack) -> None:
        """The turn lasts until `turn` is closed, or for `MAX_TURN_SECONDS`."""

        def end_turn() -> None:
            if timers:
                timers.pop().cancel()
                permits.release()

        permits = self._transfer_permits.setdefault(query_id, asyncio.Semaphore(MAX_TRANSFER_COUNT))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_TURN_WAIT_SECONDS):
                await permits.acquire()
            timers = [asyncio.get_running_loop().call_later(MAX_TURN_SECONDS, end_turn)]
            turn.callback(end_turn)

    async def _build_reply(
        self,
        query: StoredQuery,
        request: GetView,
        total: Total,
        header: ViewHeader | asyncio.Future[Message],
        commit_deadline: float,
        held_seconds: float,
        turn: contextlib.ExitStack,
    ) -> Reply:
        """`held_seconds` is the time for which the request has waited for a commit."""
        started_at = get_time()
        if request.max_byte_count is not None and total.shown.byte_count > request.max_byte_count:
            raise InvalidRequestError(f"the outputs of query {query.id} exceed max_byte_count={request.max_byte_count}")
        description = None
        if request.describe_outputs:
            description = await query.results.read(query.id, describe_outputs, total.shown)
        try:
            _, parts, _, mirrored = await self._build_view(query, total, request.selections)
        except PartialLostError:  # The client asks again.
            return Reply()
        base, copies = self._indexes.get((query.id, request.base_content_id)), list[ContentCopy]()

        async def build_payload(index: int) -> list[Buffer]:
            """Leave out what `base` has, and add that to `copies`."""
            pieces, content = await parts.get_part(index)
            if part_copies := pieces.list_copies(base) if base else []:
                start = sum([(await parts.get_part(earlier)).pieces.size for earlier in range(index)])
                copies.extend(copy._replace(offset=start + copy.offset) for copy in part_copies)
            return list_other_ranges(memoryview(content), part_copies)

        async def build_header() -> Message:
            message: Message = (
                header if isinstance(header, ViewHeader) else await _wait_for_header(header, commit_deadline)
            )
            if not (isinstance(message, ViewHeader) and parts.is_complete):
                return Done()
            if _is_paced(request) and total.byte_count > MIN_PACED_BYTES and not query.status.is_final:
                query.next_commit_at = get_time() + MAX_COMMIT_DELAY_SECONDS
            content_id = self._save_index(query.id, await parts.list_parts())
            return replace(
                message,
                description=description,
                content_id=content_id,
                copies=copies,
                mirror_key=mirror_key,
                held_seconds=held_seconds,
            )

        async def iter_later_items(turn: contextlib.ExitStack) -> AsyncIterator[list[Buffer] | Message]:
            turn.close()  # The first payload has been sent.
            with contextlib.suppress(PartialLostError):
                for index in range(1, parts.count):
                    yield await build_payload(index)
            yield await build_header()

        payload, mirror_key, content = await build_payload(0), "", (await parts.get_part(0)).content
        is_mostly_new = parts.count == 1 and 2 * count_bytes(payload) > len(content)
        if (
            is_mostly_new
            and self._mirrors
            and await self._mirrors.ensure_copy(mirrored, content, request.mirror_address)
        ):
            payload, mirror_key = [], mirrored.key
            copies.clear()
        held_seconds += get_time() - started_at
        if parts.count == 1 and isinstance(header, ViewHeader) and count_bytes(payload) < MIN_MIRRORED_BYTES:
            return Reply(await build_header(), payload)
        return Reply(payload=payload, continuation=iter_later_items(turn.pop_all()))

    def _save_index(self, query_id: str, parts: list[_ViewPart]) -> str:
        """Return the content ID by which the client can name this view as a base, if it is large enough."""
        if sum(part.pieces.size for part in parts) < MIN_INDEXED_BYTES:
            return ""
        index = PieceIndex.concatenate_parts([part.pieces for part in parts]) if parts[1:] else parts[0].pieces
        self._indexes[query_id, index.content_id] = index
        return index.content_id

    async def _build_view(self, query: StoredQuery, total: Total, selections: Selections) -> _CachedView:
        """Return once the first part is ready. Each view is built once, however many clients wait for it."""
        key = (query.id, selections)
        async with self._build_locks.setdefault(key, asyncio.Lock()):
            if (view := self._latest.get(key)) is None or view.coverage is not total.coverage or view.parts.error:
                status = query.pending_view.status if query.pending_view else query.status
                part_bytes = choose_part_bytes(total.shown, is_urgent=status.is_final)
                parts = await query.results.stream_parts(
                    query.id, start_view, encode_view_part, _build_part, total.shown, selections, part_bytes
                )
                byte_count = len((await parts.get_part(0)).content) + (parts.count - 1) * part_bytes
                view = self._latest[key] = _CachedView(total.coverage, parts, byte_count, MirroredView())
        return view


def _is_paced(request: GetView) -> bool:
    return request.selections is None and not request.final_only


async def _wait_for_header(header: asyncio.Future[Message], deadline: float) -> Message:
    await asyncio.wait([header], timeout=deadline - get_time())
    return header.result() if header.done() else Done()


async def _wait_for_view(
    query: StoredQuery, request: GetView, commit_deadline: float
) -> tuple[Total, ViewHeader | asyncio.Future[Message]] | None:
    """Return a total and its header, or None after `request.wait_seconds`."""
    deadline = get_time() + min(MAX_WAIT_SECONDS, request.wait_seconds)

    def has_view() -> bool:
        return query.state.info.sequence > request.after_sequence and (query.status.is_final or not request.final_only)

    while not has_view() or query.total is None or not query.has_total:
        if has_view():
            async with query.lock:  # The query may be resumed meanwhile.
                await query.load_total()
            continue
        can_send_ahead = commit_deadline - get_time() >= MIN_COMMIT_WAIT_SECONDS and not request.describe_outputs
        if can_send_ahead and (pending := query.pending_view) and (pending.status.is_final or not request.final_only):
            return pending.total, pending.header
        if (remaining_seconds := deadline - get_time()) <= 0.001:
            return None
        await query.wait_for_commit(remaining_seconds)
    return query.total, query.build_view_header()  # No await separates them, so both belong to one commit.
