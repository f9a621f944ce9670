"""`livehist.cached` in `run_local`, whose process keeps the entries as a worker does."""

import linecache
import runpy
import subprocess
import sys
import uuid

import awkward as ak
import pytest
import uproot

import livehist
from livehist.testing.generator import write_file

HEADER = """
import functools, os, threading
import awkward as ak, numba, numpy as np
import livehist
from coffea.nanoevents import NanoAODSchema
from livehist.coffea.adapter import ProcessorAnalysis
"""


@pytest.fixture(scope="module")
def events_path(tmp_path_factory):
    write_file(path := tmp_path_factory.mktemp("events") / "0.root", seed=1, file_index=0, event_count=200)
    return path


@pytest.fixture
def run_script(events_path, tmp_path, monkeypatch):
    """Return the outputs, and "hit", "miss" or "none" for what happened to the step."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    namespace = uuid.uuid4().hex

    def run_script(source, environment=None, path=events_path, **options):
        (tmp_path / "script.py").write_text(HEADER + source)
        sys.modules.pop("step_helpers", None)
        linecache.clearcache()  # It has an earlier script.py.
        process = runpy.run_path("script.py")["process"]
        view = livehist.run_local(process, path, environment={"TEST": namespace, **(environment or {})}, **options)
        usage = view.info.usage
        return view.outputs, "miss" if usage.step_miss_count else "hit" if usage.step_hit_count else "none"

    return run_script


BASE = """
FACTOR = 1
TABLE = np.arange(3.0)

class Scale:
    def apply(self, x):
        return x * 1

@numba.njit
def shift(x):
    return x + 0

@functools.cache
def load_config():
    return {"offset": 0}

@livehist.cached
def step(events, power=1):
    return Scale().apply(events.MET_pt) ** power * FACTOR + TABLE[0] + shift(0) + load_config()["offset"]

def process(events):
    values = step(events[events.nJet > 1])
    return float(ak.sum(values[values > 10]))
"""
EDITS = {
    "constant": ("FACTOR = 1", "FACTOR = 2"),
    "array": ("np.arange(3.0)", "np.arange(1.0, 4.0)"),
    "method": ("x * 1", "x * 3"),
    "numba function": ("x + 0", "x + 5"),
    "cached function": ('"offset": 0', '"offset": 7'),
    "modified cached value": ("    values = step(", "    load_config()['offset'] = 9\n    values = step("),
    "default": ("power=1", "power=2"),
    "body": ("events.MET_pt", "events.MET_phi * 50"),
    "argument": ("> 1])", "> 1], 2)"),
    "selection of equal length": (
        "    values = step(",
        "    events = events[::-1]\n    events['nJet'] = events.nJet[::-1]\n    values = step(",
    ),
    "assigned field": ("    values = step(", "    events['MET_pt'] = events.MET_pt * 2\n    values = step("),
    "column modified in place": ("    values = step(", "    np.asarray(events.MET_pt)[:] = 50\n    values = step("),
    "global set by the caller": ("    values = step(", "    TABLE[0] = 4\n    values = step("),
}


def test_later_cut_is_a_hit_and_each_edit_of_the_step_is_a_miss(run_script):
    base, outcome = run_script(BASE)
    assert outcome == "miss"
    edited = "\n\n" + BASE.replace("values > 10", "values > 30")
    assert run_script(edited) == (run_script(edited.replace("@livehist.cached", ""))[0], "hit")
    for name, edit in EDITS.items():
        assert edit[0] in BASE
        assert run_script(BASE)[0] == base
        expected, _ = run_script(BASE.replace(*edit).replace("@livehist.cached", ""))
        assert (run_script(BASE.replace(*edit)), expected != base) == ((expected, "miss"), True), name


@pytest.mark.parametrize(
    ("registration", "call"), [("overload(scale)", "scale(x)"), ("overload_method(types.Float, 'scale')", "x.scale()")]
)
def test_edit_of_a_numba_overload_is_a_miss(run_script, tmp_path, registration, call):
    helpers = f"""
