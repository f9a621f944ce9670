"""The directories and files of this node's storage roots whose lookup blocks, as on a mount without its server.

Each read below such a path would wait for its whole timeout, so it fails at once for as long as the lookup blocks.
"""

import os
import threading
import time
from contextlib import suppress
from pathlib import PurePath

from livehist.errors import ReadError

HANG_TIMEOUT_SECONDS = 5.0
MAX_PROBE_COUNT = 32
_MAX_LOOKUP_SECONDS = 0.1

_lookups: dict[threading.Thread, tuple[PurePath, float]] = {}  # The path of each running probe, and its start time.


def check_path(location: str) -> None:
    """Raise `ReadError` if the lookup of `location` or of one of its directories has blocked for the timeout."""
    for path in _list_prefixes(location) if _lookups else ():
        if (seconds := _measure_wait(path)) >= HANG_TIMEOUT_SECONDS:
            raise ReadError(f"the lookup of {path} has blocked for {seconds:.0f} s")


def start_probe(location: str) -> None:
    """Look up each directory of the absolute path `location`, and then the file, in the background."""
    prefixes = _list_prefixes(location)
    if not os.path.isabs(location) or len(_lookups) >= MAX_PROBE_COUNT:
        return

    def look_up_prefixes() -> None:
        with suppress(OSError):
            for path in prefixes:
                if _measure_wait(path) > _MAX_LOOKUP_SECONDS:  # Another probe waits for it.
                    break
                _lookups[thread] = path, time.monotonic()
                os.stat(path)
        _lookups.pop(thread, None)

    thread = threading.Thread(target=look_up_prefixes, name="livehist-lookup", daemon=True)
    thread.start()


def _measure_wait(path: PurePath) -> float:
    start_times = (started_at for other, started_at in list(_lookups.values()) if other == path)
    return time.monotonic() - min(start_times, default=time.monotonic())


def _list_prefixes(location: str) -> list[PurePath]:
    path = PurePath(location)
    return [*reversed(path.parents), path]
