"""Random NanoAOD-like events with a Z peak.

Only operations that IEEE 754 rounds exactly are used (+, -, *, / and sqrt). numpy's transcendental functions, and
the distributions built on them, differ between processors, and so would the replicas of a file.
"""

import itertools
import math
from collections.abc import Callable
from typing import Any

import awkward as ak
import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

Column = NDArray[Any]

Z_MASS, Z_WIDTH = 91.1876, 2.4952
MUON_MASS, ELECTRON_MASS = 0.10566, 0.000511
MAX_MULTIPLICITY = 256
# Fillers of one kind cycle through this many distinct columns, so that each is sampled and compressed only once.
FILLER_VARIANT_COUNT = 3


def round_mantissa(values: Column, bit_count: int) -> Column:
    """Return float32 values with `bit_count` mantissa bits, the reduced precision that makes NanoAOD compressible."""
    step = 1 << (23 - bit_count)
    bits = values.astype(np.float32).view(np.int32)
    bits += step // 2
    bits &= -step
    return bits.view(np.float32)


def sample_uniform(rng: Generator, size: int, limit: float = 1.0) -> Column:
    return (rng.random(size) - 0.5) * (2 * limit)


def sample_triangular(rng: Generator, size: int, limit: float) -> Column:
    return (rng.random(size) - rng.random(size)) * limit


def sample_log_logistic(rng: Generator, size: int, median: float) -> Column:
    """Sample a spectrum that peaks below `median` and falls as a power law, up to about 45 times `median`."""
    quantile = rng.random(size) * 0.9995
    return median * np.sqrt(quantile / (1 - quantile))


def _sample_counts(rng: Generator, size: int, compute_ratio: Callable[[int], float]) -> Column:
    """Sample integers whose probabilities satisfy P(k + 1) / P(k) = compute_ratio(k)."""
    weights = itertools.accumulate(range(MAX_MULTIPLICITY), lambda weight, k: weight * compute_ratio(k), initial=1.0)
    cumulative = np.array(list(itertools.accumulate(weights)))
    return np.asarray(np.searchsorted(cumulative, rng.random(size) * cumulative[-1]))


def _evaluate_cosh(square: Column) -> Column:
    """Return cosh(x) for `square` = x**2, and cos(x) for `square` = -x**2, as a Taylor series valid for |x| < 5."""
    total = np.ones_like(square)
    for order in range(22, 0, -2):
        total = 1 + total * square / (order * (order - 1))
    return total


def _sample_z_decays(rng: Generator, size: int) -> dict[str, Column]:
    """Return columns of length 2 * `size`. The directions are sampled, and pt is solved for a Breit-Wigner mass."""
    mass = Z_MASS + Z_WIDTH / 2 * sample_triangular(rng, size, 1) / (np.abs(sample_triangular(rng, size, 1)) + 0.02)
    delta_eta, acoplanarity = sample_triangular(rng, size, 3.2), sample_triangular(rng, size, 0.9)
    pt = mass / np.sqrt(2 * (_evaluate_cosh(delta_eta * delta_eta) + _evaluate_cosh(-acoplanarity * acoplanarity)))
    imbalance, eta = 1 + sample_triangular(rng, size, 0.35), sample_triangular(rng, size, 3.4)
    phi = sample_uniform(rng, size, math.pi)
    opposite_phi = phi + acoplanarity + math.pi
    opposite_phi -= 2 * math.pi * np.rint(opposite_phi / (2 * math.pi))
    return {
        "pt": np.concatenate([pt * imbalance, pt / imbalance]) * (1 + sample_triangular(rng, 2 * size, 0.037)),
        "eta": np.concatenate([eta + delta_eta / 2, eta - delta_eta / 2]),
        "phi": np.concatenate([phi, opposite_phi]),
        "charge": np.repeat([1, -1], size),
    }


def _build_sort_keys(event_indexes: Column, pt: Column) -> Column:
    """Return integers that order particles by event, then by descending `pt` (positive float32)."""
    return (event_indexes << 32) | ~pt.view(np.uint32)


