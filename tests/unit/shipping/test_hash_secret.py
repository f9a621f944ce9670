"""An analysis runs with the hash secret of its client."""

import asyncio
import contextlib
import os
import subprocess
import sys
from types import SimpleNamespace
from unittest import mock

import pytest

import livehist
from livehist.errors import LivehistError, QueryFailedError, UnavailableError
from livehist.local import run
from livehist.system.confined_command import confine_command
from livehist.system.hash_secret import HASH_SECRET_BYTES, build_interpreter_arguments, get_hash_secret
from livehist.worker.executors import pool
from livehist.worker.executors.environments import EnvironmentKey, EnvironmentTemplates
from livehist.worker.executors.templates import Templates
from tests.unit.execution_fixtures import create_project  # noqa: F401
from tests.unit.storage_fakes import run_with_virtual_clock

requires_random_secret = pytest.mark.skipif(not any(get_hash_secret()), reason="executors have this process's secret")
HEADER = "import enum, functools, hist, numpy\nLETTERS = 'abcdefghijklmnopqrstuvwxyz'\n"


@pytest.fixture(name="forbid_ptrace")
def replace_probe(monkeypatch):
    """Queries then get the hash seed 0, as in a cluster with a worker that forbids ptrace."""
    monkeypatch.setattr("livehist.local.run.can_set_hash_secret", lambda: False)


@pytest.mark.parametrize("is_confined", [False, True])
def test_interpreter_starts_with_the_given_secret(is_confined):
    interpreter = confine_command([sys.executable], [], [livehist.__path__[0]], []) if is_confined else [sys.executable]
    source = "import json; from livehist.system.hash_secret import *; print(hash('keys'), get_hash_secret().hex())"
    command = [*interpreter, *build_interpreter_arguments(get_hash_secret()), "-c", source]
    output = subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": "0"}, text=True, timeout=60)
    assert output.split() == [str(hash("keys")), get_hash_secret().hex()]


def test_interpreter_does_not_start_if_its_tracer_is_killed():
    source = "from livehist.system import hash_secret as module; import os; "
    source += "module._write_secret = lambda *_: os.kill(os.getpid(), 9); module.main()"
    command = [sys.executable, "-c", source, get_hash_secret().hex(), "-c", "import time; time.sleep(30)"]
    assert subprocess.run(command, timeout=60).returncode == -9


@pytest.mark.parametrize(
    ("statements", "expression"),
    [
        ("CODES = list(map(ord, set(LETTERS)))", "dict(zip(set(LETTERS), CODES))"),
        ("CODES = {hash(name): name for name in LETTERS}", "CODES.get(hash('a'))"),
        ("NAMES = set(LETTERS)", "list(NAMES)"),
        ("NAMES = set(LETTERS)", "len(NAMES), sorted(NAMES, key=len)"),
        ("class Options: names = frozenset(LETTERS)", "'a' in Options.names, list(Options.names)"),
        ("NAMES = set(LETTERS)\nAXIS = hist.axis.StrCategory(list(NAMES))", "list(AXIS), list(NAMES)"),
        ("TABLE = numpy.outer([ord(name) for name in set(LETTERS)], numpy.ones(9000))", "TABLE[:, 0].tolist()"),
        ("Channel = enum.IntEnum('Channel', list(set(LETTERS)))", "[item.name for item in Channel]"),
        (
            "class Cut: pass\nCUTS = [type(name, (Cut,), {}) for name in set(LETTERS)]",
            "[item.__name__ for item in Cut.__subclasses__()]",
        ),
        ("get_names = functools.cache(lambda: list(set(LETTERS)))", "get_names(), list(set(LETTERS))"),
        ("RUNS = {316000, 317080, 319456, 320008, 321000}", "list(RUNS)"),
    ],
)
def test_outputs_equal_those_of_the_client(project, statements, expression):
    analysis = project.load_module(f"{HEADER}{statements}\ndef process(events): return [repr(({expression}))]")
    expected = analysis(None)
    assert project.compute_outputs(analysis) == expected * 3


def test_analysis_cannot_catch_the_change_of_secret(project):
    analysis = project.load_module("""
        import functools
        get_names = functools.cache(lambda: list(set("abcdefghijklmnopqrstuvwxyz")))
        def process(events):
            try: return ["".join(get_names())]
            except BaseException: return [""]
    """)
    expected = analysis(None)
    assert project.compute_outputs(analysis) == expected * 3


@pytest.mark.parametrize(
    "runs", ["{316000, 317080, 319456, 320008, 321000}", "set(range(0, 4000, 40)) - {80}", "SPARSE"]
)
def test_set_that_chunks_modify_starts_each_with_its_imported_order(project, runs):
    analysis = project.load_module(f"""
        SPARSE = set(range(0, 4000, 40))
        for run in range(200, 3800, 40): SPARSE.remove(run)
        RUNS = {runs}
        ORDER = list(RUNS)
        def process(events):
            is_equal = list(RUNS) == ORDER
            RUNS.update(range(1000))
            return [is_equal]
    """)
    assert project.compute_outputs(analysis) == [True] * 3


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("expression", ["set(LETTERS)", "[hash('a')]", "dict.fromkeys(LETTERS).keys() - ['a']"])
def test_value_that_only_a_function_computes_equals_that_of_the_client(project, load, expression):
    analysis = getattr(project, load)(f"{HEADER}def process(events): return list({expression})")
    assert project.compute_outputs(analysis) == analysis(None) * 3


