"""LLVM IR for checked conversions between numbers, selections and calls of C functions."""

from typing import Any, NamedTuple

from llvmlite import ir
from numba.core import cgutils, types

INT64, INT128, FLOAT64 = ir.IntType(64), ir.IntType(128), ir.DoubleType()
MAX_EXACT_INTEGER = 2**53  # In float64.


class Operand(NamedTuple):
    value: Any
    type: Any


def is_integer(value_type: Any) -> bool:
    return isinstance(value_type, types.Integer | types.Boolean)


def get_plain_type(value_type: Any) -> Any:
    return types.unliteral(value_type.type if isinstance(value_type, types.Optional) else value_type)


def emit_c_call(builder: Any, name: str, result_type: Any, arguments: list[Any], attributes: Any = ()) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, arguments, attrs=attributes)


def emit_select(builder: Any, condition: Any, if_true: Any, if_false: Any) -> Any:
    """Choose between two numbers, pointers or aggregates of them, in a way that LLVM does not turn into a branch."""
    if not isinstance(if_true.type, ir.Aggregate):
        result = builder.select(condition, if_true, if_false)
        result.set_metadata("unpredictable", builder.module.add_metadata([]))
        return result
    result = if_true
    for index in range(len(if_true.type.elements)):
        members = (builder.extract_value(value, index) for value in (if_true, if_false))
        result = builder.insert_value(result, emit_select(builder, condition, *members), index)
    return result


class Emitter:
    """Emits LLVM IR. Its errors name `location`, and are raised only where `predicate` is true."""

    def __init__(self, context: Any, builder: Any, location: str, predicate: Any = None) -> None:
        self.context, self.builder = context, builder
        self._location, self._predicate = location, predicate or cgutils.true_bit

    def raise_if(self, condition: Any, error_type: type[Exception], message: str) -> None:
        with self.builder.if_then(self.builder.and_(condition, self._predicate), likely=False):
            self.context.call_conv.return_user_exc(self.builder, error_type, (f"{message} ({self._location})",))

    def call_intrinsic(self, name: str, *values: Any) -> Any:
        value_type = values[0].type
        function_type = ir.FunctionType(value_type, [value_type] * len(values))
        function = self.builder.module.declare_intrinsic(f"llvm.{name}", [value_type], function_type)
        return self.builder.call(function, values)

    def unwrap_operand(self, operand: Operand) -> Operand:
        """Convert `operand` to its plain type. An optional value that is None raises `TypeError`."""
        plain_type = get_plain_type(operand.type)
        return Operand(self.context.cast(self.builder, *operand, plain_type), plain_type)

    def unpack_tuple(self, operand: Operand) -> list[Operand]:
        return list(map(Operand, cgutils.unpack_tuple(self.builder, operand.value), operand.type))

    def widen_integer(self, operand: Operand) -> Any:
        extend = self.builder.sext if getattr(operand.type, "signed", False) else self.builder.zext
        return extend(operand.value, INT128)

    def widen_to_float(self, operand: Operand) -> Any:
        return self.context.cast(self.builder, *operand, types.float64)

    def narrow_integer(self, value: Any, result_type: Any) -> Any:
        result = self.builder.trunc(value, ir.IntType(result_type.bitwidth))
        is_changed = self.builder.icmp_signed("!=", self.widen_integer(Operand(result, result_type)), value)
        self.raise_if(is_changed, OverflowError, f"integer is out of range for {result_type}")
        return result

    def check_conversion(self, operand: Operand, result_type: Any, must_be_exact: bool) -> None:
        """Raise if `operand` is out of range for `result_type` or, with `must_be_exact`, if it would be rounded."""
        if isinstance(operand.type, types.Integer | types.Float) and result_type == types.boolean and must_be_exact:
            value = self.widen_to_float(operand)
            differences = (self.builder.fcmp_unordered("!=", value, FLOAT64(bit)) for bit in (0, 1))
            self.raise_if(self.builder.and_(*differences), TypeError, "expected a bool, got another number")
        elif isinstance(operand.type, types.Integer) and isinstance(result_type, types.Integer):
            self.narrow_integer(self.widen_integer(operand), result_type)
        elif isinstance(operand.type, types.Integer) and isinstance(result_type, types.Float) and must_be_exact:
            self.check_exact_as_float(operand)
        elif isinstance(operand.type, types.Float) and isinstance(result_type, types.Integer):
            compare, value = self.builder.fcmp_unordered, self.widen_to_float(operand)
            self.raise_if(compare("uno", value, value), ValueError, "cannot convert float NaN to integer")
            integer = self.call_intrinsic("trunc", value)
            is_below = compare("<", integer, FLOAT64(float(result_type.minval)))
            is_above = compare(">=", integer, FLOAT64(float(result_type.maxval + 1)))
            is_outside = self.builder.or_(is_below, is_above)
            self.raise_if(is_outside, OverflowError, f"float is out of range for {result_type}")
            if must_be_exact:
                self.raise_if(compare("!=", integer, value), TypeError, "expected an integer, got a fractional float")

    def check_exact_as_float(self, operand: Operand, condition: Any = cgutils.true_bit) -> None:
        """Raise if `condition` holds and `operand` is in the range where float64 merges distinct 64-bit integers."""
        magnitude, compare = self.call_intrinsic("fabs", self.widen_to_float(operand)), self.builder.fcmp_ordered
        is_large = self.builder.and_(
            compare(">=", magnitude, FLOAT64(MAX_EXACT_INTEGER)), compare("<=", magnitude, FLOAT64(2.0**64))
        )
        message = "an integer of 2**53 or more would be rounded to float64; convert the operands with int() or float()"
        self.raise_if(self.builder.and_(is_large, condition), OverflowError, message)

    def is_negative(self, value: Any) -> Any:
        return self.builder.icmp_signed("<", value, INT128(0))

    def check_exponent(self, exponent: Any) -> None:
        self.raise_if(self.is_negative(exponent), ValueError, "integer to a negative power; use a float base")

    def emit_abs(self, value: Any) -> Any:
        return self.builder.select(self.is_negative(value), self.builder.neg(value), value)
