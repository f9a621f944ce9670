"""zstd compression of the sections of an encoded partial, with bounded decompression."""

from collections.abc import Sequence

import numpy as np
import zstandard

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer
from livehist.outputs.kernels import Bytes
from livehist.outputs.nodes import check_format

_MAX_WINDOW_BYTES = 2**23


def compress_tags(tags: Bytes) -> bytes:
    return zstandard.ZstdCompressor(level=1).compress(tags.data)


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
