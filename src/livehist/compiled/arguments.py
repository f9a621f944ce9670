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

from livehist.compiled.array_types import ListType
from livehist.compiled.buffers import BufferTable
from livehist.compiled.direct_fill import count_direct_sums, open_descriptor
from livehist.compiled.fill_buffer import FillBuffer, FillParameter, list_fill_parameters
from livehist.compiled.histogram_types import HistogramDictType, HistogramType
from livehist.compiled.schema import Node, RecordNode, Schema
from livehist.events.reader import get_chunk_columns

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

    def iter_schemas(self) -> Iterator[Schema]:
        yield self._schema

    def bind_value(self, used_nodes: UsedNodes, stack: ExitStack) -> Any:
        self._table = BufferTable(self._schema.slot_count, len(self.value))
        node = used_nodes[self._schema.root.label]
        if self._columns is not None and isinstance(node, RecordNode):
            self._table.bind_chunk(node, self._columns)
        elif node is not None:
            self._table.bind_node(node, self.value.layout)
        return self._table.address


class _HistogramArgument(Argument):
    def bind_value(self, used_nodes: UsedNodes, stack: ExitStack) -> Any:
        if self.numba_type.direct_sum_count:
            return stack.enter_context(open_descriptor(self.value))
        return FillBuffer(self.value, self.numba_type.parameters, stack).address


class _HistogramDictArgument(Argument):
    def __init__(self, items: dict[str, Argument]) -> None:
        super().__init__(items, HistogramDictType({key: item.numba_type for key, item in items.items()}))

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


def _choose_histogram_types(values: Sequence[Any]) -> dict[int, HistogramType]:
    """Return types by `id`. Histograms with equal parameters share a type, so that one variable can hold either."""
    parameters_by_id: dict[int, tuple[FillParameter, ...]] = {}
    sum_counts: dict[tuple[FillParameter, ...], int] = {}
    for histogram in _iter_histograms(values):
        parameters = parameters_by_id[id(histogram)] = list_fill_parameters(histogram)
        if sum_counts.setdefault(parameters, sum_count := count_direct_sums(histogram)) != sum_count:
            sum_counts[parameters] = 0
    return {key: _get_histogram_type(item, sum_counts[item]) for key, item in parameters_by_id.items()}


def convert_arguments(values: Sequence[Any], names: frozenset[str], labels: Sequence[str]) -> list[Argument]:
    """`names` are the field names that the function may use; `labels` name the arguments in messages."""
    histogram_types = _choose_histogram_types(values)
    return [_convert_argument(value, names, labels[index], histogram_types) for index, value in enumerate(values)]


def _convert_argument(
    value: Any, names: frozenset[str], label: str, histogram_types: dict[int, HistogramType]
) -> Argument:
    if isinstance(value, ak.Array):
        return _ArrayArgument(value, names, label)
    if isinstance(value, bh.Histogram):
        return _HistogramArgument(value, histogram_types[id(value)])
    if isinstance(value, list) and all(isinstance(item, int | float | np.number) for item in value):
        value = np.array(value)
        value.flags.writeable = False  # A write to this copy would be lost.
    if isinstance(value, tuple | list):
        items = [
            _convert_argument(item, names, f"{label}[{index}]", histogram_types) for index, item in enumerate(value)
        ]
        return _TupleArgument(items, type(value) if isinstance(value, tuple) else tuple)
    if isinstance(value, dict):
        if not all(isinstance(key, str) and isinstance(item, bh.Histogram) for key, item in value.items()):
            raise TypeError(f"argument {label} is a dict, so it must map strings to histograms")
        return _HistogramDictArgument(
            {key: _HistogramArgument(item, histogram_types[id(item)]) for key, item in value.items()}
        )
    try:
        return Argument(value, numba.typeof(value))
    except ValueError:
        raise TypeError(f"argument {label} has type {type(value).__name__}, which numba does not support") from None
