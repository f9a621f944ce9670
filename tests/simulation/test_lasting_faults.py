"""Faults that last until the query has ended, and requests during a failover."""

import asyncio
import contextlib
import functools
import itertools
import math
from collections import defaultdict

import pytest

from livehist.control.ledger import Ledger
from livehist.errors import ReadError
from livehist.master.leader import Leader
from livehist.master.machine import MIN_LOG_TIMEOUT_SECONDS, MasterMachine
from livehist.master.queries import committer
from livehist.master.queries.runner import QueryRunner
from livehist.master.server import MasterServer
from livehist.model.queries import ChunkFailure, FailureKind, Status
from livehist.storage.etcd.hang_detector import MIN_IDLE_SAMPLE_COUNT, SAMPLE_SECONDS
from tests.simulation.checker import Checker
from tests.simulation.cluster import get_parent
from tests.simulation.executors import SimulatedExecutors
from tests.simulation.scripted import CHUNK_COUNT, FAULT_SECONDS, compute_outcome, run_script

UNREPLICATED = (("s0-root",), ("s1-root",))

FAILOVER_DELAYS = (1.5, 1.75, 2.0, 2.25, 2.5, 2.75, 3.0)  # They span the interval between two views.


@pytest.mark.parametrize(("source", "target"), [("m0", "s1"), ("s1", "m0"), ("s1", "s1w0"), ("s1w0", "s1")])
def test_query_completes_while_a_link_is_cut_in_one_direction(monkeypatch, source, target):
    async def cut_link(script):
        await script.wait_for_coverage()
        script.cut_link(source, target)
        assert await script.wait_for_status(timeout=30) is Status.COMPLETE

    run_script(monkeypatch, cut_link)


@pytest.mark.parametrize("blocks_all", [True, False], ids=["every node", "one site"])
def test_leader_that_cannot_be_reached_resigns_before_it_calls_data_missing(monkeypatch, blocks_all):
    async def block_leader(script):
        await script.wait_for_coverage()
        [leader] = script.cluster.list_leaders()
        if blocks_all:  # Like a firewall on its port, this leaves its own calls and its metadata store working.
            leader.server.handle_message = lambda message: None
        else:
            script.cut_link("s1", leader.name)
        assert await script.wait_for_status(timeout=40) is Status.COMPLETE

    run_script(monkeypatch, block_leader, master_count=3, replicas=UNREPLICATED)


@pytest.mark.parametrize("unavailable_timeout", [2, 400])
def test_query_ends_as_incomplete_if_no_master_can_send_to_any_site(monkeypatch, unavailable_timeout):
    async def block_submasters(script):
        await script.wait_for_coverage()
        for master, site in itertools.product(("m0", "m1", "m2"), ("s0", "s1")):
            script.cut_link(master, site)
            script.world.hosts[site].disturbed_until = math.inf  # The checker's record of faults.
        assert await script.wait_for_status(timeout=58 + unavailable_timeout) is Status.INCOMPLETE

    run_script(monkeypatch, block_submasters, master_count=3, options={"unavailable_timeout": unavailable_timeout})


@pytest.mark.parametrize("kind", [FailureKind.READ, FailureKind.CRASH])
def test_site_retries_its_failed_chunk_if_the_other_site_cannot_log_it(monkeypatch, kind):
    run_chunk, failures = SimulatedExecutors._run_chunk, []

    async def fail_at_first_site(executors, job, run, chunk, *arguments):
        is_first_site = executors._host.site == "s0"
        if is_first_site and len(failures) < 2 and (not failures or failures[0].chunk_index == chunk.index):
            failures.append(ChunkFailure(chunk.index, kind, "error", chunk.file.replicas[0]))
            return failures[-1]
        return await run_chunk(executors, job, run, chunk, *arguments)

    async def fill_disk(script):
        script.world.set_condition(("full disk", script.world.hosts["s1"]), FAULT_SECONDS)
        assert await script.wait_for_status(timeout=100) is Status.COMPLETE

    monkeypatch.setattr(SimulatedExecutors, "_run_chunk", fail_at_first_site)
    options = {"speculation": False, "unavailable_timeout": 5}
    run_script(monkeypatch, fill_disk, replicas=[("root://storage.invalid//a.root",)], options=options)


