"""The input of a `Runner`, a fileset or coffea's work items, as the data sets of a query."""

import contextlib
import dataclasses
import functools
import os
import sys
import uuid
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, Self

import numpy as np
from coffea.processor.executor import FileMeta, WorkItem
from pyroaring import BitMap

from livehist.catalog.file_lists import DatasetSpec, check_metadata, parse_runner_fileset
from livehist.catalog.manifests import MAX_REPORTED_PROBLEMS, truncate_problems
from livehist.coffea.adapter import FilesetEntry, compute_file_uuid
from livehist.coffea.errors import ExceptionClasses, classify_problem
from livehist.errors import InvalidRequestError
from livehist.file_service.patterns import is_literal_match
from livehist.model.codec import encode
from livehist.model.files import FilePattern, FileRecord, is_url
from livehist.model.fileset_paths import DatasetPaths
from livehist.model.urls import split_parameters
from livehist.model.view import EventRange

if TYPE_CHECKING:  # Executors import this package, and need no client.
    from livehist.client.client import Client
    from livehist.client.query_inputs import ResolvedFiles

MAX_METADATA_ITEM_BYTES = 16 << 10
RESERVED_METADATA_KEYS = frozenset({"dataset", "filename", "treename", "entrystart", "entrystop", "fileuuid"})


def _resolve_pattern(item: FilePattern) -> FilePattern:
    """A relative path means what it does in coffea if that file exists here, and is a logical name otherwise."""
    is_local_file = not os.path.isabs(item.pattern) and os.path.isfile(item.pattern)
    return FilePattern(os.path.join(os.getcwd(), item.pattern), item.tree) if is_local_file else item


def _select_plain_metadata(dataset: str, metadata: Mapping[str, Any]) -> dict[str, Any]:
    """Return the items that plots and skims get, and that the leader compares for each data set."""
    if reserved_keys := RESERVED_METADATA_KEYS.intersection(metadata):
        raise InvalidRequestError(f"the metadata of data set {dataset!r} has reserved keys: {sorted(reserved_keys)}")
    selected: dict[str, Any] = {}
    for key, value in metadata.items():
        with contextlib.suppress(InvalidRequestError):
            if len(encode(item := check_metadata(dataset, {key: value}))) <= MAX_METADATA_ITEM_BYTES:
                selected |= item
    return selected


def _is_literal(value: Any) -> bool:
    """Return whether `value` keeps its types as metadata, and names no file, module or variable to be shipped."""
    if type(value) is str:
        is_name = value in sys.modules or value in vars(sys.modules["__main__"])
        return not (is_name or any(os.path.lexists(path) for path in (value, value.partition(".")[0] + ".py")))
    if type(value) in (list, tuple, dict):
        return all(map(_is_literal, value.items() if type(value) is dict else value))
    return value is None or type(value) in (bool, int, float, np.float32, np.float64, np.int32, np.int64)


def _join_problems(problems: list[str]) -> str:
    return "\n".join(truncate_problems(problems, MAX_REPORTED_PROBLEMS))


def is_skipped_file(dataset: str, name: str, skipped_files: Iterable[str]) -> bool:
    """Return whether one of the messages `Fileset.skipped_files` reports the file `name` as unreadable."""
    prefixes = tuple(f"data set {dataset}: {name}{suffix}" for suffix in (": ", " in storage root "))
    return any(text.startswith(prefixes) for text in skipped_files)


def _group_work_items(items: list[WorkItem]) -> dict[str, DatasetSpec]:
    if not items or not all(isinstance(item, WorkItem) for item in items):
        raise InvalidRequestError("fileset must be a mapping, the path of a JSON file, or work items from preprocess")
    metadata_by_dataset: dict[str, dict[str, Any]] = {}
    patterns_by_dataset = defaultdict[str, dict[FilePattern, None]](dict)
    for item in items:
        if metadata_by_dataset.setdefault(item.dataset, metadata := item.usermeta or {}) != metadata:
            raise InvalidRequestError(f"the work items of data set {item.dataset!r} differ in their usermeta")
        patterns_by_dataset[item.dataset][FilePattern(item.filename, item.treename)] = None
    return {name: DatasetSpec(list(patterns_by_dataset[name]), value) for name, value in metadata_by_dataset.items()}


