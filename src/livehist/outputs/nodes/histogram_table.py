"""Many small histograms in nested dicts, as flat records and one array per row length. See journal/key-tables.md."""

import itertools
import math
import threading
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import Literal, Self, get_args

import cachetools
import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.encoding.plain import decode_plain
from livehist.outputs.kernels.calls import Rows
from livehist.outputs.limits import MAX_NESTING_DEPTH
from livehist.outputs.nodes.axes import Axis, Category
from livehist.outputs.nodes.base import NODE_HEADER_BYTES, Count, Node, check_format
from livehist.outputs.nodes.histogram import STORAGE_BY_NAME, HistogramNode, RowKey, merge_category_orders
from livehist.outputs.nodes.keys import encode_lookup_key
from livehist.outputs.nodes.rows import locate_rows, prepare_merge

Path = bytes  # The concatenated lookup keys that lead to an item.
HistogramContainer = Literal["Histogram", "Hist", "NamedHist", "accumulator"]
DictContainer = Literal["dict", "defaultdict", "OrderedDict", "Counter", "dict_accumulator", "defaultdict_accumulator"]
DICT_CONTAINERS = frozenset(get_args(DictContainer))

_RECORD_BYTES = 110  # With two short keys.
_RECORDS_PER_ENTRY = 16  # The ratio of the costs of merging a dict's entry and a record.
_SCHEMA_CACHE_BYTES = 8 << 20


class Schema(Struct, frozen=True, array_like=True):
    """What must be equal in every chunk."""

    storage: str
    axes: tuple[Axis, ...]
    row_length: Count


@cachetools.cached(cachetools.LRUCache(_SCHEMA_CACHE_BYTES, lambda item: item[1]), lambda data: data, threading.Lock())
def _load_schema(data: bytes) -> tuple[Schema, int]:
    schema = msgspec.msgpack.decode(data, type=Schema)
    header = (schema.storage, schema.axes, [{} for _ in schema.axes], schema.row_length)  # type: ignore[var-annotated]
    HistogramNode("Hist", msgspec.msgpack.encode(["dict"]), 0, True, *header, {}, ExactArray(0)).validate(0)
    check_format(is_supported(schema.storage, schema.axes, schema.row_length), "schema")
    return schema, len(data)


def is_supported(storage: str, axes: Sequence[Axis], row_length: int) -> bool:
    """The bins of a table are all rounded as floats, and their number follows from the counts of categories."""
    has_floats = STORAGE_BY_NAME[storage].contents == "floats"
    return has_floats and row_length > 0 and all(axis.is_category or not axis.growth for axis in axes)


class Record(Struct, frozen=True, array_like=True, gc=False):
    """A dict, if it has no `schema_index`, or a histogram without its bins. It is never changed in place.

    The path of its dict is the first `parent_length` bytes of its own. `key` and `order` are those of an `Entry`, and
    the other fields those of its node. The `attributes` of a dict are its `factory`. Only a histogram with a growing
    axis has `category_orders`.
    """

    parent_length: int
    key: bytes
    order: int
    first_rank: int
    container: HistogramContainer | DictContainer
    attributes: bytes
    schema_index: int | None = None
    is_variance_known: bool = True
    category_orders: Sequence[dict[Category, int]] = ()

    def combine(self, other: "Record") -> "Record":
        """Return the record of the sum. It has the `schema_index` of this one."""
        first_item = other if other.order < self.order else self
        first_node = other if other.first_rank < self.first_rank else self
        category_orders = [orders.copy() for orders in self.category_orders]
        merge_category_orders(category_orders, other.category_orders)
        return Record(
            self.parent_length,
            first_item.key,
            first_item.order,
            first_node.first_rank,
            first_node.container,
            first_node.attributes,
            self.schema_index,
            self.is_variance_known and other.is_variance_known,
            category_orders or (),
        )


class BinBlock(Struct, array_like=True):
    """The rows of all histograms with one `row_length`."""

    row_length: Count
    row_by_key: dict[tuple[Path, RowKey], int]
    total: ExactArray

    @classmethod
    def from_histograms(cls, row_length: int, histograms: Sequence[tuple[Path, HistogramNode]]) -> "BinBlock":
        keys = ((path, key) for path, node in histograms for key in node.row_by_key)
        total = ExactArray.concatenate_arrays([node.total for _, node in histograms])
        return cls(row_length, dict(zip(keys, itertools.count())), total)

    def take_rows(self, paths: Collection[Path]) -> "BinBlock":
        """Return the rows of the histograms at `paths`, in new memory."""
        rows = {key: row for key, row in self.row_by_key.items() if key[0] in paths}
        block = BinBlock(self.row_length, dict(zip(rows, itertools.count())), ExactArray(len(rows) * self.row_length))
        if rows:
            sources = Rows(np.fromiter(rows.values(), np.int64) * self.row_length, self.row_length)
            block.total.add_rows(locate_rows(block).offsets, self.total, sources)
        return block

    def merge(self, other: "BinBlock") -> None:
        targets = prepare_merge(self, other)
        self.total.add_rows(targets, other.total, locate_rows(other))

    def copy(self) -> "BinBlock":
        return BinBlock(self.row_length, self.row_by_key.copy(), self.total.copy())


