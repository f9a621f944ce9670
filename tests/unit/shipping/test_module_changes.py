"""An analysis sees its modules as the client has them, or the submission fails and names the variable."""

import importlib
import os
import subprocess
import sys
import threading
import time
from textwrap import dedent

import awkward as ak
import pytest

from livehist.cli import analysis as cli_analysis
from livehist.errors import InvalidRequestError, QueryFailedError
from livehist.shipping.bundle import build_bundle
from livehist.shipping.value_digests import compute_digest
from tests.unit.execution_fixtures import create_project  # noqa: F401

PRELUDE = "import collections, dataclasses, functools, hist, numba, numpy, pathlib, threading, types\n"

# The source of config.py, the client's change, and an expression that it changes from 1 to 5.
CHANGES = {
    "computed number": ("X = int('1')", "config.X = 5", "config.X"),
    "array element": ("X = numpy.ones(3)", "config.X[1] = 5", "config.X[1]"),
    "constant replaced by an array": ("X = [1]", "config.X = numpy.array([5])", "config.X[0]"),
    "placeholder": ("X = None", "config.X = numpy.array([5])", "1 if config.X is None else config.X[0]"),
    "new global": ("", "config.X = 5", "config.X if hasattr(config, 'X') else 1"),
    "computed name": ("X_1 = abs(1)", "config.X_1 = 5", "getattr(config, f'X_{1}')"),
    "instance": ("@dataclasses.dataclass\nclass C:\n x: int = 1\nX = C()", "config.X.x = 5", "config.X.x"),
    "attribute of a subclass": ("class C(dict):\n x = 1", "config.C.x = 5", "config.C().x"),
    "method": ("class C:\n def __call__(self): return 1", "config.C.__call__ = lambda self: 5", "config.C()()"),
    "function": ("def get(): return 1", "config.get = lambda: 5", "config.get()"),
    "function with a changed global": (
        "Y = abs(1)\nget = lambda: 1",
        "config.Y = 5; config.get = lambda: config.Y",
        "config.get()",
    ),
    "default argument": ("X = dict(a=1)\ndef get(x=X): return x['a']", "config.X['a'] = 5", "config.get()"),
    "closure": ("def build(x): return lambda: x\nget = build(1)", "config.get = config.build(5)", "config.get()"),
    "computing setter": ("X = 1\ndef set_x(x):\n global X\n X = x + 1", "config.set_x(4)", "config.X"),
    "registry": ("X = []\ndef add(x): X.append(x)\nadd(1)", "config.add(4)", "sum(config.X)"),
    "axis": ("X = hist.axis.Regular(1, 0, 1)", "config.X = hist.axis.Regular(5, 0, 1)", "config.X.size"),
    "path": ("X = pathlib.Path(__file__).parent / '1'", "config.X = config.X.with_name('5')", "int(config.X.name)"),
    "global of a numba function": ("X = abs(1)\n@numba.njit\ndef get(): return X", "config.X = 5", "config.get()"),
}


def load_analysis(project, config_source, expression):
    project.write_file("config.py", PRELUDE + dedent(config_source))
    return project.load_module(f"import config\ndef process(events): return {expression}")


@pytest.mark.parametrize("case", CHANGES)
def test_change_reaches_the_executor(project, case):
    source, change, expression = CHANGES[case]
    analysis = load_analysis(project, source, expression)
    exec(f"{PRELUDE}import config\n{change}", {"__name__": "__main__"})
    assert project.compute_outputs(analysis) == 3 * 5


def test_setting_applies_before_dependent_modules_are_imported(project):
    project.write_file("config.py", "YEAR = None")
    importlib.import_module("config").YEAR = 2018
    analysis = project.load_module("import config\nSCALE = {2018: 5}[config.YEAR]\ndef process(events): return SCALE")
    assert project.compute_outputs(analysis) == 15


