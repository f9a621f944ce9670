"""Joins the tables of a skim's parts, and gives them the columns and types that the other parts imply."""

import functools
from collections.abc import Sequence

import awkward as ak
import numpy as np
from awkward.contents import Content, RecordArray

from livehist.derived_files.row_tables import Table
from livehist.errors import OutputError


def _keep_integers(arrays: list[ak.Array]) -> list[ak.Array]:
    """numpy's common type of uint64 and a signed integer is float64."""
    dtypes = {dtype for array in arrays if not array.fields for dtype in array.layout.form.column_types()}
    kinds = {dtype.kind for dtype in dtypes if isinstance(dtype, np.dtype)}
    if np.dtype(np.uint64) in dtypes and "i" in kinds and "f" not in kinds:
        return [ak.values_astype(array, np.int64) for array in arrays]
    return arrays


def _concatenate_arrays(name: str, arrays: list[ak.Array]) -> ak.Array:
    """The result has the common type of `arrays`. Raise if that does not hold all of their values exactly."""
    result, start = ak.to_packed(ak.concatenate(_keep_integers(arrays))), 0
    for array in arrays:
        if len(array) and array.type.content != result.type.content:
            values = ak.nan_to_none(array), ak.nan_to_none(result[start : start + len(array)])
            if "union[" in str(result.type) or values[0].tolist() != values[1].tolist():
                raise OutputError(f"column {name!r} has the types {array.type.content} and {result.type.content}")
        start += len(array)
    return result


def _align_fields(template: Content, reference: Content) -> Content:
    """Give the records in `template`, which has no rows, the fields of those in `reference`, at every depth."""
    if not (template.fields and reference.fields) or template.is_union or reference.is_union:
        return template
    if not reference.is_record:
        return _align_fields(template, reference.content)
    if not template.is_record:
        return template.copy(content=_align_fields(template.content, reference))
    if (template.is_tuple or reference.is_tuple) and template.fields != reference.fields:
        return template
    contents = [
        _align_fields(template.content(name), content) if name in template.fields else content.form.length_zero_array()
        for name, content in zip(reference.fields, reference.contents, strict=True)
    ]
    return RecordArray(contents, None if template.is_tuple else reference.fields, 0)


def _concatenate_column(name: str, tables: Sequence[Table], templates: Sequence[Table]) -> ak.Array:
    """Parts may differ in a record's fields, as in their columns. An untyped list gets those of the widest template."""
    arrays, others = ([item.columns[name] for item in items if name in item.columns] for items in (tables, templates))
    if not any(array.fields for array in others):
        return _concatenate_arrays(name, arrays + others)
    reference = ak.to_packed(arrays[0][:0])
    for array in sorted(others, key=lambda array: -len(array.layout.form.columns())):
        arrays.append(ak.Array(_align_fields(ak.to_packed(array).layout, reference.layout)))
        reference = ak.concatenate([reference, arrays[-1]])
    return _concatenate_arrays(name, arrays)


def _complete_table(table: Table, template: Table) -> Table:
    """Add the columns of `template` that `table` lacks only because of its values.

    Those are a computed field that no row has changed, and the branches of a list of records without any item.
    """
    if not (absent_names := [name for name in template.columns if name not in table.columns]):
        return table
    columns, counters = dict(table.columns), dict(table.counters)
    for name in table.omitted_columns.keys() & absent_names:
        other_name, is_copy = table.omitted_columns[name]
        columns[name] = columns[other_name] if is_copy else ak.zeros_like(columns[other_name], dtype=np.float32)
    for name in table.list_untyped_names():
        if name not in template.columns and (
            branches := [item for item in absent_names if item.startswith(f"{name}_")]
        ):
            columns |= dict.fromkeys(branches, columns.pop(name))
            counters.pop(name, None)
    counters |= {name: template.counters[name] for name in template.counters.keys() & columns - table.columns.keys()}
    omitted_columns = {name: item for name, item in table.omitted_columns.items() if name not in columns}
    return Table(columns, counters, omitted_columns)


def concatenate_tables(tables: Sequence[Table], templates: Sequence[Table]) -> Table:
    """Each column gets a type that also fits the `templates` that have it.

    The order of the columns is that of the last template with the same ones, which all parts have in common.
    """
    tables = [functools.reduce(_complete_table, templates, table) for table in tables]
    templates = [functools.reduce(_complete_table, templates, template) for template in templates]
    peers = [*tables, *(item for item in templates if item.columns.keys() == tables[0].columns.keys())]
    columns = {name: _concatenate_column(name, tables, templates) for name in peers[-1].columns}
    counters = dict(set.intersection(*(set(table.counters.items()) for table in peers)))
    return Table(columns, counters, tables[0].omitted_columns)


def have_equal_schemas(first: Table, second: Table) -> bool:
    first_types, second_types = (
        [(name, str(column.type.content)) for name, column in table.columns.items()] for table in (first, second)
    )
    return (first_types, first.counters) == (second_types, second.counters)
