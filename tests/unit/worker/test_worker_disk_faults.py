"""A fault of a worker's own disk never fails a query, and costs a chunk no attempt unless its analysis ran."""

import errno
import shutil

import pytest

from livehist.executor.protocol import ANALYSIS_FILE, TEMPORARY_DIRECTORY
from livehist.file_service import derived_usage
from livehist.file_service.derived_store import DirectoryStore
from livehist.model.queries import FailureKind
from livehist.worker.executors import code_store
from tests.unit.pool_fixtures import start_node


@pytest.fixture
def node(tmp_path):
    with start_node(tmp_path) as node:
        yield node


def test_code_that_has_vanished_from_the_disk_is_written_again(node):
    job = node.build_job(len)
    assert node.run_job(job).failures == []
    node.runner.run(end_job(node.pool, job.id))
    shutil.rmtree(node.directory / "state/scratch/code", ignore_errors=True)
    assert node.run_job(job).partial.outputs.to_user() == 40


def test_executor_that_cannot_create_its_scratch_directory_is_a_startup_error(node):
    job = node.build_job(len)
    path = node.runner.run(node.pool._launcher._code_store.get_directory((job.user, job.code))).path
    (path / TEMPORARY_DIRECTORY).rmdir()
    (path / TEMPORARY_DIRECTORY).touch()
    result = node.run_job(job)
    assert (result.failures, result.usage.chunk_count) == ([], 0)
    assert "cannot start an executor" in result.printed_text


def test_code_of_ended_jobs_is_deleted_when_new_code_does_not_fit(node, monkeypatch):
    code_directory = node.directory / "state/scratch/code"

    def count_directories():
        return len(list(code_directory.glob(f"*/{ANALYSIS_FILE}")))

    monkeypatch.setattr(code_store, "measure_available_bytes", lambda _: (count_directories() < 3) << 30)
    assert node.run_job(active_job := node.build_job(len)).failures == []
    (active_directory,) = (path.parent for path in code_directory.glob(f"*/{ANALYSIS_FILE}"))
    for version in range(1, 6):
        job = node.build_job(lambda events, factor=version: factor * len(events), job_id=f"edit-{version}")
        assert node.run_job(job).partial.outputs.to_user() == 40 * version
        node.runner.run(end_job(node.pool, job.id))
    assert count_directories() == 3
    assert active_directory.exists()
    assert node.run_job(active_job).partial.outputs.to_user() == 40


def test_code_of_ended_jobs_is_deleted_when_a_derived_file_does_not_fit(node, monkeypatch):
    def count_directories():
        return len(list(node.directory.glob(f"state/scratch/code/*/{ANALYSIS_FILE}")))

    async def upload_block(byte_count):
        await store.create_upload("user").append_block(bytes(byte_count))

    for version in range(4):
        job = node.build_job(lambda events, factor=version: factor * len(events), job_id=f"edit-{version}")
        assert node.run_job(job).failures == []
        node.runner.run(end_job(node.pool, f"edit-{version - 1}"))
    monkeypatch.setattr(derived_usage, "measure_available_bytes", lambda _: 1000 * (4 - count_directories()))
    (store := DirectoryStore("node", node.directory / "derived")).add_cache(node.directory, node.pool.evict_cached_code)
    node.runner.run(upload_block(1000))
    assert count_directories() == 2
    with pytest.raises(OSError, match="cannot add 3,000 bytes"):
        node.runner.run(upload_block(3000))
    assert count_directories() == 1
    assert node.run_job(job).partial.outputs.to_user() == 120


async def end_job(pool, job_id):
    pool.end_jobs([job_id])


def test_full_disk_in_an_analysis_is_retried_elsewhere(node):
    def write_to_full_disk(events):
        if events.x[0] >= 10:
            raise OSError(errno.ENOSPC, "No space left on device")
        return len(events)

    result = node.run_analysis(write_to_full_disk)
    assert ([failure.kind for failure in result.failures], result.partial) == ([FailureKind.CRASH], None)
