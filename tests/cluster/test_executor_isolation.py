"""What an analysis can read and write on a running cluster."""

import contextlib
import multiprocessing
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import pytest

import livehist
from tests.event_files import build_columns, write_ttree
from tests.storage_servers import share_xrootd_key, start_xrootd_server

COLUMNS = build_columns()


@pytest.fixture(scope="module", name="directory")
def create_files(tmp_path_factory):
    directory = tmp_path_factory.mktemp("isolation")
    for name in ("data", "home", "home/corrections"):
        (directory / name).mkdir()
    for name in ("home/private.txt", "home/corrections/muon.json", "token", "unshipped.json"):
        (directory / name).write_text("content")
    (directory / "data/linked.root").symlink_to(write_ttree(directory / "home/events.root", COLUMNS))
    return directory


@pytest.fixture(scope="module", name="cluster")
def start_cluster(directory):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("HOME", str(directory / "home"))
        monkeypatch.setenv("BEARER_TOKEN_FILE", str(directory / "token"))
        monkeypatch.setenv("WORKER_SECRET", "worker-value")
        cluster = livehist.LocalCluster(
            {"a": directory / "data"},
            workers_per_site=1,
            node_settings={"worker": {"readable_paths": [str(directory / "home/corrections")]}},
        )
    with cluster:
        cluster.connect().register_dataset("sample", "*.root")
        yield cluster


def compute_outputs(client, analysis, **options):
    return client.submit(analysis, "sample", **options).result(timeout=60).outputs


def list_readable_names(client, directory, names):
    def read_files(events):
        readable_names = []
        for name in names:
            with contextlib.suppress(OSError):
                readable_names += [name] if (directory / name).read_bytes() else []
        return {"names": readable_names}

    return compute_outputs(client, read_files)["names"]


def test_home_files_are_readable_only_by_the_account_owner_and_credentials_by_nobody(cluster, directory):
    names = ["unshipped.json", "home/corrections/muon.json", "home/private.txt", "token"]
    assert list_readable_names(cluster.connect("user_b"), directory, names) == names[:2]
    assert list_readable_names(cluster.connect(), directory, names) == names[:3]


def test_input_that_links_into_the_hidden_home_directory_is_read(cluster):
    pt_values = compute_outputs(cluster.connect("user_b"), lambda events: [str(events.Muon_pt.tolist())])
    assert pt_values == [str(COLUMNS.Muon_pt.tolist())]


def test_input_cannot_be_overwritten_through_a_link(cluster, directory):
    with pytest.raises(livehist.QueryFailedError, match=r"linked\.root"):
        compute_outputs(cluster.connect(), lambda events: (directory / "data/linked.root").write_text("skim"))


def test_scratch_space_and_subprocesses_work(cluster):
    def use_scratch_space(events):
        if not os.path.exists("/dev/pts"):  # Only a mount namespace provides shared memory.
            multiprocessing.Lock()
        with tempfile.TemporaryFile("w+") as file:
            subprocess.run([sys.executable, "-c", "import numpy; print(7)"], stdout=file, stderr=subprocess.DEVNULL)
            file.seek(0)
            return int(file.read())

    assert compute_outputs(cluster.connect("user_b"), use_scratch_space) == 7


def test_environment_equals_that_of_run_local(cluster, directory):
    def read_environment(events):
        node_variables = ("HOME", "NUMBA_CACHE_DIR", "TMPDIR", "XDG_CACHE_HOME", "XDG_CONFIG_HOME")
        with contextlib.suppress(PermissionError):
            assert b"worker-value" not in Path("/proc/self/environ").read_bytes()
        return {f"{name}={value}" for name, value in os.environ.items() if name not in node_variables}

    options = {"environment": {"YEAR": "2018"}}
    variables = compute_outputs(cluster.connect("user_b"), read_environment, **options)
    assert variables == livehist.run_local(read_environment, str(directory / "data/linked.root"), **options).outputs
    assert "YEAR=2018" in variables
    assert "WORKER_SECRET=worker-value" not in variables


def test_undeclared_variable_of_the_client_fails_the_query(cluster, monkeypatch):
    monkeypatch.setenv("CUT", "30")
    with pytest.raises(livehist.QueryFailedError, match="CUT is set on the client"):
        compute_outputs(cluster.connect(), lambda events: int(os.getenv("CUT", "0")))


def test_command_line_declares_variables(cluster, tmp_path):
    (tmp_path / "analysis.py").write_text(
        "import os\nA = os.getenv('A')\n"
        "def process(events): return {'code': int(A + os.getenv('B', '0') + os.getenv('C', '3'))}"
    )
    arguments = "run analysis.py -d sample --no-web --env A=1 --env B --unset-env C"
    environment = os.environ | {"LIVEHIST_URL": cluster.url, "LIVEHIST_TOKEN": cluster.token, "B": "2", "C": "9"}
    command = [sys.executable, "-m", "livehist", *arguments.split()]
    assert re.search("code +123", subprocess.check_output(command, cwd=tmp_path, env=environment, text=True))


def test_query_survives_the_death_of_its_reader_processes(cluster, tmp_path):
    def list_readers():
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if (
                    "livehist.executor.file_reader" in process.cmdline()
                    and process.parent().cmdline() == process.cmdline()
                ):
                    return [process, process.parent()]
        return []

    def count_events(events):
        events.Muon_pt.tolist()
        while not (tmp_path / "killed").exists():
            time.sleep(0.01)
        return len(events.tolist())

    query = cluster.connect("user_b").submit(count_events, "sample")
    deadline = time.monotonic() + 60
    while not (readers := list_readers()):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    for process in readers:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    (tmp_path / "killed").touch()
    assert query.result(timeout=60).outputs == len(COLUMNS)


def test_authenticated_storage_is_read_without_exposing_its_key(tmp_path, monkeypatch, require_program):
    with (
        share_xrootd_key(tmp_path / "keytab", monkeypatch, require_program) as config,
        start_xrootd_server(require_program, config) as server,
        livehist.LocalCluster({"a": server.url}, workers_per_site=1) as cluster,
    ):
        write_ttree(server.directory / "events.root", COLUMNS)
        client, url = cluster.connect("user_b"), server.url + "events.root"
        client.register_dataset("sample", "events.root")

        def read_events(events):
            from XRootD.client import File

            return {"event_count": len(events.Muon_pt.tolist()), "direct_open_count": int(File().open(url)[0].ok)}

        assert compute_outputs(client, read_events) == {"event_count": len(COLUMNS), "direct_open_count": 0}
        assert list_readable_names(client, tmp_path, ["keytab"]) == []
