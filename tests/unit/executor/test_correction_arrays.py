"""Corrections that are evaluated in blocks, against unpatched correctionlib."""

import json
import math
from random import Random

import awkward as ak
import correctionlib
import numpy as np
import pytest
from correctionlib import CorrectionSet

from livehist.environment.library_patches import UnsupportedInputError
from livehist.executor import correction_arrays
from livehist.executor.correction_cache import _find_json, install_correction_cache

LENGTH = correction_arrays.BLOCK_LENGTH + 777
INPUTS = [{"name": name, "type": kind} for name, kind in zip("abcd", ["real", "real", "int", "string"], strict=True)]
VARIABLES = {"inputs": INPUTS, "output": {"name": "weight", "type": "real"}}
EXPRESSIONS = [
    "max(0.0001,(x<[2])*[0]+(x>=[2])*([1]/(pow(log10(abs(x)+2),2)+3)+exp(-[0]*[0]*log10(abs(x)+2))))",
    "-x^2+min(x,y)-sqrt(abs(y*[1]))/3e-1",
    "erf(x)+cos(y)*sin(x)-tan([0])+atan(x)+atan2(x,y)+tanh(y)+asinh(x)+log(abs(x)+1)",
    "acos(cos(x))+asin(sin(y))+cosh([0])-sinh([1])+acosh(2+abs(x))+atanh(sin(x)/2)",
    "(x>y)+(x==[0])+2*(x<=1)*(y!=0.5)+max(0,-0.0*x)+min(-0.0*y,0)",
    "x" if correctionlib.__version__.startswith("2.7.") else "(x>y||y)+2*(x&&y<1)",
]


def build_formula(expression, parameters=()):
    fields = {"parser": "TFormula", "variables": ["b", "a"], "expression": expression, "parameters": list(parameters)}
    return {"nodetype": "formula", **fields}


def draw_edges(random):
    edges = sorted(
        {round(random.uniform(-3, 3), random.choice([1, 17])) for _ in range(random.randint(3, 6))} | {4.0, 5.0}
    )
    return ["-inf"] * random.randrange(2) + edges + ["inf"] * random.randrange(2)


def draw_content(random, depth):
    kind = random.choice(["binning", "multibinning", "integers", "strings"] if depth else ["number", "own", "shared"])
    parameters = [random.uniform(-2, 2) for _ in range(3)]
    if kind == "number":
        return parameters[0] * 10.0 ** random.randint(-30, 2)
    if kind == "own":
        return build_formula(random.choice(EXPRESSIONS), parameters)
    if kind == "shared":
        return {"nodetype": "formularef", "index": random.randrange(len(EXPRESSIONS)), "parameters": parameters}

    def draw_child():
        return draw_content(random, random.randrange(depth))

    if kind in ("integers", "strings"):
        name, keys = ("c", random.sample(range(-2, 5), 3)) if kind == "integers" else ("d", ["up", random.choice("xy")])
        items = [{"key": key, "value": draw_child()} for key in keys]
        return {"nodetype": "category", "input": name, "content": items, "default": draw_child()}
    names = random.sample("abc", 1 if kind == "binning" else 2)
    edges = [draw_edges(random) for _ in names]
    content = [draw_child() for _ in range(math.prod(len(item) - 1 for item in edges))]
    axes = {"input": names[0], "edges": edges[0]} if kind == "binning" else {"inputs": names, "edges": edges}
    return {"nodetype": kind, "content": content, "flow": random.choice(["clamp", draw_child()]), **axes}


def build_set(*contents, input_op="*", output_op="*"):
    formulas = [{key: item for key, item in build_formula(text).items() if item != []} for text in EXPRESSIONS]
    corrections = [
        {"name": str(index), "version": 1, "data": content, "generic_formulas": formulas, **VARIABLES}
        for index, content in enumerate(contents)
    ]
    stack = [item["name"] for item in corrections]
    compound = {"name": "all", "inputs_update": ["a"], "input_op": input_op, "output_op": output_op, "stack": stack}
    document = {"schema_version": 2, "corrections": corrections, "compound_corrections": [compound | VARIABLES]}
    return CorrectionSet.from_string(json.dumps(document))


