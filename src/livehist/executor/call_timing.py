"""Measures what a call of the analysis costs, with calls on the first events of a chunk whose outputs are discarded."""

import math
import os
import time
from collections.abc import Callable
from contextlib import suppress

from livehist.errors import OutputError
from livehist.executor.protocol import CallCost
from livehist.executor.run_sum import RunSum
from livehist.executor.splitting import RunPart, call_unmonitored, discard_printed_text, select_events
from livehist.model.chunks import Chunk
from livehist.model.queries import Usage
from livehist.system.linux import measure_run_queue_time

_MIN_DIVISOR, _MAX_DIVISOR = 16, 1024  # The calls have between these fractions of the chunk's events.
_GROWTH_FACTOR = 8
_MIN_DIFFERENCE_SECONDS = 0.04  # Between the shortest and the longest call.


def _read_service_clock(usage: Usage) -> float:
    """This clock stops while the executor waits for a core or for bytes."""
    with suppress(OSError):
        return time.monotonic() - usage.read_seconds - measure_run_queue_time(os.getpid())
    return time.monotonic() - usage.read_seconds


def measure_call_cost(
    chunk: Chunk, run_probe: RunPart, has_drawn_numbers: Callable[[], bool], usage: Usage
) -> CallCost:
    """`run_probe` adds its reads to `usage`. If the analysis raises for so few events, its fixed cost is infinite."""
    chunk_event_count, draws_numbers = len(chunk.list_entries()), False

    def time_call(event_count: int) -> float:
        nonlocal draws_numbers
        started_at = _read_service_clock(usage)
        with discard_printed_text():
            value = run_probe(part := select_events(chunk, 0, event_count), call_unmonitored)
        with suppress(OutputError):  # It has rows, which only a real call stores.
            RunSum([chunk.dataset]).add_chunk(part, value)
        draws_numbers |= has_drawn_numbers()
        return _read_service_clock(usage) - started_at

    min_count, max_count = math.ceil(chunk_event_count / _MAX_DIVISOR), max(2, chunk_event_count // _MIN_DIVISOR)
    try:
        time_call(min_count)  # An executor's first call loads and compiles code.
        event_count, min_seconds, extra_seconds = min_count, time_call(min_count), 0.0
        while event_count < max_count and extra_seconds < max(min_seconds, _MIN_DIFFERENCE_SECONDS):
            event_count = min(_GROWTH_FACTOR * event_count, max_count)
            extra_seconds = max(0.0, time_call(event_count) - min_seconds)
    except Exception:
        return CallCost(math.inf, 0.0, draws_numbers)
    event_seconds = extra_seconds / (event_count - min_count)
    return CallCost(max(0.0, min_seconds - event_seconds * min_count), event_seconds, draws_numbers)
