"""Dict keys and set items as numpy arrays that can be sorted and searched. Each key has exactly one width.

An integer that fits is an int64. A tuple of these is a string of their bytes, padded to an odd width. Another number,
a string, bytes, None or a flat tuple is its MessagePack form and a terminator, padded to a power of two.
"""

import itertools
import operator
from contextlib import suppress
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from livehist.errors import OutputError, ProtocolError
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.kernels.calls import Offsets

Keys = NDArray[Any]
INTEGER_TYPES = frozenset({int, *(np.dtype(code).type for code in np.typecodes["AllInteger"])})
FLOAT_TYPES = frozenset({float, np.float16, np.float32, np.float64})
INTEGER_WIDTH = 8
_SCALAR_TYPES = INTEGER_TYPES | FLOAT_TYPES | {str, np.str_, bytes, bool, np.bool_, type(None)}
_TERMINATOR = msgspec.msgpack.encode(None)  # numpy would strip a key's trailing zero bytes.
_encoder = msgspec.msgpack.Encoder(enc_hook=lambda scalar: scalar.item())


def is_int64(value: Any) -> bool:
    return type(value) in INTEGER_TYPES and -(2**63) <= int(value) < 2**63


def _is_packable(key: Any) -> bool:
    return all(
        type(item) in _SCALAR_TYPES and item == item and (type(item) is not int or -(2**63) <= item < 2**64)
        for item in (key if type(key) is tuple else (key,))
    )


def _get_integer_width(key: Any) -> int:
    """Return 0 unless `key` is an int64, or a tuple of at least one."""
    if type(key) is tuple:
        return INTEGER_WIDTH * len(key) + 1 if key and all(map(is_int64, key)) else 0
    return INTEGER_WIDTH if is_int64(key) else 0


def _view_columns(keys: Keys) -> Any:
    """Return the integers of each tuple. They are big-endian, so that consecutive events are nearly sorted."""
    return keys.view(np.uint8).reshape(len(keys), keys.itemsize)[:, :-1].view(">i8")


def _pack_integers(keys: list[Any], width: int) -> Keys:
    if width == INTEGER_WIDTH:
        return np.fromiter(map(operator.index, keys), np.int64, len(keys))
    packed = np.zeros(len(keys), get_key_dtype(width))
    integers = np.fromiter(map(operator.index, itertools.chain.from_iterable(keys)), np.int64)
    _view_columns(packed)[:] = integers.reshape(len(keys), -1)
    return packed


def _pack_encoded(keys: list[Any], indexes: Offsets) -> list[tuple[Offsets, Keys]]:
    try:
        encoded = list(map(_encoder.encode, keys))
    except UnicodeEncodeError as error:
        raise OutputError(f"a string is not valid Unicode: {error}") from error
    strings = np.fromiter(map(operator.add, encoded, itertools.repeat(_TERMINATOR)), object)
    widths = 1 << np.frexp(np.maximum(np.fromiter(map(len, encoded), np.int64), INTEGER_WIDTH))[1].astype(np.int64)
    return [
        (indexes[widths == width], strings[widths == width].astype(get_key_dtype(width))) for width in np.unique(widths)
    ]


def _pack_uniform_keys(keys: list[Any]) -> list[tuple[Offsets, Keys]] | None:
    """Pack keys of one kind without a Python call for each. Returns None for others."""
    key_types, indexes = set(map(type, keys)), np.arange(len(keys))
    items = list(itertools.chain.from_iterable(keys)) if key_types == {tuple} else keys
    item_types = key_types if items is keys else set(map(type, items))
    lengths = {1} if items is keys else set(map(len, keys))
    has_nan = item_types & FLOAT_TYPES and any(map(operator.ne, items, items))
    if not items or len(lengths) > 1 or not item_types <= _SCALAR_TYPES or has_nan:
        return None
    with suppress(OverflowError):
        if item_types <= INTEGER_TYPES and (width := _get_integer_width(keys[0])):
            return [(indexes, _pack_integers(keys, width))]
        (length,) = lengths
        if any(INTEGER_TYPES.isdisjoint(map(type, items[column::length])) for column in range(length)):
            return _pack_encoded(keys, indexes)
    return None


def pack_keys(keys: list[Any]) -> list[tuple[Offsets, Keys]]:
    """For each width, return the indexes of its `keys` and their array. Keys of other types, and NaN, are omitted."""
    if groups := _pack_uniform_keys(keys):
        return groups
    keys = [key if type(key) in _SCALAR_TYPES else decode_plain(encode_plain(key)) for key in keys]
    widths = np.array([_get_integer_width(key) if _is_packable(key) else -1 for key in keys])
    groups = []
    for width in np.unique(widths[widths >= 0]):
        indexes = np.flatnonzero(widths == width)
        selected = [keys[index] for index in indexes]
        groups += [(indexes, _pack_integers(selected, width))] if width else _pack_encoded(selected, indexes)
    return groups


def get_key_dtype(width: int) -> str:
    return "i8" if width == INTEGER_WIDTH else f"S{width}"


def unpack_keys(keys: Keys) -> list[Any]:
    if keys.itemsize % INTEGER_WIDTH == 1:
        return list(zip(*_view_columns(keys).T.astype(np.int64).tolist(), strict=True))
    items: list[Any] = keys.tolist()
    if keys.itemsize == INTEGER_WIDTH:
        return items
    array_header = b"\xdd" + (2 * len(items)).to_bytes(4, "big")
    try:
        items = msgspec.msgpack.decode(array_header + b"".join(items))[::2]
    except (msgspec.DecodeError, ValueError) as error:
        raise ProtocolError(f"malformed key in an output: {error}") from error
    return [tuple(item) if type(item) is list else item for item in items]
