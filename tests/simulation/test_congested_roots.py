"""A worker holds the only copy of many files, and its file service is busy. Each result is checked."""

import asyncio

import pytest

from benchmarks.virtual_cluster import EVENTS_PER_FILE, Analysis, Workload, _build_model, run_scenario
from benchmarks.virtual_faults import BUSY_SOURCE_SECONDS, occupy_file_service

WORKLOAD = Workload(workers_per_site=3, file_count=360, replica_fraction=0, disk_skew=1.5, site_skew=1.0)
ANALYSIS = Analysis(0.1 / EVENTS_PER_FILE, WORKLOAD.bytes_per_chunk / EVENTS_PER_FILE, 0)


@pytest.mark.parametrize("seed", range(3))
def test_few_reads_from_other_sites_join_the_queue_of_a_congested_root(seed):
    model, cross_site_reads = _build_model(WORKLOAD, seed), []
    source, start_read = next(iter(model.workers.values())), model.start_read

    def record_read(reader, root, *arguments):
        if root in source.root_names and reader.site != source.site:
            cross_site_reads.append(reader.name)
        return start_read(reader, root, *arguments)

    async def run_queries(client):
        first_query = asyncio.ensure_future(client.run_query(ANALYSIS, "events", user="first"))
        await asyncio.sleep(BUSY_SOURCE_SECONDS / 2)
        model.start_read = record_read
        await asyncio.gather(first_query, client.run_query(ANALYSIS, "events", user="second"))

    run_scenario(model, {"events": model.files}, run_queries, occupy_file_service)
    assert len(cross_site_reads) < 40  # Of the order of 150 if each job has to discover the congestion.


@pytest.mark.parametrize("seed", range(2))
def test_slow_holder_of_popular_files_sends_each_only_once(seed):
    model = _build_model(Workload(workers_per_site=5, file_count=600, replica_fraction=0), seed)
    name = next(iter(model.workers))
    model.speed_by_worker[name] = model.serving_speed_by_worker[name] = 0.1
    stored_bytes = WORKLOAD.bytes_per_chunk * sum(file.replicas == (name,) for file in model.files)

    async def run_queries(client):
        await client.run_query(ANALYSIS, "events")
        model.sent_bytes_by_worker.clear()
        await asyncio.gather(*(client.run_query(ANALYSIS, "events", user) for user in "abc"))
        return model.sent_bytes_by_worker[name], await client.run_query(ANALYSIS, "events")

    sent_bytes, outcome = run_scenario(model, {"events": model.files}, run_queries)
    assert sent_bytes <= stored_bytes
    assert model.sent_bytes_by_worker[name] - sent_bytes <= WORKLOAD.bytes_per_chunk  # It may have run one itself.
    assert outcome.seconds < 1.6 * outcome.ideal_seconds
