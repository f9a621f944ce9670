"""Reproducible pickles of analyses: equal code and values give equal bytes, in any process."""

import copyreg
import enum
import functools
import gc
import importlib
import inspect
import io
import os
import pickle
import random
import re
import sys
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from contextvars import Context, ContextVar
from importlib.machinery import SourceFileLoader
from pathlib import PosixPath
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle
import numpy as np
from cloudpickle.cloudpickle import (
    _DYNAMIC_CLASS_TRACKER_BY_CLASS,
    _code_reduce,
    _dynamic_class_reduce,
    dynamic_subimport,
)

from livehist.model.ordered_sets import rebuild_set_subclass
from livehist.shipping import numba_objects
from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.bytecode import iter_code_objects, list_code_names, list_instructions
from livehist.shipping.correction_sets import is_large_correction_set, reduce_correction_set
from livehist.shipping.instance_attributes import get_defined_attribute, reduce_with_attributes
from livehist.shipping.local_modules import is_local_module, is_local_path
from livehist.shipping.output_devices import get_stream_names
from livehist.shipping.pieces import MIN_BUFFER_BYTES, MIN_PAYLOAD_BYTES, Segment, divide_pickle
from livehist.shipping.withheld_values import add_placeholders

CachedFunction: Any = type(functools.cache(len))
# Code that uses one of these can name a global in a string. `query` is that of pandas, and `evaluate` that of numexpr.
EVALUATION_NAMES = frozenset({"eval", "evaluate", "exec", "globals", "query"})
_MAX_STRING_LENGTH = 10_000
_BACKEND_SENTINEL = "_auto_backend_sentinel"


def is_loaded_specially(module_name: str | None) -> bool:
    """Return whether a plain import would not reproduce a local module: pytest, for one, rewrites its modules."""
    module = sys.modules.get(module_name or "")
    path = getattr(module, "__file__", None) or ""
    is_plain = type(getattr(module, "__loader__", None)) is SourceFileLoader
    return not is_plain and path.endswith(".py") and is_local_path(module_name or "", path)


def is_importable(value: Any) -> bool:
    """Return whether `value.__module__` and `value.__qualname__` lead another process to the same definition."""
    module_name = get_defined_attribute(value, "__module__")
    if module_name in (None, "__main__") or is_loaded_specially(module_name):
        return False
    found: Any = sys.modules.get(module_name or "")
    for name in str(get_defined_attribute(value, "__qualname__")).split("."):
        found = inspect.getattr_static(found, name, None)
    return found is value


def list_global_generators() -> list[Any]:
    """Return the objects behind the functions of `random` and `numpy.random`. Pickles refer to them by index."""
    return [random._inst, np.random.mtrand._rand, np.random.mtrand.get_bit_generator()]


def _get_global_generator(index: int) -> Any:
    return list_global_generators()[index]


def _get_backend_sentinel() -> Any:
    return getattr(importlib.import_module("matplotlib.rcsetup"), _BACKEND_SENTINEL)


def is_replaced_module(module: ModuleType) -> bool:
    """Return whether `module` is a local one whose name now stands for another."""
    return sys.modules.get(module.__name__) is not module and is_local_module(module)


def _rebuild_code(arguments: tuple[Any, ...], filename: str) -> CodeType:
    return CodeType(*arguments).replace(co_filename=filename)


