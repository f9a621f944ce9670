"""What each file format provides, and the file object through which its library reads a `Source`."""

import io
from collections.abc import Callable, Sequence
from typing import Protocol

import awkward as ak

from livehist.events.backends.interface import ByteRange
from livehist.events.index import IndexBuilder
from livehist.model.codec import Buffer

ReadRanges = Callable[[Sequence[ByteRange]], list[Buffer]]


class UnsupportedTypeError(Exception):
    """A branch's bytes are intact, but the library cannot deserialize its type."""


class ParsedTree(Protocol):
    """The metadata of a TTree, RNTuple or Parquet table."""

    def fill_index(self, builder: IndexBuilder) -> None: ...

    def read_branch(self, path: str, start: int, stop: int) -> ak.Array: ...


class SourceFile(io.RawIOBase):
    """A read-only file object. Assigning `read_ranges` lets parsed metadata outlive the source it was read from."""

    def __init__(self, read_ranges: ReadRanges, size: int, name: str) -> None:
        self.read_ranges = read_ranges
        self.size = size
        self.name = name
        self._position = 0

    def __repr__(self) -> str:
        return self.name

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = int(offset) + {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self.size}[whence]
        return self._position

    def read(self, size: int = -1) -> bytes:
        remaining = max(self.size - self._position, 0)
        size = remaining if size < 0 else min(int(size), remaining)
        content = bytes(self.read_ranges([(self._position, size)])[0]) if size else b""
        self._position += size
        return content