def draw_arguments(seed=0):
    random = np.random.default_rng(seed)
    second = random.uniform(-6, 6, LENGTH).round(1)  # Many are on an edge.
    return random.uniform(-6, 6, LENGTH).astype(np.float32), second, random.integers(-3, 7, LENGTH, np.int32), "x"


@pytest.fixture(autouse=True)
def build_every_table(monkeypatch):
    monkeypatch.setattr(correction_arrays, "MAX_JSON_BYTES_PER_ELEMENT", math.inf)


@pytest.mark.parametrize("seed", range(30))
def test_random_corrections_have_the_bits_of_the_library(seed):
    random, arguments = Random(seed), draw_arguments(seed)
    offset = build_formula("1.5+sin(x*[0])", [0.1 + 0.2])
    operations = {"input_op": random.choice("+*/"), "output_op": random.choice(["+", "*", "/", "last"])}
    corrections = build_set(draw_content(random, 3), offset, **operations)
    correction = corrections["0"]
    assert (
        correction_arrays._evaluate_blocks(correction, _find_json, arguments).tobytes()
        == correction.evaluate(*arguments).tobytes()
    )
    compound = build_set(offset, draw_content(random, 2), **operations).compound["all"]
    with np.errstate(all="ignore"):
        expected = compound.evaluate(*arguments)
    if not np.isnan(expected).any():
        assert correction_arrays._evaluate_blocks(compound, _find_json, arguments).tobytes() == expected.tobytes()


def describe_call(correction, arguments):
    try:
        result = correction.evaluate(*arguments)
    except Exception as error:
        return type(error), str(error)
    return type(result), str(ak.type(result)), np.asarray(ak.ravel(result)).tobytes()


BINNING = {
    "nodetype": "binning",
    "input": "a",
    "edges": [-5.0, 5.0],
    "content": [build_formula("x*y")],
    "flow": "clamp",
}
FIRST, SECOND, INTEGERS, _ = draw_arguments()


@pytest.mark.parametrize(
    "content",
    [
        BINNING,
        BINNING | {"flow": "error"},
        BINNING | {"flow": "wrap"},
        BINNING | {"edges": {"n": 1, "low": -5.0, "high": 5.0}},
        build_formula("log(x)"),
        {"nodetype": "category", "input": "d", "content": [{"key": "up", "value": BINNING}]},
        {"nodetype": "transform", "input": "a", "rule": build_formula("-x"), "content": BINNING},
    ],
)
@pytest.mark.parametrize(
    "arguments",
    [
        (FIRST, SECOND, INTEGERS, "up"),
        (FIRST, 0.5, 1, "x"),
        (np.where(FIRST > 5, np.nan, FIRST), SECOND[::-1], FIRST, "up"),
        (FIRST.reshape(-1, 11), SECOND[:11], INTEGERS[:1], "up"),
        (ak.unflatten(FIRST, 11), ak.Array(SECOND[: LENGTH // 11]), 0, "up"),
        (FIRST, 1, 1, "up"),
        (FIRST, SECOND, 0.5, "up"),
        (FIRST, SECOND, 1, 2),
        (FIRST, SECOND),
    ],
)
def test_results_and_errors_are_those_of_the_library(content, arguments):
    correction = build_set(content)["0"]
    expected = describe_call(correction, arguments)
    with install_correction_cache():
        assert describe_call(correction, arguments) == expected


def test_library_gets_the_call_if_its_sample_differs(monkeypatch):
    correction, arguments, lengths = build_set(BINNING)["0"], draw_arguments(), []

    def evaluate_wrongly(*_):
        lengths.append(LENGTH)
        return np.zeros(LENGTH)

    expected = correction.evaluate(*arguments)
    monkeypatch.setattr(correction_arrays, "_evaluate_blocks", evaluate_wrongly)
    with install_correction_cache():
        assert (correction.evaluate(*arguments).tobytes(), lengths) == (expected.tobytes(), [LENGTH])


def test_short_arrays_are_left_to_the_library():
    with pytest.raises(UnsupportedInputError):
        correction_arrays._evaluate_blocks(build_set(BINNING)["0"], _find_json, (FIRST[:100], 0.5, 1, "x"))
