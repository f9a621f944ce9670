"""Aligns the files of friends with those of a data set, and refuses a friend that does not fit."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from livehist.catalog.file_lists import DatasetSpec, parse_dataset
from livehist.catalog.friend_pairing import ListedFiles, pair_files
from livehist.errors import InvalidRequestError
from livehist.model.derived import check_target_name
from livehist.model.files import FilePattern, FileRecord, FriendPart
from livehist.tasks import run_gil_bound


def add_friend_patterns(main: DatasetSpec, friends: Mapping[str, Any], tree: str) -> DatasetSpec:
    if not isinstance(friends, Mapping):
        raise InvalidRequestError(f"friends must be a dict of patterns by name, not {friends!r:.200}")
    patterns, file_lists = list(main.patterns), list(main.file_lists)
    for name, source in friends.items():
        friend = parse_dataset(check_target_name("each key of friends", name), source, tree)
        patterns += (replace(pattern, friend=name) for pattern in friend.patterns)
        file_lists += friend.file_lists
    return DatasetSpec(patterns, main.metadata, file_lists)


def list_with_friends(files: Sequence[FileRecord]) -> list[FileRecord]:
    return [*files, *(part.file for file in files for part in file.friends)]


def attach_files(main: ListedFiles, name: str, friend: ListedFiles) -> list[FileRecord]:
    pairs = zip(main.files, pair_files(main, name, friend), strict=True)
    return [replace(file, friends=(*file.friends, FriendPart(name, friend_file, 0))) for file, friend_file in pairs]


async def find_files_with_friends(
    patterns: Sequence[FilePattern], find_files: Callable[[list[FilePattern]], Awaitable[ListedFiles]]
) -> list[FileRecord]:
    patterns_by_friend = defaultdict[str, list[FilePattern]](list)
    for pattern in patterns:
        patterns_by_friend[pattern.friend].append(pattern)
    if "" not in patterns_by_friend:
        raise InvalidRequestError("a data set needs patterns other than those of its friends")
    main = await find_files(patterns_by_friend.pop(""))
    for name, friend_patterns in patterns_by_friend.items():
        main = main._replace(files=await run_gil_bound(attach_files, main, name, await find_files(friend_patterns)))
    return list(main.files)
