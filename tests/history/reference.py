"""Expected outputs of any set of chunks, from plain uproot, numpy and `math.fsum`.

A chunk's index is `file_index * chunks_per_file + start // chunk_size`.
"""

import functools
import math
from pathlib import Path

import numpy as np
import uproot

from benchmarks.scale import checksums
from tests.history.analyses import (
    SKIM_STEP,
    SPECTRUM_BIN_COUNT,
    SPECTRUM_BIN_WIDTH,
    compute_signature,
    list_source_bins,
)
from tests.history.evidence import compute_digest


def _sum_exactly(rows):
    if rows.dtype.kind != "f":
        return rows.sum(axis=0)
    return np.array([math.fsum(column) for column in rows.reshape(len(rows), -1).T.tolist()]).reshape(rows.shape[1:])


def _compute_spectrum(columns):
    """Return (sum of weights, sum of squared weights) for each bin."""
    weights = np.repeat(columns["genWeight"].astype(np.float64), list(map(len, columns["Muon_pt"])))
    bins = (np.concatenate(columns["Muon_pt"]) // SPECTRUM_BIN_WIDTH).astype(np.int64)
    sums = [np.bincount(bins, values, SPECTRUM_BIN_COUNT)[:SPECTRUM_BIN_COUNT] for values in (weights, weights**2)]
    return np.stack(sums, axis=1)


class Reference:
    """The small workload needs its files under `data_directory`; the scale workload needs `checksums_path`."""

    def __init__(self, layout, data_directory=None, checksums_path=None):
        self._layout = layout
        self._data_directory = data_directory
        self._checksums = None if checksums_path is None else np.load(checksums_path)

    def compute_output(self, key, chunks):
        """Return the exact value of output `key` over `chunks`, a non-empty boolean mask or array of indexes."""
        if key == "signature":
            return {name: _sum_exactly(rows[chunks]) for name, rows in self._signatures.items()}
        if key == "skim":
            return self._signatures["event_count"][chunks].sum() // SKIM_STEP
        spectrum = _sum_exactly(self._spectra[chunks])
        return spectrum if key == "spectrum" else spectrum.take(list_source_bins(), axis=0)

    def matches_output(self, key, chunks, view):
        if key not in checksums.ANALYSES:
            return view["digests"][key] == compute_digest(self.compute_output(key, chunks))
        expected = _sum_exactly(self._checksums[np.flatnonzero(chunks), list(checksums.ANALYSES).index(key)])
        return np.allclose(view["checksums"][key], expected, rtol=0, atol=checksums.TOLERANCE)

    @functools.cached_property
    def _signatures(self):
        layout = self._layout
        signatures = [
            compute_signature(np.arange(start, start + layout.chunk_size, dtype=np.uint64) + (file_index << 32))
            for file_index in range(layout.file_count)
            for start in range(0, layout.events_per_file, layout.chunk_size)
        ]
        return {name: np.array([signature[name] for signature in signatures]) for name in signatures[0]}

    @functools.cached_property
    def _spectra(self):
        path_by_name = {path.name: path for path in Path(self._data_directory).rglob("*.root")}
        spectra = []
        for file_index in range(self._layout.file_count):
            with uproot.open(path_by_name[f"events_{file_index:06d}.root"]) as file:
                steps = file["Events"].iterate(
                    ["Muon_pt", "genWeight"], step_size=self._layout.chunk_size, library="np"
                )
                spectra += map(_compute_spectrum, steps)
        return np.array(spectra)
