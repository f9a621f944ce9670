"""Evaluates a formula of correctionlib on arrays, with the bits that its interpreter gives for each element.

The operations and their order are those of correctionlib's syntax tree, and functions are those of the C library.
"""

import ctypes
import functools
import json
from collections.abc import Callable
from typing import Any

import numba
import numpy as np
from correctionlib import _core
from llvmlite import ir
from numba.extending import intrinsic

from livehist.environment.library_patches import check_supported
from livehist.events.decoding.kernels import can_cache_kernels
from livehist.outputs.kernels.calls import Floats
from livehist.system.native_calls import get_function_address

_LIBM = ctypes.CDLL("libm.so.6")
_LIBM_NAMES = frozenset(
    {"acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cos", "cosh", "erf", "exp", "log", "log10", "pow"}
    | {"sin", "sinh", "tan", "tanh"}
)
_ARITHMETIC_BY_NAME: dict[str, Callable[..., Any]] = {
    "abs": np.abs,
    "div": np.divide,
    "max": lambda left, right: np.where(left < right, right, left),  # Unlike numpy's, as `std::max` for NaN and -0.
    "min": lambda left, right: np.where(right < left, right, left),
    "minus": np.subtract,
    "negative": np.negative,
    "plus": np.add,
    "sqrt": np.sqrt,
    "times": np.multiply,
}
_PREDICATE_BY_NAME: dict[str, Callable[..., Any]] = {
    "equal": np.equal,
    "greater": np.greater,
    "greatereq": np.greater_equal,
    "less": np.less,
    "lesseq": np.less_equal,
    "logicaland": np.logical_and,
    "logicalor": np.logical_or,
    "notequal": np.not_equal,
}
MAX_PARAMETER_COUNT = 64
_FIRST_MARKER = 739_184_526_031_000.0  # correctionlib's tree has the values of parameters, so each gets a unique one.


def _define_float_call(_typing_context: Any, address: Any, left: Any, right: Any) -> Any:
    def generate_call(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        function_type = ir.FunctionType(ir.DoubleType(), [ir.DoubleType()] * 2)
        return builder.call(builder.inttoptr(values[0], function_type.as_pointer()), values[1:])

    return numba.float64(address, left, right), generate_call


_call_function: Any = intrinsic(_define_float_call)  # A function of one argument ignores the second register.


@numba.njit("void(int64, float64[::1], float64[::1], float64[::1])", cache=can_cache_kernels(), nogil=True)
def _map_function(address: int, left: Floats, right: Floats, results: Floats) -> None:
    for index in range(len(results)):
        results[index] = _call_function(address, left[index], right[index])


def _apply_operation(name: str, *operands: Floats) -> Any:
    if name in _PREDICATE_BY_NAME:
        return _PREDICATE_BY_NAME[name](*operands).astype(np.float64)
    if name in _ARITHMETIC_BY_NAME:
        return _ARITHMETIC_BY_NAME[name](*operands)
    _map_function(get_function_address(_LIBM, name), operands[0], operands[-1], results := np.empty_like(operands[0]))
    return results


class Formula:
    """Its operands are `variable_count` variables, then `parameter_count` parameters. Equal terms run once."""

    def __init__(self, expression: str, variable_count: int) -> None:
        self.parameter_count, self._variable_count = 0, variable_count
        names = [str(index) for index in range(variable_count)]
        self._markers = [_FIRST_MARKER + index for index in range(MAX_PARAMETER_COUNT)]
        source = {"parser": "TFormula", "expression": expression, "variables": names, "parameters": self._markers}
        inputs = [_core.Variable.from_string(json.dumps({"name": name, "type": "real"})) for name in names]
        self._index_by_term: dict[tuple[Any, ...], int] = {}  # Each is a name with its value or its operands' indexes.
        formula = _core.Formula.from_string(json.dumps(source), inputs)  # It owns the tree.
        self._add_term(formula.ast)

    def _add_term(self, node: Any) -> int:
        term: tuple[Any, ...]
        if (kind := node.nodetype.name.lower()) == "literal" and node.data in self._markers:
            self.parameter_count = max(self.parameter_count, (index := self._markers.index(node.data)) + 1)
            term = "variable", self._variable_count + index
        elif kind in ("literal", "variable"):
            term = kind, node.data.hex() if kind == "literal" else node.data
        else:
            name = node.data.name.lower().replace("_", "")
            check_supported(name in _ARITHMETIC_BY_NAME or name in _PREDICATE_BY_NAME or name in _LIBM_NAMES)
            term = name, *map(self._add_term, node.children)
        return self._index_by_term.setdefault(term, len(self._index_by_term))

    def evaluate(self, get_operand: Callable[[int], Floats], length: int) -> Floats:
        values: list[Floats] = []
        for name, *arguments in self._index_by_term:
            if name == "literal":
                values.append(np.full(length, float.fromhex(arguments[0])))
            elif name == "variable":
                values.append(get_operand(arguments[0]))
            else:
                values.append(_apply_operation(name, *map(values.__getitem__, arguments)))
        return values[-1]


parse_formula = functools.lru_cache(maxsize=1024)(Formula)