@pytest.mark.parametrize("readers", [["s0w0"], ["s0w0", "s0w1", "s1w0"]], ids=["one worker", "all but one"])
def test_query_completes_although_some_workers_can_read_nothing(monkeypatch, readers):
    read_chunk = SimulatedExecutors._read_chunk

    async def fail_at_readers(executors, *arguments):
        if executors._host.name in readers:
            raise ReadError("the storage root is not mounted")
        await read_chunk(executors, *arguments)

    async def wait_for_end(script):
        assert await script.wait_for_status(timeout=60) is Status.COMPLETE

    monkeypatch.setattr(SimulatedExecutors, "_read_chunk", fail_at_readers)
    run_script(monkeypatch, wait_for_end, replicas=[("root://storage.invalid//a.root",)])


@pytest.mark.parametrize("worker_count", [1, 5])
def test_query_completes_if_only_the_submaster_has_the_mount(monkeypatch, worker_count):
    read_chunk = SimulatedExecutors._read_chunk

    async def fail_without_server(executors, job, chunk, replica, servers):
        if servers.get(replica) != "s0":
            raise ReadError("the storage root is not mounted")
        await read_chunk(executors, job, chunk, replica, servers)

    async def wait_for_end(script):
        assert await script.wait_for_status(timeout=60) is Status.COMPLETE

    monkeypatch.setattr(SimulatedExecutors, "_read_chunk", fail_without_server)
    options = {"unavailable_timeout": 0}
    run_script(monkeypatch, wait_for_end, replicas=[("s0-root",)], worker_count=worker_count, options=options)


def test_query_completes_through_repeated_outages_that_are_shorter_than_its_timeout(monkeypatch):
    async def repeat_outages(script):
        await script.wait_for_coverage()
        for fraction in (0, 0.3, 0.6):
            await script.wait_until(lambda: len(script.state.coverage) >= fraction * CHUNK_COUNT, 30)  # noqa: B023
            script.world.set_condition(("root outage", "s0-root"), 3)
            await asyncio.sleep(3)
        assert await script.wait_for_status(timeout=30) is Status.COMPLETE

    run_script(monkeypatch, repeat_outages, replicas=[("s0-root",)], options={"unavailable_timeout": 5})


@pytest.mark.parametrize("role", ["master", "submaster", "worker"])
def test_node_with_a_hung_disk_gives_up_its_work(monkeypatch, role):
    async def hang_disk(script):
        await script.wait_for_coverage()
        host = script.cluster.list_leaders()[0] if role == "master" else script.world.list_hosts(role)[0]
        host.server._is_disk_hung = lambda: True
        await asyncio.sleep(5)
        parents = filter(None, map(get_parent, script.world.hosts.values()))
        holders = {name for parent in parents for job in parent.jobs.values() for name in job.ledger.holders}
        assert holders and host.name not in holders and host not in script.cluster.list_leaders()
        assert await script.wait_for_status(timeout=60) is Status.COMPLETE
        host.server._is_disk_hung = bool

    monkeypatch.setattr("tests.simulation.scripted.CHUNK_SECONDS", 2.0)
    run_script(monkeypatch, hang_disk, master_count=3, options={"unavailable_timeout": 60})


def test_query_ends_if_the_disk_of_every_submaster_stays_full(monkeypatch):
    async def fill_disks(script):
        await script.wait_for_coverage()
        filled_at = script.world.kernel.now
        for host in script.world.list_hosts("submaster"):
            script.world.set_condition(("full disk", host), FAULT_SECONDS)
        assert await script.wait_for_status(timeout=MIN_LOG_TIMEOUT_SECONDS + 10) is Status.INCOMPLETE
        assert script.world.kernel.now >= filled_at + MIN_LOG_TIMEOUT_SECONDS
        [reason] = script.state.missing_chunks_by_reason
        assert "sub-master is full" in reason

    # No seed has a fault that lasts this long, so the checker does not know this reason.
    monkeypatch.setattr("tests.simulation.checker.check_missing_chunks", lambda *_: None)
    run_script(monkeypatch, fill_disks)


def test_query_that_only_a_drained_worker_could_start_fails(monkeypatch):
    async def drain_worker(script):
        script.world.hosts["s0w0"].server._machine.drain_chunks()
        assert await script.wait_for_status(timeout=60) is Status.FAILED

    run_script(monkeypatch, drain_worker, unstartable_workers=["s0w0", "s0w1", "s1w0", "s1w1"])


def test_query_that_no_worker_can_start_fails_although_one_keeps_restarting(monkeypatch):
    async def restart_worker(script):
        host = script.world.hosts["s0w0"]
        for _ in range(6):
            host.process.kill()
            await asyncio.sleep(4)
            script.cluster.start_host(host)
            await asyncio.sleep(4)
        assert await script.wait_for_status(timeout=0) is Status.FAILED

    workers = ["s0w0", "s0w1", "s1w0", "s1w1"]
    run_script(monkeypatch, restart_worker, unstartable_workers=workers, options={"unavailable_timeout": 15})


