"""Compares large values between machines, whose processors round functions such as `np.exp` differently."""

from collections.abc import Collection, Iterable
from typing import Any

import numpy as np

from livehist.shipping.artifact import ValueSummary
from livehist.shipping.value_digests import compute_structure_digest

_BLOCK_COUNT = 1024
_MAX_MEAN_ERROR_ULPS = 8
_MIN_TOLERANCE = 1e-12  # The logarithms and their sums are rounded too.
_GOLDEN_RATIO = 0.6180339887498949


def _compute_block_means(array: Any) -> list[float]:
    """Weight the items by position, so that their order counts, and take logarithms, so that small ones count."""
    means = []
    for block in np.array_split(array.ravel(), min(_BLOCK_COUNT, max(1, array.size // 1000))):
        with np.errstate(all="ignore"):
            logarithms = np.nan_to_num(np.log(np.abs(block, dtype=np.float64)), nan=800, posinf=900, neginf=-900)
        weights = 1 + np.arange(len(block)) * _GOLDEN_RATIO % 1
        means.append(float(np.sum(weights * (logarithms + 2000 * (block < 0))) / max(1, len(block))))
    return means


def summarize_value(value: Any, directories: Iterable[str], package_names: Collection[str]) -> ValueSummary:
    arrays: list[Any] = []
    digest = compute_structure_digest(value, directories, package_names, arrays)
    dtypes = dict.fromkeys(array.dtype for array in arrays)
    arrays = [np.concatenate([array.ravel() for array in arrays if array.dtype == dtype]) for dtype in dtypes]
    pairs = [
        (mean, max(_MIN_TOLERANCE * (1 + abs(mean)), _MAX_MEAN_ERROR_ULPS * float(np.finfo(array.dtype).eps)))
        for array in arrays
        for mean in _compute_block_means(array)
    ]
    return ValueSummary(digest, np.array(pairs, "<f8").tobytes())


def are_equal_summaries(first: ValueSummary, second: ValueSummary) -> bool:
    if first.digest != second.digest or len(first.means) != len(second.means):
        return False
    (means, tolerances), (other_means, _) = (
        np.frombuffer(item.means, "<f8").reshape(-1, 2).T for item in (first, second)
    )
    return bool((abs(means - other_means) <= tolerances).all())
