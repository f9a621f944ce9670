"""Decoding of RNTuple pages that hold numbers or list offsets."""

import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from livehist.events.compression import decompress_into
from livehist.events.index import verify_page
from livehist.events.kernels import join_byte_planes
from livehist.events.schema import Stream
from livehist.model.codec import Buffer


def _decompress_page(payload: memoryview, size: int) -> NDArray[np.uint8]:
    content = np.empty(size, np.uint8)
    decompress_into(payload, size, content.data)
    return content


def _decode_page(stream: Stream, payload: memoryview, values: NDArray[Any]) -> None:
    if stream.has_checksums:
        payload = verify_page(payload)
    value_bytes, unsigned = values.view(np.uint8), values.view(f"u{values.itemsize}")
    if values.dtype == np.bool_:
        bits = _decompress_page(payload, (len(values) + 7) // 8)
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


def decode_pages(stream: Stream, boundaries: list[int], payloads: Sequence[Buffer]) -> NDArray[Any]:
    """Return all elements of consecutive pages."""
    first = boundaries[0]
    values = np.empty(boundaries[-1] - first, stream.dtype)
    for (start, stop), payload in zip(itertools.pairwise(boundaries), payloads, strict=True):
        _decode_page(stream, memoryview(payload), values[start - first : stop - first])
    return values
