import asyncio
import ctypes
import importlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress

import awkward as ak
import msgspec
import numba
import numpy as np
import psutil
import pytest
from pyroaring import BitMap

from benchmarks.timing import wait_until
from livehist.errors import UnavailableError
from livehist.events.reader import MAX_READAHEAD_COUNT
from livehist.model.chunks import Chunk
from livehist.model.queries import Code, FailureKind
from livehist.shipping.bundle import build_bundle
from livehist.tasks import run_all
from livehist.worker.derived.run_files import RunFiles
from livehist.worker.executors.output_capture import MAX_PRINTED_BYTES
from tests.unit.pool_fixtures import MAX_IDLE_COUNT, MEMORY_LIMIT_BYTES, start_node, wait_until_exited


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with start_node(tmp_path_factory.mktemp("node")) as node:
        yield node


def sum_columns(events):
    return int(ak.sum(events.x + events.y))


def collect_pids(events):
    return {os.getpid()}


def test_packet_has_outputs_coverage_and_usage(node):
    result = node.run_analysis(sum_columns)
    assert result.partial.outputs.to_user() == 3 * sum(range(40))
    assert list(result.partial.coverage) == [0, 1, 2, 3]
    assert result.usage.chunk_count == 4
    assert result.usage.node_bytes > 0


def test_compilation_counts_as_startup_time(node):
    def measure_compilation(events):
        (function := numba.njit(lambda: np.ones(2).sum()))()
        return function.get_metadata(())["timers"]["compiler_lock"]

    result = node.run_analysis(measure_compilation)
    assert result.usage.startup_seconds >= result.partial.outputs.to_user() > 0


def test_metadata_is_fresh_for_each_chunk(node):
    def analysis(events):
        text = json.dumps(events.metadata)
        events.metadata["year"] += 1
        return [text]

    expected = {"dataset": "dy", "filename": "a.root", "treename": "Events", "entrystart": 30, "entrystop": 40}
    assert json.loads(node.compute_outputs(analysis)[-1]) == expected | {"year": 2018}


def test_large_partial_is_transferred(node):
    outputs = node.compute_outputs(lambda events: np.arange(2e6) + events.x[0])
    np.testing.assert_array_equal(outputs, 4 * np.arange(2e6) + 60)


def test_ended_job_leaves_no_executor_scratch_file_or_descriptor(node):
    def analysis(events):
        return [os.getpid(), tempfile.mkstemp()[1]]

    def run_jobs(count):
        for index in range(count):
            pid, path, *_ = node.compute_outputs(analysis, job_id=f"ended{index}")
            assert os.path.exists(path) and f"ended{index}" in node.pool.list_job_ids()
            node.runner.get_loop().call_soon(node.pool.end_jobs, [f"ended{index}"])
            wait_until(lambda path=path: node.runner.run(asyncio.sleep(0.01)) or not os.path.exists(path))
            wait_until_exited(pid)
        return psutil.Process().num_fds()

    descriptor_count = run_jobs(2)
    assert run_jobs(15) < descriptor_count + 10


def test_executor_is_reused_only_within_its_job(node):
    pids = node.compute_outputs(collect_pids)
    assert node.compute_outputs(collect_pids) == pids
    assert node.compute_outputs(collect_pids, job_id="another") != pids
    assert node.compute_outputs(collect_pids, user="bob") != pids
    assert node.compute_outputs(lambda events: {os.getpid()}) != pids
    assert psutil.Process(pids.pop()).nice() == min(19, psutil.Process().nice() + 10)


