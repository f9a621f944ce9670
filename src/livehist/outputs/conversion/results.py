"""Converts nodes to the values that users receive. Libraries are imported only on demand."""

import base64
import functools
import importlib
import itertools
from collections import Counter
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from livehist.errors import OutputError
from livehist.outputs.conversion.columns import build_column
from livehist.outputs.conversion.instance_groups import RANKS_KEY, join_state
from livehist.outputs.conversion.instance_sums import InstanceGroup, sum_groups
from livehist.outputs.conversion.known_classes import load_class
from livehist.outputs.conversion.library_items import restore_library_item
from livehist.outputs.conversion.rankings import build_top_k
from livehist.outputs.encoding.partial_codec import decode_first_part
from livehist.outputs.encoding.plain import decode_plain
from livehist.outputs.instance_factories import InstanceFactory
from livehist.outputs.nodes.base import ArrayNode, Fragment, NoneNode, NumberNode, SequenceNode
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.nodes.key_table import KeyTable
from livehist.outputs.nodes.keys import encode_lookup_key
from livehist.outputs.nodes.mapping import AnyNode, DictNode, Entry, prefix_error
from livehist.outputs.nodes.ranking import ExtremumNode, TopKNode
from livehist.outputs.nodes.sets import SetNode

VALUE_FACTORY_PREFIX = "value:"
INSTANCE_FACTORY_PREFIX = "instance:"


class ValueFactory(NamedTuple):
    """Gives a new copy of a value at each call. `text` is the `factory` of a `DictNode`."""

    text: str

    def __call__(self) -> Any:
        fields, _ = decode_first_part(bytearray(base64.b85decode(self.text.removeprefix(VALUE_FACTORY_PREFIX))), 0)
        return build_value(fields.root or NoneNode())


def load_factory(text: str) -> Any:
    if text.startswith(INSTANCE_FACTORY_PREFIX):
        return InstanceFactory(text.removeprefix(INSTANCE_FACTORY_PREFIX))
    return ValueFactory(text) if text.startswith(VALUE_FACTORY_PREFIX) else load_class(text)


def decode_skeleton(skeleton: bytes) -> Any:
    node = msgspec.msgpack.decode(skeleton, type=DictNode, dec_hook=lambda _, data: Fragment(0, data))
    node.validate(0)
    return build_value(node)


def _build_item(entry: Entry) -> tuple[Any, Any]:
    key = decode_plain(entry.key)
    try:
        return key, build_value(entry.node)
    except OutputError as error:
        raise prefix_error(error, (key,)) from None


def _build_counter(node: DictNode, table: KeyTable) -> dict[Any, Any]:
    keys, values = table.list_dict_items([(entry.order, *_build_item(entry)) for entry in node.list_entries()])
    items = dict(zip(keys, values, strict=True))
    if len(items) < len(keys):
        counts = Counter(keys)
        repeated_keys = [key for key in keys if counts[key] > 1]
        entries = node.extract_entries(repeated_keys).entries
        items.update(_build_item(entries[encode_lookup_key(key)]) for key in repeated_keys)
    return items


def _build_instance_group(key: tuple[Any, ...], value: Any) -> InstanceGroup:
    part_index, rank = divmod(key[-1], 1 << 32)  # See `assign_part_index`.
    if not isinstance(skeleton := key[2], bytes):
        return InstanceGroup(key[:2], [(rank, part_index)], {}, lambda _: value)
    positions = [(rank, part_index) for rank in value.pop(RANKS_KEY)]
    return InstanceGroup(key[:2], positions, value, lambda sums: join_state(decode_skeleton(skeleton), sums))


def _build_dict(node: DictNode) -> Any:
    items = _build_counter(node, node.table) if node.table else dict(map(_build_item, node.list_entries()))
    if node.container == "instances":
        return sum_groups([_build_instance_group(key, value) for key, value in items.items()])
    container_class = load_class(node.container)
    if node.container == "list_accumulator":
        return container_class(items.values())
    if node.container in ("list", "tuple"):  # None keeps the indexes of a selection.
        return container_class(map(items.get, range(max(items, default=-1) + 1)))
    if node.container == "value_accumulator":
        return container_class(load_factory(node.factory) or type(items["value"]), items["value"])
    if node.container in ("defaultdict", "defaultdict_accumulator"):
        return container_class(load_factory(node.factory), items)
    return container_class(items)


def _build_sequence(node: SequenceNode) -> Any:
    parts = [
        decode_plain(fragment.data, restore_library_item)
        for fragment in sorted(node.iter_fragments(), key=lambda fragment: fragment.rank)
    ]
    match node.container:
        case "constant":
            return parts[0][0]
        case "class":
            return load_class(parts[0][0])
        case "axis":
            from livehist.outputs.conversion.histograms import restore_axis

            return restore_axis(*parts[0])
        case "numpy_scalar":
            return parts[0][0][()]
        case "awkward_array":
            return build_column(node.item_type, parts)
    contents = build_column(node.item_type, parts) if node.is_column else itertools.chain.from_iterable(parts)
    return load_class(node.container)(contents)


@functools.cache
def _load_histogram_builder(container: str) -> Callable[[HistogramNode], Any]:
    from livehist.outputs.conversion import chunked_histograms, histograms, prototypes

    builders = {"accumulator": histograms.build_accumulator, "ChunkedHist": chunked_histograms.build_chunked_histogram}
    return builders.get(container, prototypes.build_from_prototype)


def build_value(node: AnyNode) -> Any:
    """Return the rounded user value of `node`, which shares no memory with it."""
    match node:
        case NoneNode():
            return None
        case NumberNode():
            return node.total.numerator if node.is_integer else node.total.to_float()
        case ArrayNode():
            array = (node.total.to_integers() if node.is_integer else node.total.to_floats()).reshape(node.shape)
            array = array != 0 if node.is_union else array
            is_awkward = node.is_awkward and not array.dtype.hasobject
            return importlib.import_module("awkward").Array(array) if is_awkward else array
        case SetNode():
            return load_class(node.container)(node.list_values())
        case SequenceNode():
            return _build_sequence(node)
        case HistogramNode():
            return _load_histogram_builder(node.container)(node)
        case ExtremumNode():
            return load_class(node.container)(node.value)
        case TopKNode():
            return build_top_k(node)
        case DictNode():
            return _build_dict(node)
