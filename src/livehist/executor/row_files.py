"""Writes records as an RNTuple, a TTree or a Parquet table, in memory."""

import io
import re
from collections.abc import Iterable, Iterator
from typing import Any

import awkward as ak
import numpy as np
import uproot
import xxhash
from cachetools import LRUCache, cached

from livehist.errors import OutputError
from livehist.model.chunks import DEFAULT_CHUNK_SIZE
from livehist.model.derived import Encoding

CLUSTER_ROW_COUNT = DEFAULT_CHUNK_SIZE

Columns = dict[str, ak.Array]

_CACHED_PAGE_COUNT = 8
_PARQUET_CODECS = {"zstd": "zstd", "lz4": "lz4", "zlib": "gzip", "none": None}


class _MemoryFile(io.BytesIO):
    def close(self) -> None:
        """uproot closes its file, which would discard the content."""


def _create_codec(encoding: Encoding) -> Any:
    """An RNTuple repeats a collection's offsets for each of its branches. This codec compresses them only once."""
    codec = getattr(uproot, encoding.compression.upper())(encoding.compression_level)
    codec.compress = cached(LRUCache(_CACHED_PAGE_COUNT), key=xxhash.xxh3_128_digest)(codec.compress)
    return codec


def _flatten_records(columns: Columns) -> Iterator[tuple[str, ak.Array]]:
    """Yield the field `pt` of the column `Muon` as `Muon_pt`."""
    for name, column in columns.items():
        if column.fields:
            yield from _flatten_records({f"{name}_{field}": column[field] for field in column.fields})
        else:
            yield name, column


def _assign_root_names(items: Iterable[tuple[str, ak.Array]]) -> Columns:
    """Replace the characters that separate the parts of a path in ROOT."""
    columns = {}
    for name, column in items:
        if (root_name := re.sub("[./]", "_", name)) in columns:
            raise ValueError(f"two columns would both be called {root_name!r}")
        columns[root_name] = column
    return columns


def _assign_counters(columns: Columns) -> dict[str, str]:
    """Return the counter branch of each list column. `Muon_pt` gets `nMuon`, unless that has other values."""
    counts_by_name = {name: column.layout.data if column.layout.is_numpy else None for name, column in columns.items()}
    counter_by_name = {}
    for name, column in columns.items():
        if isinstance(column.layout, ak.contents.ListOffsetArray) and column.ndim > 1:
            counts = np.diff(column.layout.offsets.data)
            for counter in (f"n{name.partition('_')[0]}", f"n{name}", f"n{name}_items"):
                if np.array_equal(counts_by_name.setdefault(counter, counts), counts):  # type: ignore[arg-type]
                    counter_by_name[name] = counter
                    break
    return counter_by_name


def _split_clusters(columns: Columns) -> list[Columns]:
    if (row_count := len(next(iter(columns.values())))) <= CLUSTER_ROW_COUNT:
        return [columns]
    return [
        {name: column[start : start + CLUSTER_ROW_COUNT] for name, column in columns.items()}
        for start in range(0, row_count, CLUSTER_ROW_COUNT)
    ]


def _write_ttree(directory: uproot.WritableDirectory, tree_name: str, columns: Columns) -> None:
    branches = _assign_root_names(_flatten_records(columns))
    types = {name: column.type.content for name, column in branches.items()}
    tree = directory.mktree(tree_name, types, counter_name=_assign_counters(branches).__getitem__)
    for cluster in _split_clusters(branches):
        tree.extend(cluster)


def _write_rntuple(directory: uproot.WritableDirectory, tree_name: str, columns: Columns) -> None:
    """Like ROOT, store equal pages of a cluster only once."""
    clusters = list(map(ak.Array, _split_clusters(_assign_root_names(columns.items()))))
    ntuple = directory.mkrntuple(tree_name, clusters[0].layout.form)
    add_blob = ntuple._cascading.add_rblob
    for cluster in clusters:
        ntuple._cascading.add_rblob = cached({}, key=lambda _, data, size: (xxhash.xxh3_128_digest(data), size))(
            add_blob
        )
        ntuple.extend(cluster)


def _check_root_dtypes(columns: Columns) -> None:
    for name, column in columns.items():
        for dtype in column.layout.form.column_types():
            if isinstance(dtype, np.dtype) and dtype.kind not in "biu" and dtype not in (np.float32, np.float64):
                raise TypeError(
                    f"column {name!r} has the dtype {dtype}; convert it to booleans, integers, float32 or float64"
                )


def _write_root(file: _MemoryFile, columns: Columns, encoding: Encoding) -> None:
    _check_root_dtypes(columns)
    codec = None if encoding.compression == "none" else _create_codec(encoding)
    with uproot.recreate(file, compression=codec) as directory:
        (_write_ttree if encoding.format == "ttree" else _write_rntuple)(directory, encoding.tree, columns)


def _write_parquet(file: _MemoryFile, columns: Columns, encoding: Encoding) -> None:
    import pyarrow.parquet

    if encoding.compression not in _PARQUET_CODECS:
        raise ValueError(f"it has no compression {encoding.compression!r}")
    codec = _PARQUET_CODECS[encoding.compression]
    pyarrow.parquet.write_table(
        ak.to_arrow_table(ak.Array(columns), extensionarray=False),
        file,
        row_group_size=CLUSTER_ROW_COUNT,
        compression=codec,
        compression_level=codec and encoding.compression_level,
        use_dictionary=False,
        write_page_checksum=True,
    )


def encode_columns(columns: Columns, encoding: Encoding) -> memoryview:
    """Return the content of a file with the packed, non-empty `columns`."""
    file = _MemoryFile()
    try:
        (_write_parquet if encoding.format == "parquet" else _write_root)(file, columns, encoding)
    except (TypeError, ValueError, KeyError, NotImplementedError) as error:
        types = {str(column.type.content): name for name, column in columns.items()}
        examples = ", ".join(f"{name}: {column_type}" for column_type, name in types.items())
        raise OutputError(f"format={encoding.format!r} cannot store the columns ({examples:.2000}): {error}") from None
    return file.getbuffer()
