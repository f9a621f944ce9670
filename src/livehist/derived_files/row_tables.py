"""The columns of a skim or friend. Where one chunk's values affect its schema, `table_promotion` unifies it."""

from collections.abc import Container, Iterator, Sequence
from typing import Any, NamedTuple

import awkward as ak
import numpy as np
from awkward.contents import Content

from livehist.errors import OutputError
from livehist.events.columns import ChunkColumns
from livehist.events.forms import parse_original_field
from livehist.events.index.schema import Layout, Schema
from livehist.events.lazy_record import LazyRecord

Columns = dict[str, ak.Array]

_STRING_KINDS = ("string", "bytestring", "char", "byte")


class Table(NamedTuple):
    """`counters` names the counter branch of each list column that is known to share its sizes with others.

    See `FileIndex` for `omitted_columns`, and `ColumnNotes` for `counted_names` and `is_revised`.
    """

    columns: Columns
    counters: dict[str, str]
    omitted_columns: dict[str, tuple[str, bool]]
    counted_names: tuple[str, ...] = ()
    is_revised: bool = False

    @property
    def row_count(self) -> int:
        return len(next(iter(self.columns.values())))

    def list_untyped_names(self) -> tuple[str, ...]:
        """Return the columns that have the type `unknown` at some depth, as Python lists without any item do."""
        return tuple(name for name, column in self.columns.items() if _has_unknown_type(column.layout))


def find_unused_name(name: str, taken_names: Container[str]) -> str:
    while name in taken_names:
        name += "_items"
    return name


def _has_unknown_type(layout: Content) -> bool:
    if layout.is_record or layout.is_union:
        return any(map(_has_unknown_type, layout.contents))
    return bool(layout.is_unknown) or (not layout.is_leaf and _has_unknown_type(layout.content))


def find_counters(schema: Schema, names: Sequence[str]) -> dict[str, str]:
    """Return the counter that each of `names` has in its file. In an RNTuple, that is the collection's size field."""
    branches = schema.branches if any(name in schema and schema[name].offsets for name in names) else ()
    size_fields = {branch.offsets: branch.name for branch in branches if branch.layout is Layout.PAGE_COUNTS}
    counters = {name: schema[name].counter or size_fields.get(schema[name].offsets) for name in names if name in schema}
    return {name: counter for name, counter in counters.items() if counter and counter.isidentifier()}


def _remove_parameters(layout: Content) -> Content:
    """Keep only those of strings. coffea's behaviors and documentation do not belong to a stored type."""
    if layout.parameter("__array__") in _STRING_KINDS or layout.is_unknown:
        return layout
    if layout.is_record or layout.is_union:
        return layout.copy(contents=list(map(_remove_parameters, layout.contents)), parameters=None)
    if layout.is_leaf:
        return layout.copy(parameters=None) if layout.parameters else layout
    return layout.copy(content=_remove_parameters(layout.content), parameters=None)


def _has_default_values(layout: Content, field: str, original_field: str) -> bool:
    """awkward keeps a field's description through arithmetic, so only the values show whether it was assigned."""
    values = ak.Array(layout[field])
    if not original_field:
        return not ak.count_nonzero(values, axis=None) and values.ndim == layout.purelist_depth
    return original_field in layout.fields and bool(
        ak.array_equal(values, layout[original_field], equal_nan=True, check_parameters=False)
    )


def _find_original(layout: Content, collection: str, field: str) -> str | None:
    return parse_original_field(layout[field].purelist_parameter("__doc__"), collection, field)


def _omit_computed_fields(
    layout: Content, collection: str, is_renamed: bool, omitted_columns: dict[str, tuple[str, bool]]
) -> Content:
    """Omit what the schema computes again for its own collections, and the global indexes, whose names end in G.

    Those are valid only within their chunk.
    """
    originals = {field: _find_original(layout, collection, field) for field in layout.fields}
    fields = [field for field, original in originals.items() if original is None or not field.endswith("G")]
    if not is_renamed and (stored_field := next((field for field in fields if originals[field] is None), None)):
        for field in fields.copy():
            if (original := originals[field]) is not None and _has_default_values(layout, field, original):
                fields.remove(field)
                omitted_columns[f"{collection}_{field}"] = f"{collection}_{original or stored_field}", bool(original)
    return layout[fields]


def count_items(layout: Content) -> Content:
    return ak.values_astype(ak.num(layout), np.int32, highlevel=False)


