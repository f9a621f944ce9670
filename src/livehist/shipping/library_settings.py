"""The assignments to installed packages in the client's script or notebook, such as `Schema.strict = False`."""

import ast
import functools
import linecache
import math
import os
import sys
import threading
import traceback
from collections.abc import Container, Iterator, Mapping
from contextlib import suppress
from inspect import getattr_static
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from livehist.environment.pandas_options import get_changed_options
from livehist.shipping.bytecode import list_code_names
from livehist.shipping.explicit_settings import Setting, iter_settings
from livehist.shipping.local_modules import is_local_path
from livehist.shipping.module_changes import ContainerItems, ModuleChanges
from livehist.shipping.module_variables import Variable
from livehist.shipping.pickling import is_importable

MODIFYING_METHODS = frozenset(
    {"add", "append", "clear", "discard", "extend", "insert", "pop", "remove", "setdefault", "update"}
)
# Assignments to these configure the client's process, as `builtins.print = ...` does.
_PROCESS_MODULES = ("builtins", "logging", "os", "sys", "tempfile", "warnings")
_MAX_LITERAL_DEPTH = 20
_MAGIC_FUNCTIONS = ("run_cell_magic", "run_line_magic")
_PARSER_LOCK = threading.Lock()  # In Python 3.11, two threads that build syntax trees at once can raise `SystemError`.


class _Target(NamedTuple):
    """An assigned attribute, as a dotted name. With `is_container`, only items changed: the one at `keys`, or any."""

    names: tuple[str, ...]
    is_container: bool = False
    keys: tuple[Any, ...] = ()


class _Statements(NamedTuple):
    """What a source assigns, the dotted names that its imports bind, and the files that it runs, as with `%run`.

    `aliases` are the dotted names that it assigns to plain ones.
    """

    targets: list[_Target]
    imports: dict[str, tuple[str, ...]]
    script_paths: list[str]
    settings: set[Setting]
    aliases: dict[str, tuple[str, ...]]
    imported_names: list[tuple[str, ...]]


def _parse_target(node: ast.expr, is_container: bool = False, keys: tuple[Any, ...] = ()) -> _Target | None:
    match node:
        case ast.Name(id=name):
            return _Target((name,), is_container, keys)
        case ast.Attribute(value=owner, attr=name) if (target := _parse_target(owner)) is not None:
            return target if target.is_container else _Target((*target.names, name), is_container, keys)
        case ast.Subscript(value=owner, slice=index):
            with suppress(TypeError, ValueError):
                return _parse_target(owner, True, (ast.literal_eval(index),))
            return _parse_target(owner, True)
    return None


def _list_updated_keys(call: ast.Call) -> list[Any]:
    """Return the keys that a call of `update` sets, or none unless it spells out all of them."""
    keys: list[Any] = []
    for argument in call.args:
        keys += [key.value if isinstance(key, ast.Constant) else None for key in getattr(argument, "keys", [None])]
    keys += [keyword.arg for keyword in call.keywords]
    return [] if None in keys else keys


