"""Adds the instances that reach the client, in the sequential order of their chunks.

The chunks of one group of `instance_groups` need not be consecutive. Each span of consecutive chunks is an operand with
the group's skeleton. The group's sums are in one of its spans, and the other spans have zeros.
"""

import copy
import functools
import itertools
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from livehist.errors import OutputError
from livehist.model.user_classes import has_own_addition
from livehist.outputs.conversion.instance_groups import list_leaves
from livehist.outputs.encoding.plain_classes import find_class
from livehist.outputs.user_instances import (
    ClassName,
    UnmergedInstances,
    add_instances,
    get_state,
    is_histogram_class,
    restore_instance,
)


class InstanceGroup(NamedTuple):
    """`positions` has the (rank, part index) of each instance. `build_state` takes `sums`, or zeros with their keys."""

    class_name: ClassName
    positions: list[tuple[int, int]]
    sums: Mapping[int, Any]
    build_state: Callable[[Mapping[int, Any]], Any]


def _create_zero(summand: Any) -> Any:
    if is_histogram_class(type(summand)):
        return summand.copy().reset()
    return np.zeros_like(summand) if isinstance(summand, np.ndarray) else type(summand)(0)


def _list_arrays(instance: Any) -> list[np.ndarray]:
    leaves = list_leaves(get_state(instance))
    values = (leaf.values(flow=True) if is_histogram_class(type(leaf)) else leaf for leaf in leaves)
    return [np.asarray(value) for value in values if isinstance(value, int | float | np.number | np.ndarray)]


def _are_equal_within_rounding(first: np.ndarray, second: np.ndarray) -> bool:
    if first.dtype.kind != "f" or first.shape != second.shape:
        return np.array_equal(first, second)
    tolerance = np.sqrt(np.finfo(first.dtype).eps) * np.abs(first).max(initial=0, where=np.isfinite(first))
    return np.allclose(first, second, rtol=0, atol=tolerance, equal_nan=True)


def sum_groups(groups: Sequence[InstanceGroup]) -> Any:
    """Raises `OutputError` if the result depends on how the sums of a group divide among its spans."""
    class_by_name = {}
    for class_name in dict.fromkeys(group.class_name for group in groups):
        if (value_class := find_class(*class_name)) is None or not has_own_addition(value_class):
            return UnmergedInstances(".".join(class_name), [group.build_state(group.sums) for group in groups])
        class_by_name[class_name] = value_class
    sequence = sorted((position, index) for index, group in enumerate(groups) for position in group.positions)
    spans = list(enumerate(group_index for group_index, _ in itertools.groupby(index for _, index in sequence)))

    def add_spans(sum_span_by_group: Mapping[int, int], copies_states: bool) -> Any:
        def create_operand(span_index: int, group_index: int) -> Any:
            class_name, _, sums, build_state = groups[group_index]
            if span_index != sum_span_by_group[group_index]:
                state = build_state({key: _create_zero(summand) for key, summand in sums.items()})
            else:
                state = copy.deepcopy(build_state(sums)) if copies_states else build_state(sums)
            return restore_instance(class_by_name[class_name], *state)

        return functools.reduce(add_instances, itertools.starmap(create_operand, spans))

    first_span_by_group = {group_index: span_index for span_index, group_index in reversed(spans)}
    last_span_by_group = {group_index: span_index for span_index, group_index in spans}
    is_interleaved = first_span_by_group != last_span_by_group
    total = add_spans(first_span_by_group, copies_states=is_interleaved)  # An addition may modify its operands.
    if is_interleaved:
        arrays, other_arrays = _list_arrays(total), _list_arrays(add_spans(last_span_by_group, copies_states=False))
        if len(arrays) != len(other_arrays) or not all(map(_are_equal_within_rounding, arrays, other_arrays)):
            raise OutputError(
                f"the addition of {type(total).__name__} sums its values only if the other attributes are equal, so "
                "its instances cannot be grouped; add an attribute that differs in every chunk, such as a string with "
                "the file name and first entry"
            )
    return total
