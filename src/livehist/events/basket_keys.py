"""The key that precedes a basket's payload. Unlike `baskets`, this module does not load numba, which takes a second."""

import struct
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from livehist.events.index import Block
from livehist.model.codec import Buffer

_KEY_START = struct.Struct(">i2xi4xh")  # fNbytes, fObjlen, fKeylen
_KEY_END = struct.Struct(">iix")  # fNevBuf, fLast
POSITION_DTYPE = np.dtype(">i4")


class Basket(NamedTuple):
    payload: memoryview
    key_size: int
    uncompressed_size: int
    data_size: int
    entry_count: int


def parse_basket(block: Block, content: Buffer) -> Basket:
    record_size, uncompressed_size, key_size = _KEY_START.unpack_from(content)
    entry_count, data_end = _KEY_END.unpack_from(content, key_size - _KEY_END.size)
    data_size = data_end - key_size
    if record_size != block.size or entry_count != block.stop - block.start or not 0 <= data_size <= uncompressed_size:
        raise ValueError(f"the basket at offset {block.offset} has an invalid key")
    return Basket(memoryview(content)[key_size:], key_size, uncompressed_size, data_size, entry_count)


def encode_basket(data: bytes, entry_count: int, entry_positions: NDArray[Any] | None) -> bytes:
    """Return an uncompressed basket with a minimal key. `entry_positions` are relative to `data`."""
    key_size = _KEY_START.size + _KEY_END.size
    payload = data
    if entry_positions is not None:
        payload += np.append(entry_count, entry_positions + key_size).astype(POSITION_DTYPE).tobytes()
    key_start = _KEY_START.pack(key_size + len(payload), len(payload), key_size)
    return key_start + _KEY_END.pack(entry_count, key_size + len(data)) + payload
