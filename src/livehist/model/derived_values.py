"""What a view has in the place of a `Snapshot`, a `Friend` or an `EntryList`."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from pyroaring import BitMap

from livehist.model.entries import MAX_ENTRY_COUNT, FileSelection, SharedFiles, encode_entries, list_ranges
from livehist.model.view import EventRange, iter_event_ranges


class StoredRows(dict[str, int]):
    """The number of saved rows, by the name of the data set or friend."""

    @property
    def row_count(self) -> int:
        return sum(self.values())


class SelectedEntries:
    """The union of `selections`. Its length is the number of events, and iteration yields them as `EventRange`s."""

    # Of the query that has selected the entries, with an empty file name for each of its data sets without chunks.
    shared_files: SharedFiles = frozenset()

    def __init__(self, selections: Iterable[tuple[str, str, bytes, bytes]]) -> None:
        entries_by_file = defaultdict[tuple[str, str, bytes], BitMap](BitMap)
        for dataset, file, content_key, entries in selections:
            entries_by_file[dataset, file, content_key] |= BitMap.deserialize(entries)
        self.selections = [FileSelection(*key, encode_entries(entries)) for key, entries in entries_by_file.items()]
        self._event_count = sum(map(len, entries_by_file.values()))

    def __len__(self) -> int:
        return self._event_count

    def __iter__(self) -> Iterator[EventRange]:
        ranges = (
            (dataset, file, start, stop)
            for dataset, file, _, entries in self.selections
            for start, stop in list_ranges(entries, 0, MAX_ENTRY_COUNT)
        )
        return iter_event_ranges(ranges, self.shared_files)

    def __eq__(self, other: object) -> bool:
        """Files are compared by their content, since `run_local` may give them other names."""
        return isinstance(other, SelectedEntries) and self._list_contents() == other._list_contents()

    def __repr__(self) -> str:
        return f"<SelectedEntries: {len(self):,} events of {len(self.selections):,} files>"

    def _list_contents(self) -> list[tuple[bytes, BitMap]]:
        return [(item.content_key, BitMap.deserialize(item.entries)) for item in self.selections]


def assign_shared_files(outputs: Any, shared_files: SharedFiles) -> None:
    """Set `shared_files` of each `SelectedEntries` in the nested dicts of `outputs`."""
    if isinstance(outputs, SelectedEntries):
        outputs.shared_files = shared_files
    elif isinstance(outputs, dict):
        for value in outputs.values():
            assign_shared_files(value, shared_files)
