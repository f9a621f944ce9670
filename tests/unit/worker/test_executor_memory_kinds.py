"""Memory that the periodic scan measures, and executors that have only Landlock."""

import ctypes
import errno
import multiprocessing
import time

import pytest

from livehist.system.isolation import LANDLOCK
from livehist.worker.executors.processes import ExecutorProcess
from tests.unit.pool_fixtures import MEMORY_LIMIT_BYTES, start_node

LANDLOCK_ONLY_HOOK = "from livehist.system import isolation\nisolation.MECHANISMS.remove(isolation.MOUNT_NAMESPACE)"


@pytest.mark.parametrize("attribute", ["_memory_file_bytes", "_child_bytes"])
def test_memory_that_was_freed_after_the_last_scan_does_not_split_a_chunk(tmp_path, monkeypatch, attribute):
    marker_path = tmp_path / "data/scanned"

    def store_outdated_measurement(executor, _pids_by_group):
        if executor.status.chunk_position >= 0 and executor.run_count and not marker_path.exists():
            setattr(executor, attribute, 2 * MEMORY_LIMIT_BYTES)
            marker_path.touch()

    def analysis(events, path=str(marker_path)):
        while ctypes.CDLL(None).access(path.encode(), 0):
            time.sleep(0.05)
        time.sleep(0.5)
        return len(events)

    monkeypatch.setattr(ExecutorProcess, "scan_resources", store_outdated_measurement)
    with start_node(tmp_path) as node:
        result = node.run_analysis(analysis, chunk_timeout=60)
    assert (result.failures, result.partial.splits, result.partial.outputs.to_user()) == ([], {}, 40)


@pytest.fixture(scope="module")
def landlock_node(tmp_path_factory):
    (directory := tmp_path_factory.mktemp("hook")).joinpath("sitecustomize.py").write_text(LANDLOCK_ONLY_HOOK)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(directory), prepend=":")
        with start_node(tmp_path_factory.mktemp("long_state_directory_" * 4)) as node:
            if node.pool.isolation is None:
                pytest.skip("this kernel has no Landlock")
            assert node.pool.isolation == LANDLOCK
            yield node


def test_multiprocessing_creates_its_sockets_without_a_mount_namespace(landlock_node):
    def analysis(events):
        with multiprocessing.Manager() as manager:
            return sum(manager.list([len(events)]))

    assert landlock_node.compute_outputs(analysis, job_id="manager") == 40


def test_system_v_memory_is_unavailable_without_an_ipc_namespace(landlock_node):
    def analysis(events):
        ctypes.set_errno(0)
        ctypes.CDLL(None, use_errno=True).shmget(0, 0, 0o600)  # The size is invalid, so no segment can remain.
        return {ctypes.get_errno()}

    assert landlock_node.compute_outputs(analysis, job_id="segment") == {errno.ENOSYS}
