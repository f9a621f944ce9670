"""The numba type of each argument of a compiled function, and the value that is passed for it."""

import functools
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack
from typing import Any

import awkward as ak
import boost_histogram as bh
import cachetools
import numba
import numpy as np
from numba.extending import is_jitted

from livehist.compiled.address_types import AddressDictType
from livehist.compiled.array_types import ListType
from livehist.compiled.buffers import BufferTable
from livehist.compiled.corrections import CorrectionTable, CorrectionType, is_correction, is_correction_set
from livehist.compiled.direct_fill import count_direct_sums, open_descriptor
from livehist.compiled.fill_buffer import list_fill_parameters, open_buffer
from livehist.compiled.histogram_types import HistogramType
from livehist.compiled.list_arguments import ListArgumentType
from livehist.compiled.parameters import Parameter
from livehist.compiled.program import copy_helper_argument
from livehist.compiled.schema import Node, RecordNode, Schema
from livehist.events.lazy_events import get_chunk_columns
from livehist.outputs.fills.variations import has_stock_fill

UsedNodes = Mapping[str, Node | None]  # The pruned root of each array argument, by its label.


# Interning a numba type takes longer than a short loop.
_get_list_type = functools.lru_cache(256)(ListType)
_get_histogram_type = functools.lru_cache(256)(HistogramType)


class Argument:
    """A value that numba supports by itself."""

    def __init__(self, value: Any, numba_type: Any) -> None:
        self.value, self.numba_type = value, numba_type

    def iter_schemas(self) -> Iterator[Schema]:
        return iter(())

    def bind_value(self, used_nodes: UsedNodes, stack: ExitStack) -> Any:
        """Return the value for compiled code. It is valid while this object exists and `stack` is open."""
        return self.value


def _complete_schema(schema: Schema, root: Node) -> tuple[Schema, ListType]:
    schema.root = root
    return schema, _get_list_type(root)


@cachetools.cached(
    cachetools.LRUCache(256),
    key=lambda columns, names, label: (columns.schema_key, names, label),
    lock=threading.Lock(),
)
def _describe_chunk(columns: Any, names: frozenset[str], label: str) -> tuple[Schema, ListType]:
    schema = Schema(names)
    return _complete_schema(schema, schema.describe_record(list(columns.branch_names), columns.get_form, label))


def _describe_array(array: ak.Array, names: frozenset[str], label: str) -> tuple[Schema, ListType]:
    schema = Schema(names)
    if (root := schema.describe_items(array.layout, label)) is None:
        raise TypeError(f"argument {label} has type {array.type}; compiled code supports numbers, lists and records")
    return _complete_schema(schema, root)


class _ArrayArgument(Argument):
    def __init__(self, array: ak.Array, names: frozenset[str], label: str) -> None:
        self._columns = get_chunk_columns(array)
        if self._columns is None:
            self._schema, numba_type = _describe_array(array, names, label)
        else:
            self._schema, numba_type = _describe_chunk(self._columns, names, label)
        super().__init__(array, numba_type)
        self._table: BufferTable | None = None

    def iter_schemas(self) -> Iterator[Schema]:
        yield self._schema

    def bind_value(self, used_nodes: UsedNodes, stack: ExitStack) -> Any:
        if self._table is not None:  # The array occurs several times in the call.
            return self._table.address
        self._table = BufferTable(self._schema.slot_count, len(self.value))
        node = used_nodes[self._schema.root.label]
        if self._columns is not None and isinstance(node, RecordNode):
            self._table.bind_chunk(node, self._columns)
        elif node is not None:
            self._table.bind_node(node, self.value.layout)
        return self._table.address


class _HistogramArgument(Argument):
    """A histogram that occurs several times in a call has one instance, and is opened once."""

    _address = 0

    def bind_value(self, used_nodes: UsedNodes, stack: ExitStack) -> Any:
        if not self._address:
            is_direct, parameters = self.numba_type.direct_sum_count, self.numba_type.parameters
            manager = open_descriptor(self.value) if is_direct else open_buffer(self.value, parameters)
            self._address = stack.enter_context(manager)
        return self._address


class _CorrectionArgument(Argument):
    def bind_value(self, used_nodes: UsedNodes, stack: ExitStack) -> Any:
        self._table = CorrectionTable(self.value)
        return self._table.address


