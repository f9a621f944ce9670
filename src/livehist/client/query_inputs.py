"""The `datasets` argument of `Client.submit`, which names registered data sets, files, or both."""

import glob
import os
import re
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from livehist.catalog.file_lists import (
    TEXT_LIST_SUFFIXES,
    DatasetSpec,
    check_metadata,
    has_suffix,
    parse_dataset,
    parse_fileset,
)
from livehist.errors import InvalidRequestError
from livehist.model.client_messages import Resolution
from livehist.model.files import DatasetInfo, FileRecord, is_url

DEFAULT_DATASET = "files"

_EVENT_FILE_SUFFIX = re.compile(r"\.(parquet|root(\.\d+)?(:.+)?)$")

_Item = str | os.PathLike[str] | DatasetInfo
DatasetNames = _Item | Iterable[_Item] | Mapping[str, Any]


class ResolvedFiles(NamedTuple):
    """A data set that the leader has scanned. `submit` takes it in place of its patterns, and does not scan again.

    `chunk_boundaries` has those of each file, if the caller chooses the chunks. See also `Resolution`.
    """

    manifest_blob: str
    files: Sequence[FileRecord]
    resolution: Resolution
    metadata: Mapping[str, Any]
    chunk_boundaries: list[tuple[int, ...]] | None = None


class QueryInputs(NamedTuple):
    """`metadata_by_dataset` has every data set of the query. `unregistered` has those that are given by their files."""

    metadata_by_dataset: dict[str, dict[str, Any]]
    unregistered: dict[str, DatasetSpec]
    resolved: dict[str, ResolvedFiles]


def _resembles_files(text: str) -> bool:
    is_list = has_suffix(text, (*TEXT_LIST_SUFFIXES, ".json"))
    return is_list or is_url(text) or glob.has_magic(text) or bool(_EVENT_FILE_SUFFIX.search(text))


def _is_metadata(value: Any) -> bool:
    return not isinstance(value.get("files") if isinstance(value, Mapping) else value, Iterable | os.PathLike)


def parse_inputs(datasets: DatasetNames, list_registered_names: Callable[[], Collection[str]]) -> QueryInputs:
    """A string names files if it resembles a glob, URL, event file or file list, and no data set has that name."""
    if not isinstance(datasets, Mapping):
        items = datasets if isinstance(datasets, Iterable) and not isinstance(datasets, str) else [datasets]
        value_by_key: Mapping[Any, Any] = {item.name if isinstance(item, DatasetInfo) else item: None for item in items}
    else:
        value_by_key = datasets
    if not value_by_key:
        raise InvalidRequestError("datasets must name at least one data set")
    inputs, patterns, specifications = QueryInputs({}, {}, {}), list[Any](), list[tuple[str, DatasetSpec]]()
    for key, value in value_by_key.items():
        if isinstance(value, ResolvedFiles):
            inputs.metadata_by_dataset[key], inputs.resolved[key] = check_metadata(key, value.metadata), value
            continue
        is_pattern = isinstance(key, os.PathLike) or (
            isinstance(key, str) and _resembles_files(key) and key not in list_registered_names()
        )
        if is_pattern and has_suffix(key, ".json"):
            if not isinstance(value, str | None):
                raise InvalidRequestError(f"the value for the fileset {key} must be a tree name, not {value!r:.100}")
            specifications += parse_fileset(key, value or "Events").items()
        elif is_pattern and isinstance(value, str | None):
            patterns.append(key if value is None else {key: value})
        elif _is_metadata(value):
            inputs.metadata_by_dataset[str(key)] = check_metadata(key, value)
        else:
            specifications += parse_fileset({key: value}).items()
    if patterns:
        specifications.append((DEFAULT_DATASET, parse_dataset(DEFAULT_DATASET, patterns)))
    for name, specification in specifications:
        if name in inputs.metadata_by_dataset:
            raise InvalidRequestError(f"datasets has two data sets called {name!r}")
        inputs.metadata_by_dataset[name] = check_metadata(name, specification.metadata)
        inputs.unregistered[name] = specification
    return inputs
