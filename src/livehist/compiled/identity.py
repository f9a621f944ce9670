"""`is` and `==` for records, and `is` for values that may be None. numba's own is false whenever the types differ."""

import itertools
import operator
from typing import Any

from numba.core import cgutils, errors, types
from numba.cpython.builtins import generic_is
from numba.extending import lower_builtin, overload

from livehist.compiled.array_types import ListType, RecordType
from livehist.compiled.emitter import Operand, get_plain_type


def _are_records_of_one_array(*value_types: Any) -> bool:
    left, right = map(get_plain_type, value_types)
    return isinstance(left, RecordType) and bool(left == right)


def check_record_identity(function: Any, argument_types: Any) -> None:
    """Refuse `is` between lists, and between records of two arrays other than collections of branches."""
    if getattr(function, "typing_key", function) not in (operator.is_, operator.is_not):
        return
    left, right = map(get_plain_type, argument_types)
    if isinstance(left, ListType) and isinstance(right, ListType):
        raise errors.TypingError("`is` cannot tell whether two lists of an array are the same; compare their records")
    if isinstance(left, RecordType) and isinstance(right, RecordType) and left != right:
        prefixes = {left.node.prefix, right.node.prefix}
        if "" in prefixes or len(prefixes) == 1:
            raise errors.TypingError(
                f"`is` cannot tell whether records of {left.node.label} and {right.node.label} are the same item; "
                "compare their indexes or fields instead"
            )


def _split_optional(context: Any, builder: Any, value_type: Any, value: Any) -> tuple[Any, Operand]:
    """Return whether `value` is not None, and its content."""
    if not isinstance(value_type, types.Optional):
        return cgutils.true_bit, Operand(value, value_type)
    optional = context.make_helper(builder, value_type, value)
    return cgutils.as_bool_bit(builder, optional.valid), Operand(optional.data, value_type.type)


def _compare_contents(context: Any, builder: Any, left: Operand, right: Operand) -> Any:
    if _are_records_of_one_array(left.type, right.type):  # A record is a table and an index.
        return builder.icmp_signed("==", *(builder.extract_value(operand.value, 1) for operand in (left, right)))
    plain_types = [get_plain_type(operand.type) for operand in (left, right)]
    values = list(map(context.cast, [builder] * 2, *zip(left, right, strict=True), plain_types))
    return generic_is(context, builder, types.boolean(*plain_types), values)


def _lower_identity(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    pairs = zip(signature.args, values, strict=True)
    (has_left, left), (has_right, right) = (_split_optional(context, builder, *pair) for pair in pairs)
    result = cgutils.alloca_once_value(builder, builder.not_(builder.or_(has_left, has_right)))
    with builder.if_then(builder.and_(has_left, has_right)):
        builder.store(_compare_contents(context, builder, left, right), result)
    return builder.load(result)


lower_builtin(operator.is_, RecordType, RecordType)(_lower_identity)
for _other_type in (RecordType, types.Optional, types.Boolean, types.Number):
    for _operand_types in set(itertools.permutations((types.Optional, _other_type))):
        lower_builtin(operator.is_, *_operand_types)(_lower_identity)


@overload(operator.eq)
def _overload_equal(left, right):  # type: ignore[no-untyped-def]
    return (lambda left, right: left is right) if _are_records_of_one_array(left, right) else None


@overload(operator.ne)
def _overload_not_equal(left, right):  # type: ignore[no-untyped-def]
    return (lambda left, right: left is not right) if _are_records_of_one_array(left, right) else None
