"""The values that a partitioned data set keeps in directory names, such as `year=2018/`, and their types."""

import re
from collections.abc import Iterable, Sequence
from typing import NamedTuple
from urllib.parse import unquote

from livehist.model.files import FileRecord

_DIRECTORY = re.compile(r"(?<![^/])([^/=]+)=([^/]*)/")
_INTEGER = re.compile(r"-?[0-9]{1,18}")
_NULL_VALUE = "__HIVE_DEFAULT_PARTITION__"


class PartitionTypes(NamedTuple):
    """The partition columns of a data set that are strings, and that have missing values. All others are int64."""

    string_names: tuple[str, ...] = ()
    nullable_names: tuple[str, ...] = ()


def parse_partition_texts(file: FileRecord) -> dict[str, str | None]:
    texts = {unquote(key): unquote(text) for key, text in _DIRECTORY.findall(file.name)}
    return {name: None if text == _NULL_VALUE else text for name, text in texts.items()}


def _find_type_examples(files: Iterable[FileRecord]) -> dict[tuple[str, bool], FileRecord]:
    """Return a file with a value that is no integer, for each column name and for whether that value is missing."""
    file_by_directory = {file.name.rpartition("/")[0]: file for file in files if "=" in file.name}
    return {
        (name, text is None): file
        for file in file_by_directory.values()
        for name, text in parse_partition_texts(file).items()
        if text is None or not _INTEGER.fullmatch(text)
    }


def infer_partition_types(files: Iterable[FileRecord]) -> PartitionTypes:
    keys = sorted(_find_type_examples(files))
    return PartitionTypes(
        tuple(name for name, is_null in keys if not is_null), tuple(name for name, is_null in keys if is_null)
    )


def list_type_examples(files: Sequence[FileRecord], subset: Sequence[FileRecord]) -> list[FileRecord]:
    """Return those of `files` that must be added to `subset` for it to have the same partition types."""
    examples, known_examples = _find_type_examples(files), _find_type_examples(subset)
    return list({file.name: file for key, file in examples.items() if key not in known_examples}.values())
