"""Hashes a function with everything that it refers to. Unlike a bundle, this ignores the rest of its file."""

import dis
import functools
import importlib
import operator
import os
import re
import sys
from collections.abc import Callable, Collection, Sequence
from pathlib import PurePath
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import awkward as ak
import cloudpickle
import xxhash

from livehist.analysis_state.environment import SCRATCH_VARIABLES
from livehist.analysis_state.opened_files import OpenedFiles
from livehist.model.failures import is_analysis_file
from livehist.shipping.bytecode import iter_code_objects, iter_imports
from livehist.shipping.cache_entries import Call, list_cache_entries
from livehist.shipping.code_key import read_stamp
from livehist.shipping.module_changes import applied_changes
from livehist.shipping.module_variables import Variable
from livehist.shipping.pickling import CachedFunction, is_importable
from livehist.shipping.value_digests import list_members

MAX_NESTED_FIELD_COUNT = 200
_REFLECTING_GLOBALS = frozenset({"eval", "exec", "globals", "__import__", "numexpr"})
_REFLECTING_NAMES = frozenset({"import_module", "modules", "query", "f_globals", "__subclasses__", "getsource"})
_ENVIRONMENT_NAMES = frozenset({"environ", "expandvars", "getenv"})
_EXECUTOR_VARIABLES = frozenset(map(os.fsencode, (*SCRATCH_VARIABLES, "NUMBA_CACHE_DIR", "TZ")))
_LOADER_MODULE = re.compile(r"(runpy|pkgutil|pydoc|_frozen_importlib\w*|importlib(?!\.(resources|metadata)))(\.|$)")
_LOADER_BUILTINS = frozenset({"eval", "exec", "__import__"})
_HEAP_TYPE_FLAG = 1 << 9


class CodeContext(NamedTuple):
    """`directories` differ between queries. `code_digest` covers the whole analysis, for a step that uses reflection.

    `list_modified_entries` returns the entries of a `functools.cache` that differ from a new call's result.
    """

    directories: Sequence[str]
    shipped_names: Collection[str]
    code_digest: bytes
    list_modified_entries: Callable[[Any], list[tuple[Call, bytes]]]
    opened_files: OpenedFiles


@functools.cache
def _is_library_module(name: object) -> bool:
    if name == "__main__" or (module := sys.modules.get(str(name))) is None:
        return False
    path = vars(module).get("__file__") or next(iter(vars(module).get("__path__", ())), None)
    return not is_analysis_file(path) if path else vars(module).get("__spec__") is not None


def _is_code_loader(value: Any) -> bool:
    """Return whether `value`, under whatever name, can load a shipped module by its path or a computed name."""
    if isinstance(value, ModuleType):
        return bool(_LOADER_MODULE.match(value.__name__))
    if not isinstance(value, type | FunctionType | BuiltinFunctionType):
        return False
    module_name = str(value.__module__)
    return bool(_LOADER_MODULE.match(module_name)) or (module_name == "builtins" and value.__name__ in _LOADER_BUILTINS)


def _is_library_object(value: Any) -> bool:
    return _is_library_module(getattr(value, "__module__", None)) and is_importable(value)


@functools.lru_cache(8192)
def _list_global_names(code: CodeType) -> list[str]:
    instructions = (item for part in iter_code_objects(code) for item in dis.get_instructions(part))
    return sorted({item.argval for item in instructions if item.opname in ("LOAD_GLOBAL", "LOAD_NAME")})


def list_user_behaviors(behavior: Any) -> list[tuple[str, Any]]:
    """An array's methods are the user's code, although no function names them."""
    modules = ((key, item, getattr(getattr(item, "func", item), "__module__", None)) for key, item in behavior.items())
    return [(ascii(key), item) for key, item, name in modules if name and not _is_library_module(name)]


def list_patched_methods(behavior: Any) -> list[Any]:
    """Return the user's functions that were assigned to the classes of arrays, as in `JetArray.is_good = ...`."""
    classes = dict.fromkeys([ak.Array, ak.Record, *(item for item in behavior.values() if isinstance(item, type))])
    return [
        item
        for base in dict.fromkeys(base for owner in classes for base in owner.__mro__)
        for item in _list_patches(base)
    ]