@functools.lru_cache(maxsize=4096)
def _parse_statements(source: str) -> _Statements:
    statements, targets = _Statements([], {}, [], set(), {}, []), []
    try:
        with _PARSER_LOCK:
            tree = ast.parse(source)
    except (SyntaxError, ValueError):  # It has not run.
        return statements
    statements.settings.update(iter_settings(tree))
    for node in ast.walk(tree):
        match node:
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store() | ast.Del()):
                targets.append(_parse_target(node))
            case ast.Assign(targets=[ast.Name(id=name)], value=ast.Attribute() as value):
                if (original := _parse_target(value)) is not None and not original.is_container:
                    statements.aliases[name] = original.names
            case ast.Call(func=ast.Attribute(value=owner, attr="update")) if keys := _list_updated_keys(node):
                targets += [_parse_target(owner, True, (key,)) for key in keys]
            case ast.Call(func=ast.Attribute(value=owner, attr=method)) if method in MODIFYING_METHODS:
                targets.append(_parse_target(owner, is_container=True))
            case ast.Call(func=ast.Name(id="setattr"), args=[owner, ast.Constant(value=str(name)), _]):
                targets.append(_parse_target(ast.Attribute(owner, name)))
            case ast.Call(func=ast.Attribute(attr=function), args=arguments) if function in _MAGIC_FUNCTIONS:
                if len(arguments) < 2:  # IPython's own calls have no keywords.
                    continue
                magic_name, *texts = (str(getattr(argument, "value", "")) for argument in arguments)
                statements.script_paths.extend(texts[0].split() if magic_name == "run" else ())
                for nested in map(_parse_statements, map(str.strip, texts)):
                    targets += nested.targets
                    statements.settings.update(nested.settings)
                    statements.imports.update(nested.imports)
                    statements.aliases.update(nested.aliases)
            case ast.Call(func=ast.Name(id="exec" | "run_path") | ast.Attribute(attr="run_path"), args=[script, *_]):
                texts = [str(item.value) for item in ast.walk(script) if isinstance(item, ast.Constant)]
                statements.script_paths.extend(text for text in texts if text.endswith(".py"))
            case ast.Import(names=aliases):
                for alias in aliases:
                    statements.imported_names.append(names := tuple(alias.name.split(".")))
                    statements.imports[alias.asname or names[0]] = names if alias.asname else names[:1]
            case ast.ImportFrom(module=str(module_name), names=aliases, level=0):
                for alias in aliases:
                    statements.imports[alias.asname or alias.name] = (*module_name.split("."), alias.name)
                    statements.imported_names.append((*module_name.split("."), alias.name))
    statements.targets.extend(filter(None, targets))
    return statements


def _iter_statements(namespace: Mapping[str, Any]) -> Iterator[_Statements]:
    """Yield those of IPython's executed cells and the files that they ran, and those of the script."""
    for source in [*namespace.get("_ih", ()), "".join(linecache.getlines(namespace.get("__file__") or ""))]:
        yield (statements := _parse_statements(source))
        for text in statements.script_paths:
            path = os.path.expanduser(text.strip("'\""))
            yield _parse_statements("".join(linecache.getlines(path) or linecache.getlines(f"{path}.py")))


def _resolve_names(value: Any, names: tuple[str, ...]) -> tuple[Variable | None, Any]:
    path: list[str] = []
    for name in names:
        if isinstance(value, ModuleType):
            path = [value.__name__]
        elif isinstance(value, type) and is_importable(value):
            path = [value.__module__, value.__qualname__]
        get_attribute: Any = getattr if path and not isinstance(value, type) else getattr_static
        value, path = get_attribute(value, name), path and [*path, name]
    return Variable(path[0], ".".join(path[1:])) if path else None, value


def _list_setup_namespaces(scripts: list[dict[str, Any]], shipped_names: Container[str]) -> list[dict[str, Any]]:
    """Return the globals of the local modules that are running or that `scripts` import, and that are not shipped."""
    namespaces = scripts.copy()
    running_names = {str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(None)}
    for namespace in namespaces:  # Grows by the imported modules.
        imports = (names for statements in _iter_statements(namespace) for names in statements.imported_names)
        module_names = {".".join(names[:length]) for names in imports for length in range(1, len(names) + 1)}
        for name in sorted(module_names | running_names):
            members = getattr(sys.modules.get(name), "__dict__", {})
            path = str(members.get("__file__"))
            is_setup_module = name not in shipped_names and path.endswith(".py") and is_local_path(name, path)
            namespaces += [members] if is_setup_module and all(members is not item for item in namespaces) else []
    return namespaces[len(scripts) :]