from numba import njit, types
from numba.extending import overload, overload_method
def scale(x): raise NotImplementedError
@{registration}
def implement_scale(x): return lambda x: x * FACTOR
@njit
def compute_scale(x): return {call}
"""
    source = """
from step_helpers import compute_scale
@livehist.cached
def step(): return compute_scale(1.0)
def process(events): return step()
"""
    for factor, outcome in [(2, "miss"), (2, "hit"), (3, "miss")]:
        (tmp_path / "step_helpers.py").write_text(helpers.replace("FACTOR", str(factor)))
        assert run_script(source) == (factor, outcome)


@pytest.mark.parametrize("decorator", ["", "@functools.cache"])
def test_edit_of_the_class_of_an_unpickled_model_is_a_miss(run_script, tmp_path, decorator):
    source = f"""
import pickle, step_helpers
with open("model.pkl", "wb") as file: pickle.dump(step_helpers.Model(), file)
os.utime("model.pkl", (1000, 1000))
{decorator}
def load_model():
    with open("model.pkl", "rb") as file: return pickle.load(file)
@livehist.cached
def step(): return load_model().predict()
def process(events): return step() + step_helpers.OFFSET
"""
    for score, offset, outcome in [(2, 0, "miss"), (2, 10, "hit"), (3, 10, "miss")]:
        helpers = f"SCORE, OFFSET = {score}, {offset}\nclass Model:\n    def predict(self): return SCORE"
        (tmp_path / "step_helpers.py").write_text(helpers)
        assert run_script(source, files=["model.pkl"]) == (score + offset, outcome)


@pytest.mark.parametrize(
    ("patch", "expression"),
    [
        ("nanoaod.JetArray.factor = property(lambda jets: FACTOR)", "jets.factor"),
        (
            "nanoaod.Jet.delta_r = functools.wraps(nanoaod.Jet.delta_r)(lambda jets, others: FACTOR)",
            "jets.delta_r(jets)",
        ),
        pytest.param(
            "hist.Hist.get_factor = lambda histogram: FACTOR",
            "hist.Hist.new.Reg(1, 0, 1).Double().get_factor()",
            marks=pytest.mark.xfail(strict=True, reason="only the classes of arrays are searched for patches"),
        ),
    ],
)
def test_edit_of_a_method_that_a_module_assigns_to_a_library_is_a_miss(events_path, tmp_path, patch, expression):
    """A subprocess, since the patch would otherwise remain for other tests."""
    source = f"""
import hist, pathlib, sys
sys.dont_write_bytecode, NanoAODSchema.warn_missing_crossrefs = True, False
@livehist.cached
def step(jets): return {expression}
def process(events):
    import step_helpers
    return {{"factor": step(events.Jet)}}
imports = "import functools, hist\\nfrom coffea.nanoevents.methods import nanoaod\\n"
for factor in (2, 2, 30):
    pathlib.Path("step_helpers.py").write_text(f"{{imports}}FACTOR = {{factor}}\\n" + {patch!r})
    view = livehist.run_local(ProcessorAnalysis(process, NanoAODSchema), {str(events_path)!r})
    print(view.outputs["factor"], view.info.usage.step_hit_count)
"""
    (tmp_path / "script.py").write_text(HEADER + source)
    output = subprocess.check_output([sys.executable, "script.py"], cwd=tmp_path, text=True, timeout=300)
    assert output.splitlines() == ["2 0", "2 1", "30 0"]


def test_environment_variable_that_the_analysis_sets_is_in_the_key(run_script):
    source = """
@livehist.cached
def step(): return int(os.getenv("STEP_YEAR"))
def process(events):
    os.environ["STEP_YEAR"] = "{year}"
    return step()
"""
    for year, outcome in [(2017, "miss"), (2017, "hit"), (2018, "miss")]:
        assert run_script(source.format(year=year)) == (year, outcome)


def test_modules_files_and_variables_are_in_the_key(run_script, tmp_path):
    source = """
@livehist.cached
def step():
    import step_helpers
    with open(step_helpers.PATH) as file:
        return step_helpers.VALUE + int(file.read()) + int(os.environ["SHIFT"])

def process(events):
    return step() * {}
