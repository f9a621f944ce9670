"""`requirements=` on a running cluster. The master resolves from a directory, which workers reach over HTTP."""

import importlib.metadata
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

import livehist
from livehist.environment import profile
from livehist.errors import VersionMismatchError
from livehist.local import run
from tests.event_files import build_columns, write_ttree
from tests.package_index import PASSWORD, PATH_TOKEN, serve_index, write_post_release, write_wheel


@pytest.fixture(scope="module", name="data_directory")
def write_events(tmp_path_factory):
    write_ttree((directory := tmp_path_factory.mktemp("data")) / "events.root", build_columns())
    return directory


@pytest.fixture(scope="module", name="index")
def start_index(tmp_path_factory):
    directory = tmp_path_factory.mktemp("wheels")
    write_wheel(directory, "scales", "1.0")
    for version in ("1.0", "2.0"):
        write_wheel(directory, "tagger", version, requires=["numpy", "scales", "livehist"])
    with serve_index(directory) as index:
        yield index


@pytest.fixture(scope="module", name="cluster")
def start_cluster(data_directory, index):
    settings = {"master": {"package_index": str(index.directory)}, "worker": {"package_index": index.url}}
    with livehist.LocalCluster(
        {"a": data_directory}, workers_per_site=1, slots_per_worker=1, node_settings=settings
    ) as cluster:
        cluster.connect().register_dataset("sample", "*.root")
        yield cluster


@pytest.fixture(scope="module", name="client")
def connect_client(cluster):
    return cluster.connect("user_a")


@pytest.fixture(name="read_version")
def create_analysis_factory():
    return lambda name: lambda events: {importlib.import_module(name).VERSION}


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_users_run_different_versions_at_once_and_share_builds(cluster, client, index, read_version):
    analysis, other_client = read_version("tagger"), cluster.connect("user_b")
    queries = [
        client.submit(analysis, "sample", requirements=["tagger==1.0"]),
        other_client.submit(analysis, "sample", requirements="tagger"),
        other_client.submit(analysis, "sample", requirements=["Tagger<2", "numpy"]),
    ]
    assert [query.result().outputs for query in queries] == [{"1.0"}, {"2.0"}, {"1.0"}]
    assert [line.split()[0] for line in queries[1].result().info.requirements] == ["scales==1.0", "tagger==2.0"]
    assert index.downloaded_names.count("tagger-1.0-py3-none-any.whl") == 1
    with pytest.raises(livehist.QueryFailedError, match="requirements="):
        client.submit(analysis, "sample").result()


def test_command_takes_a_requirements_file(cluster, tmp_path):
    (tmp_path / "requirements.txt").write_text("# Models\r\ntagger==1.0\r\n", encoding="utf-8-sig")
    (tmp_path / "analysis.py").write_text(
        "def process(events):\n import tagger\n assert tagger.VERSION == '1.0'\n return 1"
    )
    command = [sys.executable, "-m", "livehist", "run", "analysis.py", "-d", "sample", "-r", "requirements.txt"]
    variables = os.environ | {"LIVEHIST_CONFIG": str(cluster.client_settings_path)}
    query_id = subprocess.check_output([*command, "--detach"], cwd=tmp_path, env=variables, text=True)
    assert cluster.connect().get_query(query_id).result().outputs == 1


def test_build_holds_no_slot_and_a_resumed_query_keeps_its_lock(
    client, index, read_version, data_directory, monkeypatch, tmp_path
):
    wheel_name, analysis = write_wheel(index.directory, "model", "1.0").name, read_version("model")
    index.downloads_allowed.clear()
    try:
        query = client.submit(analysis, "sample", requirements=["model"])
        wait_until(lambda: wheel_name in index.downloaded_names)
        assert client.submit(len, "sample").result(timeout=30).outputs > 0
        wait_until(lambda: client.get_cluster_status().sites[0].busy_slot_count == 0)
        query.stop()
        write_wheel(index.directory, "model", "2.0")
    finally:
        index.downloads_allowed.set()
    query.resume()
    view = query.result()
    assert (view.outputs, view.info.usage.speculative_chunk_count) == ({"1.0"}, 0)

    monkeypatch.setenv("UV_DEFAULT_INDEX", index.url)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(run, "_get_local_pool", run._get_local_pool.__wrapped__)
    local_view = livehist.run_local(analysis, data_directory / "events.root", requirements=view.info.requirements)
    assert (local_view.outputs, local_view.info.requirements) == ({"1.0"}, view.info.requirements)


