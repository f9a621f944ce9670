"""The key that precedes a basket's payload. Unlike `baskets`, this module does not load numba, which takes a second."""

import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from livehist.events.index.block_ranges import BlockRange
from livehist.model.codec import Buffer

KEY_START = struct.Struct(">i2xi4xh")  # fNbytes, fObjlen, fKeylen
KEY_END = struct.Struct(">iix")  # fNevBuf, fLast
POSITION_DTYPE = np.dtype(">i4")


class BasketKeys(NamedTuple):
    """The keys of consecutive baskets. A NanoAOD chunk has thousands, so there is no object per basket."""

    boundaries: list[int]  # Basket i holds the entries [boundaries[i], boundaries[i + 1]).
    key_sizes: list[int]
    uncompressed_sizes: list[int]
    data_sizes: list[int]


class SerializedEntries(NamedTuple):
    """Consecutive entries of one basket. `offsets` delimits them in `data`, unless they all have the same size."""

    data: NDArray[np.uint8]
    offsets: NDArray[np.int32] | None
    entry_count: int
    position: int  # Of `data`, from the start of the key. Pointers between objects are such positions.

    def compute_entry_sizes(self) -> NDArray[np.int32]:
        if self.offsets is None:
            return np.full(self.entry_count, len(self.data) // self.entry_count, np.int32)
        return np.diff(self.offsets)

    def copy_range(self, start: int, stop: int) -> "SerializedEntries":
        stop = min(stop, self.entry_count)
        if self.offsets is None:
            first, end = (entry * (len(self.data) // self.entry_count) for entry in (start, stop))
        else:
            first, end = self.offsets.item(start), self.offsets.item(stop)
        offsets = None if self.offsets is None else self.offsets[start : stop + 1] - np.int32(first)
        return SerializedEntries(self.data[first:end].copy(), offsets, stop - start, self.position + first)


def parse_baskets(block_range: BlockRange, contents: Sequence[Buffer]) -> tuple[BasketKeys, list[memoryview]]:
    """Return the keys and the compressed payloads."""
    boundaries, key_sizes, uncompressed_sizes, data_sizes = keys = BasketKeys(block_range.boundaries, [], [], [])
    payloads = []
    for index, content in enumerate(contents):
        record_size, uncompressed_size, key_size = KEY_START.unpack_from(content)
        entry_count, data_end = KEY_END.unpack_from(content, key_size - KEY_END.size)
        if (
            record_size != len(content)
            or entry_count != boundaries[index + 1] - boundaries[index]
            or not 0 <= data_end - key_size <= uncompressed_size
        ):
            raise ValueError(f"the basket at offset {block_range.offsets[index]} has an invalid key")
        payloads.append(memoryview(content)[key_size:])
        key_sizes.append(key_size)
        uncompressed_sizes.append(uncompressed_size)
        data_sizes.append(data_end - key_size)
    return keys, payloads


def encode_basket(data: bytes, entry_count: int, entry_positions: NDArray[Any] | None) -> bytes:
    """Return an uncompressed basket with a minimal key. `entry_positions` are relative to `data`."""
    key_size = KEY_START.size + KEY_END.size
    payload = data
    if entry_positions is not None:
        payload += np.append(entry_count, entry_positions + key_size).astype(POSITION_DTYPE).tobytes()
    key_start = KEY_START.pack(key_size + len(payload), len(payload), key_size)
    return key_start + KEY_END.pack(entry_count, key_size + len(data)) + payload
