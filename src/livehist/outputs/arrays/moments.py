"""Conversion between the bins of Mean and WeightedMean storages and raw moments, which merge by addition.

Both forms have one row per bin, with the sum of weights first. The last two fields of a storage are the mean and the
sum of squared deviations; those of the moments are the weighted sums of the sample and of its square.
"""

import numpy as np

from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.kernels.calls import Floats


def _split_significand(values: Floats) -> tuple[Floats, Floats]:
    scaled = values * (2.0**27 + 1)
    high = scaled - (scaled - values)
    return high, values - high


def _multiply_terms(terms: list[Floats], factor: Floats) -> list[Floats]:
    """Return each product and its rounding error (Dekker), which is exact unless it underflows or overflows."""
    factor_high, factor_low = _split_significand(factor)
    products = []
    for term in terms:
        high, low = _split_significand(term)
        product = term * factor
        error = high * factor_high - product + high * factor_low + low * factor_high + low * factor_low
        products += [product, np.where(np.isfinite(error), error, 0.0)]
    return products


def _sum_terms(terms: list[Floats]) -> ExactArray:
    total = ExactArray(terms[0].size)
    total.add(ExactArray(total.length, [term.ravel() for term in terms]))
    return total


@np.errstate(all="ignore")
def convert_to_moments(bins: Floats) -> ExactArray:
    first_moment = _multiply_terms([bins[:, 0]], bins[:, -2])
    second_moment = [*_multiply_terms(first_moment, bins[:, -2]), bins[:, -1]]
    terms = np.zeros((len(second_moment), *bins.shape))
    terms[0, :, :-2] = bins[:, :-2]
    terms[: len(first_moment), :, -2] = first_moment
    terms[:, :, -1] = second_moment
    return _sum_terms(list(terms))


@np.errstate(all="ignore")
def convert_from_moments(moments: ExactArray, field_count: int) -> Floats:
    terms = [term.reshape(-1, field_count) for term in moments.to_canonical_terms(4)]
    weight, first_moment, second_moment = ([term[:, field] for term in terms] for field in (0, -2, -1))
    mean = np.where(first_moment[0] == 0, 0.0, first_moment[0] / weight[0])
    correction = _sum_terms(first_moment + _multiply_terms(weight, -mean)).to_floats() / weight[0]
    mean += np.where(np.isfinite(correction), correction, 0.0)
    # sum(w * (x - mean)**2) = second_moment - mean * (2 * first_moment - mean * weight), without cancellation error.
    factor = [2 * term for term in first_moment] + _multiply_terms(weight, -mean)
    squared_deviations = _sum_terms(second_moment + _multiply_terms(factor, -mean)).to_floats()
    return np.column_stack([terms[0][:, :-2], mean, squared_deviations]).ravel()
