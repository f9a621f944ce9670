"""The scan that identifies and indexes a file for the catalog."""

from livehist.events.backends.interface import ReadRanges
from livehist.events.formats.interface import SourceFile
from livehist.events.formats.parser import build_index, read_cluster_boundaries
from livehist.events.identity import drop_stamp_revision
from livehist.events.index.file_index import FileIndex
from livehist.events.index.store import StoredIndex
from livehist.events.sources import BuildIndex, FileSource
from livehist.model.catalog_messages import ScanDepth
from livehist.model.files import FileRecord
from livehist.model.urls import strip_credentials


def scan_file(
    location: str,
    name: str,
    tree: str,
    index_directory: str | None,
    depth: ScanDepth,
    indexer: BuildIndex | None = None,
    uses_checksum: bool = False,
) -> tuple[FileRecord, StoredIndex]:
    """Identify the file at `location` and store its basket index. With `indexer`, the file is not parsed."""

    def index_file(read_ranges: ReadRanges, size: int, fingerprint: bytes) -> FileIndex:
        return build_index(SourceFile(read_ranges, size, strip_credentials(location)), tree, fingerprint)

    def read_boundaries(read_ranges: ReadRanges, size: int) -> tuple[int, ...]:
        return read_cluster_boundaries(SourceFile(read_ranges, size, strip_credentials(location)), tree)

    defers_index = depth <= ScanDepth.REFRESH or (uses_checksum and depth is ScanDepth.CONTENT)
    source = FileSource(
        location,
        tree,
        index_directory,
        depth=depth,
        build_index=indexer or index_file,
        read_boundaries=read_boundaries if defers_index else None,
        uses_checksum=uses_checksum,
    )
    source.close()
    boundaries = (source.identity.file_index or source.identity).cluster_boundaries
    file = FileRecord(
        name=name,
        tree=tree,
        size=source.handle.size,
        entry_count=boundaries[-1],
        fingerprint=source.identity.fingerprint,
        cluster_boundaries=tuple(dict.fromkeys(boundaries)),
        revisions=source.list_revisions(),
    )
    return file, source.identity


def describe_file(
    location: str, name: str, tree: str, index_directory: str | None, *, indexer: BuildIndex | None = None
) -> FileRecord:
    """Scan and hash the file at `location`. Return a record that is equal for all of its copies."""
    return drop_stamp_revision(scan_file(location, name, tree, index_directory, ScanDepth.CONTENT, indexer)[0])
