"""Conversion between the values that an analysis returns and nodes. Libraries are imported only on demand."""

import functools
import importlib
import itertools
import sys
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from livehist.errors import OutputError
from livehist.outputs.exact import ExactArray, ExactScalar
from livehist.outputs.histogram import HistogramNode
from livehist.outputs.limits import MAX_INTEGER_BITS, MAX_NESTING_DEPTH
from livehist.outputs.mapping import AnyNode, DictNode, Entry, encode_lookup_key, prefix_error
from livehist.outputs.nodes import (
    ArrayNode,
    NoneNode,
    NumberNode,
    Segment,
    SequenceNode,
    SetNode,
    check_size,
    iter_orders,
)
from livehist.outputs.plain import decode_plain, encode_plain
from livehist.outputs.user_columns import build_column, convert_column

# The only classes that a node can name, as a container or as a default factory.
_CLASS_NAMES_BY_MODULE = {
    "builtins": ("int", "float", "bool", "list", "tuple", "set", "frozenset", "dict"),
    "collections": ("defaultdict", "OrderedDict", "Counter"),
    "numpy": ("int32", "int64", "float32", "float64"),
    "livehist.outputs.column": ("Column",),
    "coffea.processor.accumulator": tuple(
        f"{prefix}_accumulator" for prefix in ("value", "list", "set", "dict", "defaultdict", "column")
    ),
}
_MODULE_BY_CLASS_NAME = {name: module for module, names in _CLASS_NAMES_BY_MODULE.items() for name in names}


def _get_class_name(value_class: Any) -> Any:
    """Return the name of a known class, and an empty string for anything else."""
    name = getattr(value_class, "__name__", "")
    return name if name in _MODULE_BY_CLASS_NAME and _MODULE_BY_CLASS_NAME[name] == value_class.__module__ else ""


def _load_class(name: str) -> Any:
    module_name = _MODULE_BY_CLASS_NAME.get(name)
    return module_name and getattr(importlib.import_module(module_name), name)


def _convert_integer(value: Any, rank: int) -> NumberNode:
    if (integer := int(value)).bit_length() > MAX_INTEGER_BITS:
        raise OutputError(f"an integer has more than {MAX_INTEGER_BITS} bits")
    return NumberNode(ExactScalar(integer), True)


def _convert_float(value: Any, rank: int) -> NumberNode:
    return NumberNode(ExactScalar.from_float(float(value)), False)


def _convert_array(array: Any, rank: int) -> AnyNode:
    if array.dtype.kind not in "biuf" or array.itemsize > 8:
        raise OutputError(f"an array of dtype {array.dtype} cannot be summed exactly")
    if not array.ndim:
        return convert_value(array.item(), rank)
    check_size(8 * array.size)
    return ArrayNode(array.shape, ExactArray.from_numpy(array.ravel()), array.dtype.kind != "f")


def _convert_set(value: Any, rank: int) -> SetNode:
    items = dict.fromkeys(sorted(map(encode_plain, value)))
    return SetNode(_get_class_name(type(value)), items, sum(map(len, items)))


def _convert_sequence(value: Any, rank: int) -> SequenceNode:
    if isinstance(value, list | tuple):
        item_type, contents, length = "plain values", value, len(value)
    else:
        item_type, contents, length = *convert_column(value.value), len(value.value)
    data = encode_plain(contents)
    return SequenceNode(_get_class_name(type(value)), item_type, [Segment(rank, data)], length, len(data))


@functools.lru_cache(maxsize=256)
def _find_leaf_converter(value_class: type) -> Callable[[Any, int], AnyNode] | None:
    """Return the function that converts instances of `value_class`, or None if they become a `DictNode`."""
    name = _get_class_name(value_class)
    if value_class is type(None):
        return lambda value, rank: NoneNode()
    if issubclass(value_class, int | np.integer | np.bool_) and not issubclass(value_class, np.timedelta64):
        return _convert_integer
    if issubclass(value_class, float | np.float32 | np.float16):
        return _convert_float
    if value_class is np.ndarray:
        return _convert_array
    if name in ("set", "frozenset", "set_accumulator"):
        return _convert_set
    if name in ("list", "tuple", "list_accumulator", "Column", "column_accumulator"):
        return _convert_sequence
    # An unknown mapping class that defines addition has a merge rule of its own, which is user code.
    if name == "value_accumulator" or (
        issubclass(value_class, Mapping) and (name or not hasattr(value_class, "__add__"))
    ):
        return None
    if "boost_histogram" in sys.modules:
        from livehist.outputs.user_histograms import HISTOGRAM_CLASSES, convert_histogram

        if issubclass(value_class, HISTOGRAM_CLASSES):
            return convert_histogram
    raise OutputError(
        f"a value of type {value_class.__module__}.{value_class.__qualname__} cannot be merged; return histograms, "
        "numbers, numpy arrays, livehist.Column(array) for per-event values, sets or lists for strings, "
        "or dicts of these"
    )


def convert_value(value: Any, rank: int, depth: int = 0) -> AnyNode:
    """Return a node that may share memory with `value`, and so must be copied or merged before `value` changes."""
    value_class: type = type(value)
    if converter := _find_leaf_converter(value_class):
        return converter(value, rank)
    if depth >= MAX_NESTING_DEPTH:
        raise OutputError(f"dicts are nested more than {MAX_NESTING_DEPTH} levels deep")
    container: Any = _get_class_name(value_class) or "dict"
    items = [("value", value.value)] if container == "value_accumulator" else value.items()
    entries = {}
    for (key, child), order in zip(items, iter_orders(rank), strict=False):
        try:
            encoded_key = encode_plain(key)
            lookup_key = encoded_key if type(key) is str else encode_lookup_key(key)
            if lookup_key in entries:
                raise OutputError("another key of the same dict converts to the same plain value")
            entries[lookup_key] = Entry(encoded_key, order, convert_value(child, rank, depth + 1))
        except OutputError as error:
            raise prefix_error(error, (key,)) from None
    return DictNode(container, _get_class_name(getattr(value, "default_factory", None)), rank, entries)


def _build_dict(node: DictNode) -> Any:
    items = {}
    for key, child in node.list_items():
        try:
            items[key] = build_value(child)
        except OutputError as error:
            raise prefix_error(error, (key,)) from None
    container_class = _load_class(node.container)
    if node.container == "value_accumulator":
        return container_class(_load_class(node.factory) or type(items["value"]), items["value"])
    if node.container in ("defaultdict", "defaultdict_accumulator"):
        return container_class(_load_class(node.factory), items)
    return container_class(items)


def build_value(node: AnyNode) -> Any:
    """Return the rounded user value of `node`, which shares no memory with it."""
    match node:
        case NoneNode():
            return None
        case NumberNode():
            return node.total.numerator if node.is_integer else node.total.to_float()
        case ArrayNode():
            return (node.total.to_integers() if node.is_integer else node.total.to_floats()).reshape(node.shape)
        case SetNode():
            return _load_class(node.container)(map(decode_plain, sorted(node.items)))
        case SequenceNode():
            parts = [decode_plain(segment.data) for segment in sorted(node.segments, key=lambda segment: segment.rank)]
            contents = build_column(node.item_type, parts) if node.is_column else itertools.chain.from_iterable(parts)
            return _load_class(node.container)(contents)
        case HistogramNode():
            from livehist.outputs.user_histograms import build_histogram

            return build_histogram(node)
        case DictNode():
            return _build_dict(node)
