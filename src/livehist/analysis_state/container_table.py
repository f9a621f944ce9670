"""Finds the changes to many dicts and lists, in a time that depends only on those that a chunk has used.

Python code cannot modify an object without counting a reference to it, which writes to the page of its header.
"""

import functools
import itertools
import operator
from collections.abc import Collection, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from livehist.analysis_state.state_records import CollectionRecord, DictRecord, Record
from livehist.system.written_pages import AddressRanges, PageWatch, find_spans

_ROW_TYPES = frozenset({dict, list})
_MIN_ROW_COUNT, _BLOCK_ROW_COUNT = 2000, 1000
_MIN_ITEM_COUNT, _MIN_LONG_ROW_LENGTH = 50_000, 200


def select_rows(values: list[Any]) -> list[Any]:
    """Return those of `values` that are worth a `ContainerTable`, if any."""
    if len(rows := [value for value in values if type(value) in _ROW_TYPES]) >= _MIN_ROW_COUNT:
        return rows
    rows = [row for row in rows if len(row) >= _MIN_LONG_ROW_LENGTH]
    return rows if sum(map(len, rows)) >= _MIN_ITEM_COUNT else []


def get_ids(values: list[Any]) -> NDArray[np.intp]:
    """Return the `id` of each of `values`. `id` itself calls the executor's audit hook, which triples its time."""
    return np.frombuffer(np.fromiter(values, object, len(values)).tobytes(), np.intp)


def _iter_items(rows: list[Any]) -> Iterator[Any]:
    """Yield the keys or items of all rows, and then the values of the dicts."""
    values = map(dict.values, [row for row in rows if type(row) is dict])
    return itertools.chain.from_iterable(itertools.chain(rows, values))


def _join_slices(items: list[Any], starts: NDArray[np.int64], stops: NDArray[np.int64]) -> list[Any]:
    return functools.reduce(operator.iadd, map(items.__getitem__, map(slice, starts.tolist(), stops.tolist())), [])


class ContainerTable:
    """`owner_ids` has, by the ID of an attribute dict, that of its instance. An assignment may use only the latter."""

    def __init__(self, rows: list[Any], owner_ids: Mapping[int, int]) -> None:
        self._rows, self._items, self._lengths = rows, list(_iter_items(rows)), list(map(len, rows))
        lengths = np.array(self._lengths)
        value_counts = lengths * np.fromiter(map(isinstance, rows, itertools.repeat(dict)), bool, len(rows))
        # Those of each row's keys and of its values in `_items`.
        self._offsets = np.append(0, lengths.cumsum()), np.append(0, value_counts.cumsum()) + lengths.sum()
        self._is_extracted = np.zeros(len(rows), bool)
        row_ids = get_ids(rows)
        owner_indexes = np.flatnonzero(np.isin(row_ids, np.fromiter(owner_ids, np.intp)))
        owner_addresses = np.array([owner_ids[key] for key in row_ids[owner_indexes].tolist()], np.int64)
        addresses = np.concatenate([row_ids, owner_addresses])
        order = np.argsort(addresses, kind="stable")
        self._addresses, self._indexes = addresses[order], np.append(np.arange(len(rows)), owner_indexes)[order]
        self.watch = PageWatch(find_spans(self._addresses))

    def extract_changed_rows(self, written_ranges: AddressRanges, borrowed_ids: Collection[int]) -> list[Record]:
        """Return a record of each row that has changed for the first time. `borrowed_ids` are always compared."""
        ranges = np.concatenate([written_ranges, np.fromiter(borrowed_ids, np.int64)[:, None] + np.arange(2)])
        bounds = self._addresses.searchsorted(ranges)
        parts = [self._indexes[start:stop] for start, stop in bounds[bounds[:, 0] < bounds[:, 1]].tolist()]
        candidates = np.sort(np.concatenate([self._indexes[:0], *parts]))
        indexes = candidates[(np.diff(candidates, prepend=-1) > 0) & ~self._is_extracted[candidates]]
        blocks = (indexes[start : start + _BLOCK_ROW_COUNT] for start in range(0, len(indexes), _BLOCK_ROW_COUNT))
        record_by_index = {
            index: record
            for block in filter(self._has_changed, blocks)
            for index in block.tolist()
            if (record := self._create_record(index)).has_changed()
        }
        self._is_extracted[list(record_by_index)] = True
        return list(record_by_index.values())

    def _has_changed(self, indexes: NDArray[np.int64]) -> bool:
        """Compare the rows at the ascending `indexes` in one pass, which is far faster than a record each."""
        breaks = np.flatnonzero(np.diff(indexes) > 1)
        starts, stops = indexes[np.append(0, breaks + 1)], indexes[np.append(breaks, -1)] + 1
        rows = _join_slices(self._rows, starts, stops)
        if list(map(len, rows)) != _join_slices(self._lengths, starts, stops):
            return True
        keys, values = (_join_slices(self._items, offsets[starts], offsets[stops]) for offsets in self._offsets)
        return not all(map(operator.is_, _iter_items(rows), keys + values))

    def _create_record(self, index: int) -> Record:
        keys, values = (self._items[offsets[index] : offsets[index + 1]] for offsets in self._offsets)
        record = DictRecord(row) if type(row := self._rows[index]) is dict else CollectionRecord(row)
        record.saved = dict(zip(keys, values, strict=True)) if type(row) is dict else keys
        return record
