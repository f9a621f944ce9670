"""The kernels that read a view, in numpy. A client uses them until the compiled ones are in its cache."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from livehist.outputs.kernels.arithmetic import (
    FIRST_EXPONENT_BYTE,
    FRACTION_EXPONENT,
    RAW_PAIR_BYTES,
    RAW_TAG,
    get_layout,
    two_sum,
)

# Each table has an item per tag.
_TAGS = np.arange(256)
_LOW_OFFSETS, _SIZES = get_layout(_TAGS)
_HIGH_SHIFTS = 56 - 8 * np.minimum(_TAGS & 15, 7)
_LOW_SHIFTS = 64 - 8 * np.clip((_TAGS & 15) - 7, 0, 7)
_TOP_BITS = np.where(_TAGS & 15, _TAGS & 0x80 | ((_TAGS >> 4) & 7) + FIRST_EXPONENT_BYTE, 0) << 56


def measure_packed_size(tags: NDArray[np.uint8]) -> int:
    return RAW_PAIR_BYTES + int(np.bincount(tags, minlength=len(_TAGS)) @ _SIZES)


@np.errstate(all="ignore")
def unpack_pair(tags: NDArray[np.uint8], data: NDArray[np.uint8], term_count: int) -> list[NDArray[np.float64]]:
    sizes = _SIZES.take(indexes := tags.astype(np.intp))
    if (positions := np.cumsum(sizes))[-1] + RAW_PAIR_BYTES != len(data):
        raise ValueError("the tags of a packed array do not describe its data")
    positions -= sizes
    words: NDArray[np.int64] = np.ndarray(len(data) - 7, "<i8", data, strides=(1,))  # One starts at each byte.
    bits = _TOP_BITS.take(indexes) | (words[positions] << _HIGH_SHIFTS.take(indexes)) & ((1 << 56) - 1)
    terms = [bits.view(np.float64)]
    if term_count == 2:
        fractions = words[positions + 7] << _LOW_SHIFTS.take(indexes) >> 8
        terms.append(fractions * ((((bits >> 52) - FRACTION_EXPONENT) & 0x7FF) << 52).view(np.float64))
    raw_indexes = np.flatnonzero(tags & 15 == RAW_TAG)
    for term, offset in zip(terms, (0, _LOW_OFFSETS[RAW_TAG]), strict=False):
        term[raw_indexes] = words[positions[raw_indexes] + offset].view(np.float64)
    return terms


@np.errstate(all="ignore")
def add_rows(
    high: NDArray[np.float64],
    low: NDArray[Any],
    targets: NDArray[np.int64],
    addends: list[NDArray[Any]],
) -> tuple[NDArray[np.float64], NDArray[np.float64] | None]:
    """Like `calls.add_rows`, for one or two terms of the shape (row count, row length). `low` becomes float64."""
    low, residuals = low.astype(np.float64, copy=False), np.zeros((2, *addends[0].shape))
    remaining = np.arange(len(targets))
    while len(remaining):  # Rows with the same target are added in turn.
        rows = remaining[selected := np.unique(targets[remaining], return_index=True)[1]]
        remaining, indexes = np.delete(remaining, selected), targets[rows, None] + np.arange(residuals.shape[2])
        for term, term_residuals in zip(addends, residuals, strict=False):
            old_high, old_low, addend = high[indexes], low[indexes], term[rows].astype(np.float64, copy=False)
            new_high, error = two_sum(old_high, addend)
            new_low, residual = two_sum(old_low, np.where(np.isfinite(old_high) & np.isfinite(addend), error, 0.0))
            has_overflow = np.isnan(residual)
            high[indexes] = np.where(has_overflow, old_high, new_high)
            low[indexes] = np.where(has_overflow, old_low, new_low)
            term_residuals[rows] = np.where(has_overflow, addend, residual)
    return low, residuals if residuals.any() else None
