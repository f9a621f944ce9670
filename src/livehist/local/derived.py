"""The derived data of `run_local`: one directory per data set, with its files and a manifest."""

import functools
import os
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from urllib.parse import quote, unquote

import msgspec
from msgspec.structs import replace

from livehist.catalog.computed_friends import ComputedFriend, FriendVersion
from livehist.catalog.derived import (
    PartGroup,
    build_dataset_name,
    group_products,
    group_small_parts,
    group_targets,
    list_group_files,
)
from livehist.catalog.empty_inputs import (
    SkippedInputs,
    describe_omitted_skim,
    describe_skipped_dataset,
    describe_stale_dataset,
    omits_empty_skims,
)
from livehist.catalog.replacement import (
    SkimSource,
    SourceFile,
    Sources,
    check_replacement,
    count_entries,
    list_source_files,
)
from livehist.catalog.selections import FilesByDataset
from livehist.catalog.sibling_skims import Siblings, StoredDataset
from livehist.errors import InvalidRequestError, NotFoundError, OutputError, QueryFailedError, UnavailableError
from livehist.local.files import locate_file
from livehist.model.codec import check_format_version
from livehist.model.derived import LOCAL_MANIFEST_NAME, PartsByTarget, Target, assign_paths, list_part_files
from livehist.model.files import FileRecord, Manifest, StorageRoot
from livehist.model.queries import Job, QueryOptions
from livehist.system.directories import remove_empty_directories
from livehist.system.file_locks import lock_file

DEFAULT_DERIVED_DIRECTORY = "livehist-derived"
LOCK_FILE_NAME = ".livehist-lock"
# Version 1 has no `query_id` or `skims`, and lists their files among its `sources`. Up to 2, there are no
# `input_names` or `joint_query_ids`.
MANIFEST_FORMAT_VERSION = 3


class _Manifest(Manifest, frozen=True):
    """Only a skim has `input_names`. `joint_query_ids` are the runs of several inputs that link it to siblings."""

    format_version: int = 1
    sources: list[SourceFile] = []
    skims: list[SkimSource] = []
    query_id: str = ""
    input_names: tuple[str, ...] = ()
    joint_query_ids: tuple[str, ...] = ()


def _locate_dataset(derived_directory: Path, name: str) -> Path:
    return derived_directory / quote(name, safe="+ ")


def _group_by_skim(files: list[FileRecord], input_root: str | None) -> dict[Path | None, list[FileRecord]]:
    """Return `files` by the directory of the data set that `run_local` wrote them to, if any."""

    @functools.cache
    def list_fingerprints(directory: Path) -> set[bytes]:
        is_dataset = os.path.exists(directory / LOCAL_MANIFEST_NAME)
        return {file.fingerprint for file in _read_manifest(directory).files} if is_dataset else set()

    files_by_directory = defaultdict[Path | None, list[FileRecord]](list)
    for file in files:
        directory = Path(locate_file(file.replicas[0], input_root)).parent
        files_by_directory[directory.resolve() if file.fingerprint in list_fingerprints(directory) else None].append(
            file
        )
    return files_by_directory


def _list_readable_manifests(derived_directory: Path) -> list[Path]:
    """Other users' data sets may be private."""
    return sorted(path for path in derived_directory.glob(f"*/{LOCAL_MANIFEST_NAME}") if os.access(path, os.R_OK))


def check_stale_datasets(
    job: Job, parts: PartsByTarget, silent_inputs: FilesByDataset, input_root: str | None, derived_directory: Path
) -> None:
    """Raise if the run may be a rerun, and keeps a data set that was made only from one of `silent_inputs`."""
    directories = {_locate_dataset(derived_directory, name) for name in group_targets(parts, job.user)}
    is_first_run = parts and not any((directory / LOCAL_MANIFEST_NAME).exists() for directory in directories)
    if is_first_run or not silent_inputs:
        return
    for path in _list_readable_manifests(derived_directory):
        manifest = _read_manifest(path.parent)
        if path.parent in directories or not any(file.entry_count for file in manifest.files):
            continue
        old_names = _list_source_names(Sources(manifest.sources, manifest.skims))
        for input_name, files in silent_inputs.items():
            names = {locate_file(file.name, input_root) for file in files}
            names.update(directory.name for directory in _group_by_skim(files, input_root) if directory)
            if old_names and old_names <= names:
                raise QueryFailedError(describe_stale_dataset(str(path.parent), input_name))


def _list_source_names(sources: Sources) -> set[str]:
    return {file.name for file in sources.files} | {skim.name for skim in sources.skims}


