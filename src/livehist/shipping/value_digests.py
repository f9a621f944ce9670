"""Digests of arbitrary objects, which are equal for the values of two imports of one module.

A pickle would not do: it depends on the identity of strings, and fails as a whole for one lock or open file.
"""

import argparse
import dis
import enum
import functools
import itertools
import re
import sys
import threading
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Container, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from contextvars import ContextVar
from pathlib import PurePath
from types import CellType, CodeType, FunctionType, MappingProxyType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import xxhash

from livehist.model.ordered_sets import get_plain_class
from livehist.shipping.bytecode import JUMP_OPCODES, NAME_OPCODES, Instruction, list_instructions
from livehist.shipping.instance_attributes import get_defined_attribute
from livehist.shipping.local_modules import is_local_module
from livehist.shipping.model_defaults import DEFAULTS_NAME, get_model_defaults
from livehist.shipping.numba_objects import get_data_address, is_jitclass, is_jitclass_instance, list_field_values
from livehist.shipping.output_devices import get_stream_names, is_console
from livehist.shipping.pickling import (
    CachedFunction,
    get_context_values,
    is_importable,
    is_replaced_module,
    list_global_generators,
    pickle_or_omit,
)

_NUMBER_TYPES = frozenset({type(None), bool, int, float, complex})
_TEXT_BLOCK_LENGTH = 1 << 16
_ADDRESS = re.compile(r"0x[0-9a-fA-F]+")
# `__reduce_ex__` can return new objects without end, as for a mock.
MAX_DEPTH = 200
_CALL_PREPARATION_NAMES = frozenset({"NOP", "PRECALL", "PUSH_NULL"})
_PACKAGE_DIRECTORY = re.compile(r"^/.*/(?:site|dist)-packages\b")
_BUILTIN_ATTRIBUTE = re.compile(r"_.*_|cache_clear|cache_parameters")
_MAX_DATABASE_ROW_COUNT = 100_000
_DATA_PACKAGES = frozenset({"awkward", "boost_histogram", "hist", "numpy", "pandas"})
_DATA_HOLDER_TYPES = (argparse.Namespace, functools.partial, MethodType, SimpleNamespace)


@functools.lru_cache(maxsize=8192)
def _describe_instructions(code: CodeType) -> str:
    """Omit how a call is prepared, which depends on whether the module imports the callee's owner at its top level.

    IPython's autoreload compiles an edited function without the rest of its module.
    """
    index_by_offset, instructions = {}, list[Instruction]()
    for instruction in list_instructions(code):
        index_by_offset[instruction.offset] = len(instructions)
        if instruction.opname not in _CALL_PREPARATION_NAMES:
            instructions.append(instruction)
    steps = [
        (
            "LOAD_ATTR" if name == "LOAD_METHOD" else name,
            index_by_offset[value] if opcode in JUMP_OPCODES else value if opcode in NAME_OPCODES else argument,
        )
        for name, opcode, argument, value, _ in instructions
    ]
    handlers = [
        [index_by_offset.get(offset) for offset in (entry.start, entry.end, entry.target)]
        for entry in dis._parse_exception_table(code)  # type: ignore[attr-defined]
    ]
    return repr((steps, handlers, code.co_varnames))


def _get_type_name(value: object) -> str:
    """An executor has its own class of numba functions."""
    return str(get_plain_class(type(value)).__qualname__).replace("SharingDispatcher", "CPUDispatcher")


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
    if isinstance(value, functools.partial):  # `update_wrapper` may have given it `__wrapped__`.
        return [value.func, value.args, value.keywords]
    if isinstance(value, staticmethod | classmethod) or "__wrapped__" in (getattr(value, "__dict__", None) or ()):
        wrapped = value.__wrapped__
        is_eager = _get_type_name(value) == "CPUDispatcher" and not value._can_compile
        signatures = repr(value.nopython_signatures) if is_eager else None
        return [_get_type_name(value), _list_definition_parts(wrapped) or wrapped, list_members(wrapped), signatures]
    return None