@functools.cache
def _list_patches(owner: type) -> list[Any]:
    patches = []
    for name, member in vars(owner).items() if _is_library_module(owner.__module__) else ():
        function = member.fget if isinstance(member, property) else getattr(member, "__func__", member)
        if type(function) is FunctionType and is_analysis_file(function.__globals__.get("__file__", "<cell>")):
            # After `functools.wraps`, `function` has the library's name, by which alone it would be hashed.
            renamed = FunctionType(function.__code__, function.__globals__, closure=function.__closure__)
            patches.append((owner.__qualname__, name, renamed, list_members(function)))
    return patches


def compute_definitions_digest(names: Sequence[tuple[str, str]], context: CodeContext) -> bytes:
    """Hash the classes and functions that `list_unpickled_names` has returned, perhaps in an earlier executor."""
    definitions = [operator.attrgetter(name)(importlib.import_module(module_name)) for module_name, name in names]
    return StepHasher(context).compute_digest(definitions)


def list_unpickled_names(context: CodeContext) -> list[tuple[str, str]]:
    """A model from a pickle runs the methods of the user's class, although no function names it."""
    names = context.opened_files.unpickled_names
    return sorted(item for item in names if item[0] in sys.modules and not _is_library_module(item[0]))


def list_user_overloads() -> list[Any]:
    """numba compiles the implementation in an `overload` or `overload_method`, although no function names it."""
    registry = getattr(sys.modules.get("numba.core.typing.templates"), "builtin_registry", None)
    return (
        [] if registry is None else _filter_user_overloads(registry, len(registry.functions), len(registry.attributes))
    )


@functools.lru_cache(1)
def _filter_user_overloads(registry: Any, function_count: int, attribute_count: int) -> list[Any]:
    templates = registry.functions[:function_count] + registry.attributes[:attribute_count]
    functions = (getattr(template, "_overload_func", None) for template in templates)
    return [item for item in functions if type(item) is FunctionType and is_analysis_file(item.__code__.co_filename)]


def list_library_changes() -> list[tuple[Variable, Any]]:
    """Return the script's assignments to libraries, whose modules a key has only by name."""
    return [item for item in applied_changes.items() if _is_library_module(item[0].module_name)]


def _list_environment_variables() -> list[tuple[bytes, bytes]]:
    """The analysis may have set some. Iterating `os.environ` itself is refused if the client has withheld any."""
    items = os.environ._data.items()  # type: ignore[attr-defined]
    return sorted(item for item in items if item[0] not in _EXECUTOR_VARIABLES)


class _HashWriter:
    def __init__(self) -> None:
        self.hasher = xxhash.xxh3_128()

    def write(self, content: Any) -> None:
        self.hasher.update(content)


