"""The columns that a partitioned Parquet data set keeps in directory names, such as `year=2018/`."""

import re
from urllib.parse import unquote

import awkward as ak
import numpy as np

from livehist.events.index.file_index import FileIndex
from livehist.model.files import FileRecord

_DIRECTORY = re.compile(r"(?<![^/])([^/=]+)=([^/]*)/")
_INTEGER = re.compile(r"-?[0-9]{1,18}")
_NULL_VALUE = "__HIVE_DEFAULT_PARTITION__"


def _parse_value(text: str) -> ak.contents.Content:
    if text == _NULL_VALUE:
        return ak.to_layout(np.ma.masked_all(1, np.int64))
    return ak.to_layout([int(text) if _INTEGER.fullmatch(text) else text])


def parse_partition_values(file: FileRecord, index: FileIndex) -> dict[str, ak.contents.Content]:
    """Return a layout with one item for each partition column. A column in the file has precedence."""
    texts = {unquote(key): unquote(text) for key, text in _DIRECTORY.findall(file.name)} if index.is_parquet else {}
    return {name: _parse_value(text) for name, text in texts.items() if name not in index.get_schema()}