def sample_leptons(
    rng: Generator, event_count: int, mass: float, z_fraction: float, mean_soft_count: float
) -> tuple[Column, dict[str, Column]]:
    z_events = np.flatnonzero(rng.random(event_count) < z_fraction)
    decays = _sample_z_decays(rng, len(z_events))
    soft_counts = _sample_counts(rng, event_count, lambda k: mean_soft_count / (k + 1))  # Poisson
    size = int(soft_counts.sum())
    event_indexes = np.concatenate([z_events, z_events, np.repeat(np.arange(event_count), soft_counts)])
    pt = round_mantissa(np.concatenate([decays["pt"], 3 + sample_log_logistic(rng, size, 6)]), 12)
    eta = np.concatenate([decays["eta"], sample_uniform(rng, size, 2.4)])
    accepted = np.flatnonzero(np.abs(eta) < 2.4)
    order = accepted[np.argsort(_build_sort_keys(event_indexes, pt)[accepted], kind="stable")]
    return np.bincount(event_indexes[order], minlength=event_count), {
        "pt": pt[order],
        "eta": round_mantissa(eta[order], 12),
        "phi": round_mantissa(np.concatenate([decays["phi"], sample_uniform(rng, size, math.pi)])[order], 12),
        "mass": round_mantissa(np.full(len(order), mass), 10),
        "charge": np.concatenate([decays["charge"], np.where(rng.random(size) < 0.5, 1, -1)])[order].astype(np.int32),
    }


def sample_jets(rng: Generator, event_count: int, mean_count: float) -> tuple[Column, dict[str, Column]]:
    probability = mean_count / (mean_count + 5)
    counts = _sample_counts(rng, event_count, lambda k: probability * (k + 5) / (k + 1))  # negative binomial
    size = int(counts.sum())
    unordered_pt = round_mantissa(15 + sample_log_logistic(rng, size, 14), 10)
    keys = np.sort(_build_sort_keys(np.repeat(np.arange(event_count), counts), unordered_pt))
    pt = (~keys.astype(np.uint32)).view(np.float32)
    light_btag = 1 - np.sqrt(np.sqrt(np.sqrt(rng.random(size))))
    return counts, {
        "pt": pt,
        "eta": round_mantissa(sample_triangular(rng, size, 4.7), 12),
        "phi": round_mantissa(sample_uniform(rng, size, math.pi), 12),
        "mass": round_mantissa(pt * (0.16 + sample_triangular(rng, size, 0.13)), 10),
        "btag": round_mantissa(np.where(rng.random(size) < 0.1, 1 - light_btag, light_btag), 10),
    }


def _add_fillers(
    rng: Generator, filler_count: int, scalars: dict[str, Column], collections: list[dict[str, Column]]
) -> None:
    """Of every ten fillers, six are trigger bits, three are fields of the collections and one is a scalar float."""
    event_count = len(scalars["event"])
    destinations = [(scalars, "HLT_")] * 6 + [(fields, "") for fields in collections] + [(scalars, "Extra_")]
    variants: list[Column] = []
    for index in range(filler_count):
        columns, prefix = destinations[index % len(destinations)]
        if index < FILLER_VARIANT_COUNT * len(destinations):
            values = sample_log_logistic(rng, event_count if prefix else len(columns["pt"]), 0.7)
            variants.append(values > 5 if prefix == "HLT_" else round_mantissa(values, 10))
        columns[f"{prefix}filler{index}"] = variants[index % len(variants)]


def build_collection(counts: Column, fields: dict[str, Column]) -> ak.Array:
    records = ak.contents.RecordArray([ak.contents.NumpyArray(values) for values in fields.values()], list(fields))
    return ak.Array(ak.contents.ListOffsetArray(ak.index.Index64(np.append(0, np.cumsum(counts))), records))


def sample_scalars(rng: Generator, first_event_number: int, event_count: int) -> dict[str, Column]:
    numbers = np.arange(first_event_number, first_event_number + event_count, dtype=np.uint64)
    weight_signs = np.where(rng.random(event_count) < 0.1, -1, 1)
    return {
        "run": (1 + (numbers >> 32)).astype(np.uint32),
        "luminosityBlock": 1 + numbers.astype(np.uint32) // 1000,
        "event": numbers,
        "genWeight": (weight_signs * (1 + sample_triangular(rng, event_count, 0.75))).astype(np.float32),
        "MET_pt": round_mantissa(sample_log_logistic(rng, event_count, 21), 12),
        "MET_phi": round_mantissa(sample_uniform(rng, event_count, math.pi), 12),
    }


def sample_events(
    rng: Generator, first_event_number: int, event_count: int, filler_count: int, mean_jet_count: float
) -> dict[str, Any]:
    """Return scalar branches and the Muon, Electron and Jet collections. Fillers do not affect the other values."""
    scalars = sample_scalars(rng, first_event_number, event_count)
    collections = {
        "Muon": sample_leptons(rng, event_count, MUON_MASS, z_fraction=0.35, mean_soft_count=0.7),
        "Electron": sample_leptons(rng, event_count, ELECTRON_MASS, z_fraction=0.05, mean_soft_count=0.3),
        "Jet": sample_jets(rng, event_count, mean_jet_count),
    }
    _add_fillers(rng, filler_count, scalars, [fields for _, fields in collections.values()])
    return scalars | {name: build_collection(*collection) for name, collection in collections.items()}
