"""numba types for the lists and records of an array.

A value is the address of the array's buffer table, and an index or a range. It owns no memory, so a loop has no
reference counting. It cannot be returned to Python, so it does not outlive the buffers.
"""

import hashlib
import operator
from typing import Any

import numba
import numpy as np
from numba.core import cgutils, types
from numba.core.imputils import RefType, iternext_impl
from numba.core.inline_closurecall import length_of_iterator
from numba.core.types.common import SimpleIteratorType
from numba.core.typing.templates import AbstractTemplate, AttributeTemplate, infer_global
from numba.cpython import slicing
from numba.extending import (
    NativeValue,
    infer_getattr,
    lower_builtin,
    lower_getattr_generic,
    models,
    overload,
    register_model,
    type_callable,
    unbox,
)

from livehist.compiled.schema import LENGTH_SLOT, ListNode, Node, NumberNode, OptionNode, RecordNode, get_marker_name

TABLE_TYPE = types.CPointer(types.int64)


def _format_type_name(node: Node) -> str:
    """The name is a type's identity in numba, and part of the symbols of the functions that take it."""
    return f"{node.label}#{hashlib.sha256(repr(node).encode()).hexdigest()[:16]}"


class RecordType(types.Type):
    def __init__(self, node: RecordNode) -> None:
        self.node, self.fields = node, dict(node.fields)
        super().__init__(_format_type_name(node))


class ListType(types.IterableType):
    def __init__(self, content: Node) -> None:
        self.content = content
        self.dtype = _get_item_type(content)
        super().__init__(f"list of {_format_type_name(content)}")

    @property
    def iterator_type(self) -> "ListIteratorType":
        return ListIteratorType(self)


class ListIteratorType(SimpleIteratorType):
    def __init__(self, list_type: ListType) -> None:
        self.content = list_type.content
        super().__init__(f"iterator of {list_type.name}", list_type.dtype)


def _get_stored_type(node: Node) -> Any:
    return numba.from_dtype(np.dtype(node.primitive)) if isinstance(node, NumberNode) else types.int64


def _get_item_type(node: Node) -> Any:
    if isinstance(node, NumberNode):
        # As unsigned integers, `event.nJet - event.nMuon` would wrap around to 2**64 - 1.
        return types.int64 if node.primitive in ("uint8", "uint16", "uint32") else _get_stored_type(node)
    if isinstance(node, OptionNode):
        return types.Optional(_get_item_type(node.content))
    return ListType(node.content) if isinstance(node, ListNode) else RecordType(node)


@register_model(RecordType)
class _RecordModel(models.StructModel):
    def __init__(self, manager: Any, record_type: RecordType) -> None:
        super().__init__(manager, record_type, [("table", TABLE_TYPE), ("index", types.int64)])


@register_model(ListType)
class _ListModel(models.StructModel):
    def __init__(self, manager: Any, list_type: ListType) -> None:
        super().__init__(manager, list_type, [("table", TABLE_TYPE), ("start", types.int64), ("stop", types.int64)])


@register_model(ListIteratorType)
class _ListIteratorModel(models.StructModel):
    def __init__(self, manager: Any, iterator_type: ListIteratorType) -> None:
        members = [("table", TABLE_TYPE), ("index", types.EphemeralPointer(types.int64)), ("stop", types.int64)]
        super().__init__(manager, iterator_type, members)


def unbox_table(unboxer: Any, address: Any) -> Any:
    return unboxer.builder.bitcast(unboxer.pyapi.long_as_voidptr(address), unboxer.context.get_value_type(TABLE_TYPE))


@unbox(ListType)
def _unbox_array(_: ListType, address: Any, unboxer: Any) -> Any:
    table = unbox_table(unboxer, address)
    length = unboxer.builder.load(cgutils.gep(unboxer.builder, table, LENGTH_SLOT))
    return NativeValue(cgutils.pack_struct(unboxer.builder, [table, length.type(0), length]))


def _load_element(context: Any, builder: Any, node: NumberNode | ListNode | OptionNode, table: Any, index: Any) -> Any:
    """Load an element of the buffer of `node`, and mark the buffer as used.

    A weak symbol survives optimization, linking into a caller and numba's disk cache.
    """
    if (marker_name := get_marker_name(node)) not in builder.module.globals:
        marker = cgutils.add_global_variable(builder.module, cgutils.int8_t, marker_name)
        marker.linkage, marker.initializer = "weak", cgutils.int8_t(0)
    address = builder.load(cgutils.gep(builder, table, node.slot))
    address.set_metadata("invariant.load", builder.module.add_metadata([]))
    element_type = _get_stored_type(node)
    buffer = builder.inttoptr(address, context.get_data_type(element_type).as_pointer())
    return context.unpack_value(builder, element_type, builder.gep(buffer, [index], inbounds=True), align=1)