"""
    helpers = "import os\nPATH = os.path.join(os.path.dirname(__file__), 'number.txt')\nVALUE = {}"

    def run_version(value, number, shift, factor=1):
        (tmp_path / "step_helpers.py").write_text(helpers.format(value))
        (tmp_path / "number.txt").write_text(str(number))
        return run_script(source.format(factor), {"SHIFT": str(shift)}, files="number.txt")

    assert [run_version(1, 10, 100), run_version(1, 10, 100, -1)] == [(111, "miss"), (-111, "hit")]
    results = [run_version(22, 10, 100), run_version(1, 200, 100), run_version(1, 10, 300)]
    assert results == [(132, "miss"), (301, "miss"), (311, "miss")]


def test_hit_changes_no_random_number(run_script):
    source = """
generator = np.random.default_rng(1)

@livehist.cached
def draw():
    return [np.random.random(), generator.random(), np.random.default_rng().random()]

def process(events):
    return [np.random.random(), *draw(), *draw(), np.random.random(), generator.random()]
"""
    (first, _), (second, outcome) = run_script(source), run_script(source)
    assert (first, len(set(first)), outcome) == (second, 9, "hit")
    without_step, _ = run_script(source.replace("*draw(), *draw(), ", ""))
    assert without_step == [first[0], *first[-2:]]
    assert run_script(source.replace("default_rng(1)", "default_rng(2)"))[0][2] != first[2]


@pytest.mark.parametrize(
    ("body", "reason"),
    [
        ("events['x'] = events.nJet", "modifies an argument"),
        ("calls.append(1); events['x'] = events.nJet", "modifies an argument"),
        ("events['x'] = events.nJet + lock_type().locked() + LOCK.locked()", "cannot be hashed"),
    ],
)
def test_step_with_effects_or_opaque_inputs_runs_every_time(run_script, tmp_path, capsys, body, reason):
    (tmp_path / "step_helpers.py").write_text(
        f"import threading, livehist\ncalls, LOCK, lock_type = [], threading.Lock(), threading.Lock\n"
        f"@livehist.cached\ndef step(events):\n    {body}\n"
    )
    source = "from step_helpers import step\ndef process(events):\n    step(events)\n    return len(events.x)"
    assert run_script(source) == run_script(source) == (200, "none")
    assert reason in capsys.readouterr().out


def test_nanoevents_keep_their_methods_and_references(run_script, tmp_path):
    pt, index = ak.Array([[25.0, 40.0], [], [60.0]]), ak.Array([[1, -1], [], [0]])
    muons = {"pt": pt, "eta": pt / 50 - 0.6, "phi": pt / 100, "mass": pt / 10, "charge": index}
    columns = {"Muon": ak.zip(muons), "Jet": ak.zip(muons | {"muonIdx1": index, "muonIdx2": index})}
    columns |= dict.fromkeys(["run", "luminosityBlock", "event"], ak.Array([1, 2, 3]))
    with uproot.recreate(path := tmp_path / "nano.root") as file:
        file.mktree("Events", {name: array.type.content for name, array in columns.items()}).extend(columns)
    source = """
@livehist.cached
def calibrate(jets):
    return ak.with_field(jets, jets.pt * 1.5 + ak.fill_none(jets.matched_muons[:, :, 0].pt, 0), "pt")

def count(events):
    jets = calibrate(events.Jet[events.Jet.eta < 1])
    jets = jets[jets.pt > 30]
    return float(ak.sum(jets.px) + ak.sum(jets.matched_muons.pt))

process = ProcessorAnalysis(count, NanoAODSchema)
"""
    edits = [("", ""), ("pt > 30", "pt > 50"), ("eta < 1", "eta < 0")]
    edits.append(("    jets = cal", "    events['Muon', 'pt'] = events.Muon.pt * 2\n    jets = cal"))
    for edit, outcome in zip(edits, ["miss", "hit", "miss", "miss"], strict=True):
        expected, _ = run_script(source.replace(*edit).replace("@livehist.cached", ""), path=path)
        assert run_script(source.replace(*edit), path=path) == (expected, outcome)


def test_compiled_step_receives_the_events(run_script):
    source = """
