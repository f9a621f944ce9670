"""A function with the helpers and values that it refers to, all of which numba compiles in as constants."""

import dis
import enum
import functools
import sys
import threading
from collections.abc import Callable, Hashable, Iterable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import cachetools
import numba
import numpy as np
import xxhash
from numba.core.compiler import Compiler
from numba.core.registry import cpu_target
from numba.extending import is_jitted, register_jitable

from livehist.compiled.corrections import is_correction
from livehist.compiled.numba_helpers import HelperCompiler
from livehist.compiled.pipeline import create_checked_dispatcher
from livehist.shipping.local_modules import is_local_path

SOURCE_ATTRIBUTE = "__livehist_source__"  # The undecorated function, on the result of `jit`.
_MAX_INLINED_BYTECODE_BYTES = 1000
_CHECKED_OPTIONS = {"boundscheck": True, "parallel": False}  # A parallel loop would discard exceptions.
_LIBRARY_NAMES = sys.stdlib_module_names | {"awkward", "livehist", "numba", "numpy", "vector"}

_ReplaceFunction = Callable[[Any], Any]  # Returns the numba function for a helper, and any other value unchanged.


class _CodeNames(NamedTuple):
    global_names: tuple[str, ...]
    attribute_names: tuple[str, ...]
    strings: tuple[str, ...]


@functools.lru_cache(maxsize=1024)
def _list_names(code: CodeType) -> _CodeNames:
    instructions = list(dis.get_instructions(code))
    own_names = (
        [item.argval for item in instructions if item.opname == "LOAD_GLOBAL"],
        [item.argval for item in instructions if item.opname in ("LOAD_ATTR", "LOAD_METHOD")],
        [constant for constant in code.co_consts if isinstance(constant, str)],
    )
    nested_names = [_list_names(constant) for constant in code.co_consts if isinstance(constant, CodeType)]
    return _CodeNames(*(tuple(sorted(set().union(*groups))) for groups in zip(own_names, *nested_names, strict=True)))


@functools.lru_cache(maxsize=1024)
def _list_templates(function: FunctionType) -> list[Any] | None:
    """Return numba's implementations of `function`, or None if it has no type for it."""
    cpu_target.target_context.refresh()
    try:
        return list(getattr(cpu_target.typing_context.resolve_value_type(function), "templates", ()))
    except ValueError:
        return None


def is_library_object(value: Any) -> bool:
    return str(getattr(value, "__module__", None) or type(value).__module__).partition(".")[0] in _LIBRARY_NAMES


def _get_numba_source(value: Any) -> Any:
    """Return the Python function of a helper with `numba.njit` or `register_jitable`, or None."""
    if is_jitted(value):
        return value.py_func
    templates = _list_templates(value) if type(value) is FunctionType and not is_library_object(value) else None
    names = [getattr(template, "_overload_func", template).__qualname__ for template in templates or ()]
    return value if len(names) == 1 and names[0].startswith(f"{register_jitable.__name__}.") else None


def _get_helper(value: Any) -> Any:
    """Return the Python function to compile for `value`, or None."""
    if type(value) is not FunctionType or _list_templates(value) is not None:
        return None
    source = getattr(value, SOURCE_ATTRIBUTE, None)
    return source if source is not None and source is getattr(value, "__wrapped__", None) else value


def _is_library(module: ModuleType) -> bool:
    """Return whether numba itself implements what it supports of `module`."""
    return module.__name__.partition(".")[0] in _LIBRARY_NAMES


def _select_items(namespace: dict[str, Any], names: tuple[str, ...]) -> dict[str, Any]:
    return {name: namespace[name] for name in names if name in namespace}


class Program:
    """`key` changes with any code or value that `function` depends on. `names` are the field names that it may use.

    `helpers` are the Python functions that it calls. With `has_extensions`, it also uses the user's `overload`,
    `jitclass`, `vectorize` or the like, whose values `key` lacks.
    """

    def __init__(self, function: Callable[..., Any]) -> None:
        self._names: set[str] = set()
        self._visited: dict[Any, int] = {}
        self.has_extensions = False
        self.key = self._describe_function(function)
        self.helpers = list(self._visited)[1:]
        self.names = frozenset(self._names)

    def _describe_function(self, function: Any) -> Any:
        if function in self._visited:
            return self._visited[function]
        self._visited[function] = len(self._visited)
        names = _list_names(function.__code__)
        self._names.update(names.attribute_names, names.strings)
        namespace = _select_items(function.__globals__, names.global_names)
        cell_values = [cell.cell_contents for cell in function.__closure__ or ()]
        values = (*namespace.values(), *cell_values, *(function.__defaults__ or ()))
        values += tuple((function.__kwdefaults__ or {}).values())
        return function.__code__, *namespace, self._describe_value(values, names.attribute_names)

    def _describe_value(self, value: Any, attribute_names: tuple[str, ...]) -> Any:
        if isinstance(value, ModuleType):
            if _is_library(value):
                return value
            return value, *(
                (name, self._describe_value(attribute, _exclude_name(attribute_names, name)))
                for name, attribute in _select_items(vars(value), attribute_names).items()
            )
        if isinstance(value, tuple):
            return getattr(value, "_fields", None), *(self._describe_value(item, attribute_names) for item in value)
        if helper := _get_helper(value):
            return self._describe_function(helper)
        if source := _get_numba_source(value):
            return value, self._describe_function(source)
        if isinstance(value, str):
            self._names.add(value)
        if isinstance(value, np.ndarray | np.generic | float | complex):  # By bytes, since 0.0 == -0.0 and nan != nan.
            array = np.asarray(value)
            return type(value), array.dtype, array.shape, xxhash.xxh3_128_digest(array.tobytes())
        if not isinstance(value, Hashable) or is_correction(value):
            raise TypeError(
                f"a compiled function cannot use a global or enclosing variable of type {type(value).__name__}: "
                "pass it as an argument, or use a tuple or a numpy array"
            )
        is_data_class = isinstance(value, type) and issubclass(value, tuple | BaseException | enum.Enum)
        self.has_extensions |= callable(value) and not (is_data_class or is_library_object(value))
        return type(value), value


