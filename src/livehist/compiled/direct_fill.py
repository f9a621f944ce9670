"""`fill` without a buffer, for regular and string axes: compiled code adds to the histogram's own storage.

The arithmetic and its order are those of boost-histogram, so the bins are bit for bit the same.
"""

import functools
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import boost_histogram as bh
import numpy as np
from numba.core import cgutils

from livehist.compiled.emitter import FLOAT64, INT64, emit_select
from livehist.compiled.label_table import LabelTable, emit_label_index
from livehist.outputs.fills.sparse_storage import FIELD_COUNT_BY_CORE_TYPE, SparseStorage

# A descriptor has 64-bit words: the histogram object, its storage, a flag, a scratch bin, and four words per axis.
_STORAGE_WORD, _IS_WEIGHTED_WORD, _SCRATCH_WORD, _FIRST_AXIS_WORD = 1, 2, 3, 5
# The stride in sums, the lower edge, the width and the bin count. A string axis has its `LabelTable` after the stride.
_AXIS_WORD_COUNT = 4
# Every value has a bin on these axes. The regular one has neither a transform nor growth.
_STRING_AXIS_TYPES = (bh._core.axis.category_str, bh._core.axis.category_str_growth)
_AXIS_TYPES = (bh._core.axis.regular_uoflow, *_STRING_AXIS_TYPES)


def count_direct_sums(histogram: Any) -> int:
    """Return the number of sums per bin, or 0 if `histogram` needs a fill buffer."""
    if histogram.ndim and all(type(axis._ax) in _AXIS_TYPES for axis in histogram.axes):
        return FIELD_COUNT_BY_CORE_TYPE.get(type(histogram._hist), 0)
    return 0