def test_packet_that_waits_for_a_fork_takes_a_released_executor(node, monkeypatch):
    monkeypatch.setattr(node.pool._launcher, "_spare_count", 0)  # The spare is not replaced.
    for user in ("alex", "carol"):
        (pid,) = node.compute_outputs(collect_pids, user=user)
    job, template = node.build_job(collect_pids, user="carol"), psutil.Process(pid).parent()
    executors = set(template.children())

    async def run_packets(count):
        return [(await node.pool.execute_run(job, node.build_chunks(), {})).partial for _ in range(count)]

    template.suspend()
    try:
        first, second = node.runner.run(asyncio.wait_for(run_all([run_packets(3), run_packets(3)]), 60))
    finally:
        template.resume()
    assert [partial.outputs.to_user() for partial in first + second] == [{pid}] * 6
    node.compute_outputs(collect_pids, user="dave")  # Its fork follows all those that were requested before.
    assert len(set(template.children()) - executors) == 2


def test_template_forks_with_a_single_thread(node):
    (pid,) = node.compute_outputs(collect_pids)
    assert psutil.Process(pid).parent().num_threads() == 1


def test_library_is_imported_once_and_only_for_the_analyses_that_use_it(node):
    def use_pandas(events):
        import pandas

        is_modified, pandas.is_modified = hasattr(pandas, "is_modified"), True
        return {(os.getppid(), is_modified)}

    ((template_pid, is_modified),) = node.compute_outputs(use_pandas, job_id="first")
    assert not is_modified and node.compute_outputs(use_pandas, job_id="second") == {(template_pid, False)}
    assert node.compute_outputs(lambda events: {"pandas" in sys.modules}) == {False}
    os.kill(template_pid, signal.SIGKILL)
    wait_until_exited(template_pid)
    wait_until(lambda: psutil.Process(template_pid).num_threads() == 1)
    assert node.compute_outputs(use_pandas, job_id="third") != {(template_pid, False)}


def test_dynamically_imported_library_is_preloaded_for_the_users_later_queries(node):
    def import_pandas(events):
        was_imported = "pandas" in sys.modules
        importlib.import_module("pandas")
        return {was_imported}

    assert False in node.compute_outputs(import_pandas, user="importer", job_id="first")
    assert node.compute_outputs(lambda events: import_pandas(events), user="importer", job_id="second") == {True}
    assert False in node.compute_outputs(import_pandas, user="other", job_id="third")


def test_preloaded_coffea_template_serves_only_coffea_analyses(tmp_path):
    def inspect_template(events):
        import coffea

        return {(os.getppid(), hasattr(coffea, "lumi_tools"))}

    def use_xgboost(events):
        import xgboost  # noqa: F401

        return inspect_template(events)

    with start_node(tmp_path, preloads_coffea=True) as node:
        ((template_pid, is_preloaded),) = node.compute_outputs(inspect_template, job_id="coffea")
        ((child_pid, is_inherited),) = node.compute_outputs(use_xgboost, job_id="xgboost")
        assert is_preloaded and is_inherited and psutil.Process(child_pid).ppid() == template_pid
        assert node.compute_outputs(lambda events: {"coffea" in sys.modules}) == {False}


def test_unchanged_files_of_the_same_user_are_not_fetched_again(node, tmp_path):
    def read_table(user, revision, is_available):
        code, artifacts = build_bundle(lambda events: {(open("table.txt").read(), revision)}, table)  # noqa: SIM115
        node.artifacts |= artifacts
        if not is_available:
            del node.artifacts[dict(code.files)["table.txt"]]
        result = node.run_job(msgspec.structs.replace(node.build_job(sum_columns, user, str(revision)), code=code))
        return result.partial and result.partial.outputs.to_user()

    (table := tmp_path / "table.txt").write_text("old")
    assert read_table("editor", 1, is_available=True) == {("old", 1)}
    assert read_table("editor", 2, is_available=False) == {("old", 2)}
    assert read_table("stranger", 3, is_available=False) is None
    table.write_text("new")
    assert read_table("editor", 4, is_available=True) == {("new", 4)}
    paths = node.directory.glob("state/scratch/code/*/files/table.txt")
    shutil.rmtree(next(path for path in paths if path.read_text() == "new").parent)
    assert read_table("editor", 5, is_available=True) == {("new", 5)}


