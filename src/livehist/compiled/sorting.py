"""`sorted` and `list.sort` by a numeric key, through libc's `qsort`.

numba's own sort takes seconds to compile and, unlike Python's, is not stable. NaN keys are the largest, as in numpy.
"""

from typing import Any

from llvmlite import ir
from numba.core import cgutils, types
from numba.cpython.listobj import ListInstance

from livehist.compiled.emitter import INT64, Operand, emit_c_call, is_integer
from livehist.compiled.parameters import create_signature

_COMPARATOR_TYPE = ir.FunctionType(cgutils.int32_t, [INT64.as_pointer()] * 2)


def _resolve_key(typing_context: Any, key_type: Any, item_type: Any) -> Any:
    return typing_context.resolve_function_type(key_type, (item_type,), {})


def resolve_sort(typing_context: Any, function_type: Any, positional: Any, keywords: dict[str, Any]) -> Any:
    """Return the signature of a call that `emit_sort` implements, or None."""
    function = getattr(function_type, "typing_key", None)
    if function == (types.List, "sort") and not positional:
        item_type, result_type = function_type.this.dtype, types.none
    elif function is sorted and len(positional) == 1 and isinstance(positional[0], types.IterableType):
        item_type = positional[0].iterator_type.yield_type
        result_type = types.List(item_type)  # type: ignore[assignment]
    else:
        return None
    if set(keywords) - {"key", "reverse"} or not is_integer(keywords.get("reverse", types.boolean)):
        return None
    key_type = item_type
    if "key" in keywords:
        if not isinstance(keywords["key"], types.Dispatcher) or not item_type.is_precise():
            return None
        key_type = _resolve_key(typing_context, keywords["key"], item_type).return_type
    if not is_integer(key_type) and not isinstance(key_type, types.Float):
        return None
    signature = create_signature(result_type, positional, keywords)
    return signature.replace(recvr=getattr(function_type, "this", None))


def _emit_rank(context: Any, builder: Any, key: Operand) -> Any:
    """Map `key` to an int64 with the same order."""
    if isinstance(key.type, types.Float):
        value = context.cast(builder, *key, types.float64)
        bits = builder.bitcast(value, INT64)
        rank = builder.select(builder.icmp_signed("<", bits, INT64(0)), builder.sub(INT64(-(2**63)), bits), bits)
        return builder.select(builder.fcmp_unordered("uno", value, value), INT64(2**63 - 1), rank)
    offset = INT64(-(2**63) if key.type == types.uint64 else 0)
    return builder.add(context.cast(builder, *key, types.int64), offset)


def _emit_comparator(module: Any) -> Any:
    """Return a function that compares two entries by rank, then by index."""
    function = cgutils.get_or_insert_function(module, _COMPARATOR_TYPE, "livehist_compare_entries")
    if function.is_declaration:
        function.linkage = "internal"
        builder, order = ir.IRBuilder(function.append_basic_block()), cgutils.int32_t(0)
        for word in (1, 0):
            pair = [builder.load(cgutils.gep(builder, entry, word)) for entry in function.args]
            for comparison, result in (("<", -1), (">", 1)):
                order = builder.select(builder.icmp_signed(comparison, *pair), cgutils.int32_t(result), order)
        builder.ret(order)
    return function


def emit_sort(context: Any, builder: Any, signature: Any, values: list[Any]) -> Any:
    """`values` are the list or the iterable, then the keyword arguments."""
    source, *operands = map(Operand, values, signature.as_function().args)
    options = dict(zip(reversed(signature.pysig.parameters), reversed(operands), strict=False))
    if signature.recvr is None:
        copy = context.get_function(list, signature.return_type(source.type))(builder, [source.value])
        source = Operand(copy, signature.return_type)
    items, item_type = ListInstance(context, builder, source.type, source.value), source.type.dtype
    is_reversed = context.is_true(builder, *options["reverse"][::-1]) if "reverse" in options else cgutils.false_bit
    count, entry_type = items.size, ir.LiteralStructType([INT64, INT64, context.get_value_type(item_type)])

    def orient_index(index: Any) -> Any:
        """A reversal before and after the sort keeps equal items in order."""
        return builder.select(is_reversed, builder.sub(builder.sub(count, INT64(1)), index), index)

    entry_size = INT64(context.get_abi_sizeof(entry_type))
    memory = context.nrt.allocate(builder, builder.mul(cgutils.increment_index(builder, count), entry_size))
    entries = builder.bitcast(memory, entry_type.as_pointer())
    with cgutils.for_range(builder, count) as loop:
        key = item = Operand(items.getitem(loop.index), item_type)
        if "key" in options:
            key_signature = _resolve_key(context.typing_context, options["key"].type, item_type)
            call = context.get_function(options["key"].type, key_signature)
            defaults = [context.get_dummy_value()] * (len(key_signature.args) - 1)
            key = Operand(call(builder, [item.value, *defaults]), key_signature.return_type)
        entry = cgutils.pack_struct(builder, [_emit_rank(context, builder, key), orient_index(loop.index), item.value])
        builder.store(entry, builder.gep(entries, [loop.index]))
    emit_c_call(builder, "qsort", ir.VoidType(), [memory, count, entry_size, _emit_comparator(builder.module)])
    with cgutils.for_range(builder, count) as loop:
        value = builder.extract_value(builder.load(builder.gep(entries, [loop.index])), 2)
        items.inititem(orient_index(loop.index), value, incref=False)
    context.nrt.free(builder, memory)
    return source.value if signature.recvr is None else context.get_dummy_value()
