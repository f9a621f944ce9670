"""Changes to a module that are outside the plain values of its globals and classes."""

import contextlib
import os
import sqlite3
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor

import pytest

from livehist.errors import LivehistError
from livehist.shipping.bundle import build_bundle
from tests.unit.execution_fixtures import create_project  # noqa: F401

HEADER = "import collections, enum, functools, importlib.util, os, typing\n"
LOADER = """
def load_config(path):
    specification = importlib.util.spec_from_file_location("config", path)
    specification.loader.exec_module(module := importlib.util.module_from_spec(specification))
    return module
config = load_config("configs/first.py")
"""
DECORATOR = """
class Cut:
    def __init__(self, function): functools.update_wrapper(self, function); self.cut = 1
    def __call__(self): return self.cut
@Cut
def get_cut(): pass
"""
TABLE = """
class Table:
    def __init__(self): self.cut, self.memo, self.handle, self.convert = 1, {}, None, lambda value: value
    def __getstate__(self): return {}
    def get_cut(self): return self.convert(self.cut)
TABLE = Table()
"""


def load_changed_module(project, source, expression, change):
    analysis = project.load_module(f"{HEADER}{source}\ndef process(events): return [{expression}]")
    exec(change, analysis.__globals__)
    return analysis


@pytest.mark.parametrize(
    ("source", "expression", "change"),
    [
        ("CUT = 1", "globals().get('CUT', 2)", "del CUT"),
        (LOADER, "config.CUT", "config.CUT = 2"),
        (LOADER, "config.get_cut()", "config = load_config('configs/second.py')"),
        (DECORATOR, "get_cut()", "get_cut.cut = 2"),
        (DECORATOR + "get_cut.memo = {}", "get_cut.memo.setdefault(len(events), 2)", "process([1])"),
        (DECORATOR + "get_cut.memo = {}", "get_cut() + 1", "get_cut.memo[1] = (item for item in [])"),
        (TABLE, "TABLE.get_cut() + 1", "TABLE.memo[1] = 1"),
        (TABLE, "TABLE.get_cut() + 1", "TABLE.handle = (item for item in [])"),
        ("class Year(enum.Enum):\n A = 1\n def __init__(self, _): self.cut = 1", "Year.A.cut", "Year.A.cut = 2"),
        ("@functools.cache\ndef load(): pass\nload.cut = 1", "load.cut", "load.cut = 2"),
        ("class Table(collections.defaultdict): cut = 1\nTABLE = Table()", "TABLE.cut", "TABLE.cut = 2"),
    ],
)
def test_change_is_shipped(project, source, expression, change):
    for name, cut in {"first": 1, "second": 2}.items():
        project.write_file(f"configs/{name}.py", f"CUT = {cut}\ndef get_cut(): return CUT")
    analysis = load_changed_module(project, source, expression, change)
    assert project.compute_outputs(analysis, files=["configs"]) == [2] * 3


def test_change_to_an_instance_of_a_jitclass_is_refused(project):
    source = "import numba\n@numba.experimental.jitclass\nclass Table:\n cut: int\n def __init__(self): self.cut = 1\n"
    analysis = load_changed_module(project, source + "TABLE = Table()", "TABLE.cut", "")
    assert project.compute_outputs(analysis) == [1] * 3
    analysis.__globals__["TABLE"].cut = 2
    with pytest.raises(LivehistError, match="TABLE differs"):
        project.compute_outputs(analysis)


@pytest.mark.parametrize("base", ["typing.NamedTuple", "pydantic.BaseModel"])
def test_default_of_a_field_is_that_of_the_client(project, monkeypatch, base):
    pytest.importorskip("pydantic")
    monkeypatch.setenv("ANALYSIS_CUT", "2")
    source = f"import pydantic\nclass Cuts({base}):\n cut: int = int(os.getenv('ANALYSIS_CUT', 1))\n"
    source += "class Config(pydantic.BaseModel):\n cuts: Cuts"
    analysis = load_changed_module(project, source, "Cuts().cut" if "Tuple" in base else "Config(cuts={}).cuts.cut", "")
    assert project.compute_outputs(analysis) == [2] * 3


@pytest.mark.parametrize("value", ["int(os.getenv('ANALYSIS_CUT', 1))", "numpy.int64(os.getenv('ANALYSIS_CUT', 1))"])
def test_kernel_that_the_import_compiles_with_another_value_is_refused(project, monkeypatch, value):
    monkeypatch.setenv("ANALYSIS_CUT", "2")
    source = f"import numba, numpy\nCUT = {value}\n@numba.njit('i8()')\ndef get_cut(): return CUT"
    analysis = load_changed_module(project, source, "get_cut()", "")
    with pytest.raises(LivehistError, match="compiled into get_cut"):
        project.compute_outputs(analysis)
    assert project.compute_outputs(analysis, environment={"ANALYSIS_CUT": "2"}) == analysis(None) * 3


