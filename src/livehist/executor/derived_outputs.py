"""Sends the files of one chunk to the daemon, and replaces the outputs that stand for them by plain data."""

import array
import contextlib
import copy
import functools
import gc
import io
import os
import stat
from collections.abc import Container, Iterable, Sequence
from pathlib import Path
from typing import Any

import awkward as ak
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.derived_files.row_files import build_stored_name, encode_table
from livehist.derived_files.row_tables import Table, build_table
from livehist.derived_files.table_promotion import concatenate_tables, have_equal_schemas
from livehist.errors import OutputError
from livehist.events.columns import ChunkColumns
from livehist.events.composed_columns import OpenFriend
from livehist.events.formats.interface import SourceFile
from livehist.events.formats.parser import build_index
from livehist.events.index.file_index import FileIndex
from livehist.executor.protocol import AppendBlock, DeclareTarget, SealFile
from livehist.executor.sources import MemorySource, ReadChannel
from livehist.executor.stored_parts import StoredParts
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer
from livehist.model.derived import BLOCK_BYTES, ColumnNotes, DerivedPart, Encoding, Target, split_blocks
from livehist.model.derived_values import SelectedEntries, StoredRows
from livehist.model.entries import encode_entries, list_entries
from livehist.model.failures import AnalysisRefusedError
from livehist.model.joined_files import list_file_ranges
from livehist.model.queries import QueryOptions
from livehist.outputs.derived import EntryList, Rows
from livehist.outputs.limits import MAX_NESTING_DEPTH
from livehist.outputs.nodes.mapping import prefix_error
from livehist.system.descendants import list_descendants

_VISITED_CLASSES = (Rows, EntryList, dict)

_written_trees: set[tuple[Target, str]] = set()  # By this executor.


def _check_index(index: FileIndex, table: Table, encoding: Encoding) -> None:
    """Raise `OutputError` unless the file of `index` has every column and row of `table`."""
    schema, prefix = index.get_schema(), f"format={encoding.format!r} cannot store"
    if names := [name for name in table.columns if build_stored_name(name, encoding) not in schema]:
        raise OutputError(f"{prefix} the columns {names!s:.1000} under these names")
    if (row_count := index.cluster_boundaries[-1]) != table.row_count:
        raise OutputError(f"{prefix} the columns: the file would have {row_count} of {table.row_count} rows")


def _check_stored_names(rows: Rows, table: Table, columns: ChunkColumns) -> None:
    """A field may get a branch's name, as `pt` of `Jet` does. Queries read the branch, so both must be equal."""

    def is_hidden(name: str, column: ak.Array) -> bool:
        return name in columns.file_schema and not ak.array_equal(
            column, columns.read_column(name), equal_nan=True, dtype_exact=False, check_parameters=False
        )

    stored_columns = ((build_stored_name(name, rows.encoding), column) for name, column in table.columns.items())
    if names := sorted(name for name, column in stored_columns if is_hidden(name, column)):
        raise OutputError(
            f"Friend {rows.name!r} would be stored with the columns {names}, which the file's branches with other "
            "values would hide; choose other field names"
        )


def _list_writable_files(directory: Path, pid: int) -> dict[int, str]:
    """Return the path of each file under `directory` that the process `pid` has open for writing, by descriptor.

    That includes deleted ones, since the files of a discarded call are deleted.
    """
    paths, root = {}, directory.resolve()
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # It has been closed since the listing.
            if (path := link.readlink()).is_relative_to(root) and link.lstat().st_mode & stat.S_IWUSR:
                paths[int(link.name)] = str(path).removesuffix(" (deleted)")
    return paths


def _flush_streams(descriptors: Container[int]) -> None:
    for stream in gc.get_objects():
        if type(stream) in (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom):
            with contextlib.suppress(io.UnsupportedOperation, ValueError):  # It has no descriptor, or is closed.
                if stream.fileno() in descriptors:
                    stream.flush()


