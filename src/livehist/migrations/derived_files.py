"""Reads the parts of skims and friends that partials before version 4 describe, which have no `notes`."""

from collections.abc import Sequence

import awkward as ak
import numpy as np
from msgspec.structs import replace

from livehist.derived_files.row_tables import Table, count_items, read_table, restore_unknown_types
from livehist.events.columns import ChunkColumns
from livehist.events.index.type_key import compute_type_key
from livehist.events.reader import EventReader
from livehist.events.sources import Source
from livehist.model.derived import TYPE_DIGEST_BYTES, DerivedPart


class PartsWithoutNotes:
    """`parts` has all parts of a combination, of any version."""

    def __init__(self, parts: Sequence[DerivedPart], reader: EventReader) -> None:
        self._reader = reader
        self._has_current_part = any(part.promotion_key for part in parts)
        self._counted_names = sorted({name for part in parts if part.notes for name in part.notes.counted_names})

    def read_table(self, part: DerivedPart, source: Source, columns: ChunkColumns) -> Table | None:
        """Return the rows `columns` of `part` in the current layout, or None if its layout cannot be converted."""
        table = read_table(columns, columns.index.untyped_names, columns.index.omitted_columns)
        type_key = compute_type_key(columns.index)
        if not type_key.startswith(part.type_key[:TYPE_DIGEST_BYTES]):
            return None if self._has_current_part and not part.promotion_key else table
        if not type_key.startswith(part.type_key):
            # The index was rebuilt, so only the values show the untyped columns.
            file = replace(part.file, entry_count=columns.index.cluster_boundaries[-1])
            all_rows = self._reader.open_chunk(source, file, 0, file.entry_count)
            for name, column in table.columns.items():
                if np.dtype(np.float64) in column.layout.form.column_types():
                    table.columns[name] = restore_unknown_types(all_rows.read_column(name))[: columns.stop]
        return table if part.promotion_key else self._add_counters(table)

    def _add_counters(self, table: Table) -> Table:
        """The result's `counted_names` are the lists whose counters its file lacks."""
        names = tuple(name for name in self._counted_names if name in table.columns and f"n{name}" not in table.columns)
        counters = {f"n{name}": ak.Array(count_items(table.columns[name].layout)) for name in names}
        return table._replace(columns=table.columns | counters, counted_names=names)
