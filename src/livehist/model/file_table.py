"""A manifest as columns. A plan is computed from them, and decodes only the records of the chunks that it builds.

The stored form is also the form in memory, so loading a manifest creates no object per file.
"""

import hashlib
import itertools
import zlib
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Self

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from livehist.model.entries import NO_ENTRIES, SharedFiles, count_selected_events, find_shared_files
from livehist.model.files import FileRecord
from livehist.model.partitions import PartitionTypes, infer_partition_types

MANIFEST_FORMAT_VERSION = 3
UNCOMPRESSED_FORMAT_VERSION = 2  # A small manifest keeps it, and so its bytes.
MIN_COMPRESSED_FILE_COUNT = 100_000
DICTIONARY_BYTES = 2048
DICTIONARY_SAMPLE_COUNT = 2000
MAX_SAMPLE_BYTES = 1000
MAX_BATCH_LENGTH = 2000  # Of the records in one call of zstandard.
HAS_ENTRIES, HAS_NO_ENTRIES, HAS_FRIENDS = 1, 2, 4  # The bits of `flags`. See `FileRecord.entries` and `NO_ENTRIES`.
_COLUMNS = np.dtype([("name_hash", "<u8"), ("entry_count", "<i8"), ("fingerprint_hash", "<u4"), ("flags", "u1")])
_RECORD_DECODER = msgspec.msgpack.Decoder(FileRecord)
_LIST_DECODER = msgspec.msgpack.Decoder(list[FileRecord])


class StoredManifest(msgspec.Struct, kw_only=True, omit_defaults=True):
    """`columns` has one row of `_COLUMNS` per file. Offsets have one more item, and ascend from 0.

    `record_offsets` delimit each encoded `FileRecord` in `records`. `replica_offsets` delimit each file's part of
    `replica_ids`, which index `replicas`. `event_count` counts only selected entries.
    With a `dictionary`, each record is a zstd frame, and `uncompressed_bytes` is the size of all before that.
    """

    format_version: int
    columns: memoryview
    record_offsets: memoryview
    records: memoryview
    replica_offsets: memoryview
    replica_ids: memoryview
    replicas: list[str]
    event_count: int
    partition_types: PartitionTypes
    has_credentials: bool
    dictionary: bytes = b""
    uncompressed_bytes: int = 0


