"""Splits a chunk in place if the analysis creates a large array that shrinks with the events.

The parts depend only on the analysis and the chunk. What an executor ran before decides when the probe runs, and
whether an attempt is interrupted, but never where a chunk is split. Any change to the rule needs a new `SPLIT_VERSION`.
See journal/small-parts.md.
"""

import io
import math
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, redirect_stderr, redirect_stdout
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from livehist.executor.allocation_hook import intercept_allocations
from livehist.model.chunks import Chunk
from livehist.outputs.conversion.values import convert_value

LARGE_ARRAY_BYTES = 32 << 20
PART_ARRAY_BYTES = 8 << 20  # What the array that caused a split is expected to take in each part.
PROBE_DIVISOR = 64  # The probe has this fraction of a chunk's events, and parts are about that long or longer.
OUTPUT_FACTOR = 4  # Every part creates and merges outputs, so its arrays may be this many times their size.

# What these modules and their callees allocate depends on earlier chunks. A coffea processor is exempt because of its
# fixed cost per call.
_EXEMPT_MODULES = (
    "importlib",
    "livehist.analysis_state",
    "livehist.cached_steps",
    "livehist.coffea",
    "livehist.derived_files",
    "livehist.events.columns",
    "livehist.executor",
    "livehist.outputs",
    "numba",
)
# The path through these depends on the data, so their frames are not part of a call site.
_ARRAY_PACKAGES = frozenset({"awkward", "livehist", "numpy"})
_CLOCK_REALTIME_COARSE = 5  # The clock of file times.

CallSite = tuple[tuple[str, int], ...]  # The file name and line of each frame.
Monitor = Callable[[Callable[[Any], Any], Any], Any]  # Calls an analysis with its events.
RunPart = Callable[[Chunk, Monitor], Any]  # Resets the state, and returns the outputs of an entry range.


class _Allocation(NamedTuple):
    site: CallSite
    byte_count: int


class _LargeArrayError(Exception):
    """An attempt is abandoned because of `allocation`."""

    def __init__(self, allocation: _Allocation) -> None:
        self.allocation = allocation


def call_unmonitored(analysis: Callable[[Any], Any], events: Any) -> Any:
    return analysis(events)


@contextmanager
def discard_printed_text() -> Iterator[None]:
    """For the additional calls of an analysis, which would repeat its messages."""
    with redirect_stdout(io.StringIO()), redirect_stderr(io.StringIO()):
        yield


def select_events(chunk: Chunk, first: int, end: int) -> Chunk:
    """Return the part of `chunk` that has its events [first, end)."""
    entries = chunk.list_entries()
    start, stop = entries[first] if first else chunk.start, entries[end] if end < len(entries) else chunk.stop
    return replace(chunk, start=start, stop=stop)


class InterruptionCheck:
    """Create it when a call starts. One that has threads to join or files to delete must run to its end."""

    def __init__(self, scratch_directory: Path) -> None:
        self._scratch_directory = scratch_directory
        self._started_at_ns = time.clock_gettime_ns(_CLOCK_REALTIME_COARSE)

    def can_interrupt(self) -> bool:
        paths = [path for path in self._scratch_directory.glob("*/**/*") if not path.is_symlink()]
        paths.append(Path("/tmp"))  # A new file changes the time of its directory.
        return threading.active_count() == 1 and all(path.stat().st_ctime_ns < self._started_at_ns for path in paths)


def _find_call_site() -> CallSite | None:
    """Return where the analysis allocates the current array, or None if it is exempt or in another thread."""
    site: list[tuple[str, int]] = []
    for frame, line_number in traceback.walk_stack(sys._getframe(3)):  # Above the hook's callback.
        if frame.f_code is call_unmonitored.__code__:
            return tuple(site)
        if (module_name := str(frame.f_globals.get("__name__"))).startswith(_EXEMPT_MODULES):
            break
        if module_name.partition(".")[0] not in _ARRAY_PACKAGES:
            site.append((frame.f_code.co_filename, line_number))
    return None


