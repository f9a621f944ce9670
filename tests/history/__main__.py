"""Record what clients observe under faults, and check it. docs/internals/fault-testing.md describes the method."""

import time
from contextlib import closing
from pathlib import Path

import typer

import livehist
from tests.history import workloads
from tests.history.checker import check_history
from tests.history.local_run import run_fault_test
from tests.history.recorder import DRAIN_TIMEOUT_SECONDS, METADATA_BYTES, Recorder, record_audit
from tests.history.records import HistoryWriter, iter_records

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


def _exit_with_report(report):
    print(report)
    raise typer.Exit(1 if report.violations else 0)


@app.command("run")
def run_locally(output_directory: Path, seed: int = 1, round_count: int = 12, site_count: int = 6):
    """Start a cluster on this machine, inject 17 faults per round of 70 s under load, and check the history."""
    output_directory.mkdir(parents=True)
    _exit_with_report(run_fault_test(output_directory.resolve(), seed, round_count, site_count))


@app.command("generate")
def generate_files(root: Path, worker_count: int, site_count: int = 6, worker_index: int | None = None):
    """Write one worker's files of the small workload; without --worker-index, all of them, for the checker."""
    for index in range(worker_count) if worker_index is None else [worker_index]:
        workloads.write_small_shard(root, index, worker_count, site_count)


@app.command("record")
def record_load(
    history_directory: Path,
    file_count: int,
    seconds: float = 600.0,
    heavy_scale_count: int | None = None,
    drain_timeout: float = DRAIN_TIMEOUT_SECONDS,
    seed: int = 1,
    metadata_bytes: int = METADATA_BYTES,
):
    """Load the cluster of livehist.connect(), as administrator. --heavy-scale-count selects the scale files."""
    if heavy_scale_count is None:
        workload = workloads.build_small_workload(file_count)
    else:
        workload = workloads.build_scale_workload(file_count, heavy_scale_count)
    name = f"history-{seed}-{int(time.time())}"
    with closing(HistoryWriter(history_directory / f"{name}.jsonl")) as writer:
        recorder = Recorder(livehist.connect, workload, writer, name, seed, metadata_bytes)
        recorder.start_load()
        print(f"The load started at {time.time():.0f}; faults may begin.", flush=True)
        time.sleep(seconds)
        recorder.finish_load(drain_timeout)


@app.command("audit")
def audit_cluster(history_directory: Path):
    """Read back every data set and query of a finished recording. Restart all masters first."""
    with livehist.connect() as admin:
        record_audit(admin, history_directory)


@app.command("check")
def check_directories(
    directories: list[Path],
    data_directory: Path | None = None,
    checksums: Path | None = None,
    clock_tolerance: float = 0.1,
    all_logs: bool = True,
):
    """Check the histories, fault logs and execution logs under DIRECTORIES. --no-all-logs permits lost worker logs."""
    if (data_directory is None) == (checksums is None):
        raise typer.BadParameter("give --data-directory for the small workload, or --checksums for the scale workload")
    options = {"clock_tolerance": clock_tolerance, "has_all_logs": all_logs}
    records = iter_records(directories)
    _exit_with_report(check_history(records, data_directory=data_directory, checksums_path=checksums, **options))


if __name__ == "__main__":
    app()
