"""The indexed read path: from the baskets or pages of an entry range to numpy arrays."""

import itertools
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from livehist.events import baskets
from livehist.events.basket_keys import Baskets, SerializedEntries, parse_baskets
from livehist.events.cache import LruCache
from livehist.events.conversions import apply_conversion
from livehist.events.fetcher import BlockFetcher
from livehist.events.index import FileIndex
from livehist.events.pages import decode_pages
from livehist.events.planning import plan_ranges
from livehist.events.schema import Branch, Layout, Stream

Offsets = NDArray[np.int64]
ColumnBuffers = tuple[Offsets | None, NDArray[Any]]


def _rebase_offsets(offsets: Offsets) -> Offsets:
    return offsets - offsets[0] if offsets[0] else offsets


class RangeDecoder:
    """Decodes the entries [start, stop) of indexed branches. Branches of one collection share an offsets array.

    Its methods raise `ValueError`, `struct.error` or a codec's error for corrupt data.
    """

    def __init__(
        self, index: FileIndex, fetcher: BlockFetcher, shared_baskets: LruCache[bytes], start: int, stop: int
    ) -> None:
        self._index = index
        self._schema = index.get_schema()
        self._shared_baskets = shared_baskets
        self._fetcher = fetcher
        self._start = start
        self._stop = stop
        self._flat_values: dict[tuple[str, int, int], NDArray[Any]] = {}
        self._offsets_by_range: dict[tuple[str | int, int, int], Offsets] = {}
        self._offsets_by_collection: dict[str | int, Offsets] = {}

    def fetch_branches(self, branches: list[Branch]) -> None:
        """Request the blocks of `branches` that have not been requested yet, all at once."""
        if ranges := plan_ranges(self._index, branches, self._start, self._stop, self._fetcher.planned):
            self._fetcher.request_ranges(ranges)

    def decode_branch(self, branch: Branch) -> ColumnBuffers:
        offsets, stored = self._decode_stored_numbers(branch)
        return offsets, apply_conversion(stored, branch.conversion)

    def extract_entries(self, branch: Branch) -> list[SerializedEntries]:
        assert branch.values is not None
        loaded = self._load_baskets(branch.values, self._start, self._stop)
        return baskets.extract_entries(loaded, self._decompress_basket, self._start, self._stop)

    def _decode_stored_numbers(self, branch: Branch) -> ColumnBuffers:
        if branch.offsets is not None:
            return self._decode_page_list(branch, branch.offsets)
        assert branch.values is not None
        if branch.layout is Layout.PAGE_FLAT:
            return None, self._decode_elements(branch.values, self._start, self._stop)
        if branch.layout is Layout.BASKET_FLAT:
            return None, self._decode_flat_baskets(branch, self._start, self._stop)
        return self._decode_list_baskets(branch, branch.values)

    def _load_baskets(self, stream: Stream, start: int, stop: int) -> Baskets:
        blocks = self._index.find_blocks(stream.id, start, stop)
        return parse_baskets(blocks, self._fetcher.take_payloads(blocks))

    def _decompress_basket(self, loaded: Baskets, index: int, destination: memoryview) -> None:
        """Keep a basket that later chunks need too. At ROOT's default cluster size, one may span four chunks."""
        extends_past_stop = loaded.boundaries[index + 1] > self._stop
        if loaded.boundaries[index] >= self._start and not extends_past_stop:
            baskets.decompress_basket(loaded, index, destination)
            return
        key = xxhash.xxh3_128_digest(loaded.payloads[index]), len(destination)
        if (content := self._shared_baskets.get(key)) is not None:
            destination[:] = content
            return
        baskets.decompress_basket(loaded, index, destination)
        if extends_past_stop:
            self._shared_baskets.put(key, bytes(destination), len(destination))

    def _decode_flat_baskets(self, branch: Branch, start: int, stop: int) -> NDArray[Any]:
        assert branch.values is not None
        key = branch.name, start, stop
        if key not in self._flat_values:
            loaded = self._load_baskets(branch.values, start, stop)
            item_size = baskets.compute_item_size(branch.values.dtype, branch.item_shape)
            if loaded.data_sizes != [(end - first) * item_size for first, end in itertools.pairwise(loaded.boundaries)]:
                raise ValueError(f"a basket does not have {item_size} bytes per entry")
            values = baskets.decode_values(loaded, self._decompress_basket, branch.values.dtype, branch.item_shape)
            self._flat_values[key] = values[start - loaded.boundaries[0] : stop - loaded.boundaries[0]]
        return self._flat_values[key]

    def _read_counter_offsets(self, counter: str, item_size: int, header_size: int, loaded: Baskets) -> Offsets | None:
        """Return the offsets of the lists in `loaded`, or None if `counter` disagrees with a basket's size."""
        boundaries = loaded.boundaries
        key = counter, boundaries[0], boundaries[-1]
        if key not in self._offsets_by_range:
            counts = self._decode_flat_baskets(self._schema[counter], boundaries[0], boundaries[-1])
            self._offsets_by_range[key] = baskets.compute_offsets(counts)
        offsets = self._offsets_by_range[key]
        entry_counts = [boundary - boundaries[0] for boundary in boundaries[1:]]
        expected_ends = [offsets.item(count) * item_size + count * header_size for count in entry_counts]
        return offsets if expected_ends == list(itertools.accumulate(loaded.data_sizes)) else None

    def _decode_list_baskets(self, branch: Branch, stream: Stream) -> ColumnBuffers:
        loaded = self._load_baskets(stream, self._start, self._stop)
        selected = slice(self._start - loaded.boundaries[0], self._stop - loaded.boundaries[0] + 1)
        if branch.counter is not None:
            item_size = baskets.compute_item_size(stream.dtype, branch.item_shape)
            offsets = self._read_counter_offsets(branch.counter, item_size, branch.header_size, loaded)
            if offsets is not None:
                # The list of a pointer member follows one byte that tells whether the pointer is null.
                markers = offsets[:-1] * item_size + np.arange(len(offsets) - 1) if branch.header_size else None
                values = baskets.decode_values(
                    loaded, self._decompress_basket, stream.dtype, branch.item_shape, markers
                )
                offsets = offsets[selected]
                return self._share_offsets(branch.counter, offsets), values[offsets[0] : offsets[-1]]
        offsets, values = baskets.decode_lists(
            loaded, self._decompress_basket, stream.dtype, branch.item_shape, branch.header_size
        )
        offsets = offsets[selected]
        return _rebase_offsets(offsets), values[offsets[0] : offsets[-1]]

    def _share_offsets(self, collection: str | int, offsets: Offsets) -> Offsets:
        if collection not in self._offsets_by_collection:
            self._offsets_by_collection[collection] = _rebase_offsets(offsets)
        return self._offsets_by_collection[collection]

    def _decode_elements(self, stream: Stream, start: int, stop: int) -> NDArray[Any]:
        blocks = self._index.find_blocks(stream.id, start, stop)
        values = decode_pages(stream, blocks.boundaries, self._fetcher.take_payloads(blocks))
        return values[start - blocks.boundaries[0] : stop - blocks.boundaries[0]]

    def _decode_page_offsets(self, stream: Stream) -> Offsets:
        """Return offsets from the start of the file. A page stores the end of each list relative to its cluster."""
        first = max(self._start - 1, 0)
        offsets = np.zeros(self._stop - self._start + 1, np.int64)
        ends = offsets[first + 1 - self._start :]
        ends[:] = self._decode_elements(stream, first, self._stop)
        clusters = itertools.pairwise(self._index.cluster_boundaries)
        for (cluster_start, cluster_stop), base in zip(clusters, self._index.cluster_offsets[stream.id], strict=False):
            if cluster_stop > first and cluster_start < self._stop:
                ends[max(cluster_start - first, 0) : cluster_stop - first] += base
        if offsets[0] < 0 or (offsets[1:] < offsets[:-1]).any():
            raise ValueError("its list offsets do not ascend")
        return offsets

    def _decode_page_list(self, branch: Branch, stream: Stream) -> ColumnBuffers:
        key = stream.id, self._start, self._stop
        if key not in self._offsets_by_range:
            self._offsets_by_range[key] = self._decode_page_offsets(stream)
        offsets = self._offsets_by_range[key]
        if branch.values is None:
            return None, np.diff(offsets).astype(stream.dtype, copy=False)
        values = self._decode_elements(branch.values, offsets.item(0), offsets.item(-1))
        return self._share_offsets(stream.id, offsets), values