def _list_added_attributes(owner: Any) -> dict[str, Any]:
    """Return the user's attributes of an enum's member, a cached function or an instance of a decorator."""
    attributes = get_defined_attribute(owner, "__dict__") or {}
    is_decorator = "__wrapped__" in attributes and (
        type(owner) is CachedFunction or is_local_module(type(owner).__module__)
    )
    if not (is_decorator or issubclass(type(owner), enum.Enum)):
        return {}
    return {name: item for name, item in attributes.items() if not _BUILTIN_ATTRIBUTE.fullmatch(name)}


def _defines_constructor(owner: type) -> bool:
    """Return whether `__new__` is written in the class, or holds the defaults of a named tuple."""
    function = getattr(vars(owner).get("__new__"), "__func__", None)
    return getattr(function, "__module__", None) == owner.__module__ or bool(vars(owner).get("_field_defaults"))


def list_members(owner: Any) -> dict[str, Any]:
    """Return the assignable attributes of a module or definition, without the interpreter's own."""
    if not isinstance(owner, ModuleType | type | FunctionType):
        return _list_added_attributes(owner)
    if is_jitclass(owner):  # Its own are numba's, and differ in each import.
        return list_members(owner.__base__)  # type: ignore[union-attr]
    members = {
        name: value
        for name, value in list(vars(owner).items())
        if isinstance(value, FunctionType) or not (name.startswith("__") and name.endswith("__"))
    }
    members.pop("__annotate_func__", None)  # In Python 3.14, its closure has the whole class, with its caches.
    if isinstance(owner, FunctionType):
        members.pop("_clear_cache", None)  # A bound method of the cache of `singledispatch`.
        members |= {"__defaults__": owner.__defaults__, "__kwdefaults__": owner.__kwdefaults__}
    elif isinstance(owner, type) and _defines_constructor(owner):
        members["__new__"] = owner.__new__
    elif isinstance(owner, type) and (defaults := get_model_defaults(owner)):
        members[DEFAULTS_NAME] = defaults
    return members


def _omit_resources(values: dict[str, Any], get_default: Callable[[str], Any]) -> dict[str, Any]:
    """A thread or context creates its own connection or session, which is absent or None until then.

    None counts if it overrides a default.
    """
    settings = {}
    for name, value in values.items():
        with suppress(Exception):
            if (value is not None or get_default(name) is not None) and pickle_or_omit(value):
                settings[name] = value
    return settings


def _list_database_rows(connection: Any) -> list[str]:
    """The bytes of a file change with each transaction. A database in memory may be a cache."""
    has_file = any(row[2] for row in connection.execute("PRAGMA database_list"))
    return list(itertools.islice(connection.iterdump(), _MAX_DATABASE_ROW_COUNT)) if has_file else []


def is_unusable_connection(value: Any) -> bool:
    """Return whether `value` is an SQLite connection whose rows this thread cannot read for a comparison."""
    if type(value) is not getattr(sys.modules.get("sqlite3"), "Connection", None):
        return False
    try:
        value.cursor()
    except sys.modules["sqlite3"].ProgrammingError:
        return True
    return False


