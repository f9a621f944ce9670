"""The columns that a partitioned Parquet data set keeps in directory names, such as `year=2018/`."""

import awkward as ak
import numpy as np

from livehist.events.index.file_index import FileIndex
from livehist.model.files import FileRecord
from livehist.model.partitions import PartitionTypes, parse_partition_texts


def _build_layout(name: str, text: str | None, types: PartitionTypes) -> ak.contents.Content:
    layout = ak.to_layout([text or "" if name in types.string_names else int(text or 0)])
    if name not in types.nullable_names:
        return layout
    return ak.contents.ByteMaskedArray(ak.index.Index8(np.array([text is not None], np.int8)), layout, valid_when=True)


def build_partition_values(file: FileRecord, index: FileIndex, types: PartitionTypes) -> dict[str, ak.contents.Content]:
    """Return a layout with one item for each partition column. A column in the file has precedence."""
    texts = parse_partition_texts(file) if index.is_parquet else {}
    return {name: _build_layout(name, text, types) for name, text in texts.items() if name not in index.get_schema()}
