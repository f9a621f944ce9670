"""Parquet tables, read by pyarrow. Row groups are the clusters."""

import bisect
import functools
import itertools
import mmap
import re

import awkward as ak
import numpy as np
import pyarrow
import pyarrow.parquet

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange
from livehist.events.formats.interface import CopyEntries, SourceFile, UnsupportedTypeError, translate_type_errors
from livehist.events.forms import UNKNOWN_FORM
from livehist.events.index.file_index import IndexBuilder
from livehist.events.index.schema import Branch, Stream

_WIDEST_INTEGER_DECIMAL = pyarrow.decimal256(76)
_FATAL_METADATA_ERROR = re.compile("histogram size mismatch|Unencoded byte array|Cannot decrypt ColumnMetadata")
_MAGIC_SIZE = 4
_TAIL_SIZE = 8  # The size of the footer, and the magic number.


def _convert_decimals(array: pyarrow.Array) -> pyarrow.Array:
    if array.type.scale > 0:
        return array.cast(pyarrow.large_string()).cast(pyarrow.float64())  # A direct cast is not correctly rounded.
    try:
        return array.cast(_WIDEST_INTEGER_DECIMAL).cast(pyarrow.int64())
    except pyarrow.ArrowInvalid:
        raise UnsupportedTypeError(f"{array.type} with values that exceed int64") from None


def _simplify_array(array: pyarrow.Array) -> pyarrow.Array:
    """Replace the types that awkward lacks, at any depth. A map becomes a list of records with `key` and `value`."""
    kind, types = array.type, pyarrow.types
    if isinstance(kind, pyarrow.BaseExtensionType):
        return array if kind.extension_name == "awkward" else _simplify_array(array.storage)
    if types.is_dictionary(kind):
        return _simplify_array(array.dictionary_decode())
    if types.is_decimal(kind):
        return _convert_decimals(array)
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
    offsets = np.append(0, np.cumsum(array.value_lengths().fill_null(0))) if is_view else np.from_dlpack(array.offsets)
    # pyarrow's conversions from and to numpy import pandas, which costs each executor 0.5 s.
    offsets = pyarrow.Array.from_buffers(pyarrow.int64(), len(offsets), [None, pyarrow.py_buffer(offsets.astype("i8"))])
    return pyarrow.LargeListArray.from_arrays(offsets, values, pyarrow.large_list(field), mask=mask)


def _convert_column(table: pyarrow.Table, name: str) -> ak.Array:
    """A nullable column always gets a mask, so that its form does not depend on the entry range."""
    index = table.column_names.index(name)
    array = _simplify_array(table.column(index).combine_chunks())
    schema = pyarrow.schema([table.field(index).with_type(array.type)])
    return ak.from_arrow(pyarrow.table([array], schema=schema), generate_bitmasks=True)[name]


def _copy_numbers(array: pyarrow.Array, field: pyarrow.Field) -> ak.contents.Content | None:
    """Convert numbers or lists of numbers without nulls, in a fraction of the time of `ak.from_arrow`."""
    kind, types = array.type, pyarrow.types
    if array.null_count:
        return None
    if types.is_integer(kind) or types.is_floating(kind):
        layout = ak.contents.NumpyArray(np.from_dlpack(array).copy())
    elif types.is_list(kind) or types.is_large_list(kind):
        offsets = np.from_dlpack(array.offsets).astype(np.int64)
        values = array.values[offsets[0] : offsets[-1]]  # `flatten` would import `pyarrow.compute`, which takes 70 ms.
        if (content := _copy_numbers(values, kind.value_field)) is None:
            return None
        layout = ak.contents.ListOffsetArray(ak.index.Index64(offsets - offsets[0] if offsets[0] else offsets), content)
    else:
        return None
    if not field.nullable:
        return layout
    return ak.contents.ByteMaskedArray(ak.index.Index8(np.ones(len(array), np.int8)), layout, valid_when=True)


def _copy_rows(table: pyarrow.Table, name: str, start: int, stop: int) -> ak.contents.Content:
    column = table.column(index := table.column_names.index(name))[start:stop]
    array = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    if (layout := _copy_numbers(array, table.field(index))) is not None:
        return layout
    # `_convert_column` copies the rows. awkward's slice then replaces a mask of bits by one of bytes.
    return ak.to_packed(_convert_column(table[start:stop], name)[: stop - start], highlevel=False)


def _locate_footer(file: SourceFile) -> ByteRange:
    file.seek(max(file.size - _TAIL_SIZE, 0))
    size = int.from_bytes(file.read(_TAIL_SIZE)[:-_MAGIC_SIZE], "little") + _TAIL_SIZE
    if size > file.size:
        raise ValueError(f"its footer of {size} bytes exceeds its size of {file.size}")
    return file.size - size, size


