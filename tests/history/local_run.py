"""One fault test on this machine: six workers or more, three or five masters, a workload, and the check."""

import functools
from contextlib import closing

import livehist
from tests.history import faults, workloads
from tests.history.checker import check_history
from tests.history.driver import (
    FAULT_SEQUENCES,
    FAULT_SEQUENCES_WITH_DRAIN,
    LINK,
    ROUND_SECONDS,
    SECOND_MASTER_SEQUENCE,
    FaultDriver,
)
from tests.history.pool_workers import cycle_pool_workers
from tests.history.recorder import METADATA_BYTES, Recorder, record_audit
from tests.history.recorder_processes import RecorderProcesses
from tests.history.records import HistoryWriter, iter_records

WORKERS_PER_SITE = 2
SINGLE_ROUND_METADATA_BYTES = 400_000  # Of each query, so that a short run also fills archive volumes.
EXECUTOR_MEMORY_BYTES = 2**30  # With the long workload.


def _record_history(cluster, root_by_worker, history_directory, seed, round_count, is_long, has_pools):
    connect = functools.partial(livehist.connect, cluster.url, token=cluster.token, ca_file=cluster.ca_file)
    if is_long:
        seconds, hungry_chunk_bytes = round_count * ROUND_SECONDS, EXECUTOR_MEMORY_BYTES * 6 // 5
        workload = workloads.build_long_workload(len(root_by_worker), seconds, hungry_chunk_bytes, uses_cpu=False)
    else:
        workload = workloads.build_small_workload(workloads.SMALL_FILES_PER_WORKER * len(root_by_worker))
    if has_pools:
        workload.users.append(workloads.build_dividing_user())
    masters = [node for node in cluster.nodes if node.role == "master"]
    sequences = [
        *(FAULT_SEQUENCES_WITH_DRAIN if is_long else FAULT_SEQUENCES),
        *[SECOND_MASTER_SEQUENCE] * (len(masters) > 3),
    ]
    metadata_bytes = max(METADATA_BYTES, SINGLE_ROUND_METADATA_BYTES // max(1, round_count))
    with closing(HistoryWriter(history_directory / "local.jsonl")) as writer:
        recorder = Recorder(connect, workload, writer, "local", seed, metadata_bytes)
        recorder.register_datasets()
        if is_long:
            recorder = RecorderProcesses(connect, workload, history_directory, "local", seed)
        recorder.start_load()
        try:
            driver = FaultDriver(cluster, writer, root_by_worker)
            with cycle_pool_workers(cluster, writer, ["site0", "site1"] if has_pools else [], seed):
                driver.run_schedule(seed, round_count, sequences)
                driver.run_reboots()
        finally:
            recorder.finish_load()
    with faults.kill_nodes(cluster, masters):
        pass  # The audit must be answered from the masters' disks.
    record_audit(cluster.connect, history_directory)


def run_fault_test(
    output_directory,
    seed,
    round_count,
    site_count,
    tls=True,
    is_long=False,
    first_site_size=WORKERS_PER_SITE,
    has_strict_lag=True,
    master_count=3,
    has_pools=False,
):
    """Return the checker's report. The history, the files and the nodes' logs stay in `output_directory`.

    `has_pools` adds pool workers that keep joining and leaving, and a user whose chunks are divided.
    """
    data_directory, history_directory = output_directory / "data", output_directory / "history"
    sizes = {f"site{index}": WORKERS_PER_SITE if index else first_site_size for index in range(site_count)}
    roots_by_site = {
        site: [data_directory / f"worker-{site}-{index}" for index in range(size)] for site, size in sizes.items()
    }
    root_by_worker = {root.name: root for roots in roots_by_site.values() for root in roots}
    files_per_worker = workloads.LONG_FILES_PER_WORKER if is_long else workloads.SMALL_FILES_PER_WORKER
    for worker_index, root in enumerate(root_by_worker.values()):
        workloads.write_small_shard(root, worker_index, len(root_by_worker), site_count, files_per_worker)
    with livehist.LocalCluster(
        dict.fromkeys(roots_by_site),
        sizes,
        state_directory=output_directory / "state",
        wan_rtt_ms=LINK["rtt_ms"],
        wan_mbit_s=LINK["mbit_s"],
        master_count=master_count,
        worker_roots=roots_by_site,
        execution_log=True,
        node_settings={"worker": {"executor_memory_limit_bytes": EXECUTOR_MEMORY_BYTES}} if is_long else None,
        tls=tls,
    ) as cluster:
        _record_history(cluster, root_by_worker, history_directory, seed, round_count, is_long, has_pools)
    records = iter_records([history_directory, cluster.execution_log_directory])
    return check_history(records, has_strict_lag=has_strict_lag)
