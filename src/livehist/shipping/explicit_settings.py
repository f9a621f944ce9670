"""The variables that a script sets itself, as opposed to those that its trial call of the analysis has set."""

import ast
import builtins
import dis
import sys
from collections.abc import Collection, Iterable, Iterator
from inspect import getattr_static
from types import FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from livehist.shipping.module_variables import iter_variables
from livehist.shipping.pickling import AnalysisPickler


class Setting(NamedTuple):
    """An assignment to `name`, which starts with a dot if it is an attribute of `owner`; or with `is_call`, its call.

    `scope` is the enclosing function. It and `owner` are empty if there is none, or if it has no plain name. The
    `owner` of a call may be any expression.
    """

    scope: str
    owner: str
    name: str
    is_call: bool = False
    is_statement: bool = False  # A call whose result is discarded.


def _is_set(value: ast.expr) -> bool:
    return not isinstance(value, ast.Constant) or bool(value.value)


def iter_settings(node: ast.AST, scope: str = "") -> Iterator[Setting]:
    """Yield the calls outside classes, and the assignments of other values than None, False or zero."""
    match node:
        case ast.ClassDef() | ast.Lambda():
            return
        case ast.FunctionDef(name=name) | ast.AsyncFunctionDef(name=name):
            scope = scope or name
        case ast.Expr(value=ast.Call(func=ast.Name() | ast.Attribute() as callee)):
            owner, _, name = ast.unparse(callee).rpartition(".")
            yield Setting(scope, owner, name, is_call=True, is_statement=True)
        case ast.Call(func=ast.Name() | ast.Attribute() as callee):
            owner, _, name = ast.unparse(callee).rpartition(".")
            yield Setting(scope, owner, name, is_call=True)
        case ast.Assign(value=value) | ast.AnnAssign(value=value) if value and _is_set(value):
            for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
                for item in getattr(target, "elts", [target]):
                    if isinstance(item, ast.Attribute):
                        yield Setting(scope, "" if scope else getattr(item.value, "id", ""), f".{item.attr}")
                    elif isinstance(item, ast.Name) and not scope:
                        yield Setting(scope, "", item.id)
    for child in ast.iter_child_nodes(node):
        yield from iter_settings(child, scope)


def resolve_callee(call: Setting) -> tuple[Any, Any]:
    """Return the callee and the object of which it is an attribute. Raises `AttributeError` if that is local."""
    root_name, *names = filter(None, [*call.owner.split("."), call.name])
    scopes = vars(sys.modules["__main__"]), vars(builtins), sys.modules
    if (scope := next((scope for scope in scopes if root_name in scope), None)) is None:
        raise AttributeError(root_name)
    owner, value = None, scope[root_name]
    for name in names:
        owner, value = value, getattr_static(value, name)
    if isinstance(value, MethodType):
        return value.__func__, value.__self__
    return (value.__func__ if isinstance(value, classmethod | staticmethod) else value), owner


def _list_assigned_names(setter: FunctionType) -> set[str]:
    """Return the globals and attributes that `setter` assigns without reading them."""
    instructions = [item for item in dis.get_instructions(setter) if item.opcode in dis.hasname]
    read_names = {item.argval for item in instructions if item.opname.startswith("LOAD_")}
    global_prefix = "" if setter.__module__ == "__main__" else "."
    prefixes = {"STORE_ATTR": ".", "STORE_GLOBAL": global_prefix}
    stores = [item for item in instructions if item.opname in prefixes and item.argval not in read_names]
    return {prefixes[item.opname] + item.argval for item in stores}


def list_explicit_names(
    settings: Iterable[Setting], pickler: AnalysisPickler, module_names: Collection[str]
) -> list[str]:
    """Return the names in the pickled analysis that `settings` assign, directly or through a setter.

    An attribute or a module's global starts with a dot, unlike a global of the script.
    """
    namespace, shipped_types = vars(sys.modules["__main__"]), {ModuleType, *map(type, pickler.objects.values())}
    analysis_scopes = {function.__qualname__ for function in pickler.functions if function.__module__ == "__main__"}
    settings = [
        setting
        for setting in settings
        if setting.scope not in analysis_scopes
        if setting.is_call or setting.owner not in namespace or type(namespace[setting.owner]) in shipped_types
    ]
    names = {setting.name for setting in settings if not setting.is_call}
    calls = [setting for setting in settings if setting.is_call and setting.name not in ("process", "__init__")]
    values = [*pickler.objects.values(), *namespace.values()]
    values += [value for name in module_names for _, value in iter_variables(name)]
    functions = [value for value in values if type(value) is FunctionType]
    callees, local_names = [], set()
    for call in calls:
        try:
            callees.append(resolve_callee(call)[0])
        except AttributeError:  # Its owner is a local variable, so only its name is known.
            local_names.add(call.name)
    callee_ids = set(map(id, callees))
    setters = [function for function in functions if id(function) in callee_ids or function.__name__ in local_names]
    setters += [
        value.fset
        for value in values
        if type(value) is property and type(value.fset) is FunctionType and f".{value.fset.__name__}" in names
    ]
    names.update(name for setter in setters for name in _list_assigned_names(setter))
    return sorted(name for name in names if name.removeprefix(".") in pickler.strings)
