"""Set literals in functions have the client's order. About one in ten has colliding members, so tests use hundreds."""

import importlib
import py_compile
import sys

import msgspec
import pytest

from livehist.model.codec import decode, encode
from livehist.shipping.bundle import build_bundle
from livehist.shipping.query_environment import QueryEnvironment
from livehist.shipping.set_literals import build_constant, read_module_layouts
from tests.unit.execution_fixtures import create_project  # noqa: F401

# Each gives a list, from the text of the members.
EXPRESSIONS = ["list({%s})", "[item for item in {%s}]", "list({%s} | {'other'})", "list(frozenset({%s}))"]


def create_source(prefix):
    """Return the source of `list_orders`, whose literals have 3 to 22 strings, tuples or numbers."""
    members = [
        [f"{prefix}{index}_{n}" for n in range(3 + index % 20)]
        if index % 4
        else [(f"{prefix}{index}", n) for n in range(6)]
        if index % 8
        else [-1, -2, *range(index, index + 320, 32)]
        for index in range(200)
    ]
    literals = [EXPRESSIONS[index // 8 % 4] % repr(items)[1:-1] for index, items in enumerate(members)]
    return f"def list_orders(): return repr([{', '.join(literals)}])\n"


def test_literals_of_a_cell_have_the_order_of_the_client(project):
    analysis = project.load_cell(create_source("cell") + "def process(events): return [list_orders()]")
    assert project.compute_outputs(analysis) == analysis(None) * 3


@pytest.mark.parametrize("has_bytecode", [False, True])
def test_literals_of_modules_have_the_order_of_the_client(project, has_bytecode):
    project.write_file("cuts.py", create_source("cut"))
    project.write_file("weights.py", f"class Weights:\n @staticmethod\n {create_source('weight')}")
    if has_bytecode:
        py_compile.compile("cuts.py")
        py_compile.compile("weights.py")
    analysis = project.load_module("""
        import cuts, weights
        def process(events): return [cuts.list_orders(), getattr(weights, "Weig" + "hts").list_orders()]
    """)
    assert project.compute_outputs(analysis) == analysis(None) * 3


def test_literals_keep_their_order_if_each_chunk_imports_the_modules(project):
    project.write_file("cuts.py", create_source("reloaded"))
    project.write_file("toys.py", "import random\nOFFSET = random.random()")
    analysis = project.load_module("""
        import cuts
        def process(events):
            import toys
            return [cuts.list_orders()]
    """)
    assert project.compute_outputs(analysis) == [importlib.import_module("cuts").list_orders()] * 3


@pytest.mark.parametrize(
    "is_imported",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=sys.version_info < (3, 14), reason="the client has no order")
        ),
    ],
)
def test_literals_of_a_module_that_only_a_function_imports_have_the_order_of_the_client(project, is_imported):
    project.write_file("cuts.py", create_source(f"lazy_{is_imported}"))
    py_compile.compile("cuts.py")
    analysis = project.load_cell("def process(events):\n import cuts\n return [cuts.list_orders()]")
    if is_imported:
        analysis(None)
    assert project.compute_outputs(analysis) == analysis(None) * 3


def test_analysis_of_format_version_5_runs_without_layouts(project, monkeypatch):
    def encode_version_5(value):
        fields, new_names = msgspec.structs.asdict(value), ("pickled_layouts", "module_layouts")
        return encode({name: item for name, item in fields.items() if name not in new_names})

    monkeypatch.setattr("livehist.shipping.bundle.ANALYSIS_FORMAT_VERSION", 5)
    monkeypatch.setattr("livehist.shipping.bundle.encode", encode_version_5)
    analysis = project.load_cell("def process(events): return sorted({'ee', 'emu', 'mumu'})")
    assert project.compute_outputs(analysis) == ["ee", "emu", "mumu"] * 3


def test_literal_that_only_tests_for_members_has_no_layout(project):
    project.write_file("cuts.py", "def is_selected(name): return name in {'ee', 'emu', 'mumu'}")
    importlib.import_module("cuts")
    analysis = project.load_cell("import cuts\ndef process(name): return cuts.is_selected(name not in {'a', 'b', 'c'})")
    code, artifacts = build_bundle(analysis)
    environment = decode(artifacts[code.environment_digest], QueryEnvironment)
    assert (environment.pickled_layouts, environment.module_layouts) == ({}, {})


@pytest.mark.parametrize("hash_offset", [0, 1])
def test_layout_applies_only_with_equal_hashes_and_keeps_all_members(hash_offset):
    def list_runs():
        return [run for run in {0, 32, 64, 96, 128}]  # noqa: C416

    [layout] = read_module_layouts([list_runs], [__name__])[__name__]
    members = list_runs()[::-1]
    constant = build_constant(members, [entry and (entry[0], entry[1] + hash_offset) for entry in layout])
    assert list(frozenset(members)) != list_runs()
    assert list(constant) == (list(frozenset(members)) if hash_offset else list_runs())
    assert all(member in constant for member in members)
    assert hash(constant) == hash(frozenset(members))