def test_query_without_live_views_ends_as_incomplete(monkeypatch):
    async def fail_root(script):
        script.world.set_condition(("root outage", "s1-root"), FAULT_SECONDS)
        assert await script.wait_for_status(timeout=30) is Status.INCOMPLETE
        assert len(script.state.coverage) == CHUNK_COUNT / 2

    options = {"view_interval": math.inf, "flush_interval": 0.5}
    run_script(monkeypatch, fail_root, replicas=UNREPLICATED, options=options)


def test_views_are_at_most_five_seconds_apart_however_many_jobs_there_are(monkeypatch):
    async def measure_gaps(script):
        assert await script.wait_for_status(timeout=60) is Status.COMPLETE
        assert max(second.time - first.time for first, second in itertools.pairwise(script.history.commits)) < 5

    monkeypatch.setattr(committer, "MAX_COMMITS_PER_SECOND", 1e-3)  # One job counts as 30,000.
    monkeypatch.setattr("tests.simulation.scripted.CHUNK_SECONDS", 1.0)
    run_script(monkeypatch, measure_gaps)


@pytest.mark.parametrize("delay", [8, 9, 10])
def test_views_of_a_large_result_are_at_most_five_seconds_apart_when_a_site_falls_silent(monkeypatch, delay):
    async def pause_site(script):
        await asyncio.sleep(delay)
        (host := script.world.hosts["s0"]).process.pause()
        host.disturbed_until = script.world.kernel.now + 8
        await asyncio.sleep(8)
        host.process.resume()
        assert max(second.time - first.time for first, second in itertools.pairwise(script.history.commits[1:])) < 5

    monkeypatch.setattr("tests.simulation.scripted.CHUNK_COUNT", 240)
    run_script(monkeypatch, pause_site, master_count=3, fixed_bytes=20_000_000, options={"unavailable_timeout": 60})


@pytest.mark.parametrize("has_early_batch", [False, True])
def test_stop_during_a_failover_saves_the_finished_chunks(monkeypatch, has_early_batch):
    """A batch that arrives before its site's first report leaves that report's claims undecided."""

    def defer_first_claims(ledger, holder):
        if not has_early_batch or asyncio.get_running_loop().name != "m0" or next(report_counts[id(holder)]) > 3:
            update_claims(ledger, holder)

    update_claims, report_counts = Ledger._update_claims, defaultdict(itertools.count)

    async def stop_during_restart(script):
        await script.wait_for_coverage()
        await asyncio.sleep(1.5)
        master = script.world.hosts["m0"]
        [job] = get_parent(master).jobs.values()
        await script.wait_until(lambda: job.ledger.claimed, timeout=1)  # A sample may have just saved them all.
        finished = job.ledger.claimed.copy()
        master.process.kill()
        for site in ("s0", "s1"):
            script.world.set_condition(("partition", script.world.hosts[site], master), 2.0)
        monkeypatch.setattr(Ledger, "_update_claims", defer_first_claims)
        script.cluster.start_host(master)
        script.start_request("stop")
        assert await script.wait_for_status(timeout=15) is Status.STOPPED
        assert finished and finished.issubset(script.state.coverage)

    monkeypatch.setattr("tests.simulation.scripted.CHUNK_SECONDS", 1.0)
    run_script(monkeypatch, stop_during_restart, fixed_bytes=20_000_000, options={"unavailable_timeout": 60})


def test_sites_attach_to_a_restored_master_that_repeats_a_term(monkeypatch):
    async def restore_master(script):
        master, entries = script.world.hosts["m0"], script.cluster._metadata_entries
        await asyncio.sleep(2)
        backup, terms = (dict(entries), dict(master.disk.blobs)), []
        for uptime_seconds in (60, 2):  # The sites have seen higher directive numbers than the restored master's.
            master.process.kill()
            await asyncio.sleep(1)
            entries.clear()
            entries.update(backup[0])
            master.disk.blobs = dict(backup[1])
            script.cluster.start_host(master)
            await asyncio.sleep(uptime_seconds)
            terms.append(get_parent(master)._term)
        assert terms[0] == terms[1]
        assert await script.wait_for_status(timeout=30) is Status.COMPLETE

    run_script(monkeypatch, restore_master, submit_delay=70)


