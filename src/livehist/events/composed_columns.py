"""The columns of a chunk whose file has friends in other files, partition columns, or a selection of entries."""

import functools
import re
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import NamedTuple

import awkward as ak
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from livehist.errors import InvalidRequestError
from livehist.events.cache.file_cache import FileCache
from livehist.events.columns import ChunkColumns
from livehist.events.fetcher import BlockFetcher
from livehist.events.index.file_index import EntryOrder, FileIndex
from livehist.events.index.planning import plan_prediction
from livehist.events.index.schema import MAX_SCHEMA_COUNT, Branch, Schema
from livehist.events.sources import Source
from livehist.model.entries import join_entries, list_entries
from livehist.model.files import ColumnPrediction, FileRecord

EVENT_NUMBER_BRANCHES = ("event", "eventNumber")

_IDENTIFIER = re.compile(r"[A-Za-z_][\w.]*")

OpenFriend = Callable[[int], Source]  # Takes an index of `FileRecord.friends`.


class _EntryReader:
    """Reads the ascending, non-empty `entries` of one file, from only the baskets or clusters that hold them."""

    def __init__(
        self, file: FileRecord, index: FileIndex, fetcher: BlockFetcher, cache: FileCache, entries: NDArray[np.int64]
    ) -> None:
        self.fetcher = fetcher
        self.index = index
        self._file = file
        self._cache = cache
        self._entries = entries
        self._columns_by_range: dict[tuple[int, int], ChunkColumns] = {}

    def read_layout(self, name: str) -> ak.contents.Content:
        branch = self._open_range(0, 0).get_branch(name)
        ranges = join_entries(self._entries, np.searchsorted(self._list_stops(branch), self._entries, "right"))
        predictions = (ColumnPrediction(frozenset([name]), start, stop) for start, stop in ranges)
        spans = self._cache.get_spans(self._file)
        self.fetcher.request_blocks(
            block_range for item in predictions for block_range in plan_prediction(self.index, item, spans)
        )
        layout = _concatenate_layouts([self._open_range(start, stop).read_layout(name) for start, stop in ranges])
        if layout.length == len(self._entries):
            return layout
        read_entries = np.concatenate([np.arange(start, stop) for start, stop in ranges])
        return layout[read_entries.searchsorted(self._entries)].to_packed()

    def _list_stops(self, branch: Branch) -> NDArray[np.int64]:
        """Return the entries at which the units end that `branch` is read in."""
        if branch.values is None or branch.offsets is not None:
            return np.array(self.index.cluster_boundaries)
        return self.index.list_block_stops(branch.values)

    def _open_range(self, start: int, stop: int) -> ChunkColumns:
        if (start, stop) not in self._columns_by_range:
            prediction = ColumnPrediction(frozenset(), start, stop)
            columns = ChunkColumns(self._file, prediction, self.index, self.fetcher, self._cache, set())
            self._columns_by_range[start, stop] = columns
        return self._columns_by_range[start, stop]


def _concatenate_layouts(layouts: list[ak.contents.Content]) -> ak.contents.Content:
    return layouts[0] if len(layouts) == 1 else ak.concatenate(layouts, highlevel=False).to_packed()


@functools.lru_cache(MAX_SCHEMA_COUNT)
def _unite_schemas(*schemas: Schema) -> Schema:
    """Return the branches of a friend's parts. One that some parts lack is refused, so that no default replaces it."""
    if len(schemas) == 1:
        return schemas[0]
    branches: dict[str, Branch] = {}
    for branch in (branch for schema in schemas for branch in schema.branches):
        is_common = all(branch.name in schema for schema in schemas)
        refusal = branch.refusal if is_common else "is in only a part of its friend; write it in every chunk"
        branches.setdefault(branch.name, replace(branch, refusal=refusal))
    return Schema(list(branches.values()))


class _ComposedSchema(NamedTuple):
    schema: Schema
    origin_by_name: dict[str, tuple[str, str]]  # The friend, and the name of the branch in its file.


@functools.lru_cache(MAX_SCHEMA_COUNT)
def _compose_schemas(
    main_schema: Schema, friend_schemas: tuple[tuple[str, Schema], ...], partitions: tuple[Branch, ...]
) -> _ComposedSchema:
    """A friend's branch keeps its name if that is unique, and is otherwise called `friend.branch`."""
    name_counts = Counter(name for _, schema in friend_schemas for name in schema.names)
    branches, origin_by_name = {}, {}
    for friend, schema in friend_schemas:
        for name in schema.names:
            alias = f"{friend}.{name}" if name in main_schema or name_counts[name] > 1 else name
            branches[alias], origin_by_name[alias] = replace(schema[name], name=alias, path=alias), (friend, name)
            if alias != name and name not in main_schema:
                refusal = f"is in several friends; select one, as in events[{alias!r}]"
                branches[name] = replace(schema[name], path=name, refusal=refusal, is_listed=False)
    return _ComposedSchema(Schema([*main_schema.branches, *partitions, *branches.values()]), origin_by_name)


