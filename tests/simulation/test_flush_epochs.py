"""One fault at one step of a flush epoch, in an otherwise faultless run."""

import asyncio
from dataclasses import replace

import pytest
from msgspec import structs

from tests.simulation.clients import QueryClient
from tests.simulation.faults import FaultInjector
from tests.simulation.runner import run_seed
from tests.simulation.scenario import ROUND_SEEDS, Scenario

EPOCH_STEPS = (
    *("epoch announced", "round started", "partial frozen", "shard sent", "shard summed", "round accepted"),
    *("batch written", "batch synced", "batch received", "blob synced", "commit applied"),
)
FAULTS = {
    "crash": lambda injector, host: injector._crash_hosts([host]),
    "pause": lambda injector, host: injector._pause_hosts([host]),
    "duplicate": lambda injector, host: injector._world.scenario.fault_rates.update(
        {"message duplication": 1, "request duplication": 1}
    ),
    "failover": lambda injector, host: injector._crash_hosts(injector._cluster.list_leaders()),
    "stop": lambda injector, host: None,  # The client sends it.
}
MIN_SITE_WORKER_COUNT = 6  # Gives two groups, and so two reduce stages.


def is_suitable(scenario):
    sites = [host.site for host in scenario.hosts if host.role == "worker"]
    query = next(iter(scenario.queries.values()))
    return (
        len(set(sites)) > 1
        and max(map(sites.count, sites)) >= MIN_SITE_WORKER_COUNT
        and sum(host.role == "master" for host in scenario.hosts) == 3
        and 40 <= len(query.plan.chunks) <= 60
        and not query.memory_per_entry
    )


def build_faultless_scenario():
    scenario = next(filter(is_suitable, map(Scenario, ROUND_SEEDS)))
    query = next(iter(scenario.queries.values()))
    query = replace(query, fixed_bytes=20_000_000, defects={}, unstartable_workers=[], resumes_incomplete=False)
    query.options = structs.replace(query.options, flush_interval=1.0, merge_tree=True, unavailable_timeout=60)
    query.chunk_seconds = [1.0] * len(query.plan.chunks)
    scenario.queries, scenario.fault_seconds = {query.id: query}, 15
    scenario.episodes, scenario.corrupt_replicas, scenario.expires_queries = [], [], False
    scenario.fault_rates = dict.fromkeys(scenario.fault_rates, 0)
    return scenario


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("step", EPOCH_STEPS)
def test_query_completes_after_a_fault_in_an_epoch(monkeypatch, step, fault):
    scenario, awaited_steps = build_faultless_scenario(), list(dict.fromkeys([EPOCH_STEPS[0], step]))
    control_query = QueryClient._control_query

    def interrupt_step(injector, reached_step, host):
        if [reached_step] == awaited_steps[:1]:
            del awaited_steps[0]
            if not awaited_steps:
                FAULTS[fault](injector, host)

    async def stop_and_resume(client, actions):
        while awaited_steps:
            await asyncio.sleep(0.005)
        await control_query(client, [(0, "stop"), (0, "resume")] if fault == "stop" else [])

    monkeypatch.setattr("tests.simulation.runner.Scenario", lambda seed: scenario)
    monkeypatch.setattr(FaultInjector, "_interrupt_step", interrupt_step)
    monkeypatch.setattr(QueryClient, "_control_query", stop_and_resume)
    outcome = run_seed(scenario.seed)
    assert (outcome.error, awaited_steps) == (None, [])
    assert outcome.counts["status complete"] == 1
    assert outcome.counts["round accepted"]
