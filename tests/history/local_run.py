"""One fault test on this machine: six workers or more, three masters, the small workload, and the check."""

import functools
from contextlib import closing

import livehist
from tests.history import faults
from tests.history.checker import check_history
from tests.history.driver import LINK, FaultDriver
from tests.history.recorder import METADATA_BYTES, Recorder, record_audit
from tests.history.records import HistoryWriter, iter_records
from tests.history.workloads import SMALL_FILES_PER_WORKER, build_small_workload, write_small_shard

WORKERS_PER_SITE = 2
SINGLE_ROUND_METADATA_BYTES = 400_000  # Of each query, so that a short run also fills archive volumes.


def _record_history(cluster, root_by_worker, history_directory, seed, round_count):
    connect = functools.partial(livehist.connect, cluster.url, token=cluster.token, ca_file=cluster.ca_file)
    workload = build_small_workload(SMALL_FILES_PER_WORKER * len(root_by_worker))
    metadata_bytes = max(METADATA_BYTES, SINGLE_ROUND_METADATA_BYTES // max(1, round_count))
    with closing(HistoryWriter(history_directory / "local.jsonl")) as writer:
        recorder = Recorder(connect, workload, writer, "local", seed, metadata_bytes)
        recorder.start_load()
        try:
            driver = FaultDriver(cluster, writer, root_by_worker)
            driver.run_schedule(seed, round_count)
            driver.run_reboots()
        finally:
            recorder.finish_load()
    with faults.kill_nodes(cluster, [node for node in cluster.nodes if node.role == "master"]):
        pass  # The audit must be answered from the masters' disks.
    record_audit(cluster.connect(), history_directory)


def run_fault_test(output_directory, seed, round_count, site_count, tls=True):
    """Return the checker's report. The history, the files and the nodes' logs stay in `output_directory`."""
    data_directory, history_directory = output_directory / "data", output_directory / "history"
    roots_by_site = {
        site: [data_directory / f"worker-{site}-{index}" for index in range(WORKERS_PER_SITE)]
        for site in (f"site{index}" for index in range(site_count))
    }
    root_by_worker = {root.name: root for roots in roots_by_site.values() for root in roots}
    for worker_index, root in enumerate(root_by_worker.values()):
        write_small_shard(root, worker_index, len(root_by_worker), site_count)
    with livehist.LocalCluster(
        dict.fromkeys(roots_by_site),
        WORKERS_PER_SITE,
        state_directory=output_directory / "state",
        wan_rtt_ms=LINK["rtt_ms"],
        wan_mbit_s=LINK["mbit_s"],
        master_count=3,
        worker_roots=roots_by_site,
        execution_log=True,
        tls=tls,
    ) as cluster:
        _record_history(cluster, root_by_worker, history_directory, seed, round_count)
    records = iter_records([history_directory, cluster.execution_log_directory])
    return check_history(records, data_directory=data_directory)
