"""`math.sinh` and `math.cosh` of a float32 in numba code.

glibc's versions branch on the magnitude, and took a quarter of the time of ADL queries 5 and 6. One float64
exponential is faster, and its result is closer to the exact value.
"""

import math
from typing import Any

from numba.core import types
from numba.extending import lower_builtin

_LINEAR_LIMIT = 2.0**-12  # Below it, sinh(x) rounds to x in float32.


def _compute_sinh(value: float) -> float:
    exponential = math.exp(abs(value))
    return value if abs(value) < _LINEAR_LIMIT else math.copysign(0.5 * (exponential - 1 / exponential), value)


def _compute_cosh(value: float) -> float:
    exponential = math.exp(abs(value))
    return 0.5 * (exponential + 1 / exponential)


def _register_function(function: Any, implementation: Any) -> None:
    @lower_builtin(function, types.float32)
    def lower_call(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        value = context.cast(builder, arguments[0], types.float32, types.float64)
        result = context.compile_internal(builder, implementation, types.float64(types.float64), [value])
        return context.cast(builder, result, types.float64, signature.return_type)


def register_hyperbolic_functions() -> None:
    _register_function(math.sinh, _compute_sinh)
    _register_function(math.cosh, _compute_cosh)
