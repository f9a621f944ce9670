"""The derived data of `run_local`: one directory per data set, with its files and a manifest."""

import contextlib
import shutil
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from urllib.parse import quote, unquote

import msgspec
from msgspec.structs import replace

from livehist.catalog.computed_friends import ComputedFriend, FriendVersion
from livehist.catalog.derived import PartGroup, build_dataset_name, group_products, group_small_parts, list_group_files
from livehist.catalog.replacement import SourceFile, check_replacement, list_source_files
from livehist.catalog.selections import FilesByDataset
from livehist.errors import InvalidRequestError, NotFoundError, OutputError, QueryFailedError, UnavailableError
from livehist.model.derived import PartsByTarget, Target, assign_paths, list_part_files
from livehist.model.files import FileRecord, Manifest, StorageRoot
from livehist.model.queries import Job

DEFAULT_DERIVED_DIRECTORY = "livehist-derived"
_MANIFEST_NAME = ".livehist-manifest.json"


class _Manifest(Manifest, frozen=True):
    sources: list[SourceFile] = []


def _locate_dataset(derived_directory: Path, name: str) -> Path:
    return derived_directory / quote(name, safe="+ ")


def export_datasets(
    job: Job,
    inputs: FilesByDataset,
    parts_by_target: PartsByTarget,
    combine_group: Callable[[PartGroup], PartsByTarget],
    root: StorageRoot,
    derived_directory: Path,
) -> None:
    """Move the files that `job` has written from `root` to `derived_directory`, unless one data set is refused."""

    def list_files(group: PartGroup) -> list[FileRecord]:
        with contextlib.suppress(UnavailableError):
            if group.needs_combination:
                return list_group_files(group, list_part_files(combine_group(group))[0])
        return list_group_files(group, None)

    products, sources_by_name = group_products(parts_by_target, job.user), {}
    for name, (targets, _) in products.items():
        sources_by_name[name] = [
            file for item in targets for file in list_source_files(inputs[item.source], job.options)
        ]
        _check_directory(_locate_dataset(derived_directory, name), targets, sources_by_name[name])
    for name, product in products.items():
        files = [file for group in group_small_parts(product) for file in list_files(group)]
        _export_dataset(files, sources_by_name[name], root, _locate_dataset(derived_directory, name))


def _check_directory(directory: Path, targets: list[Target], sources: list[SourceFile]) -> None:
    """Raise an error unless a data set that was made from `sources` may replace the content of `directory`."""
    if not (directory / _MANIFEST_NAME).exists():
        if directory.exists() and any(directory.iterdir()):
            raise InvalidRequestError(
                f"{directory} has files that run_local did not write; choose another derived_directory"
            )
    elif not all(target.replace for target in targets):
        try:
            check_replacement(str(directory), targets[0].kind, _read_manifest(directory).sources, sources)
        except OutputError as error:
            raise QueryFailedError(str(error)) from None


def _export_dataset(files: Sequence[FileRecord], sources: list[SourceFile], root: StorageRoot, directory: Path) -> None:
    """Move `files` from `root` to `directory`. Those of an earlier run are deleted once all are on its file system."""
    exported = [replace(file, name=path) for file, path in zip(files, assign_paths(files), strict=True)]
    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".", dir=directory.parent) as staging_directory:
        names = [_MANIFEST_NAME, *(file.name for file in exported)]
        staged_paths = [Path(staging_directory, str(index)) for index in range(len(names))]
        staged_paths[0].write_bytes(msgspec.json.encode(_Manifest(exported, sources=sources)))
        for file, staged_path in zip(files, staged_paths[1:], strict=True):
            shutil.move(Path(root.location, file.name), staged_path)
        for file in _read_manifest(directory).files if (directory / _MANIFEST_NAME).exists() else ():
            (directory / file.name).unlink(missing_ok=True)
        for name, staged_path in zip(names, staged_paths, strict=True):
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            staged_path.replace(directory / name)


def _read_manifest(directory: Path) -> _Manifest:
    return msgspec.json.decode((directory / _MANIFEST_NAME).read_bytes(), type=_Manifest)


def load_friend(name: str, owner: str, derived_directory: Path) -> ComputedFriend:
    """The replicas of its files are absolute paths."""
    suffix = _locate_dataset(derived_directory, build_dataset_name(Target("friend", name, ""), owner)).name
    versions = []
    for path in sorted(
        derived_directory.glob(f"*{suffix}/{_MANIFEST_NAME}"), key=lambda path: -path.stat().st_mtime_ns
    ):
        files = [replace(file, replicas=(str(path.parent / file.name),)) for file in _read_manifest(path.parent).files]
        versions.append(FriendVersion(str(path.parent), unquote(path.parent.name.removesuffix(suffix)), files))
    if not versions:
        raise NotFoundError(f"derived_directory={str(derived_directory)!r} has no friend called {name!r}")
    return ComputedFriend(name, versions)
