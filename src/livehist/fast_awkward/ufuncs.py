"""numpy's universal functions, and so all operators, on numbers and on nested lists of numbers."""

from collections.abc import Sequence
from typing import Any

import awkward as ak
import numpy as np
from awkward._attrs import attrs_of
from awkward._backends.numpy import NumpyBackend
from awkward._behavior import behavior_of, find_custom_cast
from awkward.contents import Content, IndexedArray, ListOffsetArray, NumpyArray
from awkward.index import Index64

from livehist.fast_awkward import layouts
from livehist.fast_awkward.layouts import check_supported

_BACKEND = NumpyBackend.instance()


def apply_ufunc(ufunc: Any, method: str, inputs: Sequence[Any], kwargs: dict[str, Any]) -> ak.Array:
    check_supported(type(ufunc) is np.ufunc and method == "__call__" and not kwargs)
    check_supported(ufunc.nout == 1 and ufunc.signature is None)
    operands = [_convert_operand(value) for value in inputs]
    behavior = behavior_of(*inputs)
    check_supported(all(find_custom_cast(value, behavior) is None for value in inputs))
    return ak.Array(_broadcast_and_apply(ufunc, operands), behavior=behavior, attrs=attrs_of(*inputs))


def _convert_operand(value: Any) -> Any:
    """Return a scalar, or a layout whose leaves are numbers."""
    if type(value) in (bool, int, float) or isinstance(value, np.number | np.bool_):
        return value
    if type(value) is np.ndarray:
        check_supported(value.ndim == 1 and value.dtype.kind in "biuf" and value.dtype.isnative)
        return NumpyArray(value, backend=_BACKEND)
    layout = leaf = layouts.get_layout(value)
    while (leaf.is_list or type(leaf) is IndexedArray) and not leaf._parameters:
        leaf = leaf.content
    check_supported(type(leaf) is NumpyArray and not leaf._parameters and leaf.data.ndim == 1)
    check_supported(leaf.backend is _BACKEND)
    return layout


def _broadcast_and_apply(ufunc: np.ufunc, operands: list[Any]) -> Any:
    operands = [operand.project() if type(operand) is IndexedArray else operand for operand in operands]
    arrays = {index: operand for index, operand in enumerate(operands) if isinstance(operand, Content)}
    check_supported(len({array.length for array in arrays.values()}) == 1)
    lists = {index: layouts.pack_lists(array) for index, array in arrays.items() if array.is_list}
    if not lists:
        values = [operand.data if index in arrays else operand for index, operand in enumerate(operands)]
        return NumpyArray(_BACKEND.nplike.apply_ufunc(ufunc, "__call__", values), backend=_BACKEND)
    offsets = next(iter(lists.values()))[0]
    for index, array in arrays.items():
        if index in lists:
            list_offsets, operands[index] = lists[index]
            layouts.check_equal_offsets(offsets, list_offsets)
        else:
            operands[index] = layouts.select_items(array, layouts.compute_parents(offsets))
    return ListOffsetArray(Index64(offsets, nplike=_BACKEND.nplike), _broadcast_and_apply(ufunc, operands))
