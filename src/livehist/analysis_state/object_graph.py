"""The classification of the objects in an analysis's state: which records each needs, and what it refers to."""

import ctypes
import datetime
import decimal
import functools
import gc
import io
import itertools
import logging
import random
import re
import struct
import sys
import threading
import types
import weakref
from collections.abc import Iterable, Iterator, KeysView
from pathlib import PurePath
from typing import Any

import boost_histogram
import numpy as np
from numba.core.dispatcher import Dispatcher

from livehist.analysis_state import state_records as records
from livehist.shipping.pickling import CachedFunction
from livehist.shipping.random_state import GENERATOR_TYPES

_STATELESS_TYPES = (
    ctypes.CDLL,
    datetime.date,
    datetime.timedelta,
    decimal.Decimal,
    logging.Handler,
    logging.Logger,
    np.dtype,
    np.bool_,
    np.character,
    np.number,
    np.ufunc,
    PurePath,
    random.SystemRandom,
    range,
    re.Pattern,
    type(threading.Lock()),
    type(threading.RLock()),
    types.CodeType,
    types.GetSetDescriptorType,
    types.MemberDescriptorType,
    types.MethodDescriptorType,
    types.WrapperDescriptorType,
    types.GenericAlias,
    types.UnionType,
    weakref.ref,
)
# Prefixes of the qualified names of classes whose instances do not change when they are used.
_READ_ONLY_TYPE_PREFIXES = (
    "_abc.",
    "correctionlib._core.",
    "correctionlib.highlevel.",
    "livehist.analysis_state.numba_cache.",
    "numba.core.ccallback.",
    "numba.core.extending.",
    "numba.core.registry.",
    "numba.core.types.",
    "numba.np.ufunc.",
    "onnxruntime.",
    "pandas._libs.index.",  # Lookup tables of immutable indexes.
    "pandas._libs.internals.BlockValuesRefs",  # Weak references, for copy-on-write.
    "typing.",
)
# Their references to other objects never change.
_IMMUTABLE_TYPES = (
    *(bytes, float, frozenset, int, str, tuple, classmethod, property, staticmethod, functools.partial, memoryview),
    *(types.BuiltinMethodType, types.MappingProxyType, types.MethodType, types.MethodWrapperType),
    *(type(view) for view in (vars().keys(), vars().values(), vars().items())),
)
_CTYPES_NUMBER_TYPES = (
    *(ctypes.c_int8, ctypes.c_int16, ctypes.c_int32, ctypes.c_int64, ctypes.c_float, ctypes.c_double),
    *(ctypes.c_uint8, ctypes.c_uint16, ctypes.c_uint32, ctypes.c_uint64, ctypes.c_longdouble),
)
_RECORD_CLASS_BY_TYPE: dict[Any, type[records.Record]] = {
    dict: records.DictRecord,
    set: records.SetRecord,
    records.COLLECTION_TYPES: records.CollectionRecord,
    records.BUFFER_TYPES: records.BufferRecord,
    _CTYPES_NUMBER_TYPES: records.CtypesNumberRecord,
    np.ndarray: records.ArrayRecord,
    boost_histogram.Histogram: records.HistogramRecord,
    GENERATOR_TYPES: records.GeneratorRecord,
}
_OWN_NAMES_BY_TYPE = {
    logging.Logger: frozenset({*vars(logging.Logger("")), "manager"}),
    Dispatcher: frozenset(
        {"doc", "func_code", "locals", "overloads", "py_func", "targetctx", "targetoptions", "typingctx"}
    ),
}
_BUILTIN_SLOT_NAMES = {
    types.FunctionType: ("__defaults__", "__kwdefaults__", "__dict__"),
    types.CellType: ("cell_contents",),
}
_RECORDED_TYPES = (*_BUILTIN_SLOT_NAMES, *_RECORD_CLASS_BY_TYPE)
# Extension types whose whole state `iter_records` and `iter_referents` cover.
_TRANSPARENT_TYPES = (*_IMMUTABLE_TYPES, *_RECORDED_TYPES, CachedFunction, threading.local, np.random.Generator)
_PICKLING_METHODS = ("__getstate__", "__reduce__", "__reduce_ex__")
EXTENSION_CHILD_TYPES = (type, types.FunctionType, *_RECORD_CLASS_BY_TYPE)


class LibraryObjects:
    """The globals of installed modules. They are not an analysis's state, even if it imports them by name."""

    def __init__(self) -> None:
        self._module_names: set[str] = set()
        self._objects: dict[int, object] = {}

    def add_modules(self, excluded_names: Iterable[str] = ()) -> None:
        # New modules are at the end. Visiting the others would copy pages that are shared with the template.
        new_names = set(itertools.takewhile(lambda name: name not in self._module_names, reversed(sys.modules)))
        for name in new_names.difference(excluded_names):
            self._module_names.add(name)
            namespace = getattr(sys.modules[name], "__dict__", {})
            self._objects.update((id(value), value) for value in (namespace, *namespace.values()))

    def select_ids(self, object_ids: KeysView[int]) -> set[int]:
        return object_ids & self._objects.keys()

    def __contains__(self, value: object) -> bool:
        return id(value) in self._objects


