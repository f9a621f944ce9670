"""Derived data: the files that an analysis writes, and the references to them that partials carry."""

import posixpath
import re
import secrets
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import PurePosixPath
from typing import Annotated, Literal, NamedTuple
from urllib.parse import quote, unquote

import xxhash
from msgspec import Meta, Struct

from livehist.errors import InvalidRequestError
from livehist.model.files import DerivedKind, FileRecord

DERIVED_ROOT_PREFIX = "derived@"
STORE_VERSION_FILE = ".livehist-derived-store"  # It also marks a store that lies inside a storage root.
DOWNLOAD_RECORD_NAME, LOCAL_MANIFEST_NAME = RESERVED_PATHS = ".livehist-download.json", ".livehist-manifest.json"
MAX_NAME_LENGTH = 200
MAX_LABEL_LENGTH = 200  # After quoting. With its prefix, it must fit in a file name.
BLOCK_BYTES = 8 << 20  # Files are written, copied and downloaded in blocks of this size.
REFERENCE_BYTES = 250  # The typical encoded size of a `DerivedPart`.
TYPE_DIGEST_BYTES = 8  # Of each hash in a `type_key`.
OUTDATED_PART_ERROR = "the part has the layout of a release before 188a457"

FileFormat = Literal["rntuple", "ttree", "parquet"]
Compression = Literal["zstd", "lz4", "zlib", "lzma", "none"]


class JobTag(NamedTuple):
    """Identifies a job in the names of its files: the random `token` of a leader's term, and its `number` there.

    The default stands for the jobs of `run_local` and of releases without tags.
    """

    token: str = "0" * 8
    number: int = 0


class Encoding(Struct, frozen=True, array_like=True):
    format: FileFormat = "rntuple"
    tree: Annotated[str, Meta(pattern=r"^\w{1,100}\Z")] = "Events"
    compression: Compression = "zstd"
    compression_level: Annotated[int, Meta(ge=1, le=9)] = 1


class Target(Struct, frozen=True, array_like=True, order=True):
    """What the chunks of the data set `source` write to. With `replace`, it may replace a larger data set."""

    kind: DerivedKind
    name: Annotated[str, Meta(min_length=1, max_length=MAX_NAME_LENGTH)]
    source: str
    replace: bool = False


class ColumnNotes(Struct, frozen=True, array_like=True):
    """What a promotion must know of a part, and its file does not say. See `FileIndex` for the first two.

    Release 188a457 omitted the counters of the lists `counted_names`. With `is_revised`, it wrote columns wrongly.
    """

    untyped_names: tuple[str, ...] = ()
    omitted_columns: tuple[tuple[str, str, bool], ...] = ()
    counted_names: tuple[str, ...] = ()
    is_revised: bool = False


class DerivedPart(Struct, frozen=True, array_like=True, gc=False):
    """A file that is durable in each of its replicas. It was computed from entry `start` on of the chunk with `rank`.

    `source_key` is the content key of the chunk's file. Parts with equal `encoding` and `type_key` can be combined;
    a file of the output directory has neither. Partials before version 4 have no `notes`.
    """

    file: FileRecord
    rank: int
    start: int
    source_key: bytes
    encoding: Encoding | None = None
    type_key: bytes = b""
    notes: ColumnNotes | None = None

    @property
    def promotion_key(self) -> bytes:
        """The last hash of `compute_type_key`, which the earliest releases did not store."""
        return self.type_key[2 * TYPE_DIGEST_BYTES :]


# A target whose chunks have selected no rows has no parts.
PartsByTarget = dict[Target, tuple[DerivedPart, ...]]


def merge_parts(left: PartsByTarget, right: PartsByTarget) -> PartsByTarget:
    return left | {target: left.get(target, ()) + parts for target, parts in right.items()}


def list_part_files(parts_by_target: PartsByTarget) -> list[FileRecord]:
    return [part.file for parts in parts_by_target.values() for part in parts]


def split_blocks(size: int) -> list[tuple[int, int]]:
    """Return the (offset, size) of each block of a file."""
    return [(offset, min(BLOCK_BYTES, size - offset)) for offset in range(0, size, BLOCK_BYTES)]


def is_derived_root(root: str) -> bool:
    return root.startswith(DERIVED_ROOT_PREFIX)


def check_target_name(parameter: str, name: object) -> str:
    """Return `name` if it is valid as the name of a data set and as a relative path."""
    if not isinstance(name, str) or not (len(name) <= MAX_NAME_LENGTH and name.isprintable() and _is_relative(name)):
        raise InvalidRequestError(
            f"{parameter} must be a name or a normalized relative path of 1 to {MAX_NAME_LENGTH} printable "
            f"characters, not {name!r:.300}"
        )
    return str(name)


def _is_relative(path: str) -> bool:
    return {"", ".", ".."}.isdisjoint(path.split("/"))


def build_file_name(query_id: str, tag: JobTag, position: tuple[int, int, int], tree: str, label: str) -> str:
    """Return a new logical name that sorts by `position`: (rank, first entry, number of the file within its packet).

    `label` is the relative path that a download gives the file.
    """
    suffix = quote(f"{tree}-{label}", safe="")
    if len(suffix) > MAX_LABEL_LENGTH or not _is_relative(label):
        raise InvalidRequestError(f"the path {label!r:.300} exceeds {MAX_LABEL_LENGTH} characters after URL encoding")
    rank, start, number = position
    attempt = f"{tag.token}{min(tag.number, 0xFFFFFFFF):08x}{secrets.token_hex(5)}"
    return f"{format_rank(query_id, rank)}-{start:012d}-{number:06d}-{attempt}-{suffix}"


def format_rank(query_id: str, rank: int) -> str:
    """Return what `parse_rank` gives for the chunk's files. Stored names have seven digits."""
    return f"{query_id}/{rank:07d}" if rank < 9_999_999 else f"{query_id}/9999999{rank:010d}"


def rename_file(file_name: str, query_id: str, tag: JobTag, rank: int) -> str:
    """Return a new logical name for a copy of the file that belongs to another query."""
    _, start, number, _, tree, label = file_name.split("-", 5)
    return build_file_name(query_id, tag, (rank, int(start), int(number)), unquote(tree), unquote(label))


def parse_job_tag(file_name: str) -> JobTag:
    match = re.match(r"\w+/\d+-\d+-\d+-([0-9a-f]{8})([0-9a-f]{8})[0-9a-f]{10}-", file_name)
    return JobTag(match[1], int(match[2], 16)) if match else JobTag()


def parse_rank(file_name: str) -> str:
    """Return the part of the name that all attempts at one chunk have in common."""
    return file_name.partition("-")[0]


def parse_query_id(file_name: str) -> str:
    return file_name.partition("/")[0]


def compute_listing_digest(file_names: Iterable[str]) -> int:
    return xxhash.xxh3_64_intdigest("\n".join(sorted(file_names)).encode())


def parse_tree_name(file_name: str) -> str:
    return unquote(file_name.split("-", 5)[4])


def assign_paths(files: Sequence[FileRecord]) -> list[str]:
    """Return a relative path for each file: its label, with the file's index if that is another's file or directory."""
    labels = [unquote(file.name.split("-", 5)[5]) for file in files]
    while True:
        directories = {str(parent) for label in set(labels) for parent in PurePosixPath(label).parents}
        counts = Counter([*labels, *directories, *RESERVED_PATHS])
        if all(counts[label] == 1 for label in labels):
            return labels
        labels = [
            f"-{index:05d}".join(posixpath.splitext(label)) if counts[label] > 1 else label
            for index, label in enumerate(labels)
        ]
