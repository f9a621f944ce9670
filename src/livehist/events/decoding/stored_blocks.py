"""Verifies and decompresses all blocks of a column in compiled loops, since a block can take only microseconds.

The loops call the C libraries in the extension modules of numcodecs, deflate, imagecodecs and xxhash. They handle
blocks of one zstd, zlib, LZ4 or verified LZMA frame. `compression` decodes all others, and names the fault of a block
that a loop has rejected.
"""

import ctypes
import importlib
import threading
import weakref
from collections.abc import Sequence
from typing import Any, NamedTuple

import numba
import numpy as np
from numba.core.types import Array, int64, uint8, void
from numpy.typing import NDArray

from livehist.events.decoding.basket_keys import KEY_END, KEY_START
from livehist.events.decoding.compression import decompress_into
from livehist.events.decoding.kernels import can_cache_kernels, load_big_endian, swap_bytes
from livehist.events.index.block_ranges import BlockRange
from livehist.events.index.file_index import IndexTables
from livehist.events.index.schema import PAGE_CHECKSUM_SIZE
from livehist.model.codec import Buffer
from livehist.system.native_calls import call_address, get_function_address

# The rows of a payload table, which has one column per block. Only the first `DATA_SIZE` bytes of a content are needed.
POSITION, PAYLOAD_SIZE, CONTENT_SIZE, DATA_SIZE, KEY_SIZE = range(5)

# A buffer and positions in it; then the blocks' first index among those, their first row in the index, and their count.
AlignedBlocks = tuple[NDArray[np.uint8], NDArray[np.int64], int, int, int]

_FRAME_HEADER_SIZE = 9
_MAX_FRAME_BYTES = 0xFFFFFF
_LZ4_CHECKSUM_SIZE = 8
_ZSTD_BLOCK_BYTES = 128 << 10  # zstd can stop only between blocks, and then needs another copy.
_ZSTD_RESET_SESSION = 1
_ZSTD_TAG, _ZLIB_TAG, _LZ4_TAG, _LZMA_TAG = (int.from_bytes(tag) for tag in (b"ZS", b"ZL", b"L4", b"XZ"))
_LZMA_STREAM_LENGTH = 17  # The 64-bit words of an `lzma_stream`.
_KEY_START_SIZE, _KEY_END_SIZE = KEY_START.size, KEY_END.size

_zstd, _lz4, _deflate, _lzma, _xxhash = (
    ctypes.CDLL(importlib.import_module(name).__file__)
    for name in ("numcodecs.zstd", "numcodecs.lz4", "deflate._deflate", "imagecodecs._lzma", "xxhash._xxhash")
)
_zstd.ZSTD_createDCtx.restype = _deflate.libdeflate_alloc_decompressor.restype = ctypes.c_int64
_XXH3_NAME = "XXH3_64bits_dispatch" if hasattr(_xxhash, "XXH3_64bits_dispatch") else "XXH3_64bits"  # x86 has both.
_XXH3_ADDRESS = get_function_address(_xxhash, _XXH3_NAME)
# The items of `_Codecs.addresses`: functions, contexts, a `ZSTD_outBuffer`, a `ZSTD_inBuffer` and an `lzma_stream`.
_RESET_ZSTD, _RUN_ZSTD, _RUN_ZLIB, _RUN_LZ4, _RESET_LZMA, _RUN_LZMA, _XXH64, _XXH3 = range(8)
_ZSTD_CONTEXT, _ZLIB_CONTEXT, _OUTPUT, _INPUT, _LZMA_STREAM = 8, 9, 10, 13, 16

_BYTES, _INTEGERS = Array(uint8, 1, "C", readonly=True), Array(int64, 1, "C", readonly=True)


def _compile(signature: Any) -> Any:
    return numba.njit(signature, cache=can_cache_kernels(), nogil=True)


class _Codecs:
    def __init__(self) -> None:
        functions = [
            get_function_address(_zstd, "ZSTD_DCtx_reset"),
            get_function_address(_zstd, "ZSTD_decompressStream"),
            get_function_address(_deflate, "libdeflate_zlib_decompress"),
            get_function_address(_lz4, "LZ4_decompress_safe"),
            get_function_address(_lzma, "lzma_stream_decoder"),
            get_function_address(_lzma, "lzma_code"),
            get_function_address(_xxhash, "XXH64"),
            _XXH3_ADDRESS,
        ]
        contexts = _zstd.ZSTD_createDCtx(), _deflate.libdeflate_alloc_decompressor()
        if not all(contexts):
            raise MemoryError
        for free, context in zip((_zstd.ZSTD_freeDCtx, _deflate.libdeflate_free_decompressor), contexts, strict=True):
            weakref.finalize(self, free, ctypes.c_void_p(context))
        self.addresses = np.array([*functions, *contexts, *[0] * (6 + _LZMA_STREAM_LENGTH)], np.int64)
        weakref.finalize(self, _lzma.lzma_end, self.addresses[_LZMA_STREAM:].ctypes)


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.codecs = _Codecs()


