"""Divides a chunk of which the analysis reads more than `MAX_CALL_BYTES`. See journal/call-sizes.md.

A chunk is divided if a call on all of it would read too much, and a probe on its first events gives the depth. What an
executor ran before decides only which of the two runs first. That changes no boundary, unless the probe reads columns
that the whole chunk does not.
"""

import functools
import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

from livehist.events.columns import ChunkColumns
from livehist.events.lazy_events import get_chunk_columns
from livehist.executor.derived_outputs import copy_table
from livehist.executor.splitting import (
    PROBE_DIVISOR,
    InterruptionCheck,
    Monitor,
    RunPart,
    call_unmonitored,
    discard_printed_text,
    select_events,
)
from livehist.model.chunks import MAX_CALL_BYTES, Chunk
from livehist.model.subchunks import get_depth
from livehist.outputs.derived import capture_tables

SUBCHUNK_BYTES = 128 << 20  # At most. Halving a chunk that is only a little larger would not repay its probe.
FIRST_ATTEMPT_BYTES = 64 << 20  # An executor's first call is abandoned for a probe at this size.

WrapMonitor = Callable[[Monitor], Monitor]


class _ReadLimitError(BaseException):
    """An attempt is abandoned. The analysis's `except Exception` does not catch it."""


class _ReadMeter:
    """Sums the bytes per event of the columns that calls request, before they are read.

    A call is interrupted above `interruption_bytes`, and its outputs are refused above `max_bytes`.
    """

    def __init__(
        self, scratch_directory: Path, interruption_bytes: float = math.inf, max_bytes: float = math.inf
    ) -> None:
        self.event_bytes = 0.0
        self._names: set[str] = set()
        self._scratch_directory = scratch_directory
        self._interruption_bytes, self._max_bytes = interruption_bytes, max_bytes
        self._is_interrupted = False

    def call_analysis(self, monitor: Monitor, analysis: Callable[[Any], Any], events: Any) -> Any:
        columns = get_chunk_columns(events)
        assert columns is not None
        columns.on_read = functools.partial(self._add_columns, columns, InterruptionCheck(self._scratch_directory))
        try:
            return monitor(analysis, events)
        finally:
            columns.on_read = None
            if self._is_interrupted or self.event_bytes > self._max_bytes:  # Even if the analysis has caught it.
                raise _ReadLimitError

    def _add_columns(self, columns: ChunkColumns, check: InterruptionCheck, names: Iterable[str]) -> None:
        new_names = set(names) - self._names
        self._names |= new_names
        self.event_bytes += math.fsum(map(columns.estimate_entry_bytes, new_names))
        if self.event_bytes > self._interruption_bytes and check.can_interrupt():
            self._is_interrupted = True
            raise _ReadLimitError


def _call_probe(analysis: Callable[[Any], Any], events: Any) -> None:
    """Copying the rows of a `Snapshot` reads their columns, as it does in a real call."""
    copy_rows = functools.partial(copy_table, get_chunk_columns(events))  # type: ignore[arg-type]
    with discard_printed_text(), capture_tables(copy_rows), suppress(Exception):  # A real call reports the error.
        call_unmonitored(analysis, events)


class ReadLimit:
    def __init__(self, scratch_directory: Path) -> None:
        self._scratch_directory = scratch_directory
        self._event_bytes: float | None = None  # Of the last probe or call that was measured.

    def expects_division(self, chunk: Chunk) -> bool:
        return (self._event_bytes or 0) * len(chunk.list_entries()) > MAX_CALL_BYTES and _may_be_divided(chunk)

    def predict_first_calls(self, chunk: Chunk) -> list[Chunk]:
        """Return `chunk`, or its probe and its first subchunk."""
        if not self.expects_division(chunk):
            return [chunk]
        return [_select_probe(chunk), chunk.list_subchunks(_choose_depth(chunk, self._event_bytes or 0))[0]]

    def process_chunk(self, chunk: Chunk, add_outputs: Callable[[WrapMonitor], None], run_probe: RunPart) -> int:
        """Return the depth to which `chunk` must be divided, or 0 after `add_outputs` has processed it."""
        if not _may_be_divided(chunk):
            add_outputs(lambda monitor: monitor)
            return 0
        event_count = len(chunk.list_entries())

        def attempt_call(interruption_bytes: int) -> bool:
            meter = _ReadMeter(self._scratch_directory, interruption_bytes / event_count, MAX_CALL_BYTES / event_count)
            try:
                add_outputs(lambda monitor: functools.partial(meter.call_analysis, monitor))
            except _ReadLimitError:
                return False
            self._event_bytes = meter.event_bytes
            return True

        @functools.cache
        def probe_depth() -> int:
            meter = _ReadMeter(self._scratch_directory)
            run_probe(_select_probe(chunk), functools.partial(meter.call_analysis, _call_probe))
            self._event_bytes = meter.event_bytes
            return _choose_depth(chunk, meter.event_bytes)

        is_first = self._event_bytes is None and not get_depth(chunk.index)
        if is_first and attempt_call(FIRST_ATTEMPT_BYTES):
            return 0
        if (is_first or self.expects_division(chunk)) and probe_depth():
            return probe_depth()
        return 0 if attempt_call(MAX_CALL_BYTES) else max(1, probe_depth())


def _select_probe(chunk: Chunk) -> Chunk:
    return select_events(chunk, 0, -(-len(chunk.list_entries()) // PROBE_DIVISOR))


def _choose_depth(chunk: Chunk, event_bytes: float) -> int:
    if (byte_count := event_bytes * len(chunk.list_entries())) <= MAX_CALL_BYTES:
        return 0
    return min(math.ceil(math.log2(byte_count / SUBCHUNK_BYTES)), chunk.count_possible_halvings())


def _may_be_divided(chunk: Chunk) -> bool:
    return chunk.estimate_stored_bytes() > MAX_CALL_BYTES and chunk.count_possible_halvings() > 0
