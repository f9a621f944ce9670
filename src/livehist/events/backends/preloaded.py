"""A file handle that answers small reads from a few large ones, which saves seeks and round trips."""

import bisect
from collections.abc import Sequence

from livehist.events.backends.interface import ByteRange, FileHandle
from livehist.events.backends.local import LocalFile
from livehist.model.codec import Buffer


class PreloadedFile:
    """Reads `ranges` of `handle` in parallel, and keeps them. They are disjoint, and ascend from offset 0."""

    def __init__(self, handle: FileHandle, ranges: Sequence[ByteRange]) -> None:
        self.size, self.stamp, self.full_stamp = handle.size, handle.stamp, handle.full_stamp
        self.stamp_valid_from, self.has_weak_stamp = handle.stamp_valid_from, handle.has_weak_stamp
        self.change_time = handle.change_time
        if isinstance(handle, LocalFile):
            handle.start_readahead(ranges)
        self._handle = handle
        self._offsets = [offset for offset, _ in ranges]
        self._contents = [memoryview(content) for content in handle.read_ranges(ranges)]

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        buffers: list[Buffer] = []
        for offset, size in ranges:
            index = bisect.bisect_right(self._offsets, offset) - 1
            buffers.append(self._contents[index][offset - self._offsets[index] :][:size])
            if len(buffers[-1]) < size:
                return self._handle.read_ranges(ranges)
        return buffers

    def close(self) -> None:
        self._handle.close()
