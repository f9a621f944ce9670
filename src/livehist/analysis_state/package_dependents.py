"""Finds the globals that modules compute from certain packages, as far as the names in their sources show."""

import ast
from collections.abc import Collection, Iterable, Iterator

_DEFINITION_TYPES = (ast.AsyncFunctionDef, ast.ClassDef, ast.FunctionDef)


def _iter_names(parent: ast.AST) -> Iterator[str]:
    for node in ast.walk(parent):
        match node:
            case ast.Name(id=name) | ast.Attribute(attr=name) | ast.alias(name=name) | ast.ImportFrom(module=str(name)):
                yield from name.split(".")
            case ast.Constant(value=str(name)):  # As in `import_module("name")`.
                yield name


def _iter_modified_names(node: ast.AST) -> Iterator[str]:
    if isinstance(node, _DEFINITION_TYPES):
        yield node.name
        yield from (name for item in ast.walk(node) if isinstance(item, ast.Global) for name in item.names)
        return
    match node:
        case ast.alias(name=name, asname=alias):
            yield alias or name.partition(".")[0]
        case ast.Name(ctx=ast.Store()) | ast.Attribute(ctx=ast.Store()):
            yield from _iter_names(node)
        case ast.Subscript(ctx=ast.Store(), value=owner) | ast.Expr(value=ast.Call(func=ast.Attribute(value=owner))):
            yield from _iter_names(owner)
    for child in ast.iter_child_nodes(node):
        yield from _iter_modified_names(child)


def find_dependent_names(sources: Iterable[bytes], package_names: Collection[str]) -> set[str]:
    """Return `package_names`, and what each top-level statement modifies that uses one of the returned names."""
    statements = [
        (set(_iter_names(statement)), set(_iter_modified_names(statement)))
        for source in sources
        for node in ast.parse(source).body
        for statement in (node.names if isinstance(node, ast.Import) else [node])
    ]
    names = set(package_names)
    while new_names := {name for used, modified in statements if used & names for name in modified} - names:
        names |= new_names
    return names
