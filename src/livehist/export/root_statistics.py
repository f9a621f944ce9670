"""The totals that ROOT keeps beside the bins of a histogram. GetEntries, GetMean, their errors and hadd use them."""

import itertools
from typing import Any

import boost_histogram as bh
import numpy as np

from livehist.outputs.conversion.histograms import get_edges
from livehist.outputs.kernels.calls import Floats


def list_coordinates(axis: Any) -> Floats:
    """Return the coordinate that represents each bin: its integer, its center, or the finite edge of an open bin."""
    edges = get_edges(axis) if axis.size else np.arange(2.0)
    if isinstance(axis, bh.axis.Integer | bh.axis.Boolean):
        return np.asarray(edges[:-1], np.float64)
    limits = np.array([edges[:-1], edges[1:]])
    is_finite = np.isfinite(limits)
    coordinates: Floats = limits.sum(axis=0, where=is_finite) / np.maximum(is_finite.sum(axis=0), 1)
    return coordinates


def _get_bin_sums(bins: Any) -> dict[str, Floats]:
    """Return the sums that a storage holds per bin, under the name of the member that holds their total."""
    if not bins.dtype.names:
        return {"fTsumw": bins, "fTsumw2": bins}
    fields = [bins[name] for name in bins.dtype.names]
    if "variance" in bins.dtype.names:
        return {"fTsumw": bins["value"], "fTsumw2": bins["variance"]}
    *weight_sums, mean, squared_deviations = fields  # `Mean` has only the count, which is both sums.
    return {
        "fTsumw": weight_sums[0],
        "fTsumw2": weight_sums[-1],
        "fTsumwy": weight_sums[0] * mean,
        "fTsumwy2": weight_sums[0] * mean**2 + squared_deviations,
    }


def _count_entries(weights: Floats, squared_weights: Floats) -> float:
    """Return the sum of the bins' effective entries, a lower bound that is exact if each bin has equal weights."""
    is_filled = (weights != 0) | (squared_weights > 0)
    effective_entries = np.nan_to_num(weights**2 / squared_weights, posinf=0.0)
    return float(np.maximum(np.rint(effective_entries), is_filled).sum())


@np.errstate(all="ignore")
def compute_statistics(bins: Any, coordinates_by_axis: list[Floats]) -> dict[str, float]:
    """Return the members of a TH1, TH2, TH3 or TProfile. Of these, only fEntries includes the flow bins of `bins`."""
    sums = _get_bin_sums(bins)
    inner_region = (slice(1, -1),) * bins.ndim
    statistics = {name: float(values[inner_region].sum()) for name, values in sums.items()}
    statistics["fEntries"] = _count_entries(sums["fTsumw"], sums["fTsumw2"])
    weights = sums["fTsumw"][inner_region]
    coordinates = dict(zip("xyz", np.meshgrid(*coordinates_by_axis, indexing="ij", sparse=True), strict=False))
    for name, values in coordinates.items():
        statistics[f"fTsumw{name}"] = float((weights * values).sum())
    for first, second in itertools.combinations_with_replacement(coordinates, 2):
        products = weights * coordinates[first] * coordinates[second]
        statistics[f"fTsumw{first}{2 if first == second else second}"] = float(products.sum())
    return statistics