class StepHasher(cloudpickle.Pickler):
    """Pickles into a hash. `user_classes` receives the classes that it has described by their members."""

    def __init__(self, context: CodeContext) -> None:
        self.user_classes: list[type] = []
        self._context = context
        self._writer = _HashWriter()
        super().__init__(self._writer, protocol=5)

    def compute_digest(self, value: Any) -> bytes:
        """Raise if `value` refers to anything whose state cannot be read."""
        self.dump(value)
        return self._writer.hasher.digest()

    def persistent_id(self, value: Any) -> bytes | None:
        """A pickle would otherwise depend on which equal strings are one object.

        A path has the stamp of its file, which compiled code may read unnoticed.
        """
        if isinstance(value, PurePath):
            return b"path" + (self.persistent_id(str(value)) or b"")
        if type(value) is not str:
            return None
        is_data_path = (
            value.startswith("/") and not value.endswith(".py") and self._context.opened_files.is_unshipped(value)
        )
        stamp = read_stamp(value) if is_data_path else b""
        for directory in self._context.directories if "/" in value else ():
            value = value.replace(directory, "\0")
        return bytes(value.encode(errors="surrogatepass")) + stamp

    def reducer_override(self, value: Any) -> Any:
        parts = self._list_parts(value)
        if parts is not None and _is_code_loader(value):
            parts.append(self._context.code_digest)
        return NotImplemented if parts is None else (list, (), parts)  # As a state, they may refer to `value`.

    def _list_parts(self, value: Any) -> list[Any] | None:
        if isinstance(value, ModuleType):
            return [value.__name__, None if _is_library_module(value.__name__) else list_members(value)]
        if isinstance(value, CodeType):
            signature = value.co_argcount, value.co_posonlyargcount, value.co_kwonlyargcount, value.co_flags
            names = value.co_name, value.co_names, value.co_varnames, value.co_freevars, value.co_cellvars
            return [value.co_code, value.co_exceptiontable, list(value.co_consts), ascii((signature, names))]
        if isinstance(value, functools.cached_property):
            return [value.func]
        if isinstance(value, ak.Array) and len(value.fields) > MAX_NESTED_FIELD_COUNT:
            raise ValueError("events must be an argument of their own, not part of another value")
        if not callable(value) or value is list:
            return None
        if _is_library_object(value) or (isinstance(value, type) and not value.__flags__ & _HEAP_TYPE_FLAG):
            return [value.__module__, getattr(value, "__qualname__", None) or value.__name__]
        if isinstance(value, type):
            self.user_classes.append(value)
            members = {name: item for name, item in list_members(value).items() if name != "_abc_impl"}
            return [value.__qualname__, type(value), value.__bases__, members]
        if isinstance(value, FunctionType):
            return self._list_function_parts(value)
        if "__wrapped__" in getattr(value, "__dict__", ()) and _is_library_module(type(value).__module__):
            return self._list_wrapper_parts(value)
        return None

    def _list_function_parts(self, function: FunctionType) -> list[Any]:
        code, variables = function.__code__, function.__globals__
        parts = [code, [cell.cell_contents for cell in function.__closure__ or ()], list_members(function)]
        if _is_library_module(name := variables.get("__name__")) and vars(sys.modules[name]) is variables:  # type: ignore[index]
            return parts
        names = _list_global_names(code)
        imported_names = sorted(iter_imports(code, variables.get("__package__")))
        shipped_names = [name for name in imported_names if name in self._context.shipped_names]
        attribute_names = {name for item in iter_code_objects(code) for name in item.co_names}
        is_reflecting = _REFLECTING_GLOBALS.intersection(names) or _REFLECTING_NAMES & attribute_names
        return [
            *parts,
            {name: variables[name] for name in names if name in variables},
            list(map(importlib.import_module, shipped_names)),
            ascii(_list_environment_variables()) if _ENVIRONMENT_NAMES & attribute_names else None,
            self._context.code_digest if is_reflecting or any(map(_LOADER_MODULE.match, imported_names)) else None,
        ]

    def _list_wrapper_parts(self, wrapper: Any) -> list[Any]:
        """Of `functools.cache` and of numba, whose compiled signatures count only if it compiles no others."""
        parts = [type(wrapper).__name__, wrapper.__wrapped__, list_members(wrapper)]
        if isinstance(wrapper, CachedFunction):
            return [*parts, self._context.list_modified_entries(wrapper)]
        if not type(wrapper).__module__.startswith(("numba.", "livehist.")):
            return [*parts, vars(wrapper)]
        dispatcher = getattr(wrapper, "_dispatcher", wrapper)
        is_fixed = not getattr(wrapper, "_can_compile", True) or getattr(wrapper, "_frozen", False)
        signatures = list(dispatcher.overloads) if is_fixed else None
        return [*parts, ascii((dispatcher.targetoptions, dispatcher.locals, signatures))]


class CacheComparison:
    """A script can modify what a `functools.cache` function has returned, and every later call then returns that."""

    def __init__(self, compute_digest: Callable[[Any], bytes]) -> None:
        self._compute_digest = compute_digest
        self._new_digests: dict[tuple[Any, Call], bytes | None] = {}

    def list_modified_entries(self, function: Any) -> list[tuple[Call, bytes]]:
        """A result that cannot be hashed, such as an inference session, counts as unmodified."""
        modified = []
        for call, result in list_cache_entries(function):
            if self._new_digests.get((function, call), b"") is None:
                continue
            try:
                digest = self._compute_digest(result)
            except Exception:
                self._new_digests[function, call] = None
                continue
            if (function, call) not in self._new_digests:
                new_result = function.__wrapped__(*call.arguments, **dict(call.keywords))
                self._new_digests[function, call] = self._compute_digest(new_result)
            modified += [(call, digest)] if digest != self._new_digests[function, call] else []
        return modified
