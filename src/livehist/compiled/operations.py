"""Scalar operations that give Python's value or raise, where numba's own would wrap around, truncate or round.

An integer operation is computed in 128 bits and then checked against its 64-bit result type. LLVM narrows the
arithmetic again, and removes each check that the ranges of the operands rule out.
"""

import functools
import math
import operator
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from numba.core import cgutils, types, utils
from numba.extending import intrinsic

from livehist.compiled.emitter import (
    FLOAT64,
    INT64,
    INT128,
    MAX_EXACT_INTEGER,
    Emitter,
    Operand,
    get_plain_type,
    is_integer,
)
from livehist.compiled.strings import emit_string_comparison, is_string_comparison

COMPARISONS = {utils.BINOPS_TO_OPERATORS[symbol]: symbol for symbol in ("<", "<=", "==", "!=", ">=", ">")}
_SELECTIONS: dict[Any, str] = {min: "<", max: ">"}
_BITWISE_INSTRUCTIONS = {operator.and_: "and_", operator.or_: "or_", operator.xor: "xor", operator.invert: "not_"}
_ARITHMETIC_INSTRUCTIONS = {operator.add: "add", operator.sub: "sub", operator.mul: "mul", operator.neg: "neg"}
_ROUNDING_INTRINSICS = {int: "trunc", math.trunc: "trunc", math.floor: "floor", math.ceil: "ceil", round: "rint"}
_ALIASES: dict[Any, Any] = {pow: operator.pow} | {
    function: utils.BINOPS_TO_OPERATORS[symbol[:-1]] for symbol, function in utils.INPLACE_BINOPS_TO_OPERATORS.items()
}


def _emit_divmod(emitter: Emitter, dividend: Any, divisor: Any) -> tuple[Any, Any]:
    """Divide the magnitudes, which fit 64 bits, and round towards minus infinity."""
    builder = emitter.builder
    emitter.raise_if(cgutils.is_null(builder, divisor), ZeroDivisionError, "integer division or modulo by zero")
    magnitudes = [builder.trunc(emitter.emit_abs(value), INT64) for value in (dividend, divisor)]
    quotient, remainder = builder.udiv(*magnitudes), builder.urem(*magnitudes)
    signs_differ = emitter.is_negative(builder.xor(dividend, divisor))
    is_rounded = builder.and_(signs_differ, cgutils.is_not_null(builder, remainder))
    quotient = builder.add(builder.zext(quotient, INT128), builder.zext(is_rounded, INT128))
    remainder = builder.zext(builder.select(is_rounded, builder.sub(magnitudes[1], remainder), remainder), INT128)
    return (
        builder.select(signs_differ, builder.neg(quotient), quotient),
        builder.select(emitter.is_negative(divisor), builder.neg(remainder), remainder),
    )


def _emit_power(emitter: Emitter, base: Any, exponent: Any, result_type: Any) -> Any:
    builder = emitter.builder
    emitter.check_exponent(exponent)
    # Above 64, only the bases -1, 0 and 1 do not overflow, and only the parity of `exponent` matters for them.
    count = emitter.call_intrinsic("umin", exponent, builder.or_(builder.and_(exponent, INT128(1)), INT128(64)))
    product = cgutils.alloca_once_value(builder, INT128(1))
    with cgutils.for_range(builder, builder.trunc(count, INT64)):
        value = emitter.narrow_integer(builder.mul(builder.load(product), base), result_type)
        builder.store(emitter.widen_integer(Operand(value, result_type)), product)
    return builder.load(product)


def _emit_shift(emitter: Emitter, function: Any, value: Any, count: Any) -> Any:
    emitter.raise_if(emitter.is_negative(count), ValueError, "negative shift count")
    shift = emitter.builder.shl if function is operator.lshift else emitter.builder.ashr
    return shift(value, emitter.call_intrinsic("umin", count, INT128(64)))


def _emit_selection(builder: Any, compare: Callable[..., Any], function: Any, values: Sequence[Any]) -> Any:
    symbol = _SELECTIONS[function]
    return functools.reduce(lambda best, value: builder.select(compare(symbol, value, best), value, best), values)


