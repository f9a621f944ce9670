"""A data-only, type-preserving encoding of plain values: dict keys, list and set items, metadata and columns."""

from typing import Any

import msgspec
import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr

from livehist.errors import OutputError, ProtocolError
from livehist.model.codec import Buffer
from livehist.outputs.limits import MAX_NESTING_DEPTH

_NATIVE_TYPES = frozenset({type(None), bool, float, str, bytes})
_COLLECTION_BY_TAG = {collection.__name__: collection for collection in (list, tuple, set, frozenset)}


def encode_integer(value: int) -> bytes:
    return value.to_bytes(value.bit_length() // 8 + 1, "little", signed=True)


def decode_integer(data: bytes) -> int:
    return int.from_bytes(data, "little", signed=True)


def _to_tagged(value: Any, depth: int) -> Any:
    """Return a MessagePack scalar, or a list that starts with a type tag."""
    value_type = type(value)
    if value_type in _NATIVE_TYPES:
        return value
    if isinstance(value, int):
        return int(value) if value.bit_length() < 64 else ["int", encode_integer(value)]
    if depth > MAX_NESTING_DEPTH:
        raise OutputError(f"values are nested more than {MAX_NESTING_DEPTH} levels deep")
    if isinstance(value, list | tuple):
        return ["list" if isinstance(value, list) else "tuple", *[_to_tagged(item, depth + 1) for item in value]]
    if value_type in (set, frozenset):
        items = (_to_tagged(item, depth + 1) for item in value)
        return [value_type.__name__, *sorted(items, key=msgspec.msgpack.encode)]
    if isinstance(value, dict):
        return ["dict", *[_to_tagged(part, depth + 1) for item in value.items() for part in item]]
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, np.generic) and value.dtype.kind in "biufS" and value_type is not np.longdouble:
        return _to_tagged(value.item(), depth)
    if value_type in (np.ndarray, np.recarray) and not value.dtype.hasobject:
        return ["array", _to_tagged(dtype_to_descr(value.dtype), depth + 1), value.shape, value.tobytes()]
    raise OutputError(
        f"an item of type {value_type.__name__} is not plain data (None, numbers, strings, bytes, numpy arrays "
        "without objects, and containers of these); put awkward arrays in livehist.Column"
    )


def _from_tagged(value: Any) -> Any:
    if type(value) is not list:
        return value
    tag, *items = value
    if tag == "int":
        return decode_integer(*items)
    if tag == "array":
        description, shape, data = items
        return np.frombuffer(data, descr_to_dtype(_from_tagged(description))).reshape(shape).copy()
    items = [_from_tagged(item) for item in items]
    return dict(zip(items[::2], items[1::2], strict=True)) if tag == "dict" else _COLLECTION_BY_TAG[tag](items)


def encode_plain(value: Any) -> bytes:
    try:
        return msgspec.msgpack.encode(_to_tagged(value, 0))
    except UnicodeEncodeError as error:
        raise OutputError(f"a string is not valid Unicode: {error}") from error


def decode_plain(data: Buffer) -> Any:
    try:
        return _from_tagged(msgspec.msgpack.decode(data))
    except (msgspec.DecodeError, ValueError, TypeError, LookupError, SyntaxError, RecursionError) as error:
        raise ProtocolError(f"malformed plain value in an output: {error}") from error
