"""Operations on partials by handle. Each runs in the daemon, or in a merge process if it could delay other queries.

A partial with several parts is decoded and summed as soon as its first part is there, and a part of the sum is encoded
as soon as its addends are. Any other use of values that have not arrived is repeated once they all have.
"""

import contextlib
import itertools
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

from pyroaring import BitMap

from livehist.merging.handles import (
    EncodedPartial,
    Encoding,
    IncompletePartial,
    Part,
    PartialHandle,
    decode_first_part,
)
from livehist.merging.interface import MergeProcessFactory, PartialLostError
from livehist.merging.part_stream import PartStream
from livehist.merging.pool import LIGHT_PROCESS_INDEX, MergePool, PoolMember, RemotePartial
from livehist.model.codec import Buffer, count_bytes
from livehist.outputs.arrays.segment import MissingSegmentError
from livehist.outputs.partial import Partial, merge_partials
from livehist.system.spool import store_buffers
from livehist.tasks import MIN_BULK_BYTES, run_all, run_in_thread_if_large

MAX_LOCAL_BYTES = 1 << 20
BYTES_PER_ENTRY = 4000  # A dict entry counts as this many bytes, since it holds the GIL.
MAX_PART_BYTES = 32 << 20
MIN_URGENT_PART_BYTES = 2 << 20
URGENT_PART_COUNT = 32  # Each part costs a call per hop and two fsyncs per disk, so other partials have large ones.
MAX_CONCURRENT_PARTS = 3  # That are being encoded, of one partial.
MAX_CONCURRENT_HUGE_PARTS = 2  # Of one above 1 GiB. More than eight threads only contend for the GIL.
MAX_CONCURRENT_DECODES = 3

T = TypeVar("T")


def is_lost(handle: PartialHandle) -> bool:
    return isinstance(decoded := _get_decoded(handle), RemotePartial) and not decoded.member.is_alive