def test_chunks_that_do_not_call_a_cached_function_agree_with_those_that_do(project):
    analysis = project.load_module("""
        import functools
        get_names = functools.cache(lambda: list(set("abcdefghijklmnopqrstuvwxyz")))
        def process(events): return events.x[0] == 20 and get_names() and {hash("a")} or {hash("a")}
    """)
    analysis.__globals__["get_names"]()
    assert project.compute_outputs(analysis) == {hash("a")}


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize(
    ("statements", "expression"),
    [
        ("NAMES = set(LETTERS)", "list(NAMES)"),
        ("NAMES = frozenset(LETTERS); ALIAS = [NAMES]", "list(NAMES), ALIAS[0] is NAMES"),
        ("CONFIG = {'mu': (1, set(LETTERS))}", "list(CONFIG['mu'][1])"),
        ("class Options: names = set(LETTERS)", "list(Options.names)"),
        ("class Options: __slots__ = 'names'\nOPTIONS = Options(); OPTIONS.names = set(LETTERS)", "[*OPTIONS.names]"),
        ("import types; OPTIONS = types.SimpleNamespace(names=set(LETTERS))", "list(OPTIONS.names)"),
        ("def list_names(names=set(LETTERS)): return list(names)", "list_names()"),
        ("list_names = (lambda names: lambda: list(names))(set(LETTERS))", "list_names()"),
        ("NAMES = list(set(LETTERS))", "NAMES"),
        ("import sys; MAIN = str(sys.modules['__main__'].__spec__)", "len(MAIN)"),
        ("", "sorted(set(LETTERS))"),
    ],
)
def test_variables_equal_those_of_the_client_without_ptrace(project, forbid_ptrace, load, statements, expression):
    analysis = getattr(project, load)(f"{HEADER}{statements}\ndef process(events): return [repr(({expression}))]")
    assert project.compute_outputs(analysis) == analysis(None) * 3


@requires_random_secret
@pytest.mark.parametrize(
    ("statements", "expression"),
    [
        ("CODES = list(map(ord, set(LETTERS)))", "dict(zip(set(LETTERS), CODES))"),
        ("CODES = numpy.outer([ord(name) for name in set(LETTERS)], numpy.ones(9000))", "CODES[0, 0]"),
    ],
)
def test_two_orders_are_not_combined_without_ptrace(project, forbid_ptrace, statements, expression):
    analysis = project.load_module(f"{HEADER}{statements}\ndef process(events): return {expression}")
    with pytest.raises(QueryFailedError, match=r"analysis\.CODES has another value.*PYTHONHASHSEED=0"):
        project.compute_outputs(analysis)


@requires_random_secret
def test_library_template_counts_toward_the_memory_of_its_environment(project, monkeypatch):
    monkeypatch.setattr("livehist.shipping.bundle.get_hash_secret", lambda: b"\2" * HASH_SECRET_BYTES)  # A new one.
    source = f"{HEADER}NAMES = list(set(LETTERS))\ndef process(events): return NAMES"
    project.compute_outputs(project.load_module(source))
    local_pool = run._get_local_pool(os.getpid())._pool
    byte_count = local_pool._count_environment_bytes()
    source = "import analysis\ndef process(events):\n import correctionlib.schemav2\n return analysis.NAMES"
    project.compute_outputs(project.load_cell(source))
    assert local_pool._count_environment_bytes() > byte_count + (20 << 20)


def test_template_that_failed_to_start_is_started_again_at_once(project, monkeypatch):
    run._get_local_pool(os.getpid())
    arguments = iter([["-c", "raise SystemExit(1)"], build_interpreter_arguments(secret := b"\4" * HASH_SECRET_BYTES)])
    monkeypatch.setattr("livehist.shipping.bundle.get_hash_secret", lambda: secret)
    monkeypatch.setattr("livehist.worker.executors.templates.build_interpreter_arguments", lambda _: next(arguments))
    monkeypatch.setattr("livehist.worker.executors.environments.FAILURE_SECONDS", 10_000.0)
    analysis = project.load_module("NAMES = set('abc')\ndef process(events): return len(list(NAMES))")
    with contextlib.suppress(LivehistError):  # `run_local` may report the first failure.
        project.compute_outputs(analysis)
    assert project.compute_outputs(analysis) == 9


@run_with_virtual_clock
async def test_killed_template_of_an_environment_is_started_again_at_once(tmp_path, monkeypatch):
    async def evict_environments():
        return True

    store = SimpleNamespace(
        open_environment=lambda _: contextlib.nullcontext(tmp_path), evict_environments=evict_environments
    )
    start = mock.AsyncMock(side_effect=[UnavailableError("killed"), None])
    # The pool of `run_local` may call `Templates.get_template` from its own thread, so only a subclass is patched.
    templates_class = type("MockTemplates", (Templates,), {"get_template": start})
    monkeypatch.setattr("livehist.worker.executors.environments.Templates", templates_class)
    environments, key = EnvironmentTemplates(None, store), EnvironmentKey("user", ("scales==1.0",), b"")
    with pytest.raises(UnavailableError, match="killed"):
        await environments.get_templates(key, tmp_path)
    await asyncio.sleep(1)
    assert await environments.get_templates(key, tmp_path)


def test_start_of_a_template_for_a_secret_does_not_count_toward_chunk_timeout(project, monkeypatch):
    def record_timeout(seconds):
        timeouts.append(seconds)
        return limit_running_time(seconds)

    run._get_local_pool(os.getpid())
    timeouts, limit_running_time = [], pool.limit_running_time
    monkeypatch.setattr(pool.ExecutorPool, "prepare_environment", mock.AsyncMock())  # As on a worker.
    monkeypatch.setattr(pool, "limit_running_time", record_timeout)
    monkeypatch.setattr("livehist.shipping.bundle.get_hash_secret", lambda: b"\5" * HASH_SECRET_BYTES)
    assert project.compute_outputs(lambda _: 1, chunk_timeout=100) == 3
    assert timeouts[0] == pool.START_TIMEOUT_SECONDS
