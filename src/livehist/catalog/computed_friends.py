"""Chooses among the stored versions of a `Friend`, and aligns its files with those of a query."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from livehist.errors import InvalidRequestError
from livehist.model.files import FileRecord, FriendPart

# What a cluster and `run_local` call files that are given without a name. Equal names then imply nothing.
_UNNAMED_DATASETS = ("files", "local")


class FriendVersion:
    """The data set `name`, with the `files` that one query has computed on the data set `source`.

    `query_id` is empty if that query is unknown.
    """

    def __init__(self, name: str, source: str, files: Sequence[FileRecord], query_id: str = "") -> None:
        self.query_id = query_id
        self.name = name
        self.source = source
        self.first_file = next(iter(files), None)
        self.row_count = sum(file.entry_count for file in files)
        self._files = defaultdict[bytes, dict[int, FileRecord]](dict)  # By content key and first entry.
        for file in files:
            assert file.alignment is not None
            self._files[file.alignment[0]].setdefault(file.alignment[1], file)

    def find_parts(self, friend_name: str, file: FileRecord, entry_count: int) -> list[FriendPart] | None:
        """Return the parts for the first `entry_count` entries of `file`, or None if some are missing."""
        for content_key in file.list_content_keys():
            parts, stop, file_by_start = [], 0, self._files.get(content_key, {})
            while stop < entry_count and stop in file_by_start and file_by_start[stop].entry_count:
                parts.append(FriendPart(friend_name, file_by_start[stop], stop))
                stop = parts[-1].stop
            if stop >= entry_count:
                return parts
        return None


class ComputedFriend(NamedTuple):
    """What `Friend` outputs with `name` have written. The newest of `versions` is first."""

    name: str
    versions: list[FriendVersion]
    aliases_by_dataset: Mapping[str, set[str]] = {}  # The names of the query's data sets for the friend's owner.

    def attach_parts(self, dataset: str, files: list[FileRecord], stop_by_name: Mapping[str, int]) -> list[FileRecord]:
        """Return the `files` of `dataset`, each with the parts for the entries before its item of `stop_by_name`."""
        versions = self._select_versions(dataset, files, stop_by_name)
        # The call on no events, for a data set of which no entry is read, gets the first file. See `empty_inputs`.
        return [
            self._attach_to_file(file, stop_by_name.get(file.name, 0), versions, not (index or stop_by_name))
            for index, file in enumerate(files)
        ]

    def _select_versions(
        self, dataset: str, files: list[FileRecord], stop_by_name: Mapping[str, int]
    ) -> list[FriendVersion]:
        """Select the version of `dataset`, or else those of the newest query that covers all `files`."""

        def count_versions(file: FileRecord, versions: list[FriendVersion]) -> int:
            """A file of which no entry is read fits every version."""
            if not (stop := stop_by_name.get(file.name, 0)):
                return 1
            return sum(version.find_parts(self.name, file, stop) is not None for version in versions)

        def covers_files(version: FriendVersion) -> bool:
            return all(
                version.find_parts(self.name, file, stop_by_name.get(file.name, 0)) is not None for file in files
            )

        for index, own in enumerate(self.versions):
            is_alias = own.source in self.aliases_by_dataset.get(dataset, {dataset})
            if is_alias and dataset not in _UNNAMED_DATASETS and (own.source == dataset or covers_files(own)):
                for newer in self.versions[:index] if any(stop_by_name.values()) else ():
                    if newer.row_count > own.row_count and covers_files(newer):
                        raise InvalidRequestError(
                            f"friend {self.name!r} of data set {dataset!r} may be outdated: it was computed again on "
                            f"{newer.source!r}, which includes the same files; compute it on {dataset!r} too, or "
                            f"delete the data set {own.name!r} to read the newer values"
                        )
                return [own]
        for query_id in dict.fromkeys(version.query_id for version in self.versions):
            versions = [version for version in self.versions if version.query_id == query_id]
            if whole_version := next(filter(covers_files, versions), None):
                return [whole_version]
            if (counts := {count_versions(file, versions) for file in files}) == {1}:
                return versions
            if 0 not in counts:
                break
        if all(count_versions(file, self.versions) for file in files):
            raise InvalidRequestError(
                f"no single version of friend {self.name!r} covers data set {dataset!r}, and its versions may have "
                f"different values; compute it on {dataset!r}"
            )
        return self.versions  # The caller reports the file that none of them covers.

    def _attach_to_file(
        self, file: FileRecord, entry_count: int, versions: list[FriendVersion], is_called_without_events: bool
    ) -> FileRecord:
        if any(part.name == self.name for part in file.friends):
            raise InvalidRequestError(f"{file.name} was registered with another friend called {self.name!r}")
        for version in versions:
            if (is_called_without_events or not file.entry_count) and version.first_file:  # Only its branches are read.
                return replace(file, friends=(*file.friends, FriendPart(self.name, version.first_file, 0)))
            if (parts := version.find_parts(self.name, file, entry_count)) is not None:
                return replace(file, friends=(*file.friends, *parts))
        raise InvalidRequestError(
            f"friend {self.name!r} does not cover the entries [0, {entry_count}) of {file.name}: that file was added "
            "or changed since, or the friend's query had max_events or fraction; compute the friend again"
        )