_thread_state = _ThreadState()


@_compile(int64(int64))
def _load_little_endian(address: int) -> Any:
    return swap_bytes(load_big_endian(address) << 32 | load_big_endian(address + 4))


@_compile(int64(int64, _BYTES, _INTEGERS, _INTEGERS, _INTEGERS))
def _find_corrupt_block(hash_address: int, buffer: Any, positions: Any, rows: Any, checksums: Any) -> int:
    for index, checksum in enumerate(checksums):
        block = np.int64(buffer.ctypes.data) + positions[index], rows[3 * index + 1]
        if checksum and call_address(hash_address, block) != checksum:
            return index
    return -1


@_compile(int64(_BYTES, _INTEGERS, _INTEGERS, int64, int64[:, ::1]))
def _parse_keys(buffer: Any, positions: Any, rows: Any, start: int, table: Any) -> int:
    """Fill `table` as `basket_keys.parse_baskets` would. Return the index of the first invalid key, or -1."""
    for index, position in enumerate(positions):
        address, size, stop = np.int64(buffer.ctypes.data) + position, rows[3 * index + 1], rows[3 * index + 2]
        if size < _KEY_START_SIZE or load_big_endian(address) != size:
            return index
        content_size, key_size = load_big_endian(address + 6), load_big_endian(address + 12) & 0xFFFF
        if not _KEY_END_SIZE <= key_size <= size or content_size >> 31:
            return index
        key_end = address + key_size - _KEY_END_SIZE
        data_size = load_big_endian(key_end + 4) - key_size
        if load_big_endian(key_end) != stop - start or not 0 <= data_size <= content_size:
            return index
        table[POSITION, index], table[PAYLOAD_SIZE, index] = position + key_size, size - key_size
        table[CONTENT_SIZE, index], table[DATA_SIZE, index], table[KEY_SIZE, index] = content_size, data_size, key_size
        start = stop
    return -1


@_compile(numba.boolean(int64, _BYTES, _INTEGERS, _INTEGERS, _INTEGERS, int64, int64[:, ::1]))
def _parse_pages(
    hash_address: int, buffer: Any, positions: Any, rows: Any, page_sizes: Any, checksum_size: int, table: Any
) -> bool:
    """Fill `table`. Return whether each page has the checksum that follows it, if any."""
    for index, position in enumerate(positions):
        address, size = np.int64(buffer.ctypes.data) + position, rows[3 * index + 1] - checksum_size
        if size < 0 or page_sizes[index] < 0:
            return False
        if checksum_size and call_address(hash_address, (address, size)) != _load_little_endian(address + size):
            return False
        table[POSITION, index], table[PAYLOAD_SIZE, index] = position, size
        table[CONTENT_SIZE, index] = table[DATA_SIZE, index] = page_sizes[index]
    return True


