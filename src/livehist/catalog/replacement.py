"""The rule that protects derived data: it is replaced only by a query that covers at least the same events."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct
from pyroaring import BitMap

from livehist.errors import OutputError
from livehist.model.entries import encode_entries, list_ranges
from livehist.model.files import DerivedKind, FileRecord, get_fingerprint
from livehist.model.queries import QueryOptions


class SourceFile(Struct, frozen=True):
    """A file that a derived data set was computed from. `entries` is the serialized bitmap of those that were read."""

    name: str
    tree: str
    content_keys: list[bytes]
    entries: bytes
    entry_count: int


class SkimSource(Struct, frozen=True):
    """The `files` that were read of a version of the skim `name`. See `Lineage`; unknown `roots` are None."""

    name: str
    files: list[SourceFile]
    roots: list[SourceFile] | None
    is_whole: bool


class Sources(NamedTuple):
    """What a derived data set was computed from: `files` that no query wrote, and `skims`."""

    files: list[SourceFile]
    skims: list[SkimSource]


def count_entries(files: Iterable[SourceFile]) -> int:
    return sum(len(BitMap.deserialize(file.entries)) for file in files)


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


def _list_uncovered_files(old_files: list[SourceFile], new_files: list[SourceFile], kind: DerivedKind) -> list[str]:
    """A file is matched by its content or, if only its stamp is known, by its name and fingerprint.

    A file with the same name and other content has other events. Only a friend is useless for those.
    """

    def list_keys(file: SourceFile) -> list[object]:
        fingerprint = b"" if kind == "friend" else get_fingerprint(file.content_keys[0])
        return [*file.content_keys, (file.name, file.tree, fingerprint)]

    entries_by_key, whole_keys = defaultdict[object, BitMap](BitMap), set[object]()
    for file in new_files:
        entries = BitMap.deserialize(file.entries)
        if kind == "friend" and len(entries) == file.entry_count:
            whole_keys.update(list_keys(file))
        for key in list_keys(file):
            entries_by_key[key] |= entries
    return [
        file.name
        for file in old_files
        if whole_keys.isdisjoint(list_keys(file))
        if not any(BitMap.deserialize(file.entries) <= entries_by_key.get(key, BitMap()) for key in list_keys(file))
    ]


def check_replacement(name: str, kind: DerivedKind, old: Sources, new: Sources) -> None:
    """Raise `OutputError` unless `new` provably covers the events of `old`.

    A skim's files change with each version. So another version covers them if it is read whole, and its roots cover
    those of the first.
    """
    new_files = new.files + [file for skim in new.skims for file in skim.files]
    uncovered = _list_uncovered_files(old.files, new_files, kind)
    for skim in old.skims:
        if (names := _list_uncovered_files(skim.files, new_files, kind)) and skim.roots is not None:
            versions = (item for item in new.skims if item.name == skim.name and item.is_whole)
            if roots := [file for version in versions for file in version.roots or ()]:
                names = _list_uncovered_files(skim.roots, roots, "snapshot")
        uncovered += names
    if uncovered:
        suggestion = "choose another output_directory" if kind == "files" else "pass replace=True, choose another name"
        raise OutputError(
            f"an output would replace the data set {name!r}, which was made from events that this query does not "
            f"cover, in {len(uncovered):,} files such as {uncovered[0]}; {suggestion}, or delete that data set"
        )
