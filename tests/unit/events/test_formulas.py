"""The expressions of aliases, against `TTree::Draw`."""

import itertools
import json
import subprocess
from pathlib import Path

import awkward as ak
import numpy as np
import pytest
import uproot

from livehist.events.decoding.formulas import evaluate_formula

OPERATORS = ["+", "-", "*", "/", "<", "<=", ">", ">=", "==", "!=", "&&", "||"]
UNARY_FUNCTIONS = ["Abs", "ACos", "ASin", "ATan", "Cos", "CosH", "Exp", "Log", "Log10", "Sin", "SinH", "Sqrt", "Tan"]
SPECIAL_VALUES = [0, -0.0, 1, -1, 0.5, -2.5, 705, -750, np.nan, np.inf, -np.inf]


def build_columns():
    a, b = np.array(list(itertools.product(SPECIAL_VALUES, repeat=2))).T.copy()
    generator, count = np.random.default_rng(0), len(a)
    shapes = {"x": (), "y": (), "z": (), "single": (1,), "triple": (3,), "grid": (3, 2)}
    columns = {name: generator.integers(-2, 4, (count, *shape), np.int32) for name, shape in shapes.items()}
    return columns | {"a": a, "b": b, "hits": ak.unflatten(generator.random(3 * count), np.full(count, 3))}


COLUMNS = build_columns()


def evaluate_expression(expression):
    return ak.to_numpy(ak.ravel(evaluate_formula(expression, lambda name: ak.to_layout(COLUMNS[name]))))


def test_expressions_have_roots_values(tmp_path, hadd_path):
    expressions = [
        *(f"{name}(a)" for function in UNARY_FUNCTIONS for name in (f"TMath::{function}", function.lower())),
        *(f"{name}(a,b)" for name in ("max", "min", "atan2", "pow", "TMath::Max", "TMath::Min", "TMath::ATan2")),
        *(f"a{operator}b" for operator in [*OPERATORS, "^"]),
        *(f"{sign}x{first}y{second}z" for first in OPERATORS for second in OPERATORS[:4] for sign in ("", "-", "!")),
        *("(x^y)^z", "x^(y^z)", "!(x^y)", "(!x)^y", "-x^2", "2^-x*y", "x||y&&z", "x&&y||z"),
        *("single*x", "x*triple", "grid*x", "grid*triple", "triple*hits", "max(triple,x)"),
    ]
    with uproot.recreate(tmp_path / "a.root") as file:
        file.mktree("Events", {name: ak.Array(values).type.content for name, values in COLUMNS.items()}).extend(COLUMNS)
    command = [hadd_path.with_name("python"), Path(__file__).parents[1] / "root_draw_probe.py", tmp_path / "a.root"]
    output = subprocess.check_output(command, input=json.dumps(expressions), text=True, timeout=300)
    for expression, expected in zip(expressions, json.loads(output), strict=True):
        np.testing.assert_allclose(evaluate_expression(expression), expected, rtol=1e-12, err_msg=expression)


@pytest.mark.parametrize("expression", ["x^y^z", "x^-y^z", "!x^y", "z + !x^y"])
def test_power_that_python_groups_differently_is_refused(expression):
    with pytest.raises(SyntaxError, match="parentheses"):
        evaluate_expression(expression)


def test_array_of_size_one_is_not_repeated():
    with pytest.raises(ValueError, match="different sizes"):
        evaluate_expression("single*triple")