def _load_item(context: Any, builder: Any, node: Node, table: Any, index: Any) -> Any:
    if isinstance(node, RecordNode):
        return cgutils.pack_struct(builder, [table, index])
    element = _load_element(context, builder, node, table, index)
    if isinstance(node, NumberNode):
        return context.cast(builder, element, _get_stored_type(node), _get_item_type(node))
    if isinstance(node, ListNode):
        stop = _load_element(context, builder, node, table, cgutils.increment_index(builder, index))
        return cgutils.pack_struct(builder, [table, element, stop])
    content_type = _get_item_type(node.content)
    result = cgutils.alloca_once_value(builder, context.make_optional_none(builder, content_type))
    with builder.if_then(builder.icmp_signed(">=", element, element.type(0))):
        content = _load_item(context, builder, node.content, table, element)
        builder.store(context.make_optional_value(builder, content_type, content), result)
    return builder.load(result)


@infer_getattr
class _RecordAttributes(AttributeTemplate):
    key = RecordType

    def generic_resolve(self, record_type: RecordType, name: str) -> Any:  # type: ignore[override]
        return _get_item_type(record_type.fields[name]) if name in record_type.fields else None


@lower_getattr_generic(RecordType)
def load_field(context: Any, builder: Any, record_type: RecordType, record: Any, name: str) -> Any:
    return _load_item(context, builder, record_type.fields[name], *cgutils.unpack_tuple(builder, record))


@infer_global(operator.getitem)
class _GetItem(AbstractTemplate):
    def generic(self, arguments: Any, _: Any) -> Any:
        container, key = arguments
        if isinstance(container, ListType) and isinstance(key, types.Integer):
            return container.dtype(container, key if key == types.uint64 else types.int64)
        if isinstance(container, ListType) and key == types.slice2_type:
            return container(container, key)
        if isinstance(container, RecordType) and getattr(key, "literal_value", None) in container.fields:
            return _get_item_type(container.fields[key.literal_value])(container, key)
        return None


@lower_builtin(operator.getitem, RecordType, types.StringLiteral)
def _lower_field(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return load_field(context, builder, signature.args[0], arguments[0], signature.args[1].literal_value)


@lower_builtin(operator.getitem, ListType, types.Integer)
def _lower_index(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    (table, start, stop), index = cgutils.unpack_tuple(builder, arguments[0]), arguments[1]
    content, length = signature.args[0].content, builder.sub(stop, start)
    if signature.args[1].signed:
        index = slicing.fix_index(builder, index, length)
    with builder.if_then(builder.icmp_unsigned(">=", index, length), likely=False):
        context.call_conv.return_user_exc(builder, IndexError, (f"{content.label} index out of range",))
    return _load_item(context, builder, content, table, builder.add(start, index))


@lower_builtin(operator.getitem, ListType, types.SliceType)
def _lower_slice(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    table, start, stop = cgutils.unpack_tuple(builder, arguments[0])
    bounds = context.make_helper(builder, signature.args[1], arguments[1])
    slicing.fix_slice(builder, bounds, builder.sub(stop, start))
    start = builder.add(start, bounds.start)
    return cgutils.pack_struct(builder, [table, start, builder.add(start, slicing.get_slice_length(builder, bounds))])


@type_callable(len)
def _type_length(_: Any) -> Any:
    return lambda items: types.int64 if isinstance(items, ListType) else None


@lower_builtin(len, ListType)
def _lower_length(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    _, start, stop = cgutils.unpack_tuple(builder, arguments[0])
    return builder.sub(stop, start)


@overload(bool)
def _overload_bool(items):  # type: ignore[no-untyped-def]
    return (lambda items: len(items) > 0) if isinstance(items, ListType) else None


@overload(operator.not_)
def _overload_not(items):  # type: ignore[no-untyped-def]
    return (lambda items: len(items) == 0) if isinstance(items, ListType) else None


@overload(sum)
def _overload_sum(items, start=0):  # type: ignore[no-untyped-def]
    def sum_items(items, start=0):  # type: ignore[no-untyped-def]
        for item in items:
            start += item
        return start

    return sum_items if isinstance(items, ListType) else None


@lower_builtin("getiter", ListType)
def _lower_iterator(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    table, start, stop = cgutils.unpack_tuple(builder, arguments[0])
    return cgutils.pack_struct(builder, [table, cgutils.alloca_once_value(builder, start), stop])


@type_callable(length_of_iterator)
def _type_iterator_length(_: Any) -> Any:
    """numba calls `length_of_iterator` to allocate the result of `np.array([... for item in items])`."""
    return lambda iterator: types.int64 if isinstance(iterator, ListIteratorType) else None


@lower_builtin(length_of_iterator, ListIteratorType)
def _lower_iterator_length(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    _, index_pointer, stop = cgutils.unpack_tuple(builder, arguments[0])
    return builder.sub(stop, builder.load(index_pointer))


@lower_builtin("iternext", ListIteratorType)
@iternext_impl(RefType.UNTRACKED)
def _lower_next(context: Any, builder: Any, signature: Any, arguments: Any, result: Any) -> None:
    table, index_pointer, stop = cgutils.unpack_tuple(builder, arguments[0])
    index = builder.load(index_pointer)
    is_valid = builder.icmp_signed("<", index, stop)
    result.set_valid(is_valid)
    with builder.if_then(is_valid):
        result.yield_(_load_item(context, builder, signature.args[0].content, table, index))
        builder.store(cgutils.increment_index(builder, index), index_pointer)
