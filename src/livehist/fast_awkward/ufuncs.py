"""Elementwise functions of numbers: numpy's ufuncs, and so all operators."""

import functools
from collections.abc import Sequence
from typing import Any

import awkward as ak
import numpy as np
from awkward._parameters import parameters_intersect
from awkward.contents import Content, IndexedArray, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, broadcasting, layouts
from livehist.fast_awkward.indexes import BACKEND

_NUMBER_TYPES = (int, float, np.number, np.bool_)


def get_numeric_layout(array: Any) -> Any:
    layout = leaf = arrays.get_layout(array)
    while (leaf.is_list or leaf.is_indexed or leaf.is_option) and layouts.is_plain(leaf):
        leaf = leaf._content
    check_supported(type(leaf) is NumpyArray and layouts.is_plain(leaf))
    return layout


def _needs_no_cast(values: list[Any]) -> bool:
    """Return whether awkward treats `values` as numpy does: arrays of one type, and Python numbers beside floats."""
    dtype, has_number = None, False
    for value in values:
        if (value_type := type(value)) is float or value_type is int:
            has_number = True
        elif value_type is not np.ndarray or (dtype is not None and value.dtype != dtype):
            return False
        else:
            dtype = value.dtype
    return dtype is not None and dtype.char in ("fd" if has_number else "fd?ilIL")


@functools.lru_cache(maxsize=1024)
def _list_cast_keys(*value_types: type) -> frozenset[tuple[str, type]]:
    return frozenset(("__cast__", base) for value_type in value_types for base in value_type.__mro__)


def _compute_numbers(ufunc: Any, items: list[Any], **_: Any) -> Any:
    values, parameters = [], []
    for item in items:
        if type(item) is NumpyArray:
            parameters.append(item._parameters)
            item = item._data
        elif isinstance(item, Content):
            return None
        values.append(item)
    common_parameters = functools.reduce(parameters_intersect, parameters)
    if _needs_no_cast(values):
        return (layouts.create_layout(NumpyArray, common_parameters, _data=ufunc(*values)),)
    result = BACKEND.nplike.apply_ufunc(ufunc, "__call__", values)
    return (NumpyArray(result, parameters=common_parameters, backend=BACKEND),)


def _is_list_of_numbers(layout: Any) -> bool:
    content: Any = layout._content if type(layout) in layouts.LIST_TYPES else None
    if type(content) is IndexedArray and not content._parameters:
        content = content._content
    return type(content) is NumpyArray and content._data.ndim == 1


def _apply_to_lists(ufunc: Any, operands: list[Any]) -> Any:
    """Skip the general broadcasting for numbers and lists of numbers, which most operands are."""
    offsets, items, parameters = None, [], []
    for item in operands:
        if type(item) in layouts.LIST_TYPES:
            parameters.append(item._parameters)
            own_offsets, item = layouts.pack_lists(item)
            if offsets is None:
                offsets = own_offsets
            elif offsets is not own_offsets:
                layouts.check_equal_offsets(offsets, own_offsets)
            item = layouts.remove_index(item)
        items.append(item)
    (numbers,) = _compute_numbers(ufunc, items)
    common_parameters = functools.reduce(parameters_intersect, parameters) if all(parameters) else None
    return layouts.create_lists(offsets, numbers, common_parameters)


def apply_ufunc(ufunc: Any, method: str, inputs: Sequence[Any], kwargs: dict[str, Any]) -> Any:
    check_supported(
        type(ufunc) is np.ufunc and method == "__call__" and not kwargs and ufunc.nout == 1 and ufunc.signature is None
    )
    operands, sources, has_only_lists = [], [], True
    cast_keys = _list_cast_keys(*map(type, inputs))
    for value in inputs:
        if not isinstance(value, _NUMBER_TYPES):
            if type(value) is not np.ndarray:
                sources.append(value)
            value = get_numeric_layout(value)
            has_only_lists = has_only_lists and _is_list_of_numbers(value)
        operands.append(value)
    behaviors = [item._behavior for item in sources if item._behavior is not None]
    check_supported(sources and all(item.keys().isdisjoint(cast_keys) for item in (ak.behavior, *behaviors)))
    if has_only_lists:
        return arrays.wrap_result(_apply_to_lists(ufunc, operands), sources)
    options = broadcasting.DEFAULT_OPTIONS | {"allow_records": False, "function_name": ufunc.__name__}
    results = broadcasting.broadcast_layouts(operands, functools.partial(_compute_numbers, ufunc), options)
    return arrays.wrap_result(results[0], sources)
