"""Other programs take most of a worker's core, so its messages are late. Each result is checked."""

import asyncio

import pytest

from benchmarks.virtual_cluster import EVENTS_PER_FILE, Analysis, Workload, _build_model, run_scenario
from benchmarks.virtual_traffic import interrupt_messages
from livehist.control.parent import SILENCE_TIMEOUT_SECONDS, STARVED_GRACE_SECONDS
from livehist.model.queries import Status
from livehist.scheduling.constants import PARTNER_COUNT
from livehist.scheduling.slowdowns import MIN_STARVED_SECONDS
from livehist.submaster.rounds import build_trees
from tests.simulation.cluster import get_parent
from tests.simulation.runner import run_seed
from tests.simulation.scenario import STARVED_SEEDS
from tests.simulation.scripted import run_script

WORKLOAD = Workload(workers_per_site=10, file_count=900, replica_fraction=0.5)
ANALYSIS = Analysis(0.1 / EVENTS_PER_FILE, WORKLOAD.bytes_per_chunk / EVENTS_PER_FILE, 0)
HOLDER = "s0w0"


def build_starved_model(seed, speed=0.005):
    model = _build_model(WORKLOAD, seed)
    model.speed_by_worker[HOLDER] = model.serving_speed_by_worker[HOLDER] = speed
    model.workers[HOLDER].cpu_slowdown = 1 / speed
    return model


@pytest.mark.parametrize("seed", range(3))
def test_only_partners_read_from_a_starved_holder_and_only_unreplicated_files(seed):
    model, readers = build_starved_model(seed), set()
    start_read = model.start_read

    def record_read(reader, root, *arguments):
        readers.update([reader.name] * (root == HOLDER))
        return start_read(reader, root, *arguments)

    async def run_queries(client):
        task = asyncio.create_task(interrupt_messages(client.world, model.workers[HOLDER]))
        await asyncio.gather(*(client.run_query(ANALYSIS, "events", user) for user in "abcd"))
        task.cancel()

    model.start_read = record_read
    run_scenario(model, {"events": model.files}, run_queries)
    assert len(readers - {HOLDER}) <= PARTNER_COUNT
    unreplicated_count = sum(file.replicas == (HOLDER,) for file in model.files)
    assert 0 < model.sent_bytes_by_worker[HOLDER] <= 2 * unreplicated_count * WORKLOAD.bytes_per_chunk


def test_starved_worker_sums_no_shard(monkeypatch):
    def record_trees(groups, *arguments):
        round_workers.update(*groups)
        return build_trees(groups, *arguments)

    model, round_workers = build_starved_model(0, speed=0.1), set()
    monkeypatch.setattr("livehist.submaster.rounds.build_trees", record_trees)
    analysis = ANALYSIS._replace(result_bytes=22_000_000)
    run_scenario(model, {"events": model.files}, lambda client: client.run_query(analysis, "events"))
    assert "s0w1" in round_workers and HOLDER not in round_workers


@pytest.mark.parametrize("victim", ["s0w0", "s0"])
def test_grace_period_of_a_starved_worker_ends(monkeypatch, victim):
    async def destroy_victim(script):
        worker, hosts = script.world.hosts["s0w0"], script.world.hosts
        worker.cpu_slowdown = 20.0
        assert await script.wait_for_status(30) is Status.COMPLETE
        await asyncio.sleep(2 * MIN_STARVED_SECONDS)
        assert get_parent(hosts["s0"]).children[worker.name].is_starved
        hosts[victim].is_destroyed = True
        hosts[victim].process.kill()
        await asyncio.sleep(SILENCE_TIMEOUT_SECONDS + STARVED_GRACE_SECONDS + 1)
        sites = [site for site in ("s0", "s1") if site != victim and worker.name in get_parent(hosts[site]).children]
        assert sites == ([] if victim == worker.name else ["s1"])

    run_script(monkeypatch, destroy_victim)


def test_seeds_with_starved_workers():
    assert [outcome.error for outcome in map(run_seed, STARVED_SEEDS[:20]) if outcome.error] == []