@functools.lru_cache(maxsize=4096)
def is_stateless(value_type: type) -> bool:
    return (
        issubclass(value_type, _STATELESS_TYPES)
        or f"{value_type.__module__}.{value_type.__name__}".startswith(_READ_ONLY_TYPE_PREFIXES)
        or getattr(value_type, "__livehist_shared__", False)
    )


@functools.lru_cache(maxsize=4096)
def find_own_attribute_names(value_type: type) -> frozenset[str]:
    """Return the attributes of a logger or numba function. It is stateless except for those that the user adds."""
    return next((names for base, names in _OWN_NAMES_BY_TYPE.items() if issubclass(value_type, base)), frozenset())


@functools.lru_cache(maxsize=4096)
def _get_slot_descriptors(value_type: type) -> dict[str, Any]:
    if value_type in _BUILTIN_SLOT_NAMES:
        return {name: vars(value_type)[name] for name in _BUILTIN_SLOT_NAMES[value_type]}
    return {
        name: member
        for base in reversed(value_type.__mro__)
        if "__slots__" in vars(base) and base is not boost_histogram.Histogram
        for name, member in vars(base).items()
        if type(member) is types.MemberDescriptorType
    }


def is_closed_file(value: Any) -> bool:
    """`with open(path) as file` leaves one in a module. It cannot be pickled, but cannot change either."""
    try:
        return issubclass(type(value), io.IOBase) and bool(value.closed)
    except ValueError:  # A wrapper whose stream was detached.
        return True


def is_restorable_container(value: Any) -> bool:
    """Return whether `value`, a library's global, is a container that the import system does not own."""
    if issubclass(type(value), dict):
        return value is not sys.modules and not dict.__contains__(value, "__spec__")
    return issubclass(type(value), records.COLLECTION_TYPES)


def get_attribute_dict(value: object) -> dict[str, Any] | None:
    if type(value).__dictoffset__ and type(value) is not random.Random:  # Its state includes its attribute.
        return object.__getattribute__(value, "__dict__")  # type: ignore[no-any-return]
    return vars(value) if issubclass(type(value), threading.local) else None


@functools.lru_cache(maxsize=4096)
def _is_extension_type(value_type: Any) -> bool:
    """Return whether instances have state that is not in attributes, and that only a pickle shows."""
    if issubclass(value_type, (types.ModuleType, type, *_TRANSPARENT_TYPES)) or is_stateless(value_type):
        return False
    offsets = (value_type.__dictoffset__, value_type.__weakrefoffset__)
    pointer_count = len(_get_slot_descriptors(value_type)) + sum(offset > 0 for offset in offsets)
    return bool(value_type.__basicsize__ > object.__basicsize__ + pointer_count * struct.calcsize("P"))


@functools.lru_cache(maxsize=4096)
def _defines_pickling(value_type: Any) -> bool:
    is_overridden = (getattr(value_type, name) is not getattr(object, name) for name in _PICKLING_METHODS)
    return not issubclass(value_type, _TRANSPARENT_TYPES) and any(is_overridden)


@functools.lru_cache(maxsize=4096)
def _find_record_class(value_type: type) -> type[records.Record] | None:
    return next((item for base, item in _RECORD_CLASS_BY_TYPE.items() if issubclass(value_type, base)), None)


def is_extension_object(value: Any) -> bool:
    """Also true for a wrapper that defines the pickling of its extension object, like an xgboost `Booster`."""
    value_type: Any = type(value)
    attributes = get_attribute_dict(value) if _defines_pickling(value_type) else None
    return any(map(_is_extension_type, map(type, [value, *(attributes or {}).values()])))


def iter_records(value: Any) -> Iterator[records.Record]:
    """Yield the records of the instance `value`, which is not an extension object."""
    value_type: Any = type(value)
    if descriptors := _get_slot_descriptors(value_type):
        yield records.SlotRecord(value, descriptors)
    record_type = _find_record_class(value_type)
    if record_type is not None and (record_type is not records.ArrayRecord or value.flags.writeable):
        yield record_type(value)


def iter_referents(value: Any) -> Iterator[Any]:
    """Yield the objects that the instance `value` refers to outside its records."""
    value_type = type(value)
    yield value_type
    if value_type is types.FunctionType:
        yield value.__closure__
    elif value_type is CachedFunction:
        # Only the garbage collector exposes the entries: the keys and results of a bounded cache, then the table.
        referents = [item for item in gc.get_referents(value) if item is not vars(value)]
        table = next(item for item in reversed(referents) if type(item) is dict)
        yield from (item for item in referents if item is not table)
        yield from table.values() if value.cache_info().maxsize is None else ()
    elif issubclass(value_type, np.random.Generator):
        yield value.bit_generator
    elif issubclass(value_type, (dict, *_IMMUTABLE_TYPES)) and value_type is not dict:
        yield from gc.get_referents(value)
