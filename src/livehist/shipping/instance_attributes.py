"""Instances whose attributes are items: by `__getattr__`, or by a `__dict__` that is also used as a dict."""

import copyreg
from typing import Any

_PICKLING_NAMES = ("__getstate__", "__reduce__", "__reduce_ex__", "__setstate__")


def get_defined_attribute(value: Any, name: str) -> Any:
    """Like `getattr` with the default None, but without `__getattr__`, which may raise `KeyError` or create an item."""
    try:
        return type(value).__getattribute__(value, name)  # type: ignore[call-arg]
    except AttributeError:
        return None


def _assign_attributes(instance: Any, attributes: dict[str, Any]) -> None:
    """Stored queries refer to this function by its name."""
    object.__setattr__(instance, "__dict__", attributes)


def reduce_with_attributes(value: Any) -> Any:
    """Return a reduction that keeps the identity of `vars(value)`, or `NotImplemented` if the default one is right.

    By default, unpickling copies the attributes, and asks `__getattr__` of the empty instance for `__setstate__`.
    """
    value_type = type(value)
    if not value_type.__dictoffset__ or value_type in copyreg.dispatch_table:
        return NotImplemented
    namespaces = [vars(base) for base in value_type.__mro__[:-1]]
    if any(name in namespace for namespace in namespaces for name in _PICKLING_NAMES):
        return NotImplemented
    attributes = get_defined_attribute(value, "__dict__")
    is_shared = attributes is value or any(item is attributes for names in namespaces for item in names.values())
    if not (is_shared or any("__getattr__" in namespace for namespace in namespaces)):
        return NotImplemented
    constructor, arguments, state, *items = value.__reduce_ex__(4)
    has_slots = type(state) is tuple
    return NotImplemented if has_slots else (constructor, arguments, attributes, *items, _assign_attributes)
