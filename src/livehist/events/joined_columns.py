"""The columns of a chunk that joins several small files."""

import functools
from typing import Any

import awkward as ak
import numpy as np
from msgspec.structs import replace

from livehist.errors import InvalidRequestError
from livehist.events.cache.file_cache import FileCache
from livehist.events.columns import ChunkColumns
from livehist.events.decoding.decoder import Offsets
from livehist.events.index.schema import MAX_SCHEMA_COUNT, Branch, Layout, Schema
from livehist.model.files import ColumnPrediction, FileRecord


@functools.lru_cache(MAX_SCHEMA_COUNT)
def _join_schemas(*schemas: Schema) -> Schema:
    """A branch that some files lack is listed but refused, so that a test for its presence cannot go wrong."""
    if len(schemas) == 1:
        return schemas[0]
    branches = {branch.name: branch for schema in reversed(schemas) for branch in schema.branches}
    for name, branch in branches.items():
        if not all(name in schema and schema[name].form == branch.form for schema in schemas):
            refusal = "is missing or has another type in a file that is joined with it; submit without join_files"
            branches[name] = replace(branch, layout=Layout.UNINDEXED, refusal=refusal)
        elif any(schema[name].layout != branch.layout for schema in schemas):
            branches[name] = replace(branch, layout=Layout.UNINDEXED)
    return Schema(list(branches.values()))


class JoinedColumns(ChunkColumns):
    """The entries [start, stop) of the joined `file`, which `members` have, one after another."""

    def __init__(self, file: FileRecord, start: int, stop: int, members: list[ChunkColumns], cache: FileCache) -> None:
        first = members[0]
        super().__init__(file, ColumnPrediction(frozenset(), start, stop), first.index, first._fetcher, cache, set())
        self._members = members
        self._offsets_by_ids: dict[tuple[int, ...], Offsets] = {}  # The fields of a collection share them.
        self.schema = _join_schemas(*dict.fromkeys(member.schema for member in members))
        self.file_schema = self.schema if first.schema is first.file_schema else first.file_schema
        keys = tuple(dict.fromkeys(member.schema_key for member in members))
        self.schema_key, self.branch_names = keys if len(keys) > 1 else keys[0], self.schema.names

    @property
    def bytes_read(self) -> int:
        return sum(member.bytes_read for member in self._members)

    @property
    def read_seconds(self) -> float:
        return sum(member.read_seconds for member in self._members)

    def list_members(self) -> list[ChunkColumns]:
        return self._members

    def estimate_entry_bytes(self, name: str) -> float:
        return next(member for member in self._members if name in member.schema).estimate_entry_bytes(name)

    def open_file(self) -> Any:
        raise InvalidRequestError(f"{self.file.name} is joined with other files; submit without join_files to open it")

    def _decode_branches(self, branches: list[Branch]) -> None:
        with self.guard_read():
            buffers_by_member = [member.read_buffers([branch.name for branch in branches]) for member in self._members]
        for branch, buffers in zip(branches, zip(*buffers_by_member, strict=True), strict=True):
            offsets, values = zip(*buffers, strict=True)
            self._buffers[branch.name] = self._join_offsets(offsets), np.concatenate(values)

    def _join_offsets(self, parts: tuple[Any, ...]) -> Offsets | None:
        if parts[0] is None:
            return None
        if (ids := tuple(map(id, parts))) not in self._offsets_by_ids:
            self._offsets_by_ids[ids] = np.concatenate([[0], *map(np.diff, parts)]).cumsum()
        return self._offsets_by_ids[ids]

    def _read_structured(self, branch: Branch) -> ak.contents.Content:
        self._check_refusal(branch.name)
        with self.guard_read():
            layouts = [member.read_layout(branch.name) for member in self._members]
        return ak.concatenate(layouts, highlevel=False).to_packed()
