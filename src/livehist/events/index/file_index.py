"""The basket index: where each basket of a TTree, or page of an RNTuple, is and which entries it holds."""

import bisect
import functools
import itertools
import re
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
import zstandard
from numpy.typing import NDArray

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange, ReadRanges
from livehist.events.cache.lru_cache import LruCache
from livehist.events.index.block_ranges import BlockRange, is_shared
from livehist.events.index.schema import MAX_SCHEMA_COUNT, PAGE_CHECKSUM_SIZE, Branch, Layout, Schema, Stream
from livehist.model.codec import Buffer

# Raise it whenever a file gets other branches or types. A stored index of another version is rebuilt.
INTERPRETATION_VERSION = 3
# A stored index of an earlier revision is rebuilt only if it `has_revised_types`, so most files are not read again.
TYPE_REVISION = 1
FILE_ADDRESS_SPAN = 1 << 48  # Offsets from n times this on address `FileIndex.external_files[n - 1]`.
EMBEDDED_OFFSET = 1 << 62  # Offsets from here on address `FileIndex.embedded_baskets` instead of the file.
CHECKSUM_BATCH_BYTES = 1 << 20

_SURROGATE = re.compile("[\udc80-\udcff]")
_INTEGER = np.dtype("<i8")

_schemas: LruCache[Schema] = LruCache(MAX_SCHEMA_COUNT)


def verify_page(block: memoryview) -> memoryview:
    """Return `block` without its checksum."""
    page, checksum = block[:-PAGE_CHECKSUM_SIZE], block[-PAGE_CHECKSUM_SIZE:]
    if xxhash.xxh3_64_intdigest(page) != int.from_bytes(checksum, "little"):
        raise ValueError("a page has an incorrect checksum")
    return page


def extract_pages(stream: Stream, blocks: Iterable[Buffer]) -> list[memoryview]:
    return [verify_page(memoryview(block)) if stream.has_checksums else memoryview(block) for block in blocks]


class EntryOrder(msgspec.Struct, frozen=True, array_like=True):
    """What ROOT consults when it joins a tree and its friend.

    `index_expressions` are the major and minor name of a `TTreeIndex`. `is_reshuffled` is the bit `kEntriesReshuffled`.
    """

    index_expressions: tuple[str, ...] = ()
    is_reshuffled: bool = False


class IndexTables(NamedTuple):
    """Flat views of `block_table`, `first_rows` and `checksums`."""

    rows: NDArray[np.int64]
    first_rows: NDArray[np.int64]
    checksums: NDArray[np.int64]


