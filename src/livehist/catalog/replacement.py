"""The rule that protects derived data: it is replaced only by a query that covers at least the same events."""

from msgspec import Struct
from pyroaring import BitMap

from livehist.errors import OutputError
from livehist.model.entries import encode_entries, list_ranges
from livehist.model.files import DerivedKind, FileRecord
from livehist.model.queries import QueryOptions


class SourceFile(Struct, frozen=True):
    """A file that a derived data set was computed from. `entries` is the serialized bitmap of those that were read."""

    name: str
    tree: str
    content_keys: list[bytes]
    entries: bytes
    entry_count: int

    @property
    def is_whole(self) -> bool:
        return len(BitMap.deserialize(self.entries)) == self.entry_count


def list_source_files(files: list[FileRecord], options: QueryOptions) -> list[SourceFile]:
    entries_by_file: dict[tuple[str, str], tuple[FileRecord, BitMap]] = {}
    for chunk in options.build_plan({"": files}).chunks:
        if (file := chunk.file).entry_count:
            _, entries = entries_by_file.setdefault((file.name, file.tree), (file, BitMap()))
            for start, stop in list_ranges(file.entries, chunk.start, chunk.stop):
                entries.add_range(start, stop)
    return [
        SourceFile(file.name, file.tree, file.list_content_keys(), encode_entries(entries), file.entry_count)
        for file, entries in entries_by_file.values()
    ]


def check_replacement(name: str, kind: DerivedKind, old_files: list[SourceFile], new_files: list[SourceFile]) -> None:
    """Raise `OutputError` unless `new_files` cover `old_files`. A file is matched by its name, or else its content."""
    by_name = {(file.name, file.tree): file for file in new_files}
    by_content = {key: file for file in new_files for key in file.content_keys}

    def is_covered(old: SourceFile) -> bool:
        new = by_name.get((old.name, old.tree)) or next(filter(None, map(by_content.get, old.content_keys)), None)
        return new is not None and (new.is_whole or BitMap.deserialize(old.entries) <= BitMap.deserialize(new.entries))

    if uncovered := [file.name for file in old_files if not is_covered(file)]:
        suggestion = "choose another output_directory" if kind == "files" else "pass replace=True, choose another name"
        raise OutputError(
            f"an output would replace the data set {name!r}, which was made from events that this query does not "
            f"cover, in {len(uncovered):,} files such as {uncovered[0]}; {suggestion}, or delete that data set"
        )
