"""A template that stops answering delays no chunk for good."""

import asyncio
import os
import signal

import psutil
import pytest

from livehist.executor.protocol import ReapExecutor
from tests.unit.pool_fixtures import start_node, wait_until_exited


def test_run_returns_its_chunks_if_no_executor_starts_within_the_timeout(tmp_path, monkeypatch):
    with start_node(tmp_path) as node:
        (template_pid,) = node.compute_outputs(lambda events: {os.getppid()}, job_id="first")
        os.kill(template_pid, signal.SIGSTOP)
        for executor in psutil.Process(template_pid).children():
            executor.suspend()
        monkeypatch.setattr("livehist.worker.executors.pool.MIN_START_TIMEOUT_SECONDS", 0.0)
        result = node.run_analysis(len, chunk_timeout=0.2)
        assert (result.partial, result.failures) == (None, [])
        assert result.printed_text == "cannot start an executor: none has started within 0.2 s\n"


def test_silent_template_is_replaced(tmp_path, monkeypatch):
    with start_node(tmp_path) as node:
        (template_pid,) = node.compute_outputs(lambda events: {os.getppid()}, job_id="first")
        template = node.runner.run(node.pool._launcher.templates.get_template())
        node.runner.run(template._lock.acquire())  # No call that began with the default timeout is pending.
        os.kill(template_pid, signal.SIGSTOP)
        with monkeypatch.context() as patch, pytest.raises(ConnectionResetError):
            patch.setattr("livehist.worker.executors.templates.CALL_TIMEOUT_SECONDS", 0.2)
            template._lock.release()
            node.runner.run(asyncio.wait_for(template.call(ReapExecutor(0, 0.0)), 30))
        wait_until_exited(template_pid)
        results = (node.run_analysis(lambda events: {os.getppid()}, job_id=str(index)) for index in range(5))
        assert next(result for result in results if result.partial).partial.outputs.to_user() != {template_pid}
