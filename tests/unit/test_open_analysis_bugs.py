"""Known cases in which a query differs from a single process. The README lists them."""

import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401


@pytest.mark.xfail(strict=True, reason="the state of a package with extension modules is not restored")
def test_setting_that_a_chunk_makes_in_a_package_with_extension_modules_is_restored(project):
    pytest.importorskip("matplotlib")
    analysis = project.load_cell("""
        import matplotlib
        def process(events):
            is_interactive = matplotlib.is_interactive()
            matplotlib.interactive(True)
            return [is_interactive]
    """)
    assert project.compute_outputs(analysis) == [False] * 3


@pytest.mark.xfail(strict=True, reason="a call that configures an installed package is not repeated")
def test_call_that_configures_an_installed_package_is_repeated(project, monkeypatch):
    matplotlib = pytest.importorskip("matplotlib")
    monkeypatch.setitem(matplotlib.rcParams, "interactive", False)
    source = (
        "import matplotlib\nmatplotlib.interactive(True)\ndef process(events): return [matplotlib.is_interactive()]"
    )
    assert project.compute_outputs(project.load_cell(source)) == [True] * 3


@pytest.mark.xfail(strict=True, reason="lookups by C code are not observed")
def test_file_that_only_c_code_looks_for_is_refused(project):
    project.write_file("scale.json")
    analysis = project.load_cell("import ctypes\ndef process(_): return [ctypes.CDLL(None).access(b'scale.json', 0)]")
    with pytest.raises(QueryFailedError, match="was not shipped"):
        project.compute_outputs(analysis)


@pytest.mark.xfail(strict=True, reason="a used buffer cannot be told from a changed table that is too large to send")
def test_trial_call_may_have_filled_over_a_megabyte_of_a_cached_buffer(project):
    analysis = project.load_module("""
        import functools, numpy
        get_buffer = functools.cache(lambda: numpy.zeros(300_000))
        def process(events): return len(numpy.sqrt(numpy.asarray(events["x"]), out=get_buffer()[: len(events["x"])]))
    """)
    analysis({"x": range(300_000)})
    assert project.compute_outputs(analysis) == 30
