"""A query fails if no worker can start it or store its files, and only then."""

import asyncio

import pytest

from livehist.master.machine import MIN_LOG_TIMEOUT_SECONDS
from livehist.model.queries import Status
from livehist.submaster.packetizer import Packetizer
from tests.simulation.runner import run_seed
from tests.simulation.scripted import FAULT_SECONDS, run_script


def list_workers(sites, worker_count):
    return [f"{site}w{index}" for site in sites for index in range(worker_count)]


def run_one_chunk(monkeypatch, function, attempt_seconds, sites, worker_count, unstartable_workers, **options):
    """Only s0 stores the chunk. A worker that cannot start it fails after `attempt_seconds`."""
    monkeypatch.setattr("tests.simulation.scripted.CHUNK_COUNT", 1)
    monkeypatch.setattr("tests.simulation.executors.STARTUP_RETRY_SECONDS", attempt_seconds)
    run_script(
        monkeypatch,
        function,
        replicas=[("s0-root",)],
        sites=sites,
        worker_count=worker_count,
        unstartable_workers=unstartable_workers,
        options={"speculation": False} | options,
    )


@pytest.mark.parametrize(("worker_count", "attempt_seconds"), [(1, 12), (4, 12), (24, 0.5)])
def test_query_with_fewer_chunks_than_workers_fails(monkeypatch, worker_count, attempt_seconds):
    async def wait_for_failure(script):
        assert await script.wait_for_status(timeout=100 + 15 * attempt_seconds) is Status.FAILED

    sites = ["s0", "s1", "s2"]
    run_one_chunk(
        monkeypatch, wait_for_failure, attempt_seconds, sites, worker_count, list_workers(sites, worker_count)
    )


@pytest.mark.parametrize(("working_index", "attempt_seconds"), [(0, 0.5), (7, 0.5), (15, 0.5), (3, 6), (7, 6)])
def test_chunk_reaches_the_only_worker_that_can_start_it(monkeypatch, working_index, attempt_seconds):
    async def wait_for_end(script):
        assert await script.wait_for_status(timeout=60) is Status.COMPLETE

    workers = list_workers(["s0", "s1"], 8)
    del workers[working_index]
    run_one_chunk(monkeypatch, wait_for_end, attempt_seconds, ["s0", "s1"], 8, workers)


@pytest.mark.parametrize("working_index", [0, 13, 23, None])
def test_slow_attempts_reach_every_worker_in_logarithmic_time(monkeypatch, working_index):
    async def wait_for_end(script):
        expected_status = Status.FAILED if working_index is None else Status.COMPLETE
        assert await script.wait_for_status(timeout=400) is expected_status  # One at a time, they would take 960 s.

    workers = [name for index, name in enumerate(list_workers(["s0"], 24)) if index != working_index]
    run_one_chunk(monkeypatch, wait_for_end, 40, ["s0"], 24, workers, speculation=True)


@pytest.mark.parametrize("recovery_seconds", [15, 30, 45])
def test_query_does_not_fail_while_a_recovered_site_runs_its_first_packet(monkeypatch, recovery_seconds):
    async def recover_site(script):
        await asyncio.sleep(recovery_seconds)
        script.history.query.unstartable_workers.remove("s0w0")
        assert await script.wait_for_status(timeout=200) is Status.COMPLETE

    monkeypatch.setattr("tests.simulation.scripted.CHUNK_COUNT", 2)
    monkeypatch.setattr("tests.simulation.executors.STARTUP_RETRY_SECONDS", 12.0)
    monkeypatch.setattr("tests.simulation.scripted.CHUNK_SECONDS", 60.0)
    options = {"unavailable_timeout": 25}
    run_script(monkeypatch, recover_site, worker_count=1, unstartable_workers=["s0w0", "s1w0"], options=options)


def test_sites_that_cannot_start_a_chunk_are_tried_within_the_liveness_limit():
    assert run_seed(2398).error is None


def test_query_ends_if_one_site_cannot_log_and_the_other_cannot_start_it(monkeypatch):
    async def fill_disk(script):
        script.world.set_condition(("full disk", script.world.hosts["s0"]), FAULT_SECONDS)
        assert await script.wait_for_status(timeout=MIN_LOG_TIMEOUT_SECONDS + 30) is Status.INCOMPLETE
        [reason] = script.state.missing_chunks_by_reason
        assert reason.endswith("s0, except at s1, where no worker can start the analysis")

    # No seed has a fault that lasts this long, so the checker does not know this reason.
    monkeypatch.setattr("tests.simulation.checker.check_missing_chunks", lambda *_: None)
    run_script(monkeypatch, fill_disk, unstartable_workers=list_workers(["s1"], 2))


def test_query_survives_two_restarts_of_the_only_worker_that_can_start_it(monkeypatch):
    async def restart_worker(script):
        host = script.world.hosts["s0w0"]
        host.disturbed_until = script.world.kernel.now + 70
        for _ in range(2):
            await asyncio.sleep(20)
            host.process.kill()
            await asyncio.sleep(10)
            script.cluster.start_host(host)
        assert await script.wait_for_status(timeout=120) is Status.COMPLETE

    monkeypatch.setattr("tests.simulation.scripted.CHUNK_SECONDS", 60.0)
    run_one_chunk(monkeypatch, restart_worker, 0.5, ["s0"], 2, ["s0w1"], unavailable_timeout=20)


@pytest.mark.parametrize(("attempt_seconds", "speculation"), [(0.5, True), (7, False)])
def test_running_chunk_gets_no_duplicate_after_brief_failures_or_without_speculation(
    monkeypatch, attempt_seconds, speculation
):
    async def wait_for_end(script):
        assert await script.wait_for_status(timeout=100) is Status.COMPLETE

    def record_packet(packetizer, worker, *arguments, **options):
        workers.append(worker.name)
        send_packet(packetizer, worker, *arguments, **options)

    workers, send_packet = [], Packetizer._send_packet
    monkeypatch.setattr(Packetizer, "_send_packet", record_packet)
    monkeypatch.setattr("tests.simulation.scripted.CHUNK_SECONDS", 15.0)
    monkeypatch.setattr("livehist.submaster.startup_failures.MAX_SEARCH_SECONDS", 5.0)
    unstartable = list_workers(["s0"], 6)[:4]
    run_one_chunk(monkeypatch, wait_for_end, attempt_seconds, ["s0"], 6, unstartable, speculation=speculation)
    assert len(set(workers) & set(unstartable)) >= 2
    assert len(set(workers) - set(unstartable)) == 1
