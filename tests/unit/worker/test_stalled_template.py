"""A template that stops answering delays no chunk for good."""

import asyncio
import contextlib
import os
import signal

import psutil
import pytest

from livehist.executor.protocol import ReapExecutor
from livehist.worker.executors import pool
from tests.unit.pool_fixtures import Node, start_node, wait_until_exited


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


def test_transfer_of_the_code_does_not_count_towards_the_start_timeout(tmp_path, monkeypatch):
    async def fetch_artifacts(node, digests):
        events.append("transfer")
        return {digest: node.artifacts[digest] for digest in digests}

    events = []
    monkeypatch.setattr(Node, "fetch_artifacts", fetch_artifacts)
    monkeypatch.setattr(pool, "limit_running_time", lambda _: events.append("timeout") or contextlib.nullcontext())
    with start_node(tmp_path) as node:
        assert node.compute_outputs(len) == 40
    assert events == ["transfer", "timeout"]
