"""One fill with several weights."""

from collections.abc import Mapping
from contextlib import suppress
from typing import Any, TypeVar

import boost_histogram as bh
import hist
import numpy as np
from boost_histogram.histogram import _fill_cast

from livehist.environment.library_patches import UnsupportedInputError
from livehist.outputs.fills.filler import Filler, broadcast_scalars
from livehist.outputs.fills.sparse_storage import CORE_SLOT

HistogramT = TypeVar("HistogramT")


def has_stock_fill(histogram: Any) -> bool:
    return type(histogram).fill in (bh.Histogram.fill, hist.Hist.fill, hist.NamedHist.fill)


def fill_variations(
    histogram: HistogramT,
    weights: Mapping[Any, Any],
    /,
    *values: Any,
    axis: str | int = "variation",
    sample: Any = None,
    **named_values: Any,
) -> HistogramT:
    """Fill `histogram` once per item of `weights`, with the item's key as the coordinate on `axis`, and return it.

    `axis` is a name or an index. `values` and `named_values` are the coordinates on the other axes, as for `fill`.
    A weight is an array, a number or None. The bins are bit for bit those of one `fill` call per item.
    """
    target: Any = histogram
    if not isinstance(weights, Mapping):
        raise TypeError(
            f"`weights` must map each value of axis={axis!r} to a weight, not be a {type(weights).__name__}"
        )
    names = [getattr(item, "name", "") for item in target.axes]
    if axis not in (names if isinstance(axis, str) else range(-len(names), len(names))):
        raise ValueError(f"axis={axis!r} is neither the name nor the index of one of the axes {names}")
    axis_index = names.index(axis) if isinstance(axis, str) else axis % len(names)
    other_names = names[:axis_index] + names[axis_index + 1 :]
    if len(values) > len(other_names) or sorted(named_values) != sorted(other_names[len(values) :]):
        raise TypeError(
            f"expected one coordinate for each of the axes {other_names}, "
            f"but got {len(values)} by position and {list(named_values)} by name"
        )
    others = _fill_cast((*values, *(named_values[name] for name in other_names[len(values) :])))
    fills = [
        ((*others[:axis_index], label, *others[axis_index:]), None if weight is None else np.asarray(weight))
        for label, weight in weights.items()
    ]
    done_count = _fill_supported(target, fills) if has_stock_fill(target) and sample is None else 0
    for coordinates, weight in fills[done_count:]:
        coordinates = broadcast_scalars(CORE_SLOT.__get__(target), coordinates)
        options = {"weight": weight} | ({} if sample is None else {"sample": sample})
        if all(names) and type(target).fill is not bh.Histogram.fill:
            target.fill(**dict(zip(names, coordinates, strict=True)), **options)
        else:
            target.fill(*coordinates, **options)
    return histogram


def _fill_supported(histogram: Any, fills: list[tuple[Any, Any]]) -> int:
    """Do `fills` up to the first that `Filler` does not support, and return their number."""
    filler, done_count = Filler(CORE_SLOT.__get__(histogram)), 0
    with suppress(UnsupportedInputError):
        for coordinates, weight in fills:
            filler.add_entries(coordinates, weight)
            done_count += 1
    filler.update_histogram(histogram, is_weighted=any(weight is not None for _, weight in fills[:done_count]))
    return done_count
