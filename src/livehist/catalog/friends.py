"""Aligns the files of friends with those of a data set, and refuses a friend that does not fit."""

import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from livehist.catalog.file_lists import parse_dataset
from livehist.catalog.friend_pairing import ListedFiles, pair_files
from livehist.errors import InvalidRequestError
from livehist.model.derived import check_target_name
from livehist.model.files import FilePattern, FileRecord, FriendPart
from livehist.tasks import run_gil_bound


def parse_friend_patterns(friends: Mapping[str, Any], tree: str) -> list[FilePattern]:
    if not isinstance(friends, Mapping):
        raise InvalidRequestError(f"friends must be a dict of patterns by name, not {friends!r:.200}")
    return [
        replace(pattern, friend=check_target_name("each key of friends", name))
        for name, patterns in friends.items()
        for pattern in parse_dataset(name, patterns, tree).patterns
    ]


def list_with_friends(files: Sequence[FileRecord]) -> list[FileRecord]:
    return [*files, *(part.file for file in files for part in file.friends)]


def attach_files(main: ListedFiles, name: str, friend: ListedFiles) -> list[FileRecord]:
    pairs = zip(main.files, pair_files(main, name, friend), strict=True)
    return [replace(file, friends=(*file.friends, FriendPart(name, friend_file, 0))) for file, friend_file in pairs]


async def find_files_with_friends(
    patterns: Sequence[FilePattern], find_files: Callable[[list[FilePattern]], Awaitable[list[FileRecord]]]
) -> list[FileRecord]:
    patterns_by_friend = defaultdict[str, list[FilePattern]](list)
    for pattern in patterns:
        patterns_by_friend[pattern.friend].append(pattern)
    if "" not in patterns_by_friend:
        raise InvalidRequestError("a data set needs patterns other than those of its friends")
    files = await find_files(main_patterns := patterns_by_friend.pop(""))
    for name, friend_patterns in patterns_by_friend.items():
        friend = ListedFiles(friend_patterns, await find_files(friend_patterns))
        files = await run_gil_bound(attach_files, ListedFiles(main_patterns, files), name, friend)
    return files


class ComputedFriend:
    """The files that `Friend` outputs with `name` have written. `versions` has those of each query, newest first."""

    def __init__(self, name: str, versions: Sequence[Sequence[FileRecord]]) -> None:
        self._name = name
        self._versions: list[dict[bytes, dict[int, FileRecord]]] = []  # By content key and first entry.
        self._schema_files = [files[0] for files in versions if files][:1]
        for files in versions:
            self._versions.append(defaultdict(dict))
            for file in files:
                assert file.alignment is not None
                self._versions[-1][file.alignment[0]].setdefault(file.alignment[1], file)

    def attach_parts(self, file: FileRecord, entry_count: int) -> FileRecord:
        """Return `file` with the parts for its first `entry_count` entries, all from one version."""
        if any(part.name == self._name for part in file.friends):
            raise InvalidRequestError(f"{file.name} was registered with another friend called {self._name!r}")
        if not file.entry_count:  # It reads no row of the part, only its branches.
            parts = [FriendPart(self._name, item, 0) for item in self._schema_files]
            return replace(file, friends=(*file.friends, *parts))
        for version, content_key in itertools.product(self._versions, file.list_content_keys()):
            parts, stop, file_by_start = [], 0, version.get(content_key, {})
            while stop < entry_count and stop in file_by_start and file_by_start[stop].entry_count:
                parts.append(FriendPart(self._name, file_by_start[stop], stop))
                stop = parts[-1].stop
            if stop >= entry_count:
                return replace(file, friends=(*file.friends, *parts))
        raise InvalidRequestError(
            f"friend {self._name!r} does not cover the entries [0, {entry_count}) of {file.name}: that file was added "
            "or changed since, or the friend's query had max_events or fraction; compute the friend again"
        )
