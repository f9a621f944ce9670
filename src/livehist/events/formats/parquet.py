"""Parquet tables, read by pyarrow. Row groups are the clusters."""

import bisect
import itertools

import awkward as ak
import pyarrow
import pyarrow.parquet

from livehist.events.formats.interface import SourceFile
from livehist.events.index import IndexBuilder
from livehist.events.schema import Branch


def _convert_column(table: pyarrow.Table, name: str) -> ak.Array:
    """A nullable column always gets a mask, so that its form does not depend on the entry range."""
    return ak.from_arrow(table.select([name]).replace_schema_metadata().combine_chunks(), generate_bitmasks=True)[name]


class ParquetTable:
    def __init__(self, file: SourceFile) -> None:
        self._file = pyarrow.parquet.ParquetFile(file, pre_buffer=False, page_checksum_verification=True)
        metadata = self._file.metadata
        row_counts = (metadata.row_group(index).num_rows for index in range(metadata.num_row_groups))
        self._boundaries = list(itertools.accumulate(row_counts, initial=0))

    def fill_index(self, builder: IndexBuilder) -> None:
        table = self._file.schema_arrow.empty_table()
        for name in table.column_names:
            builder.branches.append(Branch(name, name, _convert_column(table, name).layout.form.to_json()))
        builder.cluster_boundaries = self._boundaries

    def read_branch(self, path: str, start: int, stop: int) -> ak.Array:
        first_group = bisect.bisect_right(self._boundaries, start) - 1
        groups = range(first_group, bisect.bisect_left(self._boundaries, stop))
        table = self._file.read_row_groups(groups, columns=[path], use_threads=False)
        first_row = self._boundaries[first_group]
        return _convert_column(table, path)[start - first_row : stop - first_row]
