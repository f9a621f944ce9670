"""The columns of a skim or friend. Their names, types and counters never depend on one chunk's values."""

from collections.abc import Container, Iterator, Sequence
from typing import Any, NamedTuple

import awkward as ak
import numpy as np
from awkward.contents import Content

from livehist.errors import OutputError
from livehist.events.columns import ChunkColumns
from livehist.events.forms import describe_computed_field
from livehist.events.index.schema import Layout, Schema
from livehist.events.lazy_record import LazyRecord

Columns = dict[str, ak.Array]

_STRING_KINDS = ("string", "bytestring", "char", "byte")


class Table(NamedTuple):
    """`counters` names the counter branch of each list column that is known to share its sizes with others."""

    columns: Columns
    counters: dict[str, str]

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


def _find_counters(schema: Schema, names: Sequence[str]) -> dict[str, str]:
    """Return the counter that each of `names` has in its file. In an RNTuple, that is the collection's size field."""
    size_fields = {branch.offsets: branch.name for branch in schema.branches if branch.layout is Layout.PAGE_COUNTS}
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


def _omit_computed_fields(layout: Content, collection: str, suffix: str) -> Content:
    def is_computed(field: str) -> bool:
        return bool(layout[field].purelist_parameter("__doc__") == describe_computed_field(collection, field))

    return layout[[field for field in layout.fields if not (field.endswith(suffix) and is_computed(field))]]


class _Flattener(NamedTuple):
    """Turns the field `pt` of `Muon` into `Muon_pt`: for NanoAOD's `collections`, or with `flattens_all` for all."""

    collections: set[str]
    flattens_all: bool
    column_names: set[str]

    def iter_branches(
        self, name: str, layout: Content, counter: str | None
    ) -> Iterator[tuple[str, Content, str | None]]:
        """Yield the name, values and counter of each branch of the column `name`."""
        collection = layout.purelist_parameter("collection_name") if layout.fields else None
        descriptions = (layout[field].purelist_parameter("__doc__") for field in layout.fields)
        if collection is None and any(description is not None for description in descriptions):
            collection = name  # A selection of fields, or `ak.zip`, drops the name but keeps coffea's descriptions.
        if collection in self.collections:
            # The schema computes the fields of its own collections again. Global indexes, whose names end in G, are
            # valid only within their chunk.
            layout = _omit_computed_fields(layout, collection, "" if name == collection else "G")
        if not layout.fields or not (self.flattens_all or (name == collection and name in self.collections)):
            yield name, layout, counter
            return
        item_type = (layout.content if layout.is_option else layout).form.type
        if counter is None and isinstance(item_type, ak.types.ListType):
            counter = find_unused_name(f"n{name}", self.column_names)
            yield counter, ak.values_astype(ak.num(layout[layout.fields[0]]), np.int32, highlevel=False), None
        for field in layout.fields:
            yield from self.iter_branches(f"{name}_{field}", layout[field], counter)


def _read_fields(records: ak.Array, schema: Schema) -> tuple[dict[str, Content], dict[str, str]]:
    """Return the fields, and the counters of those that are branches of the events, with entries selected at most."""
    if not isinstance(layout := records.layout, LazyRecord):
        return {name: layout[name] for name in records.fields}, {}
    fields = layout.lazy_fields
    counters = _find_counters(schema, fields.names).items()
    layouts = {
        name: fields.get_field(name) if layout.length else form.length_zero_array()
        for name, form in fields.forms.items()
    }
    return layouts, dict(item for item in counters if fields.assigned_names.isdisjoint(item))


def build_table(records: ak.Array, source: ChunkColumns, flattens_records: bool) -> Table:
    """Return the packed columns of `records`, which an analysis has computed from `source`."""
    layouts, source_counters = _read_fields(records, source.file_schema)
    collections = {name.partition("_")[0] for name in source.branch_names if "_" in name}
    table, flattener = Table({}, {}), _Flattener(collections, flattens_records, set(layouts))
    for field, layout in layouts.items():
        for name, branch, counter in flattener.iter_branches(field, layout, source_counters.get(field)):
            if name in table.columns:
                raise OutputError(f"two columns would both be called {name!r}")
            table.columns[name] = ak.Array(_remove_parameters(branch.to_packed()))
            if counter is not None:
                table.counters[name] = counter
    return table


def _restore_unknown_type(layout: Content, **_: Any) -> Content | None:
    if (
        layout.is_option
        and layout.content.is_numpy
        and (content := _restore_unknown_type(layout.project())) is not None
    ):
        return ak.contents.IndexedOptionArray(ak.index.Index64(np.full(layout.length, -1)), content)
    is_placeholder = layout.is_numpy and layout.dtype == np.float64 and layout.shape == (0,)
    return ak.contents.EmptyArray() if is_placeholder else None


def read_table(columns: ChunkColumns) -> Table:
    """Return the table from which a derived file was written."""
    arrays = {name: columns.read_column(name) for name in columns.branch_names}
    for name in arrays.keys() & columns.index.untyped_names:
        arrays[name] = ak.transform(_restore_unknown_type, arrays[name])
    return Table(arrays, _find_counters(columns.schema, columns.branch_names))


def _concatenate_arrays(name: str, arrays: list[ak.Array]) -> ak.Array:
    """The result has the common type of `arrays`. Raise if that does not hold all of their values exactly."""
    result, start = ak.to_packed(ak.concatenate(arrays)), 0
    for array in arrays:
        if len(array) and array.type.content != result.type.content:
            values = ak.nan_to_none(array), ak.nan_to_none(result[start : start + len(array)])
            if "union[" in str(result.type) or values[0].tolist() != values[1].tolist():
                raise OutputError(f"column {name!r} has the types {array.type.content} and {result.type.content}")
        start += len(array)
    return result


def concatenate_tables(tables: Sequence[Table]) -> Table:
    """The order of the columns is that of the last table, which is the same template for all parts that need one."""
    return Table(
        {name: _concatenate_arrays(name, [table.columns[name] for table in tables]) for name in tables[-1].columns},
        dict(set.intersection(*(set(table.counters.items()) for table in tables))),
    )
