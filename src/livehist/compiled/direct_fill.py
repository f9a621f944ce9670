"""`fill` without a buffer, for regular axes: compiled code adds to the histogram's own storage.

The arithmetic and its order are those of boost-histogram, so the bins are bit for bit the same.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import boost_histogram as bh
import numpy as np
from llvmlite import ir
from numba.core import cgutils

# A descriptor has 64-bit words: the histogram object, its storage, a flag, a scratch bin, and four words per axis.
_STORAGE_WORD, _IS_WEIGHTED_WORD, _SCRATCH_WORD, _FIRST_AXIS_WORD = 1, 2, 3, 5
_FLOAT64, _INT64 = ir.DoubleType(), ir.IntType(64)
_AXIS_WORD_TYPES = (_FLOAT64, _FLOAT64, _FLOAT64, _INT64)  # lower edge, width, bin count, stride in sums
_SUM_COUNT_BY_CLASS = {bh._core.hist.any_double: 1, bh._core.hist.any_weight: 2}


def count_direct_sums(histogram: Any) -> int:
    """Return the number of sums per bin, or 0 if `histogram` needs a `FillBuffer`."""
    # This class has both flow bins, and neither a transform nor growth.
    if histogram.ndim and all(type(axis._ax) is bh._core.axis.regular_uoflow for axis in histogram.axes):
        return _SUM_COUNT_BY_CLASS.get(type(histogram._hist), 0)
    return 0


@contextmanager
def open_descriptor(histogram: Any) -> Iterator[int]:
    """Yield the address through which compiled code fills `histogram`."""
    storage = histogram._hist.view(True)
    words = [id(histogram), storage.ctypes.data, 0, 0, 0]
    for axis, stride in zip(histogram.axes, storage.strides, strict=True):
        *_, lower_edge, width = axis._ax.__getstate__()  # The difference of the edges may be rounded differently.
        words += [*np.array([lower_edge, width, axis.size]).view(np.int64), stride // 8]
    descriptor = np.array(words, np.int64)
    try:
        yield descriptor.ctypes.data
    finally:
        if descriptor[_IS_WEIGHTED_WORD]:  # The histogram records that its counts are no longer its variances.
            bh.Histogram.fill(histogram, *[np.empty(0)] * histogram.ndim, weight=np.empty(0))


def emit_select(builder: Any, condition: Any, if_true: Any, if_false: Any) -> Any:
    """Choose between two numbers, pointers or aggregates of them, in a way that LLVM does not turn into a branch."""
    if not isinstance(if_true.type, ir.Aggregate):
        result = builder.select(condition, if_true, if_false)
        result.set_metadata("unpredictable", builder.module.add_metadata([]))
        return result
    result = if_true
    for index in range(len(if_true.type.elements)):
        members = (builder.extract_value(value, index) for value in (if_true, if_false))
        result = builder.insert_value(result, emit_select(builder, condition, *members), index)
    return result


def _emit_bin_index(builder: Any, value: Any, lower_edge: Any, width: Any, bin_count: Any) -> Any:
    """Return 0 for underflow, and `bin_count` + 1 for overflow or NaN. The machine code has no branch."""
    position = builder.fmul(builder.fdiv(builder.fsub(value, lower_edge), width), bin_count)
    position = builder.select(builder.fcmp_ordered("<", position, bin_count), position, bin_count)
    is_above_underflow = builder.zext(builder.fcmp_ordered(">=", position, _FLOAT64(0)), _INT64)
    position = builder.select(builder.fcmp_ordered(">", position, _FLOAT64(0)), position, _FLOAT64(0))
    return builder.add(builder.fptosi(position, _INT64), is_above_underflow)


def emit_direct_fill(builder: Any, histogram_type: Any, words: Any, arguments: Sequence[Any], condition: Any) -> None:
    """`words` is the address of a descriptor. If `condition` is false, its scratch bin is filled instead."""
    *values, weight = [*arguments, _FLOAT64(1)][: len(histogram_type.parameters)]

    def load_word(index: int, word_type: Any) -> Any:
        word = builder.load(cgutils.gep(builder, words, index))
        word.set_metadata("invariant.load", builder.module.add_metadata([]))
        return builder.bitcast(word, word_type)

    sums = builder.inttoptr(load_word(_STORAGE_WORD, _INT64), _FLOAT64.as_pointer())
    for axis_index, value in enumerate(values):
        first_word = _FIRST_AXIS_WORD + axis_index * len(_AXIS_WORD_TYPES)
        *axis, stride = (load_word(*item) for item in enumerate(_AXIS_WORD_TYPES, first_word))
        sums = builder.gep(sums, [builder.mul(_emit_bin_index(builder, value, *axis), stride)])
    sums = emit_select(builder, condition, sums, builder.bitcast(cgutils.gep(builder, words, _SCRATCH_WORD), sums.type))
    if len(arguments) > len(values) and histogram_type.direct_sum_count == 1:
        flag = cgutils.gep(builder, words, _IS_WEIGHTED_WORD)
        builder.store(builder.or_(builder.load(flag), builder.zext(condition, _INT64)), flag)
    for index, term in enumerate([weight, builder.fmul(weight, weight)][: histogram_type.direct_sum_count]):
        pointer = cgutils.gep(builder, sums, index)
        builder.store(builder.fadd(builder.load(pointer), term), pointer)
