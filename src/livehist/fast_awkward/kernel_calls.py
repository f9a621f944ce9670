"""Replacements for those of awkward's compiled kernels that mispredict a branch for every list or item."""

import functools
from typing import Any

import numpy as np
from awkward._nplikes.array_like import maybe_materialize

from livehist.environment.library_patches import Function, check_supported
from livehist.fast_awkward import indexes, kernels


def _align_buffer(buffer: Any) -> Any:
    return np.require(buffer, requirements=["ALIGNED", "CONTIGUOUS"])


def _reduce_booleans(reducer: str, result: Any, flags: Any, offsets: Any, list_count: int) -> None:
    offsets = _align_buffer(offsets[: list_count + 1])
    counts = np.diff(indexes.count_true_before(~flags if reducer == "all" else flags, offsets))
    result[:] = counts == 0 if reducer == "all" else counts


def _argsort_lists(
    result: Any, values: Any, length: int, offsets: Any, offset_count: int, ascending: Any, stable: Any
) -> None:
    check_supported(stable is True and type(ascending) is bool and length == len(result) == len(values))
    keys = values if ascending else -values
    check_supported(kernels.argsort_short_lists(_align_buffer(keys), _align_buffer(offsets[:offset_count]), result))


# Each has the parameters of the kernel that it replaces.
_REPLACEMENT_BY_KEY: dict[tuple[Any, ...], Function] = {
    ("awkward_reduce_sum_int64_bool_64", np.int64, np.bool_, np.int64): functools.partial(_reduce_booleans, "sum"),
    ("awkward_reduce_sum_bool", np.bool_, np.bool_, np.int64): functools.partial(_reduce_booleans, "any"),
    ("awkward_reduce_prod_bool", np.bool_, np.bool_, np.int64): functools.partial(_reduce_booleans, "all"),
    ("awkward_argsort", np.int64, np.float32, np.int64): _argsort_lists,
    ("awkward_argsort", np.int64, np.float64, np.int64): _argsort_lists,
}


def call_kernel(self: Any, *arguments: Any) -> None:
    check_supported(self._key in _REPLACEMENT_BY_KEY)
    _REPLACEMENT_BY_KEY[self._key](*maybe_materialize(*arguments))