@_compile(numba.boolean(int64[::1], int64, int64, int64, int64, int64, numba.boolean))
def _decompress_frame(
    codecs: Any, header: int, size: int, output: int, content_size: int, data_size: int, is_verified: bool
) -> bool:
    """Write between `data_size` and `content_size` bytes to the address `output`. Return whether that has succeeded."""
    frame, frame_size = header + _FRAME_HEADER_SIZE, size - _FRAME_HEADER_SIZE
    if frame_size <= _LZ4_CHECKSUM_SIZE:
        return False
    sizes = _load_little_endian(header + 3)
    if sizes & _MAX_FRAME_BYTES != frame_size or sizes >> 24 & _MAX_FRAME_BYTES != content_size:
        return False
    tag = load_big_endian(header) >> 16
    if tag == _ZSTD_TAG:
        capacity = data_size if content_size - data_size > _ZSTD_BLOCK_BYTES else content_size
        codecs[_OUTPUT], codecs[_OUTPUT + 1], codecs[_OUTPUT + 2] = output, capacity, 0
        codecs[_INPUT], codecs[_INPUT + 1], codecs[_INPUT + 2] = frame, frame_size, 0
        call_address(codecs[_RESET_ZSTD], (codecs[_ZSTD_CONTEXT], np.int64(_ZSTD_RESET_SESSION)))
        base = np.int64(codecs.ctypes.data)
        status = call_address(codecs[_RUN_ZSTD], (codecs[_ZSTD_CONTEXT], base + 8 * _OUTPUT, base + 8 * _INPUT))
        return bool(status >= 0 and codecs[_OUTPUT + 2] == capacity)
    if tag == _ZLIB_TAG:
        arguments = codecs[_ZLIB_CONTEXT], frame, frame_size, output, content_size, np.int64(0)
        return bool(np.int32(call_address(codecs[_RUN_ZLIB], arguments)) == 0)
    if tag == _LZMA_TAG and is_verified:  # It stops before the trailer and the frame's own checksum.
        stream = codecs[_LZMA_STREAM:]
        if np.int32(call_address(codecs[_RESET_LZMA], (np.int64(stream.ctypes.data), np.int64(-1), np.int64(0)))):
            return False
        stream[0], stream[1], stream[3], stream[4] = frame, frame_size, output, data_size
        status = np.int32(call_address(codecs[_RUN_LZMA], (np.int64(stream.ctypes.data), np.int64(0))))
        return bool(0 <= status <= 1 and stream[4] == 0)
    if tag == _LZ4_TAG:
        block, block_size = frame + _LZ4_CHECKSUM_SIZE, frame_size - _LZ4_CHECKSUM_SIZE
        checksum = load_big_endian(frame) << 32 | load_big_endian(frame + 4)
        if call_address(codecs[_XXH64], (block, block_size, np.int64(0))) == checksum:
            return bool(
                np.int32(call_address(codecs[_RUN_LZ4], (block, output, block_size, content_size))) == content_size
            )
    return False


@numba.njit(inline="always")
def _swap_each(items: Any) -> None:
    for index in range(len(items)):
        items[index] = swap_bytes(items[index])


@_compile(void(uint8[::1], int64))
def swap_items(content: Any, item_size: int) -> None:
    """Convert the big-endian numbers of `content` in place."""
    content = content[: len(content) - len(content) % item_size]
    if item_size == 2:
        _swap_each(content.view(np.uint16))
    elif item_size == 4:
        _swap_each(content.view(np.uint32))
    elif item_size == 8:
        _swap_each(content.view(np.uint64))


@_compile(int64(int64[::1], _BYTES, int64[:, ::1], uint8[::1], int64, _INTEGERS))
def _decompress_payloads(codecs: Any, buffer: Any, table: Any, output: Any, item_size: int, checksums: Any) -> int:
    """Return the index of the first payload that is left undone. Each is swapped while it is in the CPU's cache."""
    start = 0
    for index in range(table.shape[1]):
        position, size, content_size = table[POSITION, index], table[PAYLOAD_SIZE, index], table[CONTENT_SIZE, index]
        source, data = buffer[position:], output[start : start + table[DATA_SIZE, index]]
        if size == content_size:
            for offset in range(len(data)):
                data[offset] = source[offset]
        elif not _decompress_frame(
            codecs,
            np.int64(source.ctypes.data),
            size,
            np.int64(data.ctypes.data),
            content_size,
            len(data),
            len(checksums) > 0 and checksums[index] != 0,
        ):
            return index
        swap_items(data, item_size)
        start += len(data)
    return int(table.shape[1])


@_compile(numba.types.UniTuple(int64, 2)(int64[:, ::1]))
def _measure_output(table: Any) -> tuple[int, int]:
    """Return the size of all data, and the capacity that holds each single frame at the position of its data."""
    size = capacity = 0
    for index in range(table.shape[1]):
        capacity = max(capacity, size + min(table[CONTENT_SIZE, index], _MAX_FRAME_BYTES))
        size += table[DATA_SIZE, index]
    return size, max(size, capacity)


@_compile(
    numba.optional(uint8[::1])(
        int64[::1], _BYTES, _INTEGERS, int64, int64, int64, _INTEGERS, _INTEGERS, int64, int64[::1], int64, int64
    )
)
def _decode_baskets(
    codecs: Any,
    buffer: Any,
    positions: Any,
    first_position: int,
    first_row: int,
    count: int,
    rows: Any,
    checksums: Any,
    start: int,
    offsets: Any,
    item_size: int,
    swap_size: int,
) -> Any:
    positions, rows = positions[first_position:][:count], rows[3 * first_row :][: 3 * count]
    table, first, checksums = np.empty((5, count), np.int64), 0, checksums[first_row:][:count]
    if _find_corrupt_block(codecs[_XXH3], buffer, positions, rows, checksums) >= 0:
        return None
    if _parse_keys(buffer, positions, rows, start, table) >= 0:
        return None
    for index in range(count):
        end = rows[3 * index + 2] - start
        if table[DATA_SIZE, index] != (offsets[end] - offsets[first] if len(offsets) else end - first) * item_size:
            return None
        first = end
    size, capacity = _measure_output(table)
    output = np.empty(capacity, np.uint8)
    return output[:size] if _decompress_payloads(codecs, buffer, table, output, swap_size, checksums) == count else None


