"""A numpy memory handler (NEP 49) that lets a Python function refuse large arrays, at no cost to the small ones."""

import ctypes
import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numba
from numba.core.types import CompileResultWAP, CPointer, int64
from numpy._core._multiarray_umath import _ARRAY_API

from livehist.system.native_calls import call_address

_SET_HANDLER_INDEX, _GET_HANDLER_INDEX = 304, 305  # In numpy's table of C functions.
_CAPSULE_NAME = b"mem_handler"
# The items of the handler's context. All but the first are addresses of functions.
_MIN_BYTES, _CALLBACK, _DEFAULT_MALLOC, _DEFAULT_CALLOC = range(4)

_compile_c_function: Any = functools.partial(numba.njit, cache=True, no_cfunc_wrapper=False)


class _Handler(ctypes.Structure):
    """`PyDataMem_Handler`."""

    _fields_ = (
        ("name", ctypes.c_char * 127),
        ("version", ctypes.c_uint8),
        *((name, ctypes.c_void_p) for name in ("context", "malloc", "calloc", "realloc", "free")),
    )


@_compile_c_function(int64(CPointer(int64), int64))
def _allocate_bytes(context: Any, size: int) -> Any:
    if size >= context[_MIN_BYTES] and call_address(context[_CALLBACK], (size,)) == size:
        return 0
    return call_address(context[_DEFAULT_MALLOC], (0, size))


@_compile_c_function(int64(CPointer(int64), int64, int64))
def _allocate_zeros(context: Any, item_count: int, item_size: int) -> Any:
    size = item_count * item_size
    if size >= context[_MIN_BYTES] and call_address(context[_CALLBACK], (size,)) == size:
        return 0
    return call_address(context[_DEFAULT_CALLOC], (0, item_count, item_size))


def _get_function_address(dispatcher: Any) -> Any:
    (compiled,) = dispatcher.overloads.values()
    return CompileResultWAP(compiled).address  # type: ignore[attr-defined]


_get_capsule_pointer = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)(
    ("PyCapsule_GetPointer", ctypes.pythonapi)
)
_create_capsule = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p)(
    ("PyCapsule_New", ctypes.pythonapi)
)


class _AllocationHook:
    """Arrays refer to the handler that allocated them, so the only instance lasts as long as the process."""

    def __init__(self) -> None:
        table = ctypes.cast(_get_capsule_pointer(_ARRAY_API, None), ctypes.POINTER(ctypes.c_void_p))
        self._set_handler = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)(table[_SET_HANDLER_INDEX])
        default_capsule = ctypes.PYFUNCTYPE(ctypes.py_object)(table[_GET_HANDLER_INDEX])()
        default = _Handler.from_address(_get_capsule_pointer(default_capsule, _CAPSULE_NAME))
        self._is_refused: Callable[[int], bool] = lambda _: False
        # A refusal echoes the size, because the result is arbitrary if a signal handler raises inside the callback.
        self._callback = ctypes.CFUNCTYPE(ctypes.c_int64, ctypes.c_int64)(lambda size: size * self._is_refused(size))
        callback_address: Any = ctypes.cast(self._callback, ctypes.c_void_p).value
        self._context = (ctypes.c_int64 * 4)(0, callback_address, default.malloc, default.calloc)
        functions = (*map(_get_function_address, (_allocate_bytes, _allocate_zeros)), default.realloc, default.free)
        self._handler = _Handler(b"livehist", 1, ctypes.addressof(self._context), *functions)
        self._capsule = _create_capsule(ctypes.addressof(self._handler), _CAPSULE_NAME, None)

    @contextmanager
    def intercept_allocations(self, min_bytes: int, is_refused: Callable[[int], bool]) -> Iterator[None]:
        """Pass the size of each new array of at least `min_bytes` to `is_refused`. A refusal raises `MemoryError`."""
        self._context[_MIN_BYTES], self._is_refused = min_bytes, is_refused
        previous_capsule = self._set_handler(self._capsule)
        try:
            yield
        finally:
            self._set_handler(previous_capsule)
            self._is_refused = lambda _: False  # A copy of the context may still have the handler.


intercept_allocations = _AllocationHook().intercept_allocations
