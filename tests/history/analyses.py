"""Analyses whose exact result over any set of chunks is cheap to compute."""

import math
import time
from dataclasses import dataclass

import awkward as ak
import hist
import numpy as np
import xxhash

import livehist

SPECTRUM_BIN_COUNT = 64
SPECTRUM_BIN_WIDTH = 2
SKIM_STEP = 5
FRIEND_MASK = np.uint64(0x5555_5555_5555_5555)
LARGE_BIN_COUNT = 1_250_000  # 20 MB in `Weight` storage


def compute_signature(event_numbers):
    """Return pseudo-random integers, and floats of wide range, that depend on every one of `event_numbers`.

    The sum of the integers identifies a multiset of chunks. The sum of the floats exposes inexact addition.
    """
    rng = np.random.default_rng(xxhash.xxh3_128_intdigest(np.ascontiguousarray(event_numbers, np.uint64)))
    return {
        "event_count": len(event_numbers),
        "floats": np.ldexp(rng.random(4) - 0.5, rng.integers(-60, 60, 4)),
        "integers": rng.integers(0, 2**32, 4),
    }


def list_source_bins():
    """Return, for each bin of the large histogram, the index of the spectrum bin that it repeats."""
    return np.random.default_rng(0).integers(0, SPECTRUM_BIN_COUNT, LARGE_BIN_COUNT, dtype=np.uint8)


def process_signature(events):
    return compute_signature(events.event.to_numpy())


def process_spectrum(events):
    axis = hist.axis.Regular(SPECTRUM_BIN_COUNT, 0, SPECTRUM_BIN_COUNT * SPECTRUM_BIN_WIDTH, flow=False)
    weights = np.repeat(events.genWeight.to_numpy(), ak.num(events.Muon_pt).to_numpy())
    return hist.Hist(axis, storage=hist.storage.Weight()).fill(ak.flatten(events.Muon_pt).to_numpy(), weight=weights)


def process_large(events):
    histogram = hist.Hist(hist.axis.Regular(LARGE_BIN_COUNT, 0, 1, flow=False), storage=hist.storage.Weight())
    np.take(np.asarray(process_spectrum(events).view()), list_source_bins(), out=np.asarray(histogram.view()))
    return histogram


def process_skim(dataset, events, offset=0, replace=False):
    return livehist.Snapshot(events[["event", "Muon_pt"]][offset::SKIM_STEP], dataset, replace=replace)


def process_friend(name, events):
    return livehist.Friend({"masked_event": events.event.to_numpy() ^ FRIEND_MASK}, name)


def process_friend_signature(events):
    """Equals `process_signature` only if every row of the friend is paired with its own event."""
    is_paired = events.masked_event.to_numpy() ^ FRIEND_MASK == events.event.to_numpy()
    return compute_signature(events.event.to_numpy()[is_paired])


@dataclass(frozen=True)
class CombinedAnalysis:
    """The costs do not affect the outputs.

    `delay_seconds` per chunk makes a query span several faults without using the CPU. `cpu_seconds` does so with it.
    Both apply only before the Unix time `slow_until`, which bounds the query's duration on machines of any speed.
    """

    functions_by_key: dict
    delay_seconds: float = 0.0
    cpu_seconds: float = 0.0
    slow_until: float = math.inf
    bytes_per_event: int = 0
    seconds_per_event: float = 0.0  # Only such a cost makes workers divide a chunk.

    def __call__(self, events):
        np.ones(len(events) * self.bytes_per_event, np.uint8)
        time.sleep(max(0.0, min(self.delay_seconds, self.slow_until - time.time())))
        time.sleep(len(events) * self.seconds_per_event)
        cpu_deadline = time.process_time() + self.cpu_seconds
        while time.process_time() < cpu_deadline and time.time() < self.slow_until:
            sum(range(10_000))
        return {key: function(events) for key, function in self.functions_by_key.items()}