def _exclude_name(names: tuple[str, ...], excluded_name: str) -> tuple[str, ...]:
    """A search that follows each attribute only once ends, even if modules import each other."""
    return tuple(name for name in names if name != excluded_name)


def _is_short_leaf(function: FunctionType, global_values: Iterable[Any]) -> bool:
    may_call_helpers = function.__closure__ or any(
        _get_helper(value) or (isinstance(value, ModuleType) and not _is_library(value)) for value in global_values
    )
    return len(function.__code__.co_code) <= _MAX_INLINED_BYTECODE_BYTES and not may_call_helpers


def _create_copy(function: FunctionType, module_name: str) -> FunctionType:
    """Return a function with the code and defaults of `function`, for `_copy_values` to complete."""
    cells = tuple(CellType() for _ in function.__closure__ or ())
    defaults = _copy_value(lambda value: value, (), function.__defaults__)
    copy = FunctionType(function.__code__, {"__name__": module_name}, None, defaults, cells)
    copy.__kwdefaults__ = function.__kwdefaults__
    return copy


def _copy_values(function: FunctionType, copy: FunctionType, replace_function: _ReplaceFunction) -> None:
    names = _list_names(function.__code__)
    copy_value = functools.partial(_copy_value, replace_function, names.attribute_names)
    for name, value in _select_items(function.__globals__, names.global_names).items():
        copy.__globals__[name] = copy_value(value)
    for cell, original in zip(copy.__closure__ or (), function.__closure__ or (), strict=True):
        cell.cell_contents = copy_value(original.cell_contents)


def _copy_value(replace_function: _ReplaceFunction, attribute_names: tuple[str, ...], value: Any) -> Any:
    """Return what numba compiles in instead of `value`, which the caller may modify afterwards."""
    if isinstance(value, np.ndarray):  # numba embeds only the address of an array that is large or not contiguous.
        return value.copy(order="K")
    if isinstance(value, tuple):
        items = (_copy_value(replace_function, attribute_names, item) for item in value)
        return getattr(value, "_make", tuple)(items)
    if not isinstance(value, ModuleType) or _is_library(value):
        return replace_function(value)
    copy = ModuleType(f"{value.__name__} (compiled)")
    for name, attribute in _select_items(vars(value), attribute_names).items():
        setattr(copy, name, _copy_value(replace_function, _exclude_name(attribute_names, name), attribute))
    return copy


def create_dispatcher(function: FunctionType, dispatchers: dict[Any, Any]) -> Any:
    """Return a numba function for a copy of `function` whose helpers are numba functions, kept in `dispatchers`."""
    if function in dispatchers:
        return dispatchers[function]
    copy = _create_copy(function, __name__)
    namespace = _select_items(function.__globals__, _list_names(function.__code__).global_names)
    # Inlining nested helpers too would multiply the code at each level.
    is_inlined = _is_short_leaf(function, namespace.values())
    dispatchers[function] = create_checked_dispatcher(
        copy, forceinline=is_inlined, no_cfunc_wrapper=True, no_cpython_wrapper=bool(dispatchers)
    )
    _copy_values(function, copy, functools.partial(_replace_helper, dispatchers))
    return dispatchers[function]


def _replace_helper(dispatchers: dict[Any, Any], value: Any) -> Any:
    helper = _get_helper(value)
    return create_dispatcher(helper, dispatchers) if helper else _copy_numba_helper(dispatchers, value)


def _copy_numba_helper(dispatchers: dict[Any, Any], value: Any) -> Any:
    """A numba helper keeps the values of its first compilation, so a copy with the current ones replaces it.

    The copy checks its indexes and, if it is the user's own, its unsigned subtractions.
    """
    if (source := _get_numba_source(value)) is None or is_library_object(source):
        return value
    if value not in dispatchers:
        copy = _create_copy(source, source.__module__)
        pipeline_class = Compiler if value is source else value._compiler.pipeline_class
        if pipeline_class is Compiler and is_local_path(source.__module__ or "", source.__code__.co_filename):
            pipeline_class = HelperCompiler
        if value is source:
            options = (_list_templates(source) or [])[0]._jit_options | _CHECKED_OPTIONS
            dispatchers[value] = numba.jit(copy, pipeline_class=pipeline_class, **options)
        else:
            dispatchers[value] = type(value)(copy, value.locals, value.targetoptions | _CHECKED_OPTIONS, pipeline_class)
        _copy_values(source, copy, functools.partial(_copy_numba_helper, dispatchers))
        if value is not source and not value._can_compile:
            for signature in value.nopython_signatures:
                dispatchers[value].compile(signature)
            dispatchers[value].disable_compile()
    return dispatchers[value]


def _describe_helper_argument(helper: Any) -> Any:
    try:
        return helper, Program(helper.py_func).key
    except TypeError:  # An `objmode` block may use any global. Other values then stay as in numba's own compilation.
        return helper, None


@cachetools.cached(cachetools.LRUCache(256), key=_describe_helper_argument, lock=threading.Lock())
def copy_helper_argument(helper: Any) -> Any:
    """Return the checked copy of a `numba.njit` argument. It is reused, since its identity is its numba type."""
    return _copy_numba_helper({}, helper)
