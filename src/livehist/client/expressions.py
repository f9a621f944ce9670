"""Expressions over branches, such as "abs(Muon_eta[0]) < 2.4 && nMuon >= 2". They are interpreted, never executed."""

import ast
import functools
import itertools
import re
from collections.abc import Callable
from typing import Any

import awkward as ak
import numpy as np

from livehist.errors import InvalidRequestError
from livehist.events.decoding.formulas import COMMON_OPERATORS

MAX_EXPRESSION_LENGTH = 4000

_OPERATORS: dict[type[ast.AST], Callable[..., Any]] = COMMON_OPERATORS | {
    ast.Div: np.true_divide,
    ast.FloorDiv: np.floor_divide,
    ast.Mod: np.mod,
    ast.Pow: np.float_power,
    ast.BitAnd: np.bitwise_and,
    ast.BitOr: np.bitwise_or,
    ast.LShift: np.left_shift,
    ast.RShift: np.right_shift,
    ast.Not: np.logical_not,
}
_FUNCTIONS: dict[str, np.ufunc] = {
    name: getattr(np, name)
    for names in (
        ("abs", "sqrt", "exp", "log", "log10", "hypot", "floor", "ceil", "minimum", "maximum"),
        ("sin", "cos", "tan", "asin", "acos", "atan", "atan2", "sinh", "cosh", "tanh"),
    )
    for name in names
}
_REDUCERS = {name: getattr(ak, name) for name in ("sum", "count", "min", "max", "any", "all")}


def _widen(values: Any) -> Any:
    """Convert to int64 or float64, so that `nMuon - 1` does not wrap around and `true + true` is 2."""
    if not isinstance(values, ak.Array):
        return values * 1
    return ak.values_astype(values, np.float64 if flatten_values(values[:0]).dtype.kind == "f" else np.int64)


def flatten_values(values: ak.Array) -> np.ndarray:
    return np.asarray(ak.to_numpy(ak.flatten(values, axis=None)))


def _convert_to_mask(values: Any) -> Any:
    """A condition on an absent object is false."""
    return ak.fill_none(values != 0, False, axis=-1) if isinstance(values, ak.Array) else values != 0


def _require_lists(values: Any, node: ast.expr) -> ak.Array:
    if not isinstance(values, ak.Array) or values.ndim < 2:
        raise ValueError(f"{ast.unparse(node)} has one value per event, so it cannot be indexed or reduced")
    return values


Evaluate = Callable[[ak.Array], Any]


def _compile_comparison(node: ast.Compare) -> Evaluate:
    for operand in node.comparators[:-1]:
        if isinstance(operand, ast.BinOp) and isinstance(operand.op, ast.BitAnd | ast.BitOr):
            raise ValueError("& and | bind more tightly than comparisons; combine conditions with && and ||")
    operands = [_compile_node(operand) for operand in (node.left, *node.comparators)]

    def compare(events: ak.Array) -> Any:
        pairs = itertools.pairwise(operand(events) for operand in operands)
        results = (_OPERATORS[type(operator)](*pair) for operator, pair in zip(node.ops, pairs, strict=True))
        return functools.reduce(np.logical_and, results)

    return compare


def _compile_call(function: Callable[..., Any], nodes: list[ast.expr]) -> Evaluate:
    operands = [_compile_node(node) for node in nodes]
    return lambda events: function(*(_widen(operand(events)) for operand in operands))


def _compile_node(node: ast.expr) -> Evaluate:
    match node:
        case ast.Constant(int() | float() as value):
            return lambda _: value
        case ast.Name("true" | "false" as name):
            return lambda _: name == "true"
        case ast.Name() | ast.Attribute():
            return lambda events: events[ast.unparse(node)]
        case ast.UnaryOp(ast.UAdd(), ast.UnaryOp(ast.Invert(), operand)):  # The translation of "!".
            return _compile_call(np.logical_not, [operand])
        case ast.UnaryOp(ast.Invert(), operand):  # Logical for booleans and bitwise for integers, as in numpy.
            evaluate = _compile_node(operand)
            return lambda events: np.invert(evaluate(events))
        case ast.UnaryOp(operator, operand):
            return _compile_call(_OPERATORS[type(operator)], [operand])
        case ast.BinOp(left, binary_operator, right) if type(binary_operator) in _OPERATORS:
            return _compile_call(_OPERATORS[type(binary_operator)], [left, right])
        case ast.BoolOp(boolean_operator, operands):
            combine = _OPERATORS[type(boolean_operator)]
            return _compile_call(lambda *values: functools.reduce(combine, map(_convert_to_mask, values)), operands)
        case ast.Compare(ops=operators) if all(type(operator) in _OPERATORS for operator in operators):
            return _compile_comparison(node)
        case ast.Subscript(operand, ast.Constant(int(index))):
            return _compile_call(lambda values: ak.firsts(_require_lists(values, operand)[:, index:]), [operand])
        case ast.Call(ast.Name(name), [operand], []) if name in _REDUCERS:
            return _compile_call(lambda values: _REDUCERS[name](_require_lists(values, operand), axis=-1), [operand])
        case ast.Call(ast.Name(name), operands, []) if name in _FUNCTIONS and len(operands) == _FUNCTIONS[name].nin:
            return _compile_call(_FUNCTIONS[name], operands)
        case ast.Call():
            raise ValueError(f"{ast.unparse(node)} is not a valid call of {', '.join([*_FUNCTIONS, *_REDUCERS])}")
    raise ValueError(f"{ast.unparse(node)} is not supported")


def compile_expression(text: str) -> Evaluate:
    """Return the function that evaluates `text` on a chunk's events. Raises `InvalidRequestError`."""
    if len(text) > MAX_EXPRESSION_LENGTH:
        raise InvalidRequestError(f"an expression is limited to {MAX_EXPRESSION_LENGTH} characters, not {len(text)}")
    source = re.sub("!(?!=)", "+~", text.replace("&&", " and ").replace("||", " or "))
    try:
        return _compile_node(ast.parse(" ".join(source.split()), mode="eval").body)
    except (SyntaxError, ValueError, RecursionError, MemoryError) as error:
        raise InvalidRequestError(f"invalid expression {text!r}: {getattr(error, 'msg', error)}") from None


def select_values(events: ak.Array, expression: str, cut: str, weight: str) -> tuple[np.ndarray, np.ndarray]:
    """Return the flat values and weights that pass `cut`. Values per event are repeated for each object."""
    with np.errstate(all="ignore"):
        operands = [compile_expression(text)(events) for text in (expression, weight, cut)]
    # Broadcasting gives all operands one structure, in which an item is absent if it is absent in any of them.
    _, *operands = ak.broadcast_arrays(np.zeros(len(events)), *operands, right_broadcast=False)
    values, weights, conditions = (flatten_values(_widen(operand)) for operand in operands)
    return values[conditions != 0], weights[conditions != 0]