def _check_skipped_inputs(
    names: Collection[str], targets: Collection[Target], sources_by_input: Mapping[str, Sources], directory: Path
) -> Siblings:
    """Raise if a run that writes `names` would keep the earlier rows of one input in a data set in `directory`."""
    paths = {unquote(path.parent.name): path.parent for path in _list_readable_manifests(directory)}
    manifests = {name: _read_manifest(path) for name, path in paths.items()}
    datasets = (
        StoredDataset(
            name, frozenset((item.query_id, *item.joint_query_ids)) - {""}, item.input_names, bool(item.input_names)
        )
        for name, item in manifests.items()
    )
    siblings = Siblings(datasets, names, sources_by_input)
    skipped = SkippedInputs(sources_by_input, targets, siblings)
    names_by_input = {name: _list_source_names(sources) for name, sources in sources_by_input.items()}
    for name, manifest in manifests.items():
        if name not in names and any(file.entry_count for file in manifest.files):
            old_names = _list_source_names(Sources(manifest.sources, manifest.skims))
            candidates = [[key] for key, items in names_by_input.items() if old_names and old_names <= items]
            for input_names in filter(None, [list(manifest.input_names), *candidates]):
                if skipped.is_stale(name, input_names):
                    raise QueryFailedError(describe_skipped_dataset(str(paths[name]), min(input_names)))
    return siblings


def check_omitted_skims(
    parts: PartsByTarget,
    sources_by_input: Mapping[str, Sources],
    call_without_events: Callable[[str], PartsByTarget | None],
    directory: Path,
) -> None:
    """Raise if a skim in `directory` whose sibling `parts` replace may be absent from them only for lack of rows."""
    manifests = {path.parent: _read_manifest(path.parent) for path in _list_readable_manifests(directory)}
    ids_by_path = {path: {item.query_id, *item.joint_query_ids} - {""} for path, item in manifests.items()}
    written_paths = {_locate_dataset(directory, target.name) for target in parts if target.kind == "snapshot"}
    replaced_ids = set[str]().union(*(ids_by_path.get(path, ()) for path in written_paths))
    source_names = set[str]().union(*map(_list_source_names, sources_by_input.values()))
    for path, manifest in manifests.items():
        is_omitted = manifest.input_names and path not in written_paths and replaced_ids & ids_by_path[path]
        is_covered = _list_source_names(Sources(manifest.sources, manifest.skims)) <= source_names
        if is_omitted and is_covered and any(file.entry_count for file in manifest.files):
            for name in _list_earlier_inputs(manifest, sources_by_input)[:1]:
                if omits_empty_skims(name, parts, call_without_events(name)):
                    raise QueryFailedError(describe_omitted_skim(str(path)))


def _list_earlier_inputs(manifest: _Manifest, sources_by_input: Mapping[str, Sources]) -> list[str]:
    """Return the inputs that have a file from which the data set of `manifest` was made."""
    old_names = _list_source_names(Sources(manifest.sources, manifest.skims))
    return [name for name, sources in sources_by_input.items() if old_names & _list_source_names(sources)]


def trace_sources(files: list[FileRecord], input_root: str | None, options: QueryOptions) -> Sources:
    """Return what a query with `options` reads of `files`."""
    sources, file_by_name = Sources([], []), {file.name: file for file in list_source_files(files, options)}
    for name, file in file_by_name.items():  # Under another `root`, a relative name is another file.
        file_by_name[name] = replace(file, name=locate_file(name, input_root))
    for directory, group in _group_by_skim(files, input_root).items():
        read_files = [file_by_name[file.name] for file in group if file.name in file_by_name]
        if directory is None:
            sources.files.extend(read_files)
            continue
        manifest = _read_manifest(directory)
        roots = manifest.sources + [file for skim in manifest.skims for file in skim.roots or ()]
        is_whole = count_entries(read_files) == sum(file.entry_count for file in manifest.files)
        is_whole &= all(skim.is_whole for skim in manifest.skims)
        sources.skims.append(
            SkimSource(directory.name, read_files, list({repr(file): file for file in roots}.values()), is_whole)
        )
    return sources


