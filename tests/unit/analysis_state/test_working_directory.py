"""Files that an analysis reads or writes outside its bundle."""

import contextlib
import linecache
import runpy
import tempfile
from pathlib import Path

import pytest

from livehist.analysis_state.working_directory import WorkingDirectory
from livehist.errors import QueryFailedError
from livehist.shipping.bundle import build_bundle
from livehist.shipping.query_environment import QueryEnvironment
from tests.unit.execution_fixtures import create_project  # noqa: F401


@pytest.mark.parametrize("path", ["out.txt", "ntuples/out.txt"])
def test_file_left_in_the_working_directory_is_refused_by_name(project, path):
    analysis = project.load_cell(f"""
        import pathlib
        def process(events):
            pathlib.Path("ntuples").mkdir(exist_ok=True)
            return pathlib.Path({path!r}).write_text("x")
    """)
    with pytest.raises(QueryFailedError, match=f"it wrote {path}"):
        project.compute_outputs(analysis)


def test_intermediate_files_and_a_changed_directory_do_not_affect_other_chunks(project):
    project.write_file("scale.txt", "2")
    analysis = project.load_module("""
        import os, pathlib, shutil
        shutil.copy("scale.txt", "unpacked.txt")
        def process(events):
            shutil.copy("unpacked.txt", "intermediate.txt")
            scale = int(pathlib.Path("intermediate.txt").read_text())
            os.remove("intermediate.txt")
            os.chdir("/")
            return scale
    """)
    assert project.compute_outputs(analysis, files=["scale.txt"]) == 6


def test_each_query_reads_an_unshipped_file_again(project):
    analysis = project.load_cell(f"""
        import functools, pathlib
        load_scale = functools.cache(lambda: int(pathlib.Path({str(project.directory)!r}, "scale.txt").read_text()))
        def process(events): return load_scale()
    """)
    for scale in (2, 3):
        project.write_file("scale.txt", str(scale))
        assert project.compute_outputs(analysis) == 3 * scale


@pytest.mark.parametrize("path", ["'tables/out.txt'", "pathlib.Path(__file__).with_name('out.txt')"])
def test_file_beside_the_shipped_files_is_refused_by_name(project, path):
    project.write_file("tables/scale.txt")
    analysis = project.load_module(f"import pathlib\ndef process(events): return pathlib.Path({path}).write_text('x')")
    with pytest.raises(QueryFailedError, match=r"out\.txt"):
        project.compute_outputs(analysis, files=["tables"])


LOOKUP_PRELUDE = "import configparser, glob, importlib.util, os, pathlib, shutil\n"


@pytest.mark.parametrize("path", ["scale.json", "tables/2018/scale.json"])
@pytest.mark.parametrize(
    "expression",
    [
        "os.path.exists(PATH)",
        "os.access(PATH, os.R_OK)",
        "pathlib.Path(PATH).is_file()",
        "(pathlib.Path(__file__).resolve().parent / PATH).exists()",
        "glob.glob(PATH)",
        "[os.path.getsize(path) for path in glob.glob(PATH[:-1] + '*')]",
        "[path.read_text() for path in pathlib.Path().rglob('*.json')]",
        "[os.stat(f'{root}/scale.json') for root, _, names in os.walk('.') if 'scale.json' in names]",
        "configparser.ConfigParser().read(PATH)",
    ],
)
def test_lookup_of_a_file_that_only_the_client_has_is_refused(project, path, expression):
    project.write_file(path)
    analysis = project.load_module(f"{LOOKUP_PRELUDE}PATH = {path!r}\ndef process(events): return [bool({expression})]")
    with pytest.raises(QueryFailedError, match=r"Submit with files=\['(scale\.json|tables)"):
        project.compute_outputs(analysis)
    assert project.compute_outputs(analysis, files=[path]) == [True] * 3


@pytest.mark.parametrize(
    "expression",
    [
        "os.path.exists('absent.json'), os.path.exists('tables/absent.json'), os.path.exists('plots/absent.png')",
        "[pathlib.Path(path).read_text() for path in glob.glob('tables/*.json')]",
        "sorted(os.listdir('tables')), sorted(os.listdir('plots'))",
        "[sorted(names) for _, _, names in os.walk('tables')]",
        "os.path.isdir('plots')",
    ],
)
def test_lookup_that_needs_no_withheld_file_gives_the_result_of_the_client(project, expression):
    for path in ("tables/scale.json", "tables/README.md", "plots/mass.png"):
        project.write_file(path, "2")
    analysis = project.load_cell(f"{LOOKUP_PRELUDE}def process(events): return {{repr(({expression}))}}")
    assert project.compute_outputs(analysis, files=["tables/scale.json"]) == analysis(None)


