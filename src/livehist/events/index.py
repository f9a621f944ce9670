"""The basket index: where each basket of a TTree, or page of an RNTuple, is and which entries it holds."""

import bisect
import itertools
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
import zstandard

from livehist.events.schema import Branch, Schema

EMBEDDED_OFFSET = 1 << 62  # Offsets from here on address `FileIndex.embedded_baskets` instead of the file.

_INTEGER = np.dtype("<i8")


class Block(NamedTuple):
    """A basket or page of `size` bytes at `offset`. It holds the entries, or page elements, [start, stop)."""

    offset: int
    size: int
    start: int
    stop: int


class FileIndex(msgspec.Struct, frozen=True, array_like=True):
    """The index of one tree. Decoding it neither parses the schema nor copies the tables.

    `block_table` has one row (offset, size, stop) per block; stream i has the rows [first_rows[i], first_rows[i + 1]).
    `cluster_offsets` has, per RNTuple offset stream, the number of list elements before each cluster.
    """

    fingerprint: bytes
    tree: str
    cluster_boundaries: tuple[int, ...]
    schema_key: bytes
    compressed_branches: memoryview
    first_rows: memoryview
    block_table: memoryview
    embedded_baskets: memoryview
    cluster_offsets: dict[int, list[int]]

    def decode_schema(self) -> Schema:
        return Schema(msgspec.msgpack.decode(zstandard.decompress(self.compressed_branches), type=list[Branch]))

    def find_blocks(self, stream_id: int, start: int, stop: int) -> list[Block]:
        """Return the blocks that overlap [start, stop). Raise `ValueError` if they do not cover it."""
        if start == stop:
            return []
        first_row, stop_row = self.first_rows.cast("q")[stream_id : stream_id + 2]
        table = self.block_table.cast("q")[3 * first_row : 3 * stop_row]
        stops = table[2::3]
        first, last = bisect.bisect_right(stops, start), bisect.bisect_left(stops, stop)
        if last == len(stops):
            raise ValueError(f"it has {stops[-1] if stops else 0} entries, expected at least {stop}")
        return [
            Block(table[3 * row], table[3 * row + 1], stops[row - 1] if row else 0, stops[row])
            for row in range(first, last + 1)
        ]


def _encode_integers(values: Iterable[int]) -> memoryview:
    return memoryview(np.fromiter(values, _INTEGER).tobytes())


class IndexBuilder:
    def __init__(self) -> None:
        self.branches: list[Branch] = []
        self.cluster_boundaries = [0]
        self.cluster_offsets: dict[int, list[int]] = {}
        self._rows: list[tuple[int, int, int]] = []
        self._first_rows = [0]
        self._embedded_baskets = bytearray()

    def add_stream(self, rows: Iterable[tuple[int, int, int]]) -> int:
        """Add the (offset, size, stop) of consecutive blocks, and return their stream's ID."""
        self._rows += rows
        self._first_rows.append(len(self._rows))
        return len(self._first_rows) - 2

    def embed_basket(self, content: bytes) -> int:
        """Copy a basket that has no record of its own in the file, and return its offset."""
        self._embedded_baskets += content
        return EMBEDDED_OFFSET + len(self._embedded_baskets) - len(content)

    def build_index(self, fingerprint: bytes, tree: str) -> FileIndex:
        encoded_branches = msgspec.msgpack.encode(self.branches)
        return FileIndex(
            fingerprint=fingerprint,
            tree=tree,
            cluster_boundaries=tuple(self.cluster_boundaries),
            schema_key=xxhash.xxh3_128_digest(encoded_branches),
            compressed_branches=memoryview(zstandard.compress(encoded_branches)),
            first_rows=_encode_integers(self._first_rows),
            block_table=_encode_integers(itertools.chain.from_iterable(self._rows)),
            embedded_baskets=memoryview(self._embedded_baskets),
            cluster_offsets=self.cluster_offsets,
        )
