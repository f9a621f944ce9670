"""Instances of classes with their own addition.

An instance travels as its class name and state. Daemons run no user code, so they add only the states that
`instance_groups` allows. The client rebuilds the remaining instances and adds them; see `instance_sums`.
"""

import inspect
import operator
import sys
from collections import OrderedDict, defaultdict
from dataclasses import dataclass, field
from types import MemberDescriptorType
from typing import Any

import numpy as np

from livehist.errors import OutputError
from livehist.model.user_classes import list_user_bases
from livehist.outputs.conversion.known_classes import get_class_name
from livehist.outputs.instance_factories import attach_factories, detach_factories

ClassName = tuple[str, str]  # Module and name. Shipping a class by value does not preserve its qualified name.

_IMMUTABLE_BASES = (int, float, str, bytes, tuple, frozenset)
_MUTABLE_BASES = (list, set, OrderedDict, dict)


@dataclass
class UnmergedInstances:
    """Stands for a sum in a process that lacks its class. `states` has one for each chunk or group."""

    undefined_class: str
    states: list[Any] = field(repr=False)


def is_histogram_class(value_class: type) -> bool:
    return "boost_histogram" in sys.modules and issubclass(value_class, sys.modules["boost_histogram"].Histogram)


def _wrap_histogram(histogram_class: Any, histogram: Any) -> Any:
    """Return a `histogram_class` without attributes that shares the axes and bins of `histogram`."""
    instance = object.__new__(histogram_class)
    sys.modules["boost_histogram"].Histogram.__setstate__(instance, (0, {"_hist": histogram._hist}))
    return instance


def _get_contents(instance: Any) -> Any:
    """Return what `instance` holds as a value of its built-in base class, or None if it has only attributes."""
    if is_histogram_class(type(instance)):
        return _wrap_histogram(sys.modules["boost_histogram"].Histogram, instance)
    if isinstance(instance, np.ndarray):
        return np.asarray(instance)
    if isinstance(instance, defaultdict):
        return defaultdict(instance.default_factory, instance)
    bases: tuple[Any, ...] = (*_IMMUTABLE_BASES, *_MUTABLE_BASES)
    return next((base(instance) for base in bases if isinstance(instance, base)), None)


def _create_instance(value_class: Any, contents: Any) -> Any:
    """Invert `_get_contents`, without calling a constructor of the user's."""
    base: Any = type(contents)
    if contents is None:
        return object.__new__(value_class)
    if is_histogram_class(value_class):
        return _wrap_histogram(value_class, contents)
    if base is np.ndarray:
        return contents.view(value_class)
    if base in _IMMUTABLE_BASES:
        return base.__new__(value_class, contents)
    contents = attach_factories(contents, instance := base.__new__(value_class))
    base.__init__(instance, *([contents.default_factory] if base is defaultdict else []), contents)
    return instance


def _list_factory_names(value_class: type) -> list[str]:
    """Return the class methods that `__reduce__` names. A state from the cluster can call no other."""
    names = getattr(getattr(value_class.__reduce__, "__code__", None), "co_names", ())
    return [name for name in names if isinstance(inspect.getattr_static(value_class, name, None), classmethod)]


def get_state(instance: Any) -> tuple[Any, ...]:
    """Return (contents, attributes), or (None, arguments, name) if `__reduce__` gives a class method to call."""
    if factory_names := _list_factory_names(type(instance)):
        factory, arguments, *other_fields = instance.__reduce__()
        for name in factory_names:
            if factory == getattr(type(instance), name) and not other_fields:
                return None, arguments, name
    contents = _get_contents(instance)
    try:
        _create_instance(type(instance), contents)
    except TypeError:
        raise OutputError("it keeps its state in an extension type") from None
    if contents is None and hasattr(instance, "__setstate__"):
        return None, detach_factories(instance.__getstate__(), type(instance))
    attributes = dict(getattr(instance, "__dict__", {}))
    if contents is None and isinstance(state := instance.__getstate__(), dict):
        attributes = dict(state)
    for base in list_user_bases(type(instance)):
        for name, member in vars(base).items():
            if isinstance(member, MemberDescriptorType) and hasattr(instance, name):
                attributes[name] = getattr(instance, name)
    if isinstance(contents, defaultdict) and contents.default_factory and not get_class_name(contents.default_factory):
        del attributes["default_factory"]  # It is not plain data, but travels with `contents`.
    return detach_factories(contents, type(instance)), detach_factories(attributes, type(instance))


def restore_instance(value_class: type, contents: Any, attributes: Any, factory_name: str | None = None) -> Any:
    if factory_name is not None:
        if factory_name not in _list_factory_names(value_class):
            raise OutputError(f"{value_class.__name__}.__reduce__ does not use a class method {factory_name!r}")
        return getattr(value_class, factory_name)(*attributes)
    instance = _create_instance(value_class, contents)
    if contents is None and hasattr(instance, "__setstate__"):
        instance.__setstate__(attach_factories(attributes, instance))
    else:
        for name, value in attach_factories(attributes, instance).items():
            object.__setattr__(instance, name, value)
    return instance


def add_instances(total: Any, instance: Any) -> Any:
    is_addable = hasattr(total, "__add__") or hasattr(total, "__iadd__")
    result = (operator.iadd if is_addable else operator.ior)(total, instance)
    return total if result is None else result  # `WeightStatistics.__iadd__` returns None before coffea 2026.9.
