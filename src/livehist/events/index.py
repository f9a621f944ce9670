"""The basket index: where each basket of a TTree, or page of an RNTuple, is and which entries it holds."""

import bisect
import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
import zstandard

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange
from livehist.events.cache import LruCache
from livehist.events.schema import MAX_SCHEMA_COUNT, PAGE_CHECKSUM_SIZE, Branch, Schema
from livehist.model.codec import Buffer

# Raise it whenever a file gets other branches or types. A stored index of another version is rebuilt.
INTERPRETATION_VERSION = 2
FILE_ADDRESS_SPAN = 1 << 48  # Offsets from n times this on address `FileIndex.external_files[n - 1]`.
EMBEDDED_OFFSET = 1 << 62  # Offsets from here on address `FileIndex.embedded_baskets` instead of the file.

_INTEGER = np.dtype("<i8")
_CHECKSUM_BATCH_BYTES = 512 << 10

_schemas: LruCache[Schema] = LruCache(MAX_SCHEMA_COUNT)


class Blocks(NamedTuple):
    """Consecutive baskets or pages. Block i holds the entries, or page elements, [boundaries[i], boundaries[i + 1])."""

    ranges: list[ByteRange]
    boundaries: list[int]
    checksums: Sequence[int]  # Empty if the index has none.
    embedded_baskets: memoryview

    def verify_payloads(self, payloads: Sequence[Buffer]) -> None:
        for (offset, _), payload, checksum in zip(self.ranges, payloads, self.checksums, strict=False):
            if checksum and xxhash.xxh3_64_intdigest(payload) != checksum:
                raise ValueError(f"the block at offset {offset} differs from its checksum at registration")


def verify_page(block: memoryview) -> memoryview:
    """Return `block` without its checksum."""
    page, checksum = block[:-PAGE_CHECKSUM_SIZE], block[-PAGE_CHECKSUM_SIZE:]
    if xxhash.xxh3_64_intdigest(page) != int.from_bytes(checksum, "little"):
        raise ValueError("a page has an incorrect checksum")
    return page


class FileIndex(msgspec.Struct, frozen=True, array_like=True, tag=INTERPRETATION_VERSION):
    """The index of one tree. Decoding it neither parses the schema nor copies the tables.

    `block_table` has one row (offset, size, stop) per block; stream i has the rows [first_rows[i], first_rows[i + 1]).
    `cluster_offsets` has, per RNTuple offset stream, the number of list elements before each cluster.
    `checksums` has the XXH3-64 of each block, 0 for a block without one, or is empty. ROOT itself stores none for zstd
    and uncompressed baskets.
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
    checksums: memoryview = memoryview(b"")
    external_files: tuple[str, ...] = ()
    segment_checksums: memoryview = memoryview(b"")  # See `events.segments`. Empty if every branch is indexed.

    def get_schema(self) -> Schema:
        if (schema := _schemas.get(self.schema_key)) is None:
            schema = Schema(msgspec.msgpack.decode(zstandard.decompress(self.compressed_branches), type=list[Branch]))
            _schemas.put(self.schema_key, schema)
        return schema

    def find_blocks(self, stream_id: int, start: int, stop: int) -> Blocks:
        """Return the blocks that overlap [start, stop). Raise `ValueError` if they do not cover it."""
        if start == stop:
            return Blocks([], [start], (), self.embedded_baskets)
        first_row, stop_row = self.first_rows.cast("q")[stream_id : stream_id + 2]
        table = self.block_table.cast("q")
        stops = table[2::3]
        first = bisect.bisect_right(stops, start, first_row, stop_row)
        end = bisect.bisect_left(stops, stop, first, stop_row) + 1
        if end > stop_row:
            entry_count = stops[stop_row - 1] if first_row < stop_row else 0
            raise ValueError(f"it has {entry_count} entries, expected at least {stop}")
        rows = table[3 * first : 3 * end].tolist()
        boundaries = [stops[first - 1] if first > first_row else 0, *rows[2::3]]
        ranges = list(zip(rows[::3], rows[1::3], strict=True))
        return Blocks(ranges, boundaries, self.checksums.cast("Q")[first:end], self.embedded_baskets)

    def add_checksums(self, read_ranges: Callable[[Sequence[ByteRange]], list[Buffer]]) -> "FileIndex":
        """Return a copy with `checksums`. This reads every block, in file order, with one call for neighbours."""
        rows = np.frombuffer(self.block_table, _INTEGER).reshape(-1, 3)
        order = np.argsort(rows[:, 0])[: np.count_nonzero(rows[:, 0] < EMBEDDED_OFFSET)]
        batch_numbers = rows[order, 0] // _CHECKSUM_BATCH_BYTES
        checksums = np.zeros(len(rows), "<u8")
        for batch in np.split(order, np.flatnonzero(np.diff(batch_numbers)) + 1):
            try:
                checksums[batch] = list(map(xxhash.xxh3_64_intdigest, read_ranges(rows[batch, :2].tolist())))
            except ReadError:
                if (rows[batch, 0] < FILE_ADDRESS_SPAN).all():  # An absent external file affects only its branches.
                    raise
        return msgspec.structs.replace(self, checksums=memoryview(checksums.tobytes()))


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
        self._external_files: dict[str, int] = {}

    def add_stream(self, rows: Iterable[tuple[int, int, int]]) -> int:
        """Add the (offset, size, stop) of consecutive blocks, and return their stream's ID."""
        self._rows += rows
        self._first_rows.append(len(self._rows))
        return len(self._first_rows) - 2

    def add_external_file(self, name: str) -> int:
        """Return the offset that addresses the first byte of another file with baskets."""
        return self._external_files.setdefault(name, (len(self._external_files) + 1) * FILE_ADDRESS_SPAN)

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
            external_files=tuple(self._external_files),
        )
