"""Converts the values that an analysis returns to nodes. Libraries are imported only on demand."""

import functools
import itertools
import sys
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, cast

import msgspec
import numpy as np
from msgspec.structs import replace

from livehist.errors import OutputError
from livehist.model.user_classes import has_own_addition
from livehist.outputs.arrays.exact import ExactArray, ExactScalar
from livehist.outputs.column import Column
from livehist.outputs.conversion.columns import convert_column
from livehist.outputs.conversion.default_factories import encode_default, get_factory_text, is_constant_default
from livehist.outputs.conversion.instance_groups import RANKS_KEY, SCALAR_CLASSES, SkeletonCodec, split_state
from livehist.outputs.conversion.known_classes import get_class_name
from livehist.outputs.conversion.library_items import restore_library_item, split_library_item
from livehist.outputs.conversion.rankings import convert_top_k
from livehist.outputs.conversion.results import decode_skeleton
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.encoding.plain_classes import has_named_class
from livehist.outputs.extrema import Max, Min, TopK
from livehist.outputs.limits import MAX_INTEGER_BITS, MAX_NESTING_DEPTH
from livehist.outputs.nodes.base import ArrayNode, Fragment, NoneNode, NumberNode, SequenceNode, check_size, iter_orders
from livehist.outputs.nodes.key_table import DUPLICATE_KEY_MESSAGE, MIN_TABLE_LENGTH, KeyTable, Numbers
from livehist.outputs.nodes.keys import encode_lookup_key
from livehist.outputs.nodes.mapping import AnyNode, DictNode, Entry, format_path, prefix_error
from livehist.outputs.nodes.ranking import ExtremumNode
from livehist.outputs.nodes.sets import SetNode
from livehist.outputs.user_instances import get_state

_LIST_CLASS_NAMES = ("list", "tuple", "list_accumulator")
_FACTORY_DEPTH = 5  # The nesting levels that a default value counts for, so that a recursive factory ends early.

_Converter = Callable[[Any, int, int], AnyNode]  # Takes the value, the chunk's rank and the nesting depth.


@dataclass
class BooleanUnion:
    """A numpy or awkward `array` of booleans that is merged by logical OR instead of being counted."""

    array: Any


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


def _is_awkward_array(value_class: type) -> bool:
    return "awkward" in sys.modules and value_class is sys.modules["awkward"].Array


def _convert_awkward_array(array: Any, rank: int) -> AnyNode:
    try:
        values = array.to_numpy(allow_missing=False)
    except (ValueError, TypeError):
        raise OutputError(
            f"an awkward array of type {array.type!s:.200} is not regular, so it cannot be summed; "
            "livehist.Column(array) concatenates instead"
        ) from None
    return replace(cast(ArrayNode, _convert_array(values, rank)), is_awkward=True)


def _convert_union(union: BooleanUnion, rank: int) -> ArrayNode:
    shape = union.array.shape if type(union.array).__module__ == "numpy" else None
    node = cast(ArrayNode, convert_value(union.array if shape is None else np.atleast_1d(union.array), rank))
    return replace(node, shape=node.shape if shape is None else shape, is_union=True)


def _convert_set(value: Any, rank: int) -> SetNode:
    return SetNode.from_values(get_class_name(type(value)), list(value))


def _convert_plain_items(container: Any, items: Any, rank: int) -> SequenceNode:
    data = encode_plain(items, split_library_item)
    return SequenceNode(container, "plain values", [Fragment(rank, data)], len(items), len(data))


def _convert_column(column: Any, rank: int) -> SequenceNode:
    item_type, contents, flags = convert_column(column.value)
    data = encode_plain(contents, split_library_item)
    return SequenceNode(
        get_class_name(type(column)), item_type, [Fragment(rank, data)], len(column.value), len(data), flags
    )


def _find_leaf_converter(value_class: type) -> Callable[[Any, int], AnyNode] | None:
    name = get_class_name(value_class)
    if value_class is type(None):
        return lambda value, rank: NoneNode()
    if issubclass(value_class, int | np.integer | np.bool_) and not issubclass(value_class, np.timedelta64):
        return _convert_integer
    if issubclass(value_class, float | np.float32 | np.float16):
        return _convert_float
    if value_class is np.ndarray:
        return _convert_array
    if value_class is BooleanUnion:
        return _convert_union
    if name in ("set", "frozenset", "set_accumulator"):
        return _convert_set
    if name in ("Column", "column_accumulator"):
        return _convert_column
    if name == "SelectedEntries":
        return lambda selected, rank: _convert_plain_items(name, selected.selections, rank)
    if value_class in (Min, Max):
        return lambda extremum, rank: ExtremumNode(name, value_class(extremum.value).value)
    if value_class is TopK:
        return convert_top_k
    if _is_awkward_array(value_class):
        return _convert_awkward_array
    if "boost_histogram" in sys.modules:
        from livehist.outputs.conversion import chunked_histograms, histograms, prototypes

        if issubclass(value_class, histograms.HISTOGRAM_CLASSES):
            return prototypes.convert_with_prototype
        if issubclass(value_class, sys.modules["hist.chunked"].ChunkedHist):
            return chunked_histograms.convert_chunked_histogram
        if value_class in histograms.ACCUMULATOR_CLASSES:
            return histograms.convert_accumulator
    return None