@dataclass
class _Probe:
    """The sizes in a call on the first events of a chunk, whose outputs are discarded."""

    max_bytes_by_site: dict[CallSite, int] = field(default_factory=dict)
    output_bytes: int = 0

    def call_analysis(self, analysis: Callable[[Any], Any], events: Any) -> None:
        try:
            with discard_printed_text(), intercept_allocations(1, self._record_allocation):
                value = call_unmonitored(analysis, events)
            self.output_bytes = convert_value(value, 0).get_size()
        except MemoryError:
            raise
        except Exception:
            pass  # The analysis needs more events, or returns rows. The call on the whole chunk reports real errors.

    def requires_split(self, allocation: _Allocation) -> bool:
        probe_bytes = self.max_bytes_by_site.get(allocation.site, math.inf)
        return allocation.byte_count > 2 * max(probe_bytes, OUTPUT_FACTOR * self.output_bytes)

    def _record_allocation(self, byte_count: int) -> bool:
        if (site := _find_call_site()) is not None:
            self.max_bytes_by_site[site] = max(byte_count, self.max_bytes_by_site.get(site, 0))
        return False


class _Attempt:
    """A call that raises `_LargeArrayError` for its first array that requires a split; without `probe`, that may."""

    def __init__(self, probe: _Probe | None, scratch_directory: Path) -> None:
        self.has_large_array = False
        self._probe = probe
        self._scratch_directory = scratch_directory
        self._cause: _Allocation | None = None
        self._check: InterruptionCheck

    def call_analysis(self, analysis: Callable[[Any], Any], events: Any) -> Any:
        self._check = InterruptionCheck(self._scratch_directory)
        try:
            with intercept_allocations(LARGE_ARRAY_BYTES, self._check_allocation):
                return call_unmonitored(analysis, events)
        finally:
            if self._cause is not None:  # Even if the analysis has caught the `MemoryError`.
                raise _LargeArrayError(self._cause)

    def _check_allocation(self, byte_count: int) -> bool:
        if self._cause is not None or (site := _find_call_site()) is None:
            return False
        self.has_large_array, allocation = True, _Allocation(site, byte_count)
        if self._probe is None or self._probe.requires_split(allocation):
            self._cause = allocation
        return self._cause is not None and self._check.can_interrupt()


class ChunkSplitter:
    def __init__(self, scratch_directory: Path) -> None:
        self._scratch_directory = scratch_directory
        self._expects_constant_array = False  # Probing first then saves an abandoned attempt.

    def iter_outputs(self, chunk: Chunk, run_part: RunPart, run_probe: RunPart) -> Iterator[tuple[Chunk, Any]]:
        """Yield `chunk`, or each of its parts in order, with outputs that stay valid until the next iteration."""
        entries = chunk.list_entries()
        probe_length = math.ceil(len(entries) / PROBE_DIVISOR)

        def measure_probe() -> _Probe:
            run_probe(select_events(chunk, 0, probe_length), (probe := _Probe()).call_analysis)
            return probe

        probe = measure_probe() if self._expects_constant_array else None
        first, length = 0, len(entries)
        while True:
            part, attempt = select_events(chunk, first, first + length), _Attempt(probe, self._scratch_directory)
            try:
                value = run_part(part, attempt.call_analysis if length > 2 * probe_length else call_unmonitored)
            except _LargeArrayError as error:
                allocation = error.allocation
            else:
                self._expects_constant_array = attempt.has_large_array
                yield part, value
                del value
                if (first := first + length) >= len(entries):
                    return
                length = _balance_length(len(entries) - first, length)
                continue
            probe = probe or measure_probe()
            if probe.requires_split(allocation):
                part_bytes = max(PART_ARRAY_BYTES, OUTPUT_FACTOR * probe.output_bytes)
                max_length = max(probe_length, length * part_bytes // allocation.byte_count)
                length = _balance_length(len(entries) - first, max_length)


def _balance_length(event_count: int, max_length: int) -> int:
    """Return the length of the first of the fewest equal parts, so that no short part is left at the end."""
    return math.ceil(event_count / math.ceil(event_count / max_length))
