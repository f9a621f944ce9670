"""`livehist.fill_variations` in compiled code."""

from collections import Counter
from typing import Any

from numba.core import cgutils, errors, ir, ir_utils, types
from numba.core.compiler_machinery import FunctionPass, register_pass
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.cpython.listobj import ListInstance
from numba.extending import lower_builtin

from livehist.compiled.emitter import Operand
from livehist.compiled.histogram_types import HistogramType, emit_fill
from livehist.compiled.parameters import bind_parameters, create_signature
from livehist.outputs.fills.variations import fill_variations


@register_pass(mutates_CFG=False, analysis_only=False)
class WeightDictPass(FunctionPass):
    """Replaces a dict display that only `fill_variations` uses by a tuple of alternating labels and weights.

    numba's dicts take seconds to compile, and would be allocated for every event.
    """

    _name = "livehist_weight_dicts"

    def __init__(self) -> None:  # It is abstract in the base class.
        FunctionPass.__init__(self)

    def run_pass(self, state: Any) -> bool:
        function, blocks = state.func_ir, state.func_ir.blocks.values()
        assignments = [item for block in blocks for item in block.find_insts(ir.Assign)]
        if not (displays := [item for item in assignments if getattr(item.value, "op", None) == "build_map"]):
            return False
        use_counts = Counter(item.name for block in blocks for line in block.body for item in line.list_vars())
        for call in (call for block in blocks for call in block.find_exprs("call")):
            if _infer_constant(function, call.func) is fill_variations:
                use_counts.subtract(variable.name for variable in call.args[1:2])
        for copy in reversed(assignments):  # A copy to a variable without other uses or assignments does not count.
            if isinstance(copy.value, ir.Var) and use_counts[copy.target.name] == 1:
                use_counts[copy.value.name] -= 1
        for display in displays:
            items = display.value.items
            labels = {_infer_constant(function, label) for label, _ in items} - {None}
            if use_counts[display.target.name] == 1 and len(labels) == len(items):
                display.value = ir.Expr.build_tuple([variable for item in items for variable in item], display.loc)
        function._definitions = ir_utils.build_definitions(function.blocks)
        return True


def _infer_constant(function: Any, variable: Any) -> Any:
    try:
        return function.infer_constant(variable)
    except errors.ConstantInferenceError:
        return None


def _find_axis_index(histogram_type: HistogramType, axis_type: Any) -> int:
    axis = "variation" if axis_type is None else getattr(axis_type, "literal_value", axis_type)
    names = [parameter.name for parameter in histogram_type.parameters[: histogram_type.axis_count]]
    if axis not in (*names, *range(-len(names), len(names))):
        raise errors.TypingError(f"axis={axis!r} must be a constant name or index of one of the axes {names}")
    return names.index(axis) if isinstance(axis, str) else int(axis % len(names))


@infer_global(fill_variations)
class _FillVariations(AbstractTemplate):
    prefer_literal = True

    def generic(self, positional: Any, keywords: Any) -> Any:
        if len(positional) < 2 or not isinstance(positional[0], HistogramType):
            raise errors.TypingError("fill_variations takes a histogram and a dict of weights by position")
        (histogram_type, weights_type, *value_types), keywords = positional, dict(keywords)
        options = {"axis": keywords.pop("axis")} if "axis" in keywords else {}
        *parameters, weight = histogram_type.parameters
        label = parameters.pop(_find_axis_index(histogram_type, options.get("axis")))
        item_types: Any = weights_type.keyvalue_type if isinstance(weights_type, types.DictType) else weights_type
        if not isinstance(item_types, types.BaseAnonymousTuple) or len(item_types) % 2:
            raise errors.TypingError(f"`weights` must be a dict whose values have one type, not {weights_type}")
        for index, item_type in enumerate(item_types):  # type: ignore[arg-type,var-annotated]
            (weight if index % 2 else label).check_argument("fill_variations", item_type)
        value_types, keywords = bind_parameters("fill_variations", parameters, value_types, keywords, " after weights")
        return create_signature(types.none, [histogram_type, weights_type, *value_types], keywords | options)


def _list_items(weights: Any) -> Any:
    return list(weights.items())


@lower_builtin(fill_variations, HistogramType, types.VarArg(types.Any))
def _lower_fill_variations(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    (histogram_type, weights_type, *_), (words, weights, *values) = signature.args, arguments
    value_count = len(histogram_type.parameters) - 2
    axis_index = _find_axis_index(histogram_type, signature.args[-1] if len(values) > value_count else None)

    def fill_items(items: Any, item_types: Any) -> None:
        operands = list(map(Operand, cgutils.unpack_tuple(builder, items, len(item_types)), item_types))
        for label, weight in zip(operands[::2], operands[1::2], strict=True):
            row = [*values[:value_count], context.cast(builder, *weight, types.float64)]
            row.insert(axis_index, context.cast(builder, *label, histogram_type.parameters[axis_index].stored_type))
            emit_fill(context, builder, histogram_type, words, row)

    if isinstance(weights_type, types.DictType):
        list_type = types.List(weights_type.keyvalue_type)
        value = context.compile_internal(builder, _list_items, list_type(weights_type), [weights])
        items = ListInstance(context, builder, list_type, value)
        with cgutils.for_range(builder, items.size) as loop:
            fill_items(items.getitem(loop.index), list_type.dtype)
        context.nrt.decref(builder, list_type, value)
    else:
        fill_items(weights, weights_type)
    return context.get_dummy_value()
