"""The data-only histogram node."""

import itertools
import math
from collections.abc import Callable, Iterable, Sequence
from typing import Annotated, Any, Literal, NamedTuple, Self

import numpy as np
from msgspec import Meta
from msgspec.structs import replace

from livehist.errors import InvalidRequestError
from livehist.model.codec import encode
from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.encoding.plain import decode_plain
from livehist.outputs.kernels.calls import Offsets, Rows
from livehist.outputs.limits import MAX_AXIS_COUNT, MAX_OUTPUT_BYTES
from livehist.outputs.nodes.axes import Axis, Category, combine_offsets, list_axis_offsets
from livehist.outputs.nodes.base import NODE_HEADER_BYTES, Count, Node, check_equal, check_format
from livehist.outputs.nodes.rows import locate_rows, prepare_merge, reserve_rows

RowKey = tuple[Category, ...]
AxisSelection = Literal["keep", "sum"] | int


class Storage(NamedTuple):
    field_count: int
    contents: Literal["floats", "integers", "moments"]


STORAGE_BY_NAME = {
    "Double": Storage(1, "floats"),
    "Unlimited": Storage(1, "floats"),
    "Weight": Storage(2, "floats"),
    "Int64": Storage(1, "integers"),
    "AtomicInt64": Storage(1, "integers"),
    "Mean": Storage(3, "moments"),
    "WeightedMean": Storage(4, "moments"),
}


