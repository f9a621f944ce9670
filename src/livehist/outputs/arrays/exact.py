"""Sums without rounding error, which are therefore independent of the order of their addends."""

import functools
import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from livehist.outputs.kernels.arithmetic import two_sum
from livehist.outputs.kernels.calls import (
    ABSENT_TERM,
    Floats,
    LowTerm,
    Offsets,
    Rows,
    add_rows,
    find_filled_rows,
)

ZERO_OFFSET: Offsets = np.zeros(1, np.int64)
MIN_PACKED_LENGTH = 2048  # The terms of a shorter array are encoded densely.
_CARRY_EXPONENT = 1000


class ExactScalar:
    """The immutable value `numerator / 2**shift + non_finite`, where `non_finite` is zero, infinite or NaN."""

    __slots__ = ("non_finite", "numerator", "shift")

    def __init__(self, numerator: int = 0, shift: int = 0, non_finite: float = 0.0) -> None:
        self.numerator = numerator
        self.shift = shift
        self.non_finite = non_finite

    @classmethod
    def from_float(cls, value: float) -> "ExactScalar":
        if not math.isfinite(value):
            return cls(non_finite=value)
        numerator, denominator = value.as_integer_ratio()
        return cls(numerator, denominator.bit_length() - 1)

    def __add__(self, other: "ExactScalar") -> "ExactScalar":
        shift = max(self.shift, other.shift)
        numerator = (self.numerator << (shift - self.shift)) + (other.numerator << (shift - other.shift))
        return ExactScalar(numerator, shift, self.non_finite + other.non_finite)

    def to_float(self) -> float:
        if self.non_finite:
            return math.nan if math.isnan(self.non_finite) else self.non_finite
        try:
            return self.numerator / (1 << self.shift)
        except OverflowError:
            return math.inf if self.numerator > 0 else -math.inf


def iter_pairs(terms: Sequence[Floats]) -> Iterator[tuple[Floats, Floats]]:
    return itertools.zip_longest(terms[::2], terms[1::2], fillvalue=ABSENT_TERM)


def drop_zero_terms(terms: Sequence[Floats]) -> list[Floats]:
    """Return the non-zero `terms`, of which the first is float64."""
    filled = [term for term in terms if find_filled_rows([term], Rows(ZERO_OFFSET, len(term)))[0]]
    return [*map(widen_term, filled[:1]), *filled[1:]]


def widen_term(term: LowTerm) -> Floats:
    return term.astype(np.float64, copy=False)