class _GrowingBins:
    """The bins that `descriptor` points to: the histogram's own or, after a new label, a copy with spare capacity."""

    def __init__(self, histogram: Any, descriptor: Any) -> None:
        self._histogram, self._descriptor = histogram, descriptor
        self._axes = [axis._ax for axis in histogram.axes]
        self.labels_by_axis = {
            axis_index: {label: index for index, label in enumerate(axis)}
            for axis_index, axis in enumerate(self._axes)
            if type(axis) in _STRING_AXIS_TYPES
        }
        self._new_labels: list[tuple[int, str]] = []
        self._set_bins(histogram._hist.view(True))
        self._extents = list(self._bins.shape)

    def _set_bins(self, bins: Any) -> None:
        self._bins, self._descriptor[_STORAGE_WORD] = bins, bins.ctypes.data
        self._descriptor[_FIRST_AXIS_WORD::_AXIS_WORD_COUNT] = [stride // 8 for stride in bins.strides]

    def find_index(self, axis_index: int, label: str) -> int:
        index_by_label, extent = self.labels_by_axis[axis_index], int(self._extents[axis_index])
        if label in index_by_label or not self._axes[axis_index].traits_growth:
            return index_by_label.get(label, extent - 1)
        if extent == (shape := list(self._bins.shape))[axis_index]:
            shape[axis_index] = max(1, 2 * extent)
            bins = np.zeros(shape, self._bins.dtype, order="F")
            bins[*map(slice, self._bins.shape)] = self._bins
            self._set_bins(bins)
        self._new_labels.append((axis_index, label))
        index_by_label[label], self._extents[axis_index] = extent, extent + 1
        return extent

    def update_histogram(self) -> None:
        if self._new_labels:
            storage = SparseStorage(type(self._histogram._hist), self._axes)
            for axis_index, label in self._new_labels:
                storage.add_category(axis_index, label)
            core = storage.build_core()
            core.view(True)[...] = self._bins[*map(slice, self._extents)]
            self._histogram._hist = core
            self._histogram.axes = self._histogram._generate_axes_()


@contextmanager
def open_descriptor(histogram: Any) -> Iterator[int]:
    """Yield the address through which compiled code fills `histogram`."""
    descriptor = np.zeros(_FIRST_AXIS_WORD + _AXIS_WORD_COUNT * histogram.ndim, np.int64)
    descriptor[0], bins = id(histogram), _GrowingBins(histogram, descriptor)
    label_tables = {index: LabelTable(functools.partial(bins.find_index, index)) for index in bins.labels_by_axis}
    for index, words in enumerate(descriptor[_FIRST_AXIS_WORD:].reshape(-1, _AXIS_WORD_COUNT)):
        if index in label_tables:
            words[1] = label_tables[index].address
        else:
            axis = histogram.axes[index]._ax
            *_, lower_edge, width = axis.__getstate__()  # The difference of the edges may be rounded differently.
            words.view(np.float64)[1:] = lower_edge, width, axis.size
    try:
        yield descriptor.ctypes.data
    finally:
        bins.update_histogram()
        if descriptor[_IS_WEIGHTED_WORD]:  # The histogram records that its counts are no longer its variances.
            histogram._variance_known = False


def _emit_bin_index(builder: Any, value: Any, lower_edge: Any, width: Any, bin_count: Any) -> Any:
    """Return 0 for underflow, and `bin_count` + 1 for overflow or NaN. The machine code has no branch."""
    position = builder.fmul(builder.fdiv(builder.fsub(value, lower_edge), width), bin_count)
    position = builder.select(builder.fcmp_ordered("<", position, bin_count), position, bin_count)
    is_above_underflow = builder.zext(builder.fcmp_ordered(">=", position, FLOAT64(0)), INT64)
    position = builder.select(builder.fcmp_ordered(">", position, FLOAT64(0)), position, FLOAT64(0))
    return builder.add(builder.fptosi(position, INT64), is_above_underflow)


def emit_direct_fill(
    context: Any,
    builder: Any,
    histogram_type: Any,
    words: Any,
    arguments: Sequence[Any],
    condition: Any = cgutils.true_bit,
) -> None:
    """`words` is the address of a descriptor. If `condition` is false, its scratch bin is filled instead."""
    *values, weight = [*arguments, FLOAT64(1)][: len(histogram_type.parameters)]

    def load_word(index: int, word_type: Any) -> Any:
        word = builder.load(cgutils.gep(builder, words, index))
        if not histogram_type.has_labels:
            word.set_metadata("invariant.load", builder.module.add_metadata([]))
        return builder.bitcast(word, word_type)

    first_words = range(_FIRST_AXIS_WORD, _FIRST_AXIS_WORD + len(values) * _AXIS_WORD_COUNT, _AXIS_WORD_COUNT)
    indexes = [
        _emit_bin_index(builder, value, *(load_word(word + offset, FLOAT64) for offset in range(1, _AXIS_WORD_COUNT)))
        if value.type == FLOAT64
        else emit_label_index(context, builder, load_word(word + 1, INT64), value)
        for word, value in zip(first_words, values, strict=True)
    ]
    sums = builder.inttoptr(load_word(_STORAGE_WORD, INT64), FLOAT64.as_pointer())  # A new label may have moved them.
    for word, bin_index in zip(first_words, indexes, strict=True):
        sums = builder.gep(sums, [builder.mul(bin_index, load_word(word, INT64))])
    sums = emit_select(builder, condition, sums, builder.bitcast(cgutils.gep(builder, words, _SCRATCH_WORD), sums.type))
    if len(arguments) > len(values) and histogram_type.direct_sum_count == 1:
        flag = cgutils.gep(builder, words, _IS_WEIGHTED_WORD)
        builder.store(builder.or_(builder.load(flag), builder.zext(condition, INT64)), flag)
    for index, term in enumerate([weight, builder.fmul(weight, weight)][: histogram_type.direct_sum_count]):
        pointer = cgutils.gep(builder, sums, index)
        builder.store(builder.fadd(builder.load(pointer), term), pointer)