def _locate_column_chunk(chunk: pyarrow.parquet.ColumnChunkMetaData) -> ByteRange:
    """Return the range that pyarrow reads. Some writers store a dictionary offset of 0 for no dictionary."""
    offset = chunk.data_page_offset
    return min(offset, chunk.dictionary_page_offset or offset), chunk.total_compressed_size


def _check_column_metadata(metadata: pyarrow.parquet.FileMetaData, file_size: int) -> None:
    """Raise the errors with which pyarrow's `RowGroupMetaData.column` would abort the process.

    Planning a read makes the same checks, but raises. The read itself is of zeros, so it fails at its first page.
    """
    zeros = pyarrow.BufferReader(mmap.mmap(-1, file_size, mmap.MAP_PRIVATE, mmap.PROT_READ))
    try:
        next(
            pyarrow.parquet.ParquetFile(zeros, metadata=metadata, pre_buffer=True).iter_batches(1, use_threads=False),
            None,
        )
    except (OSError, pyarrow.ArrowException) as error:
        if _FATAL_METADATA_ERROR.search(str(error)):
            raise


class ParquetTable:
    def __init__(self, file: SourceFile) -> None:
        footer_range = _locate_footer(file)
        self._metadata_ranges = [(0, _MAGIC_SIZE), footer_range, (file.size - _TAIL_SIZE, _TAIL_SIZE)]
        metadata = pyarrow.parquet.read_metadata(pyarrow.BufferReader(file.read_ranges([footer_range])[0]))
        self._source = file
        self._file = pyarrow.parquet.ParquetFile(
            file, metadata=metadata, pre_buffer=False, page_checksum_verification=True
        )
        row_counts = (metadata.row_group(index).num_rows for index in range(metadata.num_row_groups))
        self._boundaries = list(itertools.accumulate(row_counts, initial=0))

    def _add_streams(self, builder: IndexBuilder) -> dict[str, list[Stream]]:
        """Add a stream per leaf column, and return them by the name of their top-level field."""
        groups = [
            (self._file.metadata.row_group(index), stop)
            for index, (start, stop) in enumerate(itertools.pairwise(self._boundaries))
            if start < stop
        ]
        streams_by_name: dict[str, list[Stream]] = {}
        for column, (name, *_) in enumerate(self._file.reader.column_paths):
            rows = ((*_locate_column_chunk(group.column(column)), stop) for group, stop in groups)
            streams_by_name.setdefault(name, []).append(Stream(builder.add_stream(rows), "uint8"))
        return streams_by_name

    def fill_index(self, builder: IndexBuilder) -> None:
        _check_column_metadata(metadata := self._file.metadata, self._source.size)
        groups = map(metadata.row_group, range(metadata.num_row_groups))
        if path := next((group.column(0).file_path for group in groups if group.num_columns), None):
            raise ReadError(
                f"{self._source.name} is a summary of other files, such as {path}; name only the files with rows"
            )
        rows = ((*byte_range, stop) for stop, byte_range in enumerate(self._metadata_ranges, start=1))
        builder.metadata_stream = Stream(builder.add_stream(rows), "uint8")
        streams_by_name = self._add_streams(builder)
        field_by_name: dict[str, pyarrow.Field] = {}
        for field in self._file.schema_arrow:
            field_by_name.setdefault(field.name, field)
        for name, field in field_by_name.items():
            try:
                with translate_type_errors("awkward"):
                    table = pyarrow.table([pyarrow.nulls(0, field.type)], schema=pyarrow.schema([field]))
                    form = _convert_column(table, name).layout.form.to_json()
                title = (field.metadata or {}).get(b"title", name.encode()).decode(errors="replace")
                streams = tuple(streams_by_name.get(name, ()))
                builder.branches.append(Branch(name, name, form, library_streams=streams, title=title))
            except UnsupportedTypeError as error:
                refusal = f"has the unsupported type {field.type}: {error}"
                builder.branches.append(Branch(name, name, UNKNOWN_FORM, refusal=refusal))
        builder.cluster_boundaries, builder.title = self._boundaries, "parquetfile"  # As in coffea.

    def read_clusters(self, path: str, start: int, stop: int) -> CopyEntries:
        first_group = bisect.bisect_right(self._boundaries, start) - 1
        groups = range(first_group, bisect.bisect_left(self._boundaries, stop))
        table = self._file.read_row_groups(groups, columns=[path], use_threads=False)
        return functools.partial(_copy_rows, table, path)
