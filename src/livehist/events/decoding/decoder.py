"""The indexed read path: from the baskets or pages of an entry range to numpy arrays."""

import bisect
import contextlib
import functools
import itertools
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from livehist.events.cache.spans import SharedSpans
from livehist.events.decoding import baskets
from livehist.events.decoding.basket_keys import BasketKeys, SerializedEntries
from livehist.events.decoding.conversions import apply_conversion
from livehist.events.decoding.pages import decode_pages
from livehist.events.decoding.stored_blocks import decode_aligned_baskets
from livehist.events.fetcher import BlockFetcher
from livehist.events.index.block_ranges import BlockRange, is_shared
from livehist.events.index.file_index import FileIndex
from livehist.events.index.planning import find_list_offset, list_predicted_branches, plan_block_ranges
from livehist.events.index.schema import Branch, Layout, Stream
from livehist.model.files import ColumnPrediction

T = TypeVar("T")
Offsets = NDArray[np.int64]
ColumnBuffers = tuple[Offsets | None, NDArray[Any]]

_NO_OFFSETS = np.empty(0, np.int64)


def _rebase_offsets(offsets: Offsets) -> Offsets:
    return offsets - offsets[0] if offsets[0] else offsets


def _select_overlap(block_range: BlockRange, start: int, stop: int) -> slice:
    return slice(max(start - block_range.start, 0), stop - block_range.start)


def _needs_copy(block_ranges: list[BlockRange], start: int, stop: int) -> bool:
    return len(block_ranges) != 1 or is_shared(block_ranges[0].start, block_ranges[0].stop, start, stop)


def _concatenate_values(parts: list[NDArray[Any]], stream: Stream, item_shape: tuple[int, ...]) -> NDArray[Any]:
    return np.concatenate(parts) if parts else np.empty((0, *item_shape), stream.dtype)


