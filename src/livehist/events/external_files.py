"""Reads of baskets that `TBranch::SetFile` has put in another file than their tree."""

import contextlib
import posixpath
import urllib.parse
from collections.abc import Sequence

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange, ReadRanges, get_backend
from livehist.events.index.file_index import FILE_ADDRESS_SPAN, FileIndex
from livehist.model.codec import Buffer
from livehist.model.files import is_url
from livehist.model.urls import is_http_url, split_parameters, strip_credentials


def _locate_file(tree_location: str, name: str) -> str:
    """Resolve `name` in the directory of the tree's file. Of a name that would leave it, the last part is used."""
    if name.startswith("/") or is_url(name) or ".." in name.split("/"):
        name = posixpath.basename(name)
    path, parameters = split_parameters(tree_location) if is_url(tree_location) else (tree_location, "")
    return posixpath.join(posixpath.dirname(path), urllib.parse.quote(name) if is_http_url(path) else name) + parameters


def _read_file(location: str, ranges: Sequence[ByteRange]) -> list[Buffer]:
    with contextlib.closing(get_backend(location).open_file(location)) as handle:
        is_within_file = all(0 <= size <= handle.size - offset for offset, size in [(0, 4), *ranges])
        if not is_within_file or bytes(handle.read_ranges([(0, 4)])[0]) != b"root":
            raise ReadError(f"{strip_credentials(location)} is not a ROOT file with the baskets that its tree lists")
        return handle.read_ranges(ranges)


def read_across_files(
    location: str, index: FileIndex | None, read_own_ranges: ReadRanges, ranges: Sequence[ByteRange]
) -> list[Buffer]:
    """Return `ranges`, each of which addresses the tree's file at `location` or one of `index.external_files`."""
    names = dict(enumerate(index.external_files if index else (), 1))
    if not names:
        return read_own_ranges(ranges)
    numbers = [offset // FILE_ADDRESS_SPAN if offset // FILE_ADDRESS_SPAN in names else 0 for offset, _ in ranges]
    ranges_by_number: dict[int, list[ByteRange]] = {}
    for number, (offset, size) in zip(numbers, ranges, strict=True):
        ranges_by_number.setdefault(number, []).append((offset - number * FILE_ADDRESS_SPAN, size))
    buffers_by_number = {
        number: iter(_read_file(_locate_file(location, names[number]), group) if number else read_own_ranges(group))
        for number, group in ranges_by_number.items()
    }
    return [next(buffers_by_number[number]) for number in numbers]
