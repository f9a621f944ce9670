"""The data-only description of a histogram axis."""

import functools
import hashlib
import math
from collections.abc import Iterable, Sequence
from typing import Any, Literal

import numpy as np
from msgspec import Struct

from livehist.outputs.arrays.exact import ZERO_OFFSET
from livehist.outputs.encoding.plain import decode_plain
from livehist.outputs.kernels.calls import Floats, Offsets
from livehist.outputs.nodes.base import Count, check_equal, check_format

Category = str | int
_MAX_DESCRIBED_BIN_COUNT = 10_000
_MAX_CACHED_BIN_COUNT = 500


def combine_offsets(offsets_by_axis: Iterable[Offsets]) -> Offsets:
    """Return every sum of one offset per axis. The first axis varies fastest, as in boost-histogram's storage."""
    return functools.reduce(lambda inner, outer: np.add.outer(outer, inner).ravel(), offsets_by_axis, ZERO_OFFSET)


def list_strides(extents: list[int]) -> list[int]:
    """The first axis varies fastest."""
    return [math.prod(extents[:index]) for index in range(len(extents))]


def list_axis_offsets(extents: list[int]) -> list[Offsets]:
    """Return the offset of each index of each axis."""
    return [np.arange(extent) * stride for extent, stride in zip(extents, list_strides(extents), strict=True)]


class Axis(Struct, frozen=True, array_like=True):
    """What must be equal in every chunk. A growing axis has no `size` or `categories`: its histogram has them.

    A regular axis covers `start` to `start + span` in transformed coordinates. `edges` has the float64 edges of a
    variable axis. `attributes` is the encoded dict of the name, label and metadata.
    """

    kind: Literal["regular", "variable", "integer", "boolean", "category_int", "category_str"]
    attributes: bytes
    underflow: bool
    overflow: bool
    circular: bool
    growth: bool
    size: Count = 0
    start: float = 0.0
    span: float = 0.0
    transform: Literal["log", "sqrt"] | float | None = None  # A number is the exponent of a power transform.
    edges: bytes = b""
    categories: tuple[Category, ...] = ()

    @property
    def extent(self) -> int:
        return self.size + self.underflow + self.overflow

    @property
    def is_category(self) -> bool:
        return self.kind in ("category_int", "category_str")

    def check_merge(self, other: "Axis", index: int) -> None:
        if self.attributes != other.attributes:  # Decoded arrays have no truth value, and NaN differs from itself.
            check_equal(f"metadata of axis {index}", *(str(decode_plain(axis.attributes)) for axis in (self, other)))
        check_equal(f"binning of axis {index}", np.frombuffer(self.edges).tolist(), np.frombuffer(other.edges).tolist())
        for field in self.__struct_fields__:
            check_equal(f"property {field!r} of axis {index}", getattr(self, field), getattr(other, field))

    @np.errstate(all="ignore")
    def _compute_edges(self) -> Floats:
        if self.kind == "variable":
            return np.frombuffer(self.edges)
        edges = np.linspace(self.start, self.start + self.span, self.size + 1)
        if self.transform == "log":
            return np.exp(edges)
        return edges ** (2 if self.transform == "sqrt" else 1 / (self.transform or 1))

    def describe(self, grown_categories: Sequence[Category]) -> dict[str, Any]:
        """The lists in the description must not be changed."""
        is_cached = not self.growth and self.size <= _MAX_CACHED_BIN_COUNT
        return _describe_fixed_axis(self).copy() if is_cached else self.build_description(grown_categories)

    def build_description(self, grown_categories: Sequence[Category]) -> dict[str, Any]:
        attributes = decode_plain(self.attributes)
        name = str(attributes.get("name") or "")
        size = len(grown_categories) if self.growth else self.size
        description = {"kind": self.kind, "name": name, "label": str(attributes.get("label") or name), "size": size}
        description |= {"underflow": self.underflow, "overflow": self.overflow, "growth": self.growth}
        if self.is_category:
            description["categories"] = list(grown_categories or self.categories)
        elif self.kind == "boolean":
            description["categories"] = [False, True]
        elif size <= _MAX_DESCRIBED_BIN_COUNT and self.kind == "integer":
            start = int(grown_categories[0] if grown_categories else self.start)
            description["edges"] = list(range(start, start + size + 1))
        elif size <= _MAX_DESCRIBED_BIN_COUNT:
            description["edges"] = np.nan_to_num(self._compute_edges()).tolist()  # JSON has no infinity.
        elif not self.growth:
            binning = repr((size, self.start, self.span, self.transform)).encode() + self.edges
            description["edges_digest"] = hashlib.sha256(binning).hexdigest()
        return description

    def validate(self, grown_categories: Iterable[Category]) -> None:
        check_format(isinstance(decode_plain(self.attributes), dict), "axis attributes")
        check_format(len(self.edges) == (8 * self.size + 8 if self.kind == "variable" else 0), "axis edges")
        check_format(len(self.categories) == (self.size if self.is_category else 0), "category count")
        check_format(self.kind != "integer" or abs(self.start) <= 2**31, "axis start")
        if self.growth:
            check_format((self.is_category or self.kind == "integer") and not self.extent, "growing axis")
        for category in (*self.categories, *grown_categories):
            is_string = isinstance(category, str)
            check_format(is_string == (self.kind == "category_str"), "category type")
            check_format(is_string or -(2**31) <= int(category) < 2**31, "integer category")


@functools.lru_cache(1024)
def _describe_fixed_axis(axis: Axis) -> dict[str, Any]:
    return axis.build_description(())