class RangeDecoder:
    """Decodes the entries of `prediction`'s range from indexed branches. A collection's branches share their offsets.

    Its methods raise `ValueError`, `struct.error` or a codec's error for corrupt data.
    """

    def __init__(
        self, index: FileIndex, fetcher: BlockFetcher, spans: SharedSpans, prediction: ColumnPrediction
    ) -> None:
        self._index = index
        self._schema = index.get_schema()
        self._spans = spans
        self._fetcher = fetcher
        self._prediction = prediction
        self._start = prediction.start
        self._stop = prediction.stop
        self._aligned_values: dict[int, NDArray[Any]] = {}  # By stream ID.
        self._flat_values: dict[BlockRange, NDArray[Any]] = {}
        self._offsets_by_range: dict[tuple[str | int, int, int], Offsets] = {}
        self._offsets_by_collection: dict[str | int, Offsets] = {}
        self._data_sizes: dict[tuple[str, int, int, tuple[int, ...]], list[int]] = {}

    def fetch_branches(self, branches: list[Branch]) -> None:
        """Request the block ranges of `branches` all at once."""
        if branches := [branch for branch in branches if branch.name not in self._fetcher.planned_names]:
            self._fetcher.request_blocks(plan_block_ranges(self._index, branches, self._start, self._stop, self._spans))

    def decode_branch(self, branch: Branch) -> ColumnBuffers:
        offsets, stored = self._decode_aligned_lists(branch) or self._decode_stored_numbers(branch)
        return offsets, apply_conversion(stored, branch.conversion)

    def extract_entries(self, branch: Branch) -> list[SerializedEntries]:
        """Return the bytes of the entries, by basket."""
        assert branch.values is not None
        parts = []
        for block_range in self._index.find_block_ranges(branch.values, self._start, self._stop):
            entries = self._load_range(
                block_range, lambda block_range: baskets.extract_entries(self._take_baskets(block_range))
            )
            parts += [part.copy_range(max(self._start - first, 0), self._stop - first) for first, part in entries]
        return parts

    def _decode_stored_numbers(self, branch: Branch) -> ColumnBuffers:
        if branch.offsets is not None:
            return self._decode_page_list(branch, branch.offsets)
        assert branch.values is not None
        if branch.layout is Layout.PAGE_FLAT:
            return None, self._decode_elements(branch.values, self._start, self._stop)
        if branch.layout is Layout.BASKET_FLAT:
            values = self._decode_flat_baskets(branch, self._start, self._stop)
            # An analysis can modify the result in place, and the lists that it reads later need the stored counts.
            return None, values.copy() if branch.values in self._schema.counter_streams else values
        return self._decode_list_baskets(branch, branch.values)

    def _decode_aligned_values(self, branch: Branch, stream: Stream, offsets: Offsets) -> NDArray[Any] | None:
        """Decode predicted baskets that end with this range in one compiled call. The general path names any fault."""
        if (blocks := self._fetcher.find_aligned_blocks(stream.id)) is None:
            return None
        dtype, item_size, swap_size = baskets.describe_items(stream.dtype, branch.item_shape)
        content = decode_aligned_baskets(blocks, self._index.tables, self._start, offsets, item_size, swap_size)
        if content is None:
            return None
        self._fetcher.release_aligned_blocks(stream.id)
        return content.view(dtype).reshape(-1, *branch.item_shape) if branch.item_shape else content.view(dtype)

    def _decode_aligned_lists(self, branch: Branch) -> ColumnBuffers | None:
        if (counter := branch.counter) is None or branch.header_size or (stream := branch.values) is None:
            return None
        if not self._fetcher.is_aligned(stream.id):
            return None
        offsets = self._read_offsets(counter, self._start, self._stop)
        if (values := self._decode_aligned_values(branch, stream, offsets)) is None:
            return None
        return self._offsets_by_collection.setdefault(counter, offsets), values

    def _load_range(
        self, block_range: BlockRange, decode: Callable[[BlockRange], T], used_range: tuple[int, int] | None = None
    ) -> T:
        """Decode `block_range`, and keep it if other chunks need it. `used_range` has this chunk's page elements."""
        start, stop = block_range.start, block_range.stop
        if is_shared(start, stop, *(used_range or (self._start, self._stop))):
            return self._spans.load_span(block_range.stream.id, start, stop, lambda: decode(block_range))
        return decode(block_range)

    def _take_baskets(self, block_range: BlockRange) -> baskets.Baskets:
        return baskets.open_baskets(block_range, self._fetcher.take_content(block_range))

    def _decode_flat_range(self, branch: Branch, block_range: BlockRange) -> NDArray[Any]:
        loaded = self._take_baskets(block_range)
        keys, item_size = loaded.keys, baskets.compute_item_size(block_range.stream.dtype, branch.item_shape)
        if keys.data_sizes != [(end - first) * item_size for first, end in itertools.pairwise(keys.boundaries)]:
            raise ValueError(f"a basket does not have {item_size} bytes per entry")
        return baskets.decode_values(loaded, block_range.stream.dtype, branch.item_shape)

    def _decode_flat_baskets(self, branch: Branch, start: int, stop: int) -> NDArray[Any]:
        assert branch.values is not None
        if start == self._start and stop == self._stop:
            values = self._aligned_values.get(branch.values.id)
            values = self._decode_aligned_values(branch, branch.values, _NO_OFFSETS) if values is None else values
            if values is not None:
                return self._aligned_values.setdefault(branch.values.id, values)
        block_ranges = self._index.find_block_ranges(branch.values, start, stop)
        decode, parts = functools.partial(self._decode_flat_range, branch), []
        for block_range in block_ranges:
            if block_range not in self._flat_values:
                self._flat_values[block_range] = self._load_range(block_range, decode)
            parts.append(self._flat_values[block_range][_select_overlap(block_range, start, stop)])
        if _needs_copy(block_ranges, start, stop):
            return _concatenate_values(parts, branch.values, branch.item_shape)
        return parts[0]

    def _read_offsets(self, counter: str, start: int, stop: int) -> Offsets:
        if (offsets := self._offsets_by_range.get(key := (counter, start, stop))) is None:
            counts = self._decode_flat_baskets(self._schema[counter], start, stop)
            offsets = self._offsets_by_range[key] = baskets.compute_offsets(counts)
        return offsets

    def _read_counter_offsets(self, counter: str, item_size: int, header_size: int, keys: BasketKeys) -> Offsets | None:
        """Return the offsets of the baskets' lists, or None if `counter` disagrees with a basket's size."""
        boundaries = keys.boundaries
        offsets = self._read_offsets(counter, boundaries[0], boundaries[-1])
        if (sizes_key := (counter, item_size, header_size, tuple(boundaries))) not in self._data_sizes:
            entries = np.array(boundaries) - boundaries[0]
            ends = offsets[entries] * item_size + entries * header_size
            self._data_sizes[sizes_key] = (ends[1:] - ends[:-1]).tolist()
        return offsets if self._data_sizes[sizes_key] == keys.data_sizes else None

    def _decode_list_range(self, branch: Branch, block_range: BlockRange) -> tuple[Offsets, NDArray[Any], bool]:
        """Return the offsets, the values, and whether the offsets are those of the branch's counter."""
        loaded, dtype = self._take_baskets(block_range), block_range.stream.dtype
        if branch.counter is not None:
            item_size = baskets.compute_item_size(dtype, branch.item_shape)
            offsets = self._read_counter_offsets(branch.counter, item_size, branch.header_size, loaded.keys)
            if offsets is not None:
                # The list of a pointer member follows one byte that tells whether the pointer is null.
                markers = offsets[:-1] * item_size + np.arange(len(offsets) - 1) if branch.header_size else None
                return offsets, baskets.decode_values(loaded, dtype, branch.item_shape, markers), True
        return *baskets.decode_lists(loaded, dtype, branch.item_shape, branch.header_size), False

    def _decode_list_baskets(self, branch: Branch, stream: Stream) -> ColumnBuffers:
        block_ranges = self._index.find_block_ranges(stream, self._start, self._stop)
        offset_parts, value_parts, collection = [], [], branch.counter or stream.id
        decode = functools.partial(self._decode_list_range, branch)
        for block_range in block_ranges:
            offsets, values, is_counted = self._load_range(block_range, decode)
            offset_parts.append(offsets := offsets[_select_overlap(block_range, self._start, self._stop + 1)])
            value_parts.append(values[offsets[0] : offsets[-1]])
            collection = collection if is_counted else stream.id
        if not _needs_copy(block_ranges, self._start, self._stop):
            return self._share_offsets(collection, lambda: _rebase_offsets(offset_parts[0])), value_parts[0]

        def concatenate_offsets() -> Offsets:
            if len(offset_parts) == 1:
                return offset_parts[0] - offset_parts[0].item(0)
            return np.concatenate([[0], *map(np.diff, offset_parts)]).cumsum()

        values = _concatenate_values(value_parts, stream, branch.item_shape)
        return self._share_offsets(collection, concatenate_offsets), values

    def _share_offsets(self, collection: str | int, build_offsets: Callable[[], Offsets]) -> Offsets:
        if collection not in self._offsets_by_collection:
            self._offsets_by_collection[collection] = build_offsets()
        return self._offsets_by_collection[collection]

    def _decode_page_range(self, block_range: BlockRange) -> NDArray[Any]:
        return decode_pages(block_range, self._fetcher.take_content(block_range))

    def _decode_elements(self, stream: Stream, start: int, stop: int) -> NDArray[Any]:
        block_ranges = self._index.find_block_ranges(stream, start, stop)
        self._fetcher.request_blocks(self._spans.omit_decoded(block_ranges))
        parts = []
        for block_range in block_ranges:
            values = self._load_range(block_range, self._decode_page_range, (start, stop))
            parts.append(values[_select_overlap(block_range, start, stop)])
        return _concatenate_values(parts, stream, ()) if _needs_copy(block_ranges, start, stop) else parts[0]

    def _decode_page_offsets(self, stream: Stream) -> Offsets:
        """Return offsets from the start of the file. A page stores the end of each list relative to its cluster."""
        first_offset = find_list_offset(self._index, stream, self._start)
        first = self._start - (first_offset is None)
        offsets = np.empty(self._stop - self._start + 1, np.int64)
        offsets[0] = first_offset or 0
        ends = offsets[first + 1 - self._start :]
        ends[:] = self._decode_elements(stream, first, self._stop)
        boundaries, bases = self._index.cluster_boundaries, self._index.cluster_offsets[stream.id]
        for cluster in range(bisect.bisect_right(boundaries, first) - 1, bisect.bisect_left(boundaries, self._stop)):
            ends[max(boundaries[cluster] - first, 0) : boundaries[cluster + 1] - first] += bases[cluster]
        if offsets[0] < 0 or (offsets[1:] < offsets[:-1]).any():
            raise ValueError("its list offsets do not ascend")
        return offsets

    def _is_cluster_aligned(self, offsets: Stream) -> bool:
        return all(find_list_offset(self._index, offsets, entry) is not None for entry in (self._start, self._stop))

    def _predict_elements(self, offsets: Stream, start: int, stop: int) -> None:
        """Within a cluster, the pages of a collection's elements [start, stop) are known only from its offsets."""
        for branch in list_predicted_branches(self._index, self._prediction):
            if branch.offsets == offsets and branch.values is not None:
                with contextlib.suppress(ValueError):  # The branch is too short, which matters only if it is read.
                    block_ranges = self._index.find_block_ranges(branch.values, start, stop)
                    self._fetcher.predict_blocks(self._spans.omit_decoded(block_ranges))

    def _decode_page_list(self, branch: Branch, stream: Stream) -> ColumnBuffers:
        key = stream.id, self._start, self._stop
        if (offsets := self._offsets_by_range.get(key)) is None:
            offsets = self._offsets_by_range[key] = self._decode_page_offsets(stream)
            if not self._is_cluster_aligned(stream):
                self._predict_elements(stream, offsets.item(0), offsets.item(-1))
        if branch.values is None:
            return None, np.diff(offsets).astype(stream.dtype, copy=False)
        values = self._decode_elements(branch.values, offsets.item(0), offsets.item(-1))
        return self._share_offsets(stream.id, lambda: _rebase_offsets(offsets)), values
