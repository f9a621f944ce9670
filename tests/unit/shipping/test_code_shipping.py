import importlib
import linecache
import os
import subprocess
import sys
import threading
import time

import pytest

from livehist.errors import InvalidRequestError, QueryFailedError
from livehist.model.codec import decode
from livehist.shipping import bundle_files
from livehist.shipping.artifact import AnalysisHeader
from livehist.shipping.bundle import build_bundle
from tests.unit.execution_fixtures import create_project  # noqa: F401


def run_script(project, source, **environment):
    project.write_file("script.py", source)
    return subprocess.check_output([sys.executable, "script.py"], env=os.environ | environment, text=True)


def test_imports_are_followed_through_modules_and_packages(project):
    project.write_file("unused.py")
    project.write_file("tools/__init__.py")
    project.write_file("tools/data/offset.json", "5")
    project.write_file("tools/cuts.py", "from .tables import OFFSET\nfrom shared.units import GEV")
    project.write_file(
        "tools/tables.py",
        "import pathlib\nOFFSET = int((pathlib.Path(__file__).parent / 'data/offset.json').read_text())",
    )
    project.write_file("shared/units.py", "GEV = 100")
    project.write_file("shared/unused.py")
    analysis = project.load_module("def process(events):\n from tools import cuts\n return cuts.OFFSET + cuts.GEV")
    assert [path for path, _ in build_bundle(analysis)[0].files] == [
        "analysis.py",
        "shared/units.py",
        "tools/__init__.py",
        "tools/cuts.py",
        "tools/data/offset.json",
        "tools/tables.py",
    ]
    assert project.compute_outputs(analysis) == 3 * 105


def test_binary_data_of_a_package_is_shipped_only_if_it_fits(project, monkeypatch):
    def list_paths(*files):
        return {path for path, _ in build_bundle(analysis, files)[0].files}

    monkeypatch.setattr(bundle_files, "MAX_BYTES_WITH_BINARY_FILES", 1000)
    project.write_file("tools/__init__.py")
    project.write_file("tools/pileup.root", "7")
    project.write_file("large.txt", "0" * 1000)
    analysis = project.load_module(
        "import tools\ndef process(_): return int(open(tools.__path__[0] + '/pileup.root').read())"
    )
    assert project.compute_outputs(analysis) == 3 * 7
    assert list_paths("large.txt") == {"analysis.py", "large.txt", "tools/__init__.py"}
    assert "tools/pileup.root" in list_paths("large.txt", "tools/pileup.root")


def test_large_module_is_not_compiled_again_and_keeps_its_tracebacks(project):
    padding = "#" * bundle_files.MIN_COMPILED_SOURCE_BYTES
    analysis = project.load_cell(
        "def process(events):\n import sys\n names = []\n"
        " sys.addaudithook(lambda event, values: event == 'compile' and names.append(str(values[1])))\n"
        " import tools.large\n return {(tools.large.describe(), any('large' in name for name in names))}"
    )
    project.write_file("tools/__init__.py")
    for revision in (1, 2):
        line = f"def describe(): return traceback.extract_stack()[-1].line + str({revision})"
        project.write_file("tools/large.py", f"import traceback\n{line}\n{padding}")
        assert project.compute_outputs(analysis) == {(f"{line}{revision}", False)}


def test_unused_member_of_a_package_causes_no_library_to_be_preloaded(project):
    project.write_file("tools/__init__.py", "import hist")
    project.write_file("tools/unused.py", "import uproot")
    code, artifacts = build_bundle(project.load_module("import tools\ndef process(events): return 1"))
    assert decode(artifacts[code.function_digest], AnalysisHeader).libraries == ["hist"]


def test_imported_subpackage_is_listed_as_a_library(project):
    project.write_file("tools/__init__.py", "from hist import intervals")
    code, artifacts = build_bundle(project.load_module("import tools\ndef process(events): return 1"))
    assert decode(artifacts[code.function_digest], AnalysisHeader).libraries == ["hist", "hist.intervals"]