def test_processor_with_a_cached_method_may_assign_attributes_after_a_trial_call(project):
    processor = project.load_module("""
        import functools
        class Processor:
            @functools.cache
            def load_weight(self, year): return 3
            def __call__(self, events):
                self.event_count = len(events)
                return self.event_count * self.load_weight(2018)
        process = Processor
    """)()
    processor([1, 2])
    assert project.compute_outputs(processor) == 90


@pytest.mark.parametrize("statement", ["threading.Event().wait()", "os._exit(1)"])
def test_import_that_does_not_survive_a_fork_is_repeated_in_a_new_interpreter(project, monkeypatch, statement):
    monkeypatch.setattr("livehist.shipping.child_call._IDLE_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr("livehist.shipping.reference_import._unforkable_imports", set())
    monkeypatch.setattr(sys, "client_pid", os.getpid(), raising=False)
    source = f"import sys, threading\nif getattr(sys, 'client_pid', os.getpid()) != os.getpid(): {statement}\n"
    analysis = load_changed_module(project, source + "CUTS, SCALE = [1], 1", "CUTS[0] * SCALE", "CUTS[0] = SCALE = 2")
    assert project.compute_outputs(analysis) == [4] * 3


def test_deadlock_is_detected_beside_a_thread_that_a_library_restarts_in_a_fork():
    source = """
        import os, tempfile, threading, time
        from livehist.shipping import child_call
        def poll(): [time.sleep(0.001) for _ in iter(int, 1)]
        os.register_at_fork(after_in_child=lambda: threading.Thread(target=poll).start())
        child_call._IDLE_TIMEOUT_SECONDS = 0.2
        with tempfile.TemporaryDirectory() as directory:
            child_call.call_in_child(threading.Event().wait, directory, 30)
    """
    process = subprocess.run([sys.executable, "-c", textwrap.dedent(source)], capture_output=True, text=True)
    assert process.stderr.splitlines()[-1] == "ChildProcessError"


@pytest.mark.parametrize("statement", ["time.sleep(1)", "os.system('sleep 1')"])
def test_import_that_waits_stays_in_the_fork(project, monkeypatch, statement):
    if not os.path.exists("/proc/self/wchan"):
        pytest.skip("the kernel does not tell what a thread waits for")
    monkeypatch.setattr("livehist.shipping.child_call._IDLE_TIMEOUT_SECONDS", 0.2)
    monkeypatch.delattr("livehist.shipping.reference_import.call_in_interpreter")
    assert project.compute_outputs(load_changed_module(project, f"import time\n{statement}", "1", "")) == [1] * 3


@pytest.mark.parametrize(
    "source", ["saved = sys.argv[:]\nsys.argv = saved", "COMMAND = ' '.join(sys.argv)\nlen(COMMAND)"]
)
def test_unused_copy_of_the_command_line_is_not_sent(project, monkeypatch, source):
    monkeypatch.setattr(sys, "argv", ["script.py", "--password", "example-value"])
    analysis = load_changed_module(project, f"import sys\n{source}", "1", "")
    assert not any(b"example-value" in content for content in build_bundle(analysis)[1].values())
    assert project.compute_outputs(analysis) == [1] * 3


def test_value_of_a_secret_option_is_shipped_if_its_name_is_quoted_and_fails_otherwise(project, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["script.py", "--era-key", "UL2018"])
    project.write_file("config.py", "import sys\nERA = sys.argv[-1]")
    source = "import config\ndef process(events): return [getattr(config, NAME, None) == 'UL' + str(2018)]"
    assert project.compute_outputs(project.load_cell(source.replace("NAME", "'ERA'"))) == [True] * 3
    with pytest.raises(LivehistError, match="could not be shipped"):
        project.compute_outputs(project.load_cell(source.replace("NAME", "'era'.upper()")))


def test_withheld_value_of_a_secret_option_fails_as_a_dict_key(project, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["script.py", "--era-key", "UL2018"])
    project.write_file("config.py", "import sys\nERA = sys.argv[-1]\ndef get_setting(name): return globals()[name]")
    source = (
        "import config\ndef process(events): return {'UL' + str(2018): 2}.get(config.get_setting('era'.upper()), 1)"
    )
    with pytest.raises(LivehistError, match="could not be shipped"):
        project.compute_outputs(project.load_cell(source))


@pytest.mark.parametrize(
    "lookup", ["getattr(\nconfig, 'ERA')", "config.get_setting('ERA')", "vars(config)[config.NAME]"]
)
@pytest.mark.parametrize("option", ["--era-key", "--author", "--tokenizer"])
def test_value_of_a_key_option_is_shipped_if_any_string_has_its_name(project, monkeypatch, lookup, option):
    monkeypatch.setattr(sys, "argv", ["script.py", option, "UL2018"])
    source = "import sys\nERA, NAME = sys.argv[-1], 'ERA'\ndef get_setting(name): return globals()[name]"
    project.write_file("config.py", source)
    analysis = project.load_cell(f"import config\ndef process(events): return [{lookup}]")
    assert project.compute_outputs(analysis) == ["UL2018"] * 3


def test_value_of_a_secret_option_is_shipped_if_a_function_of_a_module_looks_it_up(project, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["script.py", "--era-key", "UL2018"])
    source = "import sys\nERA = sys.argv[-1]\ndef get_era(): return vars(sys.modules[__name__])['ERA']"
    project.write_file("config.py", source)
    analysis = project.load_cell("import config\ndef process(events): return [config.get_era()]")
    assert project.compute_outputs(analysis) == ["UL2018"] * 3


@pytest.mark.parametrize(
    ("module_statement", "function_statement"),
    [
        ("PARAMETERS = {'token': token}", "pass"),
        ("def get_token(): return globals()['token']", "getattr(events, 'metadata')"),
        ("", "labels = {'token': 1}\n    getattr(events, 'metadata')"),
    ],
)
@pytest.mark.parametrize("option", ["--token", "--authorization", "--secretkey", "--tokenValue"])
def test_secret_option_is_not_sent_for_another_string_with_its_name(
    project, monkeypatch, module_statement, function_statement, option
):
    monkeypatch.setattr(sys, "argv", ["script.py", option, "example-value"])
    project.write_file("config.py", f"import sys\ntoken = sys.argv[-1]\nSCALE = 2\n{module_statement}")
    source = f"import config\ndef process(events):\n    {function_statement}\n    return [config.SCALE]"
    analysis = project.load_cell(source)
    code, artifacts = build_bundle(analysis)
    assert not any(b"example-value" in content for content in (repr(code).encode(), *artifacts.values()))
    assert project.compute_outputs(analysis) == [2] * 3


def test_connection_to_another_database_is_refused(project):
    for scale in (1, 2):
        with contextlib.closing(sqlite3.connect(f"{scale}.db")) as connection:
            connection.execute(f"create table samples as select {scale}")
    source, expression = (
        "import sqlite3\nDATABASE = sqlite3.connect('1.db')",
        "*DATABASE.execute('select * from samples')",
    )
    analysis = load_changed_module(project, source, expression, "")
    assert project.compute_outputs(analysis, files=["1.db", "2.db"]) == [(1,)] * 3
    with ThreadPoolExecutor() as pool:
        assert pool.submit(project.compute_outputs, analysis, files=["1.db", "2.db"]).result() == [(1,)] * 3
    exec("DATABASE.close(); DATABASE = sqlite3.connect('2.db')", analysis.__globals__)
    with pytest.raises(LivehistError, match="DATABASE differs"):
        project.compute_outputs(analysis, files=["1.db", "2.db"])
    analysis.__globals__["DATABASE"].close()


@pytest.mark.parametrize(
    "definition",
    ["def __new__(cls): return 100", "cut = property(None, lambda self, value: 100)"],
    ids=["constructor", "setter"],
)
def test_edit_without_a_reload_is_refused(project, definition):
    source = f"class Options:\n {definition}\ndef process(events): return int(bool(Options()))"
    analysis = project.load_module(source)
    assert project.compute_outputs(analysis) == 3
    project.write_file("analysis.py", source.replace("100", "200"))
    with pytest.raises(LivehistError, match="may have been edited"):
        project.compute_outputs(analysis)


def test_attribute_that_the_pickle_omits_stays_that_of_the_worker(project):
    analysis = load_changed_module(project, TABLE, "TABLE.handle", "TABLE.handle = 'example-value'")
    assert not any(b"example-value" in content for content in build_bundle(analysis)[1].values())
    assert project.compute_outputs(analysis) == [None] * 3


@pytest.mark.xfail(strict=True, reason="a credential cannot be told from a setting")
@pytest.mark.parametrize(
    ("source", "expression"),
    [
        ("get_options = functools.cache(lambda: {'cut': 1, 'password': sys.argv[-1]})", "get_options()['cut']"),
    ],
)
def test_unused_password_from_the_command_line_is_not_sent(project, monkeypatch, source, expression):
    monkeypatch.setattr(sys, "argv", ["script.py", "-p", "example-value"])
    analysis = load_changed_module(project, f"import sys\n{source}", expression, "process(None)")
    assert not any(b"example-value" in content for content in build_bundle(analysis)[1].values())
