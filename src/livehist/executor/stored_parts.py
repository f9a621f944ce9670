"""Reads the parts of a combination as tables, and brings those of release 188a457 to the current layout."""

from collections.abc import Sequence

import awkward as ak
import numpy as np
from msgspec.structs import replace

from livehist.derived_files.row_tables import Table, count_items, read_table, restore_unknown_types
from livehist.errors import OutputError
from livehist.events.composed_columns import OpenFriend
from livehist.events.index.type_key import compute_type_key
from livehist.events.reader import EventReader
from livehist.executor.sources import MemorySource
from livehist.model.derived import OUTDATED_PART_ERROR, TYPE_DIGEST_BYTES, DerivedPart


class StoredParts:
    """`open_part` takes a position in `parts`."""

    def __init__(self, parts: Sequence[DerivedPart], open_part: OpenFriend) -> None:
        self._parts = parts
        self._open_part = open_part
        self._reader = EventReader()
        self._has_current_part = any(part.promotion_key for part in parts)
        self._counted_names = sorted({name for part in parts if part.notes for name in part.notes.counted_names})

    def read_part(self, position: int, row_count: int) -> Table:
        """Raise `OutputError` if its layout is older than that of 188a457, unless all parts are old."""
        if (table := self.read_template(position, row_count)) is None:
            raise OutputError(OUTDATED_PART_ERROR)
        return table

    def read_template(self, position: int, row_count: int = 0) -> Table | None:
        """Return None where `read_part` raises."""
        part, source = self._parts[position], self._open_part(position)
        if row_count:  # It may be at another site, so it is read whole, not column by column.
            source = MemorySource(source.read_ranges([(0, part.file.size)])[0], source.read_index())
        columns = self._reader.open_chunk(source, part.file, 0, row_count)
        if part.notes is not None:
            omitted_columns = {name: (other, is_copy) for name, other, is_copy in part.notes.omitted_columns}
            return read_table(columns, part.notes.untyped_names, omitted_columns)
        table = read_table(columns, columns.index.untyped_names, columns.index.omitted_columns)
        type_key = compute_type_key(columns.index)
        if not type_key.startswith(part.type_key[:TYPE_DIGEST_BYTES]):
            return None if self._has_current_part and not part.promotion_key else table
        if not type_key.startswith(
            part.type_key
        ):  # The index was rebuilt, so only the values show the untyped columns.
            file = replace(part.file, entry_count=columns.index.cluster_boundaries[-1])
            all_rows = self._reader.open_chunk(source, file, 0, file.entry_count)
            for name, column in table.columns.items():
                if np.dtype(np.float64) in column.layout.form.column_types():
                    table.columns[name] = restore_unknown_types(all_rows.read_column(name))[:row_count]
        return table if part.promotion_key else self._add_counters(table)

    def _add_counters(self, table: Table) -> Table:
        """The result's `counted_names` are the lists whose counters its file lacks."""
        names = tuple(name for name in self._counted_names if name in table.columns and f"n{name}" not in table.columns)
        counters = {f"n{name}": ak.Array(count_items(table.columns[name].layout)) for name in names}
        return table._replace(columns=table.columns | counters, counted_names=names)
