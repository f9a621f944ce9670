"""The quick subset of the simulator. `python -m tests.simulation` runs any number of seeds."""

import itertools
import os
import subprocess
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest
from msgspec import structs

from livehist.master.queries.commit_queue import CommitQueue
from livehist.master.queries.table import QueryTable
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.probes import PLANNER_LABELS, PROBES, ROUND_PROBES, STALL_PROBES
from tests.simulation.runner import Simulation, run_seed
from tests.simulation.scenario import MAX_FAULT_RATES, ROUND_SEEDS, ROUND_STEPS, Scenario
from tests.simulation.world import World

QUICK_SEED_COUNT = 150
MIN_SWEEP_SEED_COUNT = 315
DIRECTED_SEED_COUNT = 30
MAX_SEED_COUNT = 1500
DETERMINISM_SEED_COUNT = 15
MIN_COMMIT_WAIT_COUNT = 3


def summarize_seeds():
    outcomes = map(run_seed, range(DETERMINISM_SEED_COUNT))
    return repr([(outcome.digest, outcome.simulated_seconds, sorted(outcome.counts.items())) for outcome in outcomes])


def test_seeds_pass_and_reach_rare_paths():
    expected_labels = {
        *PROBES,
        *(f"{label} by a {role}" for label in PLANNER_LABELS for role in ("master", "submaster")),
        "last sub-master restored",
        "resumed after stopped",
        "executor evicted",
        "executor oversized",
        *(f"fault: {name}" for name in MAX_FAULT_RATES),
    }
    counts = Counter()
    for seed in range(MAX_SEED_COUNT):
        outcome = run_seed(seed)
        assert outcome.error is None, f"python -m tests.simulation --replay {seed}\n{outcome.error}"
        counts += outcome.counts
        if seed >= MIN_SWEEP_SEED_COUNT and expected_labels.issubset(counts):
            break
    assert not expected_labels.difference(counts)


def test_rounds_survive_a_crash_a_duplicate_and_a_lost_peer_at_every_step():
    """To save time, only seeds with a high rate of a cause run for its labels."""
    labels_by_cause = {
        **{step: [f"fault: {action} after {step}" for action in ("crash", "isolation")] for step in ROUND_STEPS},
        **{
            fault: [f"fault: {fault} of {message}" for message in ("GetShard", "SumShard")]
            for fault in ("request loss", "request duplication", "response loss")
        },
        None: ROUND_PROBES,
    }
    counts, scenarios = Counter(), map(Scenario, ROUND_SEEDS[:MAX_SEED_COUNT])
    for cause, labels in labels_by_cause.items():
        while missing_labels := set(labels).difference(counts):
            scenario = next(scenarios, None)
            assert scenario, f"no seed reached {missing_labels}"
            if cause is None or (scenario.step_rates | scenario.fault_rates).get(cause, 0) > 0.1:
                outcome = run_seed(scenario.seed)
                assert outcome.error is None, f"python -m tests.simulation --replay {scenario.seed}\n{outcome.error}"
                counts += outcome.counts


def test_outputs_that_do_not_split_evenly_are_delivered_directly(monkeypatch):
    monkeypatch.setattr("livehist.worker.output_server._encode_shards", lambda partial, contribution: [])
    outcomes = list(map(run_seed, ROUND_SEEDS[:8]))
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    counts = sum((outcome.counts for outcome in outcomes), Counter())
    assert counts["rounds disabled for a job"] > counts["round accepted"] == 0


def test_seeds_pass_when_finished_queries_are_archived_at_once(monkeypatch):
    monkeypatch.setattr("livehist.master.queries.table.SEGMENT_BYTES", 1)
    outcomes = [run_seed(seed) for seed in range(QUICK_SEED_COUNT) if len(Scenario(seed).queries) > 2]
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    assert any(outcome.counts["archived query restored"] for outcome in outcomes)


def test_segment_is_rewritten_after_one_of_its_queries_has_resumed(monkeypatch):
    build_query, group_queries = Scenario._build_query, QueryTable._group_finished_queries

    def build_resumed_query(scenario, index, query_count):
        return replace(build_query(scenario, index, query_count), actions=[(0.2, "stop"), (3 + 4 * index, "resume")])

    def merge_older_groups(table):
        groups = group_queries(table)
        return [next(groups, []), list(itertools.chain(*groups))]

    monkeypatch.setattr("livehist.master.queries.table.SEGMENT_BYTES", 1)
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


def test_outputs_behind_a_full_disk_are_recomputed_by_another_site(monkeypatch):
    """Only about 1 unmodified seed in 200 reaches this path."""
    build_files, has_condition = Scenario._build_files, World.has_condition

    def build_replicated_files(scenario, name):
        return [structs.replace(file, replicas=tuple(scenario.root_names)) for file in build_files(scenario, name)]

    def has_condition_or_full_disk(world, name, *subjects):
        is_full = (name, *subjects) == ("full disk", world.hosts["s0"]) and world.kernel.now < world.faults_end_at
        return is_full or has_condition(world, name, *subjects)

    monkeypatch.setattr(Scenario, "_build_files", build_replicated_files)
    monkeypatch.setattr(World, "has_condition", has_condition_or_full_disk)
    scenarios = map(Scenario, range(DIRECTED_SEED_COUNT))
    outcomes = [run_seed(item.seed) for item in scenarios if len(item.sites) > 1 and item.fault_seconds >= 10]
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    for label in STALL_PROBES:
        assert sum(outcome.counts[label] > 0 for outcome in outcomes) > 1, label


def test_seeds_pass_with_more_jobs_than_a_heartbeat_covers(monkeypatch):
    monkeypatch.setattr("livehist.submaster.machine.JOBS_PER_HEARTBEAT", 1)
    outcomes = [run_seed(seed) for seed in range(QUICK_SEED_COUNT) if len(Scenario(seed).queries) > 3]
    assert outcomes and [outcome.error for outcome in outcomes if outcome.error] == []


@pytest.mark.parametrize(
    "seed", [32510, 78376, 92236], ids=["packet of an ended job", "chunks starved by repeated grants", "yielded claim"]
)
def test_regression_seed(seed):
    assert run_seed(seed).error is None


@pytest.mark.parametrize("seed", [55060, 2002233], ids=["active run", "suspended run"])
def test_run_truncated_after_lease_expiry_starts_no_released_chunk(seed):
    assert run_seed(seed).error is None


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


def test_seed_is_deterministic_across_processes_and_hash_seeds():
    expected = summarize_seeds()
    program = "from tests.simulation.test_simulation import summarize_seeds; print(summarize_seeds())"
    for hash_seed in ("1", "2"):
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        output = subprocess.check_output(
            [sys.executable, "-c", program], cwd=Path(__file__).parents[2], env=environment, text=True
        )
        assert output.strip() == expected


def test_trace_is_reproducible_and_does_not_change_the_run():
    first_trace, second_trace = [], []
    assert run_seed(3, first_trace.append) == run_seed(3, second_trace.append) == run_seed(3)
    assert first_trace == second_trace
    assert any("COMMIT" in line for line in first_trace)
    assert run_seed(3).digest != run_seed(4).digest


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_checker_catches_planted_bug(name):
    bug = PLANTED_BUGS[name]
    seeds = (seed for seed in itertools.count() if Scenario(seed).focus == bug.focus)
    with bug.plant():
        seed = next((seed for seed in itertools.islice(seeds, MAX_SEED_COUNT) if run_seed(seed).rule == bug.rule), None)
    assert seed is not None
    assert run_seed(seed).error is None
