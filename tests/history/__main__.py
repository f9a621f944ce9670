"""Record what clients observe under faults, and check it. docs/internals/fault-testing.md describes the method."""

import time
from contextlib import closing
from pathlib import Path

import loky
import numpy as np
import typer

import livehist
from tests.history import workloads
from tests.history.checker import check_history
from tests.history.local_run import WORKERS_PER_SITE, run_fault_test
from tests.history.recorder import AUDIT_TIMEOUT_SECONDS, DRAIN_TIMEOUT_SECONDS, Recorder, record_audit
from tests.history.recorder_processes import RecorderProcesses
from tests.history.records import HistoryWriter, iter_records
from tests.history.reference import compute_file_spectra

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


def _exit_with_report(report):
    print(report)
    raise typer.Exit(1 if report.violations else 0)


@app.command("run")
def run_locally(
    output_directory: Path,
    seed: int = 1,
    round_count: int = 12,
    site_count: int = 6,
    long: bool = False,
    first_site_size: int = WORKERS_PER_SITE,
    strict_lag: bool = True,
    master_count: int = 3,
    pools: bool = False,
):
    """Start a cluster on this machine, inject 17 faults per round of 70 s under load, and check the history.

    --long selects the long workload, and adds drains. A site of over 12 workers reduces large results in two stages.
    Five masters get 7 more faults per round. --pools adds pool workers, and a user whose chunks are divided.
    """
    output_directory.mkdir(parents=True)
    options = {"is_long": long, "first_site_size": first_site_size, "has_strict_lag": strict_lag}
    options |= {"master_count": master_count, "has_pools": pools}
    _exit_with_report(run_fault_test(output_directory.resolve(), seed, round_count, site_count, **options))


@app.command("generate")
def generate_files(root: Path, worker_count: int, worker_index: int, site_count: int = 6):
    """Write one worker's files of the long workload. Workers are numbered site by site."""
    workloads.write_small_shard(root, worker_index, worker_count, site_count, workloads.LONG_FILES_PER_WORKER)


@app.command("register")
def register_datasets(history_directory: Path, worker_count: int):
    """Register the data sets of the long workload, as administrator. Every worker must be up."""
    workload = workloads.build_long_workload(worker_count, seconds=0)
    (path := history_directory / "setup.jsonl").unlink(missing_ok=True)
    with closing(HistoryWriter(path)) as writer:
        Recorder(livehist.connect, workload, writer, "setup", seed=0).register_datasets()


@app.command("record")
def record_load(
    history_directory: Path,
    worker_count: int,
    seconds: float = 600.0,
    drain_timeout: float = DRAIN_TIMEOUT_SECONDS,
    hungry_chunk_bytes: int = workloads.HUNGRY_CHUNK_BYTES,
    seed: int = 1,
):
    """Run the long workload for --seconds, and wait up to --drain-timeout more for its queries."""
    if not (history_directory / "setup.jsonl").exists():
        raise typer.BadParameter(f"{history_directory} has no setup.jsonl; run the command `register` first")
    workload = workloads.build_long_workload(worker_count, seconds, hungry_chunk_bytes)
    recorder = RecorderProcesses(livehist.connect, workload, history_directory, f"history-{int(time.time())}", seed)
    recorder.start_load()
    print(f"The load started at {time.time():.1f}; faults may begin.", flush=True)
    time.sleep(seconds)
    recorder.finish_load(drain_timeout)
    print(f"The load ended at {time.time():.1f}.")


@app.command("audit")
def audit_cluster(history_directory: Path, timeout: float = AUDIT_TIMEOUT_SECONDS):
    """Read back every data set, query and skim of a finished recording. Restart all masters first."""
    record_audit(livehist.connect, history_directory, timeout)


@app.command("reference")
def compute_reference(spectra_path: Path, worker_count: int, process_count: int | None = None):
    """Write the expected spectra of the long workload, for up to WORKER_COUNT workers, to a .npy file."""
    file_indexes = range(workloads.LONG_FILES_PER_WORKER * worker_count)
    with loky.ProcessPoolExecutor(process_count) as pool:
        np.save(spectra_path, list(pool.map(compute_file_spectra, file_indexes, chunksize=20)))


@app.command("check")
def check_directories(
    directories: list[Path],
    spectra_path: Path | None = None,
    clock_tolerance: float = 0.1,
    all_logs: bool = True,
    strict_lag: bool = True,
):
    """Check the histories, fault logs and execution logs under DIRECTORIES. --no-all-logs permits lost worker logs."""
    options = {"spectra_path": spectra_path, "clock_tolerance": clock_tolerance, "has_all_logs": all_logs}
    _exit_with_report(check_history(iter_records(directories), has_strict_lag=strict_lag, **options))


if __name__ == "__main__":
    app()