def test_edited_module_and_data_file_are_never_stale(project):
    analysis = project.load_cell("def process(events):\n import helper\n return helper.get() + int(open('t/w').read())")
    for factor, weight in [(1, 10), (2, 10), (2, 20), (1, 10)]:
        project.write_file("helper.py", f"def get(): return {factor}")
        project.write_file("t/w", str(weight))
        assert project.compute_outputs(analysis, files=["t"]) == 3 * (factor + weight)


def test_unchanged_files_are_not_read_again_and_every_change_is_found(project, monkeypatch):
    def list_files():
        code, artifacts = build_bundle(analysis, files=["weights"])
        return {name: artifacts[digest] for name, digest in code.files}

    monkeypatch.setattr(bundle_files, "MIN_CACHED_AGE_SECONDS", 0.02)
    monkeypatch.setattr(sys, "path", [str(project.directory)])  # Concurrent tests write to other entries.
    for name in ("tools/__init__.py", "tools/empty/.keep", "weights/a", "shared/other.py"):
        project.write_file(name, "# original")
    analysis = project.load_cell("def process(events):\n import tools, later, shared.units")
    for name in ("tools/__init__.py", "tools/empty/a.json", "weights/a", "weights/b", "later.py", "shared/units.py"):
        time.sleep(0.05)
        assert list_files()["weights/a"] is list_files()["weights/a"]
        project.write_file(name, "# modified")
        assert list_files()[name] == b"# modified"


def test_constant_assigned_by_the_client_is_shipped(project):
    project.write_file("analysis.py", "YEAR = 2016\ndef process(events): return YEAR")
    source = """
        import analysis, livehist
        analysis.YEAR = 2018
        print(livehist.run_local(analysis.process, "events.root").outputs)
    """
    assert run_script(project, source) == "2018\n"


def test_settings_changed_by_the_client_are_shipped(project):
    module = """
        CUTS, LUMINOSITY, YEAR, COUNTS = {"jet": {"pt": 20}}, 59.7 * 1000, 2016, {"calls": 0}
        class Options:
            triggers = ["a"]
        def set_year(year):
            global YEAR
            YEAR = year
        def process(events, cuts=CUTS):
            COUNTS["calls"] += 1
            return [cuts["jet"]["pt"], LUMINOSITY, YEAR, Options.triggers, COUNTS["calls"]]
    """
    project.write_file("analysis.py", module)
    source = """
        import analysis, livehist, numpy
        analysis.CUTS["jet"]["pt"] = 30
        analysis.LUMINOSITY = numpy.float64(41.5)
        analysis.Options.triggers.append("b")
        analysis.set_year(2018)
        print(livehist.run_local(analysis.process, "events.root").outputs)
    """
    assert run_script(project, source) == "[30, 41.5, 2018, ['a', 'b'], 1]\n"


def test_registry_that_another_module_fills_is_not_a_setting(project):
    project.write_file("registry.py", "NAMES = ['a']\nFUNCTIONS = {}")
    module = """
        import registry
        registry.NAMES.append("b")
        registry.FUNCTIONS = {"count": len}
        def process(events): return [*registry.NAMES, *registry.FUNCTIONS]
    """
    project.write_file("analysis.py", module)
    source = "import analysis, livehist\nprint(livehist.run_local(analysis.process, 'events.root').outputs)"
    assert run_script(project, source) == "['a', 'b', 'count']\n"


def test_digest_is_equal_in_different_processes(project):
    source = """
        import dataclasses, hist, livehist, numba
        from livehist.shipping.bundle import build_bundle
        TRIGGERS = {"IsoMu24", "IsoMu27", "Mu50", "Ele32"}
        @numba.njit
        def double(value): return 2 * value
        @livehist.jit
        def count(events): return len(events)
        @dataclasses.dataclass
        class Analysis:
            total: hist.Hist
            def __call__(self, events): return double(len(TRIGGERS)), count(events), "a" in {"a", "b", "c", "d"}
        print(build_bundle(Analysis(hist.Hist.new.Reg(3, 0, 1).Double()))[0].digests)
    """
    assert run_script(project, source, PYTHONHASHSEED="1") == run_script(project, source, PYTHONHASHSEED="2")


