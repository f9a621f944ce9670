"""Writes records as an RNTuple, a TTree or a Parquet table, in memory."""

import functools
import io
import re
from collections.abc import Callable
from typing import Any

import awkward as ak
import numpy as np
import uproot
import xxhash
from cachetools import LRUCache, cached

from livehist.derived_files.row_tables import Columns, Table, find_unused_name
from livehist.errors import OutputError
from livehist.export.root_tables import write_rntuple
from livehist.model.chunks import DEFAULT_CHUNK_SIZE
from livehist.model.derived import Encoding

CLUSTER_ROW_COUNT = DEFAULT_CHUNK_SIZE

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


def build_stored_name(name: str, encoding: Encoding) -> str:
    """Replace what separates the parts of a path in ROOT, and the brackets that a TTree takes for a size."""
    if encoding.format == "ttree":
        return re.sub(r"[./\[]", "_", name).replace("]", "")
    return name if encoding.format == "parquet" else re.sub("[./]", "_", name)


def _assign_root_names(table: Table, encoding: Encoding) -> Table:
    build_name, columns = functools.partial(build_stored_name, encoding=encoding), {}
    for name, column in table.columns.items():
        if (root_name := build_name(name)) in columns:
            raise ValueError(f"two columns would both be called {root_name!r}")
        columns[root_name] = column
    counters = {build_name(name): build_name(item) for name, item in table.counters.items()}
    return table._replace(columns=columns, counters=counters)


def _assign_counters(table: Table) -> dict[str, str]:
    """Return the counter branch that each column needs if it is a list. One that shares none gets its own."""
    counters, taken_names = dict(table.counters), {*table.columns, *table.counters.values()}
    for name in table.columns:
        if name not in counters:
            counters[name] = find_unused_name(f"n{name}", taken_names)
            taken_names.add(counters[name])
    return counters


def _fill_unknown_type(layout: Any, **_: Any) -> Any:
    return layout.to_NumpyArray("float64") if layout.is_unknown else None


def _replace_empty_arrays(layout: Any, continuation: Callable[[], Any], **_: Any) -> Any:
    """No format stores the fixed size 0, so such arrays become lists."""
    layout = continuation()
    return layout.to_ListOffsetArray64(True) if layout.is_regular and layout.is_list and not layout.size else layout


def _fill_empty_option(layout: Any, **_: Any) -> Any:
    """`ak.to_arrow_table` needs an item to put beneath the missing values."""
    if isinstance(layout, ak.contents.IndexedOptionArray) and not layout.content.length:
        return layout.copy(content=layout.content.form.length_one_array())
    return None


def _transform_columns(columns: Columns, type_pattern: str, transformation: Callable[..., Any]) -> Columns:
    return {
        name: ak.transform(transformation, column, numpy_to_regular=True)
        if re.search(type_pattern, str(column.type.content))
        else column
        for name, column in columns.items()
    }


def _remove_options(name: str, layout: Any) -> Any:
    if layout.is_option:
        if (present := layout.project()).length < layout.length:
            raise ValueError(f"column {name!r} has missing values; replace them with ak.fill_none")
        return _remove_options(name, present.to_packed())
    return layout.copy(content=_remove_options(name, layout.content)) if layout.is_list else layout


def _split_clusters(columns: Columns) -> list[Columns]:
    if (row_count := len(next(iter(columns.values())))) <= CLUSTER_ROW_COUNT:
        return [columns]
    return [
        {name: column[start : start + CLUSTER_ROW_COUNT] for name, column in columns.items()}
        for start in range(0, row_count, CLUSTER_ROW_COUNT)
    ]


def _write_ttree(directory: uproot.WritableDirectory, tree_name: str, table: Table) -> None:
    branches = {name: ak.Array(_remove_options(name, column.layout)) for name, column in table.columns.items()}
    types = {name: column.type.content for name, column in branches.items()}
    tree = directory.mktree(tree_name, types, counter_name=_assign_counters(table).__getitem__)
    for cluster in _split_clusters(branches) if table.row_count else ():
        tree.extend(cluster)


def _write_rntuple(directory: uproot.WritableDirectory, tree_name: str, table: Table) -> None:
    write_rntuple(directory, tree_name, list(map(ak.Array, _split_clusters(table.columns))))


def _check_root_dtypes(columns: Columns) -> None:
    for name, column in columns.items():
        for dtype in column.layout.form.column_types():
            if isinstance(dtype, np.dtype) and dtype.kind not in "biu" and dtype not in (np.float32, np.float64):
                raise TypeError(
                    f"column {name!r} has the dtype {dtype}; convert it to booleans, integers, float32 or float64"
                )


def _write_root(file: _MemoryFile, table: Table, encoding: Encoding) -> None:
    _check_root_dtypes(table.columns)
    codec = None if encoding.compression == "none" else _create_codec(encoding)
    write_tree = _write_ttree if encoding.format == "ttree" else _write_rntuple
    with uproot.recreate(file, compression=codec) as directory:
        write_tree(directory, encoding.tree, _assign_root_names(table, encoding))


def _write_parquet(file: _MemoryFile, table: Table, encoding: Encoding) -> None:
    import pyarrow.parquet

    if encoding.compression not in _PARQUET_CODECS:
        raise ValueError(f"it has no compression {encoding.compression!r}")
    codec = _PARQUET_CODECS[encoding.compression]
    pyarrow.parquet.write_table(
        ak.to_arrow_table(
            ak.Array(_transform_columns(table.columns, r"\?|option\[", _fill_empty_option)), extensionarray=False
        ),
        file,
        row_group_size=CLUSTER_ROW_COUNT,
        compression=codec,
        compression_level=codec and encoding.compression_level,
        use_dictionary=False,
        write_page_checksum=True,
    )


def encode_table(table: Table, encoding: Encoding) -> memoryview:
    """Return the content of a file with the columns of `table`. The type `unknown` is stored as float64."""
    file, columns = _MemoryFile(), dict(table.columns)
    columns |= {name: ak.transform(_fill_unknown_type, columns[name]) for name in table.list_untyped_names()}
    columns = _transform_columns(columns, r"\b0 \* ", _replace_empty_arrays)
    write_file = _write_parquet if encoding.format == "parquet" else _write_root
    try:
        write_file(file, table._replace(columns=columns), encoding)
    except (TypeError, ValueError, LookupError, NotImplementedError) as error:
        types = {str(column.type.content): name for name, column in columns.items()}
        examples = ", ".join(f"{name}: {column_type}" for column_type, name in types.items())
        raise OutputError(f"format={encoding.format!r} cannot store the columns ({examples:.2000}): {error}") from None
    return file.getbuffer()
