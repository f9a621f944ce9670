"""Finds the outputs that a chunk fills under the name of another data set, whose factor therefore cannot scale them."""

from collections.abc import Iterator, Set
from typing import Any

import boost_histogram as bh
import numpy as np
from hist.chunked import ChunkedHist

from livehist.model.scaling import Path, is_additive, is_histogram_list, list_key_parts
from livehist.outputs.conversion.chunked_histograms import is_filled
from livehist.outputs.fills.sparse_storage import CORE_SLOT, SparseStorage


def _fills_category(histogram: Any, names: Set[str]) -> bool:
    storage = CORE_SLOT.__get__(histogram)
    for index, axis in enumerate(histogram.axes):
        if not isinstance(axis, bh.axis.StrCategory) or names.isdisjoint(labels := list(axis)):
            continue
        if type(storage) is SparseStorage and storage.core is None and index in storage.key_axes:
            filled_bins: Any = {key[storage.key_axes.index(index)] for key in storage.rows}
        else:
            other_indexes = tuple(other for other in range(histogram.ndim) if other != index)
            filled_bins = np.flatnonzero(histogram.values(flow=True).any(axis=other_indexes))
        if any(labels[position] in names for position in filled_bins if position < len(labels)):
            return True
    return False


def iter_mixed_paths(value: Any, dataset: str, other_datasets: Set[str], path: Path = ()) -> Iterator[Path]:
    """Yield the paths at which `value`, from a chunk of `dataset`, has contents under one of `other_datasets`."""
    if not other_datasets or dataset in (keys := list_key_parts(path)):
        return
    if isinstance(value, ChunkedHist):
        filled_keys = (key for key, block in value.chunks.items() if is_filled(block))
        if any(not other_datasets.isdisjoint([*keys, *key]) for key in filled_keys):
            yield path
    elif is_histogram_list(value) or isinstance(value, dict):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from iter_mixed_paths(item, dataset, other_datasets, (*path, key))
    elif isinstance(value, bh.Histogram) and type(value).view is bh.Histogram.view:
        if _fills_category(value, other_datasets) if other_datasets.isdisjoint(keys) else not value.empty(flow=True):
            yield path
    elif not other_datasets.isdisjoint(keys) and is_additive(value) and np.any(getattr(value, "value", value)):
        yield path