def _list_parts(value: Any) -> Sequence[Any]:
    if type(value) in (list, tuple):
        return [repr(value)] if _NUMBER_TYPES.issuperset(map(type, value)) else list(value)
    if type(value) in (dict, MappingProxyType):
        return [list(value), list(value.values())]
    match value:
        case ModuleType():
            return [value.__name__, list_members(value)] if is_replaced_module(value) else [value.__name__]
        case PurePath():
            return [str(value)]
        case re.Pattern():
            return [value.pattern, value.flags]
        case Collection() if type(value).__module__.startswith("numba.typed."):  # Its attributes hold only an address.
            return list(value.items() if hasattr(value, "items") else value)
        case threading.local():
            return [_omit_resources(vars(value), lambda name: getattr(type(value), name, None))]
        case ContextVar():
            return [value.name, _omit_resources(values := get_context_values(value), lambda _: values.get("default"))]
        case ThreadPoolExecutor():  # The names of its threads have a count of the process's pools.
            return [value._max_workers, value._initializer, value._initargs]
        case CodeType():
            return [_describe_instructions(value), value.co_consts]
        case CellType():
            return [value.cell_contents]
        case property() | functools.cached_property():
            return [value.fget, value.fset, value.fdel] if isinstance(value, property) else [value.func]
        case np.ndarray() if type(value) is np.ndarray and value.dtype.kind in "biufc":
            return [value.dtype.str, value.shape, xxhash.xxh3_128_digest(value.ravel().data)]
    if is_console(value) or any(value is generator for generator in list_global_generators()):
        return []
    if callable(value) and is_importable(value):
        return [value.__module__, value.__qualname__]
    if (parts := _list_definition_parts(value)) is not None:
        return [parts, list_members(value)]
    if type(value) is getattr(sys.modules.get("sqlite3"), "Connection", None):
        return _list_database_rows(value)
    if is_jitclass_instance(value):
        return list_field_values(value)
    if isinstance(reduction := value.__reduce_ex__(4), str):
        return [reduction]
    is_default_dict = issubclass(type(value), defaultdict)  # Its reduction omits the attributes of a subclass.
    attributes = get_defined_attribute(value, "__dict__") if is_default_dict else None
    return [*reduction[1:3], *(list(items or ()) for items in reduction[3:5]), *([attributes] if attributes else [])]


def _list_structure_parts(
    package_names: Collection[str], float_arrays: list[Any] | None, value: Any
) -> Sequence[Any] | None:
    """Like `_list_parts`, but return None for what can differ with the machine or with livehist's patches."""

    def is_shipped(item: Any) -> bool:
        return str(getattr(item, "__module__", None)).partition(".")[0] in package_names

    if isinstance(value, dict | MappingProxyType):
        return [list(value), list(value.values())]
    if isinstance(value, list | tuple | deque):
        return list(value)
    if isinstance(value, np.ndarray):
        if float_arrays is not None and value.dtype.kind == "f":
            float_arrays.append(np.asarray(value))
            return [value.dtype.str, value.shape]
        is_hashed = value.dtype.kind in "biuSU" or (float_arrays is not None and value.dtype.kind == "c")
        return [value.dtype.str, value.shape, value.tobytes() if is_hashed else None]
    if float_arrays is not None and type(value).__module__.partition(".")[0] in _DATA_PACKAGES and not callable(value):
        return _list_parts(value)
    if isinstance(value, CellType | ModuleType | PurePath | re.Pattern):
        return _list_parts(value)
    if isinstance(value, staticmethod | classmethod) or "__wrapped__" in (getattr(value, "__dict__", None) or ()):
        wrapped = value.__wrapped__  # Its defaults are no variables of their own.
        defaults = [getattr(wrapped, name, None) for name in ("__defaults__", "__kwdefaults__")]
        return [wrapped, *defaults] if is_shipped(wrapped) else None
    if isinstance(value, type | FunctionType):
        closure = value.__closure__ if isinstance(value, FunctionType) else None
        return [value.__module__, value.__qualname__, closure] if is_shipped(value) else None
    if not isinstance(value, _DATA_HOLDER_TYPES) and not is_shipped(type(value)):
        return None
    cached_names = [
        name
        for name in getattr(value, "__dict__", ())
        if isinstance(getattr(type(value), name, None), functools.cached_property)
    ]
    parts = _list_parts(value)  # The attributes of an instance are a dict among them, or None if there are none.
    return [
        ({name: item for name, item in part.items() if name not in cached_names} or None)
        if type(part) is dict
        else part
        for part in parts
    ]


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


