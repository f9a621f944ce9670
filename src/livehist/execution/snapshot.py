"""Restoration of an analysis's mutable state before each chunk, without running its modules again.

Modules, classes and functions keep their identity. The data in their namespaces, closures and default arguments is
pickled once, together with the analysis object, and unpickled into place for each chunk.
"""

import enum
import functools
import gc
import io
import itertools
import logging
import os
import pickle
import re
import sys
import threading
import types
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import Any

import numpy as np

from livehist.execution.pickling import CachedFunction
from livehist.execution.random_state import GENERATOR_TYPES

_SCALAR_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
_STATELESS_TYPES = (
    enum.Enum,
    logging.Logger,
    np.dtype,
    np.number,
    np.ufunc,
    os.PathLike,
    range,
    re.Pattern,
    type(threading.Lock()),
    type(threading.RLock()),
    types.CodeType,
    types.GetSetDescriptorType,
    types.MemberDescriptorType,
    types.ModuleType,
)
# Prefixes of the qualified names of classes whose instances do not change when they are used.
_READ_ONLY_TYPE_PREFIXES = (
    "_abc.",
    "correctionlib._core.",
    "correctionlib.highlevel.",
    "livehist.execution.numba_cache.",
    "numba.core.ccallback.",
    "numba.core.extending.",
    "numba.core.registry.",
    "numba.core.types.",
    "numba.np.ufunc.",
    "onnxruntime.",
    "typing.",
)
_FUNCTION_WRAPPER_TYPES = (staticmethod, classmethod, property, functools.cached_property, CachedFunction)
_FUNCTION_WRAPPER_ATTRIBUTES = ("__wrapped__", "fget", "fset", "fdel", "func")


def _is_read_only(value: Any) -> bool:
    value_type = type(value)
    if isinstance(value, np.ndarray):
        owns_memory = value.base is None or _is_read_only(value.base)
        return not value.flags.writeable and not value.dtype.hasobject and owns_memory
    return (
        value_type in _SCALAR_TYPES
        or value_type is object
        or issubclass(value_type, _STATELESS_TYPES)
        or f"{value_type.__module__}.".startswith(_READ_ONLY_TYPE_PREFIXES)
        or getattr(value_type, "__livehist_shared__", False)
    )


def _is_special_name(name: str) -> bool:
    return name.startswith("__") and name.endswith("__")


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

    def __contains__(self, value: object) -> bool:
        return id(value) in self._objects


def _restore_namespace(namespace: dict[str, Any], constants: dict[str, Any], variables: dict[str, Any]) -> None:
    namespace.update(constants)
    namespace.update(variables)
    if len(namespace) > len(constants) + len(variables):
        for name in namespace.keys() - constants.keys() - variables.keys() - {"__warningregistry__"}:
            del namespace[name]


def _restore_class(value: type, constants: dict[str, Any], variables: dict[str, Any]) -> None:
    attributes, current = constants | variables, vars(value)
    for name in current.keys() - attributes.keys():
        if not _is_special_name(name):
            type.__delattr__(value, name)
    for name, attribute in attributes.items():
        if name not in current or current[name] is not attribute:
            type.__setattr__(value, name, attribute)


def _restore_function(function: types.FunctionType, state: tuple[Any, Any, dict[str, Any]]) -> None:
    function.__defaults__, function.__kwdefaults__, function.__dict__ = state


def _holds_only_read_only(values: Iterable[Any]) -> bool:
    return all(
        _holds_only_read_only(value) if type(value) is tuple else isinstance(value, type) or _is_read_only(value)
        for value in values
    )


def _clear_mutable_results(function: Any) -> None:
    """Empty an `lru_cache` unless all of its results are read-only, like a `CorrectionSet`."""
    if not function.cache_info().currsize:
        return
    # Only the garbage collector exposes the entries: the keys and results of a bounded cache, then the table.
    referents = [item for item in gc.get_referents(function) if item is not vars(function)]
    table = next(item for item in reversed(referents) if type(item) is dict)
    entries = [item for item in referents if item is not table and item is not function.__wrapped__]
    if function.cache_info().maxsize is None:
        entries += table.items()
    if not _holds_only_read_only(entries):
        function.cache_clear()


