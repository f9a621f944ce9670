"""Reads the entries of a `functools.cache` or `lru_cache` function."""

import functools
import gc
from collections.abc import Hashable
from typing import Any, NamedTuple

from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.pickling import CachedFunction, is_importable


class Call(NamedTuple):
    arguments: tuple[Any, ...]
    keywords: tuple[tuple[str, Any], ...]

    def list_values(self) -> list[Any]:
        return [*self.arguments, *(value for _, value in self.keywords)]


def _find_table(function: Any) -> tuple[list[Any], dict[Hashable, Any]]:
    """Only the garbage collector exposes a cache: the items of its list if it is bounded, and then its table."""
    referents = [
        item for item in gc.get_referents(function) if item is not vars(function) and item is not CachedFunction
    ]
    index = max(index for index, item in enumerate(referents) if type(item) is dict)
    return referents[:index], referents[index]


@functools.cache
def _get_keyword_marker() -> object:
    (function := CachedFunction(lambda name: None, None, False, tuple))(name=None)
    key: Any = next(iter(_find_table(function)[1]))
    return key[0]


def _parse_key(key: Any, is_typed: bool) -> Call:
    if type(key) is not tuple:
        return Call((key,), ())
    marker_index = next((index for index, item in enumerate(key) if item is _get_keyword_marker()), None)
    if marker_index is None:
        return Call(key[: len(key) // 2] if is_typed else key, ())
    items = key[marker_index + 1 :]
    items = items[: (len(items) - marker_index) // 3 * 2] if is_typed else items
    return Call(key[:marker_index], tuple(zip(items[::2], items[1::2], strict=True)))


def list_cache_entries(function: Any) -> list[tuple[Call, Any]]:
    """Return the calls that `function` has cached and their results, the oldest first."""
    (items, table), parameters = _find_table(function), function.cache_parameters()
    pairs: Any = table.items()
    if table and parameters["maxsize"] is not None:
        stride = len(items) // len(table)
        pairs = zip(items[::stride], items[1::stride], strict=True)
    return [(_parse_key(key, parameters["typed"]), result) for key, result in pairs]


def is_plain_argument(value: Any) -> bool:
    """Return whether a copy of `value` finds the same cache entry."""
    if isinstance(value, tuple | frozenset):
        return all(map(is_plain_argument, value))
    value_type: Any = type(value)
    return value_type in SCALAR_TYPES or value_type.__eq__ is not object.__eq__ or is_importable(value)


def has_plain_entries(value: Any) -> bool:
    """Return whether `value` is a cached function whose entries can all be repeated in another process."""
    if type(value) is not CachedFunction:
        return False
    return all(is_plain_argument(tuple(call.list_values())) for call, _ in list_cache_entries(value))
