"""Expressions over branches, such as "abs(Muon_eta[0]) < 2.4 && nMuon >= 2". They are interpreted, never executed."""

import ast
import functools
import itertools
import re
from collections.abc import Callable
from typing import Any, NamedTuple

import awkward as ak
import numpy as np

from livehist.client.expression_arithmetic import compute_operation, widen_numbers
from livehist.errors import InvalidRequestError
from livehist.events.decoding.elementwise import apply_elementwise, get_number_dtype
from livehist.events.decoding.formulas import COMMON_OPERATORS

MAX_EXPRESSION_LENGTH = 4000

_CONDITIONS = ast.Compare, ast.BoolOp, ast.Not, ast.Invert
_PRODUCT_OPERATORS = ast.Mult, ast.Div, ast.USub, ast.UAdd
_NOT_TRANSLATION = "~+~"  # Unlike `not`, it has the precedence of C's `!`.

_OPERATORS: dict[type[ast.AST], Any] = COMMON_OPERATORS | {
    ast.Div: np.true_divide,
    ast.FloorDiv: np.floor_divide,
    ast.Mod: np.mod,
    ast.Pow: np.float_power,
    ast.BitAnd: np.bitwise_and,
    ast.BitOr: np.bitwise_or,
    ast.LShift: np.left_shift,
    ast.RShift: np.right_shift,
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


class _Operand(NamedTuple):
    """The events in `is_absent` lack an object. Their `values` are placeholders, which preserve the list sizes."""

    values: ak.Array
    is_absent: np.ndarray

    @property
    def is_boolean(self) -> bool:
        return bool(get_number_dtype(self.values.layout, "") == np.bool_)


Evaluate = Callable[[ak.Array], _Operand]


def _create_operand(values: ak.Array, *masks: np.ndarray) -> _Operand:
    is_absent = functools.reduce(np.logical_or, masks, np.zeros(len(values), bool))
    if values.ndim == 1 and values.layout.is_option:
        items = ak.to_numpy(values)
        return _Operand(ak.Array(np.ma.filled(items, 0)), is_absent | np.ma.getmaskarray(items))
    return _Operand(values, is_absent)


def _read_branch(events: ak.Array, name: str) -> _Operand:
    values = events[name]
    get_number_dtype(values.layout, name)
    return _create_operand(values)


def _apply_operation(function: np.ufunc, *operands: _Operand) -> _Operand:
    values = apply_elementwise(functools.partial(compute_operation, function), *(item.values for item in operands))
    return _create_operand(values, *(item.is_absent for item in operands))


def _convert_to_mask(operand: _Operand) -> _Operand:
    """A condition on an absent object has no value, like its negation, until it is combined with another."""
    mask = apply_elementwise(np.logical_and, operand.values, ak.Array(~operand.is_absent))
    return _create_operand(ak.fill_none(mask, False, axis=-1))


def _combine_conditions(function: np.ufunc, *operands: _Operand) -> _Operand:
    return _create_operand(apply_elementwise(function, *(_convert_to_mask(operand).values for operand in operands)))


def _has_condition(node: ast.expr) -> bool:
    return any(isinstance(item, _CONDITIONS) for item in ast.walk(node))


def _apply_operator(node: ast.BinOp, *operands: _Operand) -> _Operand:
    """`&` and `|` combine booleans as conditions."""
    is_logical = isinstance(node.op, ast.BitAnd | ast.BitOr)
    values = (_convert_to_mask(item) if is_logical and item.is_boolean else item for item in operands)
    return _apply_operation(_OPERATORS[type(node.op)], *values)


def _invert_operand(node: ast.expr, operand: _Operand, *, is_condition: bool) -> _Operand:
    if operand.is_boolean:
        return _apply_operation(np.logical_not, operand)
    if is_condition:
        raise ValueError(f"{ast.unparse(node)} inverts the bits of a number, so it is no condition; negate with !")
    return _apply_operation(np.invert, operand)


def _reduce_lists(function: Callable[[ak.Array], ak.Array], node: ast.expr, operand: _Operand) -> _Operand:
    if operand.values.ndim < 2:
        raise ValueError(f"{ast.unparse(node)} has one value per event, so it cannot be indexed or reduced")
    values = operand.values if operand.is_boolean else apply_elementwise(widen_numbers, operand.values)
    return _create_operand(function(ak.from_regular(values, axis=None)), operand.is_absent)


def _compile_call(function: Callable[..., _Operand], nodes: list[ast.expr], *, is_condition: bool = False) -> Evaluate:
    operands = [_compile_node(node, is_condition=is_condition) for node in nodes]
    return lambda events: function(*(operand(events) for operand in operands))


def _check_precedence(comparison: ast.Compare) -> None:
    """Python parses `trigger & nMuon > 1` as `(trigger & nMuon) > 1`, and ROOT as `trigger & (nMuon > 1)`.

    Without parentheses, only a test of constant bits is accepted, as in `flags & 4 != 0`.
    """
    for node in (comparison.left, *comparison.comparators):
        if isinstance(node, ast.BinOp) and isinstance(node.op, ast.BitAnd | ast.BitOr):
            has_branch = any(isinstance(item, ast.Name) for item in ast.walk(node.right))
            if (
                node in comparison.comparators[:-1]
                or node.end_col_offset == comparison.end_col_offset
                or (node.col_offset == comparison.col_offset and has_branch)
            ):
                raise ValueError("& and | bind more tightly than comparisons; combine conditions with && and ||")


def _compile_comparison(node: ast.Compare) -> Evaluate:
    _check_precedence(node)
    operands = [_compile_node(operand) for operand in (node.left, *node.comparators)]

    def compare(events: ak.Array) -> _Operand:
        pairs = zip(node.ops, itertools.pairwise(operand(events) for operand in operands), strict=True)
        results = (_apply_operation(_OPERATORS[type(operator)], *pair) for operator, pair in pairs)
        return functools.reduce(functools.partial(_apply_operation, np.logical_and), results)

    return compare


def _list_operands(node: ast.expr, operators: tuple[type[ast.AST], ...]) -> list[ast.expr]:
    """Return the leaves of the tree of `operators` whose root is `node`."""
    if isinstance(node, ast.BinOp) and isinstance(node.op, operators):
        return _list_operands(node.left, operators) + _list_operands(node.right, operators)
    if isinstance(node, ast.UnaryOp) and isinstance(node.op, operators):
        return _list_operands(node.operand, operators)
    return [node]


def _compile_sum(node: ast.BinOp) -> Evaluate:
    """A sum in which several terms have a condition or a flag combines them, as in `(a > 0) + 2 * (b > 0)`."""
    terms = [_list_operands(term, _PRODUCT_OPERATORS) for term in _list_operands(node, (ast.Add, ast.Sub))]
    evaluate_by_factor = {factor: _compile_node(factor) for term in terms for factor in term}
    conditions = set(filter(_has_condition, evaluate_by_factor))

    def combine_factors(item: ast.expr, values: dict[ast.expr, _Operand]) -> _Operand:
        if item in values:
            return values[item]
        assert isinstance(item, ast.BinOp | ast.UnaryOp)
        children = [item.left, item.right] if isinstance(item, ast.BinOp) else [item.operand]
        return _apply_operation(_OPERATORS[type(item.op)], *(combine_factors(child, values) for child in children))

    def add_terms(events: ak.Array) -> _Operand:
        values = {factor: evaluate(events) for factor, evaluate in evaluate_by_factor.items()}
        if sum(any(factor in conditions or values[factor].is_boolean for factor in term) for term in terms) > 1:
            values |= {factor: _convert_to_mask(values[factor]) for factor in conditions if values[factor].is_boolean}
        return combine_factors(node, values)

    return add_terms


def _compile_constant(value: float) -> Evaluate:
    number = float(value) if value >= 2**64 else value
    return lambda events: _create_operand(ak.Array(np.full(len(events), number)))


def _compile_node(node: ast.expr, *, is_condition: bool = False) -> Evaluate:
    """With `is_condition`, the value is only tested for being nonzero."""
    partial = functools.partial
    match node:
        case ast.Constant(int() | float() as value):
            return _compile_constant(value)
        case ast.Name("true" | "false" as name):
            return _compile_constant(name == "true")
        case ast.Name() | ast.Attribute():
            return partial(_read_branch, name=ast.unparse(node))
        case (
            ast.UnaryOp(ast.Invert(), ast.UnaryOp(ast.UAdd(), ast.UnaryOp(ast.Invert(), operand)))  # _NOT_TRANSLATION
            | ast.UnaryOp(ast.Not(), operand)
        ):
            return _compile_call(partial(_apply_operation, np.logical_not), [operand], is_condition=True)
        case ast.UnaryOp(ast.Invert(), operand):
            return _compile_call(partial(_invert_operand, node, is_condition=is_condition), [operand])
        case ast.UnaryOp(operator, operand):
            return _compile_call(partial(_apply_operation, _OPERATORS[type(operator)]), [operand])
        case ast.BinOp(left, ast.BitOr(), right) if is_condition:
            return _compile_call(partial(_combine_conditions, np.logical_or), [left, right], is_condition=True)
        case ast.BinOp(op=ast.Add() | ast.Sub()):
            return _compile_sum(node)
        case ast.BinOp(left, binary_operator, right) if type(binary_operator) in _OPERATORS:
            return _compile_call(partial(_apply_operator, node), [left, right])
        case ast.BoolOp(boolean_operator, operands):
            combine = partial(_combine_conditions, _OPERATORS[type(boolean_operator)])
            return _compile_call(lambda *values: functools.reduce(combine, values), operands, is_condition=True)
        case ast.Compare(ops=operators) if all(type(operator) in _OPERATORS for operator in operators):
            return _compile_comparison(node)
        case ast.Subscript(operand, ast.Constant(int(index))):
            return _compile_call(partial(_reduce_lists, lambda lists: ak.firsts(lists[:, index:]), operand), [operand])
        case ast.Call(ast.Name("count"), [operand]) if _has_condition(operand):
            raise ValueError("count counts all objects; use sum to count those that pass a condition")
        case ast.Call(ast.Name(name), [operand], []) if name in _REDUCERS:
            reduce = partial(_reduce_lists, partial(_REDUCERS[name], axis=-1), operand)
            return _compile_call(reduce, [operand], is_condition=name in ("any", "all"))
        case ast.Call(ast.Name(name), operands, []) if name in _FUNCTIONS and len(operands) == _FUNCTIONS[name].nin:
            return _compile_call(partial(_apply_operation, _FUNCTIONS[name]), operands)
        case ast.Call():
            raise ValueError(f"{ast.unparse(node)} is not a valid call of {', '.join([*_FUNCTIONS, *_REDUCERS])}")
    raise ValueError(f"{ast.unparse(node)} is not supported")


def compile_expression(text: str, *, is_condition: bool = False) -> Evaluate:
    """Return the function that evaluates `text` on a chunk's events. Raises `InvalidRequestError`."""
    if len(text) > MAX_EXPRESSION_LENGTH:
        raise InvalidRequestError(f"an expression is limited to {MAX_EXPRESSION_LENGTH} characters, not {len(text)}")
    source = re.sub("!(?!=)", _NOT_TRANSLATION, text.replace("&&", " and ").replace("||", " or "))
    try:
        if "#" in source:  # Python would skip the rest of the expression.
            raise ValueError("# is not supported")
        return _compile_node(ast.parse(" ".join(source.split()), mode="eval").body, is_condition=is_condition)
    except (SyntaxError, ValueError, OverflowError, RecursionError, MemoryError) as error:
        raise InvalidRequestError(f"invalid expression {text!r}: {getattr(error, 'msg', error)}") from None


def select_values(events: ak.Array, expression: str, cut: str, weight: str) -> tuple[np.ndarray, np.ndarray]:
    """Return the flat values and weights that pass `cut`. Values per event are repeated for each object."""
    with np.errstate(all="ignore"):
        operands = [compile_expression(text)(events) for text in (expression, weight)]
        operands.append(compile_expression(cut, is_condition=True)(events))
    is_present = ~np.any([operand.is_absent for operand in operands], axis=0)
    # Broadcasting gives all operands one structure, in which an item is absent if it is absent in any of them.
    arrays = ak.broadcast_arrays(*(operand.values[is_present] for operand in operands), right_broadcast=False)
    values, weights, conditions = (widen_numbers(ak.to_numpy(ak.flatten(array, axis=None))) for array in arrays)
    return values[conditions != 0], weights[conditions != 0]
