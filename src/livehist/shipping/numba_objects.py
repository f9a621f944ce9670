"""Reductions of numba's classes and containers, which it does not pickle. Stored queries refer to these functions."""

import ctypes
import functools
import sys
from types import FunctionType
from typing import Any, ClassVar


def _is_instance(value: Any, module_name: str, class_name: str) -> bool:
    """Do not import numba, which takes a second."""
    return type(value) is getattr(sys.modules.get(module_name), class_name, None)


def is_jitclass(value: Any) -> bool:
    return _is_instance(value, "numba.experimental.jitclass.base", "JitClassType")


def is_jitclass_instance_type(value: Any) -> bool:
    return _is_instance(value, "numba.core.types.misc", "ClassInstanceType")


def is_jitclass_instance(value: Any) -> bool:
    members = type(value).__dict__
    return "_numba_type_" in members and is_jitclass_instance_type(members["_numba_type_"])


def get_data_address(instance: Any) -> int:
    """It identifies an instance of a jitclass, for which each access creates a new Python object."""
    return int(sys.modules["numba.experimental.jitclass._box"].box_get_dataptr(instance))


def _list_element_ranges(context: Any, aggregate_type: Any, offset: int) -> list[list[tuple[int, int]]]:
    """Return, for each element of an LLVM structure or array, the offsets and sizes of its scalars without padding."""
    ranges = []
    for element_type in aggregate_type.elements:
        offset += -offset % context.get_abi_alignment(element_type)
        size, is_aggregate = context.get_abi_sizeof(element_type), hasattr(element_type, "elements")
        parts = _list_element_ranges(context, element_type, offset) if is_aggregate else [[(offset, size)]]
        ranges.append([item for part in parts for item in part])
        offset += size
    return ranges


@functools.lru_cache(maxsize=256)
def _list_field_ranges(instance_type: Any) -> list[list[tuple[int, int]]]:
    from numba.core.registry import cpu_target

    context = cpu_target.target_context
    return _list_element_ranges(context, context.get_data_type(instance_type.get_data_type()), 0)


def list_field_values(instance: Any) -> list[Any]:
    """Return the fields of an instance of a jitclass, with None for each whose memory is zero.

    That is so for a field that was never assigned. Reading it would crash the process unless it is a number or array.
    """
    instance_type, address = instance._numba_type_, get_data_address(instance)
    return [
        getattr(instance, name) if any(any(ctypes.string_at(address + start, size)) for start, size in ranges) else None
        for name, ranges in zip(instance_type.struct, _list_field_ranges(instance_type), strict=True)
    ]


def is_typed_container(value: Any) -> bool:
    return _is_instance(value, "numba.typed.typeddict", "Dict") or _is_instance(value, "numba.typed.typedlist", "List")


def _rebuild_jitclass(name: str, members: dict[str, Any], field_types: list[tuple[str, Any]]) -> Any:
    from numba.experimental.jitclass.decorators import jitclass

    return jitclass(type(name, (), members), field_types)


def reduce_jitclass(jitclass: Any) -> tuple[Any, ...]:
    """Its base is the decorated class. That is not pickled, since it could be incomplete in a cycle of references."""
    prototype = jitclass.__base__
    members = {name: item for base in reversed(prototype.__mro__[:-1]) for name, item in vars(base).items()}
    members = {name: item for name, item in members.items() if isinstance(item, FunctionType | property | staticmethod)}
    required_names = {"__firstlineno__", "__module__", "__static_attributes__"}  # numba fails without them.
    members |= {name: item for name, item in vars(prototype).items() if name in required_names}
    return _rebuild_jitclass, (prototype.__name__, members, list(jitclass.class_type.struct.items()))


def _get_instance_type(jitclass: Any) -> Any:
    return jitclass.class_type.instance_type


def reduce_instance_type(instance_type: Any) -> tuple[Any, ...]:
    """A field or signature has such a type. numba's pickle would copy it, and a copy matches no instance."""
    from numba.extending import as_numba_type

    type_by_class = as_numba_type.lookup
    return _get_instance_type, (next(key for key, item in type_by_class.items() if item == instance_type),)


def _set_overloaded_state(function: FunctionType, state: tuple[Any, Any, list[tuple[Any, dict[str, Any]]]]) -> None:
    from numba.extending import overload

    set_state, function_state, overloads = state
    set_state(function, function_state)
    for implementation, options in overloads:
        overload(function, **options)(implementation)


def _list_registered_functions() -> list[tuple[Any, Any]]:
    return getattr(getattr(sys.modules.get("numba.core.typing.templates"), "builtin_registry", None), "globals", [])


class _RegistryIndex:
    """The entries of numba's registry, which only grows, by function ID and position."""

    types_by_id: ClassVar[dict[int, dict[int, Any]]] = {}
    entry_count = 0


def index_registered_functions() -> dict[int, dict[int, Any]]:
    """A template calls this before it forks. An executor would copy thousands of pages by visiting every entry."""
    start = _RegistryIndex.entry_count
    for position, (function, function_type) in enumerate(_list_registered_functions()[start:], start):
        _RegistryIndex.types_by_id.setdefault(id(function), {})[position] = function_type
        _RegistryIndex.entry_count = position + 1
    return _RegistryIndex.types_by_id


def add_overloads(function: FunctionType, reduction: tuple[Any, ...]) -> tuple[Any, ...]:
    """Return `reduction` of `function`, extended by what `overload` or `register_jitable` has registered for it."""
    function_types = list(index_registered_functions().get(id(function), {}).values())
    templates = [template for item in function_types for template in getattr(item, "templates", ())]
    overloads = [
        (template._overload_func, {"jit_options": template._jit_options, "strict": template._strict})
        for template in templates
        if hasattr(template, "_overload_func")
    ]
    state = reduction[5], reduction[2], overloads
    return (*reduction[:2], state, None, None, _set_overloaded_state) if overloads else reduction


def _rebuild_typed_container(container_class: Any, keywords: dict[str, Any], items: list[Any]) -> Any:
    container = container_class(**keywords)
    for item in items:
        if hasattr(container, "append"):
            container.append(item)
        else:
            container[item[0]] = item[1]
    return container


def reduce_typed_container(container: Any) -> tuple[Any, ...]:
    keyword, items = ("lsttype", container) if hasattr(container, "append") else ("dcttype", container.items())
    keywords = {keyword: container._numba_type_} if container._typed else {}
    return _rebuild_typed_container, (type(container), keywords, list(items))
