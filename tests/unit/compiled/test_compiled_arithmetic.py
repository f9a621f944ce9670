"""Compiled arithmetic gives the value of plain Python, or raises."""

import itertools
import math
import operator
import random

import awkward as ak
import numba
import numpy as np
import pytest

import livehist

pytestmark = pytest.mark.filterwarnings("ignore::numba.core.errors.NumbaTypeSafetyWarning")

INTEGER_EXPRESSIONS = [
    *(f"a {symbol} b" for symbol in ("+", "-", "*", "//", "%", "**", "<<", ">>", "&", "|", "^", "<", "==", ">=")),
    *("-a", "~b", "abs(a)", "a**3", "pow(a, b)", "divmod(*(a, b))[1]", "operator.mul(a, b)", "a if a > b else b"),
    *("min(a, b)", "max((a, b, 1))", "sum((a, b))", "sum([b, b], 1)", "a in (b, b)", "(a, 1) < (b, 1)"),
    *("int(a)", "round(a)", "math.floor(a)", "round(b, ndigits=-1)"),
]
FLOAT_EXPRESSIONS = [
    *(f"a {symbol} b" for symbol in ("<", "==", "!=")),
    *("int(a)", "round(a)", "math.floor(a)", "math.ceil(a)", "math.trunc(a)", "min(a, b)", "max(b, a)"),
    *("a if a > b else b", "float(a) * float(a)", "round(a, 2)", "round(a, -1)", "a in (b, b)"),
]
ERROR_TYPES = (ArithmeticError, ValueError)


def sample_values(dtype, generator):
    if dtype == "bool":
        return np.array([False, True])
    if dtype.startswith("float"):
        values = [0, 0.5, 1.5, 2.5, 25, 0.285, 1.115, 2.675, 2**53, 2**63, 2**64, math.inf, math.nan]
        values += [generator.randrange(5, 10_000, 10) / 1000 for _ in range(10)]
        return np.outer([1, -1], np.array(values, float)).astype(dtype).ravel()
    limits = np.iinfo(dtype)
    values = [0, 1, 2, 3, 25, 63, 64, 65, 2**32, 2**53, 2**53 + 1, 2**63, limits.max, -limits.min]
    values += [generator.getrandbits(generator.randrange(limits.bits)) for _ in range(5)]
    return np.array([item for value in values for item in {value, -value} if limits.min <= item <= limits.max], dtype)


def define_function(expressions):
    """Return one function for all `expressions`, which compiles faster than one for each."""
    lines = [f"    if index == {index}: result{index} = {item}" for index, item in enumerate(expressions)]
    names = [f"result{index}" for index in range(len(expressions))]
    lines = ["def evaluate(index, a, b):", f"    {' = '.join(names)} = None", *lines, f"    return {', '.join(names)},"]
    exec("\n".join(lines), namespace := {"math": math, "operator": operator})
    return namespace["evaluate"]


def evaluate_expression(function, index, a, b):
    try:
        return function(index, a, b)[index]
    except ERROR_TYPES as error:
        return error


def is_large(value):
    return not isinstance(value, Exception) and abs(value) >= 2**53


def compare_with_python(expressions, dtypes, may_overflow):
    generator, function = random.Random(1), define_function(expressions)
    compiled_function = livehist.jit(function)
    for a, b in itertools.product(*(sample_values(dtype, generator) for dtype in dtypes)):
        for index, expression in enumerate(expressions):
            left, right = a.item(), b.item()
            if expression in ("a ** b", "a << b", "pow(a, b)"):
                right = min(right, 100 + right % 2)  # The result is the same, or also out of range.
            expected = evaluate_expression(function, index, left, right)
            actual = evaluate_expression(compiled_function, index, a, b)
            case = (expression, a, b, actual, expected)
            if expression in ("a ** b", "pow(a, b)") and b < 0:
                assert isinstance(actual, ValueError), case
            elif isinstance(expected, Exception):
                assert type(actual) in (type(expected), OverflowError), case
            elif isinstance(actual, OverflowError):
                assert may_overflow(left, right, expected), case
            else:
                assert actual == expected or (math.isnan(actual) and math.isnan(expected)), case


@pytest.mark.parametrize(
    "dtypes", ["int64 int64", "uint64 int64", "int8 uint64", "uint64 uint64", "bool int32", "uint32 uint8"]
)
def test_integer_operations_equal_python(dtypes):
    compare_with_python(INTEGER_EXPRESSIONS, dtypes.split(), lambda *values: any(map(is_large, values)))


@pytest.mark.parametrize("dtypes", ["float64 int64", "float32 uint64"])
def test_conversions_and_comparisons_of_floats_equal_python(dtypes):
    compare_with_python(FLOAT_EXPRESSIONS, dtypes.split(), lambda *values: any(map(is_large, values)))


def generate_expression(generator, depth):
    if depth == 0:
        return generator.choice(["a", "b", "a", "b", "7", "-3"])
    symbol = generator.choice(["+", "-", "*", "//", "%", "&", "|", "^"])
    return f"({generate_expression(generator, depth - 1)} {symbol} {generate_expression(generator, depth - 1)})"


