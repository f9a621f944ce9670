"""Parquet tables, read by pyarrow. Row groups are the clusters."""

import bisect
import itertools

import awkward as ak
import numpy as np
import pyarrow
import pyarrow.parquet

from livehist.events.formats.interface import SourceFile, UnsupportedTypeError, translate_type_errors
from livehist.events.forms import UNKNOWN_FORM
from livehist.events.index import IndexBuilder
from livehist.events.schema import Branch

_MAX_INT64_DIGITS = 18


def _simplify_array(array: pyarrow.Array) -> pyarrow.Array:
    """Replace the types that awkward lacks, at any depth. A map becomes a list of records with `key` and `value`."""
    kind, types = array.type, pyarrow.types
    if isinstance(kind, pyarrow.BaseExtensionType):
        return array if kind.extension_name == "awkward" else _simplify_array(array.storage)
    if types.is_dictionary(kind):
        return _simplify_array(array.dictionary_decode())
    if types.is_decimal(kind):
        if kind.scale <= 0 and kind.precision - kind.scale <= _MAX_INT64_DIGITS:
            return array.cast(pyarrow.decimal128(_MAX_INT64_DIGITS)).cast(pyarrow.int64())
        return array.cast(pyarrow.large_string()).cast(pyarrow.float64())  # A direct cast is not correctly rounded.
    if types.is_string_view(kind) or types.is_binary_view(kind):
        return array.cast(pyarrow.large_string() if types.is_string_view(kind) else pyarrow.large_binary())
    if types.is_time(kind):
        return array.view(f"int{kind.bit_width}").cast(pyarrow.int64()).view(pyarrow.duration(kind.unit))
    if not types.is_nested(kind):
        return array
    mask = array.is_null() if array.null_count else None
    if types.is_struct(kind):
        children = [_simplify_array(array.field(index)) for index in range(kind.num_fields)]
        fields = [field.with_type(child.type) for field, child in zip(kind, children, strict=True)]
        return pyarrow.StructArray.from_arrays(children, fields=fields, mask=mask)
    is_view = types.is_list_view(kind) or types.is_large_list_view(kind)
    values = _simplify_array(array.flatten() if is_view else array.values)
    field = kind.field(0).with_type(values.type)
    if types.is_fixed_size_list(kind):
        return pyarrow.FixedSizeListArray.from_arrays(values, type=pyarrow.list_(field, kind.list_size), mask=mask)
    offsets = np.append(0, np.cumsum(array.value_lengths().fill_null(0))) if is_view else array.offsets.to_numpy()
    return pyarrow.LargeListArray.from_arrays(offsets, values, pyarrow.large_list(field), mask=mask)


def _convert_column(table: pyarrow.Table, name: str) -> ak.Array:
    """A nullable column always gets a mask, so that its form does not depend on the entry range."""
    index = table.column_names.index(name)
    array = _simplify_array(table.column(index).combine_chunks())
    schema = pyarrow.schema([table.field(index).with_type(array.type)])
    return ak.from_arrow(pyarrow.table([array], schema=schema), generate_bitmasks=True)[name]


class ParquetTable:
    def __init__(self, file: SourceFile) -> None:
        self._file = pyarrow.parquet.ParquetFile(file, pre_buffer=False, page_checksum_verification=True)
        metadata = self._file.metadata
        row_counts = (metadata.row_group(index).num_rows for index in range(metadata.num_row_groups))
        self._boundaries = list(itertools.accumulate(row_counts, initial=0))

    def fill_index(self, builder: IndexBuilder) -> None:
        field_by_name: dict[str, pyarrow.Field] = {}
        for field in self._file.schema_arrow:
            field_by_name.setdefault(field.name, field)
        for name, field in field_by_name.items():
            try:
                with translate_type_errors("awkward"):
                    table = pyarrow.table([pyarrow.nulls(0, field.type)], schema=pyarrow.schema([field]))
                    builder.branches.append(Branch(name, name, _convert_column(table, name).layout.form.to_json()))
            except UnsupportedTypeError as error:
                refusal = f"has the unsupported type {field.type}: {error}"
                builder.branches.append(Branch(name, name, UNKNOWN_FORM, refusal=refusal))
        builder.cluster_boundaries = self._boundaries

    def read_branch(self, path: str, start: int, stop: int) -> ak.Array:
        first_group = bisect.bisect_right(self._boundaries, start) - 1
        groups = range(first_group, bisect.bisect_left(self._boundaries, stop))
        table = self._file.read_row_groups(groups, columns=[path], use_threads=False)
        first_row = self._boundaries[first_group]
        return _convert_column(table, path)[start - first_row : stop - first_row]
