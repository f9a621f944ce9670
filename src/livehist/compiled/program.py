"""A function with the helpers and values that it refers to, all of which numba compiles in as constants."""

import dis
import functools
import sys
from collections.abc import Callable, Hashable, Iterable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numba.core.registry import cpu_target
from numba.extending import is_jitted

from livehist.compiled.corrections import is_correction
from livehist.compiled.pipeline import create_checked_dispatcher

SOURCE_ATTRIBUTE = "__livehist_source__"  # The undecorated function, on the result of `jit`.
_MAX_INLINED_BYTECODE_BYTES = 1000
_LIBRARY_NAMES = sys.stdlib_module_names | {"awkward", "livehist", "numba", "numpy", "vector"}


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
def _is_implemented_by_numba(function: FunctionType) -> bool:
    cpu_target.target_context.refresh()
    try:
        cpu_target.typing_context.resolve_value_type(function)
    except ValueError:
        return False
    return True


def _get_helper(value: Any) -> Any:
    """Return the Python function to compile for `value`, or None."""
    if type(value) is not FunctionType or _is_implemented_by_numba(value):
        return None
    source = getattr(value, SOURCE_ATTRIBUTE, None)
    return source if source is not None and source is getattr(value, "__wrapped__", None) else value


def _is_library(module: ModuleType) -> bool:
    """Return whether numba itself implements what it supports of `module`."""
    return module.__name__.partition(".")[0] in _LIBRARY_NAMES


def _select_items(namespace: dict[str, Any], names: tuple[str, ...]) -> dict[str, Any]:
    return {name: namespace[name] for name in names if name in namespace}


class Program:
    """`key` changes with any code or value that `function` depends on. `names` are the field names that it may use."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._names: set[str] = set()
        self._visited: dict[object, int] = {}
        self.key = self._describe_function(function)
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
        if is_jitted(value):
            return value, self._describe_function(value.py_func)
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
        return type(value), value


def _exclude_name(names: tuple[str, ...], excluded_name: str) -> tuple[str, ...]:
    """A search that follows each attribute only once ends, even if modules import each other."""
    return tuple(name for name in names if name != excluded_name)


def _is_short_leaf(function: FunctionType, global_values: Iterable[Any]) -> bool:
    may_call_helpers = function.__closure__ or any(
        _get_helper(value) or (isinstance(value, ModuleType) and not _is_library(value)) for value in global_values
    )
    return len(function.__code__.co_code) <= _MAX_INLINED_BYTECODE_BYTES and not may_call_helpers


def create_dispatcher(function: FunctionType, dispatchers: dict[FunctionType, Any]) -> Any:
    """Return a numba function for a copy of `function` whose helpers are numba functions, kept in `dispatchers`."""
    if function in dispatchers:
        return dispatchers[function]
    names = _list_names(function.__code__)
    cells = tuple(CellType() for _ in function.__closure__ or ())
    copy = FunctionType(function.__code__, {"__name__": __name__}, None, function.__defaults__, cells)
    namespace = _select_items(function.__globals__, names.global_names)
    # Inlining nested helpers too would multiply the code at each level.
    is_inlined = _is_short_leaf(function, namespace.values())
    dispatchers[function] = create_checked_dispatcher(
        copy, forceinline=is_inlined, no_cfunc_wrapper=True, no_cpython_wrapper=bool(dispatchers)
    )
    for name, value in namespace.items():
        copy.__globals__[name] = _replace_helpers(value, names.attribute_names, dispatchers)
    for cell, original in zip(cells, function.__closure__ or (), strict=True):
        cell.cell_contents = _replace_helpers(original.cell_contents, names.attribute_names, dispatchers)
    return dispatchers[function]


def _replace_helpers(value: Any, attribute_names: tuple[str, ...], dispatchers: dict[FunctionType, Any]) -> Any:
    if helper := _get_helper(value):
        return create_dispatcher(helper, dispatchers)
    if not isinstance(value, ModuleType) or _is_library(value):
        return value
    copy = ModuleType(f"{value.__name__} (compiled)")
    for name, attribute in _select_items(vars(value), attribute_names).items():
        setattr(copy, name, _replace_helpers(attribute, _exclude_name(attribute_names, name), dispatchers))
    return copy