class FileIndex(msgspec.Struct, frozen=True, array_like=True, dict=True, tag=INTERPRETATION_VERSION):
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
    extent_checksums: memoryview = memoryview(b"")  # See `events.index.extents`. Empty if every branch is indexed.
    metadata_stream: Stream | None = None  # The blocks that a library reads to open the file, as entries 0, 1, ...
    is_lzma: bool = False
    entry_order: EntryOrder | None = None  # None in an older stored index; see `FileCache.upgrade_index`.
    untyped_names: tuple[str, ...] = ()  # The columns of a derived file whose values did not determine a type.
    type_revision: int = 0
    # The fields of NanoEvents that a derived file omits, each with another column and whether it is that one's copy.
    omitted_columns: dict[str, tuple[str, bool]] = {}
    title: str | None = None  # Of the tree. None in an older stored index, whose branches have no titles either.

    def __post_init__(self) -> None:
        if self.type_revision < TYPE_REVISION and self.get_schema().has_revised_types:
            raise ValueError(f"the index has type_revision {self.type_revision}, expected {TYPE_REVISION}")

    @property
    def is_parquet(self) -> bool:
        return self.metadata_stream is not None

    @functools.cached_property
    def tables(self) -> IndexTables:
        tables = self.block_table, self.first_rows, self.checksums
        return IndexTables(*(np.frombuffer(table.toreadonly(), _INTEGER) for table in tables))

    @functools.cached_property
    def _stream_sizes(self) -> list[int]:
        ends = np.append(0, self.tables.rows[1::3].cumsum())
        return np.diff(ends[self.tables.first_rows]).tolist()  # type: ignore[no-any-return]

    def get_schema(self) -> Schema:
        if (schema := _schemas.get(self.schema_key)) is None:
            schema = Schema(msgspec.msgpack.decode(zstandard.decompress(self.compressed_branches), type=list[Branch]))
            _schemas.put(self.schema_key, schema)
        return schema

    def find_cluster_span(self, start: int, stop: int) -> tuple[int, int]:
        """Return the entry range of the clusters that overlap [start, stop)."""
        boundaries = self.cluster_boundaries
        end = bisect.bisect_left(boundaries, stop, hi=len(boundaries) - 1)
        return boundaries[bisect.bisect_right(boundaries, start) - 1], boundaries[end]

    def list_block_stops(self, stream: Stream) -> NDArray[np.int64]:
        first_row, stop_row = self.first_rows.cast("q")[stream.id : stream.id + 2]
        return self.tables.rows[2::3][first_row:stop_row]

    def estimate_entry_bytes(self, branch: Branch) -> float:
        """Return the mean compressed size of an entry's values. The boundaries of calls depend on it."""
        streams = branch.library_streams or filter(None, [branch.values or branch.offsets])
        return sum([self._stream_sizes[stream.id] for stream in streams]) / max(1, self.cluster_boundaries[-1])

    def find_metadata_ranges(self) -> list[BlockRange]:
        if (stream := self.metadata_stream) is None:
            return []
        return self.find_block_ranges(stream, 0, len(self.list_block_stops(stream)))

    def find_block_ranges(self, stream: Stream, start: int, stop: int) -> list[BlockRange]:
        """Return the blocks that overlap [start, stop). Raise `ValueError` if they do not cover it.

        A block that is shared with neighbouring ranges is a block range of its own, so it is equal for all of them.
        """
        if start == stop:
            return []
        first_row, stop_row = self.first_rows.cast("q")[stream.id : stream.id + 2]
        stops = self.block_table.cast("q")[2::3]
        first = bisect.bisect_right(stops, start, first_row, stop_row)
        end = bisect.bisect_left(stops, stop, first, stop_row) + 1
        if end > stop_row:
            entry_count = stops[stop_row - 1] if first_row < stop_row else 0
            raise ValueError(f"it has {entry_count} entries, expected at least {stop}")

        starts = {first: stops[first - 1] if first > first_row else 0}  # By the first row of each block range.
        if end - first > 1:
            if is_shared(starts[first], stops[first], start, stop):
                starts[first + 1] = stops[first]
            if is_shared(stops[end - 2], stops[end - 1], start, stop):
                starts[end - 1] = stops[end - 2]
        rows, checksums = self.block_table, self.checksums
        return [
            BlockRange(
                stream, starts[row], bytes(rows[24 * row : 24 * end_row]), bytes(checksums[8 * row : 8 * end_row])
            )
            for row, end_row in itertools.pairwise([*starts, end])
        ]

    def sample_blocks(self, count: int) -> list[ByteRange]:
        """Return up to `count` blocks of the tree's own file, spread evenly over the bytes of all streams."""
        rows = self.tables.rows.reshape(-1, 3)
        ends = np.where(rows[:, 0] < FILE_ADDRESS_SPAN, rows[:, 1].clip(0), 0).cumsum()
        if not ends.any():
            return []
        samples = sorted(set(ends.searchsorted((np.arange(count) + 0.5) * (ends[-1] / count))))
        return [(offset, size) for offset, size, _ in rows[samples].tolist()]

    def add_checksums(self, read_ranges: ReadRanges) -> "FileIndex":
        """Return a copy with `checksums`. It reads the blocks in file order, those within one aligned MiB together."""
        offsets, sizes, _ = self.tables.rows.reshape(-1, 3).T
        order = np.argsort(offsets)[: np.count_nonzero(offsets < EMBEDDED_OFFSET)]
        starts, stops = offsets[order], offsets[order] + sizes[order]
        numbers = starts // CHECKSUM_BATCH_BYTES
        is_alone = (stops <= starts) | (numbers != (stops - 1) // CHECKSUM_BATCH_BYTES)
        firsts = np.flatnonzero((np.diff(numbers, prepend=-2) != 0) | is_alone | np.roll(is_alone, 1))
        bases, lengths = starts[firsts], np.diff(firsts, append=len(order))
        slices = map(slice, *((item - bases.repeat(lengths)).tolist() for item in (starts, stops)))
        values: list[int] = []
        for base, stop, count in zip(
            *(x.tolist() for x in (bases, np.maximum.reduceat(stops, firsts), lengths)), strict=True
        ):
            batch = list(itertools.islice(slices, count))
            try:
                values += map(
                    xxhash.xxh3_64_intdigest, map(memoryview(*read_ranges([(base, stop - base)])).__getitem__, batch)
                )
            except ReadError:
                if base < FILE_ADDRESS_SPAN:  # An absent external file affects only its branches.
                    raise
                values += [0] * count
        checksums = np.zeros(len(offsets), "<u8")
        checksums[order] = np.array(values, "<u8")
        return msgspec.structs.replace(self, checksums=memoryview(checksums.tobytes()))


def _encode_integers(values: Iterable[int]) -> memoryview:
    return memoryview(np.fromiter(values, _INTEGER).tobytes())


def _decode_latin1(text: str) -> str:
    """uproot represents the bytes of a name that is not UTF-8 by surrogates, which cannot be stored."""
    return text.encode(errors="surrogateescape").decode("latin-1") if _SURROGATE.search(text) else text


def _decode_names(branch: Branch) -> Branch:
    path, refusal = _decode_latin1(branch.path), _decode_latin1(branch.refusal)
    if path != branch.path and branch.layout is Layout.UNINDEXED:
        refusal = refusal or "has a name that is not UTF-8, and a type that only uproot reads"
    return msgspec.structs.replace(
        branch,
        name=_decode_latin1(branch.name),
        path=path,
        counter=branch.counter and _decode_latin1(branch.counter),
        members=tuple((_decode_latin1(field), _decode_latin1(name)) for field, name in branch.members),
        refusal=refusal,
        title=_decode_latin1(branch.title),
    )


class IndexBuilder:
    def __init__(self) -> None:
        self.branches: list[Branch] = []
        self.cluster_boundaries = [0]
        self.cluster_offsets: dict[int, list[int]] = {}
        self.metadata_stream: Stream | None = None
        self.entry_order = EntryOrder()
        self.title = ""
        self._tables: list[memoryview] = []
        self._first_rows = [0]
        self._embedded_baskets = bytearray()
        self._external_files: dict[str, int] = {}

    def add_stream(self, rows: Iterable[tuple[int, int, int]]) -> int:
        """Add the (offset, size, stop) of consecutive blocks, and return their stream's ID."""
        table = _encode_integers(itertools.chain.from_iterable(rows))
        return self.add_streams(table, [len(table) // (3 * _INTEGER.itemsize)])

    def add_streams(self, table: memoryview, row_counts: Iterable[int]) -> int:
        """Add a part of `FileIndex.block_table` with the rows of several streams, and return the ID of the first."""
        first_id = len(self._first_rows) - 1
        self._first_rows[-1:] = itertools.accumulate(row_counts, initial=self._first_rows[-1])
        self._tables.append(table)
        return first_id

    def add_external_file(self, name: str) -> int:
        """Return the offset that addresses the first byte of another file with baskets."""
        return self._external_files.setdefault(name, (len(self._external_files) + 1) * FILE_ADDRESS_SPAN)

    def embed_basket(self, content: bytes) -> int:
        """Copy a basket that has no record of its own in the file, and return its offset."""
        self._embedded_baskets += content
        return EMBEDDED_OFFSET + len(self._embedded_baskets) - len(content)

    def build_index(self, fingerprint: bytes, tree: str) -> FileIndex:
        try:
            encoded_branches = msgspec.msgpack.encode(self.branches)
        except UnicodeEncodeError:
            encoded_branches = msgspec.msgpack.encode(list(map(_decode_names, self.branches)))
        return FileIndex(
            fingerprint=fingerprint,
            tree=tree,
            cluster_boundaries=tuple(self.cluster_boundaries),
            schema_key=xxhash.xxh3_128_digest(encoded_branches),
            compressed_branches=memoryview(zstandard.compress(encoded_branches)),
            first_rows=_encode_integers(self._first_rows),
            block_table=memoryview(b"".join(self._tables)),
            embedded_baskets=memoryview(self._embedded_baskets),
            cluster_offsets=self.cluster_offsets,
            external_files=tuple(self._external_files),
            metadata_stream=self.metadata_stream,
            entry_order=self.entry_order,
            type_revision=TYPE_REVISION,
            title=_decode_latin1(self.title),
        )


def build_empty_index(cluster_boundaries: tuple[int, ...], fingerprint: bytes = b"") -> FileIndex:
    """Return the substitute for a derived file's lost or outdated index. Executors ignore it, and build their own."""
    return msgspec.structs.replace(
        IndexBuilder().build_index(fingerprint, tree=""), cluster_boundaries=cluster_boundaries
    )