class HistogramNode(Node):
    """A histogram, stored as one row of `total` per filled combination of categories of its growing axes.

    A row has the storage fields and the other axes, flow bins included, in boost-histogram's order. For each axis,
    `category_orders` maps a grown category to the sort key of its first appearance. `container` and `attributes`
    (name, label, metadata) are those of the chunk with the lowest rank, `first_rank`. An accumulator of
    boost-histogram is the only bin of a histogram without axes.
    """

    container: Literal["Histogram", "Hist", "NamedHist", "ChunkedHist", "accumulator"]
    attributes: bytes
    first_rank: int
    is_variance_known: bool
    storage: str
    axes: Annotated[tuple[Axis, ...], Meta(max_length=MAX_AXIS_COUNT)]
    category_orders: list[dict[Category, int]]
    row_length: Count
    row_by_key: dict[RowKey, int]
    total: ExactArray

    def list_categories(self, axis_index: int) -> Sequence[Category]:
        """Return the bins of a growing axis in their sequential order."""
        orders = self.category_orders[axis_index]
        if self.axes[axis_index].kind == "integer":
            return _span_integers(orders)
        return sorted(orders, key=lambda category: (orders[category], category))

    def _compute_size(self, added_categories: Sequence[dict[Category, int]]) -> int:
        size = 8 * self.row_length
        for axis, known, added in zip(self.axes, self.category_orders, added_categories, strict=True):
            if axis.growth and axis.kind == "integer":
                size *= len(_span_integers([*known, *added]))
            elif axis.growth:
                size *= len(known) + sum(category not in known for category in added)
        return size

    def get_size(self) -> int:
        if self.container == "ChunkedHist":  # Users get only its filled rows.
            return 8 * self.total.length
        return 8 * self.row_length if () in self.row_by_key else self._compute_size([{}] * len(self.axes))

    def estimate_encoded_size(self) -> int:
        description = encode((self.attributes, self.axes, self.category_orders, self.row_by_key))
        return NODE_HEADER_BYTES + len(description) + self.total.estimate_encoded_size()

    def check_merge(self, other: Self) -> int:
        check_equal("storage", self.storage, other.storage)
        if self.axes != other.axes:
            check_equal("number of axes", len(self.axes), len(other.axes))
            for index, axis in enumerate(self.axes):
                axis.check_merge(other.axes[index], index)
        if (other if other.first_rank < self.first_rank else self).container == "ChunkedHist":
            row_count = len(self.row_by_key) + sum(key not in self.row_by_key for key in other.row_by_key)
            return 8 * self.row_length * row_count - self.get_size()
        return 0 if () in self.row_by_key else self._compute_size(other.category_orders) - self.get_size()

    def merge(self, other: Self) -> None:
        if other.first_rank < self.first_rank:
            self.container, self.attributes, self.first_rank = other.container, other.attributes, other.first_rank
        self.is_variance_known &= other.is_variance_known
        merge_category_orders(self.category_orders, other.category_orders)
        targets = prepare_merge(self, other)
        other.add_bins(self.total, targets)

    def add_bins(self, total: ExactArray, targets: Offsets) -> None:
        """Add the rows of `row_by_key` to `total` at the offsets `targets`."""
        total.add_rows(targets, self.total, locate_rows(self))

    def _copy_with_rows(self, row_by_key: dict[RowKey, int], total: ExactArray) -> "HistogramNode":
        header = (self.container, self.attributes, self.first_rank, self.is_variance_known, self.storage, self.axes)
        category_orders = [orders.copy() for orders in self.category_orders]
        return HistogramNode(*header, category_orders, self.row_length, row_by_key.copy(), total)

    def copy(self) -> "HistogramNode":
        return self._copy_with_rows(self.row_by_key, self.total.copy())

    def round(self) -> "HistogramNode":
        if STORAGE_BY_NAME[self.storage].contents != "floats":
            return self.copy()
        return self._copy_with_rows(self.row_by_key, self.total.round())

    def list_shifted_orders(self, offset: int) -> list[dict[Category, int]]:
        return [{category: order + offset for category, order in orders.items()} for orders in self.category_orders]

    def project(self, selections: Sequence[AxisSelection]) -> Self | None:
        """Return an exact slice or sum, or None if a growing axis does not yet have the selected bin."""
        if len(selections) != len(self.axes):
            raise InvalidRequestError(f"axes={selections} does not match a histogram with {len(self.axes)} axes")
        rows = locate_rows(self)
        kept_columns, summed_columns = self._split_columns(selections)
        is_selected = np.ones(len(self.row_by_key), np.bool_)
        growing_indexes = [index for index, axis in enumerate(self.axes) if axis.growth]
        for position, index in enumerate(growing_indexes):
            if isinstance(selection := selections[index], int):
                categories = self.list_categories(index)
                if not 0 <= selection < len(categories):
                    return None
                is_selected &= np.array([key[position] == categories[selection] for key in self.row_by_key], np.bool_)
        is_kept = [selection == "keep" for selection in selections]
        result = replace(
            self,
            axes=tuple(itertools.compress(self.axes, is_kept)),
            category_orders=[orders.copy() for orders in itertools.compress(self.category_orders, is_kept)],
            container="Hist" if self.container == "ChunkedHist" else self.container,
            row_length=len(kept_columns),
            row_by_key={},
            total=ExactArray(0),
        )
        is_key_kept = [is_kept[index] for index in growing_indexes]
        keys = (tuple(itertools.compress(key, is_key_kept)) for key in itertools.compress(self.row_by_key, is_selected))
        sources = combine_offsets([summed_columns, rows.offsets[is_selected]])
        targets = np.repeat(reserve_rows(result, keys), len(summed_columns))
        result.total.add_rows(targets, self.total, Rows(sources, len(kept_columns), kept_columns))
        return result

    def _split_columns(self, selections: Sequence[AxisSelection]) -> tuple[Offsets, Offsets]:
        """Return the offsets within a row of the kept elements, and the displacements over which each is summed."""
        dense_axes = [
            (axis, selection) for axis, selection in zip(self.axes, selections, strict=True) if not axis.growth
        ]
        extents = [STORAGE_BY_NAME[self.storage].field_count, *(axis.extent for axis, _ in dense_axes)]
        field_offsets, *offsets_by_axis = list_axis_offsets(extents)
        kept, summed = [field_offsets], []
        for (axis, selection), offsets in zip(dense_axes, offsets_by_axis, strict=True):
            if selection == "keep":
                kept.append(offsets)
            elif selection == "sum":
                summed.append(offsets)
            elif 0 <= selection < axis.size:
                summed.append(offsets[[selection + axis.underflow]])
            else:
                raise InvalidRequestError(f"bin index {selection} is out of range for an axis with {axis.size} bins")
        return combine_offsets(kept), combine_offsets(summed)

    def describe(self) -> dict[str, Any]:
        if self.container == "accumulator":
            return {"kind": "accumulator", "storage": self.storage}
        attributes = decode_plain(self.attributes)
        return {
            "kind": "histogram",
            "storage": self.storage,
            "name": str(attributes.get("name") or ""),
            "label": str(attributes.get("label") or ""),
            "axes": [axis.describe(self.list_categories(index)) for index, axis in enumerate(self.axes)],
        }

    def validate(self, depth: int) -> None:
        check_format(self.storage in STORAGE_BY_NAME, "storage")
        check_format(isinstance(decode_plain(self.attributes), dict), "histogram attributes")
        check_format(len(self.category_orders) == len(self.axes), "axis count")
        grown = []
        for axis, orders in zip(self.axes, self.category_orders, strict=True):
            axis.validate(orders)
            check_format(axis.growth or not orders, "categories")
            grown += [orders] if axis.growth else []
        extents = [STORAGE_BY_NAME[self.storage].field_count, *(axis.extent for axis in self.axes if not axis.growth)]
        check_format(8 * math.prod(filter(None, extents)) <= MAX_OUTPUT_BYTES, "histogram size")
        check_format(self.row_length == math.prod(extents), "row length")
        check_format(self.total.length == (self.row_length or 1) * len(self.row_by_key), "row count")
        for expected_row, (key, row) in enumerate(self.row_by_key.items()):
            is_known = len(key) == len(grown) and all(map(dict.__contains__, grown, key))
            check_format(row == expected_row and is_known, "row key")


class UserHistogramNode(HistogramNode):
    """A view of a user's histogram whose rows are interleaved or sparse. It is only a source of merges."""

    add_user_bins: Callable[[ExactArray, Offsets], None]

    def add_bins(self, total: ExactArray, targets: Offsets) -> None:
        self.add_user_bins(total, targets)

    def copy(self) -> Any:
        result = self._copy_with_rows({}, ExactArray(0))
        result.merge(self)
        return result


def merge_category_orders(target: Sequence[dict[Category, int]], source: Sequence[dict[Category, int]]) -> None:
    for known, added in zip(target, source, strict=True):
        for category, order in added.items():
            if known.setdefault(category, order) > order:
                known[category] = order


def _span_integers(categories: Iterable[Category]) -> range:
    values = [int(category) for category in categories]
    return range(min(values, default=0), max(values, default=-1) + 1)
