"""Equality of strings. numba's own takes over two seconds to compile."""

import functools
import operator
from collections.abc import Sequence
from typing import Any

from llvmlite import ir
from numba.core import cgutils, types

from livehist.compiled.emitter import Emitter, Operand
from livehist.compiled.subroutines import emit_as_subroutine


def is_string_comparison(function: Any, operand_types: Sequence[Any]) -> bool:
    """Return whether the call is `==` or `!=` of two strings, or a search in a tuple of strings."""
    if function is operator.contains and isinstance(operand_types[0], types.BaseTuple):
        operand_types = [*operand_types[0].types, operand_types[1]]  # type: ignore[attr-defined]
    elif function not in (operator.eq, operator.ne):
        return False
    return all(types.unliteral(item) == types.unicode_type for item in operand_types)


def emit_string_comparison(emitter: Emitter, function: Any, operands: Sequence[Operand], _: Any) -> Any:
    signature = types.boolean(types.unicode_type, types.unicode_type)
    candidates = emitter.unpack_tuple(operands[0]) if function is operator.contains else operands[:1]
    matches = (
        _emit_equality(emitter.context, emitter.builder, signature, [candidate.value, operands[1].value])
        for candidate in map(emitter.unwrap_operand, candidates)
    )
    is_found = functools.reduce(emitter.builder.or_, matches, cgutils.false_bit)
    return emitter.builder.not_(is_found) if function is operator.ne else is_found


def _load_character(builder: Any, string: Any, index: Any) -> Any:
    result = cgutils.alloca_once(builder, cgutils.int32_t)
    for width in (1, 2, 4):
        with builder.if_then(builder.icmp_signed("==", string.kind, string.kind.type(width))):
            characters = builder.bitcast(string.data, ir.IntType(8 * width).as_pointer())
            builder.store(builder.zext(builder.load(builder.gep(characters, [index])), cgutils.int32_t), result)
    return builder.load(result)


@emit_as_subroutine
def _emit_equality(context: Any, builder: Any, _: Any, values: Any) -> Any:
    left, right = (context.make_helper(builder, types.unicode_type, value) for value in values)

    def return_if_different(first: Any, second: Any) -> None:
        with builder.if_then(builder.icmp_unsigned("!=", first, second)):
            context.call_conv.return_value(builder, context.get_return_value(builder, types.boolean, cgutils.false_bit))

    return_if_different(left.length, right.length)
    with cgutils.for_range(builder, left.length) as loop:
        return_if_different(_load_character(builder, left, loop.index), _load_character(builder, right, loop.index))
    return cgutils.true_bit
