"""The column cache's format for decoded blocks. Reader processes import this module, so it must not load numba."""

import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash
from numcodecs import blosc
from numpy.typing import NDArray

from livehist.events.decoding.basket_keys import POSITION_DTYPE, parse_baskets
from livehist.events.decoding.compression import DECOMPRESSION_ERRORS, decompress_into
from livehist.events.decoding.root_framing import BYTE_COUNT_FLAG, VECTOR_HEADER, WORD
from livehist.events.index.block_ranges import BlockRange, split_content
from livehist.events.index.file_index import extract_pages
from livehist.events.index.schema import VECTOR_HEADER_SIZE
from livehist.model.codec import Buffer

# Part of every cache key. Raise it whenever `transcode_blocks` gives other bytes.
TRANSCODING_VERSION = 3
MAX_UNCOMPRESSED_BYTES = 128 << 20
MIN_SPEEDUP = 2.0
REQUEST_SECONDS = 2e-3  # The round trips of one chunk to the daemon.
TRANSFER_SECONDS_PER_BYTE = 5e-10  # From a cache file to an executor.

_MAX_SHUFFLED_SIZE_RATIO = 1.25
_PADDING_BYTES = 64  # Blosc does not bit-shuffle a block unless it has a multiple of 8 items.

blosc.use_threads = False


class TranscodedRange(msgspec.Struct, frozen=True, array_like=True):
    """A decompressed block range, as two Blosc buffers: all values, and the baskets' delta-coded trailers.

    `checksums` are those of the stored blocks, so a range from before its file was hashed can be verified later.
    The entries of a `std::vector` are stored without their headers, and with `list_sizes` instead of trailers.
    `padding` makes the encoded size differ from that of the stored blocks; see `is_transcoded`.
    """

    checksums: list[int]
    key_sizes: list[int]
    uncompressed_sizes: list[int]
    data_sizes: list[int]
    data: memoryview
    trailers: memoryview
    padding: bytes = b""
    list_sizes: memoryview = memoryview(b"")

    def decompress_vectors(self, entry_count: int) -> tuple[NDArray[np.uint32], NDArray[np.uint8]]:
        """Return the item count of each entry, and the bytes of all items."""
        counts = _decompress(self.list_sizes, 4 * entry_count).view(np.uint32)
        return counts, _decompress(self.data, sum(self.data_sizes) - VECTOR_HEADER_SIZE * entry_count)

    def decompress_data(self) -> NDArray[np.uint8]:
        return _decompress(self.data, sum(self.data_sizes))

    def decompress_blocks(self) -> list[memoryview]:
        parts = split_content(self.decompress_data().data, self.data_sizes)
        if self.trailers:
            sizes = np.subtract(self.uncompressed_sizes, self.data_sizes).tolist()
            positions = _decompress(self.trailers, sum(sizes)).view(np.int32).cumsum(dtype=np.int32)
            trailers = split_content(positions.astype(POSITION_DTYPE).tobytes(), sizes)
            parts = list(map(b"".join, zip(parts, trailers, strict=True)))
        return [memoryview(part) for part in parts]


class _DecompressedRange(NamedTuple):
    checksums: list[int]
    key_sizes: list[int]
    uncompressed_sizes: list[int]
    data_sizes: list[int]
    data: NDArray[np.uint8]
    trailers: bytearray


def _compress(content: NDArray[Any], codec: bytes, item_size: int, shuffle: int = blosc.BITSHUFFLE) -> memoryview:
    if not content.size:
        return memoryview(b"")
    padded = np.append(content.view(np.uint8), np.zeros(-content.nbytes % _PADDING_BYTES, np.uint8))
    return memoryview(blosc.compress(padded, codec, 5 if codec == b"lz4" else 1, shuffle, typesize=item_size))


def _decompress(compressed: memoryview, size: int) -> NDArray[np.uint8]:
    padded = np.empty(size + -size % _PADDING_BYTES, np.uint8)
    if size:
        blosc.decompress(compressed, padded)
    return padded[:size]


def _compress_values(values: NDArray[np.uint8], item_size: int, target_bytes: int) -> memoryview:
    """Use the fastest codec that reaches `target_bytes`, or else the one with the smallest result."""
    compressed = _compress(values, b"lz4", item_size)
    if len(compressed) > target_bytes:
        compressed = _compress(values, b"zstd", item_size)
    if len(compressed) > _MAX_SHUFFLED_SIZE_RATIO * target_bytes:  # Headers between the values misalign them.
        compressed = min(compressed, _compress(values, b"zstd", 1, blosc.NOSHUFFLE), key=len)
    return compressed


def _decompress_range(block_range: BlockRange, stored: Buffer) -> _DecompressedRange:
    stream, blocks = block_range.stream, split_content(stored, block_range.sizes)
    block_range.verify_checksums(checksums := list(map(xxhash.xxh3_64_intdigest, blocks)))
    if stream.is_paged:
        payloads = extract_pages(stream, blocks)
        sizes = data_sizes = [stream.compute_page_size(count) for count in np.diff(block_range.boundaries).tolist()]
        key_sizes: list[int] = []
    else:
        (_, key_sizes, sizes, data_sizes), payloads = parse_baskets(block_range, blocks)
    if sum(sizes) > MAX_UNCOMPRESSED_BYTES:
        raise ValueError(f"the block range has {sum(sizes)} bytes, more than {MAX_UNCOMPRESSED_BYTES}")
    data, trailers = np.empty(sum(data_sizes) + max(sizes), np.uint8), bytearray()
    destination = data.data
    for payload, size, data_size in zip(payloads, sizes, data_sizes, strict=True):
        decompress_into(payload, size, destination[:size])
        trailers += destination[data_size:size]
        destination = destination[data_size:]
    return _DecompressedRange(checksums, key_sizes, sizes, data_sizes, data[: sum(data_sizes)], trailers)


