"""Known cases in which a query differs from a single process. The README lists them."""

import contextlib
import os
import subprocess
import sys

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


@pytest.mark.xfail(strict=True, reason="a typed container cannot be pickled, and a memo cannot be told from a setting")
def test_trial_call_may_have_filled_a_typed_dict(project):
    analysis = project.load_module("""
        import numba
        SQUARES = numba.typed.Dict.empty(numba.int64, numba.int64)
        def process(events): return SQUARES.setdefault(len(events), len(events) ** 2)
    """)
    analysis([1])
    assert project.compute_outputs(analysis) == 300


@pytest.mark.xfail(strict=True, reason="a library's large object is not compared, since using it may change it")
def test_change_to_a_large_cached_object_of_a_library_is_shipped_or_refused(project):
    pytest.importorskip("scipy")
    analysis = project.load_module("""
        import functools, numpy, scipy.interpolate
        load = functools.cache(lambda: scipy.interpolate.interp1d(*numpy.random.default_rng(1).random((2, 200_000))))
        def process(events): return [load().bounds_error]
    """)
    analysis.__globals__["load"]().bounds_error = False
    with contextlib.suppress(QueryFailedError):
        assert project.compute_outputs(analysis) == [False] * 3


@pytest.mark.xfail(strict=True, reason="no variable shows that the analysis depends on the hash secret")
def test_set_that_only_a_function_builds_has_the_order_of_the_client(project):
    script = "import livehist; f = lambda _: list(set('abcdefgh')); "
    script += "print(livehist.run_local(f, 'events.root').outputs == f(0))"
    environment = os.environ | {"PYTHONHASHSEED": "1"}
    assert subprocess.check_output([sys.executable, "-c", script], env=environment, text=True, timeout=200) == "True\n"


@pytest.mark.xfail(strict=True, reason="only pickle's own form of a set, which has no order, supports a cycle")
def test_set_whose_members_refer_to_it_has_the_order_of_the_client(project):
    analysis = project.load_cell("""
        import dataclasses
        @dataclasses.dataclass(frozen=True)
        class Trigger:
            name: str
            def get_share(self): return 1 / len(TRIGGERS)
        TRIGGERS = {Trigger(name) for name in "abcdefghijklmnopqrstuvwxyz"}
        for index in range(1000): TRIGGERS.add(index), TRIGGERS.add(-index - 1)
        for index in range(-1000, 1000): TRIGGERS.remove(index)
        def process(events): return ["".join(item.name for item in TRIGGERS)]
    """)
    assert project.compute_outputs(analysis) == analysis(None) * 3


@pytest.mark.xfail(strict=True, reason="only the client's secret shows that a difference does not depend on it")
def test_variable_that_describes_the_machine_needs_no_ptrace(project, monkeypatch):
    monkeypatch.setattr("livehist.shipping.bundle.get_hash_secret", lambda: b"\3" * 24)
    monkeypatch.setattr("livehist.worker.executors.templates.build_interpreter_arguments", lambda _: [])
    source = "import sys\nMAIN = str(sys.modules['__main__'].__spec__)\ndef process(events): return bool(MAIN) + 0"
    assert project.compute_outputs(project.load_module(source)) == 3


@pytest.mark.xfail(
    strict=True, reason="a file that differs in each import cannot be told from one that the client wrote"
)
def test_import_may_write_a_temporary_file_with_its_time(project, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(project.directory))
    analysis = project.load_module("""
        import pathlib, tempfile, time
        PATH = pathlib.Path(tempfile.mkdtemp(), "log.txt")
        PATH.write_text(str(time.time_ns()))
        def process(events): return int(PATH.exists())
    """)
    assert project.compute_outputs(analysis) == 3
