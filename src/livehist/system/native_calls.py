"""Calls of C functions from numba kernels. A kernel receives their addresses as arguments, so it can be cached."""

import ctypes
from typing import Any

from llvmlite import ir
from numba.core.types import int64
from numba.extending import intrinsic


def get_function_address(library: ctypes.CDLL, name: str) -> int:
    return ctypes.cast(library[name], ctypes.c_void_p).value or 0


def _define_call(_typing_context: Any, address: Any, arguments: Any) -> Any:
    def generate_call(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        function_type = ir.FunctionType(ir.IntType(64), [ir.IntType(64)] * len(arguments))
        items = [builder.extract_value(values[1], index) for index in range(len(arguments))]
        return builder.call(builder.inttoptr(values[0], function_type.as_pointer()), items)

    return int64(address, arguments), generate_call


# Calls the C function at `address`. Its result and the items of the tuple `arguments` have 64 bits.
call_address: Any = intrinsic(_define_call)
