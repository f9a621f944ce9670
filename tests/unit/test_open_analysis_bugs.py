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


@pytest.mark.xfail(strict=True, reason="each chunk is a first call, and draws from its own stream")
def test_random_numbers_that_the_first_call_stores_are_equal_in_all_chunks(project):
    analysis = project.load_cell("""
        import random
        toys = []
        def process(events):
            if not toys: toys.append(random.random())
            return set(toys)
    """)
    assert len(project.compute_outputs(analysis)) == 1


@pytest.mark.xfail(strict=True, reason="numpy has no hook for the key of a Philox generator")
def test_philox_key_from_a_count_of_calls_is_refused(project):
    analysis = project.load_cell("""
        import numpy
        counts = [0]
        def process(events):
            counts[0] += 1
            return {numpy.random.Generator(numpy.random.Philox(key=counts[0])).random()}
    """)
    with pytest.raises(QueryFailedError, match="same random numbers"):
        project.compute_outputs(analysis)


@pytest.mark.xfail(strict=True, reason="lookups by C code are not observed")
def test_file_that_only_c_code_looks_for_is_refused(project):
    project.write_file("scale.json")
    analysis = project.load_cell("import ctypes\ndef process(_): return [ctypes.CDLL(None).access(b'scale.json', 0)]")
    with pytest.raises(QueryFailedError, match="was not shipped"):
        project.compute_outputs(analysis)


@pytest.mark.xfail(strict=True, reason="digests compare contents, and all sentinels have the same")
def test_other_sentinel_in_a_cached_result_is_shipped(project):
    analysis = project.load_module("""
        import functools
        LOOSE, TIGHT = object(), object()
        get_config = functools.cache(lambda: {"cut": LOOSE})
        def process(events): return [get_config()["cut"] is TIGHT]
    """)
    analysis.__globals__["get_config"]()["cut"] = analysis.__globals__["TIGHT"]
    assert project.compute_outputs(analysis) == [True] * 3


@pytest.mark.xfail(strict=True, reason="a used buffer cannot be told from a changed table that is too large to send")
def test_large_cached_buffer_may_have_been_used_on_the_client(project):
    analysis = project.load_module("""
        import functools, numpy
        get_buffer = functools.cache(lambda: numpy.zeros(300_000))
        def process(events): get_buffer()[0] = len(events); return get_buffer()[0]
    """)
    analysis([1])
    assert project.compute_outputs(analysis) == 30


@pytest.mark.xfail(strict=True, reason="a generated name differs in each import, so the client's is shipped")
def test_temporary_directory_of_a_module_is_that_of_the_worker(project, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(project.directory))
    analysis = project.load_module("""
        import pathlib, tempfile
        SCRATCH = tempfile.mkdtemp()
        def process(events): return pathlib.Path(SCRATCH, "x").write_text("x")
    """)
    assert project.compute_outputs(analysis) == 3


@pytest.mark.xfail(strict=True, reason="the attributes of a thread-local object are not compared")
def test_change_to_a_thread_local_object_is_shipped(project):
    analysis = project.load_module("""
        import threading
        SETTINGS = threading.local()
        SETTINGS.cut = 10
        def process(events): return [SETTINGS.cut]
    """)
    analysis.__globals__["SETTINGS"].cut = 20
    assert project.compute_outputs(analysis) == [20] * 3
