"""Finds the additions that need no overflow check, which would prevent the vectorization of a loop that counts items.

A counter starts at a small constant and grows by at most 1 per addition, so it would take decades to overflow.
"""

import operator
from typing import Any

from numba.core import ir, types

_MAX_INITIAL_VALUE = 2**32


def _is_constant_within(value_type: Any, limit: int) -> bool:
    return isinstance(value_type, types.IntegerLiteral) and bool(abs(value_type.literal_value) <= limit)


def find_counter_increments(function: Any, type_by_name: Any) -> set[int]:
    """Return the `id` of each expression in the numba IR `function` that increments a counter."""
    assignments = [item for block in function.blocks.values() for item in block.find_insts(ir.Assign)]
    counter_names = {name for name, value_type in type_by_name.items() if types.unliteral(value_type) == types.int64}

    def assigns_count(assignment: Any) -> bool:
        value = assignment.value
        if isinstance(value, ir.Var):
            return value.name in counter_names
        if getattr(value, "op", None) in ("binop", "inplace_binop") and value.fn in (operator.add, operator.iadd):
            step_type = type_by_name[value.rhs.name]
            return value.lhs.name in counter_names and (step_type == types.boolean or _is_constant_within(step_type, 1))
        return isinstance(value, ir.Const) and _is_constant_within(
            type_by_name[assignment.target.name], _MAX_INITIAL_VALUE
        )

    while other_names := counter_names.intersection(
        item.target.name for item in assignments if not assigns_count(item)
    ):
        counter_names -= other_names
    return {id(item.value) for item in assignments if item.target.name in counter_names}
