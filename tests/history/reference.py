"""Expected outputs of any set of chunks, from plain uproot, numpy and `math.fsum`.

A chunk's index is `file_index * chunks_per_file + start // chunk_size`.
"""

import functools
import itertools
import math
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np
import uproot

from tests.history.analyses import (
    SKIM_STEP,
    SPECTRUM_BIN_COUNT,
    SPECTRUM_BIN_WIDTH,
    compute_signature,
    list_source_bins,
)
from tests.history.workloads import SMALL_CHUNK_SIZE, SMALL_EVENTS_PER_FILE, write_small_file

CACHED_FILE_COUNT = 64


def _sum_exactly(rows):
    if rows.dtype.kind != "f":
        return rows.sum(axis=0)
    return np.array([math.fsum(column) for column in rows.reshape(len(rows), -1).T.tolist()]).reshape(rows.shape[1:])


def _compute_spectrum(columns):
    """Return (sum of weights, sum of squared weights) for each bin."""
    weights = np.repeat(columns["genWeight"].astype(np.float64), list(map(len, columns["Muon_pt"])))
    muon_pt = np.concatenate(columns["Muon_pt"])
    bins = (muon_pt // SPECTRUM_BIN_WIDTH).astype(np.int64)
    # On a `hist` axis without an overflow bin, the last bin includes its upper edge, as in `numpy.histogram`.
    bins[muon_pt == SPECTRUM_BIN_COUNT * SPECTRUM_BIN_WIDTH] = SPECTRUM_BIN_COUNT - 1
    sums = [np.bincount(bins, values, SPECTRUM_BIN_COUNT)[:SPECTRUM_BIN_COUNT] for values in (weights, weights**2)]
    return np.stack(sums, axis=1)


@functools.lru_cache(CACHED_FILE_COUNT)
def _generate_columns(file_index):
    with tempfile.TemporaryDirectory() as directory:
        write_small_file(path := Path(directory, "events.root"), file_index)
        with uproot.open(path) as file:
            return file["Events"].arrays(["Muon_pt", "genWeight"], library="np")


@functools.cache
def _compute_range_spectrum(file_index, start, stop):
    return _compute_spectrum({name: column[start:stop] for name, column in _generate_columns(file_index).items()})


def compute_file_spectra(file_index):
    """Generate a file, and return the spectrum of each of its chunks."""
    starts = range(0, SMALL_EVENTS_PER_FILE, SMALL_CHUNK_SIZE)
    return [_compute_range_spectrum(file_index, start, start + SMALL_CHUNK_SIZE) for start in starts]


def _tabulate_signatures(ranges):
    signatures = [
        compute_signature(np.arange(start, stop, dtype=np.uint64) + (file_index << 32))
        for file_index, start, stop in ranges
    ]
    return {name: np.array([signature[name] for signature in signatures]) for name in signatures[0]}


class Reference:
    """`spectra_path` names a `.npy` file with `compute_file_spectra` of every file, which saves 0.1 s per file."""

    def __init__(self, layout, spectra_path=None):
        self._layout = layout
        self._spectra_path = spectra_path
        self._summed_chunks = self._spectrum = None

    def compute_output(self, key, chunks, splits=()):
        """Return the exact value of output `key` over `chunks`, a non-empty boolean mask or array of indexes.

        `splits` are (file index, entry). They apply to signatures, and require `chunks` to be a mask.
        """
        if key in ("signature", "friend_signature"):
            return {name: _sum_exactly(rows) for name, rows in self._select_signatures(chunks, splits).items()}
        if key in ("skim", "friend"):
            return self._signatures["event_count"][chunks].sum() // (SKIM_STEP if key == "skim" else 1)
        if not np.array_equal(chunks, self._summed_chunks):  # Two outputs of one view need this sum.
            self._summed_chunks, self._spectrum = chunks, _sum_exactly(self._spectra[chunks])
        return self._spectrum if key == "spectrum" else self._spectrum.take(list_source_bins(), axis=0)

    def compute_sampled_output(self, key, events):
        """Like `compute_output`, for a boolean mask of events."""
        return self.sum_calls(key, self._layout.list_calls(events))

    def sum_calls(self, key, calls):
        """Like `compute_output`, for the (file index, start, stop) of each call of the analysis."""
        if key == "signature":
            return {name: _sum_exactly(rows) for name, rows in _tabulate_signatures(calls).items()}
        return _sum_exactly(np.array(list(itertools.starmap(_compute_range_spectrum, calls))))

    def _select_signatures(self, chunks, splits):
        if not splits:
            return {name: rows[chunks] for name, rows in self._signatures.items()}
        entries_by_chunk, chunk_size = defaultdict(list), self._layout.chunk_size
        for file_index, entry in splits:
            entries_by_chunk[file_index, entry - entry % chunk_size].append(entry)
        whole_chunks, ranges = chunks.copy(), []
        for (file_index, start), entries in entries_by_chunk.items():
            whole_chunks[self._layout.get_chunk_index(file_index, start)] = False
            ranges += [
                (file_index, *pair) for pair in itertools.pairwise([start, *sorted(entries), start + chunk_size])
            ]
        parts = _tabulate_signatures(ranges)
        return {name: np.concatenate([rows[whole_chunks], parts[name]]) for name, rows in self._signatures.items()}

    @functools.cached_property
    def _signatures(self):
        layout = self._layout
        chunks = itertools.product(range(layout.file_count), range(0, layout.events_per_file, layout.chunk_size))
        return _tabulate_signatures((file_index, start, start + layout.chunk_size) for file_index, start in chunks)

    @functools.cached_property
    def _spectra(self):
        file_count = self._layout.file_count
        if self._spectra_path is None:
            return np.concatenate(list(map(compute_file_spectra, range(file_count))))
        return np.concatenate(np.load(self._spectra_path)[:file_count])
