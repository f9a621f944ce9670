"""Elementwise functions of numbers: numpy's ufuncs, and so all operators."""

import functools
from collections.abc import Sequence
from typing import Any

import numpy as np
from awkward._behavior import find_custom_cast
from awkward._parameters import parameters_intersect
from awkward.contents import Content, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, broadcasting, layouts
from livehist.fast_awkward.indexes import BACKEND

_FLOAT_DTYPE_SETS = ({np.dtype(np.float32)}, {np.dtype(np.float64)})


def get_numeric_layout(array: Any) -> Any:
    layout = leaf = arrays.get_layout(array)
    while (leaf.is_list or leaf.is_indexed or leaf.is_option) and layouts.is_plain(leaf):
        leaf = leaf._content
    check_supported(type(leaf) is NumpyArray and layouts.is_plain(leaf))
    return layout


def _needs_no_cast(values: list[Any]) -> bool:
    """Return whether `values` are arrays of one float type and Python numbers, which awkward treats as numpy does."""
    dtypes = {value.dtype if type(value) is np.ndarray else None for value in values if type(value) not in (int, float)}
    return dtypes in _FLOAT_DTYPE_SETS


def apply_ufunc(ufunc: Any, method: str, inputs: Sequence[Any], kwargs: dict[str, Any]) -> Any:
    check_supported(type(ufunc) is np.ufunc and method == "__call__" and not kwargs)
    check_supported(ufunc.nout == 1 and ufunc.signature is None)
    operands = [
        value if isinstance(value, (int, float, np.number, np.bool_)) else get_numeric_layout(value) for value in inputs
    ]
    sources = list(filter(arrays.is_array, inputs))
    check_supported(
        sources and not any(find_custom_cast(value, item._behavior) for item in sources for value in inputs)
    )

    def compute_numbers(items: list[Any], **_: Any) -> tuple[Any] | None:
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
        result = BACKEND.nplike.apply_ufunc(ufunc, method, values)
        return (NumpyArray(result, parameters=common_parameters, backend=BACKEND),)

    options = broadcasting.DEFAULT_OPTIONS | {"allow_records": False, "function_name": ufunc.__name__}
    return arrays.wrap_result(broadcasting.broadcast_layouts(operands, compute_numbers, options)[0], sources)