def decode_aligned_baskets(
    blocks: AlignedBlocks, tables: IndexTables, start: int, offsets: NDArray[np.int64], item_size: int, swap_size: int
) -> NDArray[np.uint8] | None:
    """Verify, decompress and swap the baskets from entry `start` on. Without `offsets`, each entry has one item.

    Return None if any basket has a fault or needs `StoredBlocks` for another reason.
    """
    codecs = _thread_state.codecs.addresses
    return _decode_baskets(codecs, *blocks, tables.rows, tables.checksums, start, offsets, item_size, swap_size)  # type: ignore[no-any-return]


class StoredBlocks(NamedTuple):
    """The blocks of `block_range` as their file stores them. `buffer` has each at its item of `positions`."""

    block_range: BlockRange
    buffer: NDArray[np.uint8]
    positions: NDArray[np.int64]

    @classmethod
    def from_concatenation(cls, block_range: BlockRange, content: Buffer) -> "StoredBlocks":
        ends = np.cumsum(sizes := np.frombuffer(block_range.rows, np.int64)[1::3])
        if ends[-1] != len(content) or sizes.min() < 0:
            raise ValueError(f"its blocks have {len(content)} bytes, expected {ends[-1]}")
        return cls(block_range, np.frombuffer(content, np.uint8), ends - sizes)

    def list_buffers(self) -> Sequence[memoryview]:
        view, positions = self.buffer.data, self.positions.tolist()
        return [view[start : start + size] for start, size in zip(positions, self.block_range.sizes, strict=True)]

    def verify_checksums(self) -> None:
        rows, checksums = (
            np.frombuffer(item, np.int64) for item in (self.block_range.rows, self.block_range.checksums)
        )
        if _find_corrupt_block(_XXH3_ADDRESS, self.buffer, self.positions, rows, checksums) >= 0:
            self.block_range.verify_blocks(self.list_buffers())

    def parse_basket_keys(self) -> NDArray[np.int64]:
        """Return the payload table."""
        table, rows = np.empty((5, len(self.positions)), np.int64), np.frombuffer(self.block_range.rows, np.int64)
        if (index := _parse_keys(self.buffer, self.positions, rows, self.block_range.start, table)) >= 0:
            raise ValueError(f"the basket at offset {self.block_range.offsets[index]} has an invalid key")
        return table

    def build_page_table(self, page_sizes: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the payload table of RNTuple pages with these decompressed sizes."""
        table, rows = np.empty((5, len(self.positions)), np.int64), np.frombuffer(self.block_range.rows, np.int64)
        checksum_size = PAGE_CHECKSUM_SIZE * self.block_range.stream.has_checksums
        if not _parse_pages(_XXH3_ADDRESS, self.buffer, self.positions, rows, page_sizes, checksum_size, table):
            raise ValueError("a page has an incorrect checksum or size")
        return table

    def decompress_data(self, table: NDArray[np.int64], item_size: int = 1) -> NDArray[np.uint8]:
        """Return the concatenated data of the payloads in `table`, with the bytes of each item reversed."""
        size, capacity = _measure_output(table)
        output, codecs = np.empty(capacity, np.uint8), _thread_state.codecs.addresses
        checksums = np.frombuffer(self.block_range.checksums, np.int64)
        if (
            first_index := _decompress_payloads(codecs, self.buffer, table, output, item_size, checksums)
        ) < table.shape[1]:
            start = first_start = sum(table[DATA_SIZE, :first_index].tolist())
            source, destination = self.buffer.data, output.data
            for index, row in enumerate(table[:KEY_SIZE, first_index:].T.tolist(), first_index):
                position, payload_size, content_size, data_size = row
                payload, is_verified = (
                    source[position : position + payload_size],
                    bool(len(checksums) and checksums[index]),
                )
                decompress_into(payload, content_size, destination[start : start + data_size], is_verified)
                start += data_size
            swap_items(output[first_start:size], item_size)
        return output[:size]