def _emit_integer_operation(emitter: Emitter, function: Any, operands: Sequence[Operand], result_type: Any) -> Any:
    builder, values = emitter.builder, list(map(emitter.widen_integer, operands))
    if function in COMPARISONS:
        return builder.icmp_signed(COMPARISONS[function], *values)
    if function is divmod:
        results = map(emitter.narrow_integer, _emit_divmod(emitter, *values), result_type)
        return cgutils.pack_array(builder, list(results))
    if instruction := _BITWISE_INSTRUCTIONS.get(function) or _ARITHMETIC_INSTRUCTIONS.get(function):
        result = getattr(builder, instruction)(*values)
    elif function in (operator.floordiv, operator.mod):
        result = _emit_divmod(emitter, *values)[function is operator.mod]
    elif function in (operator.lshift, operator.rshift):
        result = _emit_shift(emitter, function, *values)
    elif function is operator.pow:
        result = _emit_power(emitter, values[0], values[1], result_type)
    elif function is sum:
        result = functools.reduce(builder.add, values)
    elif function in _SELECTIONS:
        result = _emit_selection(builder, builder.icmp_signed, function, values)
    else:
        result = emitter.emit_abs(values[0]) if function is abs else values[0]
    return emitter.narrow_integer(result, result_type)


def _emit_mixed_comparison(emitter: Emitter, function: Any, operands: Sequence[Operand], result_type: Any) -> Any:
    """Compare integers with floats. The rounding of an integer matters only if it then equals the decisive value."""
    builder, values = emitter.builder, list(map(emitter.widen_to_float, operands))
    if function in _SELECTIONS:
        result = _emit_selection(builder, builder.fcmp_ordered, function, values)
        decisive_values = [result] * len(values)
    else:
        compare = builder.fcmp_unordered if function is operator.ne else builder.fcmp_ordered
        result, decisive_values = compare(COMPARISONS[function], *values), values[::-1]
    for operand, value, decisive_value in zip(operands, values, decisive_values, strict=True):
        if is_integer(operand.type):
            emitter.check_exact_as_float(operand, builder.fcmp_ordered("==", value, decisive_value))
    return result


def _emit_conversion(emitter: Emitter, function: Any, operands: Sequence[Operand], result_type: Any) -> Any:
    operand = operands[0]
    if function in _ROUNDING_INTRINSICS:
        operand = Operand(emitter.call_intrinsic(_ROUNDING_INTRINSICS[function], operand.value), operand.type)
    emitter.check_conversion(operand, result_type, must_be_exact=False)
    return emitter.context.cast(emitter.builder, *operand, result_type)


def _emit_decimal_rounding(emitter: Emitter, _: Any, operands: Sequence[Operand], result_type: Any) -> Any:
    """Emit `round(value, digits)`. If scaling `value` rounded it to a tie, the sign of that error breaks the tie."""
    builder, call = emitter.builder, emitter.call_intrinsic
    select, compare, zero = builder.select, builder.fcmp_ordered, FLOAT64(0)
    if is_integer(operands[0].type):
        emitter.check_exact_as_float(operands[0])
    value, digits = map(emitter.widen_to_float, operands)
    scale, is_division = call("pow", FLOAT64(10), call("fabs", digits)), compare("<", digits, zero)
    emitter.raise_if(compare("==", scale, FLOAT64(math.inf)), OverflowError, "ndigits of round() is out of range")
    scaled = select(is_division, builder.fdiv(value, scale), builder.fmul(value, scale))
    division_error = call("fma", builder.fneg(scaled), scale, value)
    error = select(is_division, division_error, call("fma", value, scale, builder.fneg(scaled)))
    is_tie = compare("==", builder.fsub(scaled, call("floor", scaled)), FLOAT64(0.5))
    is_false_tie = builder.and_(is_tie, compare("!=", error, zero))
    rounded = select(is_false_tie, builder.fadd(scaled, call("copysign", FLOAT64(0.5), error)), call("rint", scaled))
    result = select(is_division, builder.fmul(rounded, scale), builder.fdiv(rounded, scale))
    result = select(compare("<", call("fabs", scaled), FLOAT64(MAX_EXACT_INTEGER)), result, value)
    return emitter.context.cast(builder, result, types.float64, result_type)


def _emit_hyperbolic(emitter: Emitter, function: Any, operands: Sequence[Operand], result_type: Any) -> Any:
    """Compute `sinh` or `cosh` of a float32 from a float64 `exp`, which is faster and more accurate than glibc's."""
    builder, call, value = emitter.builder, emitter.call_intrinsic, emitter.widen_to_float(operands[0])
    exponential = call("exp", magnitude := call("fabs", value))
    combine = builder.fsub if function is math.sinh else builder.fadd
    result = builder.fmul(FLOAT64(0.5), combine(exponential, builder.fdiv(FLOAT64(1), exponential)))
    if function is math.sinh:
        is_linear = builder.fcmp_ordered("<", magnitude, FLOAT64(2.0**-12))  # sinh(x) rounds to x.
        result = builder.select(is_linear, value, call("copysign", result, value))
    return emitter.context.cast(builder, result, types.float64, result_type)


