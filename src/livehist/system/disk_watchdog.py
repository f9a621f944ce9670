"""Detects that writes to a node's state directory block."""

import asyncio
import logging
import math
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

PROBE_INTERVAL_SECONDS = 1.0
HANG_TIMEOUT_SECONDS = 8.0

logger = logging.getLogger(__name__)


class DiskWatchdog:
    """A probe makes the calls of a spill, without an fsync, so a disk that is merely busy or full passes."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._is_hung = False
        self._thread = ThreadPoolExecutor(1, "disk-watchdog")

    def is_hung(self) -> bool:
        return self._is_hung

    async def run(self) -> None:
        while True:
            probe = asyncio.wrap_future(self._thread.submit(self._write_file))
            # Time is counted in waits, so that a pause of the whole node is not taken for a hang.
            for _ in range(math.ceil(HANG_TIMEOUT_SECONDS / PROBE_INTERVAL_SECONDS)):
                await asyncio.wait([probe], timeout=PROBE_INTERVAL_SECONDS)
            if not probe.done():
                self._is_hung, started_at = True, time.monotonic()
                logger.error("a write to %s has blocked for %g s", self._directory, HANG_TIMEOUT_SECONDS)
                await probe
                self._is_hung = False
                logger.warning("%s is writable again after %.0f s", self._directory, time.monotonic() - started_at)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    def _write_file(self) -> None:
        with suppress(OSError), tempfile.TemporaryFile(dir=self._directory) as file:
            file.write(b"\0")
