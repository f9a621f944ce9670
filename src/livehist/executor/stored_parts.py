"""Reads the parts of a combination as tables."""

from collections.abc import Sequence

from livehist.derived_files.row_tables import Table, read_table
from livehist.errors import OutputError
from livehist.events.composed_columns import OpenFriend
from livehist.events.reader import EventReader
from livehist.executor.sources import MemorySource
from livehist.migrations.derived_files import PartsWithoutNotes
from livehist.model.derived import OUTDATED_PART_ERROR, DerivedPart


class StoredParts:
    """`open_part` takes a position in `parts`."""

    def __init__(self, parts: Sequence[DerivedPart], open_part: OpenFriend) -> None:
        self._parts = parts
        self._open_part = open_part
        self._reader = EventReader()
        self._old_parts = PartsWithoutNotes(parts, self._reader)

    def read_part(self, position: int, row_count: int) -> Table:
        """Raise `OutputError` if its layout is too old to be converted, unless all parts are old."""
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
        return self._old_parts.read_table(part, source, columns)
