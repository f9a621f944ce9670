import json
import math
import random

import correctionlib
import pytest
from numba.core.errors import TypingError

import livehist
from livehist.compiled import corrections

TYPE_BY_INPUT = {"label": "string", "flavor": "int", "eta": "real", "pt": "real"}
LABELS = ["up", "down", "", "a label longer than the inline buffer", "é", "≥"]
EXPRESSIONS = ["[0]+x*y", "log(x)/[0]", "max(x,y)^2-erf(y)", "(x>[0])*atan2(x,y)", "sqrt(x)+pow(y,[0])"]


def generate_formula(generator):
    expression = generator.choice(EXPRESSIONS)
    return {"nodetype": "formula", "parser": "TFormula", "variables": ["eta", "pt"], "expression": expression}


def generate_node(generator, depth):
    def generate_children(count):
        return [generate_node(generator, depth - 1) for _ in range(count)]

    def generate_edges():
        return generator.choice(
            [{"n": 2, "low": -2.0, "high": 2.0}, [-2.0, generator.random(), 2.0], [-1.0, 0.0, "inf"]]
        )

    def generate_flow():
        return generator.choice(["clamp", "error", "wrap", *generate_children(1)])

    inner_kinds = ["binning", "multibinning", "category", "transform"]
    match kind := generator.choice(inner_kinds if depth else ["number", "formula", "formularef", "hashprng"]):
        case "number":
            return generator.random()
        case "formula":
            fields = generate_formula(generator) | {"parameters": [generator.random()]}
        case "formularef":
            fields = {"index": 0, "parameters": [generator.random()]}
        case "hashprng":
            fields = {"inputs": ["pt", "flavor"], "distribution": "normal"}
        case "binning":
            fields = {
                "input": "eta",
                "edges": generate_edges(),
                "content": generate_children(2),
                "flow": generate_flow(),
            }
        case "multibinning":
            fields = {"inputs": ["pt", "eta"], "edges": [generate_edges(), generate_edges()]}
            fields |= {"content": generate_children(4), "flow": generate_flow()}
        case "category":
            name, keys = generator.choice([("label", LABELS), ("flavor", range(-1, 5))])
            content = [{"key": key, "value": generate_node(generator, depth - 1)} for key in generator.sample(keys, 4)]
            fields = {"input": name, "content": content, "default": generator.choice([None, 0.5])}
        case "transform":
            fields = {"input": generator.choice(["pt", "flavor"]), "rule": generate_node(generator, 0)}
            fields["content"] = generate_node(generator, depth - 1)
    return {"nodetype": kind, **fields}


def generate_correction_set(generator):
    inputs = [{"name": name, "type": kind} for name, kind in TYPE_BY_INPUT.items()]
    common = {"version": 1, "inputs": inputs, "output": {"name": "factor", "type": "real"}}
    items = [
        common | {"name": name, "data": generate_node(generator, 3), "generic_formulas": [generate_formula(generator)]}
        for name in ("first", "second")
    ]
    compound = common | {"name": "both", "stack": ["first", "second"], "inputs_update": ["pt"]}
    compound |= {"input_op": generator.choice("+*/"), "output_op": generator.choice([*"+*/", "last"])}
    document = {"schema_version": 2, "corrections": items, "compound_corrections": [compound]}
    return correctionlib.CorrectionSet.from_string(json.dumps(document))


def evaluate_correction(correction, label, flavor, eta, pt):
    return correction.evaluate(label, flavor, eta, pt)


def get_outcome(function, *arguments):
    try:
        return float, function(*arguments).hex()
    except (IndexError, RuntimeError) as error:
        return type(error), str(error)


@pytest.mark.parametrize("has_symbol", [True, False])
def test_values_and_errors_equal_those_of_correctionlib(has_symbol, monkeypatch):
    if not has_symbol:
        monkeypatch.setattr(corrections, "_METHOD_SYMBOL", "absent")
    generator, compiled, outcome_types = random.Random(1), livehist.jit(evaluate_correction), set()
    for _ in range(40):
        correction_set = generate_correction_set(generator)
        for correction in [correction_set["first"], correction_set.compound["both"]] * 20:
            numbers = [-2.0, 0.0, 2.0, math.inf, math.nan, *(generator.uniform(-3, 3) for _ in range(15))]
            arguments = correction, generator.choice(LABELS), generator.randrange(-1, 5), *generator.sample(numbers, 2)
            expected = get_outcome(evaluate_correction, *arguments)
            assert get_outcome(compiled, *arguments) == expected
            outcome_types.add(expected[0])
    assert outcome_types == {float, IndexError, RuntimeError}


def test_valid_inputs_do_not_call_python(monkeypatch):
    correction_set = generate_correction_set(random.Random(2))
    for correction in (correction_set["first"], correction_set.compound["both"]):
        expected = correction.evaluate("up", 1, 0.5, 0.5)
        monkeypatch.setattr(type(correction._base), "evaluate", None)
        assert livehist.jit(evaluate_correction)(correction, "up", 1, 0.5, 0.5) == expected


def test_sets_dicts_and_lists_of_corrections():
    correction_set = generate_correction_set(random.Random(2))
    expected = [item.evaluate("up", 1, 0.5, 0.5) for item in correction_set.values()]
    evaluate_second = livehist.jit(lambda items: items["second"].evaluate("upper"[:2], 1, 0.5, 0.5))
    assert evaluate_second(correction_set) == evaluate_second(dict(correction_set)) == expected[1]
    evaluate_all = livehist.jit(lambda items: [item.evaluate("up", 1, 0.5, 0.5) for item in items])
    assert evaluate_all(list(correction_set.values())) == expected


def test_invalid_calls_name_the_cause():
    correction_set = generate_correction_set(random.Random(2))
    correction = correction_set["first"]
    with pytest.raises(TypingError, match="argument flavor of evaluate must be one integer, not float64"):
        livehist.jit(evaluate_correction)(correction, "up", 1.5, 0.5, 0.5)
    with pytest.raises(TypingError, match=r"evaluate takes the arguments \(label, flavor, eta, pt\)"):
        livehist.jit(lambda item: item.evaluate("up"))(correction)
    with pytest.raises(TypingError, match="no histogram or correction with the key 'third'"):
        livehist.jit(lambda items: items["third"].evaluate())(correction_set)
    with pytest.raises(TypeError, match="type Correction: pass it as an argument"):
        livehist.jit(lambda: correction.evaluate("up", 1, 0.5, 0.5))()
