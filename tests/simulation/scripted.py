"""A fixed cluster whose only faults and requests are those of a test's script. All checks of the simulator apply."""

import asyncio
from dataclasses import replace

from livehist.model.chunks import PLAN_VERSION, ChunkPlan
from livehist.model.files import FileRecord
from livehist.model.queries import QueryOptions
from tests.simulation.clients import QueryClient
from tests.simulation.kernel import Clock
from tests.simulation.runner import Simulation, run_seed
from tests.simulation.scenario import Scenario
from tests.simulation.world import Host

CHUNK_COUNT = 40
CHUNK_SECONDS = 0.5
POLL_SECONDS = 0.05
FAULT_SECONDS = 1e4


def build_scenario(seed, master_count, replicas, options):
    """By default, sites s0 and s1 have two workers each. A site has one shared storage root."""
    scenario = Scenario(seed)
    sites, worker_count = options.pop("sites", ["s0", "s1"]), options.pop("worker_count", 2)
    scenario.episodes, scenario.step_rates, scenario.fault_rates = [], {}, dict.fromkeys(scenario.fault_rates, 0)
    scenario.sites, scenario.limits, scenario.corrupt_replicas = sites, {}, []
    scenario.max_clock_drift, scenario.memory_limit_bytes, scenario.expires_queries = 0, 10**10, False
    scenario.hosts = [Host(f"m{index}", "master", f"s{index}", Clock()) for index in range(master_count)]
    for site in scenario.sites:
        scenario.hosts.append(Host(site, "submaster", site, Clock(), [f"{site}-root"]))
        for index in range(worker_count):
            scenario.hosts.append(Host(f"{site}w{index}", "worker", site, Clock(), [f"{site}-root"], 1))
    scenario.hosts.append(Host("client", "client", "outside", Clock()))
    names = [f"a/{index:02}.root" for index in range(CHUNK_COUNT)]
    scenario.datasets = {
        "a": [
            FileRecord(name, "Events", 1000, 10, name.encode(), (0, 10), replicas[index % len(replicas)])
            for index, name in enumerate(names)
        ]
    }
    query = replace(
        next(iter(scenario.queries.values())),
        datasets=["a"],
        options=QueryOptions(plan_version=PLAN_VERSION, **{"unavailable_timeout": 2} | options.pop("options", {})),
        plan=ChunkPlan(scenario.datasets),
        chunk_seconds=[CHUNK_SECONDS] * CHUNK_COUNT,
        **{"fixed_bytes": 0, "bytes_per_chunk": 0, "unstartable_workers": []} | options,
        defects={},
        actions=[],
        resumes_incomplete=False,
        memory_per_entry={},
    )
    scenario.queries = {query.id: query}
    return scenario


class Script:
    """What a test's coroutine uses. It starts at the submission of the only query, and its faults end with it."""

    def __init__(self, simulation):
        self.world, self.cluster, self.checker = simulation._world, simulation._cluster, simulation._checker
        [self.history] = self.checker.histories.values()
        self.client = QueryClient(self.world, self.cluster, self.checker, self.history.query)

    @property
    def state(self):
        return self.history.commits[-1].state

    async def wait_until(self, predicate, timeout):
        deadline = self.world.kernel.now + timeout
        while not predicate():
            assert self.world.kernel.now < deadline, f"the condition was false for {timeout} s"
            await asyncio.sleep(POLL_SECONDS)

    async def wait_for_coverage(self):
        await self.wait_until(lambda: self.history.commits and self.state.coverage, 10)

    async def wait_for_status(self, timeout):
        await self.wait_until(lambda: self.history.has_ended, timeout)
        return self.state.info.status

    def cut_link(self, source, target):
        self.world.set_condition(("partition", self.world.hosts[source], self.world.hosts[target]), FAULT_SECONDS)

    def start_request(self, action):
        return self.world.hosts["client"].process.create_task(self.client._control_query([(0, action)]))


def run_script(*arguments, **options):
    assert (error := compute_outcome(*arguments, **options).error) is None, error


def compute_outcome(monkeypatch, function, master_count=1, replicas=(("s0-root", "s1-root"),), **query_fields):
    async def run_queries(simulation):
        script = Script(simulation)
        task = script.world.hosts["client"].process.create_task(script.client.run())
        await function(script)
        script.world._condition_deadlines.clear()
        await script.wait_until(task.done, 60)
        task.result()

    seed = query_fields.pop("seed", 0)
    scenario = build_scenario(seed, master_count, replicas, query_fields)
    monkeypatch.setattr("tests.simulation.runner.Scenario", lambda _: scenario)
    monkeypatch.setattr(Simulation, "_run_queries", run_queries)
    return run_seed(seed)
