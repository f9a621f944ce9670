"""The arguments of `fill` calls in compiled code, which are passed to the histogram's own `fill` in batches.

The binning is therefore that of boost-histogram for every axis and storage.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import boost_histogram as bh
import numpy as np
from numba.core import cgutils

from livehist.compiled.emitter import FLOAT64, INT64
from livehist.compiled.label_table import LabelTable, emit_label_index
from livehist.compiled.parameters import Parameter
from livehist.compiled.python_calls import emit_python_call

# A buffer is an array of 64-bit words: a header, and then one column per parameter.
HISTOGRAM_WORD, _ROW_COUNT_WORD, _IS_WEIGHTED_WORD, _FLUSH_WORD, _LABEL_TABLE_WORD, _FIRST_COLUMN_WORD = range(6)
ROW_CAPACITY = 16384


def list_fill_parameters(histogram: Any) -> tuple[Parameter, ...]:
    """Return the axes, then `sample` for a mean storage, then `weight`."""
    parameters = []
    for index, axis in enumerate(histogram.axes):
        name = getattr(axis, "name", "") or f"axis_{index}"
        numeric_kind = "float" if isinstance(axis, bh.axis.Regular | bh.axis.Variable) else "integer"
        parameters.append(Parameter(name, "string" if isinstance(axis, bh.axis.StrCategory) else numeric_kind))
    # `storage_type` searches a class hierarchy, which takes as long as 50,000 fills.
    if isinstance(histogram._hist, bh._core.hist.any_mean | bh._core.hist.any_weighted_mean):
        parameters.append(Parameter("sample", "float"))
    return (*parameters, Parameter("weight", "float"))


@contextmanager
def open_buffer(histogram: Any, parameters: tuple[Parameter, ...]) -> Iterator[int]:
    """Yield the address at which compiled code appends rows."""
    words = np.empty(_FIRST_COLUMN_WORD + len(parameters) * ROW_CAPACITY, np.int64)
    index_by_label: dict[str, int] = {}
    label_table = LabelTable(lambda label: index_by_label.setdefault(label, len(index_by_label)))

    def decode_column(column: Any, parameter: Parameter) -> Any:
        if parameter.kind == "string":
            return np.array(list(index_by_label), object)[column].tolist()
        return column.view(np.float64) if parameter.kind == "float" else column

    def flush_rows() -> None:
        if row_count := words[_ROW_COUNT_WORD]:
            words[_ROW_COUNT_WORD] = 0
            table = words[_FIRST_COLUMN_WORD:].reshape(-1, ROW_CAPACITY)[:, :row_count]
            *columns, weights = map(decode_column, table, parameters)
            samples = columns.pop() if len(columns) > histogram.ndim else None
            bh.Histogram.fill(histogram, *columns, weight=weights if words[_IS_WEIGHTED_WORD] else None, sample=samples)

    words[:_FIRST_COLUMN_WORD] = id(histogram), 0, 0, id(flush_rows), label_table.address
    try:
        yield words.ctypes.data
    finally:
        flush_rows()


def emit_buffered_fill(context: Any, builder: Any, histogram_type: Any, words: Any, values: list[Any]) -> None:
    def get_pointer(index: int) -> Any:
        return cgutils.gep(builder, words, index)

    row = builder.load(get_pointer(_ROW_COUNT_WORD))
    for index, (parameter, value) in enumerate(zip(histogram_type.parameters, [*values, FLOAT64(1)], strict=False)):
        if parameter.kind == "string":
            value = emit_label_index(context, builder, builder.load(get_pointer(_LABEL_TABLE_WORD)), value)
        column = get_pointer(_FIRST_COLUMN_WORD + index * ROW_CAPACITY)
        builder.store(builder.bitcast(value, INT64), builder.gep(column, [row]))
    if len(values) == len(histogram_type.parameters):
        builder.store(INT64(1), get_pointer(_IS_WEIGHTED_WORD))
    builder.store(row_count := cgutils.increment_index(builder, row), get_pointer(_ROW_COUNT_WORD))
    with builder.if_then(builder.icmp_signed("==", row_count, INT64(ROW_CAPACITY)), likely=False):
        emit_python_call(context, builder, builder.load(get_pointer(_FLUSH_WORD)))
