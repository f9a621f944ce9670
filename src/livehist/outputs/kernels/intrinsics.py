"""Operations on pointers and bits that the kernels need and numba lacks."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic


def _generate_bitcast(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return builder.bitcast(arguments[0], context.get_value_type(signature.return_type))


def _get_word_pointer(context: Any, builder: Any, arguments: Any) -> Any:
    return builder.bitcast(builder.gep(arguments[0], [arguments[1]]), context.get_value_type(types.int64).as_pointer())


@intrinsic
def load_word(_: Any, data: Any, position: Any) -> Any:
    """Read an unaligned int64 at the byte offset `position`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_word_pointer(context, builder, arguments), align=1)

    return types.int64(data, types.int64), generate_code


@intrinsic
def store_word(_: Any, data: Any, position: Any, word: Any) -> Any:
    """Write an unaligned int64 at the byte offset `position`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[2], _get_word_pointer(context, builder, arguments), align=1)

    return types.void(data, types.int64, types.int64), generate_code


@intrinsic
def cast_bits(_: Any, value: Any) -> Any:
    """Reinterpret a float64 as an int64, or the reverse."""
    return (types.int64 if value == types.float64 else types.float64)(value), _generate_bitcast


@intrinsic
def view_as_float32(_: Any, values: Any) -> Any:
    return types.CPointer(types.float32)(values), _generate_bitcast


@intrinsic
def prefetch_item(_: Any, values: Any, index: Any) -> Any:
    """Start to load `values[index]` into the cache. The index may be out of bounds."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        integer = ir.IntType(32)
        pointer = builder.bitcast(builder.gep(arguments[0], [arguments[1]]), ir.IntType(8).as_pointer())
        function_type = ir.FunctionType(ir.VoidType(), [pointer.type, integer, integer, integer])
        function = builder.module.declare_intrinsic("llvm.prefetch", [pointer.type], function_type)
        builder.call(function, [pointer, integer(0), integer(3), integer(1)])  # For reading, into every level, data.

    return types.void(values, types.int64), generate_code


@intrinsic
def cast_to_float32_pointer(_: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(signature.return_type))

    return types.CPointer(types.float32)(types.int64), generate_code


@intrinsic(prefer_literal=True)
def allocate_float32(_: Any, length: Any) -> Any:
    """Return an uninitialized array on the caller's stack. `length` must be a constant."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return cgutils.alloca_once(builder, ir.FloatType(), length.literal_value)

    return types.CPointer(types.float32)(length), generate_code
