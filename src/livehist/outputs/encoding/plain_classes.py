"""Enum members, and instances of subclasses of int, str and tuple, as plain values.

Such a value travels as a class name and contents. A process that has not defined the class, such as a daemon, creates
a substitute with the same name and fields, which encodes to the same bytes.
"""

import collections
import contextlib
import enum
import functools
import sys
from collections.abc import Iterator
from typing import Any

from cachetools.func import ttl_cache

_BASES: tuple[Any, ...] = (int, str, tuple, float, bytes)
_SUBSTITUTE_FLAG = "__livehist_substitute__"


def _iter_subclasses(base: type) -> Iterator[type]:
    subclasses: list[type] = type.__subclasses__(base)
    for subclass in subclasses:
        if subclass.__bases__[0] is base:  # Visits a class with several bases once.
            yield subclass
            yield from _iter_subclasses(subclass)


def _get_module_class(module_name: str, name: str) -> type | None:
    value = getattr(sys.modules.get(module_name), "__dict__", {}).get(name)
    return value if isinstance(value, type) else None


def find_class(module_name: str, name: str) -> type | None:
    """Return the module's class, or else its only nested or local one. Names from the cluster cause no import."""
    if (module_class := _get_module_class(module_name, name)) is not None:
        return module_class
    candidates = [
        item
        for item in _iter_subclasses(object)
        if item.__name__ == name and item.__module__ == module_name and not hasattr(item, _SUBSTITUTE_FLAG)
    ]
    return candidates[0] if len(candidates) == 1 else None


_find_class_cached = ttl_cache(ttl=1.0)(find_class)  # The search takes milliseconds, and a dict can have many keys.


def strip_class(value: Any) -> Any:
    """Return the built-in value that equals `value`, or `value` itself if there is none."""
    if isinstance(value, tuple):
        return tuple(map(strip_class, value))
    if isinstance(value, str):
        return str.__str__(value)
    return next((base(value) for base in _BASES if isinstance(value, base) and type(value) is not bool), value)


def has_named_class(value: Any) -> bool:
    return isinstance(value, enum.Enum | int | str | tuple) and type(value).__module__ not in ("builtins", "numpy")


def split_value(value: Any) -> tuple[Any, ...]:
    """Return the arguments of `restore_value`."""
    names = (type(value).__module__, type(value).__name__)
    contents = tuple(value) if isinstance(value, tuple) else strip_class(value)
    if isinstance(value, enum.Enum):
        return *names, value.value, (), (value.name or "", contents is not value)
    return *names, contents, tuple(getattr(value, "_fields", ())), None


@functools.lru_cache(maxsize=65_536)
def _create_substitute(module_name: str, name: str, base: Any, fields: tuple[str, ...], is_enum: bool) -> Any:
    create_enum: Any = enum.Enum
    if is_enum:
        substitute = create_enum(name, {}, type=base, module=module_name)
    else:
        base = collections.namedtuple(name, fields, rename=True) if fields else base
        substitute = type(name, (base,), {"__module__": module_name})
    setattr(substitute, _SUBSTITUTE_FLAG, {})  # The members of an enum by name and value, as they become known.
    return substitute


def restore_value(
    module_name: str, name: str, contents: Any, fields: tuple[str, ...], member: tuple[str, bool] | None
) -> Any:
    """`member` has the name of an enum member, and whether it equals its value. No user's constructor is called."""
    value_class: Any = _get_module_class(module_name, name) or _find_class_cached(module_name, name) or object
    base: Any = type(contents)
    if member is None:
        if base not in _BASES:
            raise TypeError(f"{name} cannot derive from {base.__name__}")
        if not issubclass(value_class, base) or tuple(getattr(value_class, "_fields", ())) != fields:
            value_class = _create_substitute(module_name, name, base, fields, False)
        try:
            return base.__new__(value_class, contents)
        except TypeError:  # An extension type, such as `time.struct_time`.
            return contents
    if issubclass(value_class, enum.Enum):
        with contextlib.suppress(ValueError):  # The class was redefined without this value.
            return value_class(contents)
    member_name, equals_value = member
    substitute = _create_substitute(module_name, name, base if equals_value else None, (), True)
    instance = base.__new__(substitute, contents) if equals_value else object.__new__(substitute)
    instance._name_, instance._value_ = member_name, contents
    return getattr(substitute, _SUBSTITUTE_FLAG).setdefault((member_name, repr(contents)), instance)
