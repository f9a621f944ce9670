"""Estimates of the outputs of whole data sets, from a view that covers a part of them."""

import contextlib
import copy
import numbers
import sys
from collections.abc import Collection, Iterator, Mapping, Sequence
from fractions import Fraction
from typing import Any, NamedTuple, Self

import boost_histogram as bh
import numpy as np
from hist.chunked import ChunkedHist

from livehist.model.user_classes import has_own_addition

Path = tuple[Any, ...]
FACTOR_TOLERANCE = 0.002  # `sample` and `fraction` round to whole events.


def list_key_parts(path: Path) -> list[Any]:
    return [key for part in path for key in (part if isinstance(part, tuple) else [part])]


def find_dataset_key(path: Path, dataset_names: Collection[str]) -> str | None:
    """Return the data set to which the output at `path` belongs: the only one, or the only one that a key names."""
    keys = set(list_key_parts(path))
    names = list(dataset_names) if len(dataset_names) == 1 else [key for key in keys if key in dataset_names]
    return names[0] if len(names) == 1 else None


def find_dataset_axis(
    categories_of_axes: Sequence[Collection[Any] | None], dataset_names: Collection[str]
) -> int | None:
    """Return the index of the first axis that has a category for every data set, or no other categories."""
    for index, categories in enumerate(categories_of_axes):
        shared_count = sum(category in dataset_names for category in categories or ())
        if shared_count and shared_count == min(len(categories or ()), len(dataset_names)):
            return index
    return None


class UnsummedBins(NamedTuple):
    """The moments of a selection that sums axes: its `histogram` and `moments` before the sum over `summed_indexes`."""

    histogram: Any
    moments: Any
    summed_indexes: Any


class DatasetSample(NamedTuple):
    """How a view samples one data set. `factor` is the ratio of all events to covered events.

    The `moment_` fields count the covered chunks that have moments, with each part of a split chunk as one.
    `excess_weight` converts a variance per event beyond that of independent events into a variance of the estimate.
    """

    factor: Any = 1.0
    event_count: Any = 1.0
    moment_chunk_count: Any = 0.0
    moment_event_count: Any = 0.0
    excess_weight: Any = 0.0

    @classmethod
    def from_counts(cls, size: int, event_counts: Any, moment_event_counts: Any, moment_split_count: int) -> Self:
        if not (event_count := int(event_counts.sum())):
            return cls()
        part_count = len(moment_event_counts) + moment_split_count
        factor, mean_size = size / event_count, moment_event_counts.sum() / max(1, part_count)
        excess_weight = (factor**2 - factor) * np.square(event_counts, dtype=float).sum() / max(1, mean_size)
        return cls(factor, event_count, part_count, moment_event_counts.sum(), excess_weight)

    def estimate_variances(self, variances: Any, moments: Any) -> Any:
        """Scale `variances`, and add what the variation between chunks has beyond that of independent events."""
        if moments is None:
            return variances * self.factor**2
        with np.errstate(all="ignore"):
            squares = moments.variances(flow=True) - moments.values(flow=True) ** 2 / self.moment_event_count
            excess = squares / (self.moment_chunk_count - 1) - variances / self.event_count
        return variances * self.factor**2 + self.excess_weight * np.where(
            (self.moment_chunk_count > 1) & (excess > 0), excess, 0
        )


class OutputScaler:
    def __init__(
        self,
        samples: Mapping[str, DatasetSample],
        mixed_paths: Collection[Path] = (),
        unmeasured_paths: Collection[Path] = (),
    ) -> None:
        """At `mixed_paths`, a data set has filled a key or category with the name of another.

        The empty path stands for all outputs. The histograms at `unmeasured_paths` were stored without their moments.
        """
        self._unmeasured_paths = unmeasured_paths
        self.unscaled_paths: list[Path] = []
        factors = [sample.factor for sample in samples.values()]
        mixed_paths = mixed_paths if max(factors) > (1 + FACTOR_TOLERANCE) * min(factors) else ()
        self._mixed_paths, self._samples = ((), {}) if () in mixed_paths else (mixed_paths, samples)

    def scale_output(self, value: Any, moments: Any, path: Path = ()) -> Any:
        """Return a scaled copy of `value`, or `value` itself if it is not a sum over one known data set."""

        def scale_item(key: Any, item: Any) -> Any:
            return self.scale_output(item, moments.get(key) if isinstance(moments, dict) else None, (*path, key))

        # A class's own addition need not be a sum.
        if path in self._mixed_paths or path in self._unmeasured_paths or has_own_addition(type(value)):
            self.unscaled_paths.append(path)
            return value
        if isinstance(value, dict):
            scaled = copy.copy(value)  # It has the same class as in a complete view.
            for key, item in value.items():
                scaled[key] = scale_item(key, item)
            return scaled
        if is_histogram_list(value):
            return [None if item is None else scale_item(index, item) for index, item in enumerate(value)]
        sample = self._samples.get(find_dataset_key(path, self._samples) or "")
        if _is_count_histogram(value):
            if bin_sample := sample or self._combine_samples(value):
                return scale_histogram(value, bin_sample.factor, self._estimate_variances(value, sample, moments))
        elif sample and is_additive(value):
            return _scale_sum(value, sample.factor)
        self.unscaled_paths.append(path)
        return value

    def _estimate_variances(self, histogram: Any, sample: DatasetSample | None, moments: Any) -> Any:
        """Return None if they are unknown. `sample` is None if `histogram` has a data set axis."""
        if isinstance(moments, dict):
            bins = UnsummedBins(**moments)
            if (variances := self._estimate_variances(bins.histogram, sample, bins.moments)) is not None:
                return variances.sum(axis=tuple(bins.summed_indexes))
        variances, sample = histogram.variances(flow=True), sample or self._combine_samples(histogram)
        if variances is None or sample is None:
            return None
        return sample.estimate_variances(variances, _align_moments(moments, histogram))

    def _combine_samples(self, histogram: Any) -> DatasetSample | None:
        """Return a sample whose fields are arrays along the data set axis of `histogram`, if all entries are on one."""
        categories = [list(axis) if isinstance(axis, bh.axis.StrCategory) else None for axis in histogram.axes]
        if (index := find_dataset_axis(categories, self._samples)) is None:
            return None
        names = [*histogram.axes[index], ""][: histogram.axes[index].extent]
        other_bins = [position for position, name in enumerate(names) if name not in self._samples]
        if histogram.values(flow=True).take(other_bins, axis=index).any():
            return None
        fields = np.array([self._samples.get(name, DatasetSample()) for name in names], float).T
        return DatasetSample(*fields.reshape(len(fields), -1, *[1] * (histogram.ndim - 1 - index)))


