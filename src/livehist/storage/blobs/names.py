"""Names of replicated blobs: OWNER.TERM.INDEX.BYTE_COUNT.CHECKSUM."""

import asyncio
import re
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from livehist.model.codec import Buffer, count_bytes
from livehist.system.checksum import compute_checksum

# A blob up to this size is hashed inline and transferred to or from every master at once: 2 ms of a 1 Gbit/s link.
SMALL_BLOB_BYTES = 256 << 10
ARCHIVE_OWNER = "archive"  # Its blobs may use a disk's reserve, since deleting queries rewrites them.
FILE_LIST_OWNER = "files"  # Of the manifests of unregistered data sets, which count towards their queries.
_NAME_PATTERN = re.compile(r"[\w-]+\.(\d+)\.\d+\.(\d+)\.([0-9a-f]{16})", re.ASCII)


class BlobProperties(NamedTuple):
    term: int
    byte_count: int
    checksum: int


async def hash_content(content: Sequence[Buffer]) -> int:
    """Return the checksum that the name of a blob with `content` contains."""
    if count_bytes(content) <= SMALL_BLOB_BYTES:
        return compute_checksum(content)
    return await asyncio.to_thread(compute_checksum, content)


def format_blob_name(owner: str, index: int, properties: BlobProperties) -> str:
    """The term and `index` make the name unique. The checksum keeps it so if a restored backup repeats a term."""
    label = re.sub(r"[^\w-]|^-|^$", "_", owner[:80], flags=re.ASCII)
    return f"{label}.{properties.term}.{index}.{properties.byte_count}.{properties.checksum:016x}"


def parse_blob_name(name: str) -> BlobProperties | None:
    """Return None unless `name` is a result of `format_blob_name`."""
    match = _NAME_PATTERN.fullmatch(name)
    return BlobProperties(int(match[1]), int(match[2]), int(match[3], 16)) if match else None


def sum_blob_bytes(names: Iterable[str]) -> int:
    return sum(blob.byte_count for blob in map(parse_blob_name, names) if blob)