def test_least_recently_used_executor_is_evicted(node):
    pids = [node.compute_outputs(collect_pids, user=f"user{index}") for index in range(MAX_IDLE_COUNT + 1)]
    wait_until_exited(pids[0].pop())
    assert node.compute_outputs(collect_pids, user="user1") == pids[1]


def test_idle_executor_returns_a_heap_that_exceeds_the_limit_when_another_takes_its_slot(node, monkeypatch):
    monkeypatch.setattr("livehist.worker.executors.pool.MAX_UNTRIMMED_BYTES_PER_SLOT", 16 << 20)

    def analysis(events):
        np.ones(100 << 20, np.uint8)
        return {os.getpid()}

    process = psutil.Process(node.compute_outputs(analysis).pop())
    trimmed_bytes = process.memory_info().rss - (80 << 20)
    for user in ("bob", "carol"):
        node.compute_outputs(collect_pids, user=user)
    wait_until(lambda: process.memory_info().rss < trimmed_bytes)
    assert node.compute_outputs(analysis) == {process.pid}


def wait_for_spare_pids(node, libraries=()):
    launcher = node.pool._launcher
    template = node.runner.run(launcher.templates.get_template(frozenset(libraries)))

    def list_spare_pids():
        node.runner.run(asyncio.sleep(0.05))
        return {executor._pid for executor, parent in launcher._spares.items() if parent is template}

    wait_until(list_spare_pids)
    return list_spare_pids()


def test_spare_executor_serves_one_user_and_is_replaced_when_the_pool_is_idle(node):
    spare_pids = wait_for_spare_pids(node)
    pids = [node.compute_outputs(collect_pids, user=f"new{index}").pop() for index in range(len(spare_pids) + 1)]
    assert set(pids[:-1]) == spare_pids and pids[-1] not in spare_pids
    assert wait_for_spare_pids(node).isdisjoint(pids)


def test_busy_pool_replaces_its_spares_and_forks_those_of_the_last_library_template(node, monkeypatch):
    def analysis(events):
        import pandas

        return {os.getpid(), pandas.__name__}

    node.compute_outputs(analysis, user="first")
    monkeypatch.setattr(node.pool, "_slot_count", 0)  # No number of runs counts as idle.
    spare_pids = wait_for_spare_pids(node, ["pandas"])
    monkeypatch.undo()
    assert node.compute_outputs(analysis, user="second") in [{pid, "pandas"} for pid in spare_pids]


def test_template_does_not_depend_on_the_working_directory_of_its_daemon(node):
    """That directory may be deleted, and a template for further libraries then fails to compile."""
    (pid,) = node.compute_outputs(collect_pids)
    assert psutil.Process(pid).parent().cwd() == "/" != os.getcwd()


def test_killed_spare_executors_fail_no_chunk(node):
    for pid in (spare_pids := wait_for_spare_pids(node)):
        os.kill(pid, signal.SIGKILL)
        wait_until_exited(pid)
    assert node.compute_outputs(collect_pids, user="after_kill").isdisjoint(spare_pids)