def export_datasets(
    job: Job,
    sources_by_input: Mapping[str, Sources],
    parts_by_target: PartsByTarget,
    combine_group: Callable[[PartGroup], PartsByTarget],
    root: StorageRoot,
    derived_directory: Path,
) -> None:
    """Move the files that `job` has written from `root` to `derived_directory`, unless one data set is refused."""

    def list_files(group: PartGroup) -> list[FileRecord]:
        try:
            if group.needs_combination:
                return list_group_files(group, next(iter(list_part_files(combine_group(group))), None))
        except UnavailableError as error:
            if group.templates:
                raise QueryFailedError(f"no data set was written, since its files need one schema: {error}") from None
        return list_group_files(group, None)

    products, manifests = group_products(parts_by_target, job.user), {}
    directories = {name: _locate_dataset(derived_directory, name) for name in products}
    derived_directory.mkdir(parents=True, exist_ok=True)
    with lock_file(derived_directory / LOCK_FILE_NAME):
        siblings = None
        if len(sources_by_input) > 1:
            siblings = _check_skipped_inputs(products, parts_by_target, sources_by_input, derived_directory)
        for name, (targets, _) in products.items():
            has_manifest = (directories[name] / LOCAL_MANIFEST_NAME).exists()
            old = _read_manifest(directories[name]) if has_manifest else _Manifest([])
            earlier_inputs = _list_earlier_inputs(old, sources_by_input)
            writers = [target.source for target in targets]
            items = [sources_by_input[key] for key in dict.fromkeys(writers + earlier_inputs)]
            sources = Sources(
                [file for item in items for file in item.files], [skim for item in items for skim in item.skims]
            )
            _check_directory(directories[name], targets, sources)
            joint_ids = (*siblings.list_inherited_ids(name), job.query_id) if siblings else old.joint_query_ids
            input_names = (
                {*writers, *sources_by_input.keys() & old.input_names} if targets[0].kind == "snapshot" else ()
            )
            manifests[name] = _Manifest(
                [], MANIFEST_FORMAT_VERSION, *sources, job.query_id, tuple(sorted(input_names)), joint_ids
            )
        files_by_name = {
            name: [file for group in group_small_parts(product) for file in list_files(group)]
            for name, product in products.items()
        }
        for name, files in files_by_name.items():
            _export_dataset(manifests[name], files, root, directories[name])


def _check_directory(directory: Path, targets: list[Target], sources: Sources) -> None:
    """Raise an error unless a data set that was made from `sources` may replace the content of `directory`."""
    if not (directory / LOCAL_MANIFEST_NAME).exists():
        if directory.exists() and any(directory.iterdir()):
            raise InvalidRequestError(
                f"{directory} has files that run_local did not write; choose another derived_directory"
            )
    elif not all(target.replace for target in targets):
        manifest = _read_manifest(directory)
        try:
            check_replacement(str(directory), targets[0].kind, Sources(manifest.sources, manifest.skims), sources)
        except OutputError as error:
            raise QueryFailedError(str(error)) from None


def _export_dataset(manifest: _Manifest, files: Sequence[FileRecord], root: StorageRoot, directory: Path) -> None:
    """Move `files` from `root` to `directory`. Those of an earlier run are deleted once all are on its file system."""
    exported = [replace(file, name=path) for file, path in zip(files, assign_paths(files), strict=True)]
    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".", dir=directory.parent) as staging_directory:
        names = [LOCAL_MANIFEST_NAME, *(file.name for file in exported)]
        staged_paths = [Path(staging_directory, str(index)) for index in range(len(names))]
        staged_paths[0].write_bytes(msgspec.json.encode(replace(manifest, files=exported)))
        for file, staged_path in zip(files, staged_paths[1:], strict=True):
            shutil.move(Path(root.location, file.name), staged_path)
        staged_paths_by_name = dict(zip(names, staged_paths, strict=True))
        try:
            _replace_files(directory, staged_paths_by_name)
        except KeyboardInterrupt:  # It would leave neither version.
            _replace_files(directory, staged_paths_by_name)
            raise


def _replace_files(directory: Path, staged_paths_by_name: Mapping[str, Path]) -> None:
    """A second call completes an interrupted one. The manifest moves first, once the old files are gone."""
    has_old_files = staged_paths_by_name[LOCAL_MANIFEST_NAME].exists() and (directory / LOCAL_MANIFEST_NAME).exists()
    for file in _read_manifest(directory).files if has_old_files else ():
        (directory / file.name).unlink(missing_ok=True)
        remove_empty_directories((directory / file.name).parent, directory)
    for name, staged_path in staged_paths_by_name.items():
        if staged_path.exists():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            staged_path.replace(directory / name)


def _read_manifest(directory: Path) -> _Manifest:
    path = directory / LOCAL_MANIFEST_NAME
    try:
        manifest = msgspec.json.decode(path.read_bytes(), type=_Manifest)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidRequestError(f"cannot read {path}: {error}; restore or delete it") from None
    check_format_version(path, manifest.format_version, MANIFEST_FORMAT_VERSION, oldest=1)
    return manifest


def load_friend(name: str, owner: str, derived_directory: Path) -> ComputedFriend:
    """The replicas of its files are absolute paths."""
    suffix = _locate_dataset(derived_directory, build_dataset_name(Target("friend", name, ""), owner)).name
    versions = []
    for path in sorted(
        derived_directory.glob(f"*{suffix}/{LOCAL_MANIFEST_NAME}"), key=lambda path: -path.stat().st_mtime_ns
    ):
        manifest = _read_manifest(path.parent)
        files = [replace(file, replicas=(str(path.parent / file.name),)) for file in manifest.files]
        versions.append(
            FriendVersion(str(path.parent), unquote(path.parent.name.removesuffix(suffix)), files, manifest.query_id)
        )
    if not versions:
        raise NotFoundError(f"derived_directory={str(derived_directory)!r} has no friend called {name!r}")
    return ComputedFriend(name, versions)
