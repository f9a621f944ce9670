"""Known cases in which a query differs from a single process. docs/known-issues.md lists them."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from livehist.errors import InvalidRequestError, QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401


@pytest.mark.xfail(strict=True, reason="the state of a package with extension modules is not restored")
def test_setting_that_a_chunk_makes_in_a_package_with_extension_modules_is_restored(project):
    pytest.importorskip("matplotlib")
    analysis = project.load_cell("""
        import matplotlib
        def process(events):
            is_registered = "own" in matplotlib.colormaps
            matplotlib.colormaps.register(matplotlib.colormaps["gray"], name="own", force=True)
            return [is_registered]
    """)
    assert project.compute_outputs(analysis) == [False] * 3


@pytest.mark.xfail(strict=True, reason="a call that configures an installed package is not repeated")
def test_call_that_configures_an_installed_package_is_repeated(project, request):
    matplotlib = pytest.importorskip("matplotlib")
    request.addfinalizer(lambda: matplotlib.colormaps.unregister("own"))
    analysis = project.load_cell("""
        import matplotlib
        matplotlib.colormaps.register(matplotlib.colormaps["gray"], name="own")
        def process(events): return ["own" in matplotlib.colormaps]
    """)
    assert project.compute_outputs(analysis) == [True] * 3


@pytest.mark.xfail(strict=True, reason="a placeholder cannot observe `type` or `is`")
def test_type_of_a_withheld_variable_is_that_of_the_client(project):
    source = "YEAR = None\ndef process(events): return [type(globals()['year'.upper()]).__name__]"
    (analysis := project.load_module(source)).__globals__["YEAR"] = "2018"
    with contextlib.suppress(QueryFailedError):
        assert project.compute_outputs(analysis) == ["str"] * 3


@pytest.mark.xfail(strict=True, reason="lookups by C code are not observed")
def test_file_that_only_c_code_looks_for_is_refused(project):
    project.write_file("scale.json")
    analysis = project.load_cell("import ctypes\ndef process(_): return [ctypes.CDLL(None).access(b'scale.json', 0)]")
    with pytest.raises(QueryFailedError, match="was not shipped"):
        project.compute_outputs(analysis)


@pytest.mark.xfail(strict=True, reason="only a tracer can give an interpreter a random hash secret")
def test_set_that_only_a_function_builds_has_the_order_of_the_client_without_ptrace(project):
    script = "import livehist; from tests.ptrace_filter import forbid_ptrace; forbid_ptrace(); "
    script += "f = lambda _: list(set('abcdefgh')); print(livehist.run_local(f, 'events.root').outputs == f(0))"
    environment = os.environ | {"PYTHONHASHSEED": "1", "PYTHONPATH": str(Path(__file__).parents[3])}
    assert subprocess.check_output([sys.executable, "-c", script], env=environment, text=True, timeout=200) == "True\n"


@pytest.mark.xfail(
    strict=True, reason="a library's object without a pickle can be neither sent nor told from a used one"
)
def test_change_to_a_cached_object_of_a_library_without_a_pickle_is_shipped_or_refused(project):
    analysis = project.load_module("""
        import functools, queue
        load = functools.cache(lambda: queue.Queue(1))
        def process(events): return [load().maxsize]
    """)
    analysis.__globals__["load"]().maxsize = 2
    with contextlib.suppress(QueryFailedError):
        assert project.compute_outputs(analysis) == [2] * 3


@pytest.mark.xfail(strict=True, reason="an executor has its own working directory")
def test_name_of_the_working_directory_is_that_of_the_client(project):
    analysis = project.load_cell("import os\ndef process(events): return [os.path.basename(os.getcwd())]")
    assert project.compute_outputs(analysis) == analysis(None) * 3


@pytest.mark.xfail(strict=True, reason="the addresses of objects differ between processes")
def test_set_of_objects_that_a_function_builds_has_the_order_of_the_client(project):
    analysis = project.load_cell("""
        CUTS = [type(f"Cut{index}", (), {}) for index in range(100)]
        def process(events): return [repr([cut.__name__ for cut in set(CUTS)])]
    """)
    assert project.compute_outputs(analysis) == analysis(None) * 3


@pytest.mark.xfail(strict=True, raises=InvalidRequestError, reason="numba has no pickle for an instance of a jitclass")
def test_instance_of_a_jitclass_is_shipped(project):
    analysis = project.load_cell("""
        import numba
        @numba.experimental.jitclass
        class Table:
            cut: int
            def __init__(self): self.cut = 1
        TABLE = Table()
        def process(events): return [TABLE.cut]
    """)
    assert project.compute_outputs(analysis) == [1] * 3


@pytest.mark.xfail(strict=True, reason="None may also be what a trial call has left, or stand for a resource")
def test_none_in_a_context_variable_overrides_a_default_at_the_call_site(project):
    source = "import contextvars\nCUT = contextvars.ContextVar('cut')\ndef process(events): return [CUT.get(20)]"
    (analysis := project.load_module(source)).__globals__["CUT"].set(None)
    assert project.compute_outputs(analysis) == [None] * 3


@pytest.mark.xfail(
    strict=True, reason="an attribute that __getstate__ omits may be a credential or describe a resource"
)
def test_change_to_an_attribute_that_the_pickle_omits_is_shipped_or_refused(project):
    analysis = project.load_module("""
        class Table:
            cut = 1
            def __getstate__(self): return {}
        TABLE = Table()
        def process(events): return [TABLE.cut]
    """)
    analysis.__globals__["TABLE"].cut = 2
    with contextlib.suppress(QueryFailedError):
        assert project.compute_outputs(analysis) == [2] * 3
