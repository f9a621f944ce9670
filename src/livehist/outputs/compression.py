"""zstd compression of the sections of an encoded partial, with bounded decompression."""

from collections.abc import Sequence

import numpy as np
import zstandard

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer
from livehist.outputs.kernels import Bytes
from livehist.outputs.nodes import check_format

_MAX_WINDOW_BYTES = 2**23


def compress_tags(tags: Sequence[Bytes]) -> list[bytes]:
    """Return one frame per array. This and `decompress_tags` release the GIL once."""
    frames = zstandard.ZstdCompressor(level=1).multi_compress_to_buffer([array.data for array in tags])
    return [frames[index].tobytes() for index in range(len(tags))]


def compute_max_frame_size(size: int) -> int:
    """Return at least `ZSTD_COMPRESSBOUND(size)`."""
    return size + size // 256 + 64


def decompress_tags(frames: Sequence[memoryview], sizes: Sequence[int]) -> list[Bytes]:
    try:
        tags = zstandard.ZstdDecompressor().multi_decompress_to_buffer([*frames], np.array(sizes, np.uint64).tobytes())
    except zstandard.ZstdError as error:
        raise ProtocolError(f"malformed partial: {error}") from error
    return [np.frombuffer(tags[index].tobytes(), np.uint8) for index in range(len(frames))]


def compress_buffers(buffers: Sequence[Buffer]) -> list[Buffer]:
    """Return the parts of one frame."""
    compressor = zstandard.ZstdCompressor(level=1).compressobj(size=sum(map(len, buffers)))
    return [*filter(None, map(compressor.compress, buffers)), compressor.flush()]


def decompress_frame(frame: Buffer, size: int) -> Bytes:
    """Decompress exactly `size` bytes, whatever size `frame` declares or has."""
    result = np.empty(size + 1, np.uint8)
    try:
        reader = zstandard.ZstdDecompressor(max_window_size=_MAX_WINDOW_BYTES).stream_reader(frame)
        check_format(reader.readinto(result) == size, "decompressed size")
    except zstandard.ZstdError as error:
        raise ProtocolError(f"malformed partial: {error}") from error
    return result[:size]