def _iter_assignments(namespace: Mapping[str, Any]) -> Iterator[tuple[Variable, Any, _Target]]:
    """Yield each variable that the source of `namespace` assigns, and its current value."""
    all_statements = list(_iter_statements(namespace))
    imports = {name: names for statements in all_statements for name, names in statements.imports.items()}
    aliases = {name: names for statements in all_statements for name, names in statements.aliases.items()}
    targets = [target for statements in all_statements for target in statements.targets]
    targets += [
        target._replace(names=aliases[target.names[0]] + target.names[1:])
        for target in targets
        if target.names[0] in aliases
    ]
    for target in targets:
        root_name, *names = target.names
        with suppress(AttributeError, KeyError):
            variable, value = (
                _resolve_names(namespace[root_name], tuple(names)) if root_name in namespace else (None, 0)
            )
            if variable is None and (names or target.is_container):  # As after `from library import CUTS`.
                package, *import_names = imports[root_name]
                root = _resolve_names(sys.modules[package], tuple(import_names))[1]
                if namespace.get(root_name, root) is root:
                    variable, value = _resolve_names(sys.modules[package], (*import_names, *names))
            if variable is not None:
                yield variable, value, target


def is_literal(value: Any, depth: int = 0) -> bool:
    """Return whether `ast.literal_eval` inverts the `repr` of `value`."""
    if type(value) not in (dict, list, set, tuple):
        return type(value) in (type(None), bool, bytes, int, str) or (type(value) is float and math.isfinite(value))
    items = value.items() if type(value) is dict else value
    return depth < _MAX_LITERAL_DEPTH and all(is_literal(item, depth + 1) for item in items)


def _select_items(previous: Any, container: Any, keys: tuple[Any, ...]) -> ContainerItems:
    """A registry may hold objects that cannot be pickled, so only its assigned items are shipped if they are known."""
    is_partial = previous is None or not previous.is_complete
    if isinstance(container, Mapping) and is_partial and keys and keys[0] in container:
        return ContainerItems((previous.items if previous else {}) | {keys[0]: container[keys[0]]}, False)
    return ContainerItems(dict(container) if isinstance(container, Mapping) else container, True)


def add_library_settings(
    changes: ModuleChanges, scripts: list[dict[str, Any]], libraries: Container[str], functions: list[FunctionType]
) -> None:
    """Add the assignments to `libraries`, and those to the standard library that one of `functions` names.

    One in an unshipped module counts if it is a literal, or if one of the analysis's `functions` names it.
    """
    used_names = {name for function in functions for name in list_code_names(function.__code__)}
    behavior = getattr(sys.modules.get("awkward"), "behavior", None)  # It is shipped by itself.
    assignments = [assignment for namespace in scripts for assignment in _iter_assignments(namespace)]
    assignments += [
        (variable, value, target)
        for namespace in _list_setup_namespaces(scripts, changes.expected_import.module_names)
        for variable, value, target in _iter_assignments(namespace)
        if is_literal(value) or variable.path.rpartition(".")[2] in used_names
    ]
    for variable, value, target in assignments:
        package = variable.module_name.partition(".")[0]
        if package in sys.stdlib_module_names:
            is_named = not target.is_container and variable.path.rpartition(".")[2] in used_names
            if not is_named or package in _PROCESS_MODULES:
                continue
        elif package not in libraries or package == "livehist" or value is behavior:
            continue
        previous = changes.values.get(variable)
        if target.is_container and not isinstance(value, Mapping | list | set | np.ndarray):
            continue  # Such as the module in `np.append(...)`.
        if is_literal(value):
            changes.constants.setdefault(variable.module_name, {})[variable.path] = repr(value)
        elif not target.is_container or isinstance(value, np.ndarray):
            changes.module_names.append(variable.module_name)
            changes.values[variable] = value
        elif previous is not value and (target.keys or type(value) in (dict, list, set)):
            changes.module_names.append(variable.module_name)
            changes.values[variable] = _select_items(previous, value, target.keys)


def list_pandas_options(libraries: Container[str]) -> dict[str, str]:
    """Return the literal of each changed option. Those for display count only if the analysis names pandas."""
    ignored_prefixes = ("plotting.",) if "pandas" in libraries else ("display.", "plotting.", "styler.")
    options = get_changed_options().items()
    return {key: repr(value) for key, value in options if is_literal(value) and not key.startswith(ignored_prefixes)}


def list_explicit_settings(scripts: list[dict[str, Any]]) -> set[Setting]:
    return {item for script in scripts for statements in _iter_statements(script) for item in statements.settings}
