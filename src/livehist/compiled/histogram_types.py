"""numba types for a histogram with its `fill` method, and for a dict of histograms."""

import inspect
import operator
from typing import Any

from llvmlite import ir
from numba.core import cgutils, errors, types
from numba.core.typing.templates import AbstractTemplate, AttributeTemplate, bound_function, infer_global
from numba.cpython.unicode import _get_code_point
from numba.extending import NativeValue, box, infer_getattr, lower_builtin, models, register_model, unbox

from livehist.compiled.array_types import TABLE_TYPE, raise_if, unbox_table
from livehist.compiled.direct_fill import emit_direct_fill
from livehist.compiled.fill_buffer import (
    FIRST_COLUMN_WORD,
    FIRST_LABEL_WORD,
    FLUSH_CALLBACK_WORD,
    HISTOGRAM_WORD,
    IS_WEIGHTED_WORD,
    LABELS_END_WORD,
    ROW_CAPACITY,
    ROW_COUNT_WORD,
    FillParameter,
    FlushError,
)

_ACCEPTED_TYPES: dict[str, tuple[type, ...]] = {
    "float": (types.Float, types.Integer, types.Boolean),
    "integer": (types.Integer, types.Boolean),
    "string": (types.UnicodeType, types.StringLiteral),
}
_STORED_TYPES = {"float": types.float64, "integer": types.int64, "string": types.unicode_type}
_LABEL_LIMIT_MESSAGE = f"the labels filled into one histogram exceed {FIRST_COLUMN_WORD - FIRST_LABEL_WORD} characters"


class HistogramType(types.Type):
    """A value is the address of a `FillBuffer`, or of a descriptor for direct fills if `direct_sum_count` is not 0."""

    def __init__(self, parameters: tuple[FillParameter, ...], direct_sum_count: int) -> None:
        self.parameters, self.direct_sum_count = parameters, direct_sum_count
        names = ", ".join(f"{name!r}: {kind}" for name, kind in parameters)
        super().__init__(f"histogram({names}, {direct_sum_count=})")


class HistogramDictType(types.Type):
    """A value is the address of a table with one `HistogramType` value per key."""

    def __init__(self, item_types: dict[str, HistogramType]) -> None:
        self.item_types = item_types
        super().__init__(str(item_types))


@register_model(HistogramType)
@register_model(HistogramDictType)
class _AddressModel(models.PrimitiveModel):
    def __init__(self, manager: Any, value_type: Any) -> None:
        super().__init__(manager, value_type, manager.lookup(TABLE_TYPE).get_value_type())


@unbox(HistogramType)
@unbox(HistogramDictType)
def _unbox_address(_: Any, address: Any, unboxer: Any) -> Any:
    return NativeValue(unbox_table(unboxer, address))


@box(HistogramType)
def _box_histogram(_: HistogramType, words: Any, boxer: Any) -> Any:
    address = boxer.builder.load(cgutils.gep(boxer.builder, words, HISTOGRAM_WORD))
    histogram = boxer.builder.inttoptr(address, boxer.pyapi.pyobj)
    boxer.pyapi.incref(histogram)
    return histogram


@infer_getattr
class _HistogramAttributes(AttributeTemplate):
    key = HistogramType

    @bound_function("livehist.fill")
    def resolve_fill(self, histogram_type: HistogramType, positional: Any, keywords: Any) -> Any:
        parameters = histogram_type.parameters if "weight" in keywords else histogram_type.parameters[:-1]
        keyword_names = [parameter.name for parameter in parameters[len(positional) :]]
        if len(positional) > len(parameters) or sorted(keyword_names) != sorted(keywords):
            names = ", ".join(parameter.name for parameter in histogram_type.parameters[:-1])
            raise errors.TypingError(f"fill takes the arguments ({names}) and optionally the keyword argument weight")
        for (name, kind), given in zip(parameters, [*positional, *map(keywords.get, keyword_names)], strict=True):
            if not isinstance(given.type if isinstance(given, types.Optional) else given, _ACCEPTED_TYPES[kind]):
                raise errors.TypingError(f"argument {name} of fill must be one {kind}, not {given}")
        # numba orders keyword arguments by this Python signature.
        python_names = [f"_{index}" for index in range(len(positional))] + keyword_names
        python_parameters = [inspect.Parameter(name, inspect.Parameter.POSITIONAL_OR_KEYWORD) for name in python_names]
        signature: Any = types.none(*(_STORED_TYPES[parameter.kind] for parameter in parameters))
        return signature.replace(pysig=inspect.Signature(python_parameters))