def _are_equal(first: Any, second: Any) -> bool:
    if type(first) is not type(second):
        return False
    if isinstance(first, bh.Histogram):
        first_bins, second_bins = (np.asarray(item.view(flow=True)).tobytes() for item in (first, second))
        return first.axes == second.axes and first_bins == second_bins
    if isinstance(first, list | tuple):
        return len(first) == len(second) and all(map(_are_equal, first, second))
    return is_additive(first) and np.array_equal(convert_regular_array(first), convert_regular_array(second))


def _iter_floats(value: Any) -> Iterator[float]:
    if isinstance(value, float):
        yield value
    for item in value.values() if isinstance(value, dict) else ():
        yield from _iter_floats(item)


class EstimateSelector:
    """Finds what a function has kept of `outputs`, its argument. A recomputed float is not kept, even if equal."""

    def __init__(self, outputs: Any) -> None:
        self._float_by_id = {id(value): value for value in _iter_floats(outputs)}

    def select_estimates(self, result: Any, original: Any, estimate: Any) -> tuple[Any, list[Path]]:
        """Return `result` with `estimate` wherever it has kept `original`, and the paths of everything else."""
        unscaled_paths = []

        def select_item(value: Any, original: Any, estimate: Any, path: Path) -> Any:
            if estimate is not original and isinstance(value, dict) and isinstance(original, dict):
                selected = copy.copy(value)
                for key, item in value.items():
                    selected[key] = select_item(item, original.get(key), estimate.get(key), (*path, key))
                return selected
            is_recomputed = isinstance(value, float) and id(value) not in self._float_by_id
            if estimate is not original and not is_recomputed and _are_equal(value, original):
                return estimate
            unscaled_paths.append(path)
            return value

        return select_item(result, original, estimate, ()), unscaled_paths


def _align_moments(moments: Any, histogram: Any) -> Any:
    """Return `moments` on the axes of `histogram`, or None if they differ in more than their growing categories."""
    if not isinstance(moments, bh.Histogram):
        return None
    try:
        aligned = bh.Histogram(*histogram.axes, storage=bh.storage.Weight()) + moments
    except ValueError:
        return None
    return aligned if aligned.shape == histogram.shape else None


def is_histogram_list(value: Any) -> bool:
    """An item is None if a selection omits it, or if no chunk has filled it."""
    items = value if isinstance(value, list | tuple) else ()
    return isinstance(next((item for item in items if item is not None), None), bh.Histogram | ChunkedHist)


def _is_count_histogram(value: Any) -> bool:
    """A subclass with its own `view` keeps its bins outside the storage."""
    return isinstance(value, bh.Histogram) and type(value).view is bh.Histogram.view and value.kind == bh.Kind.COUNT


def convert_regular_array(value: Any) -> Any:
    """Return a regular awkward array as a numpy array, and any other value as it is."""
    if "awkward" in sys.modules and isinstance(value, sys.modules["awkward"].Array):
        with contextlib.suppress(ValueError, TypeError):
            return value.to_numpy(allow_missing=False)
    return value


def is_additive(value: Any) -> bool:
    if isinstance(value := convert_regular_array(value), np.ndarray):
        return value.dtype.kind in "iufc"
    is_sum = isinstance(value, numbers.Number | bh.accumulators.WeightedSum | bh.accumulators.Sum)
    return is_sum and not isinstance(value, bool)


def _scale_sum(value: Any, factor: float) -> Any:
    if isinstance(value, bh.accumulators.WeightedSum):
        return type(value)(value.value * factor, value.variance * factor**2)
    if isinstance(value, int) and abs(value) > sys.float_info.max / factor:
        return round(value * Fraction(factor))
    return type(value)(value.value * factor) if isinstance(value, bh.accumulators.Sum) else value * factor


def scale_histogram(histogram: Any, factor: Any, variances: Any) -> Any:
    scaled = type(histogram)(*histogram.axes, storage=bh.storage.Double() if variances is None else bh.storage.Weight())
    vars(scaled).update(vars(histogram))
    values = histogram.values(flow=True) * factor
    scaled[...] = values if variances is None else np.stack([values, variances], axis=-1)
    return scaled
