"""The arguments of `fill` calls in compiled code, which are passed to the histogram's own `fill` in batches.

The binning is therefore that of boost-histogram for every axis and storage.
"""

import ctypes
from contextlib import ExitStack
from typing import Any, Literal, NamedTuple

import boost_histogram as bh
import numpy as np

# A buffer is an array of 64-bit words: a header, the labels of string axes, and then one column per parameter.
HISTOGRAM_WORD, ROW_COUNT_WORD, IS_WEIGHTED_WORD, FLUSH_CALLBACK_WORD, LABELS_END_WORD, FIRST_LABEL_WORD = range(6)
FIRST_COLUMN_WORD = 8192
ROW_CAPACITY = 16384


class FillParameter(NamedTuple):
    name: str
    kind: Literal["float", "integer", "string"]


class FlushError(Exception):
    """Unwinds compiled code after the histogram's `fill` has raised. Closing the buffer raises the cause."""


def list_fill_parameters(histogram: Any) -> tuple[FillParameter, ...]:
    """Return the axes, then `sample` for a mean storage, then `weight`."""
    parameters = []
    for index, axis in enumerate(histogram.axes):
        name = getattr(axis, "name", "") or f"axis_{index}"
        if isinstance(axis, bh.axis.StrCategory):
            parameters.append(FillParameter(name, "string"))
        else:
            parameters.append(
                FillParameter(name, "float" if isinstance(axis, bh.axis.Regular | bh.axis.Variable) else "integer")
            )
    # `storage_type` searches a class hierarchy, which takes as long as 50,000 fills.
    if isinstance(histogram._hist, bh._core.hist.any_mean | bh._core.hist.any_weighted_mean):
        parameters.append(FillParameter("sample", "float"))
    return (*parameters, FillParameter("weight", "float"))


class FillBuffer:
    """Compiled code may append rows at `address` until `stack` is closed."""

    def __init__(self, histogram: Any, parameters: tuple[FillParameter, ...], stack: ExitStack) -> None:
        self._histogram, self._parameters = histogram, parameters
        self._words = np.empty(FIRST_COLUMN_WORD + len(parameters) * ROW_CAPACITY, np.int64)
        self._words[:FIRST_LABEL_WORD] = id(histogram), 0, 0, _FLUSH_CALLBACK_ADDRESS, FIRST_LABEL_WORD
        self.address = self._words.ctypes.data
        self.error: BaseException | None = None
        _open_buffers[self.address] = self
        stack.callback(self._close)

    def flush(self) -> None:
        if not (row_count := self._words[ROW_COUNT_WORD]):
            return
        self._words[ROW_COUNT_WORD] = 0
        table = self._words[FIRST_COLUMN_WORD:].reshape(-1, ROW_CAPACITY)
        *columns, weights = (
            self._decode_column(table[index, :row_count], kind) for index, (_, kind) in enumerate(self._parameters)
        )
        samples = columns.pop() if len(columns) > self._histogram.ndim else None
        is_weighted = self._words[IS_WEIGHTED_WORD]
        bh.Histogram.fill(self._histogram, *columns, weight=weights if is_weighted else None, sample=samples)

    def _decode_column(self, column: Any, kind: str) -> Any:
        if kind != "string":
            return column.view(np.float64) if kind == "float" else column
        labels, position = [], FIRST_LABEL_WORD
        while position < self._words[LABELS_END_WORD]:  # Each label is its length, then its code points.
            start, position = position + 1, position + 1 + self._words[position]
            labels.append("".join(map(chr, self._words[start:position])))
        return np.array(labels, object)[column].tolist()

    def _close(self) -> None:
        del _open_buffers[self.address]
        if self.error is not None:
            raise self.error from None
        self.flush()


_open_buffers: dict[int, FillBuffer] = {}


@ctypes.PYFUNCTYPE(ctypes.c_int64, ctypes.c_void_p)
def _flush_buffer(address: int) -> int:
    """Return 1 on success. An exception cannot pass through a C callback."""
    buffer = _open_buffers[address]
    try:
        buffer.flush()
    except BaseException as error:
        buffer.error = error
    return buffer.error is None


_FLUSH_CALLBACK_ADDRESS: Any = ctypes.cast(_flush_buffer, ctypes.c_void_p).value
