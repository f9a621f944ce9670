"""The outputs that keep the lowest or highest values instead of a sum."""

import copy
import operator
import sys
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from livehist.errors import OutputError
from livehist.outputs.conversion.columns import is_awkward_array
from livehist.outputs.limits import MAX_TOP_COUNT


def _flatten_numbers(values: Any, parameter_name: str) -> NDArray[Any]:
    """Return the numbers of a scalar or of an array of any depth, without those that are None or masked."""
    if is_awkward_array(values):
        if values.fields:
            raise OutputError(f"{parameter_name} must hold numbers, not records with the fields {values.fields!s:.100}")
        values = sys.modules["awkward"].flatten(values, axis=None).to_numpy()
    numbers: NDArray[Any] = np.ma.compressed([] if values is None else values)
    if numbers.dtype.kind not in "biuf" or numbers.itemsize > 8:
        raise OutputError(f"{parameter_name} must hold booleans, integers or floats of up to 64 bits")
    return numbers


class Extremum:
    value: int | float | None

    def __init__(self, values: Any) -> None:
        numbers = _flatten_numbers(values, f"the argument of {type(self).__name__}")
        find_extremum = numbers.max if isinstance(self, Max) else numbers.min
        self.value = find_extremum().item() + 0 if numbers.size else None  # Turns -0.0 into 0.0, and bool into int.

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.value})"


class Min(Extremum):
    """`value` is the lowest of `values` over all chunks: NaN if any is NaN, and None if there are none."""


class Max(Extremum):
    """`value` is the highest of `values` over all chunks: NaN if any is NaN, and None if there are none."""


def _align_awkward(records: Any, key: Any) -> tuple[Any, Any]:
    """Flatten both down to one record per number of `key`, and drop the records whose key is None."""
    import awkward as ak

    records, key = ak.Array(records), ak.Array(key)
    while True:
        if key.layout.is_option:
            is_present = ~ak.is_none(key)
            records, key = records[is_present], key[is_present]
        if key.ndim == 1:
            return records, key
        if records.ndim == 1 or not ak.all(ak.fill_none(ak.num(records), 0) == ak.num(key)):
            raise OutputError("the lists in `records` and `key` of TopK differ in length")
        records, key = ak.flatten(records), ak.flatten(key)


def _find_top_indexes(keys: NDArray[Any], count: int, largest: bool) -> NDArray[np.intp]:
    if largest:
        keys = -keys if keys.dtype.kind == "f" else ~keys  # Negating an integer can overflow.
    indexes = np.arange(len(keys))
    if len(keys) > count:
        indexes = indexes[~(keys > np.partition(keys, count - 1)[count - 1])]  # The threshold may be NaN.
    return indexes[np.argsort(keys[indexes], kind="stable")[:count]]


class TopK:
    """`value` has the `count` records with the highest `key` over all chunks, highest first, and `keys` their keys.

    `records` is a numpy array, an awkward array or a dict of these. `key` is a field name or an array with one number
    per record; if it is jagged, both are flattened. Equal keys keep their sequential order, NaN comes last, and a
    record whose key is None is left out. With `largest=False`, the lowest keys come first.
    """

    def __init__(self, records: Any, key: Any, count: int, *, largest: bool = True) -> None:
        self.count, self.largest = operator.index(count), bool(largest)
        if not 1 <= self.count <= MAX_TOP_COUNT:
            raise OutputError(f"count={count} of TopK must be from 1 to {MAX_TOP_COUNT:,}")
        if isinstance(records, Mapping | list):
            import awkward as ak

            key = records[key] if isinstance(key, str) and isinstance(records, Mapping) else key
            records = ak.Array(records) if isinstance(records, list) else ak.zip(records, ak.Array(key).ndim)
        key = records[key] if isinstance(key, str) else key
        if not hasattr(key, "__len__") or len(key) != len(records):
            raise OutputError(f"`key` of TopK must be a field name or an array of length {len(records)}")
        is_optional = key.layout.is_option if is_awkward_array(key) else np.ma.isMaskedArray(key)
        if is_optional or (key.ndim if is_awkward_array(key) else np.ndim(key)) > 1:
            records, key = _align_awkward(records, key)
        keys = _flatten_numbers(key, "`key` of TopK")
        indexes = _find_top_indexes(keys, self.count, self.largest)
        self.value, self.keys = records[indexes], keys[indexes]
        if is_awkward_array(self.value):  # The selection shares buffers, which the analysis may change later.
            self.value.layout = copy.deepcopy(self.value.layout.to_packed())

    def __repr__(self) -> str:
        return f"TopK({len(self.keys)} records, keys {np.array2string(self.keys, threshold=3, edgeitems=1)})"
