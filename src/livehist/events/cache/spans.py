"""Decoded baskets, pages and row groups that span several chunks. Decoding them per chunk would be quadratic."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

from livehist.events.index.block_ranges import BlockRange

T = TypeVar("T")


class SharedSpans:
    """The latest span [start, stop) of each stream ID or branch name of one file.

    It has no size limit: a chunk needs these spans in memory anyway. Their values must not reach user code uncopied.
    """

    def __init__(self) -> None:
        self._spans: dict[int | str, tuple[int, int, Any]] = {}

    def has_span(self, key: int | str, start: int, stop: int) -> bool:
        return key in self._spans and self._spans[key][:2] == (start, stop)

    def omit_decoded(self, block_ranges: list[BlockRange]) -> list[BlockRange]:
        return [item for item in block_ranges if not self.has_span(item.stream.id, item.start, item.stop)]

    def load_span(self, key: int | str, start: int, stop: int, decode: Callable[[], T]) -> T:
        if not self.has_span(key, start, stop):
            self._spans.pop(key, None)  # Its memory is free before the next span is decoded.
            self._spans[key] = start, stop, decode()
        return cast(T, self._spans[key][2])
