"""Digests of arbitrary objects, which are equal for the values of two imports of one module.

A pickle would not do: it depends on the identity of strings, and fails as a whole for one lock or open file.
"""

import functools
import re
from collections.abc import Iterable, Sequence
from pathlib import PurePath
from types import CellType, CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any

import numpy as np
import xxhash

from livehist.shipping.pickling import is_importable

_NUMBER_TYPES = frozenset({type(None), bool, int, float, complex})
_ADDRESS = re.compile(r"0x[0-9a-fA-F]+")
# `__reduce_ex__` can return new objects without end, as for a mock.
MAX_DEPTH = 200


def _list_function_parts(function: FunctionType) -> list[Any]:
    """Return the module name, code and closure of `function`, without the cache that `singledispatch` fills."""
    cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
    cache_names = ("cache_token", "dispatch_cache") if function.__globals__ is vars(functools) else ()
    closure = tuple(cell for name, cell in cells.items() if name not in cache_names)
    return [function.__module__, function.__code__, closure]


def _list_definition_parts(value: Any) -> Sequence[Any] | None:
    """Return what determines a function, class or decorated function, or None for any other object."""
    if isinstance(value, FunctionType):
        return _list_function_parts(value)
    if isinstance(value, type):
        return [value.__module__, value.__qualname__, value.__bases__, is_importable(value)]
    if isinstance(value, staticmethod | classmethod) or "__wrapped__" in getattr(value, "__dict__", ()):
        wrapped = value.__wrapped__
        return [type(value), _list_definition_parts(wrapped) or wrapped, list_members(wrapped)]
    return None


def list_members(owner: Any) -> dict[str, Any]:
    """Return the assignable attributes of a module, class or function, without the interpreter's own."""
    if not isinstance(owner, ModuleType | type | FunctionType):
        return {}
    members = {
        name: value
        for name, value in list(vars(owner).items())
        if isinstance(value, FunctionType) or not (name.startswith("__") and name.endswith("__"))
    }
    if isinstance(owner, FunctionType):
        members.pop("_clear_cache", None)  # A bound method of the cache of `singledispatch`.
        members |= {"__defaults__": owner.__defaults__, "__kwdefaults__": owner.__kwdefaults__}
    return members


def _list_parts(value: Any) -> Sequence[Any]:
    if type(value) in (list, tuple):
        return [repr(value)] if _NUMBER_TYPES.issuperset(map(type, value)) else list(value)
    if type(value) in (dict, MappingProxyType):
        return [list(value), list(value.values())]
    match value:
        case ModuleType():
            return [value.__name__]
        case PurePath():
            return [str(value)]
        case CodeType():
            return [value.co_code, value.co_exceptiontable, value.co_consts, repr((value.co_names, value.co_varnames))]
        case CellType():
            return [value.cell_contents]
        case property() | functools.cached_property():
            return [value.fget if isinstance(value, property) else value.func]
        case np.ndarray() if type(value) is np.ndarray and value.dtype.kind in "biufc":
            return [value.dtype.str, value.shape, xxhash.xxh3_128_digest(value.ravel().data)]
    if callable(value) and is_importable(value):
        return [value.__module__, value.__qualname__]
    if (parts := _list_definition_parts(value)) is not None:
        return [parts, list_members(value)]
    if isinstance(reduction := value.__reduce_ex__(4), str):
        return [reduction]
    return [*reduction[1:3], *(list(items or ()) for items in reduction[3:5])]


@functools.lru_cache(maxsize=8192)
def _compute_code_digest(code: CodeType, directories: tuple[str, ...]) -> bytes:
    """Code is immutable, and is most of what a submission hashes."""
    return compute_digest(_list_parts(code), directories)


@functools.lru_cache(maxsize=8192)
def _compute_function_digest(parts: tuple[Any, ...], directories: tuple[str, ...]) -> bytes:
    """`parts` are the definition parts of a function without a closure, which are all immutable."""
    return compute_digest(list(parts), directories)


@functools.lru_cache(maxsize=64)
def _sort_prefixes(directories: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(sorted(filter(None, (directory.rstrip("/") for directory in directories)), key=len, reverse=True))


def compute_digest(value: Any, directories: Iterable[str] = (), ignored_types: tuple[type, ...] = ()) -> bytes:
    """Hash the content of `value`, except for `directories` in strings and the state of `ignored_types`."""
    prefixes = _sort_prefixes(tuple(directories))
    if type(value) is FunctionType and not value.__closure__:
        return _compute_function_digest(tuple(_list_function_parts(value)), prefixes)
    digest_by_id: dict[int, tuple[object, bytes]] = {}  # Holding each object keeps its ID unique.

    def remove_directories(text: str) -> str:
        return functools.reduce(lambda text, prefix: text.replace(prefix, "\0"), prefixes, text)

    def hash_value(item: Any, depth: int) -> bytes:
        if type(item) is str:
            return xxhash.xxh3_128_digest(remove_directories(item).encode(errors="surrogatepass"), seed=1)
        if type(item) in _NUMBER_TYPES:
            return xxhash.xxh3_128_digest((hex(item) if type(item) is int else repr(item)).encode(), seed=2)
        if type(item) is bytes:
            return xxhash.xxh3_128_digest(item, seed=3)
        if id(item) not in digest_by_id:
            hasher = xxhash.xxh3_128(type(item).__qualname__.encode())
            digest_by_id[id(item)] = item, hasher.digest()  # The digest of a cyclic reference.
            if isinstance(item, set | frozenset):
                hasher.update(b"".join(sorted(hash_value(member, depth + 1) for member in item)))
            elif depth < MAX_DEPTH and not isinstance(item, ignored_types):
                try:
                    parts = [_compute_code_digest(item, prefixes)] if type(item) is CodeType else _list_parts(item)
                except Exception:  # An extension type that cannot be pickled shows only its `repr`.
                    parts = [_ADDRESS.sub("", remove_directories(repr(item)))]
                for part in parts:
                    hasher.update(hash_value(part, depth + 1))
            digest_by_id[id(item)] = item, hasher.digest()
        return digest_by_id[id(item)][1]

    return hash_value(_list_definition_parts(value) or value, 0)
