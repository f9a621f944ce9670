"""State of the client that a comparison of plain contents does not show, and state that only seems to differ."""

import subprocess
import sys
from unittest import mock

import pytest

from livehist.errors import InvalidRequestError, QueryFailedError
from livehist.shipping.bundle import build_bundle
from tests.unit.execution_fixtures import create_project  # noqa: F401


def run_with_change(project, source, expression, change):
    """Return the outputs of a query and those of the client, after the statement `change` in the module."""
    header = "import contextvars, functools, numpy, pathlib, tempfile, threading"
    analysis = project.load_module(f"{header}\n{source}\ndef process(events): return [{expression}]")
    exec(change, analysis.__globals__)
    return project.compute_outputs(analysis), analysis(None) * 3


@pytest.mark.parametrize(
    ("source", "expression", "change"),
    [
        ("LOCAL = threading.local()\nLOCAL.cut = 10", "LOCAL.cut", "LOCAL.cut = 20"),
        ("LOCAL = threading.local()\nHOLDER = [LOCAL]", "HOLDER[0].cut * (HOLDER[0] is LOCAL)", "LOCAL.cut = 20"),
        ("class Local(threading.local): cut = 20\nLOCAL = Local()", "LOCAL.cut", ""),
        ("class Local(threading.local): cut = 1\nLOCAL = Local()", "LOCAL.cut", "LOCAL.cut = 20"),
        ("CUT = contextvars.ContextVar('cut', default=10)", "CUT.get()", "CUT.set(20)"),
        ("CUT = contextvars.ContextVar('cut')\nCUT.set(10)", "CUT.get(0)", "CUT.set(20)"),
        ("CUT = contextvars.ContextVar('cut')\nCUT.set(20)", "CUT.get(0)", ""),
    ],
)
def test_thread_local_object_and_context_variable_have_the_values_of_the_client(project, source, expression, change):
    assert run_with_change(project, source, expression, change) == ([20] * 3, [20] * 3)


@pytest.mark.parametrize("initialization", ["", "LOCAL.lock = None"])
def test_thread_local_resource_of_a_trial_call_is_not_a_change(project, initialization):
    source = "import sqlite3\ndef connect(): (item := sqlite3.connect('')).execute('select 1'); return item\n"
    source += f"LOCAL = threading.local()\n{initialization}\ndef get_lock(): LOCAL.lock = connect(); return 20"
    assert run_with_change(project, source, "get_lock()", "get_lock()") == ([20] * 3, [20] * 3)


@pytest.mark.parametrize("arguments", ["20", "cut=20"])
def test_other_thread_constructs_a_shipped_thread_local_object_with_its_arguments(project, arguments):
    source = "from concurrent.futures import ThreadPoolExecutor\nclass Local(threading.local):\n"
    source += f" def __init__(self, cut=1): self.cut = cut\nLOCAL = Local({arguments})"
    expression = "ThreadPoolExecutor(1).submit(lambda: LOCAL.cut).result()"
    assert run_with_change(project, source, expression, "LOCAL.name = 'a'") == ([20] * 3, [20] * 3)


@pytest.mark.parametrize(
    ("source", "expression", "change"),
    [
        ("CUT = contextvars.ContextVar('cut', default=20)", "CUT.get()", "CUT.set(None)"),
        ("class Local(threading.local): cut = 20\nLOCAL = Local()", "LOCAL.cut", "LOCAL.cut = None"),
    ],
)
def test_none_that_overrides_a_default_is_shipped(project, source, expression, change):
    assert run_with_change(project, source, expression, change) == ([None] * 3, [None] * 3)


def test_thread_local_object_that_a_trial_call_resets_to_none_stays_that_of_its_holder(project):
    source = "LOCAL = threading.local()\nHOLDER = [LOCAL, threading.Lock()]\n"
    source += "def get_cut(): LOCAL.cut = 20; cut = getattr(HOLDER[0], 'cut', 1); LOCAL.cut = None; return cut"
    assert run_with_change(project, source, "get_cut()", "get_cut()") == ([20] * 3, [20] * 3)


def test_thread_pool_of_a_module_is_not_a_change(project):
    source = "from concurrent.futures import ThreadPoolExecutor\nPOOL = ThreadPoolExecutor(2)"
    assert run_with_change(project, source, "POOL.submit(abs, -1).result()", "") == ([1] * 3, [1] * 3)


def test_change_to_a_large_cached_table_that_compresses_is_shipped(project):
    source = "load = functools.cache(lambda: numpy.ones(200_000))"
    assert run_with_change(project, source, "float(load()[0])", "load()[0] = 2") == ([2.0] * 3, [2.0] * 3)


def test_count_of_a_trial_call_in_a_context_variable_is_refused(project):
    source, expression = (
        "COUNT = contextvars.ContextVar('count', default=0)",
        "COUNT.set(COUNT.get() + 1) and COUNT.get()",
    )
    assert run_with_change(project, source, expression, "")[0] == [1] * 3  # Its call on the client is the trial.
    with pytest.raises(QueryFailedError, match=r"COUNT.*trial call"):
        project.compute_outputs(sys.modules["analysis"].process)


