"""The numba type of a histogram, with its `fill` method."""

from typing import Any

from numba.core import cgutils, types
from numba.core.typing.templates import AttributeTemplate, bound_function
from numba.extending import box, infer_getattr, lower_builtin, register_model

from livehist.compiled.address_types import AddressModel, AddressType
from livehist.compiled.direct_fill import emit_direct_fill
from livehist.compiled.fill_buffer import HISTOGRAM_WORD, emit_buffered_fill
from livehist.compiled.parameters import Parameter, bind_parameters, create_signature, format_parameters
from livehist.compiled.subroutines import emit_as_subroutine


class HistogramType(AddressType):
    """A value is the address of a fill buffer, or of a descriptor for direct fills if `direct_sum_count` is not 0."""

    def __init__(self, parameters: tuple[Parameter, ...], axis_count: int, direct_sum_count: int) -> None:
        self.parameters, self.axis_count, self.direct_sum_count = parameters, axis_count, direct_sum_count
        self.has_labels = any(parameter.kind == "string" for parameter in parameters)
        super().__init__(f"histogram({format_parameters(parameters)}, {axis_count=}, {direct_sum_count=})")


register_model(HistogramType)(AddressModel)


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
        hint = "" if "weight" in keywords else " and optionally the keyword argument weight"
        return create_signature(types.none, *bind_parameters("fill", parameters, positional, keywords, hint))


@lower_builtin("livehist.fill", HistogramType, types.VarArg(types.Any))
def _lower_fill(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return emit_fill(context, builder, signature.args[0], arguments[0], arguments[1:])


def emit_fill(context: Any, builder: Any, histogram_type: HistogramType, words: Any, values: Any) -> Any:
    """`values` have the stored types of the histogram's parameters. The weight may be absent."""
    signature = types.none(histogram_type, *(item.stored_type for item in histogram_type.parameters[: len(values)]))
    emit = emit_as_subroutine(_emit_fill_body) if histogram_type.has_labels else _emit_fill_body
    return emit(context, builder, signature, [words, *values])


def _emit_fill_body(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    histogram_type, (words, *values) = signature.args[0], arguments
    emit = emit_direct_fill if histogram_type.direct_sum_count else emit_buffered_fill
    emit(context, builder, histogram_type, words, values)
    return context.get_dummy_value()
