"""Evaluation of the expressions of a tree's aliases, with the arithmetic of ROOT's `TTreeFormula`.

Every operand is a double. Operators and the lowercase functions give a finite value outside their domain.
"""

import ast
import functools
import re
from collections.abc import Callable
from typing import Any

import awkward as ak
import numpy as np

from livehist.events.decoding.elementwise import apply_elementwise, get_number_dtype

_PYTHON_SYNTAX = {"&&": " and ", "||": " or ", "!=": "!=", "!": "~", "^": "**", "::": "."}
# These mean the same in the expressions of `livehist draw`.
COMMON_OPERATORS: dict[type[ast.AST], Callable[..., Any]] = {
    ast.Add: np.add,
    ast.Sub: np.subtract,
    ast.Mult: np.multiply,
    ast.UAdd: np.positive,
    ast.USub: np.negative,
    ast.And: np.logical_and,
    ast.Or: np.logical_or,
    ast.Eq: np.equal,
    ast.NotEq: np.not_equal,
    ast.Lt: np.less,
    ast.LtE: np.less_equal,
    ast.Gt: np.greater,
    ast.GtE: np.greater_equal,
}
_OPERATORS: dict[type[ast.AST], Callable[..., Any]] = COMMON_OPERATORS | {
    ast.Div: lambda left, right: np.where(right == 0, 0, np.divide(left, right)),
    ast.Pow: np.power,
    ast.Invert: np.logical_not,
}
_TMATH_FUNCTIONS: dict[str, np.ufunc] = {
    "Abs": np.abs,
    "ACos": np.arccos,
    "ASin": np.arcsin,
    "ATan": np.arctan,
    "Cos": np.cos,
    "CosH": np.cosh,
    "Exp": np.exp,
    "Log": np.log,
    "Log10": np.log10,
    "Power": np.power,
    "Sin": np.sin,
    "SinH": np.sinh,
    "Sqrt": np.sqrt,
    "Tan": np.tan,
    "TanH": np.tanh,
}
# The key is (name, argument count).
_FUNCTIONS: dict[tuple[str, int], Callable[..., Any]] = {
    **{(f"TMath.{name}", function.nin): function for name, function in _TMATH_FUNCTIONS.items()},
    **{(name.lower(), function.nin): function for name, function in _TMATH_FUNCTIONS.items()},
    ("TMath.Pi", 0): lambda: np.pi,
    **dict.fromkeys(
        [("TMath.ATan2", 2), ("atan2", 2)],
        lambda y, x: np.where(x != 0, np.arctan2(y, x), np.select([y == 0, y > 0], [0, np.pi / 2], -np.pi / 2)),
    ),
    # A comparison with NaN is false, so these four differ in the operand that they then return.
    ("TMath.Max", 2): lambda left, right: np.where(left >= right, left, right),
    ("TMath.Min", 2): lambda left, right: np.where(left <= right, left, right),
    ("max", 2): lambda left, right: np.where(left < right, right, left),
    ("min", 2): lambda left, right: np.where(right < left, right, left),
    ("pow", 2): np.power,
    ("sqrt", 1): lambda value: np.sqrt(np.abs(value)),
    ("log", 1): lambda value: np.where(value > 0, np.log(value), 0),
    ("log10", 1): lambda value: np.where(value > 0, np.log10(value), 0),
    ("exp", 1): lambda value: np.where(value < -700, 0, np.exp(np.minimum(value, 700))),
    ("acos", 1): lambda value: np.where(np.abs(value) > 1, 0, np.arccos(value)),
    ("asin", 1): lambda value: np.where(np.abs(value) > 1, 0, np.arcsin(value)),
}


def _apply_function(function: Callable[..., Any], *operands: Any) -> Any:
    """Apply a function of numpy arrays to the broadcast values of `operands`, which are floats or awkward arrays."""
    lists = [operand for operand in operands if isinstance(operand, ak.Array) and operand.ndim > 1]
    if len(lists) > 1 and not ak.array_equal(*(ak.num(item) for item in lists)):  # awkward repeats an array of size 1.
        raise ValueError("its lists have different sizes")
    return apply_elementwise(lambda *values: np.asarray(function(*values), np.float64), *operands)


def _check_precedence(node: ast.expr) -> None:
    """ROOT parses `a^b^c` as `(a^b)^c` and `!a^b` as `(!a)^b`, but Python applies the last `^` first."""
    match node:
        case ast.BinOp(_, ast.Pow(), operand) | ast.UnaryOp(ast.Invert(), operand):
            while isinstance(operand, ast.UnaryOp):
                operand = operand.operand
            is_power = isinstance(operand, ast.BinOp) and isinstance(operand.op, ast.Pow)
            if is_power and operand.end_col_offset == node.end_col_offset:
                raise SyntaxError("a power after ^ or ! is not supported without parentheses")


def evaluate_formula(expression: str, read_layout: Callable[[str], ak.contents.Content]) -> ak.contents.Content:
    """Raise `SyntaxError` for an unsupported construct, and `ValueError` for operands that do not fit together."""

    def evaluate_node(node: ast.expr) -> Any:
        _check_precedence(node)
        match node:
            case ast.Constant(int() | float() as value):
                return float(value)
            case ast.Name() | ast.Attribute():
                layout = read_layout(ast.unparse(node))
                get_number_dtype(layout, ast.unparse(node))
                return ak.values_astype(layout, np.float64)
            case ast.UnaryOp(operator, operand) if type(operator) in _OPERATORS:
                return _apply_function(_OPERATORS[type(operator)], evaluate_node(operand))
            case ast.BinOp(left, infix, right) | ast.Compare(left, [infix], [right]) if type(infix) in _OPERATORS:
                return _apply_function(_OPERATORS[type(infix)], evaluate_node(left), evaluate_node(right))
            case ast.BoolOp(connective, operands):
                combine = functools.partial(_apply_function, _OPERATORS[type(connective)])
                return functools.reduce(combine, map(evaluate_node, operands))
            case ast.Call(name, arguments, []) if function := _FUNCTIONS.get((ast.unparse(name), len(arguments))):
                return _apply_function(function, *map(evaluate_node, arguments))
        raise SyntaxError(f"{ast.unparse(node)!r} is not supported")

    source = re.sub("|".join(map(re.escape, _PYTHON_SYNTAX)), lambda match: _PYTHON_SYNTAX[match[0]], expression)
    with np.errstate(all="ignore"):
        result = evaluate_node(ast.parse(source.strip(), "<alias>", "eval").body)
    if not isinstance(result, ak.Array):
        raise ValueError("it uses no branch")
    return ak.to_packed(result, highlevel=False)