@livehist.cached
@livehist.jit
def sum_jets(events):
    total = 0.0
    for event in events:
        for jet in event.Jet:
            total += jet.pt
    return total

def process(events):
    return sum_jets(events)
"""
    expected, _ = run_script(source.replace("@livehist.cached", ""))
    assert [run_script(source), run_script(source)] == [(expected, "miss"), (expected, "hit")]


@pytest.mark.parametrize(
    ("header", "expression"),
    [
        ("", "int(open('step_helpers.py').read()[4:])"),
        ("import runpy, step_helpers", "runpy.run_path('step_helpers.py')['K']"),
        ("import step_helpers; from importlib import import_module as load", "load('step_helpers').K"),
        ("import step_helpers; load = __import__", "load('step_helpers').K"),
    ],
)
def test_python_file_that_a_step_loads_by_path_or_name_is_in_the_key(run_script, tmp_path, header, expression):
    source = f"""
{header}
@livehist.cached
def load_factor():
    return {expression}

def process(events):
    {"step_helpers.K" if header else ""}
    return load_factor()
"""
    for factor, outcome in ((2, "miss"), (2, "hit"), (3, "miss")):
        (tmp_path / "step_helpers.py").write_text(f"K = {factor}")
        assert run_script(source, files=["step_helpers.py"]) == (factor, outcome)


def test_function_is_just_called_outside_a_query():
    calls = []
    step = livehist.cached(lambda value, factor: calls.append(value) or value * factor)
    assert [step(2, factor=3), step(2, factor=3), calls] == [6, 6, [2, 2]]
    with pytest.raises(TypeError, match="takes a Python function"):
        livehist.cached(len)


@pytest.mark.parametrize(
    "expression",
    ["np.loadtxt(os.path.join(DIRECTORY, 'factor.txt'))", "load_factor()", "os.stat(PATH).st_size"],
)
def test_unshipped_file_is_checked_at_each_hit(run_script, tmp_path, expression):
    source = f"""
DIRECTORY = os.getcwd()
PATH = os.path.abspath("factor.txt")

@functools.cache
def load_factor():
    return int(open(DIRECTORY + "/factor.txt").read())

@livehist.cached
def step():
    return int({expression})

def process(events):
    {"load_factor()" * ("load_factor" in expression)}
    return step()
"""
    (tmp_path / "factor.txt").write_text("1")
    assert [run_script(source) for _ in range(2)] == [(1, "miss"), (1, "hit")]
    (tmp_path / "factor.txt").write_text("02")
    assert run_script(source) == (2, "miss")


@pytest.mark.parametrize("expression", ["open(__file__).read()", "inspect.getsource(read_comment)"])
def test_step_that_reads_source_text_notices_a_comment(run_script, tmp_path, expression):
    source = "from step_helpers import read_comment\nstep = livehist.cached(read_comment)\nprocess = lambda _: step()"
    for number, outcome in [(1, "miss"), (1, "hit"), (22, "miss")]:
        helper = f"import inspect\ndef read_comment():\n    return int({expression}.split()[-1])  # {number}\n"
        (tmp_path / "step_helpers.py").write_text(helper)
        assert run_script(source) == (number, outcome)


def test_global_in_a_class_body_is_shipped_and_in_the_key(run_script):
    source = (
        "K = {}\n@livehist.cached\ndef step():\n    class A:\n        K = K\n    return A.K\nprocess = lambda _: step()"
    )
    assert [run_script(source.format(number)) for number in (1, 2)] == [(1, "miss"), (2, "miss")]


def test_assignment_to_a_library_is_in_the_key(events_path, tmp_path):
    (tmp_path / "script.py").write_text(f"""
import livehist, statistics
step = livehist.cached(lambda: statistics.fmean([0]))
for number in (1, 1, 2):
    statistics.fmean = lambda _, number=number: number
    view = livehist.run_local(lambda _: step(), {str(events_path)!r})
    print(view.outputs, view.info.usage.step_miss_count)
""")
    output = subprocess.check_output([sys.executable, "script.py"], cwd=tmp_path, text=True, timeout=200)
    assert output.splitlines() == ["1 1", "1 0", "2 1"]
