"""Functions of single numbers, applied to columns as `TTree::Draw` applies them."""

from collections.abc import Callable
from typing import Any

import awkward as ak
import numpy as np


def apply_elementwise(function: Callable[..., Any], *operands: Any) -> Any:
    """Apply `function`, which takes flat numpy arrays, to `operands`, which are numbers or awkward arrays.

    A value per event is repeated for each item of its event, also of a fixed-size array.
    """
    arrays = [operand for operand in operands if isinstance(operand, ak.Array)]
    if not arrays:
        return np.asarray(function(*map(np.asarray, operands)))[()]

    def transform_values(layouts: Any, **_: Any) -> ak.contents.Content | None:
        layouts = layouts if len(arrays) > 1 else [layouts]
        if not all(layout.is_numpy for layout in layouts):
            return None
        columns = (layout.data for layout in layouts)
        arguments = [next(columns) if isinstance(item, ak.Array) else np.asarray(item) for item in operands]
        return ak.contents.NumpyArray(function(*arguments))

    return ak.transform(transform_values, *arrays, right_broadcast=False, numpy_to_regular=True)


def get_number_dtype(layout: ak.contents.Content, name: str) -> np.dtype[Any]:
    """Return the dtype of the numbers in `layout`. Raise `ValueError` for strings, records and unions."""
    content = layout
    while content.is_list or content.is_option or content.is_indexed:
        content = content.content
    if not content.is_numpy or content.parameter("__array__"):
        raise ValueError(f"{name!r} has the non-numeric type {layout.form.type}")
    dtype: np.dtype[Any] = content.dtype
    return dtype
