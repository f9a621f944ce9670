"""A worker whose scratch disk refuses writes."""

import errno
import os
from types import SimpleNamespace

import pytest

from livehist.executor.protocol import ANALYSIS_FILE
from livehist.model.queries import FailureKind
from livehist.worker.derived import run_files
from livehist.worker.executors.processes import ExecutorProcess
from tests.unit.pool_fixtures import start_node


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with start_node(tmp_path_factory.mktemp("node")) as node:
        yield node


def refuse_writes(monkeypatch, error_number):
    def create_file(**_):
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(run_files, "tempfile", SimpleNamespace(TemporaryFile=create_file), raising=False)


def raise_library_error(events):
    raise RuntimeError("cannot open the file for writing")


@pytest.mark.parametrize("error_number", [errno.EROFS, errno.EIO])
def test_exception_is_not_charged_to_the_analysis(node, monkeypatch, error_number):
    refuse_writes(monkeypatch, error_number)
    result = node.run_analysis(raise_library_error, job_id=f"error {error_number}")
    assert (result.partial, result.failures, result.usage.chunk_count) == (None, [], 0)
    assert os.strerror(error_number) in result.printed_text


def test_exception_on_a_full_disk_is_still_reported(node, monkeypatch):
    refuse_writes(monkeypatch, errno.ENOSPC)
    result = node.run_analysis(raise_library_error, job_id="full")
    assert [failure.kind for failure in result.failures] == [FailureKind.USER]


@pytest.mark.parametrize(("output_directory", "is_accepted"), [(None, True), ("parts", False)])
def test_run_whose_files_may_be_missing_is_discarded(node, monkeypatch, output_directory, is_accepted):
    refuse_writes(monkeypatch, errno.EROFS)
    result = node.run_analysis(lambda events: 1, job_id=f"files {is_accepted}", output_directory=output_directory)
    assert (result.partial is not None, result.failures) == (is_accepted, [])


def test_executor_that_cannot_create_its_directory_reports_the_cause(node, monkeypatch):
    async def assign_regular_file(executor, code_directory, *arguments, **options):
        await assign_code(executor, code_directory / ANALYSIS_FILE, *arguments, **options)

    assign_code = ExecutorProcess.assign_code
    monkeypatch.setattr(ExecutorProcess, "assign_code", assign_regular_file)
    assert os.strerror(errno.ENOTDIR) in node.run_analysis(lambda events: 2, job_id="file").printed_text


@pytest.mark.parametrize(("free_bytes", "expected_kind"), [(1 << 20, FailureKind.CRASH), (1 << 30, FailureKind.USER)])
def test_exception_without_errno_on_a_full_disk_allows_a_retry(node, monkeypatch, free_bytes, expected_kind):
    monkeypatch.setattr(run_files, "shutil", SimpleNamespace(disk_usage=lambda _: SimpleNamespace(free=free_bytes)))
    [failure] = node.run_analysis(raise_library_error, job_id=f"{free_bytes} free").failures
    assert failure.kind is expected_kind
    assert "cannot open the file for writing" in failure.message