def test_new_leader_starts_while_a_view_request_loads_a_result(monkeypatch):
    start_leader = Leader.start

    async def start_with_locked_query(leader):
        async with contextlib.AsyncExitStack() as locks:
            for query in leader._table.queries.values():
                await locks.enter_async_context(query.lock)
            await start_leader(leader)

    async def restart_master(script):
        await script.wait_for_coverage()
        script.world.hosts["m0"].process.kill()
        script.cluster.start_host(script.world.hosts["m0"])
        assert await script.wait_for_status(timeout=30) is Status.COMPLETE

    monkeypatch.setattr(Leader, "start", start_with_locked_query)
    run_script(monkeypatch, restart_master)


def test_new_leader_ignores_failed_reads_until_it_has_loaded_the_plan(monkeypatch):
    load_plan, apply_events, early_failures = QueryRunner._load_plan, MasterMachine._apply_events, []

    async def load_plan_slowly(runner, committer):
        await asyncio.sleep(3)
        await load_plan(runner, committer)

    def receive_with_failure(machine, job, site, events, now):
        if not job.has_plan:
            early_failures.append(ChunkFailure(job.ledger.owned.min(), FailureKind.READ, "no such file", "s0-root"))
            events.failures = [early_failures[-1]]
        apply_events(machine, job, site, events, now)

    async def restart_master(script):
        await script.wait_for_coverage()
        script.world.hosts["m0"].process.kill()
        script.cluster.start_host(script.world.hosts["m0"])
        assert await script.wait_for_status(timeout=30) is Status.COMPLETE

    monkeypatch.setattr(QueryRunner, "_load_plan", load_plan_slowly)
    monkeypatch.setattr(MasterMachine, "_apply_events", receive_with_failure)
    run_script(monkeypatch, restart_master)
    assert early_failures


@pytest.mark.parametrize("has_stopped", [False, True], ids=["during a stop", "after a stop"])
def test_cancellation_replaces_a_stop(monkeypatch, has_stopped):
    async def stop_and_cancel(script):
        await script.wait_for_coverage()
        script.start_request("stop")
        [job] = get_parent(script.world.hosts["m0"]).jobs.values()
        await script.wait_until(lambda: script.history.has_ended if has_stopped else job.is_ending, 10)
        assert script.history.has_ended == has_stopped
        await script.wait_until(script.start_request("cancel").done, 10)
        assert script.state.info.status is Status.CANCELLED

    def check_status(checker, history, previous_status, *arguments):
        """No seed both stops and cancels a query, so the checker does not know this transition."""
        check_other_status(checker, history, None if previous_status is Status.STOPPED else previous_status, *arguments)

    check_other_status = Checker._check_status
    monkeypatch.setattr(Checker, "_check_status", check_status)
    run_script(monkeypatch, stop_and_cancel, fixed_bytes=20_000_000)


def measure_failover_gap(monkeypatch, delay, has_hang_detector):
    """Return the longest gap between the views of a 20 MB result if the leader pauses `delay` s after the second."""

    async def record_transaction(conditions, writes):
        transactions.append((conditions, writes))

    async def pause_leader(script):
        await script.wait_until(lambda: len(script.history.commits) == 3, 20)
        await asyncio.sleep(delay)
        (host := script.cluster.list_leaders()[0]).process.pause()
        host.disturbed_until = script.world.kernel.now + 8
        await asyncio.sleep(detection_seconds := (MIN_IDLE_SAMPLE_COUNT + 2) * SAMPLE_SECONDS)
        if has_hang_detector:
            conditions, writes = transactions[-1]
            assert conditions.items() <= script.cluster._metadata_entries.items()
            script.cluster._metadata_entries.update(writes)
        await asyncio.sleep(8 - detection_seconds)
        host.process.resume()
        gaps.extend(second.time - first.time for first, second in itertools.pairwise(script.history.commits[1:]))

    gaps, transactions, options = [], [], {"unavailable_timeout": 60}
    monkeypatch.setattr("tests.simulation.scripted.CHUNK_COUNT", 240)
    server_type = functools.partial(MasterServer, run_hang_detector=record_transaction)
    monkeypatch.setattr("tests.simulation.cluster.MasterServer", server_type)
    if error := compute_outcome(monkeypatch, pause_leader, 3, fixed_bytes=20_000_000, options=options).error:
        raise RuntimeError(error)
    return max(gaps)


def test_views_of_a_large_result_are_at_most_five_seconds_apart_across_a_failover(monkeypatch):
    assert max(measure_failover_gap(monkeypatch, delay, has_hang_detector=True) for delay in FAILOVER_DELAYS) < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-views_apart_under_faults.md")
def test_views_are_at_most_five_seconds_apart_if_the_leader_keeps_its_whole_lease(monkeypatch):
    assert max(measure_failover_gap(monkeypatch, delay, has_hang_detector=False) for delay in FAILOVER_DELAYS) < 5
