"""A bounded capture of a child process's standard streams."""

import asyncio
import os
from contextlib import suppress

MAX_PRINTED_BYTES = 16 << 10


class OutputCapture:
    """The first `MAX_PRINTED_BYTES` that a process has written to `write_descriptor` since `take_text`."""

    def __init__(self) -> None:
        self._descriptor, self.write_descriptor = os.pipe()
        os.set_blocking(self._descriptor, False)
        self._data = bytearray()
        self._byte_count = 0
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._descriptor, self._read_pipe)

    def take_text(self) -> str:
        self._read_pipe()
        text = self._data.decode(errors="replace")
        if omitted_count := self._byte_count - len(self._data):
            text += f"\n[{omitted_count} more bytes of output were dropped]\n"
        self._data, self._byte_count = bytearray(), 0
        return text

    def close(self) -> None:
        self._loop.remove_reader(self._descriptor)
        os.close(self._descriptor)

    def _read_pipe(self) -> None:
        with suppress(BlockingIOError):
            if not (data := os.read(self._descriptor, 1 << 16)):
                self._loop.remove_reader(self._descriptor)
            self._data += data[: MAX_PRINTED_BYTES - len(self._data)]
            self._byte_count += len(data)
