"""The sum of one run's return values, with a fast path for small histograms; see journal/cluster-overhead.md."""

import pickle
from dataclasses import dataclass, field
from typing import Any

import boost_histogram as bh
import numpy as np

from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.conversion.prototypes import split_state
from livehist.outputs.encoding.plain import encode_plain
from livehist.outputs.kernels.calls import Floats, Rows
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.tree import Outputs

MAX_BUFFER_BYTES = 32 << 10  # Of one histogram.
_REMOVED = object()


def _split_state(histogram: Any) -> tuple[object, Floats]:
    """Return a signature of everything that `convert_histogram` reads apart from the bins, and a flat copy of those."""
    signature, bins = split_state(histogram)
    try:
        return (signature, pickle.dumps(vars(histogram))), bins
    except Exception:  # An attribute has a class that is local to a function.
        return object(), bins


@dataclass(slots=True)
class _BinBuffer:
    """Bin contents that are still to be added to `node`, which includes a histogram with `signature` from `rank`."""

    node: HistogramNode
    signature: object
    rank: int
    contents: bytearray = field(default_factory=bytearray)

    def add_bins(self, bins: Floats) -> None:
        self.contents += bins.tobytes()
        if len(self.contents) >= MAX_BUFFER_BYTES:
            self.flush()

    def flush(self) -> None:
        if self.contents:
            values, self.contents = np.frombuffer(self.contents), bytearray()
            rows = Rows(np.arange(0, len(values), self.node.row_length), self.node.row_length)
            self.node.total.add_rows(np.zeros_like(rows.offsets), ExactArray.from_numpy(values), rows)


_BufferTree = _BinBuffer | dict[str, "_BufferTree"] | None


class OutputAccumulator:
    """Equivalent to `Outputs.add_user` for each chunk, but converts and checks a repeated histogram only once.

    Key order and attributes come from the lowest rank, so the same histogram of a higher rank only adds its bins.
    """

    def __init__(self) -> None:
        self._outputs = Outputs()
        self._buffers: _BufferTree = None

    def add_user(self, value: Any, rank: int) -> None:
        repeated: list[tuple[_BinBuffer, Floats]] = []
        if (remainder := _remove_repeated(value, rank, self._buffers, repeated)) is not _REMOVED:
            self._outputs.add_user(remainder, rank)
            self._buffers = _update_buffers(remainder, rank, self._buffers, self._outputs.root)
        for buffer, bins in repeated:
            buffer.add_bins(bins)

    def add_outputs(self, outputs: Outputs) -> None:
        self._outputs.merge(outputs)

    def finish_outputs(self) -> Outputs:
        _flush_buffers(self._buffers)
        return self._outputs


def _remove_repeated(value: Any, rank: int, buffers: _BufferTree, repeated: list[tuple[_BinBuffer, Floats]]) -> Any:
    """Return `value` without the histograms that this appends to `repeated`, or `_REMOVED` if it has only those."""
    if isinstance(buffers, dict) and buffers and type(value) is dict and value:
        remainder = {}
        for key, child in value.items():
            if (child_remainder := _remove_repeated(child, rank, buffers.get(key), repeated)) is not _REMOVED:
                remainder[key] = child_remainder
        return remainder or _REMOVED
    if isinstance(buffers, _BinBuffer) and rank > buffers.rank and isinstance(value, bh.Histogram):
        signature, bins = _split_state(value)
        if signature == buffers.signature:
            repeated.append((buffers, bins))
            return _REMOVED
    return value


def _update_buffers(value: Any, rank: int, buffers: _BufferTree, node: Any) -> _BufferTree:
    """Return `buffers` with new ones for the histograms of `value`, which has just been added to `node`."""
    if type(value) is dict:
        children = buffers if isinstance(buffers, dict) else {}
        for key, child in value.items():
            if type(key) is str and isinstance(child, dict | bh.Histogram):
                children[key] = _update_buffers(child, rank, children.get(key), node.entries[encode_plain(key)].node)
        return children
    if isinstance(value, bh.Histogram) and isinstance(node, HistogramNode) and _can_buffer(node):
        _flush_buffers(buffers)
        return _BinBuffer(node, _split_state(value)[0], rank)
    return buffers


def _flush_buffers(buffers: _BufferTree) -> None:
    if isinstance(buffers, dict):
        for child in buffers.values():
            _flush_buffers(child)
    elif buffers is not None:
        buffers.flush()


def _can_buffer(node: HistogramNode) -> bool:
    has_fixed_axes = () in node.row_by_key
    is_small = 8 * node.row_length < MAX_BUFFER_BYTES
    return has_fixed_axes and is_small and node.storage in ("Double", "Weight")
