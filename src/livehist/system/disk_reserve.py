"""The part of a disk that users' data may not take, so that the daemons can always log, commit and delete."""

import asyncio
import logging
import os
import shutil
from pathlib import Path

logger = logging.getLogger(__name__)

MAX_RESERVE_BYTES = 512 << 20  # etcd keeps up to six log files of 64 MB.
_MAX_RESERVE_FRACTION = 1 / 4
_BALLAST_FRACTION = 1 / 8  # Of the reserve.
_BALLAST_INTERVAL_SECONDS = 0.25


def _compute_reserve(total_bytes: int) -> int:
    return min(MAX_RESERVE_BYTES, int(_MAX_RESERVE_FRACTION * total_bytes))


def measure_available_bytes(directory: Path) -> int:
    """Return the free space of the file system of `directory`, less the reserve."""
    usage = shutil.disk_usage(directory)
    return max(0, usage.free - _compute_reserve(usage.total))


async def maintain_ballast(path: Path) -> None:
    """Hold part of the reserve in the file at `path`, and free it when another program has filled the disk."""
    while True:
        await check_ballast(path)
        await asyncio.sleep(_BALLAST_INTERVAL_SECONDS)


async def check_ballast(path: Path) -> None:
    try:
        await asyncio.to_thread(_update_ballast, path)
    except OSError as error:
        logger.debug("cannot update %s: %s", path, error)


def _update_ballast(path: Path) -> None:
    usage = shutil.disk_usage(path.parent)
    reserve_bytes = _compute_reserve(usage.total)
    ballast_bytes = int(_BALLAST_FRACTION * reserve_bytes)
    has_ballast = path.exists() and path.stat().st_size > 0
    if has_ballast and usage.free < ballast_bytes:
        path.unlink()
        logger.warning("the disk of %s has only %d free bytes", path.parent, usage.free)
    elif not has_ballast and usage.free >= reserve_bytes:
        with path.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, ballast_bytes)
