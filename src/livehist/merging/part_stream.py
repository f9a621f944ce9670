"""The parts of a large partial, which are used while later ones are still being computed or received."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, Self, TypeVar

from livehist.tasks import map_bounded

T = TypeVar("T")


class PartStream(Generic[T]):
    """A fixed number of parts, which are set in any order. After `fail`, waiting for a missing one raises `error`."""

    def __init__(self, count: int, first_parts: Sequence[T] = ()) -> None:
        self.count = count
        self.error: Exception | None = None
        self._parts = dict(enumerate(first_parts))
        self._changed = asyncio.Event()
        self._producer: asyncio.Task[None] | None = None

    @classmethod
    def start_producer(cls, count: int, produce_part: Callable[[int], Awaitable[T]], max_concurrency: int) -> Self:
        """Return a stream whose parts a background task produces in order. Its exception fails the stream."""
        stream = cls(count)

        async def set_part(index: int) -> None:
            stream.set_part(index, await produce_part(index))

        async def produce_parts() -> None:
            try:
                await map_bounded(set_part, range(count), max_concurrency)
            except Exception as error:
                stream.fail(error)

        stream._producer = asyncio.create_task(produce_parts())
        return stream

    @property
    def available_count(self) -> int:
        return len(self._parts)

    @property
    def is_complete(self) -> bool:
        return len(self._parts) == self.count

    def set_part(self, index: int, part: T) -> None:
        self._parts.setdefault(index, part)
        self._wake_waiters()

    def fail(self, error: Exception) -> None:
        """It has no effect on a stream that is complete or has failed."""
        if self.error is None and not self.is_complete:
            self.error = error
            self._wake_waiters()
            if self._producer is not None:
                self._producer.cancel()

    def find_part(self, index: int) -> T | None:
        return self._parts.get(index)

    async def get_part(self, index: int) -> T:
        while index not in self._parts:
            if self.error is not None:
                raise self.error
            await self._changed.wait()
        return self._parts[index]

    async def list_parts(self) -> list[T]:
        return [await self.get_part(index) for index in range(self.count)]

    def _wake_waiters(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