def test_random_nested_expressions_equal_python():
    generator = random.Random(2)
    expressions = [generate_expression(generator, 3) for _ in range(15)]
    compare_with_python(expressions, ["uint64", "int64"], lambda a, b, _: max(a, abs(b)) > 100)


def generate_squares(stop):
    for value in range(stop - 2, stop):
        yield value * value


def add_in_place(container, values):
    container += values
    return len(container)


def test_floats_cannot_be_added_to_an_array_of_integers_in_place():
    with pytest.raises(numba.TypingError, match="store floats in an array of integers"):
        livehist.jit(add_in_place)(np.zeros(1, int), 0.5)


def store_item(container, key, value):
    container[key] = value
    return container[key]


@pytest.mark.parametrize(
    ("function", "argument", "error_type"),
    [
        (lambda x: 2**-x, 2, ValueError),
        (lambda x: x**-1, 2, ValueError),
        (lambda x: 2**-x, np.array([2]), ValueError),
        (lambda x: np.power(2, x), -1, ValueError),
        (lambda x: np.uint8(x), 256, OverflowError),
        (lambda x: np.int32(x), math.nan, ValueError),
        (lambda x: len(range(x / 2)), 5, TypeError),
        (lambda x: store_item(np.zeros(1, np.int8), 0, x), 128, OverflowError),
        (lambda x: store_item(np.zeros(1, np.int64), 0, x), math.nan, ValueError),
        (lambda x: store_item([0], 0, x), 2.5, TypeError),
        (lambda x: store_item({0: (0, 0)}, 0, (x, x)), 2.5, TypeError),
        (lambda x: add_in_place([0], [x]), 2.5, TypeError),
        (lambda x: add_in_place([(0, 0)], [(x, x)]), 2.5, TypeError),
        (lambda x: add_in_place([0.5], [x]), 2**53 + 1, OverflowError),
        (lambda x: store_item([False], 0, x), 2, TypeError),
        (lambda x: store_item({0: 0}, 1, x), 2**63, OverflowError),
        (lambda x: {1: 1, 2: x}[2], 2**63, OverflowError),
        (lambda x: {-1: 1}[x], 2**64 - 1, OverflowError),
        (lambda x: {1: 1}.setdefault(2, x), 2**63, OverflowError),
        (lambda x: {1: x}.get(1, -1), np.uint64(2**53 + 1), OverflowError),
        (lambda x: x in {-1: 1}, 2**64 - 1, OverflowError),
        (lambda x: sorted([1, x], key=lambda item: item * item), 2**32, OverflowError),
        (lambda x: sum(generate_squares(x)), 2**32, OverflowError),
        (lambda x: sum(x), ak.Array([2**62, 2**62]), OverflowError),
        (lambda x: x[0] * 2, ak.Array([2**62, None]), OverflowError),
        (lambda x: f"pt > {x}", 2.5, numba.TypingError),
    ],
)
def test_unrepresentable_value_raises(function, argument, error_type):
    with pytest.raises(error_type):
        livehist.jit(function)(argument)


@numba.njit
def multiply_with_wraparound(left, right):
    return left * right


@pytest.mark.parametrize(
    ("function", "argument", "expected"),
    [
        (lambda x: (x >> 63 & 1, x % 10, x // 4, x - x, x & x, x > -1), 2**64 - 1, (1, 5, 2**62 - 1, 0, 2**64 - 1, 1)),
        (lambda x: (x - 1, x == 2**53, x in (1, 2**53), max(-1, x)), np.uint64(2**53 + 1), (2**53, 0, 0, 2**53 + 1)),
        (lambda x: (x**63, x << 62, -(x**62) * 2), -2, (-(2**63),) * 3),
        (lambda x: (np.multiply(x, x), multiply_with_wraparound(x, x)), 2**32, (0, 0)),
        (lambda x: (1 / x, -1.0 / x, ~(x == 0)), 0, (math.inf, -math.inf, False)),
        (lambda x: store_item(np.zeros(1, np.int8), 0, x), -2.5, -2),
        (lambda x: list(generate_squares(x)), 4, [4, 9]),
        (lambda x: x * 0.5 + math.sqrt(x), 2**60, 2**59 + 2**30),
    ],
)
def test_representable_value_does_not_raise(function, argument, expected):
    assert livehist.jit(function)(argument) == expected


@livehist.jit
def sum_squares_below(values, limit):
    total = 0
    for value in values:
        if value < limit:
            total += value * value
    return total


@livehist.jit
def get_last_square_below(values, limit):
    square = 0
    for value in values:
        if value < limit:
            square = value * value
    return square


@pytest.mark.parametrize("function", [sum_squares_below, get_last_square_below])
def test_overflow_raises_only_where_its_condition_holds(function):
    values = ak.Array([3, 2**40])
    assert function(values, 10) == 9
    line = function.__wrapped__.__code__.co_firstlineno + 5
    with pytest.raises(OverflowError, match=rf"int64 \(in {function.__name__}, line {line}\)"):
        function(values, 2**41)


@livehist.jit
def count_positive(values, start):
    count = start if start else 0
    for value in values:
        count += value > 0
    return count


def test_count_that_may_start_from_an_argument_is_checked():
    assert count_positive(ak.Array([1, -1, 2]), 0) == 2
    with pytest.raises(OverflowError):
        count_positive(ak.Array([1, -1, 2]), 2**63 - 2)