def _rebuild_cached_function(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _rebuild_dispatcher(function: FunctionType, local_types: dict[str, Any], options: dict[str, Any]) -> Any:
    from numba.core.target_extension import resolve_dispatcher_from_str

    return resolve_dispatcher_from_str("cpu")(function, local_types, options)


def _is_generic_function(value: Any) -> bool:
    return type(value) is FunctionType and value.__globals__ is vars(functools) and "registry" in vars(value)


def _register_functions(generic_function: Any, function_by_type: dict[type, Any]) -> None:
    for argument_type, function in function_by_type.items():
        generic_function.register(argument_type, function)


def _set_enum_state(enum_class: Any, state: tuple[Any, Any, dict[str, dict[str, Any]]]) -> None:
    set_class_state, class_state, attributes_by_member = state
    set_class_state(enum_class, class_state)
    for name, attributes in attributes_by_member.items():
        vars(enum_class[name]).update(attributes)


def _add_member_attributes(enum_class: Any, reduction: tuple[Any, ...]) -> tuple[Any, ...]:
    """cloudpickle creates the members before the class has its `__init__`."""
    attributes_by_member = {
        member.name: {name: item for name, item in vars(member).items() if not re.fullmatch("_.*_", name)}
        for member in enum_class
    }
    return *reduction[:2], (reduction[5], reduction[2], attributes_by_member), None, None, _set_enum_state


def _rebuild_cached_property(function: Callable[..., Any], name: str) -> Any:
    cached_property = functools.cached_property(function)
    cached_property.attrname = name
    return cached_property


def _rebuild_root_object(rebuild: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
    """PyROOT's own function crashes unless an attribute lookup has completed the initialization of ROOT."""
    _ = importlib.import_module("ROOT").TObject
    return rebuild(*arguments)


def _rebuild_archive(content: bytes, allows_pickles: bool) -> Any:
    return np.load(io.BytesIO(content), allow_pickle=allows_pickles)


def _reduce_archive(archive: Any) -> tuple[Any, ...]:
    """The result of `np.load` for an .npz file holds that file open."""
    np.savez(file := io.BytesIO(), **archive)
    return _rebuild_archive, (file.getvalue(), archive.allow_pickle)


def get_context_values(variable: ContextVar[Any]) -> dict[str, Any]:
    """Return the "default" of `variable` and its "value" in the current context, as far as it has them."""
    values = {}
    with suppress(LookupError):
        values["default"] = Context().run(variable.get)
    if (value := variable.get(values)) is not values:
        values["value"] = value
    return values


def _rebuild_context_variable(name: str, values: dict[str, Any]) -> ContextVar[Any]:
    variable = ContextVar(name, default=values["default"]) if "default" in values else ContextVar(name)
    if "value" in values:
        variable.set(values["value"])
    return variable


def _create_thread_local(local_type: Any, arguments: tuple[Any, ...] = (), keywords: Mapping[str, Any] = {}) -> Any:
    return threading.local.__new__(local_type, *arguments, **keywords)


def _reduce_thread_local(local: Any) -> tuple[Any, ...]:
    """Each further thread calls the constructor again. Only the garbage collector exposes its arguments."""
    parts = gc.get_referents(local)
    index = max(index for index, part in enumerate(parts) if type(part) is tuple)
    keywords: Any = next((part for part in parts[index + 1 : index + 2] if all(type(key) is str for key in part)), {})
    return _create_thread_local, (type(local), parts[index], keywords), vars(local)


def _compile_signatures(dispatcher: Any, signatures: list[Any]) -> None:
    for signature in signatures:
        dispatcher.compile(signature)
    dispatcher.disable_compile()


def _reduce_dispatcher(dispatcher: Any) -> tuple[Any, ...]:
    """numba's own reduction includes a random UUID."""
    arguments = (dispatcher.py_func, dispatcher.locals, dispatcher.targetoptions)
    signatures = None if dispatcher._can_compile else dispatcher.nopython_signatures
    return _rebuild_dispatcher, arguments, signatures, None, None, _compile_signatures


def _is_dispatcher(value: object) -> bool:
    registry = sys.modules.get("numba.core.registry")
    return registry is not None and isinstance(value, registry.CPUDispatcher)


def _is_plain_set_subclass(value_type: type) -> bool:
    """Return whether it inherits the iteration and the pickling of `set` or `frozenset`."""
    if not issubclass(value_type, set | frozenset) or value_type in copyreg.dispatch_table:
        return False
    base, names = set if issubclass(value_type, set) else frozenset, ("__iter__", "__reduce__", "__reduce_ex__")
    return all(getattr(value_type, name) is getattr(base, name) for name in names)


def _lacks_pickled_attributes(value: Any) -> bool:
    """`defaultdict` omits those of a subclass."""
    if not issubclass(type(value), defaultdict) or not get_defined_attribute(value, "__dict__"):
        return False
    return inspect.getattr_static(value, "__reduce__") is vars(defaultdict)["__reduce__"]


def _iter_class_body_names(code: CodeType) -> Iterator[str]:
    """Yield the globals that the classes in a function read in their bodies. cloudpickle omits those."""
    for body in (item for item in iter_code_objects(code) if not item.co_flags & inspect.CO_OPTIMIZED):
        stored_names = {"__name__", "__annotations__"}
        for instruction in list_instructions(body):
            if instruction.opname == "STORE_NAME":
                stored_names.add(instruction.argval)
            elif instruction.opname == "LOAD_NAME" and instruction.argval not in stored_names:
                yield instruction.argval


def is_plain_member(value: Any) -> bool:
    """Such a member cannot refer to its set."""
    if type(value) is tuple:
        return all(map(is_plain_member, value))
    return type(value) in SCALAR_TYPES or issubclass(type(value), np.number | np.character)


class _BoundedFile(io.BytesIO):
    def __init__(self, max_bytes: int) -> None:
        self.buffers: list[memoryview] = []
        self._max_bytes = max_bytes
        self.payload_ranges: list[tuple[int, int]] = []

    def write(self, content: Any) -> int:
        start, size = self.tell(), memoryview(content).nbytes
        if start + size > self._max_bytes:
            raise OverflowError(f"the pickle exceeds {self._max_bytes} bytes")
        self.payload_ranges += [(start, start + size)] if size >= MIN_PAYLOAD_BYTES else []
        return super().write(content)

    def add_buffer(self, buffer: pickle.PickleBuffer) -> bool:
        """Return whether `buffer` is to be pickled in band instead."""
        if len(content := buffer.raw()) >= MIN_BUFFER_BYTES:
            self.buffers.append(content)
        return len(content) < MIN_BUFFER_BYTES


class AnalysisPickler(cloudpickle.Pickler):
    """Also records the `module_names` and `global_names` that it refers to, and the `functions` pickled by value.

    `objects` has everything that it has pickled except scalars, by ID, and `strings` the strings and paths that are not
    long. `reductions` overrides those of some objects. A function that evaluates strings also gets its globals among
    `evaluated_names`. A pickle of more than `max_bytes` raises `OverflowError`. With `omits_buffers`, the content of
    large arrays is in `buffers` instead.
    """

    def __init__(
        self,
        reductions: Mapping[int, tuple[Any, ...]] | None = None,
        evaluated_names: Collection[str] = (),
        max_bytes: int = sys.maxsize,
        omits_buffers: bool = False,
    ) -> None:
        self._file = _BoundedFile(max_bytes)
        self._evaluated_names = evaluated_names
        super().__init__(self._file, protocol=5, buffer_callback=self._file.add_buffer if omits_buffers else None)
        self.module_names: set[str] = set()
        self.global_names: set[str] = set()
        self.strings: set[str] = set()
        self.functions: list[FunctionType] = []
        self.objects: dict[int, Any] = {}
        self._reductions = dict(reductions or {})
        for index, generator in enumerate(list_global_generators()):
            self._reductions[id(generator)] = _get_global_generator, (index,)
        self._reductions |= {key: (getattr, (sys, name)) for key, name in get_stream_names().items()}
        if style_module := sys.modules.get("matplotlib.rcsetup"):  # A copy of `rcParams` would reject a copy of it.
            self._reductions[id(getattr(style_module, _BACKEND_SENTINEL, None))] = _get_backend_sentinel, ()
        self._source_names: dict[str, str] = {}
        self.sets: list[tuple[Any, Sequence[Any]]] = []  # Each with its members, as they are pickled.
        self.set_reference_counts = Counter[int]()  # By ID.
        self._set_identifiers: dict[int, tuple[type, Sequence[Any], int, int]] = {}

    @property
    def buffers(self) -> list[memoryview]:
        return self._file.buffers

    def dump_bytes(self, value: object) -> bytes:
        self.dump(value)
        return self._file.getvalue()

    def adopt_content(self, other: "AnalysisPickler") -> None:
        """`other` has dumped the same objects, with further reductions."""
        self.sets, self._file = other.sets, other._file

    def divide_content(self) -> tuple[list[bytes], list[Segment]]:
        """Return `divide_pickle` of all that has been dumped."""
        return divide_pickle(self._file.getvalue(), self._file.payload_ranges)

    def get_source_name(self, filename: str) -> str:
        """Return the name of `filename` in tracebacks. That of a notebook cell would change with each execution."""
        if filename not in self._source_names:
            name = os.path.basename(filename) if os.path.isfile(filename) else "<cell>"
            is_taken = name in self._source_names.values()
            self._source_names[filename] = f"{name} #{len(self._source_names) + 1}" if is_taken else name
        return self._source_names[filename]

    def persistent_id(self, value: Any) -> object:
        """Sort sets of strings, whose order depends on the hash seed. `reducer_override` is not called for sets."""
        if type(value) in (str, PosixPath) and len(text := str(value)) <= _MAX_STRING_LENGTH:
            self.strings.add(text)
        if type(value) in SCALAR_TYPES:
            return None
        self.objects[id(value)] = value
        if type(value) not in (set, frozenset) or len(value) < 2:
            return None
        if id(value) not in self._set_identifiers:
            # In a cycle through its members, pickle completes a list after the inner reference, and a tuple before.
            members: Sequence[Any] = sorted(value) if all(type(item) is str for item in value) else list(value)
            members = members if type(value) is set else tuple(members)
            self._set_identifiers[id(value)] = type(value), members, len(self.sets), len(members)
            self.sets.append((value, members))
        self.set_reference_counts[id(value)] += 1
        return self._set_identifiers[id(value)]

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, ModuleType):
            if is_replaced_module(value):
                members = {name: item for name, item in vars(value).items() if name != "__builtins__"}
                return dynamic_subimport, (value.__name__, {}), members
            self.module_names.add(value.__name__)
        elif isinstance(value, CodeType):
            return _rebuild_code, (_code_reduce(value)[1], self.get_source_name(value.co_filename))
        elif numba_objects.is_jitclass(value) and not is_importable(value):
            return numba_objects.reduce_jitclass(value)
        elif numba_objects.is_jitclass_instance_type(value):
            return numba_objects.reduce_instance_type(value)
        elif numba_objects.is_typed_container(value):
            return numba_objects.reduce_typed_container(value)
        elif _is_generic_function(value) and not is_importable(value):
            return functools.singledispatch, (value.__wrapped__,), dict(value.registry), None, None, _register_functions
        elif isinstance(value, type | FunctionType):
            reduction = self._reduce_class(value) if isinstance(value, type) else self._reduce_function(value)
            if reduction is NotImplemented and value.__module__:
                self._record_reference(value)
            return reduction
        elif isinstance(value, CachedFunction) or _is_dispatcher(value):
            if is_importable(value):
                self._record_reference(value)
                return value.__qualname__
            if _is_dispatcher(value):
                return _reduce_dispatcher(value)
            return _rebuild_cached_function, (value.__wrapped__, value.cache_parameters())
        elif type(value) is functools.cached_property:  # That of Python 3.11 has a lock.
            return _rebuild_cached_property, (value.func, value.attrname)
        elif type(value) is getattr(sys.modules.get("numba.core.serialize"), "_CustomPickled", None):
            return type(value), (value.ctor, value.states)  # numba's pickler would give a ufunc its own globals.
        elif type(value) is ContextVar:
            return _rebuild_context_variable, (value.name, get_context_values(value))
        elif (
            issubclass(type(value), threading.local)
            and inspect.getattr_static(value, "__reduce__") is object.__reduce__
        ):
            return _reduce_thread_local(value)
        elif is_large_correction_set(value) and id(value) not in self._reductions:
            return reduce_correction_set(value)
        elif type(value) is np.lib.npyio.NpzFile:
            return _reduce_archive(value)
        elif hasattr(type(value), "__cpp_name__") and "ROOT" in sys.modules:
            return _rebuild_root_object, value.__reduce__()[:2]
        elif _lacks_pickled_attributes(value):
            constructor, arguments, _, *items = value.__reduce__()
            return constructor, arguments, vars(value), *items
        elif _is_plain_set_subclass(type(value)):
            return rebuild_set_subclass, (type(value), list(value)), value.__reduce__()[2]
        return self._reductions.get(id(value)) or reduce_with_attributes(value)

    def _record_reference(self, value: Any) -> None:
        self.module_names.add(value.__module__)
        self.global_names.update(value.__qualname__.split("."))

    def _reduce_function(self, function: FunctionType) -> Any:
        if is_loaded_specially(function.__module__):
            reduction = self._dynamic_function_reduce(function)
        else:
            reduction = super().reducer_override(function)
        if reduction is not NotImplemented:
            self.functions.append(function)
            if names := sorted(function.__globals__.keys() & _iter_class_body_names(function.__code__)):
                reduction[2][1]["__globals__"] |= {name: function.__globals__[name] for name in names}
            if self._evaluated_names and not EVALUATION_NAMES.isdisjoint(list_code_names(function.__code__)):
                names = sorted(function.__globals__.keys() & self._evaluated_names)
                reduction[2][1]["__globals__"] |= {name: function.__globals__[name] for name in names}
            if function.__globals__.get("__name__") == "__main__" and "globals" in list_code_names(function.__code__):
                reduction = add_placeholders(function, reduction)
            reduction = numba_objects.add_overloads(function, reduction)
        return reduction

    def _reduce_class(self, value: type) -> Any:
        is_special = is_loaded_specially(value.__module__)
        reduction = _dynamic_class_reduce(value) if is_special else super().reducer_override(value)
        if reduction is NotImplemented or (tracker_id := _DYNAMIC_CLASS_TRACKER_BY_CLASS.get(value)) is None:
            return reduction
        # Without cloudpickle's random tracker ID, each load also creates a new class instead of reusing the last.
        arguments = tuple(None if argument is tracker_id else argument for argument in reduction[1])
        reduction = reduction[0], arguments, *reduction[2:]
        return _add_member_attributes(value, reduction) if issubclass(value, enum.Enum) else reduction


def pickle_or_omit(value: Any, max_bytes: int = sys.maxsize, reductions: Mapping[int, Any] | None = None) -> bytes:
    """Return no bytes if `value` cannot be pickled within `max_bytes`."""
    try:
        return AnalysisPickler(reductions, max_bytes=max_bytes).dump_bytes(value)
    except Exception:
        return b""
