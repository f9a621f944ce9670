"""Large buffers: on the heap within a daemon's budget, and in mapped temporary files beyond it.

The kernel caches those files while it has memory, and writes them to disk when it has not. A process that has not
called `configure_spool` has no budget. See journal/segmented-partials.md.
"""

import functools
import logging
import math
import mmap
import os
import threading
import weakref
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from cachetools.func import ttl_cache
from numpy.typing import NDArray

from livehist.model.codec import Buffer, count_bytes
from livehist.system.memory import SystemMemory
from livehist.system.spool_files import SpoolFiles, SpoolMapping

_SLICE_BYTES = 4 << 20
MIN_SPILLED_BYTES = 256 << 10
UNCONDITIONAL_BYTES = 256 << 20  # The part of a budget that does not depend on the machine's available memory.
MIN_AVAILABLE_FRACTION = 0.25
_MEASUREMENT_SECONDS = 0.02

logger = logging.getLogger(__name__)


@dataclass
class _Budget:
    files: SpoolFiles | None = None
    max_bytes: float = math.inf
    usages: memoryview = field(default_factory=lambda: map_usages(1))
    index: int = 0  # Of this process in `usages`.


def map_usages(process_count: int, descriptor: int = -1) -> memoryview:
    """Return a byte count for each process that shares a budget, in the file `descriptor`, which is extended for it."""
    if descriptor >= 0:
        os.ftruncate(descriptor, 8 * process_count)
    return memoryview(mmap.mmap(descriptor, 8 * process_count)).cast("q")


_get_system_memory = functools.cache(SystemMemory)
_budget = _Budget()
_budget_lock = threading.RLock()  # A finalizer can run in the thread that holds it.


def configure_spool(directory: Path, max_memory_bytes: int, usages: memoryview | None = None, index: int = 0) -> None:
    _budget.files, _budget.max_bytes = SpoolFiles(directory), max_memory_bytes
    if usages is not None:
        _budget.usages, _budget.index, usages[index] = usages, index, 0


def has_memory(byte_count: int) -> bool:
    """A buffer may take a quarter of the remaining budget, so that large buffers leave some to smaller ones."""
    if byte_count < MIN_SPILLED_BYTES or _budget.files is None:
        return True
    needed_bytes = sum(_budget.usages) + 4 * byte_count
    return needed_bytes <= _budget.max_bytes and (
        needed_bytes <= UNCONDITIONAL_BYTES or 4 * byte_count <= _measure_spare_bytes()
    )


@ttl_cache(1, _MEASUREMENT_SECONDS)
def _measure_spare_bytes() -> float:
    """The budgets of the daemons on one machine may add up to more than its memory."""
    memory = _get_system_memory()
    return memory.measure_available_bytes() - MIN_AVAILABLE_FRACTION * memory.total_bytes


def track_memory(array: NDArray[Any]) -> None:
    """Count `array` toward the budget until it is freed."""
    if _budget.files is not None and array.nbytes >= MIN_SPILLED_BYTES:
        _add_used_bytes(_budget, array.nbytes)
        weakref.finalize(array, _add_used_bytes, _budget, -array.nbytes)


def _add_used_bytes(budget: _Budget, byte_count: int) -> None:
    with _budget_lock:
        budget.usages[budget.index] += byte_count


def allocate_buffer(size: int) -> memoryview:
    """Return a writable, aligned buffer. Unlike `bytearray`, this touches no page while it holds the GIL."""
    return (not has_memory(size) and _spill_buffer(size)) or allocate_heap_buffer(size)


def store_buffers(buffers: Sequence[Buffer], group_bytes: int = 0) -> memoryview:
    """Return the concatenation of `buffers`. It spills unless `group_bytes`, of which it is a part, fit in memory."""
    size = count_bytes(buffers)
    should_spill = size >= MIN_SPILLED_BYTES and not has_memory(max(size, group_bytes))
    if should_spill and (spilled := _spill_buffer(size, buffers)):
        return spilled
    result = allocate_heap_buffer(size)
    np.concatenate([np.frombuffer(buffer, np.uint8) for buffer in (b"", *buffers)], out=np.asarray(result))
    for buffer in buffers:
        release_pages(buffer)
    return result


def allocate_heap_buffer(size: int) -> memoryview:
    track_memory(array := np.empty(size, np.uint8))
    return array.data


def _spill_buffer(size: int, content: Sequence[Buffer] = ()) -> memoryview | None:
    assert _budget.files is not None
    try:
        return _budget.files.allocate_buffer(size, iter_slices(content))
    except OSError as error:
        logger.warning("%d bytes stay in memory, since they cannot spill to disk: %s", size, error)
        return None


def _find_mapping(buffer: Any) -> SpoolMapping | None:
    while (owner := buffer.obj if isinstance(buffer, memoryview) else getattr(buffer, "base", None)) is not None:
        buffer = owner
    return buffer if isinstance(buffer, SpoolMapping) else None


def is_spilled(buffer: Buffer) -> bool:
    return type(buffer) is not bytes and _find_mapping(buffer) is not None


def count_retained_bytes(buffers: Iterable[Buffer]) -> int:
    """Return the size of the allocations of which `buffers` are slices."""
    owners = (memoryview(buffer).obj for buffer in buffers)
    return sum({id(owner): memoryview(owner).nbytes for owner in owners}.values())


def release_pages(buffer: Buffer) -> None:
    """Remove a spilled `buffer` from the resident set until its next use. Its contents stay valid."""
    if len(buffer) and (mapping := _find_mapping(buffer)):
        mapping.release_pages(buffer)


def iter_slices(buffers: Iterable[Buffer]) -> Iterator[memoryview]:
    """Yield the bytes of `buffers`: of a spilled one in slices, of which only the current one is resident."""
    for view in (memoryview(buffer) for buffer in buffers):
        if _find_mapping(view):
            for start in range(0, view.nbytes, _SLICE_BYTES):
                yield (part := view.cast("B")[start : start + _SLICE_BYTES])
                release_pages(part)
        elif view.nbytes:
            yield view.cast("B")