class ComposedColumns(ChunkColumns):
    """It numbers the selected entries from `start` on, so `stop - start` is the number of events here too."""

    def __init__(
        self,
        file: FileRecord,
        prediction: ColumnPrediction,
        index: FileIndex,
        fetcher: BlockFetcher,
        cache: FileCache,
        used_names: set[str],
        open_friend: OpenFriend,
        partition_values: dict[str, ak.contents.Content],
    ) -> None:
        super().__init__(file, prediction, index, fetcher, cache, used_names)
        entries = list_entries(file.entries, self.start, self.stop)
        self.stop = self.start + len(entries)
        entries = entries if len(entries) else np.array([self.start])  # A halved chunk may have none, but has a schema.
        self._own_readers = [_EntryReader(file, index, fetcher, cache, entries)] if file.entries else []
        self._readers_by_friend: dict[str, list[_EntryReader]] = defaultdict(list)
        self._unchecked_friends: set[str] = set()
        for position, part in enumerate(file.friends):
            first, end = entries.searchsorted([part.start, part.stop])
            if first < end or not (file.entry_count and part.file.entry_count):
                part_index = cache.load_index(source := open_friend(position), part.file)
                if part.file.alignment is None:
                    self._unchecked_friends.add(part.name)
                    part_index = cache.upgrade_index(source, part.file, part_index)
                part_fetcher = BlockFetcher(source, part_index, part.file.size)
                reader = _EntryReader(part.file, part_index, part_fetcher, cache, entries[first:end] - part.start)
                self._readers_by_friend[part.name].append(reader)
        indexes = {
            name: {reader.index.schema_key: reader.index for reader in readers}
            for name, readers in self._readers_by_friend.items()
        }
        schemas = tuple(
            (name, _unite_schemas(*(item.get_schema() for item in items.values()))) for name, items in indexes.items()
        )
        self._partition_values = partition_values
        partitions = tuple(Branch(name, name, value.form.to_json()) for name, value in self._partition_values.items())
        self.schema, self._origin_by_name = _compose_schemas(self.file_schema, schemas, partitions)
        self.schema_key = (index.schema_key, partitions, *((name, *items) for name, items in indexes.items()))
        self.branch_names = self.schema.names

    @property
    def bytes_read(self) -> int:
        return sum(fetcher.bytes_read for fetcher in self._list_fetchers())

    @property
    def read_seconds(self) -> float:
        return sum(fetcher.read_seconds for fetcher in self._list_fetchers())

    def is_parquet_branch(self, name: str) -> bool:
        readers, _ = self._find_readers(self.get_branch(name))
        return (readers[0].index if readers else self.index).is_parquet

    def estimate_entry_bytes(self, name: str) -> float:
        if name in self._partition_values:
            return 0.0
        readers, file_name = self._find_readers(self.get_branch(name))
        index = readers[0].index if readers else self.index
        return index.estimate_entry_bytes(index.get_schema()[file_name]) if file_name in index.get_schema() else 0.0

    def _list_fetchers(self) -> list[BlockFetcher]:
        return [self._fetcher, *(reader.fetcher for readers in self._readers_by_friend.values() for reader in readers)]

    def _find_readers(self, branch: Branch) -> tuple[list[_EntryReader], str]:
        """Return the readers of `branch` and its name in their files. The base class reads a branch without any."""
        if branch.name not in self._origin_by_name:
            return self._own_readers, branch.name
        friend, name = self._origin_by_name[branch.name]
        return self._readers_by_friend[friend], name

    def _decode_branches(self, branches: list[Branch]) -> None:
        for branch in branches:
            if self._find_readers(branch)[0]:
                self._layouts[branch.name] = self._read_structured(branch)
                self._buffers[branch.name] = self._extract_buffers(branch)
        super()._decode_branches([branch for branch in branches if branch.name not in self._buffers])

    def _read_structured(self, branch: Branch) -> ak.contents.Content:
        if (value := self._partition_values.get(branch.name)) is not None:
            return value[np.zeros(self.stop - self.start, np.int64)].to_packed()
        readers, name = self._find_readers(branch)
        if not readers or self.start == self.stop:
            return super()._read_structured(branch)
        self._check_refusal(branch.name)
        with self.guard_read():
            if branch.name in self._origin_by_name:
                self._check_alignment(self._origin_by_name[branch.name][0])
            return _concatenate_layouts([reader.read_layout(name) for reader in readers])

    def _list_key_names(self, friend: str) -> list[str]:
        """Return the branches that identify an event in both files. Raise if ROOT would not join by entry number."""
        index = self._readers_by_friend[friend][0].index
        order, schema = index.entry_order or EntryOrder(), index.get_schema()
        index_names = [name for name in _IDENTIFIER.findall(" ".join(order.index_expressions)) if name in schema]
        event_names = [name for name in EVENT_NUMBER_BRANCHES if name in schema and name in self.file_schema]
        if index_names and all(name in self.file_schema for name in index_names):
            return [*index_names, *event_names]
        if order.index_expressions:
            reason = f"which lacks a branch of its TTreeIndex {order.index_expressions}"
        elif not event_names and (order.is_reshuffled or (self.index.entry_order or order).is_reshuffled):
            reason = "because one of the trees has the bit kEntriesReshuffled; write it with a single thread"
        else:
            return event_names
        raise InvalidRequestError(f"friend {friend!r} may be misaligned with {self.file.name}, {reason}")

    def _check_alignment(self, friend: str) -> None:
        """Equal entry counts do not prove that the rows of an attached friend are those of the same events."""
        if friend not in self._unchecked_friends:
            return
        (reader,) = self._readers_by_friend[friend]
        for name in self._list_key_names(friend):
            if not ak.all(self.read_column(name) == ak.Array(reader.read_layout(name))):
                raise InvalidRequestError(
                    f"friend {friend!r} is misaligned: its branch {name!r} differs from that of {self.file.name}; "
                    "rows are matched by entry number, not by a TTreeIndex"
                )
        self._unchecked_friends.remove(friend)