def _build_path(pattern: str, name: str) -> str:
    """Return a pattern for only the file `name`, which `pattern` has matched. A URL keeps its user and parameters."""
    if is_literal_match(pattern, name):
        return pattern
    if not is_url(name):
        return name
    return "/".join([*pattern.split("/", 3)[:3], name.split("/", 3)[3]]) + split_parameters(pattern)[1]


def _check_file_uuid(item: WorkItem, file: FileRecord) -> None:
    """The UUID of an item from coffea's own `preprocess` is that of the ROOT file, which has another version."""
    expected = compute_file_uuid(file)
    is_own = len(item.fileuuid) == len(expected.bytes) and uuid.UUID(bytes=item.fileuuid).version == expected.version
    if is_own and item.fileuuid != expected.bytes:
        raise InvalidRequestError(f"{file.name} is not the file that its work items were made from; preprocess again")


def describe_file(file: FileRecord) -> dict[str, Any]:
    """Return what coffea's preprocessing adds to the metadata of a file."""
    return {"numentries": file.entry_count, "uuid": compute_file_uuid(file).bytes, "clusters": file.cluster_boundaries}


class Fileset:
    """`work_items` is None unless the caller gave work items. `scan_files` sets the other attributes.

    `skipped_files` has a message per omitted file.
    """

    def __init__(self, datasets: Mapping[str, DatasetSpec], work_items: list[WorkItem] | None = None) -> None:
        self.work_items = work_items
        self.skipped_files: list[str] = []
        self.paths_by_dataset: dict[str, DatasetPaths] = {}
        self.resolved: dict[str, ResolvedFiles] = {}
        self._datasets = datasets
        self._plain_metadata = {name: _select_plain_metadata(name, item.metadata) for name, item in datasets.items()}

    @classmethod
    def parse(cls, source: Any, treename: str | None, max_pattern_count: int | None = None) -> Self:
        if isinstance(source, list | tuple | set | Iterator):
            return cls(_group_work_items(items := list(source)), items)
        datasets = parse_runner_fileset(source, treename).items()
        return cls({name: item._replace(patterns=item.patterns[:max_pattern_count]) for name, item in datasets})

    def scan_files(
        self,
        client: "Client",
        skipped_classes: ExceptionClasses,
        max_events: int | None = None,
        while_waiting: Callable[[], object] = int,
    ) -> None:
        """Find the files, except those with errors of `skipped_classes`, and most after the first `max_events`."""
        datasets = {
            name: DatasetSpec(list(map(_resolve_pattern, patterns)), self._plain_metadata[name])
            for name, (patterns, *_) in self._datasets.items()
        }
        resolved = client.resolve_datasets(datasets, True, max_events, while_waiting)
        problems = [f"data set {name}: {text}" for name, item in resolved.items() for text in item.resolution.problems]
        if fatal_problems := [text for text in problems if not issubclass(classify_problem(text), skipped_classes)]:
            raise classify_problem(fatal_problems[0])(_join_problems(fatal_problems))
        self.resolved = {name: item for name, item in resolved.items() if item.files or not item.resolution.problems}
        if not self.resolved:
            raise classify_problem(problems[0])(f"no file of the fileset can be opened:\n{_join_problems(problems)}")
        if problems:
            warnings.warn(f"skipbadfiles: the result lacks these files:\n{_join_problems(problems)}", stacklevel=2)
        self.skipped_files = problems
        vars(self).pop("_file_by_path", None)
        self.paths_by_dataset = {name: self._build_paths(name) for name in self.resolved}

    def build_entries(self) -> dict[str, FilesetEntry]:
        """Return the items of the metadata that the processor does not get from the query's data sets."""
        entries = {}
        for name, plain_metadata in self._plain_metadata.items():
            items = self._datasets[name].metadata.items()
            if others := {key: item for key, item in items if not (key in plain_metadata and _is_literal(item))}:
                entries[name] = FilesetEntry(others)
        return entries

    def has_metadata(self, dataset: str, stored_metadata: Mapping[str, Any]) -> bool:
        return encode(self.resolved[dataset].metadata) == encode(stored_metadata)

    def _build_paths(self, dataset: str) -> DatasetPaths:
        """A file that several patterns match has the first path that names it."""
        resolved = self.resolved[dataset]
        counts = Counter(index for indexes in resolved.resolution.file_indexes for index in indexes)
        if names := [resolved.files[index].name for index, count in counts.items() if count > 1]:
            message = f"data set {dataset!r} lists these files more than once, and each counts once, unlike in coffea"
            warnings.warn(f"{message}:\n{_join_problems(names)}", stacklevel=2)
        path_by_name: dict[str, str] = {}
        for path, file in self._iter_matches(dataset):
            if path_by_name.get(file.name, file.name) == file.name:
                path_by_name[file.name] = path
        return DatasetPaths.from_paths(path_by_name)

    def _iter_matches(self, dataset: str) -> Iterator[tuple[str, FileRecord]]:
        resolved = self.resolved[dataset]
        for item, indexes in zip(self._datasets[dataset].patterns, resolved.resolution.file_indexes, strict=True):
            for index in indexes:
                yield _build_path(item.pattern, resolved.files[index].name), resolved.files[index]

    @functools.cached_property
    def _file_by_path(self) -> dict[tuple[str, str], FileRecord]:
        """By data set and path."""
        return {(dataset, path): file for dataset in self.resolved for path, file in self._iter_matches(dataset)}

    def get_file(self, dataset: str, path: str) -> FileRecord | None:
        return self._file_by_path.get((dataset, path))

    def split_files(self, dataset: str, chunksize: int, align_clusters: bool) -> Iterator[WorkItem]:
        """Yield the work items that coffea would make of the files of `dataset`."""
        for file in self.resolved[dataset].files:
            metadata = self._datasets[dataset].metadata | describe_file(file)
            file_meta = FileMeta(dataset, self.paths_by_dataset[dataset].get_path(file.name), file.tree, metadata)
            yield from file_meta.chunks(chunksize, align_clusters)

    def align_chunks(self, items: Iterable[WorkItem]) -> list[EventRange] | None:
        """Make each of `items` one chunk. Return their ranges, or None if they cover all of the files."""
        ranges_by_file = defaultdict[tuple[str, str], list[EventRange]](list)
        for item in items:
            if (file := self._file_by_path.get((item.dataset, item.filename))) is not None:  # Otherwise it is skipped.
                _check_file_uuid(item, file)
                if not 0 <= item.entrystart <= item.entrystop <= file.entry_count:
                    raise InvalidRequestError(
                        f"a work item has the entries [{item.entrystart}, {item.entrystop}), "
                        f"but {file.name} has {file.entry_count}"
                    )
                key = item.dataset, file.name
                ranges_by_file[key].append(EventRange(*key, item.entrystart, item.entrystop))
        covers_all = True
        for dataset, resolved in self.resolved.items():
            boundaries = []
            for file in resolved.files:
                if not (ranges := ranges_by_file[dataset, file.name]):
                    raise InvalidRequestError(f"no work item of data set {dataset!r} names {file.name} itself")
                entries = BitMap()
                for *_, start, stop in ranges:
                    entries.add_range(start, stop)
                covers_all &= len(entries) == file.entry_count
                boundaries.append(tuple(sorted({0, file.entry_count}.union(*(item[2:] for item in ranges)))))
            self.resolved[dataset] = resolved._replace(chunk_boundaries=boundaries)
        return None if covers_all else [item for ranges in ranges_by_file.values() for item in ranges]

    def select_covered_items(self, items: Iterable[WorkItem], coverage: Iterable[EventRange]) -> set[WorkItem]:
        """Return the parts of `items` that are in `coverage`. Only a limit or a sample covers a part of an item."""
        ranges_by_file = defaultdict[tuple[str, str], list[tuple[int, int]]](list)
        for dataset, logical_name, start, stop in coverage:
            ranges_by_file[dataset, logical_name].append((start, stop))
        return {
            dataclasses.replace(item, entrystart=max(start, item.entrystart), entrystop=min(stop, item.entrystop))
            for item in items
            if (file := self._file_by_path.get((item.dataset, item.filename))) is not None
            for start, stop in ranges_by_file[item.dataset, file.name]
            if max(start, item.entrystart) < min(stop, item.entrystop) or not file.entry_count
        }
