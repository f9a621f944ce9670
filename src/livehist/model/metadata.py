"""The stored form of a data set's metadata: MessagePack's types, and a tagged dict for each value of another type."""

from collections.abc import Mapping
from datetime import date, datetime
from decimal import Decimal
from typing import Any

import numpy as np

_TYPE_KEY = "livehist.type"
_PLAIN_TYPES = (type(None), bool, int, float, str, bytes)
_COLLECTION_BY_NAME: dict[str, Any] = {"frozenset": frozenset, "set": set, "tuple": tuple}
_PARSER_BY_NAME: dict[str, Any] = {"date": date.fromisoformat, "datetime": datetime.fromisoformat, "Decimal": Decimal}


def encode_metadata(value: Any) -> Any:
    """Return the stored form of `value`, or raise `TypeError` if `decode_metadata` could not restore its type."""
    value_type = type(value)
    if value_type in _PLAIN_TYPES:
        return value
    if isinstance(value, list):
        return list(map(encode_metadata, value))
    if isinstance(value, Mapping):
        return {_encode_key(key): encode_metadata(item) for key, item in value.items()}
    if value_type in _COLLECTION_BY_NAME.values():
        return {_TYPE_KEY: value_type.__name__, "items": list(map(encode_metadata, value))}
    if value_type in (date, datetime, Decimal):
        return {_TYPE_KEY: value_type.__name__, "text": str(value)}
    if value_type in (np.bool_, np.str_):
        return value.item()
    if (value_type is np.ndarray or isinstance(value, np.generic)) and value.dtype.kind in "biufU":
        shape = list(value.shape) if value_type is np.ndarray else None
        return {_TYPE_KEY: value.dtype.str, "shape": shape, "items": value.ravel().tolist()}
    raise TypeError(f"it has a value of type {value_type.__name__}")


def _encode_key(key: Any) -> Any:
    if type(key) is tuple:  # MessagePack restores a tuple that is a key.
        return tuple(map(_encode_key, key))
    if isinstance(key, np.generic):  # It equals its Python value, and has the same hash.
        key = key.item()
    if type(key) not in _PLAIN_TYPES:
        raise TypeError(f"it has a key of type {type(key).__name__}")
    return key


def decode_metadata(value: Any) -> Any:
    """Return a new copy of the value that `encode_metadata` received."""
    if type(value) is list:
        return list(map(decode_metadata, value))
    if type(value) is not dict:
        return value
    if (type_name := value.get(_TYPE_KEY)) is None:
        return {key: decode_metadata(item) for key, item in value.items()}
    if type_name in _COLLECTION_BY_NAME:
        return _COLLECTION_BY_NAME[type_name](map(decode_metadata, value["items"]))
    if type_name in _PARSER_BY_NAME:
        return _PARSER_BY_NAME[type_name](value["text"])
    array = np.array(value["items"], type_name)
    return array[0] if value["shape"] is None else array.reshape(value["shape"])