def compute_digest(
    value: Any,
    directories: Iterable[str] = (),
    ignored_types: tuple[type, ...] = (),
    floats: list[Any] | None = None,
    known_objects: Container[Any] = (),
) -> bytes:
    """Hash the content of `value`, except for `directories` in strings, and the state of `ignored_types`.

    With `floats`, each float and array of floats is appended to that list instead. `known_objects` that are not
    callable count by their identity.
    """
    prefixes = _sort_prefixes(tuple(directories))
    if type(value) is FunctionType and not value.__closure__:
        return _compute_function_digest(tuple(_list_function_parts(value)), prefixes)

    def list_parts(item: Any) -> Sequence[Any]:
        if isinstance(item, ignored_types):
            return []
        if item in known_objects and not callable(item):
            return [id(item)]
        if floats is not None and isinstance(item, np.ndarray | np.floating) and item.dtype.kind == "f":
            floats.append(item)
            return [item.dtype.str, item.shape]
        if floats is not None and type(item) in (list, tuple):
            floats.extend(part for part in item if type(part) is float)
            return [0.0 if type(part) is float else part for part in item]
        try:
            return [_compute_code_digest(item, prefixes)] if type(item) is CodeType else _list_parts(item)
        except Exception:  # An extension type that cannot be pickled shows only its `repr`.
            return [_ADDRESS.sub("", _remove_directories(repr(item), prefixes))]

    return _hash_parts(_list_definition_parts(value) or value, prefixes, list_parts, _NUMBER_TYPES)


def compute_structure_digest(
    value: Any, directories: Iterable[str], package_names: Collection[str], float_arrays: list[Any] | None = None
) -> bytes:
    """Hash what equal imports agree on between machines: no floats, and no objects of other than `package_names`.

    With `float_arrays`, include floats, and the arrays, tables and histograms of the common libraries. Only arrays of
    floats are appended to that list instead.
    """

    def list_parts(item: Any) -> Sequence[Any] | None:
        try:
            return _list_structure_parts(package_names, float_arrays, item)
        except Exception:
            return None

    number_types = _NUMBER_TYPES - {float, complex} if float_arrays is None else _NUMBER_TYPES
    return _hash_parts(value, _sort_prefixes(tuple(directories)), list_parts, number_types)


def _remove_directories(text: str, prefixes: tuple[str, ...]) -> str:
    if "/" not in text:
        return text
    text = _PACKAGE_DIRECTORY.sub("\x01", text) if prefixes and "-packages" in text else text
    return functools.reduce(lambda text, prefix: text.replace(prefix, "\0"), prefixes, text)


def _hash_text(text: str) -> bytes:
    """Encoding a long `text` in blocks gives the same digest, without a copy of all of it."""
    if len(text) <= _TEXT_BLOCK_LENGTH:
        return xxhash.xxh3_128_digest(text.encode(errors="surrogatepass"), seed=1)
    hasher = xxhash.xxh3_128(seed=1)
    for start in range(0, len(text), _TEXT_BLOCK_LENGTH):
        hasher.update(text[start : start + _TEXT_BLOCK_LENGTH].encode(errors="surrogatepass"))
    return hasher.digest()


def _hash_parts(
    value: Any,
    prefixes: tuple[str, ...],
    list_parts: Callable[[Any], Sequence[Any] | None],
    number_types: frozenset[type],
) -> bytes:
    """All objects whose parts are None have one digest."""
    digest_by_id: dict[int, tuple[object, bytes]] = {}  # Holding each object keeps its ID unique.
    digest_by_id |= dict.fromkeys(get_stream_names(), (None, b"stream"))

    def hash_value(item: Any, depth: int) -> bytes:
        if type(item) is str:
            return _hash_text(_remove_directories(item, prefixes))
        if type(item) in number_types:
            return xxhash.xxh3_128_digest((hex(item) if type(item) is int else repr(item)).encode(), seed=2)
        if type(item) is bytes:
            return xxhash.xxh3_128_digest(item, seed=3)
        key = get_data_address(item) if is_jitclass_instance(item) else id(item)
        if key not in digest_by_id:
            hasher = xxhash.xxh3_128(_get_type_name(item).encode())
            digest_by_id[key] = item, hasher.digest()  # The digest of a cyclic reference.
            if issubclass(type(item), set | frozenset):  # `isinstance` raises for a dead `weakref.proxy`.
                hasher.update(b"".join(sorted(hash_value(member, depth + 1) for member in item)))
            elif (parts := list_parts(item) if depth < MAX_DEPTH else ()) is None:
                hasher.reset()
            else:
                for part in parts:
                    hasher.update(hash_value(part, depth + 1))
            digest_by_id[key] = item, hasher.digest()
        return digest_by_id[key][1]

    return hash_value(value, 0)