def test_changed_cached_array_is_not_separated_from_its_view(project):
    source = "load = functools.cache(lambda: [table := numpy.zeros(300_000), table[:2]])"
    outputs = run_with_change(project, source, "numpy.shares_memory(*load()) * load()[0][0]", "load()[1][0] = 1")
    assert outputs == ([1] * 3, [1] * 3)


@pytest.mark.parametrize("sentinel", ["object()", "Level()"])
@pytest.mark.parametrize(
    ("source", "expression", "change"),
    [
        ("LEVEL = LOOSE", "LEVEL is TIGHT", "LEVEL = TIGHT"),
        ("ZONE = TIGHT", "ZONE is LOOSE", "ZONE = LOOSE"),
        ("CUTS = {'a': LOOSE, 'b': TIGHT}", "CUTS['a'] is TIGHT", "CUTS['a'] = TIGHT"),
        ("load = functools.cache(lambda: {'a': LOOSE})", "load()['a'] is TIGHT", "load()['a'] = TIGHT"),
        ("load = functools.cache(lambda: [LOOSE, 1])", "load() == [TIGHT, 2]", "load()[:] = TIGHT, 2"),
        ("load = functools.cache(lambda: [LOOSE, 1])", "load() == [LOOSE, 2]", "load()[1] = 2"),
    ],
)
def test_exchanged_sentinel_is_shipped(project, sentinel, source, expression, change):
    source = f"class Level: pass\nLOOSE, TIGHT = {sentinel}, {sentinel}\n{source}"
    assert run_with_change(project, source, expression, change) == ([True] * 3, [True] * 3)


def test_set_of_sentinels_is_not_a_change(project):
    source = f"import weakref\nclass Level: pass\n{', '.join('ABCDEFGHIJKL')} = [Level() for _ in range(12)]\n"
    source += f"LEVELS = {{{', '.join('ABCDEFGHIJKL')}}}\nCUTS = weakref.WeakKeyDictionary({{A: 3}})"
    assert (
        run_with_change(project, source, "sum(CUTS.get(level, 0) for level in LEVELS) * (A is not B)", "")[0] == [3] * 3
    )


def test_sentinel_that_a_cell_imports_is_that_of_the_module(project):
    project.write_file("levels.py", "TIGHT = object()\ndef is_tight(level): return level is TIGHT")
    analysis = project.load_cell("from levels import TIGHT, is_tight\ndef process(events): return [is_tight(TIGHT)]")
    assert project.compute_outputs(analysis) == [True] * 3


@pytest.mark.parametrize("constructor", ["zeros", "ones"])
def test_large_cached_buffer_may_have_been_used_on_the_client(project, constructor):
    analysis = project.load_module(f"""
        import functools, numpy
        get_buffer = functools.cache(lambda: numpy.{constructor}(3_000_000))
        def process(events):
            return numpy.multiply(numpy.asarray(events["x"]), 2, out=get_buffer()[: len(events["x"])]).sum()
    """)
    analysis({"x": range(5000)})
    assert project.compute_outputs(analysis) == 2 * sum(range(30))


@pytest.mark.parametrize(
    ("source", "path"),
    [
        ("SCRATCH = tempfile.mkdtemp(prefix='cards')", "pathlib.Path(SCRATCH, 'x')"),
        ("DIRECTORY = tempfile.TemporaryDirectory()\nPATH = pathlib.Path(DIRECTORY.name, 'x')", "PATH"),
        ("DIRECTORY = tempfile.TemporaryDirectory()", "pathlib.Path(DIRECTORY.name, 'x')"),
        ("CONFIG = {'path': tempfile.mkstemp('.txt')[1], 'cut': 1}", "pathlib.Path(CONFIG['path'])"),
    ],
)
def test_temporary_path_of_a_module_is_that_of_the_worker(project, monkeypatch, source, path):
    monkeypatch.setattr("tempfile.tempdir", str(project.directory))
    assert run_with_change(project, source, f"{path}.write_text('abc')", "") == ([3] * 3, [3] * 3)


def test_import_may_write_a_temporary_file_that_differs_each_time(project, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(project.directory))
    analysis = project.load_module("""
        import numpy, pathlib, tempfile, uproot
        PATH = pathlib.Path(tempfile.mkdtemp(), "weights.root")
        with uproot.recreate(PATH) as file: file["weights"] = numpy.histogram([1.0, 2.0])
        PATH.with_name("path.txt").write_text(str(PATH))
        def process(events): return uproot.open(PATH.with_name("path.txt").read_text())["weights"].values().sum()
    """)
    assert project.compute_outputs(analysis) == 6


def test_temporary_file_that_the_import_keeps_open_is_not_overwritten(project, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(project.directory))
    analysis = project.load_module("""
        import os, pathlib, tempfile
        PATH = pathlib.Path(tempfile.mkdtemp(), "log.txt")
        PATH.write_bytes(os.urandom(16))
        os.open(PATH, os.O_RDONLY)
        def process(events): return int(PATH.exists())
    """)
    with pytest.raises(QueryFailedError, match=r"temporary file in analysis\.PATH"):
        project.compute_outputs(analysis)


