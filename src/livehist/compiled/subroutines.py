"""Emits the IR of an operation once per module instead of once per use, which shortens compilation."""

import functools
from collections.abc import Callable
from typing import Any

from llvmlite import ir

Lowering = Callable[[Any, Any, Any, Any], Any]  # Of numba's (context, builder, signature, values).


def emit_as_subroutine(emit_body: Lowering) -> Lowering:
    @functools.wraps(emit_body)
    def emit_call(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        convention, name = context.call_conv, context.mangler(emit_body.__name__, signature.args)
        if name not in builder.module.globals:
            function_type = convention.get_function_type(signature.return_type, signature.args)
            function = ir.Function(builder.module, function_type, name)
            function.linkage = "internal"
            function.attributes.add("noinline")
            body = ir.IRBuilder(function.append_basic_block())
            parameters = convention.decode_arguments(body, signature.args, function)
            value = emit_body(context, body, signature, parameters)
            convention.return_value(body, context.get_return_value(body, signature.return_type, value))
        function = builder.module.globals[name]
        status, result = convention.call_function(builder, function, signature.return_type, signature.args, values)
        with builder.if_then(status.is_error, likely=False):
            convention.return_exc(builder)  # `emit_body` may fail only in `emit_python_call`.
        return result

    return emit_call