def _convert_items(
    container: Any, items: Iterable[tuple[Any, Any]], convert_child: _Converter, rank: int, depth: int
) -> DictNode:
    if depth >= MAX_NESTING_DEPTH:
        raise OutputError(f"dicts are nested more than {MAX_NESTING_DEPTH} levels deep")
    entries = {}
    for (key, child), order in zip(items, iter_orders(rank), strict=False):
        try:
            encoded_key = encode_plain(key)
            lookup_key = encoded_key if type(key) is str else encode_lookup_key(key)
            if lookup_key in entries:
                raise OutputError(DUPLICATE_KEY_MESSAGE)
            entries[lookup_key] = Entry(encoded_key, order, convert_child(child, rank, depth + 1))
        except OutputError as error:
            raise prefix_error(error, (key,)) from None
    return DictNode(container, "", rank, entries)


def _convert_counter(container: Any, mapping: Any, rank: int, depth: int) -> DictNode | None:
    """Return a node with a table, or None if `mapping` has too few numbers for that."""
    keys, values = list(mapping), list(mapping.values())
    numbers, in_table = Numbers.from_values(values, rank)
    if numbers.total.length < MIN_TABLE_LENGTH:
        return None
    table, omitted_indexes = KeyTable.from_keys(
        keys if in_table.all() else list(itertools.compress(keys, in_table)), numbers
    )
    in_table[np.flatnonzero(in_table)[omitted_indexes]] = False
    indexes = np.flatnonzero(~in_table).tolist()
    node = _convert_items(container, [(keys[index], values[index]) for index in indexes], convert_value, rank, depth)
    for position, entry in enumerate(node.entries.values()):
        entry.order += indexes[position] - position
    return replace(node, table=table)


def _convert_mapping(mapping: Any, rank: int, depth: int, convert_child: _Converter | None = None) -> DictNode:
    container = get_class_name(type(mapping)) or "dict"
    items = [("value", mapping.value)] if container == "value_accumulator" else mapping.items()
    node = None if convert_child or len(items) < MIN_TABLE_LENGTH else _convert_counter(container, mapping, rank, depth)
    node = node or _convert_items(container, items, convert_child or convert_value, rank, depth)
    node.factory = get_class_name(getattr(mapping, "default_factory", None))
    return node


def contains_histogram(value: Any, depth: int = 0) -> bool:
    """Return whether `value` is a histogram, or a list, tuple or dict that has one at any depth."""
    if isinstance(value, list | tuple | dict):
        if depth > MAX_NESTING_DEPTH:
            raise OutputError(f"values are nested more than {MAX_NESTING_DEPTH} levels deep")
        items = value.values() if isinstance(value, dict) else value
        return any(contains_histogram(item, depth + 1) for item in items if type(item) not in SCALAR_CLASSES)
    return hasattr(value, "axes")


def index_histogram_list(value: Any) -> Any:
    """Return a list or tuple of histograms as a dict by index, without its None items, and any other value as it is."""
    if isinstance(value, list | tuple) and contains_histogram(value):
        return {index: item for index, item in enumerate(value) if item is not None}
    return value


def _convert_list(items: Any, rank: int, depth: int) -> AnyNode:
    container = get_class_name(type(items))
    try:
        return _convert_plain_items(container, items, rank)
    except OutputError:  # Searching every list for histograms first would double the time for plain ones.
        if not contains_histogram(items):
            raise
    if container == "list_accumulator":
        ranked_items = (((rank, index), item) for index, item in enumerate(items))
        return _convert_items(container, ranked_items, _convert_constant, rank, depth)
    return _convert_items(container, enumerate(items), convert_value, rank, depth)


def convert_by_index(container: Any, fragment: Fragment) -> DictNode:
    """Convert one chunk's plain list like a list of histograms."""
    items = decode_plain(fragment.data, restore_library_item)
    return _convert_items(container, enumerate(items), convert_value, fragment.rank, 0)


def _encode_skeleton(value: Any) -> bytes:
    def encode_field(field: Any) -> Any:
        if not isinstance(field, Fragment):
            raise OutputError("a skeleton cannot contain sums")
        return field.data

    return msgspec.msgpack.encode(_convert_constant(value, 0, 0), enc_hook=encode_field)


