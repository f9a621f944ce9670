"""Random expressions on events that lack objects, in `livehist draw` and in aliases, against `TTree::Draw`."""

import json
import random
import subprocess
from pathlib import Path

import awkward as ak
import numpy as np
import pytest
import uproot

from livehist.client.expressions import select_values
from livehist.events.decoding.formulas import evaluate_formula

EVENT_COUNT = 60
EXPRESSION_COUNT = 150
OBJECT_OPERANDS = ["Muon_pt[0]", "Muon_pt[1]", "Jet_pt[0]", "Jet_pt[2]", "MET_pt", "2"]
LIST_OPERANDS = ["Muon_pt", "Muon_eta", "MET_pt", "nJet"]


def create_columns():
    generator = np.random.default_rng(0)

    def create_collection(*fields):
        counts = generator.integers(0, 4, EVENT_COUNT)
        return ak.zip({name: ak.unflatten(generator.integers(1, 9, counts.sum()) / 2, counts) for name in fields})

    met = generator.integers(1, 9, EVENT_COUNT) / 2
    return {"Muon": create_collection("pt", "eta"), "Jet": create_collection("pt"), "MET_pt": met}


@pytest.fixture
def file_path(tmp_path):
    columns = create_columns()
    with uproot.recreate(tmp_path / "a.root") as file:
        file.mktree("Events", {name: ak.Array(values).type.content for name, values in columns.items()}).extend(columns)
    return tmp_path / "a.root"


def draw_with_root(hadd_path, file_path, expressions):
    command = [hadd_path.with_name("python"), Path(__file__).parents[1] / "root_draw_probe.py", file_path]
    return json.loads(subprocess.check_output(command, input=json.dumps(expressions), text=True, timeout=300))


def create_number(generator, operands, depth=2):
    if not depth:
        return generator.choice(operands)
    left, right = (create_number(generator, operands, generator.randrange(depth)) for _ in range(2))
    return generator.choice(["({}+{})", "({}-{})", "({}*{})", "abs({}-{})", "(-{}+{})"]).format(left, right)


def create_comparison(generator, operands):
    left, right = create_number(generator, operands[:-1], generator.randrange(3)), generator.choice(operands)
    return f"({generator.choice(['', '', '!'])}({left}{generator.choice(['<', '>', '>=', '==', '!='])}{right}))"


def create_arithmetic(generator, operands):
    """Return an expression that combines no conditions."""
    number, condition = create_number(generator, operands), create_comparison(generator, operands)
    templates = ["{0}", "{1}", "{0}*{1}", "1-{1}", "1+{1}", "{0}+2*{1}", "{0}-{1}/4>1", "{1}*{1}"]
    return generator.choice(templates).format(number, condition)


def create_combination(generator, operands):
    """Return a template and its conditions."""
    templates = [
        *("{0}+{1}<2", "{0}+{1}+{2}==1", "{0}-{1}", "{0}+{1}-{2}", "{0}+2*{1}+4*{2}", "1+{0}/2-MET_pt*{1}"),
        *("2*({0}+{1})+{2}", "-{0}+{1}*{2}", "{0}||{1}", "!({0}&&{1})", "({0}|{1})+({1}&{2})"),
    ]
    return generator.choice(templates), [create_comparison(generator, operands) for _ in range(3)]


def test_draw_equals_root_with_a_default_for_combined_conditions(hadd_path, file_path):
    generator = random.Random(0)
    root_expressions = {}
    for _ in range(EXPRESSION_COUNT):
        template, conditions = create_combination(generator, OBJECT_OPERANDS)
        defaults = (f"Alt$({condition},0)" for condition in conditions)
        root_expressions[template.format(*conditions)] = template.format(*defaults)
        expression = create_arithmetic(generator, OBJECT_OPERANDS)
        root_expressions[expression] = expression
    events = uproot.open(file_path)["Events"].arrays()
    root_values = draw_with_root(hadd_path, file_path, list(root_expressions.values()))
    for expression, expected in zip(root_expressions, root_values, strict=True):
        assert select_values(events, expression, "1", "1")[0].tolist() == expected, expression


def test_both_evaluators_equal_root_for_empty_lists(hadd_path, file_path):
    generator = random.Random(0)
    expressions = []
    for _ in range(EXPRESSION_COUNT):
        template, conditions = create_combination(generator, LIST_OPERANDS)
        expressions.append(template.replace("({0}|{1})+({1}&{2})", "({0}||{1})+{2}").format(*conditions))
        expressions.append(create_arithmetic(generator, LIST_OPERANDS))
    events = uproot.open(file_path)["Events"].arrays()
    for expression, expected in zip(expressions, draw_with_root(hadd_path, file_path, expressions), strict=True):
        assert select_values(events, expression, "1", "1")[0].tolist() == expected, expression
        assert ak.ravel(evaluate_formula(expression, lambda name: events[name].layout)).tolist() == expected, expression


def test_alias_with_an_index_is_refused():
    with pytest.raises(SyntaxError, match="not supported"):
        evaluate_formula("(Muon_pt[0]>20)+(Muon_pt[1]>20)<2", lambda _: ak.to_layout([[1.0], []]))
