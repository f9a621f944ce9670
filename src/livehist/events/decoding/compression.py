"""ROOT's compression container: a sequence of frames, each with a 9-byte header that names its codec."""

import lzma
import re
import struct
import threading
import zlib
from collections.abc import Callable

import deflate
import imagecodecs
import lz4.block
import xxhash
import zstandard

from livehist.model.codec import Buffer

# What decoding raises for corrupt input.
DECOMPRESSION_ERRORS = (
    ValueError,
    struct.error,
    deflate.DeflateError,
    lz4.block.LZ4BlockError,
    imagecodecs.LzmaError,
    lzma.LZMAError,
    zlib.error,
    zstandard.ZstdError,
)
LZMA_FRAME_START = re.compile(rb"XZ\0.{6}\xfd7zXZ\0", re.DOTALL)

_HEADER = struct.Struct("<2sI3s")  # The codec; a method byte and the 24-bit frame size; the content size.
_LZ4_CHECKSUM_SIZE = 8
_decode_xz: Callable[..., Buffer] = imagecodecs.lzma_decode


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.zstd_decompressor = zstandard.ZstdDecompressor()


_thread_state = _ThreadState()


def _decompress_zstd(frame: memoryview, size: int, destination: memoryview) -> None:
    # With all input available and a large enough destination, libzstd decodes in one pass without a copy.
    # With a shorter destination, it stops after the block that fills it.
    reader = _thread_state.zstd_decompressor.stream_reader(frame, len(frame))
    if reader.readinto(destination) != len(destination):
        raise ValueError(f"a zstd frame has fewer than the {size} bytes in its header")


def _copy_prefix(content: Buffer, size: int, destination: memoryview) -> None:
    if len(content) != size:
        raise ValueError(f"a compressed frame has {len(content)} bytes, expected {size}")
    destination[:] = memoryview(content)[: len(destination)]


def _decompress_zlib(frame: memoryview, size: int, destination: memoryview) -> None:
    _copy_prefix(deflate.zlib_decompress(frame, size), size, destination)


def _decompress_lzma(frame: memoryview, size: int, destination: memoryview) -> None:
    # The whole frame is decoded so that its checksum is verified.
    _copy_prefix(_decode_xz(frame, out=size + 1), size, destination)


def _decompress_lzma_prefix(frame: memoryview, size: int, destination: memoryview) -> None:
    if len(_decode_xz(frame, out=destination)) != len(destination):
        raise ValueError(f"an LZMA frame has fewer than the {size} bytes in its header")


def _decompress_lz4(frame: memoryview, size: int, destination: memoryview) -> None:
    block = frame[_LZ4_CHECKSUM_SIZE:]
    if xxhash.xxh64_digest(block) != frame[:_LZ4_CHECKSUM_SIZE]:
        raise ValueError("an LZ4 frame has an incorrect checksum")
    _copy_prefix(lz4.block.decompress(block, size), size, destination)


_DECOMPRESSOR_BY_TAG: dict[bytes, Callable[[memoryview, int, memoryview], None]] = {
    b"ZS": _decompress_zstd,
    b"ZL": _decompress_zlib,
    b"XZ": _decompress_lzma,
    b"L4": _decompress_lz4,
}
_PREFIX_DECOMPRESSOR_BY_TAG = _DECOMPRESSOR_BY_TAG | {b"XZ": _decompress_lzma_prefix}


def decompress_prefix(payload: bytes, size: int) -> bytes:
    """Return up to `size` unverified bytes of the first frame of `payload`, which may be truncated. LZ4 gives none."""
    frame = payload[_HEADER.size :][: _HEADER.unpack_from(payload)[1] >> 8]
    match payload[:2]:
        case b"ZS":
            return zstandard.ZstdDecompressor().stream_reader(frame).read(size)
        case b"ZL":
            return zlib.decompressobj().decompress(frame, size)
        case b"XZ":
            return lzma.LZMADecompressor().decompress(frame, size)
    return b""


def decompress_into(
    payload: memoryview, uncompressed_size: int, destination: memoryview, is_verified: bool = False
) -> None:
    """Fill `destination` with the first bytes of the content. A `payload` of `uncompressed_size` is the content.

    If another checksum `is_verified`, LZMA stops before its own, and thereby skips a basket's trailer.
    """
    if len(payload) == uncompressed_size:
        _copy_prefix(payload, uncompressed_size, destination)
        return
    while destination:
        tag, frame_size, size = _HEADER.unpack_from(payload)
        frame_end, size = _HEADER.size + (frame_size >> 8), int.from_bytes(size, "little")
        decompress = (_PREFIX_DECOMPRESSOR_BY_TAG if is_verified else _DECOMPRESSOR_BY_TAG).get(tag)
        if decompress is None or size == 0 or not _HEADER.size < frame_end <= len(payload):
            raise ValueError(f"unsupported or invalid compression header {bytes(payload[: _HEADER.size])!r}")
        if size >= len(destination):
            decompress(payload[_HEADER.size : frame_end], size, destination)
            return
        decompress(payload[_HEADER.size : frame_end], size, destination[:size])
        payload, destination = payload[frame_end:], destination[size:]
