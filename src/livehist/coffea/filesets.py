"""The input of a `Runner`, a fileset or coffea's work items, as the data sets of a query."""

import contextlib
import os
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Any, Self, TypeVar

from coffea.processor.executor import FileMeta, WorkItem
from pyroaring import BitMap

from livehist.catalog.file_lists import DatasetSpec, check_metadata, parse_fileset
from livehist.catalog.manifests import MAX_REPORTED_PROBLEMS, truncate_problems
from livehist.coffea.adapter import FilesetEntry, compute_file_uuid
from livehist.coffea.errors import ExceptionClasses, classify_problem
from livehist.errors import InvalidRequestError, RegistrationError
from livehist.model.codec import encode
from livehist.model.files import FilePattern, FileRecord
from livehist.model.view import EventRange

if TYPE_CHECKING:  # Executors import this package, and need no client.
    from livehist.client.client import Client

T = TypeVar("T")
FilesByDataset = Mapping[str, Sequence[FileRecord]]

MAX_CONCURRENT_CHECKS = 8
MAX_METADATA_ITEM_BYTES = 16 << 10


def _resolve_pattern(item: FilePattern) -> FilePattern:
    """A relative path means what it does in coffea if that file exists here, and is a logical name otherwise."""
    is_local_file = not os.path.isabs(item.pattern) and os.path.isfile(item.pattern)
    return FilePattern(os.path.abspath(item.pattern), item.tree) if is_local_file else item


def _select_plain_metadata(dataset: str, metadata: Mapping[str, Any]) -> dict[str, Any]:
    """Return the items that plots and skims get. The processor gets all of them, which travel with its code."""
    selected: dict[str, Any] = {}
    for key, value in metadata.items():
        with contextlib.suppress(InvalidRequestError):
            if len(encode(item := check_metadata(dataset, {key: value}))) <= MAX_METADATA_ITEM_BYTES:
                selected |= item
    return selected


def _join_problems(problems: list[str]) -> str:
    return "\n".join(truncate_problems(problems, MAX_REPORTED_PROBLEMS))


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


class Fileset:
    """`work_items` is None unless the caller gave work items. `skipped_files` has a message per omitted file."""

    def __init__(self, datasets: Mapping[str, DatasetSpec], work_items: list[WorkItem] | None = None) -> None:
        self.work_items = work_items
        self.skipped_files: list[str] = []
        self.entries = {
            name: FilesetEntry(name, [item.pattern for item in patterns], metadata)
            for name, (patterns, metadata) in datasets.items()
        }
        self._datasets = {
            name: dataset._replace(patterns=list(map(_resolve_pattern, dataset.patterns)))
            for name, dataset in datasets.items()
        }

    @classmethod
    def parse(cls, source: Any, treename: str | None, max_pattern_count: int | None = None) -> Self:
        if isinstance(source, list | tuple | set | Iterator):
            return cls(_group_work_items(items := list(source)), items)
        datasets = parse_fileset(source, treename or "Events").items()
        return cls({name: item._replace(patterns=item.patterns[:max_pattern_count]) for name, item in datasets})

    def call_with_datasets(
        self, function: Callable[[dict[str, Any]], T], client: "Client", skipped_classes: ExceptionClasses
    ) -> T:
        """Return `function(datasets)`. If it fails to scan them, omit the files with errors of `skipped_classes`."""
        try:
            return function(self._build_datasets())
        except RegistrationError:
            with ThreadPoolExecutor(MAX_CONCURRENT_CHECKS) as pool:
                results = pool.map(client.check_files, [item.patterns for item in self._datasets.values()])
                checks = dict(zip(self._datasets, results, strict=True))
            if not (problems := [f"data set {name}: {text}" for name in checks for text in checks[name].problems]):
                raise
        if fatal_problems := [text for text in problems if not issubclass(classify_problem(text), skipped_classes)]:
            raise classify_problem(fatal_problems[0])(_join_problems(fatal_problems))
        self._datasets = {
            name: self._datasets[name]._replace(patterns=item.patterns)
            for name, item in checks.items()
            if item.patterns
        }
        if not self._datasets:
            raise classify_problem(problems[0])(f"no file of the fileset can be opened:\n{_join_problems(problems)}")
        warnings.warn(f"skipbadfiles: the result lacks these files:\n{_join_problems(problems)}", stacklevel=2)
        self.skipped_files += problems
        return function(self._build_datasets())

    def _build_datasets(self) -> dict[str, Any]:
        return {
            name: {"files": patterns, "metadata": _select_plain_metadata(name, metadata)}
            for name, (patterns, metadata) in self._datasets.items()
        }

    def split_files(
        self, dataset: str, files: Iterable[FileRecord], chunksize: int, align_clusters: bool
    ) -> Iterator[WorkItem]:
        """Yield the work items that coffea would make of `files`."""
        entry = self.entries[dataset]
        for file in files:
            metadata = self._datasets[dataset].metadata | {
                "numentries": file.entry_count,
                "uuid": compute_file_uuid(file).bytes,
                "clusters": file.cluster_boundaries,
            }
            file_meta = FileMeta(dataset, entry.find_path(file.name), file.tree, metadata)
            yield from file_meta.chunks(chunksize, align_clusters)

    def list_selected_ranges(self, files_by_dataset: FilesByDataset) -> list[EventRange] | None:
        """Return the ranges of `work_items` under their logical names, or None if they cover all of the files."""
        items_by_path = defaultdict[tuple[str, str], list[WorkItem]](list)
        for item in self.work_items or ():
            items_by_path[item.dataset, item.filename].append(item)
        ranges, covers_all = [], True
        for dataset, files in files_by_dataset.items():
            for file in files:
                if not (items := items_by_path[dataset, self.entries[dataset].find_path(file.name)]):
                    raise InvalidRequestError(
                        f"no work item of data set {dataset!r} has a path that ends in {file.name}"
                    )
                entries = BitMap()
                for item in items:
                    entries.add_range(item.entrystart, item.entrystop)
                    ranges.append(EventRange(dataset, file.name, item.entrystart, item.entrystop))
                covers_all &= entries == BitMap(range(file.entry_count))
        return None if covers_all else ranges

    def select_covered_items(self, items: Iterable[WorkItem], coverage: Iterable[EventRange]) -> set[WorkItem]:
        ranges_by_path = defaultdict[tuple[str, str], list[tuple[int, int]]](list)
        for dataset, logical_name, start, stop in coverage:
            ranges_by_path[dataset, self.entries[dataset].find_path(logical_name)].append((start, stop))
        return {
            item
            for item in items
            for start, stop in ranges_by_path[item.dataset, item.filename]
            if start <= item.entrystart and item.entrystop <= stop
        }