def test_unchanged_and_unused_values_are_not_shipped(project, monkeypatch):
    source = """
        import enum, livehist, logging, re
        from os import environ
        class Year(enum.Enum):
            FIRST = 1
        @livehist.jit
        def count(events): return len(events)
        @functools.cache
        def load(): return threading.Lock()
        VALUES = [pathlib.Path(__file__).resolve(), threading.Lock(), {"a", "b"}, re.compile("a"), Year.FIRST]
        VALUES += [VALUES, logging.getLogger("a"), hist.Hist.new.Reg(2, 0, 1).Weight(), numpy.random.default_rng(1)]
        TOKEN = connection = None
        def connect(token):
            global TOKEN, connection
            TOKEN, connection = token, threading.Lock()
    """
    analysis = load_analysis(project, source, "config.count(events), config.load(), config.VALUES, config.environ")
    expected = build_bundle(analysis)
    assert b"module_changes" not in expected[1][expected[0].function_digest]
    analysis(ak.Array([{"x": 1}]))
    sys.modules["config"].load.cache_clear()
    sys.modules["config"].connect("private")
    monkeypatch.setenv("PASSWORD", "private")
    assert build_bundle(analysis)[0].function_digest == expected[0].function_digest


def test_change_that_cannot_be_pickled_is_refused(project):
    analysis = load_analysis(project, "X = dict(lock=threading.Lock(), cut=1)", "config.X['cut']")
    sys.modules["config"].X = {"lock": threading.Lock(), "cut": 5}
    with pytest.raises(InvalidRequestError, match=r"config\.X differs.*cannot pickle"):
        build_bundle(analysis)


def test_histogram_that_the_client_has_filled_is_never_counted(project):
    analysis = load_analysis(project, "TOTAL = hist.Hist.new.Reg(1, 0, 30).Double()", "config.TOTAL.fill(events.x)")
    analysis(ak.Array([{"x": 1}]))
    with pytest.raises(QueryFailedError, match="had entries"):
        project.compute_outputs(analysis)
    importlib.reload(sys.modules["config"])
    assert project.compute_outputs(analysis).sum() == 30


# The source of config.py before and after an edit, and an expression that the edit changes from 1 to 20.
EDITS = {
    "constant": ("X = 1", "X = 20", "config.X"),
    "computed value": ("X = abs(1)", "X = abs(20)", "config.X"),
    "function": ("def get(): return 1", "def get(): return 20", "config.get()"),
    "default argument": ("def get(x=1): return x", "def get(x=20): return x", "config.get()"),
    "parameter order": ("def get(a, b): return a", "def get(b, a): return  b", "config.get(a=1, b=20)"),
    "new global": ("", "X = 20", "config.X if hasattr(config, 'X') else 1"),
    "new method": ("class C(list): pass", "class C(list):\n def __len__(self): return 20", "len(config.C([0]))"),
    "removed method": (
        "class C(list):\n def __len__(self): return 1",
        "class C(list): pass",
        "len(config.C([0] * 20))",
    ),
    "base class": ("class B: x = 1\nclass C(B): pass", "class B: x = 20\nclass C(B): pass", "config.C.x"),
    "helper in a registry": ("def f(): return 1\nX = [f]", "def f(): return 20\nX = [f]", "config.X[0]()"),
}


@pytest.mark.parametrize("case", EDITS)
def test_edit_is_refused_until_the_module_is_reloaded(project, case):
    old_source, new_source, expression = EDITS[case]
    analysis = load_analysis(project, old_source, expression)
    assert project.compute_outputs(analysis) == 3
    project.write_file("config.py", PRELUDE + new_source)
    with pytest.raises(InvalidRequestError, match=r"config\.\S+ differs.*importlib\.reload"):
        build_bundle(analysis)
    importlib.reload(sys.modules["config"])
    assert project.compute_outputs(analysis) == 60


def test_edit_that_changes_nothing_in_use_needs_no_reload(project):
    analysis = load_analysis(project, "X = 1\ndef unused(): return 1", "config.X")
    project.write_file("config.py", f"{PRELUDE}# A comment.\nX = 1\ndef unused(): return 2\nY = 3")
    assert project.compute_outputs(analysis) == 3


def test_class_that_another_module_imported_before_a_reload_is_refused(project):
    project.write_file("config.py", "class Cuts: pt = 1")
    analysis = project.load_module("from config import Cuts\ndef process(events): return Cuts.pt")
    assert project.compute_outputs(analysis) == 3
    project.write_file("config.py", "class Cuts: pt = 20")
    importlib.reload(sys.modules["config"])
    with pytest.raises(InvalidRequestError, match=r"analysis\.Cuts differs.*then on analysis"):
        build_bundle(analysis)
    assert project.compute_outputs(importlib.reload(sys.modules["analysis"]).process) == 60


def test_function_that_an_edit_removed_is_ignored_after_a_reload(project):
    analysis = load_analysis(project, "X = 1\ndef old(): pass", "getattr(config, 'X')")
    project.write_file("config.py", f"{PRELUDE}X = 20")
    importlib.reload(sys.modules["config"])
    assert project.compute_outputs(analysis) == 60


