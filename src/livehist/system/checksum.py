"""The checksum of stored and transmitted buffers."""

import logging
import os
from collections.abc import Iterable, Sequence

import xxhash

from livehist.model.codec import Buffer
from livehist.system.spool import is_spilled, iter_slices

logger = logging.getLogger(__name__)


def compute_checksum(content: Iterable[Buffer], seed: int = 0) -> int:
    """Return the XXH3-64 hash of the concatenation of `content`. Releases the GIL."""
    hasher = xxhash.xxh3_64(seed=seed)
    for buffer in iter_slices(content):
        hasher.update(buffer)
    return hasher.intdigest()


def verify_spilled_buffers(content: Sequence[Buffer], checksum: int | None) -> None:
    """End the process if `content` has changed in a spill file.

    Any sum in memory may depend on it, whereas after a crash the cluster continues from its saved state.
    """
    if checksum is not None and any(map(is_spilled, content)) and compute_checksum(content) != checksum:
        logger.critical("exiting, because a spill file in the state directory is corrupt; check that disk")
        os._exit(os.EX_IOERR)
