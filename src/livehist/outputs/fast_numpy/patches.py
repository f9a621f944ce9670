"""Replaces the float32 inner loops of ufuncs, through numpy's C API. See journal/float32-functions.md."""

import ctypes
from contextlib import ExitStack
from typing import Any

import numpy as np
from numpy._core import _multiarray_umath
from numpy.lib import _arraysetops_impl

from livehist.environment.library_patches import is_patching_enabled, patch_attributes
from livehist.outputs.fast_numpy.unique_rows import find_unique_rows
from livehist.outputs.kernels.calls import UFUNC_NAMES, load_kernel

_REPLACE_LOOP_INDEX = 30  # Of `PyUFunc_ReplaceLoopBySignature` in the table of the C API.
_PROBE_LENGTH = 2**15


def replace_loop(ufunc: np.ufunc, loop: Any) -> ctypes.c_void_p:
    """Make the C function `loop` the float32 loop of `ufunc`, and return the previous one."""
    pointer, python_object = ctypes.c_void_p, ctypes.py_object
    get_table = ctypes.PYFUNCTYPE(ctypes.POINTER(pointer), python_object, pointer)
    table = get_table(("PyCapsule_GetPointer", ctypes.pythonapi))(_multiarray_umath._UFUNC_API, None)
    replace = ctypes.PYFUNCTYPE(ctypes.c_int, python_object, pointer, pointer, pointer)(table[_REPLACE_LOOP_INDEX])
    signature, previous_loop = np.full(ufunc.nargs, np.dtype(np.float32).num, np.intc), pointer()
    if replace(ufunc, loop, signature.ctypes.data, ctypes.byref(previous_loop)):
        raise TypeError(f"{ufunc.__name__} has no float32 loop")
    return previous_loop


def install_fast_loops() -> ExitStack:
    """Patch numpy in this process. Closing the result restores it.

    A loop stays only if it reproduces numpy's own on a sample. Another algorithm, as in numpy with AVX-512 or in
    another C library, differs in thousands of these values.
    """
    restorations = ExitStack()
    if is_patching_enabled("numpy"):
        restorations.enter_context(patch_attributes({(_arraysetops_impl, "_unique1d"): find_unique_rows}))
    samples = np.random.default_rng(0).uniform(-4, 4, (2, _PROBE_LENGTH)).astype(np.float32)
    for name in UFUNC_NAMES if is_patching_enabled("numpy") else ():
        ufunc = getattr(np, name)
        expected = ufunc(*samples[: ufunc.nin])
        stock_loop = replace_loop(ufunc, load_kernel(f"run_{name}").with_gil)
        restorations.callback(replace_loop, ufunc, stock_loop)
        if not np.array_equal(ufunc(*samples[: ufunc.nin]), expected):
            replace_loop(ufunc, stock_loop)
    return restorations