def test_value_from_a_data_file_is_the_one_that_the_client_loaded(project):
    project.write_file("scale.txt", "1")
    analysis = load_analysis(project, "SCALE = int(pathlib.Path('scale.txt').read_text())", "config.SCALE")
    project.write_file("scale.txt", "2")
    assert project.compute_outputs(analysis, files=["scale.txt"]) == 3 * analysis(None) == 3


def test_module_may_register_with_a_library_that_refuses_duplicates(project, monkeypatch):
    source = "NAMES = []\ndef register(name):\n assert name not in NAMES\n NAMES.append(name)"
    project.write_file("site-packages/strict_registry.py", source)
    monkeypatch.syspath_prepend(project.directory / "site-packages")
    analysis = load_analysis(project, "import strict_registry\nstrict_registry.register('a')", "config.PRELUDE")
    assert [path for path, _ in build_bundle(analysis)[0].files] == ["analysis.py", "config.py"]


def test_reference_import_leaves_the_working_directory_unchanged(project):
    analysis = load_analysis(project, "pathlib.Path('results.txt').write_text('')", "1")
    project.write_file("results.txt", "saved")
    build_bundle(analysis)
    assert (project.directory / "results.txt").read_text() == "saved"


def test_data_file_that_an_import_needs_is_named(project):
    project.write_file("scale.txt", "1")
    analysis = load_analysis(project, "SCALE = pathlib.Path('scale.txt').read_text()", "config.SCALE")
    with pytest.raises(InvalidRequestError, match=r'(?s)files=.*File "config.py".*scale\.txt'):
        build_bundle(analysis)


def test_submission_during_the_import_of_its_own_module_is_refused(project):
    with pytest.raises(InvalidRequestError, match="__main__"):
        project.load_module(
            "import livehist\ndef process(events): return 1\nlivehist.run_local(process, 'events.root')"
        )


