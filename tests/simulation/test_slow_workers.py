"""Scans in virtual time, on workers whose speed applies to their file service too. Each result is checked."""

from dataclasses import replace

import pytest

from benchmarks.virtual_cluster import SITE_COUNT, simulate_query
from benchmarks.virtual_faults import BUSY_SOURCE_SECONDS, FAST_NETWORK, SCAN, SHORT_SCAN, occupy_file_service

SMALL_SCAN = replace(SCAN, workers_per_site=3, file_count=540, result_bytes=0)


@pytest.mark.parametrize("changes", [{"throttled_fraction": 0.1}, {"last_site_speed": 0.7}, {"has_slow_disk": True}])
def test_replicas_relieve_slow_machines_without_reads_from_them(changes):
    outcome = simulate_query(replace(SMALL_SCAN, **changes), seed=0)
    assert outcome.seconds < 1.2 * outcome.ideal_seconds
    assert outcome.usage.node_bytes > 0.99 * outcome.byte_count


def test_slow_worker_processes_its_unreplicated_files_if_sending_them_costs_more():
    outcome = simulate_query(replace(SMALL_SCAN, file_count=180, throttled_fraction=0.1, replica_fraction=0), seed=0)
    assert (
        outcome.byte_count - outcome.usage.node_bytes <= SITE_COUNT * SCAN.bytes_per_chunk
    )  # Each site times one read.


@pytest.mark.parametrize("seed", [2, 3])
def test_worker_with_a_busy_file_service_takes_back_the_chunks_that_wait_for_it(seed):
    assert simulate_query(SHORT_SCAN, seed, inject_fault=occupy_file_service).seconds < BUSY_SOURCE_SECONDS / 3


@pytest.mark.parametrize("last_server_speed", [0.03, 0.005])
def test_replicas_relieve_a_slow_storage_server(last_server_speed):
    """The server could deliver its half of the site's files in 3 or 20 times the ideal time."""
    workload = replace(SMALL_SCAN, workers_per_site=4, servers_per_site=2, last_server_speed=last_server_speed)
    outcome = simulate_query(workload, seed=0)
    assert outcome.seconds < 1.6 * outcome.ideal_seconds


@pytest.mark.parametrize(("disk_bytes_per_second", "is_shared"), [(2e9, True), (100e6, False)])
def test_neighbors_share_a_full_worker_once_reads_prove_fast_unless_its_disk_is_the_limit(
    disk_bytes_per_second, is_shared
):
    network = FAST_NETWORK | {"disk_bytes_per_second": disk_bytes_per_second}
    workload = replace(SMALL_SCAN, **network, file_count=180, replica_fraction=0, is_round_robin=False, disk_skew=2.0)
    outcome = simulate_query(workload, seed=0)
    assert (outcome.usage.site_bytes > 0.15 * outcome.byte_count) == is_shared