def _split_vectors(
    block_range: BlockRange, content: _DecompressedRange
) -> tuple[NDArray[np.uint32], NDArray[np.uint8]] | None:
    """Return the item counts and the items' bytes, if every entry is a `std::vector` of the stream's numbers."""
    entry_counts, trailers = np.diff(block_range.boundaries), np.frombuffer(content.trailers, POSITION_DTYPE)
    trailer_lengths = np.subtract(content.uncompressed_sizes, content.data_sizes) // POSITION_DTYPE.itemsize
    may_hold_objects = block_range.stream.dtype == "uint8"
    if may_hold_objects or (trailer_lengths <= entry_counts).any():
        return None
    # A trailer has a count, and then the position of each entry from the start of its basket's key.
    shifts = trailer_lengths.cumsum() - trailer_lengths + 1 - (entry_counts.cumsum() - entry_counts)
    bases = np.cumsum(content.data_sizes) - content.data_sizes - content.key_sizes
    starts = trailers[np.arange(entry_counts.sum()) + shifts.repeat(entry_counts)] + bases.repeat(entry_counts)
    sizes = np.diff(starts, append=len(content.data))
    if starts[:1].tolist() != [0] or sizes.min() < VECTOR_HEADER_SIZE:
        return None
    header_positions = (starts[:, None] + np.arange(VECTOR_HEADER_SIZE)).ravel()
    headers = content.data[header_positions].view(VECTOR_HEADER)
    item_bytes = headers["item_count"].astype(np.int64) * np.dtype(block_range.stream.dtype).itemsize
    byte_counts = headers["byte_count"] ^ BYTE_COUNT_FLAG
    if (item_bytes + VECTOR_HEADER_SIZE != sizes).any() or (byte_counts + WORD.size != sizes).any():
        return None
    return headers["item_count"].astype(np.uint32), np.delete(content.data, header_positions)


def _encode_entry(block_range: BlockRange, decompressed: _DecompressedRange) -> bytes:
    checksums, key_sizes, sizes, data_sizes, data, trailers = decompressed
    counts, data = _split_vectors(block_range, decompressed) or (np.empty(0, np.uint32), data)
    deltas = np.diff(np.frombuffer(b"" if len(counts) else trailers, POSITION_DTYPE), prepend=np.int32(0))
    compressed_deltas, list_sizes = (_compress(array, b"lz4", array.itemsize) for array in (deltas, counts))
    item_size = 1 if block_range.stream.is_split else np.dtype(block_range.stream.dtype).itemsize
    compressed = _compress_values(data, item_size, block_range.byte_count - len(compressed_deltas) - len(list_sizes))
    transcoded = TranscodedRange(
        checksums, key_sizes, sizes, data_sizes, compressed, compressed_deltas, b"", list_sizes
    )
    if is_transcoded(block_range, entry := msgspec.msgpack.encode(transcoded)):
        return entry
    return msgspec.msgpack.encode(msgspec.structs.replace(transcoded, padding=b"\0"))


def _measure_hit_seconds(entry: Buffer) -> float:
    start_time = time.thread_time()
    if data := decode_transcoded(entry).data:
        blosc.decompress(data)
    return time.thread_time() - start_time + len(entry) * TRANSFER_SECONDS_PER_BYTE


def transcode_blocks(
    block_ranges: Sequence[BlockRange], stored: Sequence[Buffer], requires_speedup: bool = False
) -> list[Buffer]:
    """Return the cache entry for the concatenated blocks of each range. A corrupt or too large range is unchanged.

    With `requires_speedup`, return no entries unless they are read `MIN_SPEEDUP` times as fast as `stored`.
    """
    entries, miss_seconds, hit_seconds = list(stored), 0.0, REQUEST_SECONDS
    for index, block_range in enumerate(block_ranges):
        with suppress(*DECOMPRESSION_ERRORS):
            start_time = time.thread_time()
            decompressed = _decompress_range(block_range, stored[index])
            miss_seconds += time.thread_time() - start_time
            entries[index] = _encode_entry(block_range, decompressed)
            if requires_speedup:
                hit_seconds += _measure_hit_seconds(entries[index])
    return [] if requires_speedup and miss_seconds < MIN_SPEEDUP * hit_seconds else entries


def is_transcoded(block_range: BlockRange, entry: Buffer) -> bool:
    """As in ROOT's baskets, the size tells the two forms of an entry apart."""
    return len(entry) != block_range.byte_count


def decode_transcoded(entry: Buffer) -> TranscodedRange:
    return msgspec.msgpack.decode(entry, type=TranscodedRange)


def is_intact(block_range: BlockRange, entry: Buffer) -> bool:
    """Return whether `entry` holds, or was transcoded from, blocks with the checksums of `block_range`."""
    with suppress(ValueError, msgspec.DecodeError):
        if is_transcoded(block_range, entry):
            block_range.verify_checksums(decode_transcoded(entry).checksums)
        else:
            block_range.verify_blocks(split_content(entry, block_range.sizes))
        return True
    return False