def test_file_given_to_the_run_command_reads_the_shipped_copy_of_its_data(project, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    project.write_file("analysis.py", "def process(events): return {__file__}")
    (path,) = project.compute_outputs(cli_analysis.load_analysis("analysis.py"))
    assert not path.startswith(str(project.directory))


def test_value_from_the_environment_is_shipped_only_if_the_analysis_needs_it(project, monkeypatch):
    project.compute_outputs(len)  # The executors' environment is fixed from here on.
    monkeypatch.setenv("ANALYSIS_SCALE", "5")
    monkeypatch.setenv("PASSWORD", "private")
    source = "import os\nX = int(os.getenv('ANALYSIS_SCALE', 1))\nKEY = os.getenv('PASSWORD')\nHEADERS = dict(key=KEY)"
    analysis = load_analysis(project, source, "getattr(events, 'scale', config.X)")
    assert project.compute_outputs(analysis) == 15
    assert b"private" not in b"".join(build_bundle(analysis)[1].values())


@pytest.mark.parametrize(
    "source", ["TOKEN = None", "TOKEN = None\nHEADERS = {'key': TOKEN}", "TOKEN = None\ndef submit(): return TOKEN"]
)
def test_variable_that_the_analysis_does_not_read_is_not_shipped(project, source):
    analysis = load_analysis(project, f"BRANCH = 'x'\n{source}", "len(getattr(events, config.BRANCH))")
    sys.modules["config"].TOKEN = "private"
    assert b"private" not in b"".join(build_bundle(analysis)[1].values())
    assert project.compute_outputs(analysis) == 30


@pytest.mark.parametrize(
    "expression",
    [
        "getattr(config, name, None) is None",
        "hasattr(config, name)",
        "vars(config).get(name, 1) > 0",
        "len(repr(globals().get(name)))",
    ],
)
@pytest.mark.parametrize("source", ["CUT = None", ""])
def test_read_of_a_withheld_variable_fails_even_if_it_is_caught(project, source, expression):
    source += f"""
def read():
    import config
    name = "cut".upper()
    try: return int({expression})
    except BaseException: return 0
"""
    analysis = load_analysis(project, source, "config.read()")
    sys.modules["config"].CUT = 5
    with pytest.raises(QueryFailedError, match=r"reads config\.CUT"):
        project.compute_outputs(analysis)


def test_variable_of_a_function_that_is_found_by_a_quoted_name_is_shipped(project):
    analysis = load_analysis(
        project, "CUT, STEPS = 1, ['tight']\ndef tight(): return CUT", "getattr(config, config.STEPS[0])()"
    )
    sys.modules["config"].CUT = 5
    assert project.compute_outputs(analysis) == 15


def test_change_reaches_a_module_that_only_the_worker_imports(project):
    project.write_file("config.py", "CUTS, SCALE = [1], 1")
    project.write_file("late.py", "import config\nCUT = config.CUTS[0]\ndef get(): return CUT * config.SCALE")
    analysis = project.load_module("import config\ndef process(events):\n import late\n return late.get()")
    sys.modules["config"].CUTS, sys.modules["config"].SCALE = [5], 2
    assert project.compute_outputs(analysis) == 30


def test_large_module_with_a_constant_slice_is_shipped_with_bytecode(project):
    analysis = project.load_module("# A comment.\n" * 1000 + "def process(events): return len(events.x[:2])")
    assert any(name.endswith(".pyc") for name, _ in build_bundle(analysis)[0].files)
    assert project.compute_outputs(analysis) == 6


def test_function_with_a_literal_path_in_the_project_is_not_a_change(project):
    path = str(project.directory / "weights.json")
    analysis = project.load_module(f"def process(events): return {{{path!r}: 1}}")
    assert project.compute_outputs(analysis) == {path: 3}


# The source of config.py, whose `get(1)` returns 5 and fills a cache.
CACHING_HELPERS = {
    "singledispatch": "@functools.singledispatch\ndef get(x): return 1\n@get.register\ndef _(x: int): return 5",
    "singledispatch on an abstract class": (
        "@functools.singledispatch\ndef get(x): return 1\nget.register(collections.abc.Hashable, lambda x: 5)"
    ),
    "singledispatchmethod": "class C:\n @functools.singledispatchmethod\n def f(self, x): return 5\nget = C().f",
    "lru_cache": "@functools.lru_cache(4)\ndef load(x): return [5]\ndef get(x): return load(x)[0]",
    "cache": "class C:\n @functools.cache\n def f(self, x): return 5\nget = C().f",
    "cached_property": (
        "class C:\n @functools.cached_property\n def table(self): return [threading.Lock(), 5]\n"
        "X = C()\ndef get(x): return X.table[x]"
    ),
    "njit": "@numba.njit\ndef get(x): return 5 * x",
    "vectorize": "@numba.vectorize\ndef get(x): return 5 * x",
    "logger": "import logging\nLOG = logging.getLogger(__name__)\ndef get(x): return LOG.info('%d', x) or 5",
    "regex": "import re\nDIGIT = re.compile('[0-9]')\ndef get(x): return int(DIGIT.findall('a4b5')[x])",
}


@pytest.mark.parametrize("case", CACHING_HELPERS)
def test_helper_that_the_client_has_called_is_not_a_change(project, case):
    analysis = load_analysis(project, CACHING_HELPERS[case], "config.get(1)")
    assert analysis(None) == 5
    code, artifacts = build_bundle(analysis)
    assert b"module_changes" not in artifacts[code.function_digest]
    assert project.compute_outputs(analysis) == 15


@pytest.mark.parametrize(
    "expression",
    ["time.time()", "datetime.datetime.now()", "numpy.random.default_rng().random(3)", "os.getenv('ANALYSIS_START')"],
)
def test_analysis_may_modify_a_global_that_differs_in_each_import(project, monkeypatch, expression):
    monkeypatch.setenv("ANALYSIS_START", "1")
    analysis = project.load_module(f"""
        import datetime, numpy, os, time
        STATE = dict(start={expression}, count=0)
        def process(events):
            STATE["start"] = STATE["end"] = time.time()
            STATE["count"] += len(events)
            return STATE["count"]
    """)
    assert project.compute_outputs(analysis) == 30


@pytest.mark.parametrize(
    ("initial_value", "statement"),
    [
        ("[time.time(), 0]", "X[1] += len(events); return X[1]"),
        ("numpy.array([time.time(), 0])", "X[1] += len(events); return X[1]"),
        ("[time.time()]", "X.extend(events.x.tolist()); return len(X) - 1"),
        ("dict(start=time.time(), x=hist.Hist.new.Reg(1, 0, 30).Double())", "return X['x'].fill(events.x).sum()"),
    ],
)
def test_accumulator_beside_a_timestamp_is_counted_once(project, initial_value, statement):
    source = f"import time\nX = {initial_value}\ndef count(events): {statement}"
    analysis = load_analysis(project, source, "config.count(events)")
    assert project.compute_outputs(analysis) == 30
    analysis(ak.Array([{"x": 1}]))
    with pytest.raises(QueryFailedError, match=r"modifies or returns config\.X"):
        project.compute_outputs(analysis)


@pytest.mark.parametrize("function", ["int", "time.ctime"])
def test_analysis_may_modify_a_global_with_a_timestamp_in_seconds(project, function):
    source = f"import time\nX = [{function}(time.time())]\ndef count(events): X.append(len(events)); return sum(X[1:])"
    analysis = load_analysis(project, source, "config.count(events)")
    sys.modules["config"].X[0] = eval(function)(time.time() - 3600)  # The value of an import an hour ago.
    assert project.compute_outputs(analysis) == 30


def test_assignment_to_a_nondeterministic_global_reaches_the_executor(project):
    analysis = load_analysis(project, "import time\nX = dict(start=time.time())", "config.X['start']")
    sys.modules["config"].X["start"] = 5.0
    assert project.compute_outputs(analysis) == 15


def test_alias_of_a_shipped_value_sees_its_modification(project):
    source = "import time\nTOTAL = hist.Hist.new.Reg(1, 0, 30).Double()\nX = [time.time(), TOTAL]"
    analysis = load_analysis(project, source, "(config.X[1].fill(events.x), config.TOTAL)[1]")
    assert project.compute_outputs(analysis).sum() == 30


def test_modification_that_an_unshippable_alias_would_miss_is_refused(project):
    source = "import time\nY = [threading.Lock(), []]\nX = [time.time(), Y[1]]"
    analysis = load_analysis(project, source, "config.X[1].append(1) or config.Y[1]")
    with pytest.raises(QueryFailedError, match=r"that config\.Y shares"):
        project.compute_outputs(analysis)


def test_digest_of_a_closed_file_ignores_a_directory_that_resembles_an_address(tmp_path):
    digests = set()
    for directory in (tmp_path / "project", tmp_path / "livehist-a0x1fq"):
        directory.mkdir()
        with open(directory / "settings.json", "w") as file:
            pass
        digests.add(compute_digest(file, [str(directory)]))
    assert len(digests) == 1


def test_assignments_of_a_script_to_an_installed_package_are_shipped(project):
    project.write_file(
        "site-packages/library.py",
        """
        SCALE, CUTS, YEARS = 1, {"pt": 20}, [2016]
        class Schema: is_strict = True
        class Options: level = property(lambda _: LEVELS[-1], lambda _, value: LEVELS.append(value))
        LEVELS, options = [0], Options()
        def correct(value): return value
        def describe(): return repr((SCALE, CUTS, YEARS, Schema.is_strict, options.level, correct(1)))
        """,
    )
    project.write_file(
        "script.py",
        """
        import livehist, library as alias
        from library import Schema
        alias.SCALE *= 2
        alias.CUTS["pt"] = 30
        alias.YEARS.append(2017)
        Schema.is_strict = False
        alias.options.level = 3
        alias.correct = lambda value: value + 1
        print(livehist.run_local(lambda events: {alias.describe()}, "events.root").outputs.pop())
        """,
    )
    environment = os.environ | {"PYTHONPATH": str(project.directory / "site-packages")}
    output = subprocess.check_output([sys.executable, "script.py"], env=environment, text=True, timeout=200)
    assert output == "(2, {'pt': 30}, [2016, 2017], False, 3, 2)\n"


def test_installed_package_in_modules_is_shipped_with_its_changes(project, monkeypatch):
    project.write_file("site-packages/tuned.py", "SCALE = 1\ndef configure(scale): globals()['SCALE'] = scale")
    monkeypatch.syspath_prepend(project.directory / "site-packages")
    analysis = project.load_cell("import tuned\ntuned.configure(5)\ndef process(events): return tuned.SCALE")
    assert project.compute_outputs(analysis, modules=["tuned"]) == 15


@pytest.mark.parametrize("index", [0, 65_535, 65_536, 199_999])
def test_digest_of_a_long_text_depends_on_every_block(index):
    text = "é\ud83dab" * 50_000
    assert compute_digest(text) == compute_digest(text[:1] + text[1:])
    assert compute_digest(text) != compute_digest(f"{text[:index]}x{text[index + 1 :]}")
