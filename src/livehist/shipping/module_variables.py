"""The variables of shipped modules, and those among them that an analysis may use."""

import ast
import functools
import inspect
import operator
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from livehist.shipping.module_settings import parse_source
from livehist.shipping.value_digests import list_members

# Code that uses one of these can reach a variable without naming it.
REFLECTION_NAMES = frozenset({"__dict__", "attrgetter", "eval", "exec", "getattr", "getmembers", "globals", "vars"})
MODULE_BODY = "<module>"


class Variable(NamedTuple):
    """A global, or an attribute of a class or function. `path` is like "CUTS" or "Options.triggers"."""

    module_name: str
    path: str

    def __str__(self) -> str:
        return f"{self.module_name}.{self.path}"

    def get_value(self) -> Any:
        owner, name = self.find_owner()
        return list_members(owner).get(name)

    def set_value(self, value: Any) -> None:
        setattr(*self.find_owner(), value)

    def get_source_name(self) -> str:
        """Return the name that code must contain to use this variable. Special attributes are used implicitly."""
        return next((name for name in reversed(self.path.split(".")) if not name.endswith("__")), MODULE_BODY)

    def is_defined_as(self, value: Any) -> bool:
        """Return whether `value` comes from a `def` or `class` statement at this path."""
        is_definition = callable(value) or isinstance(value, classmethod)
        return is_definition and (getattr(value, "__module__", None), getattr(value, "__qualname__", None)) == self

    def find_owner(self) -> tuple[Any, str]:
        module, (owner_path, _, name) = sys.modules[self.module_name], self.path.rpartition(".")
        return operator.attrgetter(owner_path)(module) if owner_path else module, name


def iter_variables(module_name: str, owner: Any = None, prefix: str = "") -> Iterator[tuple[Variable, Any]]:
    """Yield the variables of an imported module, with their values."""
    for name, value in list_members(sys.modules[module_name] if owner is None else owner).items():
        variable = Variable(module_name, prefix + name)
        if not (isinstance(value, ModuleType) and value.__name__ == str(variable)):  # Any import adds a submodule.
            yield variable, value
        if variable.is_defined_as(value):
            yield from iter_variables(module_name, value, f"{variable.path}.")


def list_cached_properties(values: Mapping[Variable, Any]) -> list[tuple[Variable, str]]:
    """Return the name of each `cached_property` that has been evaluated on one of `values`."""
    return [
        (variable, name)
        for variable, value in values.items()
        if not isinstance(value, ModuleType | type | FunctionType)
        for name in list(getattr(value, "__dict__", ()))
        if isinstance(inspect.getattr_static(type(value), name, None), functools.cached_property)
    ]


def iter_code_names(code: CodeType) -> Iterator[str]:
    for name in code.co_names:
        yield from name.split(".")
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from iter_code_names(constant)


def _iter_statement_names(statement: ast.stmt) -> Iterator[str]:
    for node in ast.walk(statement):
        match node:
            case ast.Name(name, ast.Load()) | ast.Attribute(_, name) | ast.AugAssign(ast.Name(name)):
                yield name
                if isinstance(statement, ast.ClassDef) and name.startswith("__"):
                    yield f"_{statement.name.lstrip('_')}{name}"
            case ast.alias(name) | ast.ImportFrom(str(name)):
                yield from name.split(".")


def _iter_defined_names(node: ast.AST) -> Iterator[str]:
    match node:
        case ast.Name(name, ast.Store()) | ast.FunctionDef(name) | ast.ClassDef(name):
            yield name
        case _:
            for child in ast.iter_child_nodes(node):
                yield from _iter_defined_names(child)


@functools.lru_cache(maxsize=4096)
def _list_dependencies(source: bytes) -> dict[str, set[str]]:
    """Return the names that each definition uses. A decorator or base class can register a definition anywhere."""
    dependencies = defaultdict(set)
    for statement in parse_source(source).body:
        match statement:
            case ast.If(ast.Compare(ast.Name("__name__"), [ast.Eq()], [ast.Constant("__main__")]), orelse=[]):
                pass
            case ast.Import(aliases) | ast.ImportFrom(_, aliases):
                for alias in aliases:
                    dependencies[alias.asname or alias.name].add(alias.name)
            case ast.FunctionDef(name, decorator_list=[]) | ast.ClassDef(name, [], [], decorator_list=[]):
                dependencies[name].update(_iter_statement_names(statement))
            case _:
                used_names = set(_iter_statement_names(statement))
                for name in (MODULE_BODY, *_iter_defined_names(statement)):
                    dependencies[name] |= used_names
    return dict(dependencies)


def find_used_names(root_names: Iterable[str], sources: Iterable[bytes]) -> set[str]:
    """Return a superset of the names that the definitions `root_names`, or `MODULE_BODY`, use in `sources`."""
    tables = list(map(_list_dependencies, sources))
    used_names: set[str] = set()
    new_names = set(root_names)
    while new_names:
        used_names |= new_names
        new_names = {name for table in tables for key in new_names & table.keys() for name in table[key]} - used_names
    return used_names
