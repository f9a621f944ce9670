"""Each kind of memory counts once towards an executor's limit, also under an unprivileged account."""

import json
import mmap
import os
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest

from livehist.system.isolation import MOUNT_NAMESPACE
from tests.unit.pool_fixtures import MEMORY_LIMIT_BYTES, start_node

BLOCK_BYTES = MEMORY_LIMIT_BYTES * 5 // 8  # One block fits, and two do not.
PROGRAM = "import sys, tests.unit.worker.test_executor_memory_totals as module; module.print_outcomes(*sys.argv[1:])"


def create_scenarios(block_bytes):
    """Return the functions that hold one block during `wait`, and those that hold two. They are pickled by value."""

    def fill_mapping(mapping):
        for offset in range(0, len(mapping), mmap.PAGESIZE):
            mapping[offset] = 1
        return mapping

    def create_file():
        descriptor = os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR)
        os.posix_fallocate(descriptor, 0, block_bytes)
        return descriptor

    def allocate_private_block():
        return fill_mapping(mmap.mmap(-1, block_bytes, mmap.MAP_PRIVATE))

    def run_in_forks(function, fork_count=2):
        pids = []
        for _ in range(fork_count):
            pids.append(os.fork())
            if pids[-1] == 0:
                try:
                    function()
                finally:
                    os._exit(0)
        for pid in pids:
            os.waitpid(pid, 0)

    def hold(wait, *_resources):
        wait()

    def map_file(wait):
        descriptor = create_file()
        hold(wait, fill_mapping(mmap.mmap(descriptor, 0)))
        os.close(descriptor)

    def share_mapping_with_forks(wait):
        mapping = mmap.mmap(-1, block_bytes)
        run_in_forks(lambda: hold(wait, fill_mapping(mapping)))

    def share_private_block_with_forks(wait):
        hold(lambda: run_in_forks(wait), allocate_private_block())

    def fill_file_and_mapping(wait):
        hold(wait, create_file(), fill_mapping(mmap.mmap(-1, block_bytes)))

    def allocate_in_forks(wait):
        run_in_forks(lambda: hold(wait, allocate_private_block()))

    def allocate_between_forks(wait):
        run_in_forks(lambda: share_private_block_with_forks(wait))

    def fill_mappings_in_forks(wait):
        run_in_forks(lambda: share_mapping_with_forks(wait))

    return (
        [map_file, share_mapping_with_forks, share_private_block_with_forks],
        [fill_file_and_mapping, allocate_in_forks, allocate_between_forks, fill_mappings_in_forks],
    )


def print_outcomes(directory):
    """Print whether each scenario exceeded the limit, or null without a mount namespace."""
    with start_node(Path(directory)) as node:
        chunks = [msgspec.structs.replace(node.build_chunks()[0], stop=1)]  # One event cannot be split.

        def exceeds_limit(scenario, duration):
            def analysis(events):
                scenario(lambda: time.sleep(duration))
                return 1

            job = node.build_job(analysis, job_id=scenario.__name__, chunk_timeout=300)
            result = node.runner.run(node.pool.execute_run(job, chunks, {}))
            assert all(failure.is_oversized for failure in result.failures), result.failures
            return bool(result.failures)

        outcomes = None
        if MOUNT_NAMESPACE in (node.pool.isolation or ""):
            small_scenarios, large_scenarios = create_scenarios(BLOCK_BYTES)
            outcomes = {item.__name__: exceeds_limit(item, 1.5) for item in small_scenarios}
            outcomes |= {item.__name__: exceeds_limit(item, 30) for item in large_scenarios}
        print(json.dumps(outcomes))


@pytest.mark.parametrize("account", ["current", "unprivileged"])
def test_only_scenarios_with_two_blocks_exceed_the_limit(tmp_path, require_program, account):
    prefix = [] if account == "current" else [require_program("unshare"), "--map-user=1000", "--map-group=1000"]
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("this kernel does not permit user namespaces")
    output = subprocess.check_output([*prefix, sys.executable, "-c", PROGRAM, tmp_path], cwd=Path(__file__).parents[3])
    if (outcomes := json.loads(output)) is None:
        pytest.skip("without a mount namespace, executors have no /dev/shm")
    small_scenarios, large_scenarios = create_scenarios(BLOCK_BYTES)
    assert outcomes == {item.__name__: item in large_scenarios for item in small_scenarios + large_scenarios}