def test_notebook_traceback_has_source_lines_and_other_lines_stay_private(project, monkeypatch):
    source = "token = 'private'\ndef process(events):\n    return len(events) // 0\n"
    monkeypatch.setitem(linecache.cache, "<cell 1>", (len(source), None, source.splitlines(True), "<cell 1>"))
    namespace = {"__name__": "__main__"}
    exec(compile(source, "<cell 1>", "exec"), namespace)
    with pytest.raises(QueryFailedError, match=r"return len\(events\) // 0"):
        project.compute_outputs(namespace["process"])
    assert b"private" not in b"".join(build_bundle(namespace["process"])[1].values())


def test_missing_module_is_named_and_can_be_shipped_explicitly(project):
    project.write_file("plugin.py", "VALUE = 4")
    analysis = project.load_cell("import importlib\nprocess = lambda events: importlib.import_module('plugin').VALUE")
    with pytest.raises(QueryFailedError, match=r"modules=\['plugin'\]"):
        project.compute_outputs(analysis)
    assert project.compute_outputs(analysis, modules=["plugin"]) == 12


def test_error_in_a_module_shows_its_relative_path(project):
    with pytest.raises(QueryFailedError, match=r'File "analysis.py", line 2, in process\n\s+raise KeyError'):
        project.compute_outputs(project.load_module("def process(events):\n raise KeyError"))


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ({"analysis": "analysis.py"}, "must be callable"),
        ({"analysis": threading.Lock().acquire}, "cannot be pickled"),
        ({"analysis": len, "files": ["absent.json"]}, "absent.json"),
        ({"analysis": len, "modules": ["absent_module"]}, "absent_module"),
        ({"analysis": len, "files": "events.root"}, "largest part is events.root"),
    ],
)
def test_invalid_bundle_is_refused(project, monkeypatch, arguments, expected):
    monkeypatch.setattr(bundle_files, "MAX_BUNDLE_BYTES", 1000)
    with pytest.raises(InvalidRequestError, match=expected):
        build_bundle(**arguments)


@pytest.mark.parametrize(
    ("library", "record_name"),
    [("vector.backends.awkward", "Momentum4D"), ("coffea.nanoevents.methods.vector", "PtEtaPhiMLorentzVector")],
)
def test_behaviors_that_a_notebook_registers_are_shipped(project, monkeypatch, library, record_name):
    monkeypatch.setattr("awkward.behavior", dict(importlib.import_module(library).behavior))
    analysis = project.load_cell(f"""
        import awkward as ak

        class Doubled(ak.Array):
            twice = property(lambda self: self.x * 2)

        ak.behavior["*", "Doubled"] = Doubled

        def process(events):
            muons = ak.zip(dict(pt=events.x * 1.0, eta=0.0, phi=0.0, mass=0.0), with_name={record_name!r})
            doubled = ak.zip(dict(x=events.x), with_name="Doubled")
            return dict(px=ak.sum((muons + muons).px), twice=ak.sum(doubled.twice))
    """)
    assert project.compute_outputs(analysis) == {"px": 870, "twice": 870}


@pytest.mark.parametrize(
    "statement",
    [
        "import os, tables",
        "if True: import tables",
        "import os; import tables as t",
        "from \\\n  tables import CUT",
        "\ufeffimport tables",
        "def load():\n\tfrom tables import CUT",
        "from . import other",
    ],
)
def test_import_of_a_package_member_that_nothing_names_is_shipped(project, statement):
    for name, source in {
        "__init__": "",
        "plugin": statement,
        "other": "import tables" * ("other" in statement),
    }.items():
        project.write_file(f"framework/{name}.py", source)
    project.write_file("tables.py", "CUT = 1")
    project.write_file("unused.py")
    project.write_file("framework/notes.py", "'You could also import unused, or: import unused'")
    names = {name for name, _ in build_bundle(project.load_module("import framework\ndef process(_): pass"))[0].files}
    assert names & {"tables.py", "unused.py"} == {"tables.py"}
