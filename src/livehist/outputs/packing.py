"""The compact form of the terms of an exact array: entropy-coded tags and significant bytes."""

import numpy as np
import zstandard
from numpy.typing import NDArray

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer
from livehist.outputs.exact import ABSENT_TERM, Floats, load_kernels
from livehist.outputs.nodes import check_format

# Tags have few distinct values but no repeats other than runs. A tiny hash table leaves the work to the Huffman coder.
_TAG_COMPRESSION = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7
)
_MAX_WINDOW_BYTES = 2**23


def compute_max_packed_size(length: int) -> int:
    """Return an upper bound on the size of either section of a packed pair of terms."""
    return int(load_kernels().RAW_PAIR_BYTES * (length + 1))


def decompress_frame(frame: Buffer, size: int) -> NDArray[np.uint8]:
    """Decompress exactly `size` bytes, whatever size `frame` declares or has."""
    result = np.empty(size + 1, np.uint8)
    try:
        reader = zstandard.ZstdDecompressor(max_window_size=_MAX_WINDOW_BYTES).stream_reader(frame)
        check_format(reader.readinto(result) == size, "decompressed size")
    except zstandard.ZstdError as error:
        raise ProtocolError(f"malformed partial: {error}") from error
    return result[:size]


def pack_terms(high: Floats, low: Floats) -> tuple[Buffer, Buffer]:
    """Return the compressed tags and the padded data of `kernels.pack_pairs`."""
    kernels = load_kernels()
    tags = np.empty(len(high), np.uint8)
    data = np.empty(compute_max_packed_size(len(high)), np.uint8)
    data = data[: kernels.pack_pairs(high, low, tags, data) + kernels.RAW_PAIR_BYTES]
    data[-kernels.RAW_PAIR_BYTES :] = 0
    return zstandard.ZstdCompressor(compression_params=_TAG_COMPRESSION).compress(tags.data), data.data


def unpack_terms(tags: Buffer, data: Buffer, length: int, term_count: int) -> list[Floats]:
    kernels = load_kernels()
    terms = [np.empty(length), np.empty(length) if term_count == 2 else ABSENT_TERM]
    consumed_size = kernels.unpack_pairs(decompress_frame(tags, length), np.frombuffer(data, np.uint8), *terms)
    check_format(0 <= consumed_size == len(data) - kernels.RAW_PAIR_BYTES, "packed data size")
    return terms[:term_count]