_SKELETON_CODEC = SkeletonCodec(_encode_skeleton, decode_skeleton)


def _convert_instance(instance: Any, rank: int, depth: int) -> DictNode:
    module_name, name = type(instance).__module__, type(instance).__name__
    try:
        if (group := split_state(type(instance), state := get_state(instance), _SKELETON_CODEC)) is None:
            return _convert_items("instances", [((module_name, name, rank), state)], _convert_constant, rank, depth)
        skeleton, summands = group
        items = [((module_name, name, skeleton, 0), {**summands, RANKS_KEY: {rank}})]
        return _convert_items("instances", items, convert_value, rank, depth)
    except OutputError as error:
        reason = str(error).replace(format_path(((module_name, name, rank), 1)), "attribute ")
        raise OutputError(f"{module_name}.{name} has its own addition, but cannot be sent as data: {reason}") from None


def _convert_factory(factory: Any, depth: int) -> str:
    """Return "" unless `factory` is code of its instance's class, or always gives the same supported value."""
    if (text := get_factory_text(factory)) or factory is None:
        return text or ""
    try:
        if not is_constant_default(factory, value := factory()):
            return ""
        first, second = (
            encode_default(_convert_constant(item, 0, depth + _FACTORY_DEPTH)) for item in (value, factory())
        )
    except MemoryError:  # The outcome must not depend on the machine.
        raise
    except Exception:  # The addition need not call it.
        return ""
    return first if first == second else ""


def _convert_constant(value: Any, rank: int, depth: int) -> AnyNode:
    """Convert a value that is never merged, so that strings are valid and arrays keep their dtype."""
    value_class: type = type(value)
    converter = _find_converter(value_class)
    if converter is _convert_mapping:
        node = _convert_mapping(value, rank, depth, _convert_constant)
        node.factory = node.factory or _convert_factory(getattr(value, "default_factory", None), depth)
        return node
    if value_class in (list, tuple) and not SCALAR_CLASSES.issuperset(map(type, value)):
        return _convert_items(value_class.__name__, enumerate(value), _convert_constant, rank, depth)
    if isinstance(value, type) and (name := get_class_name(value)):
        return _convert_plain_items("class", [name], rank)
    if value_class.__module__ == "numpy" and isinstance(value, np.generic):
        return _convert_plain_items("numpy_scalar", [np.asarray(value)], rank)
    if _is_awkward_array(value_class):
        return replace(_convert_column(Column(value), rank), container="awkward_array")
    if "boost_histogram" in sys.modules and issubclass(value_class, sys.modules["boost_histogram"].axis.Axis):
        from livehist.outputs.conversion.histograms import get_axis_state

        return _convert_plain_items("axis", get_axis_state(value), rank)
    is_named_value = has_named_class(value) and converter is not _convert_instance
    if converter is None or value_class in SCALAR_CLASSES or value_class is np.ndarray or is_named_value:
        return _convert_plain_items("constant", [value], rank)
    return converter(value, rank, depth)


@functools.lru_cache(maxsize=256)
def _find_converter(value_class: type) -> _Converter | None:
    name = get_class_name(value_class)
    if hasattr(value_class, "__dask_graph__"):
        raise OutputError(
            f"{value_class.__module__}.{value_class.__name__} is a lazy dask collection, and has no contents yet; "
            "events are in memory here, so use hist.Hist and awkward instead of hist.dask and dask_awkward"
        )
    if hasattr(value_class, "__cpp_name__"):
        from livehist.outputs.conversion.root_histograms import is_root_result, unwrap_root_result

        if is_root_result(value_class):
            return lambda value, rank, depth: convert_value(unwrap_root_result(value, rank), rank, depth)
    if has_own_addition(value_class):
        return _convert_instance
    if name in _LIST_CLASS_NAMES:
        return _convert_list
    if name == "value_accumulator" or issubclass(value_class, Mapping):
        return _convert_mapping
    if convert_leaf := _find_leaf_converter(value_class):
        return lambda value, rank, depth: convert_leaf(value, rank)
    return None


def convert_value(value: Any, rank: int, depth: int = 0) -> AnyNode:
    """Return a node that may share memory with `value`, and so must be copied or merged before `value` changes."""
    value_class: type = type(value)
    if (converter := _find_converter(value_class)) is None:
        raise OutputError(
            f"a value of type {value_class.__module__}.{value_class.__qualname__} cannot be merged; return histograms, "
            "numbers, numpy arrays, livehist.Column(array) for per-event values, sets or lists for strings, "
            "or dicts of these"
        )
    return converter(value, rank, depth)
