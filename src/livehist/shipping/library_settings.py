"""The assignments to installed packages in the client's script or notebook, such as `Schema.strict = False`."""

import ast
import linecache
import re
import sys
from collections.abc import Container, Iterator
from contextlib import suppress
from inspect import getattr_static
from types import ModuleType
from typing import Any

import numpy as np

from livehist.shipping.module_changes import ModuleChanges
from livehist.shipping.module_variables import Variable
from livehist.shipping.pickling import is_importable

_ASSIGNMENT = re.compile(r"^[ \t]*(\w+(?:\.\w+)+)(?:(\[.*\])? *[-+*/|]?=(?!=)|(\.(?:append|extend|update)\())", re.M)


def _iter_assignments() -> Iterator[tuple[Variable, Any, bool]]:
    """Yield each assigned variable, its current value, and whether only its items were assigned."""
    namespace = vars(sys.modules["__main__"])
    lines = namespace.get("_ih") or linecache.getlines(namespace.get("__file__") or "")  # IPython's executed cells.
    for expression, subscript, method in dict.fromkeys(_ASSIGNMENT.findall("\n".join(lines))):
        root_name, *names = expression.split(".")
        with suppress(AttributeError, KeyError):
            value, path = namespace[root_name], []
            for name in names:
                if isinstance(value, ModuleType):
                    path = [value.__name__]
                elif isinstance(value, type) and is_importable(value):
                    path = [value.__module__, value.__qualname__]
                get_attribute: Any = getattr if path and not isinstance(value, type) else getattr_static
                value, path = get_attribute(value, name), path and [*path, name]
            if path:
                yield Variable(path[0], ".".join(path[1:])), value, bool(subscript or method)


def _is_literal(value: Any) -> bool:
    with suppress(SyntaxError, ValueError):
        return type(literal := ast.literal_eval(repr(value))) is type(value) and bool(literal == value)
    return False


def add_library_settings(changes: ModuleChanges, libraries: Container[str]) -> None:
    """Add the assignments to those of `libraries` that are not in the standard library."""
    for variable, value, is_container in _iter_assignments():
        package = variable.module_name.partition(".")[0]
        if package in libraries and package not in ("livehist", *sys.stdlib_module_names):
            if _is_literal(value):
                changes.constants.setdefault(variable.module_name, {})[variable.path] = repr(value)
            elif not is_container or isinstance(value, np.ndarray):  # A registry must keep its identity.
                changes.module_names.append(variable.module_name)
                changes.values[variable] = value
