"""Gives the set literals of functions the client's order.

See journal/bugs/bug-set_literal_in_function_has_other_order.md.

A literal is a `frozenset` constant. The slots of colliding members depend on how often the interpreter has rebuilt it,
and no constructor selects them, so an executor moves the entries of its own constant to the client's slots.
"""

import ctypes
import itertools
import sys
from collections.abc import Collection, Iterable, Iterator
from types import CodeType, FunctionType
from typing import Any

from livehist.shipping.bytecode import iter_code_objects, list_instructions

# For each slot of a set's hash table, the `repr` and the hash of its member, or None.
SetLayout = list[tuple[str, int] | None]


class _SetEntry(ctypes.Structure):
    _fields_ = (("key", ctypes.c_void_p), ("hash", ctypes.c_ssize_t))


class _SetFields(ctypes.Structure):
    """The start of CPython's `PySetObject`, after the object header."""

    _fields_ = (*((name, ctypes.c_ssize_t) for name in ("fill", "used", "mask")), ("table", ctypes.c_void_p))


def _get_table(constant: frozenset[Any]) -> Any:
    fields = _SetFields.from_address(id(constant) + object.__basicsize__)
    return (_SetEntry * (fields.mask + 1)).from_address(fields.table)


def _read_layout(constant: frozenset[Any]) -> SetLayout:
    text_by_id = {id(member): repr(member) for member in constant}
    return [(text_by_id[entry.key], entry.hash) if entry.key else None for entry in _get_table(constant)]


def _write_layout(constant: frozenset[Any], layout: SetLayout) -> None:
    """Do nothing unless `layout` is a permutation of the current one. Hashes differ with another secret or address."""
    own_layout, table = _read_layout(constant), _get_table(constant)
    if len(own_layout) == len(layout) and set(own_layout) == set(layout):
        entry_by_member = dict(zip(own_layout, table, strict=True))
        ctypes.memmove(table, type(table)(*map(entry_by_member.__getitem__, layout)), ctypes.sizeof(table))


def _iter_ordered_constants(outer_code: CodeType) -> Iterator[frozenset[Any]]:
    """Yield the set literals in `outer_code`, except those that are only the right operand of `in`."""
    for code in iter_code_objects(outer_code):
        instructions = list_instructions(code) if frozenset in map(type, code.co_consts) else []
        for item, following in itertools.pairwise(instructions):
            if type(item.argval) is frozenset and following.opname != "CONTAINS_OP":
                yield item.argval


def _read_function_layouts(functions: Iterable[FunctionType]) -> dict[int, SetLayout]:
    """Return the layouts by the ID of their constant."""
    codes = {id(function.__code__): function.__code__ for function in functions}
    return {id(item): _read_layout(item) for code in codes.values() for item in _iter_ordered_constants(code)}


def read_pickled_layouts(functions: Iterable[FunctionType], sets: Iterable[Any]) -> dict[int, SetLayout]:
    """Return, by index in `sets`, the layouts of those that are literals of `functions`."""
    layout_by_id = _read_function_layouts(functions)
    return {index: layout_by_id[id(item)] for index, item in enumerate(sets) if id(item) in layout_by_id}


def build_constant(members: Iterable[Any], layout: SetLayout) -> frozenset[Any]:
    """Intern the strings, since a new code object would otherwise rebuild the result."""
    constant = frozenset(sys.intern(member) if type(member) is str else member for member in members)
    _write_layout(constant, layout)
    return constant


def read_module_layouts(objects: Iterable[Any], module_names: Collection[str]) -> dict[str, list[SetLayout]]:
    """Return, by module, the layouts of the literals of the functions among `objects`."""
    functions_by_module: dict[Any, list[FunctionType]] = {name: [] for name in module_names}
    for function in (item for item in objects if type(item) is FunctionType):
        functions_by_module.get(function.__globals__.get("__name__"), []).append(function)
    layouts = {name: list(_read_function_layouts(items).values()) for name, items in functions_by_module.items()}
    return {name: items for name, items in layouts.items() if items}


def write_module_layouts(code: CodeType, layouts: Iterable[SetLayout]) -> None:
    """`code` is that of a module, and has not run yet. The compiler merges its equal literals into one constant."""
    layout_by_members = {frozenset(layout): layout for layout in layouts}
    for constant in _iter_ordered_constants(code):
        if layout := layout_by_members.get(frozenset(_read_layout(constant))):
            _write_layout(constant, layout)
