"""`np.unique` of rows of integers, such as pairs of run and luminosity block. numpy compares them field by field."""

from typing import Any

import numpy as np
from numpy.lib import _arraysetops_impl

from livehist.environment.library_patches import check_supported

_find_unique_numbers = _arraysetops_impl._unique1d  # type: ignore[attr-defined]


def find_unique_rows(ar: Any, return_index: Any = False, *flags: Any, **options: Any) -> tuple[Any, ...]:
    """Sort one number per row instead, if the ranges of all fields fit into it."""
    check_supported(type(ar) is np.ndarray and ar.dtype.names and ar.size)
    ar = ar.ravel()
    check_supported(all(ar.dtype[name].kind in "iu" for name in ar.dtype.names))
    keys, key_count = np.zeros(len(ar), np.uint64), 1
    for column in map(ar.__getitem__, ar.dtype.names):
        minimum = int(column.min())
        key_count *= (value_count := int(column.max()) - minimum + 1)
        check_supported(key_count < 2**64)
        keys = keys * np.uint64(value_count) + (column.astype(np.uint64) - np.uint64(minimum % 2**64))
    _, indexes, *others = _find_unique_numbers(keys, True, *flags, **options)
    return ar[indexes], *([indexes] if return_index else []), *others
