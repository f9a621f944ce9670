"""Puts the fast paths in front of awkward's implementations. These are private API, so awkward's version is pinned."""

import functools
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

import awkward as ak
import numpy as np
from awkward._backends.numpy import NumpyBackend
from awkward.contents import IndexedArray, ListArray, ListOffsetArray, NumpyArray

from livehist.fast_awkward import combinatorics, selections, ufuncs
from livehist.fast_awkward.layouts import UnsupportedInputError

Function = Callable[..., Any]

# Each fast path has the parameter names of the function that it replaces.
_FAST_PATH_BY_ATTRIBUTE: dict[tuple[Any, str], Function] = {
    (ak._connect.numpy, "array_ufunc"): ufuncs.apply_ufunc,
    (ak.Array, "__getitem__"): selections.apply_list_mask,
    (NumpyArray, "_carry"): selections.carry_numbers,
    (IndexedArray, "_carry"): selections.carry_indexes,
    (IndexedArray, "project"): selections.project_numbers,
    (ListArray, "_combinations"): combinatorics.build_combinations,
    (ListOffsetArray, "_combinations"): combinatorics.build_combinations,
    (ak.operations.ak_cartesian, "_impl"): combinatorics.build_cartesian_product,
}
_FAST_PATH_BY_KERNEL: dict[Any, Function] = {
    ("awkward_reduce_sum_int64_bool_64", np.int64, np.bool_, np.int64): selections.reduce_sum,
    ("awkward_reduce_sum_bool", np.bool_, np.bool_, np.int64): selections.reduce_any,
    ("awkward_reduce_prod_bool", np.bool_, np.bool_, np.int64): selections.reduce_all,
}


def _add_fallback(fast_path: Function, original: Function) -> Function:
    @functools.wraps(original)
    def dispatch_call(*arguments: Any, **keywords: Any) -> Any:
        try:
            return fast_path(*arguments, **keywords)
        except UnsupportedInputError:
            pass  # Calling `original` here would chain this exception to the ones that it raises.
        return original(*arguments, **keywords)

    return dispatch_call


def install_fast_paths() -> ExitStack:
    """Patch awkward in this process. Closing the result restores it."""
    restorations = ExitStack()
    for (owner, name), fast_path in _FAST_PATH_BY_ATTRIBUTE.items():
        restorations.callback(setattr, owner, name, getattr(owner, name))
        setattr(owner, name, _add_fallback(fast_path, getattr(owner, name)))
    backend = NumpyBackend.instance()
    for key, fast_path in _FAST_PATH_BY_KERNEL.items():
        restorations.callback(backend._kernels.__setitem__, key, backend[key])
        backend._kernels[key] = _add_fallback(fast_path, backend[key])
    return restorations
