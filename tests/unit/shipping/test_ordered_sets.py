"""A set that is pickled with the analysis iterates in the client's order, and is otherwise an ordinary set."""

import os
import random
import subprocess
import sys

import pytest

from livehist.errors import LivehistError, QueryFailedError
from livehist.model.ordered_sets import build_ordered_set
from livehist.shipping.pickling import AnalysisPickler
from tests.unit.execution_fixtures import create_project  # noqa: F401

SETS = [
    "set('abcdefghijklmnopqrstuvwxyz')",
    "frozenset('abcdefghijklmnopqrstuvwxyz')",
    "{316000, 317080, 319456, 320008, 321000}",
    "{(name, 1) for name in 'abcdefghijklmnopqrstuvwxyz'}",
    "{(name, None) for name in 'abcdefghijklmnopqrstuvwxyz'}",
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


@pytest.mark.parametrize("members", [SETS[0], SETS[4]])
def test_set_of_a_cell_is_restored_after_a_chunk_modifies_it(project, members):
    analysis = project.load_cell(f"""
        NAMES = {members}
        def process(events):
            names = list(NAMES)
            NAMES.discard(names[0]), NAMES.add("0")
            return [repr((names, sorted(map(str, NAMES))))]
    """)
    assert project.compute_outputs(analysis) == analysis(None) * 3


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("member", ["Pair(name, 1)", "Flag[name]", "Frozen(name)", "(name, None)", "(name, Tag())"])
def test_set_of_objects_can_be_paired_with_a_list_from_it(project, load, member):
    analysis = getattr(project, load)(f"""
        import collections, dataclasses, enum
        LETTERS = "abcdefghijklmnop"
        Pair, Flag = collections.namedtuple("Pair", "name value"), enum.Enum("Flag", list(LETTERS))
        @dataclasses.dataclass(frozen=True)
        class Frozen: name: str
        class Tag: pass
        def get_name(member): return member[0] if isinstance(member, tuple) else member.name
        MEMBERS = frozenset({member} for name in LETTERS)
        NAMES = [get_name(member) for member in MEMBERS]
        def process(events): return ["".join(map(get_name, MEMBERS)), "".join(NAMES)]
    """)
    try:
        assert project.compute_outputs(analysis) == analysis(None) * 3
    except LivehistError as error:
        assert (load, member, "analysis.MEMBERS" in str(error)) == ("load_module", "(name, Tag())", True)


def test_members_of_a_set_in_a_module_stay_the_objects_that_other_variables_hold(project):
    analysis = project.load_module("""
        tight, loose = lambda: 1, lambda: 2
        CUTS, SCALES = {tight, loose}, {tight: 10, loose: 100}
        def process(events): return sum(SCALES.get(cut, 0) * cut() for cut in CUTS)
    """)
    assert project.compute_outputs(analysis) == 3 * 210


def test_nested_set_that_hashes_by_address_is_not_paired_with_a_list_in_another_order(project):
    analysis = project.load_module(f"""
        CONFIG = {{"members": {SETS[4]}}}
        ORDER = list(CONFIG["members"])
        def process(events): return [list(CONFIG["members"]) == ORDER]
    """)
    try:
        outcome = project.compute_outputs(analysis)
    except QueryFailedError as error:
        outcome = "set in analysis.CONFIG" in str(error)
    assert outcome in ([True] * 3, True)


@pytest.mark.parametrize("template", ["set({})", "frozenset({})", "[set({})]"])
def test_equal_set_that_the_client_built_otherwise_has_its_order(project, template):
    analysis = project.load_module(
        f"RUNS = {template.format([8, 16, 24, 32])}\ndef process(events): return [repr(RUNS)]"
    )
    imported = analysis(None)
    exec(f"RUNS = {template.format([32, 24, 16, 8])}", analysis.__globals__)
    assert project.compute_outputs(analysis) == analysis(None) * 3 != imported * 3


def test_sets_of_a_query_that_an_earlier_version_stored_are_refilled_as_then(project, monkeypatch):
    analysis = project.load_module(f"RUNS = {SETS[2]}\ndef process(events): return [repr(list(RUNS))]")
    monkeypatch.setattr("livehist.shipping.bundle.ANALYSIS_FORMAT_VERSION", 3)
    refilled = list(set(iter(analysis.__globals__["RUNS"])))
    assert project.compute_outputs(analysis) == [repr(refilled)] * 3 != analysis(None) * 3


@pytest.mark.parametrize(
    ("members", "expression"),
    [
        ("{frozenset([name, 'x']) for name in 'abcdefgh'}", "[min(item) for item in NAMES]"),
        (SETS[0], "eval('list(NAMES)')"),
    ],
)
def test_nested_or_evaluated_set_has_the_order_of_the_client(project, members, expression):
    analysis = project.load_cell(f"NAMES = {members}\ndef process(events): return {expression}")
    assert project.compute_outputs(analysis) == analysis(None) * 3


def test_member_of_a_set_may_refer_to_that_set(project):
    analysis = project.load_cell("""
        import enum
        class Flag(enum.Enum):
            A, B, C = range(3)
            def is_used(self): return self in USED
        USED = {Flag.A, Flag.B}
        def process(events): return [len(USED), *(item.is_used() for item in Flag)]
    """)
    assert project.compute_outputs(analysis) == [2, True, True, False] * 3


@pytest.mark.parametrize("set_type", ["set", "frozenset"])
@pytest.mark.parametrize("decorator", ["dataclasses.dataclass(frozen=True)", "dataclasses.dataclass(eq=False)"])
@pytest.mark.parametrize("first_name", ["Trigger", "TRIGGERS", "WEIGHTS"])
def test_set_whose_members_refer_to_it_has_the_order_and_members_of_the_client(
    project, set_type, decorator, first_name
):
    analysis = project.load_cell(f"""
        import dataclasses
        @{decorator}
        class Trigger:
            name: str
            def is_used(self): return self in TRIGGERS
        TRIGGERS = {set_type}(Trigger(name) for name in "abcdefghijklmnopqrstuvwxyz")
        WEIGHTS, Trigger.holder = list(TRIGGERS), (TRIGGERS,)
        def process(events, first={first_name}):
            names = "".join(item.name for item in TRIGGERS)
            return [names, all(map(Trigger.is_used, WEIGHTS)), Trigger.holder[0] is TRIGGERS]
    """)
    assert project.compute_outputs(analysis) == analysis(None) * 3


@pytest.mark.parametrize("base", ["set", "frozenset"])
@pytest.mark.parametrize("members", [*SETS[2:], "[Tag(name) for name in 'abcdefghijklmnopqrstuvwxyz']"])
def test_subclass_of_set_has_the_order_of_the_client(project, base, members):
    analysis = project.load_cell(f"""
        class Tag:
            def __init__(self, name): self.name = name
            def __repr__(self): return self.name
        class Names({base}): pass
        NAMES = Names({members})
        NAMES.label = "names"
        def process(events): return [repr(list(NAMES)), type(NAMES) is Names, NAMES.label, list(Names([1]))[0]]
    """)
    assert project.compute_outputs(analysis) == analysis(None) * 3


def test_no_order_of_insertion_is_searched_for_members_that_hash_by_address(monkeypatch):
    monkeypatch.delattr("livehist.model.ordered_sets._fill_set")
    members = [object() for _ in range(50)]
    assert list(build_ordered_set(set, members)) == members


def test_members_that_sets_share_are_pickled_once():
    class Table:
        reduction_count = 0

        def __reduce__(self):
            Table.reduction_count += 1
            return list, ()

    table = Table()
    AnalysisPickler().dump_bytes([{table, index} for index in range(100)])
    assert Table.reduction_count == 1


def test_small_set_of_strings_is_a_plain_set_and_its_differences_have_the_order_of_the_client(project):
    analysis = project.load_cell("""
        NAMES = set("abcdefgh")
        def process(events): return [type(NAMES) is set, "".join(NAMES - {"a"})]
    """)
    assert project.compute_outputs(analysis) == analysis(None) * 3


@pytest.mark.parametrize("member_count", [2, 3, 4, 6, 10, 12])
def test_plain_set_is_found_for_the_order_of_any_usual_one(member_count):
    generator = random.Random(member_count)
    for _ in range(50):
        members = [generator.getrandbits(60) for _ in range(member_count)]
        for original in (set(members), frozenset(members), set(frozenset(members)), {*members[::2]} | {*members[1::2]}):
            copy = build_ordered_set(type(original), list(original))
            assert (type(copy), list(copy)) == (type(original), list(original))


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
