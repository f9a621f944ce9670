"""Clients start with the hash seed 0, and no other program of the environment changes."""

import asyncio
import os
import pty
import subprocess
import sys
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from livehist.worker.executors import environments
from livehist.worker.executors.environments import MAX_STARTED_COUNT, EnvironmentKey, EnvironmentTemplates

PROBE = "import sys; print('random' if sys.flags.hash_randomization else 'seeded', flush=True)\n"
CLIENT = f"import os, livehist\n{PROBE}"
VARIABLES = {name: value for name, value in os.environ.items() if name != "PYTHONHASHSEED"}
SOURCE_BY_PATH = {
    "client.py": CLIENT,
    "marked.py": "\ufefffrom livehist import connect\r\n" + PROBE,
    "other.py": f"# import livehist\nif False: import livehist_plugin\n{PROBE}",
    "indirect.py": f"from package import runner\n{PROBE}",
    "package/__init__.py": "",
    "package/__main__.py": f"from . import runner\n{PROBE}",
    "package/runner.py": "from .cluster import connect",
    "package/cluster.py": "def connect():\n    import livehist.errors",
    "bin/livehist": PROBE,
    "bin/ipython": PROBE,
    "bin/jupyter-lab": PROBE,
}


@pytest.fixture
def run_python(tmp_path):
    for name, source in SOURCE_BY_PATH.items():
        (path := tmp_path / name).parent.mkdir(exist_ok=True)
        path.write_text(source)

    def run_python(*arguments, variables=None, **options):
        environment = VARIABLES | {"IPYTHONDIR": str(tmp_path)} | (variables or {})
        options.setdefault("input", None if "stdin" in options else "")
        command = [sys.executable, *arguments]
        process = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, **options)
        assert process.returncode == 0, process.stderr
        return process

    return run_python


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        *((text.split(), "seeded") for text in ("client.py -c", "marked.py", "indirect.py", "-u -X dev client.py")),
        *((text.split(), "seeded") for text in ("-m client", "-Bmclient", "-m package", "-m IPython other.py")),
        *((text.split(), "seeded") for text in ("bin/livehist run", "bin/ipython", "-i other.py")),
        *((text.split(), "random") for text in ("other.py client.py", "-m other", "-E client.py", "-R client.py")),
        *((text.split(), "random") for text in ("bin/livehist worker", "bin/livehist web", "bin/jupyter-lab")),
        (["-c", CLIENT], "seeded"),
        (["-c", PROBE], "random"),
    ],
)
def test_only_clients_are_restarted_and_run_once(run_python, arguments, expected):
    assert run_python(*arguments).stdout.split() == [expected]


@pytest.mark.parametrize("arguments", [[], ["-"], ["/dev/stdin"]])
def test_piped_source_is_not_consumed(run_python, arguments):
    assert run_python(*arguments, input=CLIENT).stdout == "random\n"


def test_interpreter_on_a_terminal_is_restarted(run_python):
    controller, terminal = pty.openpty()
    os.write(controller, f"{PROBE}exit()\n".encode())
    try:
        assert "seeded" in run_python("-q", stdin=terminal, variables={"PYTHON_BASIC_REPL": "1"}, timeout=60).stdout
    finally:
        os.close(controller)
        os.close(terminal)


@pytest.mark.parametrize("seed", ["random", "7"])
def test_explicit_seed_is_respected(run_python, seed):
    assert run_python("client.py", variables={"PYTHONHASHSEED": seed}).stdout == "random\n"


def test_restart_changes_neither_the_variables_nor_other_subprocesses(run_python, tmp_path):
    (tmp_path / "parent.py").write_text(
        "import multiprocessing, os, subprocess, sys, livehist\n"
        "if __name__ == '__main__':\n"
        "    print([name for name in os.environ if 'SEED' in name or 'RESTARTED' in name], flush=True)\n"
        "    subprocess.run([sys.executable, 'other.py'])\n"
        "    for method in ('spawn', 'forkserver'):\n"
        "        with multiprocessing.get_context(method).Pool(1) as pool:\n"
        "            print(pool.apply(hash, ['text']) == hash('text'))\n"
    )
    assert run_python("parent.py").stdout.split() == ["[]", "random", "True", "True"]


def test_late_processing_of_the_pth_file_does_not_restart(run_python):
    directory = f"lib/python{sys.version_info.major}.{sys.version_info.minor}/site-packages"
    source = "if False: import livehist\nimport site, sys\nprint('once', flush=True)\nsite.addsitedir(sys.argv[1])\n"
    process = run_python("-S", "-c", source + PROBE, os.path.join(sys.prefix, directory))
    assert process.stdout.split() == ["once", "random"]


@pytest.mark.parametrize(("seed", "count"), [("random", 1), ("0", 0)])
def test_unseeded_client_is_told_the_remedy_once(run_python, seed, count):
    source = "from livehist.shipping.bundle import build_bundle; build_bundle(len); build_bundle(len)"
    process = run_python("-W", "error", "-c", source, variables={"PYTHONHASHSEED": seed})
    assert process.stderr.count("PYTHONHASHSEED=0") == count


def test_unseeded_templates_replace_only_expired_ones_and_those_of_their_user(monkeypatch):
    def create_templates(*_):
        now, methods = time.monotonic(), {"get_template": mock.AsyncMock(), "close": mock.AsyncMock()}
        return SimpleNamespace(created_at=now, used_at=now - 60, is_in_use=False, **methods)

    async def start_templates():
        started = EnvironmentTemplates(None, None, node_secret=b"node")
        await started.get_templates(seeded_key := EnvironmentKey("", (), b""), None)
        keys = [EnvironmentKey(f"user{index}", (), bytes([index])) for index in range(1, MAX_STARTED_COUNT + 2)]
        templates = [await started.get_templates(key, None) for key in keys]
        started.limit_unseeded_templates()
        assert started.list_keys(is_unseeded=True) == keys[:-1]

        await started.get_templates(second_key := keys[1]._replace(hash_secret=b"second"), None)
        templates[2].used_at -= environments.MAX_UNUSED_SECONDS
        await started.get_templates(keys[-1], None)
        started.limit_unseeded_templates()
        assert started.list_keys(is_unseeded=True) == [keys[0], *keys[3:-1], second_key, keys[-1]]
        assert started.list_keys(is_unseeded=False) == [seeded_key]

    monkeypatch.setattr(environments, "Templates", create_templates)
    asyncio.run(start_templates())
