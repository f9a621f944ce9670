"""Reads the parts of a combination ahead of its executor, which asks for one at a time. Many are at other sites."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable

from livehist.catalog.derived import SMALL_PART_BYTES
from livehist.errors import LivehistError
from livehist.executor.protocol import ReadRemote, RunSpec
from livehist.model.codec import Buffer

READ_AHEAD_PART_COUNT = 12

ReadFriend = Callable[[RunSpec, ReadRemote], Awaitable[list[Buffer]]]


class PartReads:
    """Serves the reads of the friends of one run. Only those of a combination are prefetched."""

    def __init__(self, spec: RunSpec, read_friend: ReadFriend) -> None:
        self._spec = spec
        self._read_friend = read_friend
        self._parts = spec.job.combination[1] if spec.job.combination else ()
        self._prefetched_indexes: set[int] = set()
        self._prefetches: list[tuple[ReadRemote, asyncio.Task[list[Buffer] | None]]] = []

    async def serve_read(self, request: ReadRemote) -> list[Buffer]:
        index = request.friend_index or 0
        if 0 <= index < len(self._parts) and self._parts[index].file.entry_count:  # Templates are read first.
            is_first = not self._prefetched_indexes
            self._start_prefetches(range(min(index + READ_AHEAD_PART_COUNT, len(self._parts))))
            if is_first:  # The first part of each set of replicas, so that all connections are opened at once.
                items = reversed(list(enumerate(self._parts)))
                self._start_prefetches({part.file.replicas: index for index, part in items}.values())
        for position, (prefetched_request, task) in enumerate(self._prefetches):
            if prefetched_request == request:
                del self._prefetches[position]
                if (buffers := await task) is not None:
                    return buffers
                break
        return await self._read_friend(self._spec, request)

    def _start_prefetches(self, indexes: Iterable[int]) -> None:
        for index in sorted(set(indexes) - self._prefetched_indexes):
            self._prefetched_indexes.add(index)
            if (file := self._parts[index].file).entry_count and file.size < SMALL_PART_BYTES:
                for request in (ReadRemote(0, [(0, file.size)], friend_index=index), ReadRemote(0, friend_index=index)):
                    self._prefetches.append((request, asyncio.create_task(self._prefetch(request))))

    async def _prefetch(self, request: ReadRemote) -> list[Buffer] | None:
        """After a failure, the executor's own request is tried, and reports the error."""
        with contextlib.suppress(LivehistError, OSError):
            return await self._read_friend(self._spec, request)
        return None
