"""Default factories that use their instance, such as `defaultdict(lambda: len(self.indexes))`.

Such a factory travels as the digest of its code, which the client finds in its own definition of the class.
"""

import copy
import functools
import hashlib
import operator
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from types import CellType, CodeType, FunctionType, MethodType
from typing import Any

import cachetools

from livehist.model.user_classes import has_own_addition, list_user_bases
from livehist.outputs.limits import MAX_NESTING_DEPTH


def _describe_constant(value: Any) -> Any:
    if isinstance(value, CodeType):
        return _compute_digest(value)
    return sorted(map(repr, value)) if isinstance(value, frozenset) else value


def _compute_digest(code: CodeType) -> str:
    constants = list(map(_describe_constant, code.co_consts))
    return hashlib.sha256(repr((code.co_qualname, code.co_code, code.co_names, constants)).encode()).hexdigest()


def _iter_nested_code(code: CodeType) -> Iterator[CodeType]:
    for item in code.co_consts:
        if isinstance(item, CodeType):
            yield item
            yield from _iter_nested_code(item)


def _call_closure(code: CodeType, namespace: dict[str, Any], instance: Any) -> Any:
    return FunctionType(code, namespace, closure=(CellType(instance),))()


@cachetools.cached(cachetools.LRUCache(256), lock=threading.Lock())
def _index_functions(value_class: type) -> dict[str, Callable[[Any], Any]]:
    """Return the methods, and the functions in them that enclose one variable, as functions of an instance."""
    function_by_digest: dict[str, Callable[[Any], Any]] = {}
    for base in list_user_bases(value_class):
        for method in (item for item in vars(base).values() if isinstance(item, FunctionType)):
            function_by_digest[_compute_digest(method.__code__)] = method
            for code in _iter_nested_code(method.__code__):
                if len(code.co_freevars) == 1 and not code.co_argcount + code.co_kwonlyargcount:
                    call = functools.partial(_call_closure, code, method.__globals__)
                    function_by_digest[_compute_digest(code)] = call
    return function_by_digest


@dataclass(eq=False)
class InstanceFactory:
    """Has no `instance` while it is part of a state. A deep copy of an instance gets a factory of its own."""

    digest: str
    instance: Any = field(default=None, repr=False)

    def __call__(self) -> Any:
        return _index_functions(type(self.instance))[self.digest](self.instance)


def _replace_factories(value: Any, replace_factory: Callable[[Any], Any], depth: int = 0) -> Any:
    """Return `value`, or a copy if a factory changes in it or in the dicts, lists and tuples below it."""
    if depth <= MAX_NESTING_DEPTH and type(value) in (list, tuple):
        items = [_replace_factories(item, replace_factory, depth + 1) for item in value]
        return value if all(map(operator.is_, items, value)) else type(value)(items)
    if depth > MAX_NESTING_DEPTH or not issubclass(type(value), dict) or has_own_addition(type(value)):
        return value
    changes = {}
    for key, item in value.items():
        if (new_item := _replace_factories(item, replace_factory, depth + 1)) is not item:
            changes[key] = new_item
    factory = value.default_factory if isinstance(value, defaultdict) else None
    if (new_factory := replace_factory(factory)) is factory and not changes:
        return value
    value = copy.copy(value)
    for key, new_item in changes.items():
        value[key] = new_item
    if new_factory is not factory:
        value.default_factory = new_factory
    return value


def detach_factories(state: Any, value_class: type) -> Any:
    """Replace each factory that is code of `value_class` and refers only to an instance of it."""

    def detach_factory(factory: Any) -> Any:
        if isinstance(factory, InstanceFactory):
            return InstanceFactory(factory.digest) if type(factory.instance) is value_class else factory
        if isinstance(factory, MethodType) and isinstance(factory.__func__, FunctionType):
            owner, code = factory.__self__, factory.__func__.__code__
        elif isinstance(factory, FunctionType) and factory.__closure__ and len(factory.__closure__) == 1:
            owner, code = factory.__closure__[0].cell_contents, factory.__code__
        else:
            return factory
        is_known = type(owner) is value_class and (digest := _compute_digest(code)) in _index_functions(value_class)
        return InstanceFactory(digest) if is_known else factory

    return _replace_factories(state, detach_factory)


def attach_factories(state: Any, instance: Any) -> Any:
    """Invert `detach_factories`. A factory is dropped if its code has been edited since."""

    def attach_factory(factory: Any) -> Any:
        if not isinstance(factory, InstanceFactory) or factory.instance is not None:
            return factory
        return InstanceFactory(factory.digest, instance) if factory.digest in _index_functions(type(instance)) else None

    return _replace_factories(state, attach_factory)
