"""The settings of shipped modules that the client has changed, as in `config.YEAR = 2018` or `CUTS["pt"] = 30`.

A setting is a global, or an attribute of a top-level class, that the source assigns one constant expression and does
not modify, except that a function may assign its parameter to a public global. Settings apply before the modules that
depend on them are imported. `module_changes` ships every other change.
"""

import ast
import functools
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import suppress
from types import ModuleType
from typing import Any

_MUTATING_METHODS = frozenset(
    ("add", "append", "clear", "discard", "extend", "insert", "pop", "remove", "setdefault", "sort", "update")
)
_CONSTANT_NODE_TYPES = (
    *(ast.Constant, ast.Dict, ast.List, ast.Set, ast.Tuple, ast.Load),
    *(ast.BinOp, ast.UnaryOp, ast.operator, ast.unaryop),
)


def _format_value(value: Any) -> str:
    """Return a `repr` that does not depend on the hash seed, with numpy scalars as Python's."""
    if type(value) is set and value:
        return f"{{{', '.join(sorted(map(_format_value, value)))}}}"
    if type(value) is dict:
        return f"{{{', '.join(f'{_format_value(key)}: {_format_value(item)}' for key, item in value.items())}}}"
    if type(value) in (list, tuple):
        items = "".join(f"{_format_value(item)}, " for item in value)
        return f"[{items}]" if type(value) is list else f"({items})"
    return repr(value.item() if getattr(value, "shape", None) == () else value)


def _is_literal(text: str) -> bool:
    try:
        ast.literal_eval(text)
    except (SyntaxError, ValueError):
        return False
    return True


def parse_source(source: bytes) -> ast.Module:
    try:
        return ast.parse(source)
    except (SyntaxError, ValueError):
        return ast.Module([], [])  # The executor reports the error if the analysis imports this file.


@functools.lru_cache(maxsize=4096)
def _list_mutated_names(source: bytes) -> frozenset[str]:
    """Return the last component of the name of each container that `source` modifies in place."""
    names = set()
    for node in ast.walk(parse_source(source)):
        match node:
            case ast.Subscript(target, ctx=ast.Store() | ast.Del()) | ast.AugAssign(target):
                pass
            case ast.Attribute(target, method) if method in _MUTATING_METHODS:
                pass
            case _:
                continue
        while isinstance(target, ast.Subscript):
            target = target.value
        if isinstance(target, ast.Name | ast.Attribute):
            names.add(target.id if isinstance(target, ast.Name) else target.attr)
    return frozenset(names)


def _iter_bound_names(tree: ast.Module) -> Iterator[str]:
    """Yield the name of a variable, or "." and the name of an attribute, for each binding outside a setter."""
    setter_targets: set[ast.expr] = set()
    for node in ast.walk(tree):  # A function comes before its statements.
        match node:
            case ast.FunctionDef():
                setter_targets.update(_iter_setter_targets(node))
                yield node.name
            case ast.Name(name, ast.Store() | ast.Del()) if node not in setter_targets:
                yield name
            case ast.Attribute(_, name, ast.Store() | ast.Del()):
                yield f".{name}"
            case ast.alias(name, alias):
                yield alias or name


def _iter_setter_targets(function: ast.FunctionDef) -> Iterator[ast.expr]:
    parameters = {node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg)}
    for node in ast.walk(function):
        match node:
            case ast.Assign([ast.Name(name) as target], ast.Name(value)) if value in parameters and name[0] != "_":
                yield target


def _iter_constants(statements: list[ast.stmt], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for statement in statements:
        match statement:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)) if len(targets) == len(values):
                pairs = zip(targets, values, strict=True)
                yield from _iter_constants([ast.Assign([target], item) for target, item in pairs], prefix)
            case ast.Assign([ast.Name(name)], value) | ast.AnnAssign(ast.Name(name), _, ast.expr() as value):
                if all(isinstance(node, _CONSTANT_NODE_TYPES) for node in ast.walk(value)):
                    with suppress(ArithmeticError, TypeError, ValueError):
                        yield prefix + name, eval(compile(ast.Expression(value), name, "eval"))
            # A base class or decorator, such as `Enum`, may replace the attributes.
            case ast.ClassDef(name=name, body=body, bases=[], keywords=[], decorator_list=[]) if not prefix:
                yield from _iter_constants(body, f"{name}.")


@functools.lru_cache(maxsize=4096)
def _find_settings(source: bytes) -> dict[str, Any]:
    """Return the initial value of each name that `source` binds once, by its dotted name."""
    tree = parse_source(source)
    binding_counts = Counter(_iter_bound_names(tree))
    settings = {}
    for dotted_name, value in _iter_constants(tree.body):
        class_name, _, name = dotted_name.rpartition(".")
        if binding_counts[f".{name}"] == 0 if class_name else binding_counts[name] == 1:
            settings[dotted_name] = value
    return settings


def find_changed_settings(sources: Mapping[str, bytes], values: Mapping[Any, Any]) -> dict[str, dict[str, str]]:
    """Return, by module, a literal for each setting that differs from `sources`. `values` is by (module, name)."""
    mutated_names = frozenset().union(*map(_list_mutated_names, sources.values()))
    changed: dict[str, dict[str, str]] = {}
    for (module_name, name), value in values.items():
        settings = _find_settings(sources[module_name])
        if name in settings and name.rpartition(".")[2] not in mutated_names:
            text = _format_value(value)
            if text != _format_value(settings[name]) and _is_literal(text):
                changed.setdefault(module_name, {})[name] = text
    return changed


def apply_settings(module: ModuleType, literals: dict[str, str]) -> None:
    """Change containers in place, since default arguments and importing modules may refer to them already."""
    for dotted_name, text in literals.items():
        class_name, _, name = dotted_name.rpartition(".")
        owner = getattr(module, class_name) if class_name else module
        current, value = getattr(owner, name), ast.literal_eval(text)
        if type(current) is type(value) is list:
            current[:] = value
        elif type(current) is type(value) and type(value) in (dict, set):
            current.clear()
            current.update(value)
        else:
            setattr(owner, name, value)
