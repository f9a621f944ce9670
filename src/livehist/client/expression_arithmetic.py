"""The 64-bit arithmetic of `livehist draw`, on numpy arrays. An integer result is exact, or an error."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

_BIT_OPERATIONS = (np.bitwise_and, np.bitwise_or, np.invert)
_BOOLEAN_OPERATIONS = (*_BIT_OPERATIONS, np.multiply, np.minimum, np.maximum, np.abs)
_INTEGER_OPERATIONS = (
    *(np.add, np.subtract, np.multiply, np.floor_divide, np.mod, np.positive, np.negative),
    *(np.left_shift, np.right_shift, np.minimum, np.maximum, np.abs),
)
_SAFE_MAGNITUDE = 2.0**62


def widen_numbers(values: NDArray[Any]) -> NDArray[Any]:
    """Convert to 64 bits, so that `nMuon - 1` does not wrap around and `true + true` is 2."""
    return values if values.dtype == np.uint64 else values.astype(np.float64 if values.dtype.kind == "f" else np.int64)


def _may_exceed_int64(function: np.ufunc, operands: list[NDArray[Any]]) -> bool:
    floats = [operand.astype(np.float64) for operand in operands]
    if function is np.left_shift:
        floats.append(floats[0] * np.exp2(floats[1]))
    elif function is np.multiply:
        floats.append(floats[0] * floats[1])
    return any((np.abs(values) >= _SAFE_MAGNITUDE).any() for values in floats)


def _compute_exactly(function: np.ufunc, operands: list[NDArray[Any]]) -> NDArray[Any]:
    """Compute with Python's integers. As in numpy, a division by zero gives 0."""
    integers = [operand.astype(object) for operand in np.broadcast_arrays(*operands)]
    if function in (np.left_shift, np.right_shift):
        integers[1] = np.minimum(integers[1], 128)
    is_defined = integers[1] != 0 if function in (np.floor_divide, np.mod) else True
    result: NDArray[Any] = function(*integers, out=np.zeros(integers[0].shape, object), where=is_defined)
    low, high = result.min(initial=0), result.max(initial=0)
    for dtype in (np.int64, np.uint64):
        if np.iinfo(dtype).min <= low and high <= np.iinfo(dtype).max:
            return result.astype(dtype)
    raise ValueError(f"the integer result of {function.__name__} exceeds 64 bits; multiply an operand by 1.0")


def compute_operation(function: np.ufunc, *values: NDArray[Any]) -> Any:
    if function in _BOOLEAN_OPERATIONS and all(operand.dtype == bool for operand in values):
        return function(*values)
    operands = list(map(widen_numbers, values))
    if any(operand.dtype.kind == "f" for operand in operands):
        return function(*operands)
    if function in _BIT_OPERATIONS and any(operand.dtype == np.uint64 for operand in operands):
        return function(*(operand.astype(np.uint64) for operand in operands))
    if function not in _INTEGER_OPERATIONS:
        return function(*operands)
    if _may_exceed_int64(function, operands):
        return _compute_exactly(function, operands)
    return function(*(operand.astype(np.int64) for operand in operands))