def test_intermediate_copy_may_have_the_name_of_a_file_of_the_client(project):
    project.write_file("scale.txt")
    project.write_file("copy.txt")
    analysis = project.load_cell(
        f"{LOOKUP_PRELUDE}def process(_): os.remove(shutil.copy2('scale.txt', 'copy.txt')); return 1"
    )
    assert project.compute_outputs(analysis, files=["scale.txt"]) == 3


def test_optional_module_that_only_the_client_has_is_refused(project):
    project.write_file("plugin.py")
    analysis = project.load_cell(f"{LOOKUP_PRELUDE}def process(_): return [bool(importlib.util.find_spec('plugin'))]")
    with pytest.raises(QueryFailedError, match=r"modules=\['plugin'\]"):
        project.compute_outputs(analysis)


@pytest.mark.parametrize(
    "expression",
    [
        "os.path.exists('../scale.json')",
        "glob.glob('../tables/*.json')",
        "glob.glob('../*.json')",
        "(pathlib.Path(__file__).parent.parent / 'scale.json').exists()",
        "(pathlib.Path.cwd().parent / 'scale.json').exists()",
        "os.system('test -f scale.json')",
        "__import__('subprocess').call(['test', '-f', './scale.json'])",
    ],
)
def test_lookup_above_the_working_directory_or_in_a_command_is_refused(project, expression):
    project.write_file("scale.json")
    analysis = project.load_module(f"{LOOKUP_PRELUDE}def process(events): return [bool({expression})]")
    with pytest.raises(QueryFailedError, match="was not shipped"):
        project.compute_outputs(analysis)


@pytest.mark.parametrize("is_working_directory", [False, True])
@pytest.mark.parametrize("load", ["load_cell", "load_module"])
def test_absolute_path_is_refused_if_only_the_client_has_it(project, monkeypatch, load, is_working_directory):
    """The directory is deleted between the submission and the lookup, so the executor is like another machine."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        body = f"return [os.path.exists('{directory}/' + 'scale.json'), os.path.exists('/var/absent/scale.json')]"
        analysis = getattr(project, load)(f"{LOOKUP_PRELUDE}def process(events): {body}")
        assert project.compute_outputs(analysis) == [False, False] * 3
        Path(directory, "scale.json").touch()
        with contextlib.chdir(directory if is_working_directory else "."):
            bundle = build_bundle(analysis)
    monkeypatch.setattr("livehist.local.run.build_bundle", lambda *_: bundle)
    with pytest.raises(QueryFailedError, match=r"/scale\.json, but .* was not shipped"):
        project.compute_outputs(analysis)


def test_recursive_listing_includes_shipped_packages(project):
    project.write_file("package/__init__.py")
    project.write_file("package/tables/scale.json", "2")
    body = "import package; return [path.read_text() for path in pathlib.Path().rglob('*.json')]"
    assert project.compute_outputs(project.load_cell(f"import pathlib\ndef process(events): {body}")) == ["2"] * 3


def test_script_in_the_working_directory_may_compile_and_inspect_its_functions(project):
    project.write_file(
        "script.py",
        """
        import inspect, livehist
        @livehist.jit
        def count_events(events): return len(events)
        def process(events): return [count_events(events), inspect.stack()[0].function]
        """,
    )
    assert project.compute_outputs(runpy.run_path("script.py", run_name="__main__")["process"]) == [10, "process"] * 3


def test_source_that_numba_cached_by_a_relative_path_is_forgotten(project, tmp_path):
    """Otherwise pdb looks for that path in the new directory, and the analysis is refused."""
    project.write_file("kernels.py", "pass")
    assert linecache.getlines("kernels.py")
    (files_directory := tmp_path / "files").mkdir()
    WorkingDirectory(tmp_path / "work", files_directory, QueryEnvironment()).enter_directory()
    assert "kernels.py" not in linecache.cache
