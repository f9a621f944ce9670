"""Objects that share memory or mutable parts, which separate copies in a pickle would no longer share."""

import ctypes
import enum
import gc
import itertools
import logging
import threading
from collections import deque
from collections.abc import Container, Iterable, Iterator
from contextvars import ContextVar
from types import FrameType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds

from livehist.outputs.user_instances import is_histogram_class
from livehist.shipping.output_devices import get_stream_names

SCALAR_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
_CONTAINER_TYPES = (bytearray, ContextVar, deque, dict, list, np.ndarray, set, SimpleNamespace, threading.local)
_SHARED_TYPES = (FrameType, logging.Logger, ModuleType, type)


class _Extent(NamedTuple):
    """The address range of `array`, which is `owner` itself or the bins of the histogram `owner`."""

    start: int
    stop: int
    array: Any
    owner: Any


def _iter_extents(objects: Iterable[Any]) -> Iterator[_Extent]:
    for owner in objects:
        array = owner._hist.view(True) if is_histogram_class(type(owner)) else owner
        if issubclass(type(array), np.ndarray) and array.size and not array.dtype.hasobject:
            yield _Extent(*byte_bounds(array), array, owner)


def _iter_overlapping_groups(extents: Iterable[_Extent]) -> Iterator[list[_Extent]]:
    groups: list[list[_Extent]] = []
    stop = 0
    for extent in sorted(extents, key=lambda extent: extent.start):
        if extent.start >= stop:
            groups.append([])
        groups[-1].append(extent)
        stop = max(stop, extent.stop)
    for group in groups:
        if any(np.shares_memory(first.array, second.array) for first, second in itertools.combinations(group, 2)):
            yield group


def _rebuild_view(base: Any, array_type: Any, layout: dict[str, Any], is_writable: bool) -> Any:
    """Stored queries refer to this function by its name."""
    buffer = base._hist.view(True).T if is_histogram_class(type(base)) else base
    view = np.ndarray(buffer=buffer, **layout).view(array_type)
    view.flags.writeable = is_writable
    return view


def build_view_reductions(objects: Iterable[Any]) -> dict[int, tuple[Any, ...]]:
    """Return, by ID, reductions that rebuild the overlapping arrays among `objects` as views of one base."""
    reductions = {}
    for group in _iter_overlapping_groups(_iter_extents(objects)):
        base = next((extent.owner for extent in group if extent.owner is not extent.array), None)
        if base is None:
            base = bytearray(ctypes.string_at(group[0].start, max(extent.stop for extent in group) - group[0].start))
        for _, _, array, owner in group:
            if owner is array and not getattr(array, "__dict__", None):
                offset = array.ctypes.data - group[0].start
                layout = {"shape": array.shape, "dtype": array.dtype, "offset": offset, "strides": array.strides}
                reductions[id(array)] = _rebuild_view, (base, type(array), layout, array.flags.writeable)
    return reductions


def list_reachable_objects(
    value: Any, *, follows_closures: bool = True, leaf_types: tuple[type, ...] = (), leaves: Container[Any] = ()
) -> list[Any]:
    """Return the objects that are reachable from `value` other than through a class, module, logger, standard stream or
    globals.
    """
    parts: dict[int, Any] = {}
    level, stream_ids = [value], get_stream_names()
    leaf_types += _SHARED_TYPES if follows_closures else (*_SHARED_TYPES, FunctionType)
    while new_parts := {id(item): item for item in level if type(item) not in SCALAR_TYPES and id(item) not in parts}:
        parts |= new_parts
        holders = (
            item
            for key, item in new_parts.items()
            if not (issubclass(type(item), leaf_types) or key in stream_ids or item in leaves)
        )
        level = gc.get_referents(*map(_select_references, holders))
    return list(parts.values())


def _select_references(value: Any) -> Any:
    """Omit the globals of a function, and the compiler to which a numba function refers."""
    if type(value) is FunctionType:
        return value.__closure__
    if callable(value) and str(type(value).__module__).startswith(("numba.", "livehist.")):
        return [value.__wrapped__] if hasattr(value, "__wrapped__") else value
    return value


class AliasFinder:
    """Finds what a value shares with `objects`. Instances count if their class is from one of `module_names`."""

    def __init__(self, objects: Iterable[Any], module_names: Container[str]) -> None:
        self._objects = {
            id(item): item
            for item in objects
            if isinstance(item, _CONTAINER_TYPES)
            or type(item) is object
            or is_histogram_class(type(item))
            or (type(item).__module__ in module_names and not isinstance(item, enum.Enum | type))
        }
        self._extents = list(_iter_extents(self._objects.values()))

    def list_objects(self) -> list[Any]:
        """Return those of `objects` that can be modified."""
        return list(self._objects.values())

    def list_shared_objects(self, parts: list[Any]) -> list[Any]:
        """`parts` are the objects that are reachable from a value."""
        shared = [part for part in parts if id(part) in self._objects]
        if self._extents and (extents := list(_iter_extents(parts))):
            for group in _iter_overlapping_groups([*extents, *self._extents]):
                owners = [extent.owner for extent in group if id(extent.owner) in self._objects]
                shared += owners if len(owners) < len(group) else []
        return shared
