"""Decoding of RNTuple pages that hold numbers or list offsets."""

import itertools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from livehist.events.cache.transcoding import RangeContent
from livehist.events.decoding.compression import decompress_into
from livehist.events.decoding.kernels import join_byte_planes
from livehist.events.index.block_ranges import BlockRange
from livehist.events.index.file_index import extract_pages
from livehist.events.index.schema import Stream


def _decompress_page(payload: memoryview, size: int) -> NDArray[np.uint8]:
    content = np.empty(size, np.uint8)
    decompress_into(payload, size, content.data)
    return content


def _decode_page(stream: Stream, payload: memoryview, values: NDArray[Any]) -> None:
    value_bytes, unsigned = values.view(np.uint8), values.view(f"u{values.itemsize}")
    if values.dtype == np.bool_:
        bits = _decompress_page(payload, stream.compute_page_size(len(values)))
        value_bytes[:] = np.unpackbits(bits, count=len(values), bitorder="little")
    elif stream.is_split:
        planes = _decompress_page(payload, values.nbytes).reshape(values.itemsize, len(values))
        join_byte_planes(planes, unsigned)
    else:
        decompress_into(payload, values.nbytes, value_bytes.data)
    if stream.is_zigzag:
        unsigned[:] = (unsigned >> 1) ^ -(unsigned & 1)
    if stream.is_delta:
        np.cumsum(values, out=values)


def decode_pages(block_range: BlockRange, content: RangeContent) -> NDArray[Any]:
    """Return all elements of consecutive pages."""
    stream, boundaries, first = block_range.stream, block_range.boundaries, block_range.start
    payloads = extract_pages(stream, content) if isinstance(content, list) else content.decompress_blocks()
    values = np.empty(boundaries[-1] - first, stream.dtype)
    for (start, stop), payload in zip(itertools.pairwise(boundaries), payloads, strict=True):
        _decode_page(stream, payload, values[start - first : stop - first])
    return values
