"""What each file format provides, and the file object through which its library reads a `Source`."""

import contextlib
import io
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING, Protocol, runtime_checkable

from livehist.errors import ReadError
from livehist.events.backends.interface import ReadRanges
from livehist.events.decoding.basket_keys import SerializedEntries
from livehist.events.index.file_index import IndexBuilder
from livehist.model.codec import Buffer

if TYPE_CHECKING:  # Daemons import this module.
    import awkward as ak

# Takes a start and a stop, relative to the decoded clusters. Returns a packed layout.
CopyEntries = Callable[[int, int], "ak.contents.Content"]


class UnsupportedTypeError(Exception):
    """A branch's bytes are intact, but the library cannot deserialize its type."""


@contextlib.contextmanager
def translate_type_errors(library_name: str) -> Iterator[None]:
    """Libraries raise exceptions of many classes for types that they do not support."""
    try:
        yield
    except (ReadError, MemoryError, UnsupportedTypeError):
        raise
    except Exception as error:
        raise UnsupportedTypeError(f"{library_name} raised {type(error).__name__}") from error


class ParsedTree(Protocol):
    """The metadata of a TTree, RNTuple or Parquet table."""

    def fill_index(self, builder: IndexBuilder) -> None: ...


@runtime_checkable
class BoundarySampler(Protocol):
    def sample_boundaries(self) -> list[int]:
        """Return the cluster boundaries if a small part of the metadata determines them, and otherwise none."""


class ColumnReader(ParsedTree, Protocol):
    """A format with branches of `Layout.UNINDEXED`."""

    def read_clusters(self, path: str, start: int, stop: int) -> CopyEntries:
        """Decode a branch between the cluster boundaries `start` and `stop`."""


class ObjectDeserializer(ParsedTree, Protocol):
    """A format with branches of `Layout.BASKET_OBJECTS`."""

    def deserialize_entries(self, path: str, parts: Sequence[SerializedEntries]) -> "ak.Array": ...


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
        self._position = int(offset) + (0, self._position, self.size)[whence]  # SEEK_SET, SEEK_CUR, SEEK_END
        return self._position

    def read(self, size: int = -1) -> bytes:
        return bytes(self.read_buffer(int(size)))

    def read_buffer(self, size: int) -> Buffer:
        """Read without a copy. pyarrow prefers this method to `read`."""
        if not 0 <= size <= self.size - self._position:
            size = max(self.size - self._position, 0)
        content = self.read_ranges([(self._position, size)])[0] if size else b""
        self._position += size
        return content
