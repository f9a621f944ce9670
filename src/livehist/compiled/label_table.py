"""A hash table in which compiled code finds the index of a string. Python adds each string at its first use."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numba.core import cgutils, types

from livehist.compiled.emitter import INT64, Operand, emit_c_call
from livehist.compiled.python_calls import emit_python_call
from livehist.compiled.subroutines import emit_as_subroutine

# A table has one linked list of entries per bucket, then the `id` of the function that adds an entry.
_BUCKET_COUNT = 1024
_NEXT_WORD, _LENGTH_WORD, _WIDTH_WORD, _INDEX_WORD, _CHARACTERS_WORD = range(5)


class LabelTable:
    """Caches `find_index`, which is called again for an equal label if numba stores it with another character width."""

    def __init__(self, find_index: Callable[[str], int]) -> None:
        words, entries = np.zeros(_BUCKET_COUNT + 1, np.int64), []

        def add_entry(label: str, width: int, bucket: int) -> int:
            index, characters = find_index(label), np.array(list(map(ord, label)), f"u{width}")
            entry = np.array([words[bucket], len(label), width, index, characters.ctypes.data], np.int64)
            entries.append((entry, characters))
            words[bucket] = entry.ctypes.data
            return index

        self._add_entry, words[_BUCKET_COUNT] = add_entry, id(add_entry)
        self.address: int = words.ctypes.data


def emit_label_index(context: Any, builder: Any, table_address: Any, label: Any) -> Any:
    return _emit_lookup(context, builder, types.int64(types.int64, types.unicode_type), [table_address, label])


@emit_as_subroutine
def _emit_lookup(context: Any, builder: Any, _: Any, values: Any) -> Any:
    def load_word(address: Any, index: Any) -> Any:
        return builder.load(cgutils.gep(builder, builder.inttoptr(address, INT64.as_pointer()), index))

    table, label = values[0], context.make_helper(builder, types.unicode_type, values[1])
    width = builder.zext(label.kind, INT64)
    byte_count, digest = builder.mul(label.length, width), cgutils.alloca_once_value(builder, INT64(0))
    with cgutils.for_range(builder, byte_count) as loop:
        byte = builder.zext(builder.load(builder.gep(label.data, [loop.index])), INT64)
        builder.store(builder.add(builder.mul(builder.load(digest), INT64(9)), byte), digest)
    bucket = builder.urem(builder.load(digest), INT64(_BUCKET_COUNT))
    next_entry = cgutils.alloca_once_value(builder, load_word(table, bucket))
    builder.branch(search := builder.append_basic_block())
    builder.position_at_end(search)
    with builder.if_then(cgutils.is_not_null(builder, entry := builder.load(next_entry)), likely=True):
        has_length = builder.icmp_signed("==", load_word(entry, _LENGTH_WORD), label.length)
        with builder.if_then(builder.and_(has_length, builder.icmp_signed("==", load_word(entry, _WIDTH_WORD), width))):
            arguments = [label.data, builder.inttoptr(load_word(entry, _CHARACTERS_WORD), label.data.type), byte_count]
            order = emit_c_call(builder, "memcmp", cgutils.int32_t, arguments)
            with builder.if_then(cgutils.is_null(builder, order)):
                context.call_conv.return_value(builder, load_word(entry, _INDEX_WORD))
        builder.store(load_word(entry, _NEXT_WORD), next_entry)
        builder.branch(search)
    operands = [Operand(values[1], types.unicode_type), Operand(width, types.int64), Operand(bucket, types.int64)]
    return emit_python_call(context, builder, load_word(table, _BUCKET_COUNT), operands, types.int64)
