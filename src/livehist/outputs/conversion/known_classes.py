"""The only classes that a node can name, as a container or as a default factory."""

import importlib
from typing import Any

from livehist.model.ordered_sets import get_plain_class

_CLASS_NAMES_BY_MODULE = {
    "builtins": ("int", "float", "bool", "list", "tuple", "set", "frozenset", "dict"),
    "collections": ("defaultdict", "OrderedDict", "Counter"),
    "numpy": ("int32", "int64", "float32", "float64"),
    "livehist.outputs.column": ("Column",),
    "livehist.model.derived_values": ("SelectedEntries", "StoredRows"),
    "livehist.outputs.extrema": ("Min", "Max"),
    "coffea.processor.accumulator": tuple(
        f"{prefix}_accumulator" for prefix in ("value", "list", "set", "dict", "defaultdict", "column")
    ),
}
_MODULE_BY_CLASS_NAME = {name: module for module, names in _CLASS_NAMES_BY_MODULE.items() for name in names}


def get_class_name(value_class: Any) -> Any:
    """Return the name of a known class, and an empty string for anything else."""
    name = getattr(value_class := get_plain_class(value_class), "__name__", "")
    return name if name in _MODULE_BY_CLASS_NAME and _MODULE_BY_CLASS_NAME[name] == value_class.__module__ else ""


def load_class(name: str) -> Any:
    module_name = _MODULE_BY_CLASS_NAME.get(name)
    return module_name and getattr(importlib.import_module(module_name), name)