def _close_abandoned_files(directory: Path) -> None:
    """Refuse a file that stays open, since its writer may still have a buffer or a footer to write."""
    if paths := _list_writable_files(directory, os.getpid()):
        _flush_streams(paths)  # The collector may close a descriptor before it flushes the buffers above it.
        gc.collect()
    open_paths = list(_list_writable_files(directory, os.getpid()).values()) if paths else []
    for pid in list_descendants(os.getpid()):
        with contextlib.suppress(OSError):  # It has ended, or is untraceable.
            descendant_paths = _list_writable_files(directory, pid)
            # A fork, such as an idle member of a pool, has inherited the descriptors that the call has since closed.
            # An exiting process has no command line.
            if Path(f"/proc/{pid}/cmdline").read_bytes() not in (b"", Path("/proc/self/cmdline").read_bytes()):
                open_paths += descendant_paths.values()
    for path in open_paths:
        raise AnalysisRefusedError(
            f"it left {os.path.relpath(path, directory.resolve().parent)} open for writing, so the file could be "
            "incomplete. Each call must close the files in its output_directory, for example with a `with` block, "
            "and wait for the processes that write them."
        )


def _build_table(rows: Rows, columns: ChunkColumns) -> Table:
    return build_table(rows.records, columns, rows.encoding.format == "ttree")


def copy_table(columns: ChunkColumns, rows: Rows) -> Table | None:
    """Return a table that shares no buffer with `rows`. Without rows, or after an error, `store_outputs` builds it."""
    if len(rows.records):
        with contextlib.suppress(OutputError):
            table = _build_table(rows, columns)
            layouts = copy.deepcopy({name: column.layout.materialize() for name, column in table.columns.items()})
            return table._replace(columns={name: ak.Array(layout) for name, layout in layouts.items()})
    return None


