"""A successor commits while the previous leader still has its lease, and five masters lose two."""

import asyncio

import pytest

from livehist.control.parent import LEASE_SECONDS
from livehist.model.queries import Status
from livehist.storage.metadata import election
from tests.simulation.checker import Checker
from tests.simulation.runner import run_seed
from tests.simulation.scenario import FIVE_MASTER_SEEDS
from tests.simulation.scripted import run_script

EARLY_TAKEOVER_SEEDS = [1, 3, 5]  # In odd seeds, the host of a silent leader counts as silent.


def isolate_leader(script, site):
    """Cut the leader and `site` off from all other nodes, and return the leader."""
    [leader] = script.cluster.list_leaders()
    nodes = [host for host in script.world.hosts.values() if host.role != "client"]
    inside = [leader, *(host for host in nodes if host.site == site and host.role != "master")]
    for host, other in ((host, other) for host in inside for other in nodes if other not in inside):
        script.cut_link(host.name, other.name)
        script.cut_link(other.name, host.name)
    return leader


@pytest.mark.parametrize("seed", EARLY_TAKEOVER_SEEDS)
def test_successor_commits_before_the_lease_of_a_silent_leader_expires(monkeypatch, seed):
    async def wait_for_commit(script):
        await script.wait_for_coverage()
        isolate_leader(script, site=None)
        await asyncio.sleep(0.5)  # A transaction may have been on its way.
        coverage = script.state.coverage
        await script.wait_until(lambda: script.state.coverage != coverage, election.LEASE_SECONDS - 0.5)

    run_script(monkeypatch, wait_for_commit, master_count=3, seed=seed)


@pytest.mark.parametrize("has_limit", [True, False])
@pytest.mark.parametrize("seed", EARLY_TAKEOVER_SEEDS)
def test_site_of_a_deposed_leader_starts_no_chunk_later_than_one_lease_after_its_renewal(monkeypatch, seed, has_limit):
    check_chunk_start, start_times = Checker.check_chunk_start, []

    def record_start(checker, host, *arguments):
        start_times.extend([checker._world.kernel.now] if host.site == "s0" else [])
        check_chunk_start(checker, host, *arguments)

    async def isolate_site(script):
        await script.wait_for_coverage()
        isolate_leader(script, "s0")
        deadline = script.world.kernel.now + LEASE_SECONDS
        await asyncio.sleep(8)
        assert (max(start_times) <= deadline) == has_limit

    monkeypatch.setattr(Checker, "check_chunk_start", record_start)
    if not has_limit:
        monkeypatch.setattr("livehist.master.leader.LEASE_SECONDS", 3600.0)
    replicas = (("s0-root",), ("s1-root",))
    run_script(monkeypatch, isolate_site, 3, replicas, seed=seed, worker_count=1, options={"unavailable_timeout": 60})


def test_query_completes_while_two_leaders_of_five_masters_stay_cut_off(monkeypatch):
    async def isolate_two_leaders(script):
        await script.wait_for_coverage()
        first = isolate_leader(script, site=None)
        await script.wait_until(lambda: len(leaders := script.cluster.list_leaders()) == 1 and first not in leaders, 6)
        isolate_leader(script, site=None)
        assert await script.wait_for_status(timeout=30) is Status.COMPLETE

    run_script(monkeypatch, isolate_two_leaders, master_count=5, seed=1)


def test_seeds_with_five_masters_pass():
    assert [outcome.error for outcome in map(run_seed, FIVE_MASTER_SEEDS[:20]) if outcome.error] == []