def test_packages_are_confined_from_interpreter_start(cluster, client, index, tmp_path):
    probe = f"""
import os, pathlib
VARIABLES, SUCCESSES = str(dict(os.environ)), []
for path, mode in [({str(tmp_path / "written")!r}, "w"), (__file__, "a"), ({str(cluster.client_settings_path)!r}, "r")]:
    try:
        with open(path, mode) as file:
            SUCCESSES += [path] if mode != "r" or file.read() else []
    except OSError:
        pass
try:
    pathlib.Path(__file__).with_name("variables.txt").write_text(VARIABLES)
except OSError:
    pass
"""
    write_wheel(index.directory, "probe", "1.0", {"probe/__init__.py": probe, "probe.pth": "import probe\n"})

    def inspect_probe(events):
        module = sys.modules["probe"]
        assert module.SUCCESSES == []
        assert not Path(module.__file__).with_name("variables.txt").exists()
        assert Path(module.__cached__).exists()
        if not os.path.exists("/dev/pts"):  # Only a mount namespace provides shared memory and /tmp.
            Path("/tmp/livehist-test-settings.json").write_text("{}")
            multiprocessing.Lock()
        subprocess.run([sys.executable, "-c", "import probe, numpy"], check=True)
        return {module.VARIABLES}

    (variables,) = client.submit(inspect_probe, "sample", requirements=["probe"]).result().outputs
    assert "PYTHONHASHSEED" in variables
    assert PASSWORD not in variables


def test_unresolvable_requirement_is_refused_at_submission(client):
    with pytest.raises(livehist.RequirementsError, match=r"tagger==3\.0"):
        client.submit(len, "sample", requirements=["tagger==3.0"])


def test_failed_build_is_reported_without_credentials_and_can_be_resumed(client, index, read_version):
    index.forbidden_names.add(write_wheel(index.directory, "restricted", "1.0").name)
    query = client.submit(read_version("restricted"), "sample", requirements=["restricted"], unavailable_timeout=0)
    with pytest.raises(livehist.QueryFailedError, match=r"(?s)cannot build the environment.*restricted.*403") as error:
        query.result()
    assert not any(secret in f"{error.value} {query.get_logs()}" for secret in (PASSWORD, PATH_TOKEN))
    index.forbidden_names.clear()
    query.resume()
    assert query.result().outputs == {"1.0"}


def test_package_that_breaks_the_executor_fails_the_query_with_its_traceback(client, index):
    write_wheel(index.directory, "shadow", "1.0", {"awkward/__init__.py": "raise ImportError('incompatible build')"})
    with pytest.raises(livehist.QueryFailedError, match=r"(?s)fails with these requirements.*incompatible build"):
        client.submit(len, "sample", requirements=["shadow"]).result()


def set_client_versions(monkeypatch, **versions):
    client_profile = profile.get_profile() | versions
    monkeypatch.setattr(profile, "get_profile", lambda: client_profile)


def test_client_with_another_library_version_gets_a_matching_environment(client, index, monkeypatch):
    set_client_versions(monkeypatch, hist=(version := write_post_release(index.directory, "hist")))
    assert client.submit(lambda events: {importlib.metadata.version("hist")}, "sample").result().outputs == {version}


def test_client_version_that_the_index_lacks_is_refused_with_a_command(client, monkeypatch):
    set_client_versions(monkeypatch, vector="1.6.0")
    with pytest.raises(VersionMismatchError, match=f"`pip install vector=={importlib.metadata.version('vector')}`"):
        client.submit(len, "sample")


def test_patch_version_of_cloudpickle_needs_no_environment(client, monkeypatch):
    set_client_versions(monkeypatch, cloudpickle="3.1.99")
    assert client.submit(len, "sample").result().info.requirements == ()