@intrinsic
def _add_integers(_: Any, left_type: Any, right_type: Any) -> Any:
    def emit_addition(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        operands = list(map(Operand, values, signature.args))
        return _emit_integer_operation(Emitter(context, builder, "in sum"), operator.add, operands, types.int64)

    return types.int64(left_type, right_type), emit_addition


def _sum_integers(items: Any, total: int) -> int:
    for item in items:
        total = _add_integers(total, item)  # type: ignore[call-arg]
    return total


def _emit_sum(emitter: Emitter, _: Any, operands: Sequence[Operand], result_type: Any) -> Any:
    items, start, *_ = *operands, Operand(INT64(0), types.int64)
    values = [items.value, emitter.narrow_integer(emitter.widen_integer(start), result_type)]
    return emitter.context.compile_internal(
        emitter.builder, _sum_integers, result_type(items.type, result_type), values
    )


def _emit_unpacked(emit: Any, emitter: Emitter, function: Any, operands: Sequence[Operand], result_type: Any) -> Any:
    items = map(emitter.unwrap_operand, emitter.unpack_tuple(operands[0]))
    return emit(emitter, function, [*items, *operands[1:]], result_type)


class Operation(NamedTuple):
    emit: Callable[[Emitter, Any, Sequence[Operand], Any], Any]
    function: Any
    result_type: Any


def _infer_integer_result(function: Any, operand_types: Sequence[Any]) -> Any:
    """Return uint64 if an operand is uint64 and the result cannot be negative, else int64; None if not implemented."""
    if function in _BITWISE_INSTRUCTIONS and set(operand_types) == {types.boolean}:
        return None
    if len(operand_types) == 1:
        if function in (abs, operator.pos, *_ROUNDING_INTRINSICS):
            return types.uint64 if operand_types[0] == types.uint64 else types.int64
        return types.int64 if function in (operator.neg, operator.invert) else None
    if function in COMPARISONS:
        return types.boolean
    if function in (operator.lshift, operator.rshift, operator.pow):
        return _infer_integer_result(operator.pos, operand_types[:1]) if len(operand_types) == 2 else None
    is_signed = function is operator.sub or any(getattr(item, "signed", False) for item in operand_types)
    result_type = types.uint64 if types.uint64 in operand_types and not is_signed else types.int64
    if function is divmod:
        return types.UniTuple(result_type, 2)
    functions = (operator.floordiv, operator.mod, sum, *_SELECTIONS, *_ARITHMETIC_INSTRUCTIONS, *_BITWISE_INSTRUCTIONS)
    return result_type if function in functions else None


def find_operation(function: Any, argument_types: Sequence[Any]) -> Operation | None:
    """Return the replacement for a call of `function`, a Python callable or its numba type, or None."""
    function = function.typing_key if isinstance(function, types.Function) else function
    function, operand_types = _ALIASES.get(function, function), list(map(get_plain_type, argument_types))
    if not operand_types:
        return None
    if is_string_comparison(function, argument_types):
        return Operation(emit_string_comparison, function, types.boolean)
    first_type, *other_types = operand_types
    if function in (sum, *_SELECTIONS) and isinstance(first_type, types.Tuple | types.NamedTuple):
        operation = find_operation(function, [*first_type.types, *other_types])
        return operation and operation._replace(emit=functools.partial(_emit_unpacked, operation.emit))
    if function is sum and isinstance(first_type, types.IterableType):
        has_integers = all(map(is_integer, [first_type.iterator_type.yield_type, *other_types]))
        return Operation(_emit_sum, function, types.int64) if has_integers else None
    if not all(is_integer(item) or isinstance(item, types.Float) for item in operand_types):
        return None
    if all(map(is_integer, operand_types)) and (result_type := _infer_integer_result(function, operand_types)):
        return Operation(_emit_integer_operation, function, result_type)
    if not other_types and isinstance(function, types.NumberClass):
        return Operation(_emit_conversion, function, function.instance_type)
    if not other_types and function in (float, *_ROUNDING_INTRINSICS):
        return Operation(_emit_conversion, function, types.float64 if function is float else types.int64)
    if function in (math.sinh, math.cosh) and operand_types == [types.float32]:
        return Operation(_emit_hyperbolic, function, types.float32)
    if function is round and len(other_types) == 1 and is_integer(other_types[0]):
        return Operation(_emit_decimal_rounding, function, types.int64 if is_integer(first_type) else types.float64)
    if function in (*COMPARISONS, *_SELECTIONS) and other_types and any(map(is_integer, operand_types)):
        return Operation(_emit_mixed_comparison, function, types.boolean if function in COMPARISONS else types.float64)
    return None
