"""A set that is pickled with the analysis iterates in the client's order, and is otherwise an ordinary set."""

import os
import subprocess
import sys

import pytest

from tests.unit.execution_fixtures import create_project  # noqa: F401

SETS = [
    "set('abcdefghijklmnopqrstuvwxyz')",
    "frozenset('abcdefghijklmnopqrstuvwxyz')",
    "{316000, 317080, 319456, 320008, 321000}",
    "{(name, 1) for name in 'abcdefghijklmnopqrstuvwxyz'}",
]


@pytest.mark.parametrize("members", SETS)
@pytest.mark.parametrize("expression", ["NAMES", "CONFIG['names']", "OPTIONS.names", "Cuts.names", "names"])
def test_set_of_a_cell_has_the_order_of_the_client(project, members, expression):
    analysis = project.load_cell(f"""
        import argparse
        NAMES = {members}
        CONFIG, OPTIONS = {{"names": NAMES}}, argparse.Namespace(names=NAMES)
        class Cuts: names = NAMES
        def process(events, *, names={"NAMES" if expression == "names" else None}):
            return [repr((0 in NAMES, list({expression}), {expression}))]
    """)
    assert project.compute_outputs(analysis) == analysis(None) * 3


def test_set_that_the_client_has_changed_in_a_module_has_its_order(project):
    analysis = project.load_module(f"NAMES = {SETS[0]}\ndef process(events): return list(NAMES)")
    analysis.__globals__["NAMES"].add("added")
    assert project.compute_outputs(analysis) == analysis(None) * 3


@pytest.mark.parametrize("members", SETS)
@pytest.mark.parametrize(
    "expression",
    [
        "NAMES",
        "{frozenset(NAMES): 1}",
        "{NAMES if isinstance(NAMES, frozenset) else 0: 1}",
        "copy.deepcopy(NAMES) | NAMES",
        "{len(pickle.dumps(NAMES)) > 0}",
        "{int(pandas.Series([1]).isin(NAMES).sum())}",
    ],
)
def test_set_of_a_cell_can_be_used_and_returned(project, members, expression):
    analysis = project.load_cell(f"import copy, pandas, pickle\nNAMES = {members}\ndef process(_): return {expression}")
    expected, outputs = analysis(None), project.compute_outputs(analysis)
    assert type(outputs) is type(expected)
    assert set(outputs) == set(expected)


def test_set_of_a_cell_is_restored_after_a_chunk_modifies_it(project):
    analysis = project.load_cell(f"""
        NAMES = {SETS[0]}
        def process(events):
            names = list(NAMES)
            NAMES.discard("a"), NAMES.add("added")
            return ["".join(names), "".join(NAMES)]
    """)
    text = "".join(analysis.__globals__["NAMES"])
    assert project.compute_outputs(analysis) == [text, text.replace("a", "") + "added"] * 3


def test_set_of_a_cell_can_be_an_argument_of_a_numba_function(project):
    analysis = project.load_cell(f"""
        import numba
        RUNS = {SETS[2]}
        has_run = numba.njit(lambda runs: 316000 in runs)
        def process(events): return [has_run(RUNS)]
    """)
    assert project.compute_outputs(analysis) == [True] * 3


def test_order_of_a_set_does_not_change_the_digest_of_the_function(project):
    source = f"from livehist.shipping.bundle import build_bundle; NAMES = {SETS[0]}\n"
    source += "print(build_bundle(lambda _: list(NAMES))[0].function_digest)"
    environments = [os.environ | {"PYTHONHASHSEED": seed} for seed in "12"]
    assert len({subprocess.check_output([sys.executable, "-c", source], env=item) for item in environments}) == 1