class FileTable:
    """Immutable. The files of a manifest are sorted by logical name."""

    def __init__(self, stored: StoredManifest) -> None:
        self.stored = stored
        columns = np.frombuffer(stored.columns, _COLUMNS)
        self.name_hashes, self.entry_counts, self.fingerprint_hashes, self.flags = map(
            columns.__getitem__, _COLUMNS.names or ()
        )
        self._replica_offsets = np.frombuffer(stored.replica_offsets, "<u4")
        self._replica_ids = np.frombuffer(stored.replica_ids, "<u4")
        self._record_offsets = stored.record_offsets.cast("q")

    @classmethod
    def from_files(cls, files: Iterable[FileRecord]) -> Self:
        return cls.from_ordered_files(sorted(files, key=lambda file: file.name))

    @classmethod
    def from_ordered_files(cls, files: Sequence[FileRecord]) -> Self:
        records, record_offsets, encode_into = bytearray(), [0], msgspec.msgpack.Encoder().encode_into
        for file in files:
            encode_into(file, records, -1)
            record_offsets.append(len(records))
        ids: dict[str, int] = {}
        replica_ids = [ids.setdefault(replica, len(ids)) for file in files for replica in file.replicas]
        replica_offsets = itertools.accumulate((len(file.replicas) for file in files), initial=0)
        stored = StoredManifest(
            format_version=UNCOMPRESSED_FORMAT_VERSION,
            columns=_to_buffer(map(_build_row, files), _COLUMNS),
            record_offsets=_to_buffer(record_offsets, "<i8"),
            records=memoryview(records),
            replica_offsets=_to_buffer(replica_offsets, "<u4"),
            replica_ids=_to_buffer(replica_ids, "<u4"),
            replicas=list(ids),
            event_count=sum(map(count_selected_events, files)),
            partition_types=infer_partition_types(files),
            has_credentials=any(file.remove_credentials() is not file for file in files),
        )
        return cls(stored)

    def __len__(self) -> int:
        return len(self.flags)

    def __iter__(self) -> Iterator[FileRecord]:
        return self.iter_files(range(len(self)))

    def __reduce__(self) -> tuple[Any, ...]:
        return FileTable.from_ordered_files, (list(self),)

    @property
    def record_byte_count(self) -> int:
        return self.stored.uncompressed_bytes or len(self.stored.records)

    def read_records(self, indexes: Sequence[int]) -> list[memoryview]:
        """Return the encoded `FileRecord`s. One call decompresses all, since each releases the GIL."""
        records, offsets = self.stored.records, self._record_offsets
        items = [records[offsets[index] : offsets[index + 1]] for index in indexes]
        if not (items and self.stored.dictionary):
            return items
        decompressor = zstandard.ZstdDecompressor(zstandard.ZstdCompressionDict(self.stored.dictionary))
        return _list_segments(decompressor.multi_decompress_to_buffer([*items]))

    def iter_files(self, indexes: Sequence[int]) -> Iterator[FileRecord]:
        for start in range(0, len(indexes), MAX_BATCH_LENGTH):
            yield from map(_RECORD_DECODER.decode, self.read_records(indexes[start : start + MAX_BATCH_LENGTH]))

    def select_replicas(self, indexes: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.uint32]]:
        """Return how many replicas each of the files `indexes` has, and all their indexes in `stored.replicas`."""
        starts = self._replica_offsets[indexes].astype(np.int64)
        counts = self._replica_offsets[indexes + 1] - starts
        return counts, self._replica_ids[(starts - counts.cumsum() + counts).repeat(counts) + np.arange(counts.sum())]

    def encode(self) -> bytes:
        is_compressed = len(self) >= MIN_COMPRESSED_FILE_COUNT and not self.stored.dictionary
        return msgspec.msgpack.encode(self._compress_records() if is_compressed else self.stored)

    def _compress_records(self) -> StoredManifest:
        """A plan visits its files in shuffled order, so each record has its own frame."""
        indexes, records, lengths = range(len(self)), bytearray(), [0]
        samples = self.read_records(indexes[:: max(1, len(self) // DICTIONARY_SAMPLE_COUNT)])
        dictionary = zstandard.train_dictionary(
            DICTIONARY_BYTES, [bytes(sample[:MAX_SAMPLE_BYTES]) for sample in samples], k=200, d=8, level=1
        )
        dictionary.precompute_compress(level=1)
        compressor = zstandard.ZstdCompressor(dict_data=dictionary, write_dict_id=False)
        for start in indexes[::MAX_BATCH_LENGTH]:
            batch = self.read_records(indexes[start : start + MAX_BATCH_LENGTH])
            frames = _list_segments(compressor.multi_compress_to_buffer([*batch]))
            records += b"".join(frames)
            lengths += map(len, frames)
        return msgspec.structs.replace(
            self.stored,
            format_version=MANIFEST_FORMAT_VERSION,
            record_offsets=_to_buffer(itertools.accumulate(lengths), "<i8"),
            records=memoryview(records),
            dictionary=dictionary.as_bytes(),
            uncompressed_bytes=len(self.stored.records),
        )


def _list_segments(segments: Any) -> list[memoryview]:
    return [memoryview(segments[index]) for index in range(len(segments))]


def join_records(records: list[memoryview]) -> bytes:
    """Return the encoded list of the encoded `records`."""
    return msgspec.msgpack.encode(list(map(msgspec.Raw, records)))


def decode_records(content: bytes) -> list[FileRecord]:
    return _LIST_DECODER.decode(content)


def hash_name(name: str) -> int:
    """Stored coverage depends on this function."""
    return int.from_bytes(hashlib.blake2s(name.encode(), digest_size=8).digest())


def _build_row(file: FileRecord) -> tuple[int, int, int, int]:
    flags = (HAS_NO_ENTRIES if file.entries == NO_ENTRIES else HAS_ENTRIES) if file.entries else 0
    flags |= HAS_FRIENDS if file.friends else 0
    return hash_name(file.name), file.entry_count, zlib.crc32(file.fingerprint), flags


def _to_buffer(items: Iterable[Any], dtype: Any) -> memoryview:
    return memoryview(np.fromiter(items, dtype).tobytes())


def find_shared_table_files(tables: dict[str, FileTable]) -> SharedFiles:
    """Like `find_shared_files`. Only files with a hash that occurs in several tables are decoded."""
    if len(tables) < 2:
        return frozenset()
    is_shared = _find_shared_keys([table.name_hashes for table in tables.values()])
    is_shared |= _find_shared_keys([table.fingerprint_hashes for table in tables.values()])
    masks = np.split(is_shared, np.cumsum(list(map(len, tables.values())))[:-1])
    return find_shared_files(
        {
            name: list(table.iter_files(np.flatnonzero(mask).tolist()))
            for (name, table), mask in zip(tables.items(), masks, strict=True)
        }
    )


def _find_shared_keys(columns: list[NDArray[Any]]) -> NDArray[np.bool_]:
    """Return, for each item of the concatenated `columns`, whether it occurs again. A repeat within one counts too."""
    keys = np.concatenate(columns)
    ordered = np.sort(keys)
    return np.isin(keys, ordered[1:][ordered[1:] == ordered[:-1]])