class _Flattener(NamedTuple):
    """Turns the field `pt` of `Muon` into `Muon_pt`: for NanoAOD's `collections`, or with `flattens_all` for all."""

    collections: set[str]
    flattens_all: bool
    column_names: set[str]
    free_counters: set[str]  # The source's counters that are not among `column_names`.
    omitted_columns: dict[str, tuple[str, bool]]
    counted_names: list[str]
    assigned_fields: list[str]  # Those that the schema would compute otherwise.

    def iter_branches(
        self, name: str, layout: Content, counter: str | None
    ) -> Iterator[tuple[str, Content, str | None]]:
        """Yield the name, values and counter of each branch of the column `name`."""
        collection = layout.purelist_parameter("collection_name") if layout.fields else None
        descriptions = (layout[field].purelist_parameter("__doc__") for field in layout.fields)
        if collection is None and any(description is not None for description in descriptions):
            collection = name  # A selection of fields, or `ak.zip`, drops the name but keeps coffea's descriptions.
        if collection in self.collections:
            layout = _omit_computed_fields(layout, collection, name != collection, self.omitted_columns)
            if name == collection:
                self.assigned_fields.extend(
                    field for field in layout.fields if _find_original(layout, name, field) is not None
                )
        is_weight_list = not layout.fields and layout.purelist_parameter("__doc__") is not None and layout.is_list
        if is_weight_list and f"n{name}" in self.free_counters:  # NanoEvents hide the counter of `PSWeight`, too.
            self.counted_names.append(name)
            yield (counter := f"n{name}"), count_items(layout), None
        if not layout.fields or not (self.flattens_all or (name == collection and name in self.collections)):
            yield name, layout, counter
            return
        item_type = (layout.content if layout.is_option else layout).form.type
        if counter is None and isinstance(item_type, ak.types.ListType):
            counter = find_unused_name(f"n{name}", self.column_names)
            yield counter, count_items(layout[layout.fields[0]]), None
        for field in layout.fields:
            yield from self.iter_branches(f"{name}_{field}", layout[field], counter)


def _read_fields(records: ak.Array, schema: Schema) -> tuple[dict[str, Content], dict[str, str]]:
    """Return the fields, and the counters of those that are branches of the events, with entries selected at most."""
    if not isinstance(layout := records.layout, LazyRecord):
        return {name: layout[name] for name in records.fields}, {}
    fields = layout.lazy_fields
    counters = find_counters(schema, fields.names).items()
    layouts = {
        name: fields.get_field(name) if layout.length else form.length_zero_array()
        for name, form in fields.forms.items()
    }
    return layouts, dict(item for item in counters if fields.assigned_names.isdisjoint(item))


def build_table(records: ak.Array, source: ChunkColumns, flattens_records: bool) -> Table:
    """Return the packed columns of `records`, which an analysis has computed from `source`."""
    layouts, source_counters = _read_fields(records, source.file_schema)
    collections = {name.partition("_")[0] for name in source.branch_names if "_" in name}
    table, free_counters = Table({}, {}, {}), {f"n{name}" for name in layouts}.intersection(source.branch_names)
    flattener = _Flattener(
        collections, flattens_records, set(layouts), free_counters - layouts.keys(), table.omitted_columns, [], []
    )
    for field, layout in layouts.items():
        for name, branch, counter in flattener.iter_branches(field, layout, source_counters.get(field)):
            if name in table.columns:
                raise OutputError(f"two columns would both be called {name!r}")
            table.columns[name] = ak.Array(_remove_parameters(branch.to_packed()))
            if counter is not None:
                table.counters[name] = counter
    is_read_otherwise = source.file_schema.has_revised_types or source.index.is_parquet
    has_brackets = flattens_records and any("[" in name or "]" in name for name in table.columns)
    is_revised = bool(flattener.assigned_fields) or is_read_otherwise or has_brackets
    return table._replace(counted_names=tuple(flattener.counted_names), is_revised=is_revised)


def _restore_unknown_type(layout: Content, **_: Any) -> Content | None:
    if (
        layout.is_option
        and layout.content.is_numpy
        and (content := _restore_unknown_type(layout.project())) is not None
    ):
        return ak.contents.IndexedOptionArray(ak.index.Index64(np.full(layout.length, -1)), content)
    is_placeholder = layout.is_numpy and layout.dtype == np.float64 and layout.shape == (0,)
    return ak.contents.EmptyArray() if is_placeholder else None


def restore_unknown_types(column: ak.Array) -> ak.Array:
    """Undo the storage of `unknown` as float64, where `column` has no such value."""
    return ak.transform(_restore_unknown_type, column)


def read_table(
    columns: ChunkColumns, untyped_names: Sequence[str], omitted_columns: dict[str, tuple[str, bool]]
) -> Table:
    """Return the table from which a derived file was written."""
    arrays = {name: columns.read_column(name) for name in columns.branch_names}
    for name in arrays.keys() & untyped_names:
        arrays[name] = restore_unknown_types(arrays[name])
    return Table(arrays, find_counters(columns.schema, columns.branch_names), omitted_columns)