def test_file_that_the_client_wrote_into_a_temporary_directory_of_a_module_is_shipped_or_refused(project, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(project.directory))
    source = "PATH = pathlib.Path(tempfile.mkdtemp(), 'scale.txt')\nPATH.write_text('1')"
    assert run_with_change(project, source, "PATH.read_text()", "") == (["1"] * 3, ["1"] * 3)
    sys.modules["analysis"].PATH.write_text("2")
    assert project.compute_outputs(sys.modules["analysis"].process) == ["2"] * 3
    sys.modules["analysis"].PATH.with_name("other.txt").write_text("2")
    with pytest.raises(InvalidRequestError, match=r"analysis\.PATH has the temporary path"):
        build_bundle(sys.modules["analysis"].process)


def test_change_beside_a_temporary_path_is_shipped(project, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(project.directory))
    source = "CONFIG = {'path': tempfile.mkdtemp(), 'cut': 1}"
    assert run_with_change(project, source, "CONFIG['cut']", "CONFIG['cut'] = 2") == ([2] * 3, [2] * 3)


@pytest.mark.parametrize("is_changed", [False, True])
def test_cached_table_of_another_version_of_pandas_is_compared_and_not_unpickled(project, is_changed):
    analysis = project.load_module("""
        import functools, pandas
        load = functools.cache(lambda: {"table": pandas.DataFrame({"name": ["a"], "weight": [2.0]}), "scale": 1})
        def process(events): return load()["scale"] * float(load()["table"].weight[0])
    """)
    result = analysis.__globals__["load"]()
    result["scale"], result["table"].loc[0, "weight"] = 5, 2.0 + is_changed
    assert project.compute_outputs(analysis) == 3 * analysis(None)
    with mock.patch("pandas.__version__", "0"):
        bundle = build_bundle(analysis)
    with mock.patch("livehist.local.run.build_bundle", lambda *_: bundle):
        if is_changed:
            with pytest.raises(QueryFailedError, match="cache_clear"):
                project.compute_outputs(analysis)
        else:
            assert project.compute_outputs(analysis) == 30


@pytest.mark.parametrize("arguments", ["key=counts[0]", "key=1, counter=counts[0] << 64"])
def test_philox_stream_from_a_count_of_calls_is_refused(project, arguments):
    source = """
        import numpy
        counts = [0]
        def process(events):
            counts[0] {}
            assert isinstance(generator := numpy.random.Philox({}), numpy.random.Philox)
            return {{numpy.random.Generator(generator).random()}}
    """
    assert len(project.compute_outputs(project.load_cell(source.format("= int(events.x[0])", arguments)))) == 3
    with pytest.raises(QueryFailedError, match="same random numbers"):
        project.compute_outputs(project.load_cell(source.format("+= 1", arguments)))


LAZY_MODULE = """
YEAR = None
def set_year(year):
    global YEAR
    YEAR = year
def read_year(events):
    global YEAR
    if YEAR is None: YEAR = len(events)
    return YEAR
class Processor:
    def __init__(self): self.scale = None
    def set_scale(self, scale): self.scale = float(scale)
    def load(self, scale): self.scale = float(scale)
    def reload(self): self.load(1)
    @property
    def factor(self): return self.scale
    @factor.setter
    def factor(self, value): self.scale = value
    def __call__(self, events):
        if self.scale is None: self.set_scale(len(events))
        return self.scale
"""


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ("process.set_scale(2)", "2.0"),
        ("def main(): process.set_scale(2)\nmain()", "2.0"),
        ("process.factor = 2.0", "2.0"),
        ("analysis.set_year(2); process = analysis.read_year", "2"),
        ("analysis.YEAR = 2; process = analysis.read_year", "2"),
        ("def main():\n item = analysis.Processor()\n item.set_scale(2); return item\nprocess = main()", "2.0"),
        ("def main(item): item.load(2)\nmain(process)", "2.0"),
        ("scale = 7; process([1, 2])", "trial call"),
        ("options = argparse.Namespace(set_scale=abs); options.set_scale(7); process([1, 2])", "trial call"),
        ("options = argparse.Namespace(); options.scale = 7; process([1, 2])", "trial call"),
        ("YEAR = 7; process = analysis.read_year; process([1, 2])", "trial call"),
    ],
)
def test_only_a_setting_of_the_script_disables_the_check_for_a_trial_call(project, statements, expected):
    project.write_file("analysis.py", LAZY_MODULE)
    submission = (
        "try: print(livehist.run_local(process, 'events.root').outputs)\nexcept Exception as error: print(error)"
    )
    project.write_file(
        "script.py", f"import analysis, argparse, livehist\nprocess = analysis.Processor()\n{statements}\n{submission}"
    )
    output = subprocess.check_output([sys.executable, "script.py"], text=True, timeout=200).strip()
    assert output == expected or (expected == "trial call" and expected in output)
