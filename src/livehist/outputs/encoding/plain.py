"""A data-only, type-preserving encoding of plain values: dict keys, list and set items, metadata and columns."""

import functools
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr

from livehist.errors import OutputError, ProtocolError
from livehist.model.codec import Buffer
from livehist.model.ordered_sets import get_plain_class
from livehist.outputs.encoding.plain_classes import has_named_class, restore_value, split_value
from livehist.outputs.limits import MAX_NESTING_DEPTH

_NATIVE_TYPES = frozenset({type(None), bool, float, str, bytes})
_MAX_CACHED_BYTES = 1024
_COLLECTION_BY_TAG = {collection.__name__: collection for collection in (list, tuple, set, frozenset)}


def encode_integer(value: int) -> bytes:
    return value.to_bytes(value.bit_length() // 8 + 1, "little", signed=True)


def decode_integer(data: bytes) -> int:
    return int.from_bytes(data, "little", signed=True)


def _to_tagged(value: Any, depth: int, split_other: Callable[[Any], Any] | None) -> Any:
    """Return a MessagePack scalar, or a list that starts with a type tag."""
    value_type = type(value)
    if value_type in _NATIVE_TYPES:
        return value
    if value_type is int:
        return value if value.bit_length() < 64 else ["int", encode_integer(value)]
    if depth > MAX_NESTING_DEPTH:
        raise OutputError(f"values are nested more than {MAX_NESTING_DEPTH} levels deep")
    if (value_type := get_plain_class(value_type)) in (list, tuple, set, frozenset):
        tag, items = value_type.__name__, value
    elif has_named_class(value):
        tag, items = "named", split_value(value)
    elif isinstance(value, list):
        tag, items = "list", value
    elif isinstance(value, dict):
        tag, items = "dict", [part for item in value.items() for part in item]
    elif isinstance(value, str):
        return str.__str__(value)
    elif isinstance(value, np.generic) and value.dtype.kind in "biufS" and value_type is not np.longdouble:
        return _to_tagged(value.item(), depth, None)
    elif value_type in (np.ndarray, np.recarray) and not value.dtype.hasobject:
        return ["array", _to_tagged(dtype_to_descr(value.dtype), depth + 1, None), value.shape, value.tobytes()]
    elif split_other and (items := split_other(value)):
        tag = "other"
    else:
        raise OutputError(
            f"an item of type {value_type.__name__} is not plain data (None, numbers, strings, bytes, enum members, "
            "numpy arrays without objects, and containers of these)"
        )
    tagged = [_to_tagged(item, depth + 1, split_other) for item in items]
    return [tag, *(sorted(tagged, key=msgspec.msgpack.encode) if value_type in (set, frozenset) else tagged)]


def _from_tagged(value: Any, restore_other: Callable[..., Any] | None) -> Any:
    if type(value) is not list:
        return value
    tag, *items = value
    if tag == "int":
        return decode_integer(*items)
    if tag == "array":
        description, shape, data = items
        return np.frombuffer(data, descr_to_dtype(_from_tagged(description, None))).reshape(shape).copy()
    items = [_from_tagged(item, restore_other) for item in items]
    if tag == "named":
        return restore_value(*items)
    if tag == "other" and restore_other:
        return restore_other(*items)
    return dict(zip(items[::2], items[1::2], strict=True)) if tag == "dict" else _COLLECTION_BY_TAG[tag](items)


def encode_plain(value: Any, split_other: Callable[[Any], Any] | None = None) -> bytes:
    """`split_other` converts an item of another type to the plain arguments of `restore_other`, or returns None."""
    try:
        return msgspec.msgpack.encode(_to_tagged(value, 0, split_other))
    except UnicodeEncodeError as error:
        raise OutputError(f"a string is not valid Unicode: {error}") from error


def decode_plain(data: Buffer, restore_other: Callable[..., Any] | None = None) -> Any:
    try:
        return _from_tagged(msgspec.msgpack.decode(data), restore_other)
    except (msgspec.DecodeError, ValueError, TypeError, LookupError, SyntaxError, RecursionError) as error:
        raise ProtocolError(f"malformed plain value in an output: {error}") from error


def decode_attributes(data: bytes) -> dict[str, Any]:
    """Like `decode_plain`, for a dict that many histograms or axes repeat. The result shares no mutable value."""
    flat = _decode_flat_dict(data) if len(data) <= _MAX_CACHED_BYTES else None
    return decode_plain(data) if flat is None else flat.copy()


@functools.lru_cache(1024)
def _decode_flat_dict(data: bytes) -> dict[str, Any] | None:
    value = decode_plain(data)
    return value if _NATIVE_TYPES.issuperset(map(type, value.values())) else None
