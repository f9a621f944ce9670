"""Chooses a dtype that holds every value of a column whose numeric type differs between chunks."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from livehist.errors import OutputError

# Bit flags for the kinds of value that restrict the dtype, by the path of a numeric field.
FlagsByField = dict[str, int]
_FLOAT, _BEYOND_FLOAT64, _NEGATIVE, _BEYOND_INT64 = 1, 2, 4, 8
_CONFLICTS = {
    _FLOAT | _BEYOND_FLOAT64: "floats and int64 or uint64 values beyond 2**53",
    _NEGATIVE | _BEYOND_INT64: "negative integers and uint64 values beyond int64",
}


def classify_numbers(values: NDArray[Any]) -> int:
    if not values.size:
        return 0
    if values.dtype.kind in "fc":
        return _FLOAT
    lowest, highest = int(values.min()), int(values.max())
    is_beyond_float64 = max(highest, -lowest) > 2**53
    return _NEGATIVE * (lowest < 0) | _BEYOND_FLOAT64 * is_beyond_float64 | _BEYOND_INT64 * (highest >= 2**63)


def merge_flags(left: FlagsByField, right: FlagsByField) -> FlagsByField:
    """Return the union, or raise `OutputError` if no dtype holds the values of a field."""
    if not right:
        return left
    merged = left | {field: flags | left.get(field, 0) for field, flags in right.items()}
    for field, flags in merged.items():
        for conflict, description in _CONFLICTS.items():
            if flags & conflict == conflict:
                raise OutputError(
                    f"the dtype of {field} differs between chunks, and none holds both {description}; "
                    "convert it to one dtype in the analysis"
                )
    return merged


def find_common_dtype(field: str, parts: Sequence[NDArray[Any]]) -> Any:
    """Return a dtype that holds the numbers of `parts` exactly. The dtype of an empty part does not count."""
    dtypes = {part.dtype for part in parts if part.size} or {parts[0].dtype}
    dtype = np.result_type(*sorted(dtypes, key=str))
    if len(dtypes) == 1:
        return dtype
    flags: FlagsByField = {}
    for part in parts:
        flags = merge_flags(flags, {field: classify_numbers(part)})
    if dtype.kind == "f" and not flags[field] & _FLOAT:  # numpy promotes uint64 and a signed integer to float64.
        return np.dtype(np.uint64 if flags[field] & _BEYOND_INT64 else np.int64)
    return dtype
