"""Recognizes output classes that define their own addition."""

import threading
from collections.abc import Set

import cachetools
import numpy as np

# The addition of these libraries' classes is either implemented by a node, or refused.
_LIBRARY_PREFIXES = (
    *("builtins.", "collections.Counter", "collections.abc.", "numpy.", "awkward."),
    *("hist.", "boost_histogram.", "coffea.processor.accumulator."),
)


def list_user_bases(value_class: type) -> list[type]:
    return [
        base for base in value_class.__mro__ if not f"{base.__module__}.{base.__name__}".startswith(_LIBRARY_PREFIXES)
    ]


@cachetools.cached(cachetools.LRUCache(256), lock=threading.Lock())
def has_own_addition(value_class: type) -> bool:
    method_names = ["__add__", "__iadd__"]
    if any(base.__name__ == "AccumulatorABC" for base in value_class.__mro__):
        method_names.append("add")
    if issubclass(value_class, Set):
        method_names += ["__or__", "__ior__"]
    if issubclass(value_class, np.ndarray):
        method_names.append("__array_ufunc__")
    return any(name in vars(base) for base in list_user_bases(value_class) for name in method_names)
