"""What an executor keeps between chunks: indexes, parsed metadata and the baskets that span chunks."""

import contextlib
import threading
from collections.abc import Hashable, Iterator, Sequence
from typing import NoReturn

from msgspec.structs import replace

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange, ReadRanges
from livehist.events.cache.lru_cache import LruCache
from livehist.events.cache.spans import SharedSpans
from livehist.events.formats.interface import ParsedTree, SourceFile
from livehist.events.formats.parser import build_index, parse_tree
from livehist.events.index.file_index import FileIndex
from livehist.events.index.store import decode_record, encode_record
from livehist.events.sources import FileSource, Source
from livehist.model.files import FileRecord

INDEX_CACHE_BYTES = 64 << 20
MAX_PARSED_TREE_COUNT = 2  # uproot's objects for a tree of 1,500 branches take about 30 MB.


def get_file_key(file: FileRecord) -> Hashable:
    return file.fingerprint, file.revisions, file.tree


def _refuse_read(ranges: Sequence[ByteRange]) -> NoReturn:
    raise ReadError("a cached tree was read outside open_tree()")


def _parse_index(source: Source, file: FileRecord) -> FileIndex:
    return build_index(SourceFile(source.read_ranges, file.size, file.name), file.tree, file.fingerprint)


class FileCache:
    """With `requires_titles`, it parses the metadata of each file whose stored index has no titles."""

    def __init__(self, requires_titles: bool = False) -> None:
        self._requires_titles = requires_titles
        self._indexes: LruCache[FileIndex] = LruCache(INDEX_CACHE_BYTES)
        self._trees: LruCache[tuple[SourceFile, ParsedTree]] = LruCache(MAX_PARSED_TREE_COUNT)
        self._tree_lock = threading.Lock()
        self._spans: dict[Hashable, SharedSpans] = {}

    def get_spans(self, file: FileRecord) -> SharedSpans:
        return self._spans.get(get_file_key(file)) or SharedSpans()

    def select_spans(self, file: FileRecord) -> SharedSpans:
        """Return the spans of `file`, and drop those of any other file."""
        spans = self.get_spans(file)
        self._spans = {get_file_key(file): spans}
        return spans

    def has_tree(self, file: FileRecord) -> bool:
        return self._trees.get(get_file_key(file)) is not None

    def find_index(self, source: Source, file: FileRecord) -> FileIndex | None:
        """Return the cached or stored index, if there is a valid one."""
        if (index := self._indexes.get(get_file_key(file))) is not None:
            return index
        encoded = source.read_index() or b""
        index = source.identity.file_index if isinstance(source, FileSource) else decode_record(encoded, FileIndex)
        if index is None or (index.fingerprint, index.tree) != (file.fingerprint, file.tree):
            return None
        if not isinstance(source, FileSource):  # A `FileSource` reads its index anyway, to check the file's identity.
            self._indexes.put(get_file_key(file), index, len(encoded))
        return index

    def load_index(self, source: Source, file: FileRecord) -> FileIndex:
        if (index := self.find_index(source, file)) is None:
            index = _parse_index(source, file)
            if isinstance(source, FileSource):
                index = source.write_index(index)
            self._indexes.put(get_file_key(file), index, len(encode_record(index)))
        return self.add_titles(source, file, self.upgrade_index(source, file, index) if index.is_parquet else index)

    def add_titles(self, source: Source, file: FileRecord, index: FileIndex) -> FileIndex:
        if self._requires_titles and index.title is None:
            new = _parse_index(source, file)
            index = replace(
                index, title=new.title, schema_key=new.schema_key, compressed_branches=new.compressed_branches
            )
            self._indexes.put(get_file_key(file), index, len(encode_record(index)))
        return index

    def upgrade_index(self, source: Source, file: FileRecord, index: FileIndex) -> FileIndex:
        """Give an older `index` its `entry_order` and the current types of Parquet decimals. It keeps its checksums."""
        if index.entry_order is None:
            checksums, extent_checksums = index.checksums, index.extent_checksums
            index = replace(_parse_index(source, file), checksums=checksums, extent_checksums=extent_checksums)
            self._indexes.put(get_file_key(file), index, len(encode_record(index)))
        return index

    @contextlib.contextmanager
    def open_tree(self, file: FileRecord, read_ranges: ReadRanges) -> Iterator[ParsedTree]:
        """Yield the file's parsed metadata, which reads through `read_ranges` until the context exits."""
        with self._tree_lock:
            if (cached := self._trees.get(get_file_key(file))) is None:
                source_file = SourceFile(read_ranges, file.size, file.name)
                cached = source_file, parse_tree(source_file, file.tree)
                self._trees.put(get_file_key(file), cached)
            source_file, tree = cached
            source_file.read_ranges = read_ranges
            try:
                yield tree
            finally:
                source_file.read_ranges = _refuse_read