def _intern_label(words: Any, label: str) -> int:
    """Return the index of `label` in the labels of a `FillBuffer`, and append it if it is new. This is compiled."""
    index, position, length = 0, FIRST_LABEL_WORD, len(label)
    while position < words[LABELS_END_WORD]:
        is_equal = words[position] == length
        for offset in range(length):
            is_equal = is_equal and words[position + 1 + offset] == _get_code_point(label, offset)
        if is_equal:
            return index
        index, position = index + 1, position + 1 + words[position]
    if position + 1 + length > FIRST_COLUMN_WORD:
        raise ValueError(_LABEL_LIMIT_MESSAGE)
    words[position], words[LABELS_END_WORD] = length, position + 1 + length
    for offset in range(length):
        words[position + 1 + offset] = _get_code_point(label, offset)
    return index


@lower_builtin("livehist.fill", HistogramType, types.VarArg(types.Any))
def _lower_fill(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    words, *values = arguments
    if signature.args[0].direct_sum_count:
        emit_direct_fill(builder, signature.args[0], words, values, cgutils.true_bit)
    else:
        _emit_buffered_fill(context, builder, signature, words, values)
    return context.get_dummy_value()


def _emit_buffered_fill(context: Any, builder: Any, signature: Any, words: Any, values: list[Any]) -> None:
    row_count_pointer = cgutils.gep(builder, words, ROW_COUNT_WORD)
    row = builder.load(row_count_pointer)
    for index, value in enumerate(values):
        if signature.args[1 + index] == types.unicode_type:
            intern_signature = types.int64(TABLE_TYPE, types.unicode_type)
            value = context.compile_internal(builder, _intern_label, intern_signature, [words, value])
        column = cgutils.gep(builder, words, FIRST_COLUMN_WORD + index * ROW_CAPACITY)
        builder.store(builder.bitcast(value, row.type), builder.gep(column, [row]))
    if len(values) == len(signature.args[0].parameters):
        builder.store(row.type(1), cgutils.gep(builder, words, IS_WEIGHTED_WORD))
    else:
        weights = cgutils.gep(builder, words, FIRST_COLUMN_WORD + len(values) * ROW_CAPACITY)
        builder.store(builder.bitcast(ir.DoubleType()(1), row.type), builder.gep(weights, [row]))
    row_count = cgutils.increment_index(builder, row)
    builder.store(row_count, row_count_pointer)
    with builder.if_then(builder.icmp_signed("==", row_count, row.type(ROW_CAPACITY)), likely=False):
        callback_type = ir.FunctionType(row.type, [words.type]).as_pointer()
        callback = builder.inttoptr(builder.load(cgutils.gep(builder, words, FLUSH_CALLBACK_WORD)), callback_type)
        has_failed = builder.icmp_signed("!=", builder.call(callback, [words]), row.type(1))
        raise_if(context, builder, has_failed, FlushError, "the histogram's fill method failed")


@infer_global(operator.getitem)
class _GetHistogram(AbstractTemplate):
    def generic(self, arguments: Any, _: Any) -> Any:
        container, key = arguments
        if isinstance(container, HistogramDictType) and getattr(key, "literal_value", None) in container.item_types:
            return container.item_types[key.literal_value](container, key)
        return None


@lower_builtin(operator.getitem, HistogramDictType, types.StringLiteral)
def _lower_get_histogram(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    container, key = signature.args
    address = builder.load(cgutils.gep(builder, arguments[0], list(container.item_types).index(key.literal_value)))
    return builder.inttoptr(address, arguments[0].type)
