"""Assigns queries to merge processes, and makes the calls. See journal/merge-processes.md."""

import asyncio
import itertools
import logging
import pickle
import weakref
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from cachetools import LRUCache, TTLCache
from pyroaring import BitMap

from livehist.errors import OutputError
from livehist.merging.handles import PartialHandle
from livehist.merging.interface import MergeProcess, MergeProcessFactory, PartialLostError
from livehist.merging.table import AddPart, Call, Compute, Decode, Outcome, Read
from livehist.model.codec import Buffer
from livehist.tasks import get_time

LIGHT_PROCESS_INDEX = 0
MAX_OWNER_COUNT = 10_000
ACTIVE_SECONDS = 10.0  # A query counts toward the load of its process for this long after a call.
MAX_LOSS_COUNT = 3  # Of processes that end during calls of one query, within `LOSS_MEMORY_SECONDS` of each other.
LOSS_MEMORY_SECONDS = 600.0

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class PoolMember:
    index: int
    process: MergeProcess
    call_count: int = 0  # Of running calls.

    @property
    def is_alive(self) -> bool:
        return self.process.is_running()


@dataclass(frozen=True, eq=False)
class RemotePartial:
    """A partial in a merge process, which frees it when this object is freed."""

    coverage: BitMap
    byte_count: int
    entry_count: int
    member: PoolMember
    key: int


class MergePool:
    """Processes start on first use. An `owner` is the ID of a query or a job."""

    def __init__(self, factory: MergeProcessFactory) -> None:
        self._factory = factory
        self._members: dict[int, PoolMember] = {}
        self._keys = itertools.count()
        self._calls: set[asyncio.Task[Any]] = set()
        self._index_by_owner: LRUCache[str, int] = LRUCache(MAX_OWNER_COUNT)
        self._index_by_active_owner: TTLCache[str, int] = TTLCache(MAX_OWNER_COUNT, ACTIVE_SECONDS, get_time)
        self._losses: TTLCache[str, set[PoolMember]] = TTLCache(MAX_OWNER_COUNT, LOSS_MEMORY_SECONDS, get_time)
        self._get_member(LIGHT_PROCESS_INDEX)

    def select_member(self, owner: str, is_bulk: bool) -> PoolMember:
        """All bulk work of one owner goes to one process, so that its partials need not move."""
        if not is_bulk:
            return self._get_member(LIGHT_PROCESS_INDEX)
        if owner not in self._index_by_owner:
            loads = Counter(self._index_by_active_owner.values())
            loads.update({index: member.call_count for index, member in self._members.items()})
            self._index_by_owner[owner] = min(range(1, self._factory.process_count), key=loads.__getitem__)
        index = self._index_by_active_owner[owner] = self._index_by_owner[owner]
        return self._get_member(index)

    def remove_owner(self, owner: str) -> None:
        self._index_by_owner.pop(owner, None)
        self._index_by_active_owner.pop(owner, None)

    async def decode_partial(
        self,
        owner: str,
        member: PoolMember,
        content: Sequence[Buffer],
        source_id: int | None,
        expected_coverage: BitMap | None,
    ) -> RemotePartial:
        call = Decode(next(self._keys), source_id, expected_coverage)
        return await self._create_partial(owner, member, call, content, ())

    async def add_part(self, owner: str, partial: RemotePartial, content: Sequence[Buffer], is_last: bool) -> int:
        call = self._call_process(owner, partial.member, AddPart(partial.key, is_last), content, [partial])
        segment_count: int = (await self._shield_call(asyncio.create_task(call)))[0]
        return segment_count

    async def compute_partial(
        self,
        owner: str,
        function: Callable[..., PartialHandle],
        inputs: Sequence[RemotePartial],
        arguments: tuple[Any, ...],
    ) -> RemotePartial:
        """All `inputs` must be in one process."""
        call = Compute(next(self._keys), function, [item.key for item in inputs], arguments)
        return await self._create_partial(owner, inputs[0].member, call, (), inputs)

    async def read_partial(
        self, owner: str, function: Callable[..., Any], partial: RemotePartial, arguments: tuple[Any, ...]
    ) -> tuple[Any, list[Buffer]]:
        call = self._call_process(owner, partial.member, Read(partial.key, function, arguments), (), [partial])
        value, payload = await self._shield_call(asyncio.create_task(call))
        return value, [payload]

    async def _create_partial(
        self,
        owner: str,
        member: PoolMember,
        call: Decode | Compute,
        content: Sequence[Buffer],
        inputs: Sequence[RemotePartial],
    ) -> RemotePartial:
        async def create_handle() -> RemotePartial:
            (coverage, byte_count, entry_count), _ = await self._call_process(owner, member, call, content, inputs)
            handle = RemotePartial(coverage, byte_count, entry_count, member, call.key)
            weakref.finalize(handle, member.process.release_partial, call.key)
            return handle

        handle: RemotePartial = await self._shield_call(asyncio.create_task(create_handle()))
        return handle

    async def _shield_call(self, task: asyncio.Task[Any]) -> Any:
        """A call outlives its caller, so that its inputs are freed after it, and its result is freed at all."""
        self._calls.add(task)
        task.add_done_callback(self._calls.discard)
        return await asyncio.shield(task)

    async def _call_process(
        self, owner: str, member: PoolMember, call: Call, content: Sequence[Buffer], inputs: Sequence[RemotePartial]
    ) -> tuple[Any, Buffer]:
        """It holds `inputs` only to keep them allocated."""
        if not member.is_alive:
            raise PartialLostError(f"merge process {member.index} has ended")
        member.call_count += 1
        try:
            response, payload = await member.process.call(pickle.dumps(call), content)
        except ConnectionError:
            raise self._record_loss(owner, member) from None
        finally:
            member.call_count -= 1
        outcome: Outcome = pickle.loads(response)
        if outcome.error is not None:
            raise outcome.error
        return outcome.value, payload

    def _record_loss(self, owner: str, member: PoolMember) -> Exception:
        member.process.close()
        self.remove_owner(owner)  # It may have shared the process with the query that ended it.
        losses = self._losses[owner] = self._losses.get(owner, set()) | {member}
        if len(losses) < MAX_LOSS_COUNT:
            return PartialLostError(f"merge process {member.index} has ended")
        return OutputError(
            f"{len(losses)} merge processes ended while they processed the outputs, probably for lack of memory"
        )

    def _get_member(self, index: int) -> PoolMember:
        if (member := self._members.get(index)) is None or not member.is_alive:
            if member is not None:
                logger.error("merge process %d has ended; a new one repeats its work", index)
                member.process.close()
            self._members[index] = PoolMember(index, self._factory.start_process(index))
        return self._members[index]