class DerivedOutputs:
    """`position` is that of `chunk` in its run."""

    def __init__(self, channel: ReadChannel, position: int, chunk: Chunk, options: QueryOptions) -> None:
        self._channel = channel
        self._position = position
        self._chunk = chunk
        self._options = options
        self._friend_names: set[str] = set()

    def store_outputs(self, value: Any, columns: ChunkColumns, depth: int = 0) -> Any:
        """Return `value` with a replacement for each `Snapshot`, `Friend` and `EntryList` in its nested dicts."""
        if isinstance(value, Rows):
            return self._store_rows(value, columns)
        if isinstance(value, EntryList):
            return self._select_entries(value)
        if not isinstance(value, dict) or depth > MAX_NESTING_DEPTH:
            return value
        if not any(issubclass(value_class, _VISITED_CLASSES) for value_class in set(map(type, value.values()))):
            return value
        result = value
        for key, child in value.items():
            try:
                replacement = self.store_outputs(child, columns, depth + 1)
            except OutputError as error:
                raise prefix_error(error, (key,)) from None
            if replacement is not child:
                result = copy.copy(value) if result is value else result
                result[key] = replacement
        return result

    def store_directory(self, directory: Path, name: str) -> None:
        """Move the files under `directory` to the daemon, for the data set `name`."""
        _close_abandoned_files(directory)
        target = Target("files", name, self._chunk.dataset)
        self._channel.call_daemon(DeclareTarget(self._position, target))
        for path in sorted(filter(Path.is_file, directory.rglob("*"))):
            with path.open("rb") as file:
                blocks = iter(functools.partial(file.read, BLOCK_BYTES), b"")
                self._send_file(blocks, SealFile(self._position, target, os.path.relpath(path, directory)))
            path.unlink()

    def combine_parts(self, target: Target, parts: Sequence[DerivedPart], open_part: OpenFriend) -> None:
        """Write the rows of the first `parts` to one file, with the types of the remaining ones, which have no rows.

        A single part that has these types and the current layout already is not written again.
        """
        stored, part_count = StoredParts(parts, open_part), max(1, sum(part.file.entry_count > 0 for part in parts))
        templates = [item for item in map(stored.read_template, range(part_count, len(parts))) if item is not None]
        table = stored.read_part(0, 0) if part_count == 1 else None
        if table and not table.counted_names and have_equal_schemas(table, concatenate_tables([table], templates)):
            self._channel.call_daemon(DeclareTarget(self._position, target))
            return
        tables = [stored.read_part(position, parts[position].file.entry_count) for position in range(part_count)]
        assert parts[0].encoding is not None
        self._store_table(target, parts[0].encoding, concatenate_tables(tables, templates))

    def _store_rows(self, rows: Rows, columns: ChunkColumns) -> StoredRows:
        target, records = Target(rows.kind, rows.name, self._chunk.dataset, rows.replace), rows.records
        captured_table = rows.get_table()
        if rows.kind == "friend":
            self._check_friend(rows, columns)
        tree = target, rows.encoding.tree
        # A data set without rows keeps one file with its columns. The few chunks with moments always write one.
        if len(records) or self._chunk.has_moments or not self._chunk.stop or tree not in _written_trees:
            table = captured_table or _build_table(rows, columns)
            if rows.kind == "friend":
                _check_stored_names(rows, table, columns)
            self._store_table(target, rows.encoding, table)
            _written_trees.add(tree)
        else:
            self._channel.call_daemon(DeclareTarget(self._position, target))
        return StoredRows({rows.name: len(records)})

    def _check_friend(self, rows: Rows, columns: ChunkColumns) -> None:
        if self._chunk.file.entries or self._options.sample not in (None, 1):
            raise OutputError(f"Friend {rows.name!r} needs every event, so its query cannot have entries= or sample=")
        if self._options.join_files:
            raise OutputError(f"Friend {rows.name!r} is stored per file, so its query cannot have join_files=True")
        if len(rows.records) != (event_count := self._chunk.stop - self._chunk.start):
            raise OutputError(f"Friend {rows.name!r} needs one row per event: {event_count}, not {len(rows.records)}")
        if shared_names := sorted(set(rows.records.fields).intersection(columns.file_schema.names)):
            raise OutputError(f"Friend {rows.name!r} has fields that the file's branches would hide: {shared_names}")
        if rows.name in self._friend_names:
            raise OutputError(f"two outputs are a Friend with name={rows.name!r}")
        self._friend_names.add(rows.name)

    def _select_entries(self, entry_list: EntryList) -> SelectedEntries:
        chunk = self._chunk
        if len(mask := entry_list.mask) != (event_count := len(chunk.list_entries())):
            raise OutputError(f"EntryList needs one boolean per event: {event_count}, not {len(mask)}")
        selections = []
        for file, start, stop, _ in list_file_ranges(chunk.file, chunk.start, chunk.stop):
            entries = list_entries(file.entries, start, stop)
            selected = BitMap(array.array("I", entries[mask[: len(entries)]].astype("I").tobytes()))
            selections.append((chunk.dataset, file.name, file.content_key, encode_entries(selected)))
            mask = mask[len(entries) :]
        return SelectedEntries(selections)

    def _store_table(self, target: Target, encoding: Encoding, table: Table) -> None:
        """The executor builds the index, because no process outside its sandbox may parse its file."""
        content = encode_table(table, encoding)
        read_ranges = MemorySource(content).read_ranges
        index = build_index(SourceFile(read_ranges, len(content), target.name), encoding.tree, b"")
        _check_index(index, table, encoding)
        untyped_names = tuple(build_stored_name(name, encoding) for name in table.list_untyped_names())
        omitted_columns = tuple((name, *item) for name, item in table.omitted_columns.items())
        notes = ColumnNotes(untyped_names, omitted_columns, table.counted_names, table.is_revised)
        index = replace(index, untyped_names=untyped_names)
        label = "part.parquet" if encoding.format == "parquet" else "part.root"
        self._send_file(
            read_ranges(split_blocks(len(content))),
            SealFile(self._position, target, label, encoding, index, notes=notes),
        )

    def _send_file(self, blocks: Iterable[Buffer], request: SealFile) -> None:
        for block in blocks:
            self._channel.call_daemon(AppendBlock(memoryview(block)))
        self._channel.call_daemon(request)