class _StatePickler(pickle.Pickler):
    """Writes a pickle for each item of `restorers`. All of them share one memo, which preserves aliasing."""

    def __init__(self, file: io.BytesIO, library_objects: LibraryObjects) -> None:
        super().__init__(file, protocol=5)
        self.shared_objects: dict[int, object] = {}
        self.restorers: list[tuple[Callable[[Any], None], object]] = []
        self.cached_functions: list[object] = []
        self.generators: dict[int, object] = {}
        self._library_objects = library_objects
        self._memory_owners: dict[int, object] = {}

    def persistent_id(self, value: Any) -> int | None:
        if type(value) in _SCALAR_TYPES:
            return None
        if self._share(value):
            return id(value)
        if isinstance(value, np.ndarray):
            self._check_unaliased(value)
        elif isinstance(value, GENERATOR_TYPES):
            self.generators[id(value)] = value
        return None

    def add_namespace(self, namespace: dict[str, Any]) -> None:
        if id(namespace) not in self.shared_objects and namespace not in self._library_objects:
            self.shared_objects[id(namespace)] = namespace
            self._add_attributes(_restore_namespace, namespace, namespace)

    def _add_attributes(self, restore: Callable[..., None], owner: object, attributes: Mapping[str, Any]) -> None:
        constants, variables = {}, {}
        for name, value in list(attributes.items()):
            if self._share(value) or _is_special_name(name):
                constants[name] = value
            else:
                variables[name] = value
        self.restorers.append((functools.partial(restore, owner, constants), variables))

    def _share(self, value: Any) -> bool:
        """Return whether `value` keeps its identity, and schedule the restoration of the state inside it."""
        if id(value) in self.shared_objects:
            return True
        is_constant = value in self._library_objects or _is_read_only(value)
        if not is_constant and not isinstance(value, (type, types.FunctionType, *_FUNCTION_WRAPPER_TYPES)):
            return False
        self.shared_objects[id(value)] = value
        if is_constant:
            return True
        if isinstance(value, types.FunctionType):
            self._add_function(value)
        elif not isinstance(value, type):
            self._add_function_wrapper(value)
        elif self._is_user_class(value):
            for base in value.__bases__:
                self._share(base)
            self._add_attributes(_restore_class, value, vars(value))
        return True

    def _is_user_class(self, value: type) -> bool:
        if issubclass(value, enum.Enum):
            return False
        module = sys.modules.get(value.__module__)
        return module is None or value.__module__ == "__main__" or vars(module) not in self._library_objects

    def _add_function(self, function: types.FunctionType) -> None:
        state = (function.__defaults__, function.__kwdefaults__, dict(vars(function)))
        self.restorers.append((functools.partial(_restore_function, function), state))
        for cell in function.__closure__ or ():
            with suppress(ValueError):  # The cell is empty.
                self.restorers.append((functools.partial(setattr, cell, "cell_contents"), cell.cell_contents))
        self.add_namespace(function.__globals__)

    def _add_function_wrapper(self, wrapper: object) -> None:
        if isinstance(wrapper, CachedFunction):
            self.cached_functions.append(wrapper)
        for name in _FUNCTION_WRAPPER_ATTRIBUTES:
            if not self._share(getattr(wrapper, name, None)):
                raise pickle.PicklingError(f"{wrapper!r} wraps an object with state")

    def _check_unaliased(self, array: Any) -> None:
        """Pickling would detach a view from the array or histogram whose memory it shares."""
        owner = array
        while isinstance(owner, np.ndarray) and owner.base is not None:
            owner = owner.base
        is_histogram_view = type(owner).__module__.startswith("boost_histogram")
        if is_histogram_view or self._memory_owners.setdefault(id(owner), array) is not array:
            raise pickle.PicklingError(f"an array of shape {array.shape} shares memory with another object")


class _StateUnpickler(pickle.Unpickler):
    """A subclass, because Python 3.13.0 refuses to assign `persistent_load` on an instance."""

    def __init__(self, pickles: bytes, shared_objects: Mapping[int, object]) -> None:
        super().__init__(io.BytesIO(pickles))
        self._shared_objects = shared_objects

    def persistent_load(self, identifier: int) -> object:
        return self._shared_objects[identifier]


class Snapshot:
    """The state of `analysis` and the shipped `modules`. Construction raises if some of it cannot be pickled."""

    def __init__(self, analysis: Any, modules: Mapping[str, types.ModuleType], library_objects: LibraryObjects) -> None:
        library_objects.add_modules(excluded_names=modules)
        file = io.BytesIO()
        pickler = _StatePickler(file, library_objects)
        for module in modules.values():
            pickler.add_namespace(vars(module))
        pickler.dump(analysis)
        for _, state in pickler.restorers:  # Grows while functions and classes are discovered.
            pickler.dump(state)
        pickler.dump(list(pickler.generators.values()))
        self.generators: list[Any] = []  # Those of the last restoration.
        self._pickles = file.getvalue()
        self._restorers = [restore for restore, _ in pickler.restorers]
        self._shared_objects = pickler.shared_objects
        self._cached_functions = pickler.cached_functions

    def restore_analysis(self) -> Any:
        """Reset all state, and return a fresh analysis object."""
        unpickler = _StateUnpickler(self._pickles, self._shared_objects)
        analysis = unpickler.load()
        for restore in self._restorers:
            restore(unpickler.load())
        self.generators = unpickler.load()
        for function in self._cached_functions:
            _clear_mutable_results(function)
        return analysis
