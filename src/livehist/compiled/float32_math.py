"""`math.sin`, `cos`, `sinh` and `cosh` of a float32 in numba code, as inline float64 polynomials.

glibc's versions branch on the magnitude, which the CPU cannot predict, and a call spills every vector register. The
code is emitted as LLVM IR, because compiling it from Python would add 40 ms per function to a query's first chunk.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any

from llvmlite import ir
from numba.core import cgutils, types
from numba.extending import lower_builtin

_FLOAT32, _FLOAT64, _INT64 = ir.FloatType(), ir.DoubleType(), ir.IntType(64)
_ROUNDING_SHIFT = _FLOAT64(1.5 * 2**52)  # Adding it rounds to an integer, which is then in the low bits.

# The minimax coefficients of Arm's Optimized Routines, which glibc uses, so that the results are equal.
_SINE_COEFFICIENTS = ("-0x1.555545995a603p-3", "0x1.1107605230bc4p-7", "-0x1.994eb3774cf24p-13")
_COSINE_COEFFICIENTS = (
    "-0x1.ffffffd0c621cp-2",
    "0x1.55553e1068f19p-5",
    "-0x1.6c087e89a359dp-10",
    "0x1.99343027bf8c3p-16",
)
_MAX_ANGLE = 120.0
_MAX_EXPONENT = 88.0
_LINEAR_LIMIT = 2.0**-12  # Below it, sinh(x) rounds to x in float32.
_HYPERBOLIC_TOLERANCE = 2.0**-34  # Above the relative errors of the Taylor series and of the exponential form.


def _call_intrinsic(builder: Any, name: str, *values: Any) -> Any:
    value_type = values[0].type
    function_type = ir.FunctionType(value_type, [value_type] * len(values))
    return builder.call(builder.module.declare_intrinsic(f"llvm.{name}", [value_type], function_type), values)


def _evaluate_polynomial(builder: Any, value: Any, coefficients: Sequence[float]) -> Any:
    """`coefficients` start with the constant term."""
    total = _FLOAT64(coefficients[-1])
    for coefficient in reversed(coefficients[:-1]):
        total = _call_intrinsic(builder, "fmuladd", total, value, _FLOAT64(coefficient))
    return total


def _reduce_argument(builder: Any, value: Any, period: float) -> tuple[Any, Any]:
    """Return (n, `value` - n * `period`) for the nearest integer n, of which only the low 32 bits are valid."""
    shifted = _call_intrinsic(builder, "fmuladd", value, _FLOAT64(1 / period), _ROUNDING_SHIFT)
    remainder = _call_intrinsic(builder, "fmuladd", builder.fsub(shifted, _ROUNDING_SHIFT), _FLOAT64(-period), value)
    return builder.bitcast(shifted, _INT64), remainder


def _replace_if(builder: Any, rare_condition: Any, result: Any, emit_replacement: Callable[[], Any]) -> Any:
    pointer = cgutils.alloca_once_value(builder, result)
    with builder.if_then(rare_condition, likely=False):
        builder.store(emit_replacement(), pointer)
    return builder.load(pointer)


def _emit_trigonometric(builder: Any, name: str, value: Any) -> Any:
    quadrant, angle = _reduce_argument(builder, builder.fpext(value, _FLOAT64), math.pi / 2)
    quadrant, square = builder.add(quadrant, _INT64(int(name == "cos"))), builder.fmul(angle, angle)
    sine = builder.fmul(angle, _evaluate_polynomial(builder, square, [1, *map(float.fromhex, _SINE_COEFFICIENTS)]))
    cosine = _evaluate_polynomial(builder, square, [1, *map(float.fromhex, _COSINE_COEFFICIENTS)])
    # On x86, LLVM turns a `select` of floats into a branch, but not a variable index into a vector.
    pair = ir.VectorType(_FLOAT64, 2)(ir.Undefined)
    pair = builder.insert_element(builder.insert_element(pair, sine, _INT64(0)), cosine, _INT64(1))
    bits = builder.bitcast(builder.extract_element(pair, builder.and_(quadrant, _INT64(1))), _INT64)
    sign_bit = builder.shl(builder.lshr(quadrant, _INT64(1)), _INT64(63))
    result = builder.fptrunc(builder.bitcast(builder.xor(bits, sign_bit), _FLOAT64), _FLOAT32)
    is_large = builder.fcmp_unordered(">=", _call_intrinsic(builder, "fabs", value), _FLOAT32(_MAX_ANGLE))
    library_function = cgutils.get_or_insert_function(builder.module, ir.FunctionType(_FLOAT32, [_FLOAT32]), f"{name}f")
    return _replace_if(builder, is_large, result, lambda: builder.call(library_function, [value]))


def _emit_exponential_form(builder: Any, name: str, magnitude: Any) -> Any:
    """This defines the result: (exp(x) ± 1 / exp(x)) / 2 in float64, rounded to float32."""
    exponential = _call_intrinsic(builder, "exp", magnitude)
    combine = builder.fsub if name == "sinh" else builder.fadd
    result = builder.fmul(_FLOAT64(0.5), combine(exponential, builder.fdiv(_FLOAT64(1), exponential)))
    if name == "sinh":
        result = builder.select(builder.fcmp_ordered("<", magnitude, _FLOAT64(_LINEAR_LIMIT)), magnitude, result)
    return builder.fptrunc(result, _FLOAT32)


def _emit_hyperbolic(builder: Any, name: str, value: Any) -> Any:
    """Apply the addition theorem to n * ln(2) and a remainder. Near a rounding boundary, use the exponential form."""
    magnitude = builder.fpext(_call_intrinsic(builder, "fabs", value), _FLOAT64)
    exponent, remainder = _reduce_argument(builder, magnitude, math.log(2))
    square, coefficients = builder.fmul(remainder, remainder), [1 / math.factorial(order) for order in range(10)]
    even_part = _evaluate_polynomial(builder, square, coefficients[::2])
    odd_part = builder.fmul(remainder, _evaluate_polynomial(builder, square, coefficients[1::2]))
    half_bits, exponent_bits = builder.bitcast(_FLOAT64(0.5), _INT64), builder.shl(exponent, _INT64(52))
    powers = [builder.bitcast(combine(half_bits, exponent_bits), _FLOAT64) for combine in (builder.add, builder.sub)]
    sinh, cosh = builder.fsub(*powers), builder.fadd(*powers)
    even_factor, odd_factor = (sinh, cosh) if name == "sinh" else (cosh, sinh)
    estimate = _call_intrinsic(builder, "fmuladd", even_factor, even_part, builder.fmul(odd_factor, odd_part))
    low, high = (
        builder.fptrunc(builder.fmul(estimate, _FLOAT64(1 + sign * _HYPERBOLIC_TOLERANCE)), _FLOAT32)
        for sign in (-1, 1)
    )
    is_large = builder.fcmp_unordered(">=", magnitude, _FLOAT64(_MAX_EXPONENT))
    is_uncertain = builder.or_(is_large, builder.fcmp_unordered("!=", low, high))
    result = _replace_if(builder, is_uncertain, low, lambda: _emit_exponential_form(builder, name, magnitude))
    return _call_intrinsic(builder, "copysign", result, value) if name == "sinh" else result


def _register_function(name: str, emit_call: Callable[[Any, str, Any], Any]) -> None:
    @lower_builtin(getattr(math, name), types.float32)
    def lower_call(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return context.cast(builder, emit_call(builder, name, arguments[0]), types.float32, signature.return_type)


def register_float32_functions() -> None:
    for name in ("sin", "cos"):
        _register_function(name, _emit_trigonometric)
        _register_function(f"{name}h", _emit_hyperbolic)