def test_executor_that_retains_memory_is_recycled_without_losing_work(node):
    def analysis(events):
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(np.ones(MEMORY_LIMIT_BYTES // 7, np.uint8)))
        return {os.getpid()}

    assert node.compute_outputs(analysis) != node.compute_outputs(analysis)


def test_killed_idle_executor_and_template_are_replaced(node):
    for get_pid in (os.getpid, os.getppid):
        job = node.build_job(lambda events, get_pid=get_pid: [get_pid(), os.getpid()])
        pid, executor_pid, *_ = node.run_job(job).partial.outputs.to_user()
        os.kill(pid, signal.SIGKILL)
        wait_until_exited(pid)
        wait_until_exited(executor_pid)
        assert node.run_job(job).partial.outputs.to_user()[0] != pid


def test_executor_that_dies_before_its_first_chunk_fails_no_chunk(node):
    (pid,) = node.compute_outputs(collect_pids)
    os.kill(pid, signal.SIGSTOP)
    node.runner.get_loop().call_later(0.1, os.kill, pid, signal.SIGKILL)
    assert node.compute_outputs(collect_pids) != {pid}


def test_user_failure_has_only_user_frames_and_ends_the_packet(node):
    def analysis(events):
        return 1 / (events.metadata["entrystart"] - 10)

    result = node.run_analysis(analysis)
    (failure,) = result.failures
    assert (failure.chunk_index, failure.kind, list(result.partial.coverage)) == (1, FailureKind.USER, [0])
    for expected in ("'dy'", "a.root", "[10, 20)", "ZeroDivisionError", 'return 1 / (events.metadata["entrystart"]'):
        assert expected in failure.message
    assert failure.message.count('File "') == 1


@pytest.mark.parametrize(
    ("analysis", "expected"),
    [(lambda events: {"bad": object()}, "bad"), (lambda events: sys.exit(3), "SystemExit")],
)
def test_unsupported_output_and_exit_are_user_failures(node, analysis, expected):
    (failure,) = node.run_analysis(analysis).failures
    assert failure.kind is FailureKind.USER
    assert expected in failure.message


@pytest.mark.parametrize(
    ("fail", "chunk_timeout", "expected"),
    [
        (lambda: ctypes.string_at(0), 600, "SIGSEGV"),
        (lambda: os._exit(7), 600, "code 7"),
        (lambda: np.ones(2 * MEMORY_LIMIT_BYTES, np.uint8), 600, "memory limit of 512 MiB"),
        (lambda: time.sleep(600), 3, "chunk_timeout=3"),
    ],
)
def test_crash_is_attributed_to_the_running_chunk(node, fail, chunk_timeout, expected):
    result = node.run_analysis(
        lambda events: fail() if events.x[0] == 20 else 1, job_id=expected, chunk_timeout=chunk_timeout
    )
    (failure,) = result.failures
    assert (failure.chunk_index, failure.kind, result.partial) == (2, FailureKind.CRASH, None)
    assert expected in failure.message


def test_long_packet_keeps_few_files_open_and_attributes_each_read_failure(node):
    def analysis(events):
        open_count = sum(file.path.endswith(".root") for file in psutil.Process().open_files())
        return {"sum": sum_columns(events), "open_counts": [open_count]}

    chunks, missing_indexes = [], [0, 7, 8, 59]
    for index in range(60):
        file = msgspec.structs.replace(node.file, name=f"{index}.root", replicas=("local",))
        chunks.append(Chunk(index, index, "dy", file, 0, 10))
        if index not in missing_indexes:
            shutil.copy(node.directory / "data/a.root", node.directory / "data" / file.name)
    result = node.runner.run(node.pool.execute_run(node.build_job(analysis), chunks, {}))
    assert [failure.chunk_index for failure in result.failures] == missing_indexes
    outputs = result.partial.outputs.to_user()
    assert outputs["sum"] == 56 * 3 * sum(range(10))
    assert 1 <= max(outputs["open_counts"]) <= MAX_READAHEAD_COUNT


def test_partial_with_a_foreign_chunk_is_rejected(node):
    def analysis(events):
        frame = next(frame for frame, _ in traceback.walk_stack(sys._getframe()) if "total" in frame.f_locals)
        frame.f_locals["total"].coverage.add(99)
        return 1

    result = node.run_analysis(analysis)
    assert result.partial is None
    assert "outside the run" in result.failures[0].message


def test_prints_are_captured_and_bounded(node):
    def analysis(events):
        print("héllo")
        return os.write(2, b"x" * 1_000_000)

    text = node.run_analysis(analysis).printed_text
    assert text.startswith("héllo\nxxx")
    assert text.endswith("more bytes of output were dropped]\n")
    assert len(text) < MAX_PRINTED_BYTES + 100


def test_lease_is_checked_before_every_chunk(node):
    deadline = time.monotonic() + 2
    node.pool.set_lease_deadline(deadline)
    try:
        result = node.run_analysis(lambda events: time.sleep(deadline - time.monotonic()) or 1)
        expired_result = node.run_analysis(sum_columns)
    finally:
        node.pool.set_lease_deadline(float("inf"))
    assert (list(result.partial.coverage), result.failures) == ([0], [])
    assert (expired_result.partial, expired_result.usage.chunk_count) == (None, 0)


def test_truncated_run_returns_its_current_chunk(node):
    marker_name = "started"

    def analysis(events):
        if not os.path.islink(marker_name):
            os.symlink("target", marker_name)
            while not os.path.exists("released"):
                time.sleep(0.01)
        return 1

    async def run_packets():
        job, chunks = node.build_job(analysis), node.build_chunks()
        task = asyncio.create_task(node.pool.execute_run(job, chunks, {}, run_id=1))
        while not (links := list(node.directory.glob(f"state/scratch/code/*/tmp/*/work/{marker_name}*"))):
            assert not task.done()
            await asyncio.sleep(0.01)
        assert not node.pool.truncate_run(2)
        assert node.pool.truncate_run(1) == BitMap(chunk.index for chunk in chunks)[1:]
        links[0].with_name("released").symlink_to(".")
        return await task, await node.pool.execute_run(job, chunks, {})

    truncated, following = node.runner.run(run_packets())
    assert (list(truncated.partial.coverage), truncated.failures) == ([0], [])
    assert len(following.partial.coverage) == len(node.build_chunks()) > 1


@pytest.mark.parametrize(("oversized_entry", "expected_coverage"), [(None, [0, 1, 2, 3]), (20, [2])])
def test_late_truncation_keeps_the_started_chunks(node, monkeypatch, oversized_entry, expected_coverage):
    released, complete_result = BitMap(), RunFiles.complete_result

    async def truncate_and_complete(files, result):
        if len(released) == 0:
            released.update(node.pool.truncate_run(0))
        return await complete_result(files, result)

    def analysis(events):
        return len(bytearray(1 << 42 if events.x[0] == oversized_entry and len(events) == 10 else 1))

    monkeypatch.setattr(RunFiles, "complete_result", truncate_and_complete)
    coverage = node.run_analysis(analysis, job_id=f"truncated at {oversized_entry}").partial.coverage
    assert list(coverage) == expected_coverage
    assert not released & coverage


def test_cancellation_kills_the_executor_and_its_log_record_survives(node):
    def analysis(events):
        os.symlink(str(os.getpid()), "pid")
        time.sleep(600)

    async def cancel_packet():
        job = node.build_job(analysis, job_id="cancelled")
        task = asyncio.create_task(node.pool.execute_run(job, node.build_chunks(), {}))
        while not (links := list(node.directory.glob("state/scratch/code/*/tmp/*/work/pid*"))):
            assert not task.done()
            await asyncio.sleep(0.01)
        pid = int(os.readlink(links[0]))  # The link is deleted with the executor's scratch directory.
        task.cancel()
        await asyncio.wait([task])
        return pid

    wait_until_exited(node.runner.run(cancel_packet()))
    record = json.loads((node.directory / "state/execution.jsonl").read_text().splitlines()[-1])
    assert record.pop("time") == pytest.approx(time.time(), abs=600)
    expected = {"node": "node", "job_id": "cancelled", "query_id": "query", "dataset": "dy", "file": "a.root"}
    assert record == expected | {"start": 0, "stop": 10, "rank": 0}


def test_caught_read_error_is_a_read_failure(node, monkeypatch):
    def analysis(events):
        with suppress(Exception):
            return sum_columns(events)
        return 0

    async def fail_after_index():
        if node.network.call_count > 1:
            raise UnavailableError("the link is down")

    node.network.call_count = 0
    monkeypatch.setattr(node.network, "fault", fail_after_index)
    result = node.run_analysis(analysis, "remote")
    assert result.partial is None
    assert {(failure.kind, failure.replica) for failure in result.failures} == {(FailureKind.READ, "remote")}
    assert "the link is down" in result.failures[0].message


def test_hung_read_is_a_read_failure(node, monkeypatch):
    monkeypatch.setattr(node.network, "fault", lambda: asyncio.sleep(600))
    (failure,) = node.run_analysis(sum_columns, "remote", user="hung", chunk_timeout=2).failures
    assert (failure.chunk_index, failure.kind, failure.replica) == (0, FailureKind.READ, "remote")


def test_unknown_replica_is_a_read_failure(node):
    result = node.run_analysis(sum_columns, "unknown")
    assert [(failure.kind, failure.replica) for failure in result.failures] == [(FailureKind.READ, "unknown")] * 4


def test_unavailable_code_fails_no_chunk(node):
    job = node.build_job(sum_columns, user="unavailable")
    artifact = node.artifacts.pop(job.code.function_digest)
    result = node.run_job(job)
    assert (result.partial, result.failures) == (None, [])
    node.artifacts[job.code.function_digest] = artifact
    assert len(node.run_job(job).partial.coverage) == 4


def test_shipped_path_cannot_leave_the_code_directory(node):
    job = node.build_job(sum_columns)
    digest, path = job.code.function_digest, node.directory / "escaped"
    (failure,) = node.run_job(msgspec.structs.replace(job, code=Code(digest, ((str(path), digest),)))).failures
    assert (failure.kind, path.exists()) == (FailureKind.USER, False)


def test_state_is_hidden_but_the_index_inside_it_is_readable(node):
    index_path = next(path for path in (node.directory / "state/index").rglob("*") if path.is_file())
    assert node.compute_outputs(lambda events: len(index_path.read_bytes())) == 4 * index_path.stat().st_size
    if node.pool.isolation is None:
        pytest.skip("this kernel permits neither mount namespaces nor Landlock")
    key_path = node.directory / "state/key"
    (failure,) = node.run_analysis(lambda events: len(key_path.read_text())).failures
    assert str(key_path) in failure.message


def test_home_directory_with_the_cached_kernels_is_read_only(node):
    if node.pool.isolation is None:
        pytest.skip("this kernel permits neither mount namespaces nor Landlock")
    (failure,) = node.run_analysis(
        lambda events: tempfile.NamedTemporaryFile(dir=os.path.expanduser("~")).close()
    ).failures
    assert re.search("Read-only file system|Permission denied", failure.message)


def test_only_trusted_users_run_on_a_kernel_without_isolation(node, monkeypatch):
    monkeypatch.setattr(node.pool._launcher.templates, "isolation", None)
    monkeypatch.setattr(node.pool._launcher, "_trusted_users", ["admin"])
    refused = node.run_analysis(len, user="untrusted")
    assert refused.partial is None and "allow_unconfined_executors" in refused.printed_text
    assert node.run_analysis(len, user="admin").partial.outputs.to_user() == 40


def test_executor_and_its_children_die_with_a_killed_daemon(node):
    script = f"""
import livehist, os, subprocess, time
def analysis(events):
    return [os.getpid(), os.getppid(), subprocess.Popen(["sleep", "600"]).pid]
print(livehist.run_local(analysis, {str(node.directory / "data/a.root")!r}).outputs, flush=True)
time.sleep(600)
"""
    environment = os.environ | {"TMPDIR": str(node.directory)}
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, env=environment) as daemon:
        pids = json.loads(daemon.stdout.readline())
        daemon.kill()
    assert len(pids) == 3
    for pid in pids:
        wait_until_exited(pid)
