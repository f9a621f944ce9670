"""Finds the `if` statements in numba IR whose body can run without a branch.

Such a body runs for every item, and its assignments and its fill are discarded where the condition is false. That
costs less than a mispredicted branch, provided that the body is short, cannot fail and has no other effect.
"""

import operator
from typing import Any, NamedTuple

from numba.core import ir, types
from numba.core.analysis import compute_use_defs

from livehist.compiled.address_types import AddressDictType
from livehist.compiled.array_types import RecordType
from livehist.compiled.histogram_types import HistogramType

_MAX_ASSIGNMENT_COUNT = 24  # Including numba's temporaries.
_ARITHMETIC_OPERATORS = (operator.add, operator.sub, operator.mul)
_CONTAINER_TYPES = (RecordType, HistogramType, AddressDictType)


class ConditionalBody(NamedTuple):
    """`merged_names` are the variables that the block `label` assigns and that outlive it."""

    label: int
    merged_names: set[str]


def _is_direct_fill(function_type: Any) -> bool:
    histogram_type = getattr(function_type, "this", None)
    return (
        isinstance(histogram_type, HistogramType)
        and histogram_type.direct_sum_count > 0
        and not histogram_type.has_labels
    )


def _is_plain(value_type: Any) -> bool:
    """Return whether the type has no reference count, and no conversion from it can fail."""
    if isinstance(value_type, types.BaseTuple):
        return all(map(_is_plain, value_type))  # type: ignore[call-overload]
    plain_types = (types.Number, types.Boolean, types.NoneType, types.StringLiteral, *_CONTAINER_TYPES)
    return isinstance(value_type, plain_types) or _is_direct_fill(value_type)


def _can_speculate(assignment: Any, type_by_name: Any) -> bool:
    value = assignment.value
    if not all(_is_plain(type_by_name[variable.name]) for variable in assignment.list_vars()):
        return False
    if not isinstance(value, ir.Expr):
        return isinstance(value, ir.Const | ir.Global | ir.FreeVar | ir.Var)
    if value.op in ("getattr", "static_getitem"):
        return isinstance(type_by_name[value.value.name], _CONTAINER_TYPES)
    return value.op in ("build_tuple", "call") or (value.op == "binop" and value.fn in _ARITHMETIC_OPERATORS)


def find_conditional_bodies(function: Any, graph: Any, type_by_name: Any) -> dict[int, ConditionalBody]:
    """Return the bodies, by the label of the block that ends with their branch. `graph` is the control flow graph."""
    defining_labels: dict[str, list[int]] = {}
    for label, block in function.blocks.items():
        for assignment in block.find_insts(ir.Assign):
            defining_labels.setdefault(assignment.target.name, []).append(label)
    use_definitions = compute_use_defs(function.blocks)
    incoming_names: set[str] = set().union(*use_definitions.usemap.values())

    def list_merged_names(label: int) -> set[str]:
        return incoming_names.intersection(use_definitions.defmap[label])

    def is_always_defined(variable: Any, label: int) -> bool:
        """The condition may be what guarantees that a record or histogram has been assigned."""
        labels = defining_labels[variable.name]
        return len(labels) == 1 and labels[0] in graph.dominators()[label]

    def can_convert(label: int, successor_label: int) -> bool:
        block = function.blocks[label]
        statements = [statement for statement in block.body[:-1] if not isinstance(statement, ir.Del)]
        callees = [item.func for item in block.find_exprs("call")]
        pointers = callees + [item.value for item in block.find_exprs() if item.op in ("getattr", "static_getitem")]
        copies = {item.target.name for item in block.find_insts(ir.Assign) if isinstance(item.value, ir.Var)}
        return (
            len(list(graph.predecessors(label))) == 1
            and block.terminator.get_targets() == [successor_label]
            and len(statements) <= _MAX_ASSIGNMENT_COUNT
            and len(callees) <= 1
            and all(isinstance(item, ir.Assign) and _can_speculate(item, type_by_name) for item in statements)
            and all(is_always_defined(variable, label) for variable in pointers)
            and (copies | list_merged_names(label)).isdisjoint(variable.name for variable in pointers)
        )

    return {
        label: ConditionalBody(body_label, list_merged_names(body_label))
        for label, block in function.blocks.items()
        if isinstance(branch := block.terminator, ir.Branch)
        for body_label, successor_label in ((branch.truebr, branch.falsebr), (branch.falsebr, branch.truebr))
        if label < body_label and can_convert(body_label, successor_label)  # Blocks are lowered in label order.
    }
