"""The derived data of `run_local`: one directory per data set, with its files and a manifest."""

import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from livehist.catalog.derived import build_dataset_name
from livehist.catalog.file_lists import parse_dataset
from livehist.catalog.friend_pairing import ListedFiles
from livehist.catalog.friends import ComputedFriend, attach_files
from livehist.catalog.selections import FilesByDataset
from livehist.errors import InvalidRequestError, NotFoundError
from livehist.local.files import Patterns, describe_datasets
from livehist.model.derived import Target, assign_paths
from livehist.model.files import FileRecord, Manifest, StorageRoot

DEFAULT_DERIVED_DIRECTORY = "livehist-derived"
_MANIFEST_NAME = ".livehist-manifest.json"


def locate_dataset(derived_directory: Path, name: str) -> Path:
    return derived_directory / quote(name, safe="+ ")


def export_dataset(files: Sequence[FileRecord], root: StorageRoot, directory: Path) -> None:
    """Move `files` from `root` to `directory`, replacing the data set of an earlier run."""
    if directory.exists() and not (directory / _MANIFEST_NAME).exists() and any(directory.iterdir()):
        raise InvalidRequestError(
            f"{directory} has files that run_local did not write; choose another derived_directory"
        )
    for file in _read_manifest(directory) if (directory / _MANIFEST_NAME).exists() else ():
        (directory / file.name).unlink(missing_ok=True)
    exported = [replace(file, name=path) for file, path in zip(files, assign_paths(files), strict=True)]
    directory.mkdir(parents=True, exist_ok=True)
    (directory / _MANIFEST_NAME).write_bytes(msgspec.json.encode(Manifest(exported)))
    for file, exported_file in zip(files, exported, strict=True):
        (path := directory / exported_file.name).parent.mkdir(parents=True, exist_ok=True)
        shutil.move(Path(root.location, file.name), path)


def _read_manifest(directory: Path) -> list[FileRecord]:
    return msgspec.json.decode((directory / _MANIFEST_NAME).read_bytes(), type=Manifest).files


def attach_existing_friends(
    files_by_dataset: FilesByDataset,
    friends: Mapping[str, Patterns],
    tree: str,
    root: str | None,
    index_directory: str,
) -> FilesByDataset:
    if len(files_by_dataset) != 1:
        raise InvalidRequestError(f"friends with patterns need one data set, not {len(files_by_dataset)}")
    ((dataset, files),) = files_by_dataset.items()
    specifications = {name: parse_dataset(name, patterns, tree) for name, patterns in friends.items()}
    for name, friend_files in describe_datasets(specifications, root, index_directory, allow_duplicates=True).items():
        friend = ListedFiles(specifications[name].patterns, friend_files)
        files = attach_files(ListedFiles((), files), name, friend)
    return {dataset: files}


def load_friend(name: str, dataset: str, owner: str, derived_directory: Path) -> ComputedFriend:
    """As on a cluster, use the version that was computed on `dataset` if there is one. Replicas are absolute paths."""
    own_directory, suffix = (
        locate_dataset(derived_directory, build_dataset_name(Target("friend", name, source), owner))
        for source in (dataset, "")
    )
    paths = list(own_directory.glob(_MANIFEST_NAME)) or list(derived_directory.glob(f"*{suffix.name}/{_MANIFEST_NAME}"))
    if not paths:
        raise NotFoundError(f"derived_directory={str(derived_directory)!r} has no friend called {name!r}")
    versions = [
        [replace(file, replicas=(str(path.parent / file.name),)) for file in _read_manifest(path.parent)]
        for path in sorted(paths, key=lambda path: -path.stat().st_mtime_ns)
    ]
    return ComputedFriend(name, versions)
