"""Calls from compiled code, which holds the GIL, to Python. They handle the rare cases at no cost in compilation."""

from collections.abc import Sequence
from typing import Any

from llvmlite import ir
from numba.core import cgutils, types

from livehist.compiled.emitter import Operand

_FORMAT_CODES = {types.int64: "L", types.float64: "d", types.unicode_type: "N"}


def emit_python_call(
    context: Any, builder: Any, function_id: Any, operands: Sequence[Operand] = (), result_type: Any = types.none
) -> Any:
    """Call the object whose `id` is `function_id`. Its exception propagates to the caller of the compiled function."""
    api = context.get_python_api(builder)
    codes = "".join(_FORMAT_CODES[operand.type] for operand in operands)
    values = [builder.inttoptr(function_id, api.pyobj), context.insert_const_string(builder.module, f"({codes})")]
    for value, value_type in operands:
        if value_type == types.unicode_type:
            string = context.make_helper(builder, value_type, value)
            value = api.string_from_kind_and_data(string.kind, string.data, string.length)
        values.append(value)
    function_type = ir.FunctionType(api.pyobj, [api.pyobj, api.cstring], var_arg=True)
    boxed = builder.call(cgutils.get_or_insert_function(builder.module, function_type, "PyObject_CallFunction"), values)
    with builder.if_then(cgutils.is_null(builder, boxed), likely=False):
        context.call_conv.return_exc(builder)
    result = api.to_native_value(result_type, boxed).value
    api.decref(boxed)
    return result