class ExactArray:
    """A flat array whose value is the unrounded sum of its terms, plus `carries * 2**1000`.

    Two terms nearly always suffice; more appear on demand. `carries` exists only after a finite sum has overflowed.
    Terms are float64, except that the second of two is float32 for as long as that is exact.
    `buffers` holds the terms, followed by zeros where `grow` has reserved capacity.
    """

    __slots__ = ("buffers", "carries", "length")

    def __init__(self, length: int, terms: Sequence[Floats] = (), carries: Offsets | None = None) -> None:
        self.length = length
        self.buffers: list[Floats | LowTerm] = list(terms)
        self.carries = carries

    @classmethod
    def from_numpy(cls, values: NDArray[Any]) -> "ExactArray":
        """Wrap a flat array of booleans, integers or floats. Native float64 values are not copied."""
        if values.dtype.kind in "iu" and values.size and max(int(values.max()), -int(values.min())) > 2**53:
            low_bits = values & 0xFFFFFFFF
            return cls(len(values), [(values - low_bits).astype(np.float64), low_bits.astype(np.float64)])
        return cls(len(values), [values.astype(np.float64, order="C", copy=not values.flags.aligned)])

    @classmethod
    def from_scalars(cls, scalars: Sequence[ExactScalar]) -> "ExactArray":
        """No finite one of `scalars` may exceed the range of float64."""
        terms = [np.array([scalar.to_float() for scalar in scalars])]
        remainders = [
            scalar + ExactScalar.from_float(-value) if math.isfinite(value) else ExactScalar()
            for scalar, value in zip(scalars, terms[0].tolist(), strict=True)
        ]
        if any(remainder.numerator for remainder in remainders):
            terms += cls.from_scalars(remainders).terms
        return ExactArray(len(scalars), terms)

    @staticmethod
    def concatenate_arrays(arrays: Sequence["ExactArray"]) -> "ExactArray":
        arrays = [array.to_dense() for array in arrays]

        def concatenate_parts(parts: Iterable[NDArray[Any] | None], dtype: type) -> NDArray[Any]:
            pairs = zip(arrays, parts, strict=True)
            filled = [np.zeros(array.length, dtype) if part is None else part[: array.length] for array, part in pairs]
            return np.concatenate(filled, dtype=dtype)

        parts_by_term = itertools.zip_longest(*(array.buffers for array in arrays))
        terms = drop_zero_terms([concatenate_parts(parts, np.float64) for parts in parts_by_term])
        carries = [array.carries for array in arrays]
        has_carries = any(item is not None for item in carries)
        length = sum(array.length for array in arrays)
        return ExactArray(length, terms, concatenate_parts(carries, np.int64) if has_carries else None)

    def get_scalar(self, index: int) -> ExactScalar:
        """Return one element of a dense array."""
        carry = ExactScalar(0 if self.carries is None else int(self.carries[index]) << _CARRY_EXPONENT)
        return sum((ExactScalar.from_float(float(buffer[index])) for buffer in self.buffers), carry)

    @property
    def terms(self) -> list[Floats]:
        return [buffer[: self.length] for buffer in self.buffers]

    def list_components(self) -> list[Floats]:
        """Return arrays that are all zero only where the value is zero."""
        return self.terms if self.carries is None else [*self.terms, self.carries.astype(np.float64)]

    def to_dense(self) -> "ExactArray":
        """Return the same value with `buffers` and `carries`, which a `SegmentedArray` lacks."""
        return self

    def map_components(self, length: int, function: Callable[[NDArray[Any]], NDArray[Any]]) -> "ExactArray":
        """Apply `function`, which selects or rearranges `length` elements, to each term and to the carries."""
        dense = self.to_dense()
        carries = None if dense.carries is None else function(dense.carries)
        return ExactArray(length, list(map(function, dense.terms)), carries)

    def get_slice(self, start: int, stop: int) -> "ExactArray":
        return self.map_components(stop - start, lambda values: values[start:stop])

    def take_rows(self, indexes: Sequence[int], row_length: int) -> "ExactArray":
        """Return rows of a dense array. A single row shares its memory."""
        if len(indexes) > 1:
            return self.map_components(
                len(indexes) * row_length, lambda values: values.reshape(-1, row_length).take(indexes, axis=0).ravel()
            )
        row = slice(indexes[0] * row_length, (indexes[0] + 1) * row_length)
        carries = None if self.carries is None else self.carries[row]
        return ExactArray(row_length, [buffer[row] for buffer in self.buffers], carries)

    def estimate_encoded_size(self) -> int:
        term_count = len(self.buffers)
        if self.carries is not None or (term_count > 2 and self.length < MIN_PACKED_LENGTH):
            return 8 * self.length * (term_count + 1)
        return self.length * (9 if term_count == 2 else 8 * min(term_count, 2))

    @np.errstate(invalid="ignore")
    def copy(self) -> "ExactArray":
        carries = None if self.carries is None else self.carries.copy()
        return ExactArray(self.length, [term + 0.0 for term in self.terms], carries)  # Turns -0.0 into 0.0.

    def grow(self, length: int) -> None:
        """Append zeros up to `length`, in amortized linear time."""
        for index, buffer in enumerate(self.buffers):
            if len(buffer) < length:
                self.buffers[index] = np.zeros(max(length, len(buffer) * 3 // 2), buffer.dtype)
                self.buffers[index][: self.length] = buffer[: self.length]
        if self.carries is not None:
            self.carries = np.pad(self.carries, (0, length - self.length))
        self.length = length

    def add(self, other: "ExactArray") -> None:
        self.add_rows(ZERO_OFFSET, other, Rows(ZERO_OFFSET, self.length))

    def add_rows(self, targets: Offsets, other: "ExactArray", rows: Rows) -> None:
        """Add the `rows` of `other` to the contiguous rows at the offsets `targets`, which may repeat."""
        other.add_rows_to(self, targets, rows)

    def add_rows_to(self, total: "ExactArray", targets: Offsets, rows: Rows) -> None:
        """The source's part of `add_rows`, for a dense `total`."""
        for first, second in iter_pairs(self.buffers):
            total._add_pair(targets, first, second, rows)
        if self.carries is not None:
            columns = rows.columns if len(rows.columns) else np.arange(rows.length)
            total._add_carries(targets, self.carries[rows.offsets[:, None] + columns])

    def _add_pair(self, targets: Offsets, first: Floats, second: Floats, rows: Rows) -> None:
        """Add two terms to the first two of this array, their residuals to the next two, and so on."""
        for level in itertools.count(0, 2):
            while len(self.buffers) < level + 2:
                self.buffers.append(np.zeros(self.length, np.float32 if len(self.buffers) == 1 else np.float64))
            high, low = self.buffers[level : level + 2]
            self.buffers[level + 1], residuals = add_rows(high, low, targets, first, second, rows)
            if residuals is None:
                return
            if max(residuals.max(), -residuals.min()) >= 2.0**_CARRY_EXPONENT:
                carries = np.trunc(np.ldexp(residuals, -_CARRY_EXPONENT))
                residuals -= np.ldexp(carries, _CARRY_EXPONENT)
                self._add_carries(targets, carries.astype(np.int64).sum(axis=0))
            first, second = residuals.reshape(2, -1)
            rows = Rows(np.arange(len(targets)) * rows.length, rows.length)

    def _add_carries(self, targets: Offsets, carries_by_row: Offsets) -> None:
        if self.carries is None:
            self.carries = np.zeros(self.length, np.int64)
        np.add.at(self.carries, targets[:, None] + np.arange(carries_by_row.shape[1]), carries_by_row)

    def round(self) -> "ExactArray":
        return ExactArray(self.length, [self.to_floats()] if self.buffers or self.carries is not None else [])

    @np.errstate(all="ignore")
    def to_floats(self) -> Floats:
        """Return a new array of correctly rounded values, with one bit pattern for NaN and no negative zero."""
        terms = self.terms or [np.zeros(self.length)]
        result: Floats = terms[0] + (terms[1] if len(terms) > 1 else 0.0)
        if len(terms) > 2 or self.carries is not None:
            carries = np.zeros(self.length, np.int64) if self.carries is None else self.carries
            indexes = np.flatnonzero(functools.reduce(np.logical_or, terms[2:], carries != 0))
            result[indexes] = _round_terms([widen_term(term[indexes]) for term in terms])
            for index in indexes[~np.isfinite(result[indexes]) | (carries[indexes] != 0)]:
                result[index] = self.get_scalar(index).to_float()
        if np.isnan(result.max(initial=0.0)):
            result[np.isnan(result)] = np.nan
        return result

    def to_canonical_terms(self, term_count: int) -> list[Floats]:
        """Return the rounded value, the rounded remainder and so on. Unlike `terms`, these ignore the merge order."""
        terms = [self.to_floats()]
        if len(self.buffers) < 2 and self.carries is None:
            return terms + [np.zeros(self.length)] * (term_count - 1)
        remainder = self.copy()
        while len(terms) < term_count:
            remainder.add(ExactArray(self.length, [-terms[-1]]))
            terms.append(np.where(np.isfinite(terms[0]), remainder.to_floats(), 0.0))
        return terms

    def to_integers(self) -> NDArray[Any]:
        """Return a sum of integers as int64, or as Python integers if int64 cannot hold it."""
        high, low = self.to_canonical_terms(2)
        if np.abs(high).max(initial=0.0) < 2.0**63:
            return high.astype(np.int64) + low.astype(np.int64)
        values = [int(high_value) + int(low_value) for high_value, low_value in zip(high, low, strict=True)]
        return np.array(values, np.int64 if min(values) >= -(2**63) and max(values) < 2**63 else object)


def _round_terms(terms: list[Floats]) -> Floats:
    """Return the correctly rounded sum of `terms`, or NaN where an intermediate value is not finite."""
    terms = terms + [np.zeros_like(terms[0])] * (3 - len(terms))
    has_changed = True
    while has_changed:  # At the fixed point, each term is at most half an ulp of the one before it.
        has_changed = False
        for index in reversed(range(len(terms) - 1)):
            total, error = two_sum(terms[index], terms[index + 1])
            has_changed = has_changed or bool(((total != terms[index]) & np.isfinite(total)).any())
            terms[index : index + 2] = total, error
    high, low, tiebreaker = terms[:3]
    neighbor = high + 2 * low
    is_past_tie = (neighbor - high == 2 * low) & (np.sign(low) == np.sign(tiebreaker))
    return np.where(np.isfinite(sum(terms)), np.where(is_past_tie, neighbor, high), np.nan)
