"""Operations on partials by handle. Each runs in the daemon, or in a merge process if it could delay other queries."""

from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from pyroaring import BitMap

from livehist.merging.handles import EncodedPartial, PartialHandle, decode_partial
from livehist.merging.interface import MergeProcessFactory
from livehist.merging.pool import LIGHT_PROCESS_INDEX, MergePool, PoolMember, RemotePartial
from livehist.model.codec import Buffer, count_bytes
from livehist.model.node_messages import PartialSummary
from livehist.outputs.partial import Partial, merge_partials
from livehist.system.spool import is_spilled, store_buffers
from livehist.tasks import MIN_BULK_BYTES, run_all, run_in_thread_if_large

MAX_LOCAL_BYTES = 1 << 20
BYTES_PER_ENTRY = 4000  # A dict entry counts as this many bytes, since it holds the GIL.

T = TypeVar("T")


def is_lost(handle: PartialHandle) -> bool:
    return isinstance(handle, RemotePartial) and not handle.member.is_alive


class ResultStore:
    """`owner` is the ID of a query or a job. Without `processes`, all work runs in the daemon's threads.

    A `function` must be defined at the top level of a module, and its arguments and value must be picklable.
    Every method can raise `PartialLostError`, which affects no `EncodedPartial`.
    """

    def __init__(self, processes: MergeProcessFactory | None = None) -> None:
        self._pool = None if processes is None else MergePool(processes)

    async def decode(self, owner: str, content: Buffer, sum_bytes: int = 0) -> PartialHandle:
        """Validate `content`, or raise `ProtocolError`. `sum_bytes` is the size of the sum that it will join."""
        member = self._select_member(owner, max(len(content), sum_bytes))
        return await self._decode_content(owner, member, [content], None)

    async def merge(self, owner: str, handles: Sequence[PartialHandle]) -> PartialHandle:
        """Return the sum of `handles`. The first must not be used afterwards, unless it is an `EncodedPartial`."""
        return await self.compute(owner, merge_partials, handles)

    async def compute(
        self, owner: str, function: Callable[..., Partial], handles: Sequence[PartialHandle], *arguments: object
    ) -> PartialHandle:
        """Return `function(partials, *arguments)`, for the partials of one or more `handles`."""
        member = self._select_member(owner, max(map(_estimate_cost, handles)), handles)
        if member is None:
            partials: list[Any] = [await self._move_partial(owner, handle, None) for handle in handles]
            byte_count = sum(handle.byte_count for handle in handles)
            return await run_in_thread_if_large(byte_count, function, partials, *arguments)
        assert self._pool is not None
        partials = await run_all(self._move_partial(owner, handle, member) for handle in handles)
        return await self._pool.compute_partial(owner, function, partials, arguments)

    async def read(self, owner: str, function: Callable[..., T], handle: PartialHandle, *arguments: object) -> T:
        """Return `function(partial, *arguments)`, which must not change the partial."""
        value: T = (await self.read_content(owner, _call_without_content, handle, function, *arguments))[0]
        return value

    async def read_content(
        self, owner: str, function: Callable[..., tuple[T, list[Buffer]]], handle: PartialHandle, *arguments: object
    ) -> tuple[T, list[Buffer]]:
        """Like `read`, for a function that also returns buffers. Only their concatenation is preserved."""
        if isinstance(handle, EncodedPartial):
            handle = await self.merge(owner, [handle])
        if isinstance(handle, RemotePartial):
            assert self._pool is not None
            return await self._pool.read_partial(owner, function, handle, arguments)
        return await run_in_thread_if_large(handle.byte_count, function, handle, *arguments)

    async def encode(self, owner: str, handle: PartialHandle) -> EncodedPartial:
        if not isinstance(handle, EncodedPartial):
            return EncodedPartial(*await self.read_content(owner, _encode_partial, handle))
        if any(map(is_spilled, handle.content)):
            await run_in_thread_if_large(count_bytes(handle.content), handle.verify_spill_files)
        return handle

    def end_work(self, owner: str) -> None:
        """Let the next owner use the process of `owner`, whose heap is already mapped. Its handles stay valid."""
        if self._pool is not None:
            self._pool.remove_owner(owner)

    def _select_member(self, owner: str, cost: int, handles: Sequence[PartialHandle] = ()) -> PoolMember | None:
        """Return None for the daemon. A partial moves only to a process for larger work."""
        remote = [handle for handle in handles if isinstance(handle, RemotePartial)]
        if self._pool is None or (cost <= MAX_LOCAL_BYTES and not remote):
            return None
        is_bulk = cost >= MIN_BULK_BYTES or any(handle.member.index != LIGHT_PROCESS_INDEX for handle in remote)
        return self._pool.select_member(owner, is_bulk)

    async def _move_partial(self, owner: str, handle: PartialHandle, member: PoolMember | None) -> PartialHandle:
        """Return `handle`, or a decoded copy if it is not in `member`."""
        is_in_member = isinstance(handle, RemotePartial) and handle.member is member
        if is_in_member or (member is None and isinstance(handle, Partial)):
            return handle
        return await self._decode_content(owner, member, (await self.encode(owner, handle)).content, handle.coverage)

    async def _decode_content(
        self, owner: str, member: PoolMember | None, content: list[Buffer], expected_coverage: BitMap | None
    ) -> PartialHandle:
        if member is None:
            return await run_in_thread_if_large(count_bytes(content), _join_and_decode, content, expected_coverage)
        assert self._pool is not None
        return await self._pool.decode_partial(owner, member, content, expected_coverage)


def _estimate_cost(handle: PartialHandle) -> int:
    content_bytes = count_bytes(handle.content) if isinstance(handle, EncodedPartial) else 0
    return max(handle.byte_count, content_bytes) + BYTES_PER_ENTRY * handle.entry_count


def _join_and_decode(content: list[Buffer], expected_coverage: BitMap | None) -> Partial:
    """The buffer is read-only, so that merges leave it intact."""
    buffer = content[0] if len(content) == 1 else store_buffers(content)
    return decode_partial(memoryview(buffer).toreadonly(), expected_coverage)


def _call_without_content(partial: Partial, function: Callable[..., T], *arguments: object) -> tuple[T, list[Buffer]]:
    return function(partial, *arguments), []


def _encode_partial(partial: Partial) -> tuple[PartialSummary, list[Buffer]]:
    encoded = EncodedPartial.from_partial(partial)
    return encoded.summary, encoded.content
