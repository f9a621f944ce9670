"""Seeds in which every query writes a skim, and bugs that their checks must catch."""

import asyncio
from collections import Counter

import pytest

from livehist.master.derived import manager
from livehist.master.queries.table import QueryTable
from livehist.model.queries import Status
from livehist.worker.derived.replication import Replicator
from tests.simulation.faults import FaultInjector
from tests.simulation.runner import Simulation, run_seed
from tests.simulation.scenario import DERIVED_SEEDS
from tests.simulation.scripted import FAULT_SECONDS, run_script

QUICK_SEED_COUNT = 30
MAX_SEED_COUNT = 300
EXPECTED_LABELS = {
    *("data set published", "parts combined", "derived file deleted", "resumed after stopped", "executor oversized"),
    *("fault: crash after derived file synced", "fault: empty disk at a submaster", "slot released during copies"),
}


async def skip_replication(_, file, user):
    return file


def add_disk_faults(monkeypatch):
    """Add episodes in which nodes return with old or empty stores, several at once, or have full disks."""
    start_faults = FaultInjector.start_faults

    def start_with_disk_faults(injector):
        start_faults(injector)
        world, random = injector._world, injector._random
        hosts = [host for host in world.hosts.values() if host.store]

        async def run_episode(first_delay, second_delay):
            selected = random.sample(hosts, random.randint(1, len(hosts)))
            await asyncio.sleep(first_delay)
            if random.random() < 0.25:
                injector._affect_hosts("full disk", [host for host in selected if host.role == "worker"][:1])
                return
            snapshots = {host: random.choice([{}, host.store.files.copy()]) for host in selected}
            await asyncio.sleep(second_delay - first_delay)
            injector._crash_hosts(selected)
            for host, files in snapshots.items():
                host.store.files = files

        for _ in range(3):
            world.loop.create_task(
                run_episode(*sorted(random.uniform(0, world.scenario.fault_seconds) for _ in range(2)))
            )

    monkeypatch.setattr(FaultInjector, "start_faults", start_with_disk_faults)


def test_audits_and_publications_are_correct_when_they_run_in_a_thread(monkeypatch):
    add_disk_faults(monkeypatch)
    monkeypatch.setattr(manager, "MAX_INLINE_FILE_COUNT", -1)
    outcomes = list(map(run_seed, DERIVED_SEEDS[:10]))
    assert [(outcome.seed, outcome.error) for outcome in outcomes if outcome.error] == []


def test_old_empty_and_full_disks_are_repaired_or_their_parts_recomputed(monkeypatch):
    add_disk_faults(monkeypatch)
    outcomes = list(map(run_seed, DERIVED_SEEDS[:QUICK_SEED_COUNT]))
    assert [(outcome.seed, outcome.error) for outcome in outcomes if outcome.error] == []
    assert any(outcome.counts["chunk recomputed"] for outcome in outcomes)


def test_checker_catches_the_publication_of_lost_files(monkeypatch):
    add_disk_faults(monkeypatch)
    monkeypatch.setattr("livehist.master.derived.audit.Audit.has_copy", lambda *_: True)
    assert any("has had no copy" in (run_seed(seed).error or "") for seed in DERIVED_SEEDS[:QUICK_SEED_COUNT])


def test_rows_equal_coverage_under_faults():
    counts = Counter()
    for count, seed in enumerate(DERIVED_SEEDS[:MAX_SEED_COUNT], start=1):
        outcome = run_seed(seed)
        assert outcome.error is None, f"python -m tests.simulation --replay {seed}\n{outcome.error}"
        counts += outcome.counts
        if count >= QUICK_SEED_COUNT and EXPECTED_LABELS.issubset(counts):
            break
    assert not EXPECTED_LABELS.difference(counts)


def test_files_of_a_destroyed_worker_get_a_new_second_copy(monkeypatch):
    run_queries = Simulation._run_queries

    async def destroy_worker_after_queries(simulation):
        await run_queries(simulation)
        await simulation._wait_for_cleanup()
        host = max(simulation._world.list_hosts("worker"), key=lambda host: len(host.store.files))
        host.is_destroyed = True
        host.process.kill()

    monkeypatch.setattr(Simulation, "_run_queries", destroy_worker_after_queries)
    outcomes = list(map(run_seed, DERIVED_SEEDS[: QUICK_SEED_COUNT // 2]))
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    assert any(outcome.counts["data set relocated"] for outcome in outcomes)


def test_loss_of_adjacent_workers_costs_no_saved_chunk(monkeypatch):
    async def destroy_workers(script):
        await script.wait_for_coverage()
        for host in sorted(script.world.list_hosts("worker"), key=lambda host: host.name)[:3]:
            host.is_destroyed = True
            host.process.kill()
        assert await script.wait_for_status(timeout=120) is Status.COMPLETE
        assert not script.world.counts["chunk recomputed"]

    run_script(
        monkeypatch, destroy_workers, replicas=[("s0-root",)], seed=DERIVED_SEEDS[0], sites=["s0"], worker_count=6
    )


@pytest.mark.parametrize(("full_sites", "status"), [(["s0"], Status.COMPLETE), (["s0", "s1"], Status.FAILED)])
def test_query_ends_although_a_site_cannot_store_any_file(monkeypatch, full_sites, status):
    async def fill_disks(script):
        for host in script.world.list_hosts("worker"):
            if host.site in full_sites:
                script.world.set_condition(("full disk", host), FAULT_SECONDS)
        assert await script.wait_for_status(timeout=60) is status
        assert status is Status.COMPLETE or "cannot store a derived file" in script.state.info.error

    run_script(monkeypatch, fill_disks, seed=DERIVED_SEEDS[0])


@pytest.mark.parametrize(
    ("patch", "rule"),
    [
        ((Replicator, "replicate_file", skip_replication), "P2"),
        ((QueryTable, "is_running", lambda *_: False), "P2"),
        (("livehist.outputs.partial.merge_parts", dict.__or__), "P1"),
    ],
    ids=["single copy", "collection during the query", "references lost in a merge"],
)
def test_checker_catches_planted_bug(monkeypatch, patch, rule):
    monkeypatch.setattr(*patch)
    assert any(run_seed(seed).rule == rule for seed in DERIVED_SEEDS[:QUICK_SEED_COUNT])
