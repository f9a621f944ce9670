import asyncio
import glob
import mmap
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

from livehist.model.queries import FailureKind
from livehist.system.isolation import MOUNT_NAMESPACE
from livehist.tasks import run_all
from livehist.worker.executors.processes import DESCRIPTOR_COUNT
from tests.unit.pool_fixtures import MEMORY_LIMIT_BYTES, start_node

SCRATCH_LIMIT_BYTES = 8 << 20


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with start_node(tmp_path_factory.mktemp("node"), scratch_limit_bytes=SCRATCH_LIMIT_BYTES) as node:
        yield node


def allocate_arrays(byte_count):
    return [np.ones(byte_count // 8, np.uint8) for _ in range(8)]


def allocate_shared_mappings(byte_count):
    mappings = [mmap.mmap(-1, byte_count // 8) for _ in range(8)]
    for mapping in mappings:
        np.frombuffer(mapping, np.uint8)[:: mmap.PAGESIZE] = 1
    return mappings


def allocate_shared_memory_files(byte_count):
    files = [tempfile.TemporaryFile(dir="/dev/shm") for _ in range(byte_count >> 22)]  # noqa: SIM115
    for file in files:
        os.posix_fallocate(file.fileno(), 0, 1 << 22)
    return files


def allocate_in_subprocess(byte_count):
    script = f"import time; data = [b'x' * {byte_count // 8} for _ in range(8)]; time.sleep(600)"
    return subprocess.Popen([sys.executable, "-c", script])


@pytest.mark.parametrize(
    "allocate", [allocate_arrays, allocate_shared_mappings, allocate_shared_memory_files, allocate_in_subprocess]
)
def test_chunk_is_halved_until_its_parts_fit(node, allocate):
    if allocate is allocate_shared_memory_files and MOUNT_NAMESPACE not in (node.pool.isolation or ""):
        pytest.skip("without a mount namespace, executors have no /dev/shm")

    def analysis(events, byte_count=MEMORY_LIMIT_BYTES * 9 // 8):
        if 17 in events.x.tolist() and len(events) > 3:
            _ = allocate(byte_count)
            time.sleep(600)
        return [events.x.tolist()]

    result = node.run_analysis(analysis, job_id=allocate.__name__, chunk_timeout=60)
    assert (result.failures, list(result.partial.coverage)) == ([], [1])
    assert result.partial.splits == {1: (15, 17)}
    assert result.partial.outputs.to_user() == [[10, 11, 12, 13, 14], [15, 16], [17, 18, 19]]


@pytest.mark.parametrize("allocate", [bytearray, np.ones])
def test_caught_memory_error_does_not_change_the_result(node, allocate):
    def analysis(events):
        try:
            allocate(1 << 42 if len(events) > 5 else 1)
        except MemoryError:
            return 0
        return len(events)

    partial = node.run_analysis(analysis, job_id=allocate.__name__).partial
    assert (partial.outputs.to_user(), partial.splits) == (10, {0: (5,)})


def test_reserved_address_space_is_not_limited(node):
    assert node.compute_outputs(lambda events: len(mmap.mmap(-1, 1 << 40, mmap.MAP_PRIVATE, 0))) == 1 << 42


def test_pressure_from_another_job_neither_splits_nor_fails_a_chunk(node, monkeypatch):
    def analysis(events):
        data = np.ones(300 << 20, np.uint8)
        time.sleep(1)
        return [int(data[-1]), time.monotonic()]

    memory = node.pool._memory
    node.runner.get_loop().call_soon(node.pool.end_jobs, node.pool.list_job_ids())
    monkeypatch.setattr(memory, "_reserve_bytes", 0)
    monkeypatch.setattr(
        memory._system,
        "measure_available_bytes",
        lambda: (500 << 20) - sum(executor.measure_memory() for executor in node.pool._list_executors()),
    )
    jobs = [node.build_job(analysis, job_id=f"pressure{index}") for index in range(2)]
    results = node.runner.run(run_all(node.pool.execute_run(job, node.build_chunks()[:1], {}) for job in jobs))
    assert [(result.failures, result.partial.splits) for result in results] == [([], {})] * 2
    first_time, second_time = (result.partial.outputs.to_user()[1] for result in results)
    assert abs(first_time - second_time) >= 0.5


def write_unlinked_file(events):
    with tempfile.TemporaryFile() as file:
        while True:
            file.write(bytes(1 << 20))


def write_many_files(events):
    for _ in range(10):
        os.write(tempfile.mkstemp()[0], bytes(1 << 20))
    time.sleep(600)


@pytest.mark.parametrize("analysis", [write_unlinked_file, write_many_files])
def test_scratch_quota_fails_the_query(node, analysis):
    (failure,) = node.run_analysis(analysis, chunk_timeout=60).failures
    assert failure.kind is FailureKind.USER
    assert "executor_scratch_limit_bytes of 8 MiB" in failure.message


def test_suspended_run_uses_no_time_and_resumes_only_under_a_lease(node):
    def analysis(events):
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        os.symlink(str(os.getpid()), "suspended-pid")
        while not signal.sigpending():
            time.sleep(0.01)
        return 1

    async def suspend_and_resume():
        pool, job = node.pool, node.build_job(analysis, job_id="suspended", chunk_timeout=2)
        started_at = time.monotonic()
        task = asyncio.create_task(pool.execute_run(job, node.build_chunks(), {}, run_id=7))
        while not (links := glob.glob(f"{node.directory}/state/scratch/**/work/suspended-pid*", recursive=True)):
            assert not task.done()
            await asyncio.sleep(0.01)
        process = psutil.Process(int(os.readlink(links[0])))
        pool.suspend_run(7)
        process.send_signal(signal.SIGUSR1)
        assert list(pool.truncate_run(7)) == [1, 2, 3] and pool.measure_cpu_seconds(7) > 0
        pool.set_lease_deadline(0)
        await asyncio.sleep(2.2)
        pool.resume_run(7)
        await asyncio.sleep(0.3)
        status = process.status()
        pool.set_lease_deadline(float("inf"))
        return status, await task, time.monotonic() - started_at

    status, result, elapsed_seconds = node.runner.run(suspend_and_resume())
    assert (status, list(result.partial.coverage), result.failures) == (psutil.STATUS_STOPPED, [0], [])
    assert result.usage.slot_seconds < elapsed_seconds - 2


async def start_suspended_run(node, job, run_id):
    """Return the task of a run that is suspended once its analysis has created the link "running"."""
    pattern = f"{node.directory}/state/scratch/**/work/running*"
    earlier_links = set(glob.glob(pattern, recursive=True))
    task = asyncio.create_task(node.pool.execute_run(job, node.build_chunks()[:1], {}, run_id))
    while earlier_links.issuperset(glob.glob(pattern, recursive=True)):
        assert not task.done()
        await asyncio.sleep(0.01)
    node.pool.suspend_run(run_id)
    return task


def test_exception_after_a_suspension_is_retried(node):
    def analysis(events):
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])
        os.symlink("target", "running")
        time.sleep(2)
        if signal.sigpending():
            raise TimeoutError
        return len(events)

    async def suspend_and_resume():
        task = await start_suspended_run(node, node.build_job(analysis, job_id="timeout"), 1)
        node.pool.resume_run(1)
        return await task

    result = node.runner.run(suspend_and_resume())
    assert (result.failures, result.partial.outputs.to_user()) == ([], 10)


@pytest.mark.parametrize("resource_name", ["descriptors", "scratch space"])
def test_suspended_executors_of_the_largest_user_yield_to_the_total_limit(node, monkeypatch, resource_name):
    def analysis(events):
        os.write(tempfile.mkstemp()[0], bytes(1 << 20))
        os.symlink("target", "running")
        time.sleep(600)

    async def list_remaining_users():
        jobs = [node.build_job(analysis, user, f"job{index}") for index, user in enumerate(["bob", *["alice"] * 4])]
        tasks = [await start_suspended_run(node, job, run_id) for run_id, job in enumerate(jobs)]
        async with asyncio.timeout(30):
            while len(users := [run.user for run in node.pool._runs if run.executor]) > 3:
                await asyncio.sleep(0.01)
        for task in tasks:
            assert task.cancel()
        await asyncio.wait(tasks)
        return users

    if resource_name == "descriptors":
        monkeypatch.setattr("resource.getrlimit", lambda _: (6 * DESCRIPTOR_COUNT,) * 2)
    else:
        monkeypatch.setattr(node.pool, "_total_scratch_bytes", 7 << 19)
    assert node.runner.run(list_remaining_users()) == ["bob", "alice", "alice"]


def test_state_and_data_may_be_in_shared_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, start_node(Path(directory)) as node:
        key_path = f"{directory}/state/key"
        outputs = node.compute_outputs(lambda events: {"sum": sum(events.x), "has_key": {os.path.exists(key_path)}})
    assert outputs == {"sum": 780, "has_key": {False}}
