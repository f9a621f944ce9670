"""The table of buffer addresses through which compiled code reads one array."""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from livehist.compiled.schema import LENGTH_SLOT, CollectionNode, ListNode, Node, NumberNode, OptionNode, RecordNode


def _remove_mask(source: Any, label: str) -> Any:
    """The columns of a collection may have an option type, but no missing value."""
    if not getattr(source, "is_option", False):
        return source
    if (present := source.project()).length != source.length:
        raise ValueError(f"{label} has missing values, which a collection cannot hold; replace them with ak.fill_none")
    return present.project() if present.is_indexed else present


def _unpack_numbers(source: Any) -> Any:
    if isinstance(source, np.ndarray):
        return source
    return np.asarray((source.project() if source.is_indexed else source).data)


def _unpack_list(source: Any) -> tuple[Any, Any]:
    """Return int64 offsets that start at 0, and the content."""
    if isinstance(source, tuple):
        return source
    layout = source.project() if source.is_indexed else source
    layout = (layout.to_RegularArray() if layout.is_numpy else layout).to_ListOffsetArray64(True)
    return np.asarray(layout.offsets.data), layout.content


def _iter_columns(record: RecordNode) -> Iterator[tuple[str, bool]]:
    """Yield the name of each column of `record`, and whether it holds numbers or flat lists of them."""
    for name, node in record.fields:
        if isinstance(node, CollectionNode):
            if not node.content.fields:
                yield node.length_column, False
            for field, item in node.content.fields:
                yield node.content.prefix + field, isinstance(item, NumberNode)
        elif isinstance(node, RecordNode) and node.prefix:
            yield from _iter_columns(node)
        else:
            yield record.prefix + name, isinstance(node.content if isinstance(node, ListNode) else node, NumberNode)


class BufferTable:
    """Keeps the buffers alive. A source is a layout, a numpy array of numbers, or (offsets, content) of lists."""

    def __init__(self, slot_count: int, length: int) -> None:
        self._addresses = np.zeros(slot_count, np.int64)
        self._addresses[LENGTH_SLOT] = length
        self._buffers: list[Any] = []
        self.address = self._addresses.ctypes.data

    def bind_chunk(self, record: RecordNode, columns: Any) -> None:
        """Bind columns of a `ChunkColumns`. Numeric ones take one vectored read, and no awkward objects."""
        names = [name for name, is_numeric in dict(_iter_columns(record)).items() if is_numeric]
        sources = {
            name: values if offsets is None else (offsets, values)
            for name, (offsets, values) in zip(names, columns.read_buffers(names), strict=True)
            if values.ndim == 1
        }
        self._bind_fields(record, lambda name: sources[name] if name in sources else columns.read_column(name).layout)

    def bind_node(self, node: Node, source: Any) -> None:
        if not isinstance(node, OptionNode):
            source = _remove_mask(source, node.label)
        if isinstance(node, NumberNode):
            self._set_buffer(node.slot, _unpack_numbers(source), node.primitive)
        elif isinstance(node, ListNode):
            offsets, content = _unpack_list(source)
            self._set_buffer(node.slot, offsets, "int64")
            self.bind_node(node.content, content)
        elif isinstance(node, OptionNode):
            layout = source.to_IndexedOptionArray64()
            self._set_buffer(node.slot, np.asarray(layout.index.data), "int64")
            self.bind_node(node.content, layout.content)
        elif node.fields:
            self._bind_fields(node, source.__getitem__)

    def _bind_fields(self, record: RecordNode, get_column: Callable[[str], Any]) -> None:
        for name, node in record.fields:
            if isinstance(node, CollectionNode):
                self._bind_collection(node, get_column)
            elif isinstance(node, RecordNode) and node.prefix:
                self._bind_fields(node, get_column)
            else:
                self.bind_node(node, get_column(record.prefix + name))

    def _bind_collection(self, collection: CollectionNode, get_column: Callable[[str], Any]) -> None:
        nodes = {collection.content.prefix + name: node for name, node in collection.content.fields}
        names = nodes or [collection.length_column]
        lists = {name: _unpack_list(_remove_mask(get_column(name), name)) for name in names}
        first_name, (first_offsets, _) = next(iter(lists.items()))
        self._set_buffer(collection.slot, first_offsets, "int64")
        for name, node in nodes.items():
            offsets, content = lists[name]
            if offsets is not first_offsets and not np.array_equal(offsets, first_offsets):
                raise ValueError(f"{collection.label} is not a collection: {first_name} and {name} differ in length")
            self.bind_node(node, content)

    def _set_buffer(self, slot: int, values: Any, dtype: str) -> None:
        self._buffers.append(buffer := np.ascontiguousarray(values, dtype))
        self._addresses[slot] = buffer.ctypes.data
