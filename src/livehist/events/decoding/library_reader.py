"""The read path of the branches that uproot or pyarrow deserialize."""

from collections.abc import Sequence
from typing import cast

import awkward as ak

from livehist.events.backends.interface import ByteRange
from livehist.events.cache.file_cache import FileCache
from livehist.events.cache.spans import SharedSpans
from livehist.events.decoding.basket_keys import SerializedEntries
from livehist.events.decoding.stored_blocks import StoredBlocks
from livehist.events.fetcher import BlockFetcher
from livehist.events.formats.interface import ColumnReader, CopyEntries, ObjectDeserializer
from livehist.events.index.block_ranges import is_shared
from livehist.events.index.extents import read_verified_ranges
from livehist.events.index.file_index import FileIndex
from livehist.events.index.planning import plan_block_ranges
from livehist.events.index.schema import Branch
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord


class LibraryReader:
    """A library reads one range at a time, so the blocks that the index lists for it are fetched together first."""

    def __init__(
        self, file: FileRecord, index: FileIndex, fetcher: BlockFetcher, cache: FileCache, spans: SharedSpans
    ) -> None:
        self._file = file
        self._index = index
        self._fetcher = fetcher
        self._cache = cache
        self._spans = spans
        self._blocks: dict[ByteRange, Buffer] = {}

    def deserialize_entries(self, branch: Branch, parts: Sequence[SerializedEntries]) -> ak.Array:
        with self._cache.open_tree(self._file, self.read_ranges) as tree:
            return cast(ObjectDeserializer, tree).deserialize_entries(branch.path, parts)

    def read_branch(self, branch: Branch, start: int, stop: int) -> ak.contents.Content:
        first, end = self._index.find_cluster_span(start, stop)
        spans = self._spans if is_shared(first, end, start, stop) else SharedSpans()
        copy_entries = spans.load_span(branch.name, first, end, lambda: self._read_clusters(branch, first, end))
        return copy_entries(start - first, stop - first)

    def _read_clusters(self, branch: Branch, start: int, stop: int) -> CopyEntries:
        block_ranges = [] if self._cache.has_tree(self._file) else self._index.find_metadata_ranges()
        block_ranges += plan_block_ranges(self._index, [branch], start, stop, SharedSpans())
        self._fetcher.request_blocks(block_ranges)
        try:
            for block_range in block_ranges:
                blocks = cast(StoredBlocks, self._fetcher.take_content(block_range)).list_buffers()
                self._blocks.update(zip(block_range.ranges, blocks, strict=True))
            with self._cache.open_tree(self._file, self.read_ranges) as tree:
                return cast(ColumnReader, tree).read_clusters(branch.path, start, stop)
        finally:
            self._blocks.clear()

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        try:
            return [self._blocks[byte_range] for byte_range in ranges]
        except KeyError:
            return read_verified_ranges(self._fetcher.read_ranges, self._file, self._index.extent_checksums, ranges)
