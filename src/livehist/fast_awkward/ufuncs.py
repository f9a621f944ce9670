"""Elementwise functions of numbers: numpy's ufuncs, and so all operators, and the formulas of `vector`."""

import functools
from collections.abc import Sequence
from typing import Any

import numpy as np
import vector.backends.awkward
from awkward._behavior import find_custom_cast
from awkward._broadcasting import intersection_parameters_factory
from awkward._parameters import parameters_intersect
from awkward.contents import Content, IndexedArray, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, broadcasting, indexes, layouts
from livehist.fast_awkward.indexes import BACKEND

# An index is deduplicated if at most half of a sample of this length is distinct.
DUPLICATE_SAMPLE_LENGTH = 256
_FLOAT_DTYPE_SETS = ({np.dtype(np.float32)}, {np.dtype(np.float64)})


def _get_numeric_layout(array: Any) -> Any:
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
        value if isinstance(value, (int, float, np.number, np.bool_)) else _get_numeric_layout(value)
        for value in inputs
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


def apply_vector_formula(self: Any, *arguments: Any, **keywords: Any) -> Any:
    """Evaluate `self.func`, which takes a library of functions and coordinates, on the numbers of arrays."""
    check_supported(not keywords and getattr(self.func, "__awkward_transform_allowed__", True))
    sources = [value for value in arguments if type(value) not in (vector.backends.awkward._lib, int, float)]
    check_supported(len(sources) > 1 and all(map(arrays.is_array, sources)))

    def evaluate_formula(items: list[Any]) -> Any:
        buffers = (item.data for item in items)
        outputs = self.func(*[next(buffers) if arrays.is_array(value) else value for value in arguments])
        outputs = outputs if isinstance(outputs, tuple) else (outputs,)
        (parameters,) = intersection_parameters_factory([item._parameters for item in items], 1)
        return tuple(NumpyArray(output, parameters=parameters, backend=BACKEND) for output in outputs)

    def compute_numbers(items: list[Any], **_: Any) -> Any:
        if _have_repeated_items(items):
            distinct, inverse = indexes.find_distinct(items[0]._index)
            results = evaluate_formula([layouts.carry_numbers(item._content, distinct, False) for item in items])
            return tuple(layouts.select_items(result, inverse) for result in results)
        return evaluate_formula(items) if all(type(item) is NumpyArray for item in items) else None

    operands = list(map(_get_numeric_layout, sources))
    results = broadcasting.broadcast_layouts(operands, compute_numbers, broadcasting.DEFAULT_OPTIONS)
    results = tuple(arrays.wrap_result(result, sources) for result in results)
    return results[0] if len(results) == 1 else results


def _have_repeated_items(items: list[Any]) -> bool:
    """Return whether `items` are coordinates of particles that each occur often, as in combinations."""
    if not all(
        type(item) is IndexedArray and item._index is items[0]._index and not item._parameters for item in items
    ):
        return False
    sample = items[0]._index.data[:DUPLICATE_SAMPLE_LENGTH].tolist()
    is_repetitive = len(sample) == DUPLICATE_SAMPLE_LENGTH and 2 * len(set(sample)) <= len(sample)
    return is_repetitive and all(type(item._content) is NumpyArray for item in items)


def skip_tracing(array: Any) -> Any:
    """Replaces `vector`'s `_touch`, which has an effect only on type tracers."""
    check_supported(arrays.is_array(array) and array._layout._backend is BACKEND)
    return array
