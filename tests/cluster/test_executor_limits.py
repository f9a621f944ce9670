"""An executor's limits and its end cover all its descendants, and every kind of file."""

import ctypes
import errno
import functools
import mmap
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

import livehist
from livehist.testing.generator import generate_dataset

ALLOCATION = "import time; blocks = [bytearray(b'1') * (100 << 20) for _ in range(8)]; time.sleep(60)"
COMMAND_PREFIXES = {"group": ["timeout", "100"], "orphan": ["setsid", "--fork"]}
FILE_BYTES = 50 << 20


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    sites = {"cern": tmp_path_factory.mktemp("data")}
    generate_dataset(sites, "dy", file_count=1, event_count=10)
    limits = {"executor_scratch_limit_bytes": 64 << 20, "executor_memory_limit_bytes": 512 << 20}
    with livehist.LocalCluster(sites, 1, node_settings={"worker": limits}) as cluster:
        cluster.connect().register_dataset("dy", "dy/*.root")
        yield cluster


def run_query(cluster, function, *arguments):
    query = cluster.connect("user_a").submit(functools.partial(function, *arguments), "dy", max_events=1)
    return query.result(120).outputs


def wait_until(predicate):
    deadline = time.monotonic() + 30
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def allocate_in_descendant(prefix, events):
    subprocess.Popen([*prefix, sys.executable, "-c", ALLOCATION])
    time.sleep(20)
    return 1


def fill_memory_files(events):
    for _ in range(16):
        os.write(os.memfd_create("filler"), bytes(FILE_BYTES))
    time.sleep(20)
    return 1


def fill_detached_segments(segment_count, duration, events):
    libc = ctypes.CDLL(None, use_errno=True)
    libc.shmat.restype = ctypes.c_void_p
    for _ in range(segment_count):
        if (segment_id := libc.shmget(0, FILE_BYTES, 0o600)) < 0:
            return {ctypes.get_errno()}
        ctypes.memset(address := libc.shmat(segment_id, None, 0), 1, FILE_BYTES)
        libc.shmdt(ctypes.c_void_p(address))
    with mmap.mmap(-1, segment_count * FILE_BYTES) as mapping:
        for _ in range(segment_count):
            mapping.write(bytes(FILE_BYTES))
        time.sleep(duration)
    return {0}


def start_descendant(prefix, duration, exits, events):
    subprocess.Popen([*prefix, "sleep", duration])
    time.sleep(1)
    return os._exit(1) if exits else 1


def fill_numba_directory(events):
    for index in range(3):
        Path(os.environ["NUMBA_CACHE_DIR"], f"{index}.filler").write_bytes(bytes(FILE_BYTES))
    time.sleep(20)
    return 1


@pytest.mark.parametrize("kind", COMMAND_PREFIXES)
def test_memory_of_a_descendant_counts(cluster, kind):
    with pytest.raises(livehist.LivehistError, match="memory limit"):
        run_query(cluster, allocate_in_descendant, COMMAND_PREFIXES[kind])


def test_memory_files_count_or_are_unavailable(cluster):
    with pytest.raises(livehist.LivehistError, match="not implemented" if os.geteuid() else "memory limit"):
        run_query(cluster, fill_memory_files)


def test_detached_system_v_memory_adds_to_shared_mappings(cluster):
    if (result := run_query(cluster, fill_detached_segments, 2, 1)) == {errno.ENOSYS}:
        pytest.skip("without a mount namespace, executors have no System V shared memory")
    assert result == {0}
    with pytest.raises(livehist.LivehistError, match="memory limit"):
        run_query(cluster, fill_detached_segments, 6, 20)


@pytest.mark.parametrize(("kind", "exits"), [("group", False), ("orphan", False), ("orphan", True)])
def test_no_descendant_outlives_its_executor(cluster, kind, exits):
    duration = f"90.{os.getpid()}{len(kind)}{exits:d}"
    try:
        run_query(cluster, start_descendant, COMMAND_PREFIXES[kind], duration, exits)
    except livehist.LivehistError:
        assert exits
    wait_until(lambda: not any(duration in (item.info["cmdline"] or ()) for item in psutil.process_iter(["cmdline"])))


def test_numba_directory_counts_as_scratch_space(cluster):
    with pytest.raises(livehist.LivehistError, match="scratch_limit"):
        run_query(cluster, fill_numba_directory)
    walk_state = functools.partial(os.walk, cluster.state_directory)
    wait_until(lambda: not any(name.endswith(".filler") for _, _, names in walk_state() for name in names))


def wait_for_background_process(events):
    pid = int(subprocess.check_output("sleep 0.5 >/dev/null & echo $!", shell=True))
    start_time = time.monotonic()
    while os.path.exists(f"/proc/{pid}") and time.monotonic() < start_time + 30:
        time.sleep(0.05)
    return {time.monotonic() < start_time + 30}


def test_background_process_is_reaped_while_its_analysis_runs(cluster):
    assert run_query(cluster, wait_for_background_process) == {True}


def keep_orphan(events):
    path = Path(os.environ["TMPDIR"], "done")
    subprocess.run(["setsid", "--fork", "sh", "-c", 'sleep 1; touch "$0"', path], check=True)
    deadline = time.monotonic() + 30
    while not path.exists() and time.monotonic() < deadline:
        time.sleep(0.05)
    return {path.exists()}


def test_orphan_runs_for_as_long_as_its_executor(cluster):
    assert run_query(cluster, keep_orphan) == {True}


def use_manager(events):
    with multiprocessing.Manager() as manager:
        return sum(manager.list([1, 2]))


def test_multiprocessing_can_create_its_sockets(cluster):
    assert run_query(cluster, use_manager) == 3


UNPRIVILEGED_PROGRAM = """
import os, sys, livehist

def create_memory_file(events):
    try:
        return {os.memfd_create("file")}
    except OSError as error:
        return {error.strerror}

with livehist.LocalCluster({"cern": sys.argv[1]}, 1) as cluster:
    print(os.geteuid(), cluster.connect().submit(create_memory_file, {"dy": ["dy/*.root"]}).result(120).outputs)
"""


def test_unprivileged_worker_runs_analyses_without_memory_files(tmp_path, require_program):
    prefix = [require_program("unshare"), "--map-user=1000", "--map-group=1000"]
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("this kernel does not permit user namespaces")
    generate_dataset({"cern": tmp_path}, "dy", file_count=1, event_count=10)
    output = subprocess.check_output([*prefix, sys.executable, "-c", UNPRIVILEGED_PROGRAM, tmp_path], text=True)
    assert output == "1000 {'Function not implemented'}\n"
