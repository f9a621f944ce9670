"""Objects without content, such as `TIGHT = object()`, which only the variables that hold them tell apart."""

import gc
from collections.abc import Mapping
from typing import Any

from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.module_variables import Variable
from livehist.shipping.pickling import CachedFunction


def _is_sentinel(value: Any, module_name: str) -> bool:
    """An instance counts in the module that defines its class, if that has only special methods."""
    value_type = type(value)
    if value_type.__module__ != module_name or value_type.__base__ is not object:
        return value_type is object
    return getattr(value, "__dict__", None) == {} and all(name.startswith("__") for name in vars(value_type))


def find_sentinels(values: Mapping[Variable, Any]) -> dict[int, Variable]:
    """Return, by ID of each sentinel among `values`, its first variable in alphabetical order."""
    variables = [variable for variable, value in values.items() if _is_sentinel(value, variable.module_name)]
    return {id(values[variable]): variable for variable in sorted(variables, reverse=True)}


def list_sentinel_names(value: Any, variable_by_id: Mapping[int, Variable]) -> tuple[str, ...]:
    """Name each occurrence of a sentinel in `value`, except in the entries of a cached function.

    The order of a set of sentinels differs between imports, so its names are sorted, and its other members skipped.
    """
    names: list[str] = []
    for holder in (
        list_reachable_objects([value], leaf_types=(CachedFunction, set, frozenset)) if variable_by_id else ()
    ):
        parts = [] if type(holder) is CachedFunction else gc.get_referents(holder)
        found = [str(variable_by_id[id(part)]) for part in parts if id(part) in variable_by_id]
        names += sorted(found) if issubclass(type(holder), set | frozenset) else found
    return tuple(names)