class HistogramTable(Node):
    """In `records`, a dict precedes its items. `index_by_schema` numbers the encoded schemas in its own order."""

    records: dict[Path, Record]
    index_by_schema: dict[bytes, int]
    block_by_row_length: dict[int, BinBlock]

    def list_schemas(self) -> list[Schema]:
        return [_load_schema(data)[0] for data in self.index_by_schema]

    def add_schema(self, data: bytes) -> int:
        return self.index_by_schema.setdefault(data, len(self.index_by_schema))

    def list_descendants(self, roots: Iterable[Path]) -> list[Path]:
        """Return the paths of the items at and below `roots`."""
        paths = dict.fromkeys(roots)
        for path, record in self.records.items():
            if path[: record.parent_length] in paths:
                paths[path] = None
        return list(filter(None, paths))

    def take_records(self, paths: Iterable[Path]) -> "HistogramTable":
        """Return a table of the items at `paths` and of the dicts above them, without bins."""
        table, schemas = HistogramTable({}, {}, {}), list(self.index_by_schema)

        def add_record(path: Path) -> None:
            record = self.records[path]
            if record.parent_length and (parent := path[: record.parent_length]) not in table.records:
                add_record(parent)
            table._insert_record(path, record, schemas)

        for path in paths:
            add_record(path)
        return table

    def _insert_record(self, path: Path, record: Record, schemas: Sequence[bytes]) -> None:
        """`schemas` are those of the table that has `record`."""
        index = None if record.schema_index is None else self.add_schema(schemas[record.schema_index])
        self.records[path] = record if index == record.schema_index else replace(record, schema_index=index)

    def take_items(self, paths: Iterable[Path]) -> "HistogramTable":
        """Like `take_records`, with a copy of the bins."""
        table = self.take_records(paths)
        blocks = (block.take_rows(table.records) for block in self.block_by_row_length.values())
        table.block_by_row_length = {block.row_length: block for block in blocks if block.row_by_key}
        return table

    def iter_nodes(self) -> Iterator[tuple[Path, Record, HistogramNode | None]]:
        """Yield each record, with its histogram if it has one. That may share the memory of this table."""
        rows_by_path = defaultdict[Path, dict[RowKey, int]](dict)
        for block in self.block_by_row_length.values():
            for (path, key), row in block.row_by_key.items():
                rows_by_path[path][key] = row
        totals = {length: block.total.to_dense() for length, block in self.block_by_row_length.items()}
        schemas = self.list_schemas()
        for path, record in self.records.items():
            if record.schema_index is None:
                yield path, record, None
                continue
            schema, rows = schemas[record.schema_index], rows_by_path[path]
            length = schema.row_length
            node = HistogramNode(
                record.container,  # type: ignore[arg-type]
                record.attributes,
                record.first_rank,
                record.is_variance_known,
                schema.storage,
                schema.axes,
                [orders.copy() for orders in record.category_orders] or [{} for _ in schema.axes],
                length,
                dict(zip(rows, itertools.count())),
                totals[length].take_rows(list(rows.values()), length) if rows else ExactArray(0),
            )
            yield path, record, node

    def get_size(self) -> int:
        schemas = self.list_schemas()
        return sum(_measure_record(path, record, schemas) for path, record in self.records.items())

    def estimate_encoded_size(self) -> int:
        bin_bytes = sum(block.total.estimate_encoded_size() for block in self.block_by_row_length.values())
        return NODE_HEADER_BYTES + _RECORD_BYTES * len(self.records) + sum(map(len, self.index_by_schema)) + bin_bytes

    def count_entries(self) -> int:
        return len(self.records) // _RECORDS_PER_ENTRY

    def compare_records(self, other: Self) -> tuple[int, list[Path]]:
        """Return what a merge would add to `get_size`, and the paths at which the types or schemas differ."""
        schemas, own_schemas = other.list_schemas(), self.list_schemas()
        own_indexes: dict[int | None, int | None] = {None: None}
        own_indexes |= {index: self.index_by_schema.get(data, -1) for data, index in other.index_by_schema.items()}
        added_size, differing_paths = 0, []
        for path, added in other.records.items():
            if (known := self.records.get(path)) is None:
                added_size += _measure_record(path, added, schemas)
            elif known.schema_index != own_indexes[added.schema_index]:
                differing_paths.append(path)
            elif added.category_orders and added.category_orders != known.category_orders:
                combined_size = _measure_record(path, known.combine(added), own_schemas)
                added_size += combined_size - _measure_record(path, known, own_schemas)
        return added_size, differing_paths

    def merge(self, other: Self) -> None:
        schemas, records = list(other.index_by_schema), self.records
        for path, added in other.records.items():
            if (known := records.get(path)) is None:
                self._insert_record(path, added, schemas)
            elif (
                added.order < known.order
                or added.first_rank < known.first_rank
                or added.is_variance_known < known.is_variance_known
                or added.category_orders
            ):
                records[path] = known.combine(added)
        for length, block in other.block_by_row_length.items():
            if length in self.block_by_row_length:
                self.block_by_row_length[length].merge(block)
            else:
                self.block_by_row_length[length] = block.copy()

    def copy(self) -> "HistogramTable":
        blocks = {length: block.copy() for length, block in self.block_by_row_length.items()}
        return HistogramTable(self.records.copy(), self.index_by_schema.copy(), blocks)

    def round(self) -> "HistogramTable":
        blocks = {
            length: BinBlock(length, block.row_by_key.copy(), block.total.round())
            for length, block in self.block_by_row_length.items()
        }
        return HistogramTable(self.records.copy(), self.index_by_schema.copy(), blocks)

    def validate(self, depth: int) -> None:
        check_format(_is_numbered(self.index_by_schema.values()), "schema index")
        schemas = self.list_schemas()
        depth_by_dict = {b"": depth}
        keys, attributes = set(), set()
        for path, record in self.records.items():
            parent_depth = depth_by_dict.get(path[: record.parent_length], MAX_NESTING_DEPTH)
            is_dict = record.container in DICT_CONTAINERS
            is_valid = record.schema_index is None if is_dict else record.schema_index in range(len(schemas))
            check_format(is_valid and parent_depth + is_dict < MAX_NESTING_DEPTH, "histogram record")
            keys.add((path[record.parent_length :], record.key))
            if is_dict:
                depth_by_dict[path] = parent_depth + 1
                record.attributes.decode()
            else:
                attributes.add(record.attributes)
        check_format(all(lookup == encode_lookup_key(decode_plain(key)) for lookup, key in keys), "dict key")
        check_format(all(isinstance(decode_plain(item), dict) for item in attributes), "histogram attributes")
        self._validate_categories(schemas)
        self._validate_rows(schemas)

    def _validate_categories(self, schemas: Sequence[Schema]) -> None:
        growing = {index for index, schema in enumerate(schemas) if any(axis.growth for axis in schema.axes)}
        categories = defaultdict[tuple[int, int], set[Category]](set)
        for record in self.records.values():
            if record.category_orders or record.schema_index in growing:
                check_format(record.schema_index in growing, "categories")
                schema_index = record.schema_index or 0
                check_format(len(record.category_orders) == len(schemas[schema_index].axes), "axis count")
                for axis_index, orders in enumerate(record.category_orders):
                    categories[schema_index, axis_index].update(orders)
        for (schema_index, axis_index), grown in categories.items():
            (axis := schemas[schema_index].axes[axis_index]).validate(grown)
            check_format(axis.growth or not grown, "categories")

    def _validate_rows(self, schemas: Sequence[Schema]) -> None:
        for length, block in self.block_by_row_length.items():
            check_format(0 < length == block.row_length and _is_numbered(block.row_by_key.values()), "row index")
            check_format(block.total.length == length * len(block.row_by_key), "row count")
            for path, key in block.row_by_key:
                record = self.records.get(path)
                if record is None or record.schema_index is None:
                    return check_format(False, "row key")
                schema = schemas[record.schema_index]
                check_format(schema.row_length == length, "row length")
                if key or record.category_orders:
                    grown = _list_grown_categories(record, schema)
                    check_format(len(key) == len(grown) and all(map(dict.__contains__, grown, key)), "row key")


def _is_numbered(indexes: Collection[int]) -> bool:
    return list(indexes) == list(range(len(indexes)))


def _list_grown_categories(record: Record, schema: Schema) -> list[dict[Category, int]]:
    return [orders for axis, orders in zip(schema.axes, record.category_orders, strict=False) if axis.growth]


def _measure_record(path: Path, record: Record, schemas: Sequence[Schema]) -> int:
    key_size = len(path) - record.parent_length
    if record.schema_index is None:
        return key_size
    schema = schemas[record.schema_index]
    row_count = math.prod(map(len, _list_grown_categories(record, schema))) if record.category_orders else 1
    return key_size + 8 * schema.row_length * row_count