class _DictArgument(Argument):
    def __init__(self, items: dict[str, Argument]) -> None:
        super().__init__(items, AddressDictType({key: item.numba_type for key, item in items.items()}))

    def bind_value(self, used_nodes: UsedNodes, stack: ExitStack) -> Any:
        self._addresses = np.array([item.bind_value(used_nodes, stack) for item in self.value.values()], np.int64)
        return self._addresses.ctypes.data


class _TupleArgument(Argument):
    def __init__(self, items: list[Argument], tuple_class: Any) -> None:
        super().__init__(items, numba.types.BaseTuple.from_types([item.numba_type for item in items], tuple_class))

    def iter_schemas(self) -> Iterator[Schema]:
        return (schema for item in self.value for schema in item.iter_schemas())

    def bind_value(self, used_nodes: UsedNodes, stack: ExitStack) -> Any:
        return tuple(item.bind_value(used_nodes, stack) for item in self.value)


def _iter_histograms(values: Iterable[Any]) -> Iterator[Any]:
    for value in values:
        if isinstance(value, bh.Histogram):
            yield value
        elif isinstance(value, tuple | list | dict):
            yield from _iter_histograms(value.values() if isinstance(value, dict) else value)


def _convert_histograms(values: Sequence[Any]) -> dict[int, Argument]:
    """Return arguments by `id`. Histograms with equal parameters share a type, so that one variable can hold either."""
    for histogram in _iter_histograms(values):
        if not has_stock_fill(histogram):
            raise TypeError(f"{type(histogram).__name__} overrides `fill`, which compiled code cannot call")
    histograms = [(histogram, list_fill_parameters(histogram)) for histogram in _iter_histograms(values)]
    sum_counts: dict[tuple[Parameter, ...], int] = {}
    for histogram, parameters in histograms:
        if sum_counts.setdefault(parameters, sum_count := count_direct_sums(histogram)) != sum_count:
            sum_counts[parameters] = 0
    return {
        id(item): _HistogramArgument(item, _get_histogram_type(parameters, item.ndim, sum_counts[parameters]))
        for item, parameters in histograms
    }


def convert_arguments(values: Sequence[Any], names: frozenset[str], labels: Sequence[str]) -> list[Argument]:
    """`names` are the field names that the function may use; `labels` name the arguments in messages."""
    argument_by_id = _convert_histograms(values)
    return [_convert_argument(value, names, labels[index], argument_by_id) for index, value in enumerate(values)]


def _convert_argument(value: Any, names: frozenset[str], label: str, known: dict[int, Argument]) -> Argument:
    """`known` has the histograms and the earlier arrays by `id`, so that records of one array have one type."""
    if isinstance(value, ak.Array) and id(value) not in known:
        known[id(value)] = _ArrayArgument(value, names, label)
    if id(value) in known:
        return known[id(value)]
    if is_correction(value):
        return _CorrectionArgument(value, CorrectionType(value))
    if is_jitted(value):
        value = copy_helper_argument(value)
    if is_correction_set(value):
        value = {key: value[key] for key in sorted(names.intersection(value))}
    if isinstance(value, list) and all(isinstance(item, int | float | np.number) for item in value):
        integers = [item for item in value if isinstance(item, int | np.integer)]
        value = np.array(value)
        if value.dtype.kind == "f" and any(float(item) != int(item) for item in integers):
            raise OverflowError(f"argument {label} needs floats, which would round one of its integers")
        value.flags.writeable = False
        if value.dtype != object:
            return Argument(value, ListArgumentType(numba.from_dtype(value.dtype)))
    if isinstance(value, tuple | list):
        items = [_convert_argument(item, names, f"{label}[{index}]", known) for index, item in enumerate(value)]
        return _TupleArgument(items, type(value) if isinstance(value, tuple) else tuple)
    if isinstance(value, dict):
        are_supported = (isinstance(item, bh.Histogram) or is_correction(item) for item in value.values())
        if not all(are_supported) or not all(isinstance(key, str) for key in value):
            raise TypeError(f"argument {label} is a dict, so it must map strings to histograms or corrections")
        return _DictArgument({key: _convert_argument(item, names, label, known) for key, item in value.items()})
    try:
        return Argument(value, numba.typeof(value))
    except ValueError:
        raise TypeError(f"argument {label} has type {type(value).__name__}, which numba does not support") from None
