"""A mount, a storage server or a state disk that never answers costs a bounded time."""

import asyncio
import os
import threading
import time

import pytest

from livehist.control.commands import Send
from livehist.errors import ReadError
from livehist.events.backends import retries
from livehist.file_service.scanner_pool import DescribeTask, TaskResult
from livehist.file_service.url_scanner import UrlPolicy, UrlScanner
from livehist.model.catalog_messages import ScanDepth
from livehist.model.job_directives import JobDirective
from livehist.system import disk_watchdog, hung_paths
from livehist.system.directory_removal import remove_directory
from livehist.worker.output_machine import Deliver
from tests.unit.worker.test_worker_machine import build_packet, finish_run, send_directive, start_worker, take_commands


@pytest.fixture
def recovery():
    event = threading.Event()
    yield event
    event.set()


def test_reads_below_a_hung_directory_fail_at_once_until_it_answers(tmp_path, monkeypatch, recovery):
    stat, is_waiting, mount = os.stat, threading.Event(), tmp_path / "mount"

    def block_at_mount(path, **options):
        if path == mount:
            is_waiting.set()
            recovery.wait()
        return stat(path, **options)

    monkeypatch.setattr(os, "stat", block_at_mount)
    monkeypatch.setattr(hung_paths, "HANG_TIMEOUT_SECONDS", 1e-9)
    hung_paths.start_probe(f"{mount}/0.root")
    assert is_waiting.wait(60)
    [thread] = [thread for thread, (path, _) in list(hung_paths._lookups.items()) if path == mount]
    with pytest.raises(ReadError, match="mount has blocked"):
        hung_paths.check_path(f"{mount}/run/1.root")
    hung_paths.check_path(f"{mount}_2/1.root")
    recovery.set()
    thread.join()
    hung_paths.check_path(f"{mount}/run/1.root")


def test_chunks_of_a_file_on_a_silent_server_share_one_request(monkeypatch, recovery):
    monkeypatch.setattr(retries, "POLICY", retries.RetryPolicy(attempt_count=1, base_timeout_seconds=0.01))
    monkeypatch.setattr(retries, "FILE_RETRY_SECONDS", 3600)
    monkeypatch.setattr(retries, "_outage_deadlines", {})
    monkeypatch.setattr(retries, "_timeouts", {})
    start_call, calls = retries.start_call, []
    monkeypatch.setattr(retries, "start_call", lambda function: calls.append(function) or start_call(function))
    monkeypatch.setattr(retries, "OUTAGE_POLICY", retries.RetryPolicy(attempt_count=1, base_timeout_seconds=60))
    for _ in range(10):
        with pytest.raises(ReadError, match="timed out"):
            retries.call_with_retries(lambda _: recovery.wait(), "https://storage.invalid/0.root")
    assert len(calls) == 1
    for name in ("1.root", "0.root"):  # Another file is tried, and its success ends the outage.
        assert retries.call_with_retries(lambda _: "content", f"https://storage.invalid/{name}") == "content"


def test_read_that_the_scheduler_repeats_has_one_attempt(monkeypatch):
    def fail_request(attempt):
        attempt_times.append(time.monotonic())
        raise retries.TransientError("no answer")

    monkeypatch.setattr(retries, "_outage_deadlines", {})
    attempt_times = []
    retries.disable_retries(url := "https://storage.invalid/0.root")
    with pytest.raises(ReadError, match="no answer"):
        retries.call_with_retries(fail_request, url)
    assert len(attempt_times) == 1


@pytest.mark.parametrize("has_one_user", [True, False], ids=["one user, many servers", "many users, one server"])
def test_scans_of_a_silent_server_do_not_block_another_user(has_one_user):
    async def run_process(tasks, *_):
        if "silent" in tasks[0].name:
            await asyncio.Event().wait()
        return [TaskResult(error="scanned")]

    def start_scan(scanner, server, user):
        task = DescribeTask(None, f"https://{server}.invalid/0.root", "Events", ScanDepth.HEADER)
        return asyncio.create_task(scanner.run_tasks([task], user))

    async def run_scans():
        scanner = UrlScanner(2, [], [], UrlPolicy.ALLOW)
        scanner._run_process = run_process
        sources = [(f"silent{index}", "a") if has_one_user else ("silent", str(index)) for index in range(20)]
        scans = [start_scan(scanner, *source) for source in [*sources, ("healthy", "b")]]
        return await asyncio.wait_for(scans[-1], 60)

    assert asyncio.run(run_scans()) == [TaskResult(error="scanned")]


def test_watchdog_reports_a_disk_while_a_write_blocks(tmp_path, monkeypatch, recovery):
    monkeypatch.setattr(disk_watchdog, "PROBE_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(disk_watchdog, "HANG_TIMEOUT_SECONDS", 0.02)
    watchdog = disk_watchdog.DiskWatchdog(tmp_path)
    watchdog._write_file = recovery.wait

    async def wait_for_state(is_hung):
        deadline = time.monotonic() + 60
        while watchdog.is_hung() != is_hung:
            assert time.monotonic() < deadline
            await asyncio.sleep(0)

    async def observe_outage():
        task = asyncio.create_task(watchdog.run())
        await wait_for_state(True)
        recovery.set()
        await wait_for_state(False)
        task.cancel()

    asyncio.run(observe_outage())


def test_worker_with_a_hung_disk_gives_up_its_slots_and_even_the_outputs_that_it_is_delivering():
    machine, [run] = start_worker(build_packet(range(10), chunk_seconds=1.0))
    finish_run(machine, run)
    send_directive(machine, {"job": JobDirective(claimed=run.indexes, requested=run.indexes)})
    assert take_commands(machine, Deliver)
    machine.set_disk_hung(True)
    [report] = [command.message for command in take_commands(machine, Send)]
    assert (report.job_reports, report.members[0].slot_count) == ({}, 0)
    machine.set_disk_hung(False)
    [report] = [command.message for command in take_commands(machine, Send)]
    assert (len(report.job_reports["job"].working), report.members[0].slot_count) == (0, 1)


def test_directory_deeper_than_the_recursion_limit_is_removed(tmp_path):
    path = root = str(tmp_path / "scratch")
    for _ in range(1100):
        os.mkdir(path)
        path += "/d"
    remove_directory(root)
    assert not os.path.exists(root)
