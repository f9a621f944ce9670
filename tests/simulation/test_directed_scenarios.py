"""Seeds with one condition changed, so that they reach a path that few unmodified seeds do."""

import itertools
from dataclasses import replace

from msgspec import structs

from livehist.master.queries.commit_queue import CommitQueue
from livehist.master.queries.table import QueryTable
from tests.simulation.probes import STALL_PROBES
from tests.simulation.runner import Simulation, run_seed
from tests.simulation.scenario import Scenario
from tests.simulation.world import World

QUICK_SEED_COUNT = 150
DIRECTED_SEED_COUNT = 30
MAX_SEED_COUNT = 1500
MIN_COMMIT_WAIT_COUNT = 3


def test_seeds_pass_when_finished_queries_are_archived_at_once(monkeypatch):
    monkeypatch.setattr("livehist.master.queries.table.VOLUME_BYTES", 1)
    outcomes = [run_seed(seed) for seed in range(QUICK_SEED_COUNT) if len(Scenario(seed).queries) > 2]
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    assert any(outcome.counts["archived query restored"] for outcome in outcomes)


def test_volume_is_rewritten_after_one_of_its_queries_has_resumed(monkeypatch):
    build_query, group_queries = Scenario._build_query, QueryTable._group_finished_queries

    def build_resumed_query(scenario, index, query_count):
        return replace(build_query(scenario, index, query_count), actions=[(0.2, "stop"), (3 + 4 * index, "resume")])

    def merge_older_groups(table):
        groups = group_queries(table)
        return [next(groups, []), list(itertools.chain(*groups))]

    monkeypatch.setattr("livehist.master.queries.table.VOLUME_BYTES", 1)
    monkeypatch.setattr(Scenario, "_build_query", build_resumed_query)
    monkeypatch.setattr(QueryTable, "_group_finished_queries", merge_older_groups)
    outcomes = [run_seed(seed) for seed in range(DIRECTED_SEED_COUNT) if len(Scenario(seed).queries) > 2]
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    assert any(outcome.counts["archived query compacted"] for outcome in outcomes)


def test_run_that_is_suspended_without_any_submaster_is_freed_when_one_returns(monkeypatch):
    reach_step, restore_submaster, suspended_runs = World.reach_step, Simulation._restore_last_submaster, []

    def destroy_submasters_at_suspension(world, step, host):
        if step == "run suspended" and world.kernel.now < world.faults_end_at:
            for submaster in world.list_hosts("submaster"):
                submaster.is_destroyed = True
                submaster.process.kill()
        reach_step(world, step, host)

    async def record_runs_and_restore(simulation):
        workers = [host for host in simulation._world.list_hosts("worker") if host.process.is_alive]
        suspended_runs.extend(run for host in workers for run in host.server._run_tasks if run.is_suspended)
        await restore_submaster(simulation)

    monkeypatch.setattr(World, "reach_step", destroy_submasters_at_suspension)
    monkeypatch.setattr(Simulation, "_restore_last_submaster", record_runs_and_restore)
    outcomes = [run_seed(seed) for seed in range(DIRECTED_SEED_COUNT) if len(Scenario(seed).queries) > 2]
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    assert suspended_runs


def build_scenario_without_faults(seed):
    scenario = Scenario(seed)
    scenario.episodes, scenario.step_rates, scenario.fault_rates = [], {}, dict.fromkeys(scenario.fault_rates, 0)
    return scenario


def test_outputs_behind_a_full_disk_are_recomputed_by_another_site(monkeypatch):
    """Other faults often end the stall first, so each seed also runs with the full disk as its only fault."""
    build_files, has_condition = Scenario._build_files, World.has_condition

    def build_replicated_files(scenario, name):
        return [structs.replace(file, replicas=tuple(scenario.root_names)) for file in build_files(scenario, name)]

    def has_condition_or_full_disk(world, name, *subjects):
        is_full = (name, *subjects) == ("full disk", world.hosts["s0"]) and world.kernel.now < world.faults_end_at
        return is_full or has_condition(world, name, *subjects)

    monkeypatch.setattr(Scenario, "_build_files", build_replicated_files)
    monkeypatch.setattr(World, "has_condition", has_condition_or_full_disk)
    scenarios = map(Scenario, range(DIRECTED_SEED_COUNT))
    seeds = [item.seed for item in scenarios if len(item.sites) > 1 and item.fault_seconds >= 10]
    assert [outcome.error for outcome in map(run_seed, seeds) if outcome.error] == []
    monkeypatch.setattr("tests.simulation.runner.Scenario", build_scenario_without_faults)
    outcomes = list(map(run_seed, seeds))
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    for label in STALL_PROBES:
        assert sum(outcome.counts[label] > 0 for outcome in outcomes) > 1, label


def test_seeds_pass_with_more_jobs_than_a_heartbeat_covers(monkeypatch):
    monkeypatch.setattr("livehist.submaster.machine.JOBS_PER_HEARTBEAT", 1)
    outcomes = [run_seed(seed) for seed in range(QUICK_SEED_COUNT) if len(Scenario(seed).queries) > 3]
    assert outcomes and [outcome.error for outcome in outcomes if outcome.error] == []


def test_seeds_pass_while_large_commits_wait_for_each_other(monkeypatch):
    monkeypatch.setattr("livehist.master.queries.commit_queue.MAX_RUNNING_COMMITS", 1)
    try_acquire, results = CommitQueue.try_acquire, []

    def record_result(*arguments):
        results.append(try_acquire(*arguments))
        return results[-1]

    monkeypatch.setattr(CommitQueue, "try_acquire", record_result)
    for seed in itertools.takewhile(lambda _: results.count(False) < MIN_COMMIT_WAIT_COUNT, range(MAX_SEED_COUNT)):
        assert run_seed(seed).error is None, f"seed {seed}"
    assert results.count(False) >= MIN_COMMIT_WAIT_COUNT