def choose_part_bytes(handle: PartialHandle, is_urgent: bool) -> int:
    """A partial `is_urgent` if a final result waits for it."""
    return min(
        MAX_PART_BYTES,
        max(MIN_URGENT_PART_BYTES, handle.byte_count // URGENT_PART_COUNT) if is_urgent else MAX_PART_BYTES,
    )


async def wait_until_complete(handle: PartialHandle) -> None:
    """Return once all segments of a decoded partial have arrived and are valid."""
    await run_all(feed.list_parts() for feed in _list_feeds([handle]).values())


def abandon_partial(handle: PartialHandle) -> None:
    """End all work that waits for segments of a decoded partial."""
    for feed in _list_feeds([handle]).values():
        feed.fail(PartialLostError("the partial was abandoned before all of it had arrived"))


class ResultStore:
    """`owner` is the ID of a query or a job. Without `processes`, all work runs in the daemon's threads.

    A `function` must be defined at the top level of a module, and its arguments and value must be picklable.
    Every method can raise `PartialLostError`, which affects no complete `EncodedPartial`.
    """

    def __init__(self, processes: MergeProcessFactory | None = None) -> None:
        self._pool = None if processes is None else MergePool(processes)
        self._source_ids = itertools.count()

    async def decode(self, owner: str, parts: Sequence[Buffer], sum_bytes: int = 0) -> PartialHandle:
        """Validate `parts`, or raise `ProtocolError`. `sum_bytes` is the size of the sum that they will join."""

        async def read_part(index: int) -> Part:
            return Part(0, [parts[index]])

        member = self._select_member(owner, max(count_bytes(parts), sum_bytes))
        handle = await self._decode_parts(owner, member, len(parts), read_part, None)
        await wait_until_complete(handle)
        return _get_decoded(handle)

    async def open_partial(self, owner: str, encoded: EncodedPartial, sum_bytes: int) -> PartialHandle:
        """Like `decode`, but return as soon as the first part is decoded."""
        return await self._move_partial(
            owner, encoded, self._select_member(owner, max(_estimate_cost(encoded), sum_bytes))
        )

    async def merge(self, owner: str, handles: Sequence[PartialHandle]) -> PartialHandle:
        """Return the sum of `handles`. The first must not be used afterwards, unless it is an `EncodedPartial`."""
        return await self.compute(owner, merge_partials, handles)

    async def merge_into_copy(self, owner: str, handles: Sequence[PartialHandle]) -> PartialHandle:
        """Like `merge`, without changing the first."""
        return await self.compute(owner, _call_with_copy, handles, merge_partials)

    async def compute(
        self, owner: str, function: Callable[..., Partial], handles: Sequence[PartialHandle], *arguments: object
    ) -> PartialHandle:
        """Return `function(partials, *arguments)`, for the partials of one or more `handles`."""
        member = self._select_member(owner, max(map(_estimate_cost, handles)), handles)
        moves = (self._move_partial(owner, handle, member) for handle in handles)
        inputs = [await move for move in moves] if member is None else await run_all(moves)
        if _list_feeds(inputs):
            return await self._derive_partial(owner, _call_with_copy, inputs, function, *arguments)
        return await self._derive_partial(owner, function, inputs, *arguments)

    async def read(self, owner: str, function: Callable[..., T], handle: PartialHandle, *arguments: object) -> T:
        """Return `function(partial, *arguments)`, which must not change the partial."""
        handle = await self.merge(owner, [handle]) if isinstance(handle, EncodedPartial) else handle
        value: T = (await self._read_content(owner, _call_without_content, handle, function, *arguments))[0]
        return value

    async def encode(self, owner: str, handle: PartialHandle, is_urgent: bool = False) -> EncodedPartial:
        """Return once the first part is ready. `handle` must not change until the others are."""
        if isinstance(handle, EncodedPartial):
            return handle
        if handle.byte_count <= 2 * (part_bytes := choose_part_bytes(handle, is_urgent)):
            parts = PartStream(1, [Part(*await self._read_content(owner, _encode_partial, handle))])
        else:
            parts = await self.stream_parts(owner, _start_encoding, _encode_part, Part, handle, part_bytes)
        return EncodedPartial.from_parts(handle, parts, (await parts.get_part(0)).checksum)

    async def stream_parts(
        self,
        owner: str,
        start_encoding: Callable[..., Encoding],
        encode_part: Callable[[Encoding, int], tuple[Any, list[Buffer]]],
        build_part: Callable[[Any, list[Buffer]], T],
        handle: PartialHandle,
        *arguments: object,
    ) -> PartStream[T]:
        """Return `build_part(*encode_part(encoding, index))` for the parts of `start_encoding([partial], *arguments)`.

        `handle` must be decoded. Only the concatenation of each part's buffers is preserved.
        """
        encoding = await self._derive_partial(owner, start_encoding, [handle], *arguments)
        feeds, requirements = _list_feeds([encoding]), await self.read(owner, _list_requirements, encoding)

        async def produce_part(index: int) -> T:
            for source_id in requirements[index].keys() & feeds.keys():
                await _wait_for_segments(feeds[source_id], requirements[index][source_id])
            return build_part(*await self._read_content(owner, encode_part, encoding, index))

        is_huge = handle.byte_count > URGENT_PART_COUNT * MAX_PART_BYTES
        max_concurrency = MAX_CONCURRENT_HUGE_PARTS if is_huge else MAX_CONCURRENT_PARTS
        return PartStream.start_producer(len(requirements), produce_part, max_concurrency)

    def end_work(self, owner: str) -> None:
        """Let the next owner use the process of `owner`, whose heap is already mapped. Its handles stay valid."""
        if self._pool is not None:
            self._pool.remove_owner(owner)

    def _select_member(self, owner: str, cost: int, handles: Sequence[PartialHandle] = ()) -> PoolMember | None:
        """Return None for the daemon. A partial moves only to a process for larger work."""
        remote = [handle for handle in map(_get_decoded, handles) if isinstance(handle, RemotePartial)]
        if self._pool is None or (cost <= MAX_LOCAL_BYTES and not remote):
            return None
        is_bulk = cost >= MIN_BULK_BYTES or any(handle.member.index != LIGHT_PROCESS_INDEX for handle in remote)
        return self._pool.select_member(owner, is_bulk)

    async def _move_partial(self, owner: str, handle: PartialHandle, member: PoolMember | None) -> PartialHandle:
        """Return `handle`, or a decoded copy if it is not in `member`."""
        decoded = _get_decoded(handle)
        if (
            decoded.member is member
            if isinstance(decoded, RemotePartial)
            else member is None and isinstance(decoded, Partial)
        ):
            return handle
        encoded = await self.encode(owner, handle)
        return await self._decode_parts(owner, member, encoded.parts.count, encoded.read_part, handle.coverage)

    async def _decode_parts(
        self,
        owner: str,
        member: PoolMember | None,
        count: int,
        read_part: Callable[[int], Awaitable[Part]],
        expected_coverage: BitMap | None,
    ) -> PartialHandle:
        source_id, content = next(self._source_ids) if count > 1 else None, (await read_part(0)).content
        decoded: Partial | RemotePartial
        if self._pool is None or member is None:
            decoded = await _call_with_buffer(
                content, lambda part: decode_first_part(part, source_id, expected_coverage)
            )
        else:
            decoded = await self._pool.decode_partial(owner, member, content, source_id, expected_coverage)
        if source_id is None:
            return decoded

        async def add_part(index: int) -> int:
            content, is_last = (await read_part(index + 1)).content, index + 2 == count
            for earlier_index in range(index * is_last):
                await feed.get_part(earlier_index)
            if isinstance(decoded, Partial):
                return await _call_with_buffer(content, lambda part: decoded.add_parts([part], is_last))
            assert self._pool is not None
            return await self._pool.add_part(owner, decoded, content, is_last)

        feed = PartStream.start_producer(count - 1, add_part, MAX_CONCURRENT_DECODES)
        return _attach_feeds(decoded, {source_id: feed})

    async def _derive_partial(
        self, owner: str, function: Callable[..., PartialHandle], handles: Sequence[PartialHandle], *arguments: object
    ) -> PartialHandle:
        """The partials of `handles` are decoded, and in one process."""
        inputs: list[Any] = list(map(_get_decoded, handles))

        async def call_function() -> PartialHandle:
            if self._pool is not None and isinstance(inputs[0], RemotePartial):
                return await self._pool.compute_partial(owner, function, inputs, arguments)
            return await run_in_thread_if_large(sum(item.byte_count for item in inputs), function, inputs, *arguments)

        return _attach_feeds(await _repeat_if_incomplete(call_function, handles), _list_feeds(handles))

    async def _read_content(
        self, owner: str, function: Callable[..., tuple[T, list[Buffer]]], handle: PartialHandle, *arguments: object
    ) -> tuple[T, list[Buffer]]:
        async def call_function() -> tuple[T, list[Buffer]]:
            if self._pool is not None and isinstance(decoded := _get_decoded(handle), RemotePartial):
                return await self._pool.read_partial(owner, function, decoded, arguments)
            return await run_in_thread_if_large(handle.byte_count, function, _get_decoded(handle), *arguments)

        return await _repeat_if_incomplete(call_function, [handle])


def _get_decoded(handle: PartialHandle) -> PartialHandle:
    return handle.decoded if isinstance(handle, IncompletePartial) else handle


def _list_feeds(handles: Sequence[PartialHandle]) -> dict[int, PartStream[int]]:
    """Return those that are running or have failed."""
    items = (item for handle in handles if isinstance(handle, IncompletePartial) for item in handle.feeds.items())
    return {source_id: feed for source_id, feed in items if not feed.is_complete}


def _attach_feeds(handle: PartialHandle, feeds: dict[int, PartStream[int]]) -> PartialHandle:
    return IncompletePartial(handle.coverage, handle.byte_count, handle.entry_count, handle, feeds) if feeds else handle


async def _wait_for_segments(feed: PartStream[int], count: int) -> None:
    for index in range(feed.count):
        if await feed.get_part(index) >= count:
            return


async def _repeat_if_incomplete(call: Callable[[], Awaitable[T]], handles: Sequence[PartialHandle]) -> T:
    with contextlib.suppress(MissingSegmentError):
        return await call()
    await run_all(map(wait_until_complete, handles))
    return await call()


def _estimate_cost(handle: PartialHandle) -> int:
    content_bytes = handle.estimate_bytes() if isinstance(handle, EncodedPartial) else 0
    return max(handle.byte_count, content_bytes) + BYTES_PER_ENTRY * handle.entry_count


async def _call_with_buffer(content: list[Buffer], function: Callable[[Buffer], T]) -> T:
    """The buffer is read-only, so that merges leave it intact."""

    def call_function() -> T:
        return function(memoryview(content[0] if len(content) == 1 else store_buffers(content)).toreadonly())

    return await run_in_thread_if_large(count_bytes(content), call_function)


def _call_with_copy(partials: list[Partial], function: Callable[..., Partial], *arguments: object) -> Partial:
    """After a `MissingSegmentError`, the first partial is unchanged."""
    return function([partials[0].copy(), *partials[1:]], *arguments)


def _call_without_content(partial: Partial, function: Callable[..., T], *arguments: object) -> tuple[T, list[Buffer]]:
    return function(partial, *arguments), []


def _encode_partial(partial: Partial) -> Part:
    return Part.from_content(partial.encode())


def _start_encoding(partials: list[Partial], part_bytes: int) -> Encoding:
    return Encoding.from_partial(partials[0], part_bytes)


def _list_requirements(encoding: Encoding) -> list[dict[int, int]]:
    return encoding.encoder.list_requirements()


def _encode_part(encoding: Encoding, index: int) -> Part:
    return Part.from_content(encoding.encoder.encode_part(index))
