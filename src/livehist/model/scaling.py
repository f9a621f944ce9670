"""Estimates of the outputs of whole data sets, from a view that covers a part of them."""

import numbers
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import boost_histogram as bh
import numpy as np

Path = tuple[Any, ...]


def find_dataset_key(path: Path, dataset_names: Collection[str]) -> str | None:
    """Return the data set to which the output at `path` belongs: the only one, or the only one that a key names."""
    keys = {part for key in path for part in (key if isinstance(key, tuple) else [key])}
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


class OutputScaler:
    """`factors` has the ratio of all events to covered events for each data set."""

    def __init__(self, factors: Mapping[str, float]) -> None:
        self.unscaled_paths: list[Path] = []
        self._factors = factors

    def scale_output(self, value: Any, path: Path = ()) -> Any:
        """Return a scaled copy of `value`, or `value` itself if it is not a sum over one known data set."""
        if isinstance(value, Mapping):
            return {key: self.scale_output(item, (*path, key)) for key, item in value.items()}
        if isinstance(value, list | tuple) and value and isinstance(value[0], bh.Histogram):
            return [self.scale_output(item, (*path, index)) for index, item in enumerate(value)]
        factor = self._factors.get(find_dataset_key(path, self._factors) or "")
        if isinstance(value, bh.Histogram) and value.kind == bh.Kind.COUNT:
            if (factors := factor or self._build_axis_factors(value)) is not None:
                return _scale_histogram(value, factors)
        elif factor is not None and _is_additive(value):
            return value * factor
        self.unscaled_paths.append(path)
        return value

    def _build_axis_factors(self, histogram: Any) -> Any:
        categories = [list(axis) if isinstance(axis, bh.axis.StrCategory) else None for axis in histogram.axes]
        if (index := find_dataset_axis(categories, self._factors)) is None:
            return None
        factors = np.ones(histogram.axes[index].extent)
        factors[: histogram.axes[index].size] = [self._factors.get(name, 1.0) for name in histogram.axes[index]]
        return factors.reshape(-1, *[1] * (histogram.ndim - 1 - index))


def _is_additive(value: Any) -> bool:
    if isinstance(value, np.ndarray):
        return value.dtype.kind in "iufc"
    return isinstance(value, numbers.Number | bh.accumulators.WeightedSum) and not isinstance(value, bool)


def _scale_histogram(histogram: Any, factors: Any) -> Any:
    variances = histogram.variances(flow=True)
    scaled = type(histogram)(*histogram.axes, storage=bh.storage.Double() if variances is None else bh.storage.Weight())
    vars(scaled).update(vars(histogram))
    values = histogram.values(flow=True) * factors
    scaled[...] = values if variances is None else np.stack([values, variances * factors**2], axis=-1)
    return scaled
