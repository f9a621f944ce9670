"""The typical query at its size in bytes, beside the least time that the same cores need. Every view is checked.

A worker's names are hard links to a few distinct files, so each query's timeline states the bytes that disks delivered.
On a cluster, run `data` and `limit` on each worker, and `query` as the administrator. `local` does all three on this
machine, with fewer files, one worker per core and a warm page cache.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import loky
import numpy as np
import psutil

import livehist
from benchmarks.full_size.analysis import watch_query
from benchmarks.full_size.bare_loop import measure_scan
from benchmarks.full_size.data import CLUSTER_SIZE, DATASET, FILES_PER_WORKER, count_sites, link_files, write_sources
from benchmarks.full_size.lost_copies import SavedCopies
from benchmarks.full_size.saved_ranges import count_repeated_calls, iter_log_records
from benchmarks.full_size.skim import check_skim
from benchmarks.processes import start_analyst, start_cluster

MAX_LOCAL_WORKER_COUNT = 12
PROGRESS_LEVELS = (0.5, 0.9, 0.99)
# A worker of 4 GiB. Local files are few, and the column cache would answer for all their other names.
LOCAL_WORKER_SETTINGS = {"memory_limit_bytes": 3 << 30, "column_cache_bytes": 0}


def parse_event_count(text):
    if (count := int(text)) <= 0 or count % CLUSTER_SIZE:
        raise argparse.ArgumentTypeError(f"{count} is not a positive multiple of {CLUSTER_SIZE}")
    return count


def parse_arguments(argv):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def add_command(name, function):
        command = commands.add_parser(
            name, help=function.__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
        )
        command.set_defaults(function=function)
        command.add_argument("--events", type=parse_event_count, default=40_000, help="per file; 40,000 take 2 GB")
        return command

    data, limit = add_command("data", write_data), add_command("limit", print_scan_rates)
    query, local = add_command("query", query_cluster), add_command("local", query_local_cluster)
    for command in data, limit, local:
        command.add_argument("directory", type=lambda text: Path(text).resolve(), help="reused between runs")
    core_count = min(len(os.sched_getaffinity(0)), MAX_LOCAL_WORKER_COUNT)
    for command, worker_count, file_count, source_count in (data, 12, FILES_PER_WORKER, 8), (local, core_count, 4, 1):
        command.add_argument("--workers", type=int, default=worker_count, help="at up to six sites of equal size")
        command.add_argument("--files-per-worker", type=float, default=file_count, help="without second replicas")
        command.add_argument("--distinct-files", type=int, default=source_count, help="on this machine's disk")
    data.add_argument("--worker-index", type=int, required=True, help="workers are numbered site by site")
    limit.add_argument("--files", type=int, help="how many of the distinct files to read")
    for command in limit, query, local:
        command.add_argument("--collections", type=int, nargs="+", default=[10, 40], help="to read, of 40")
    query.add_argument("--files-per-second", type=float, nargs="+", help="the sums of the workers' `limit` figures")
    for command in query, local:
        command.add_argument("--repeats", type=int, default=1, help="each after an edit, by the same analyst")
        command.add_argument("--options", type=json.loads, default={}, help="of `submit`, as a JSON object")
        command.add_argument("--timeout", type=float, default=900, help="seconds after which a query is stopped")
        command.add_argument("--skim", action="store_true", help="write 2%% of the events instead of a histogram")
        command.add_argument("--record-directory", type=Path, help="gets QUERY_ID.npz, for `check-saved`")
    check = add_command("check-saved", check_saved_ranges)
    check.add_argument("record", type=Path, help="from --record-directory")
    check.add_argument("logs", type=Path, nargs="+", help="the execution logs of all workers, which may be gzipped")
    check.add_argument("--copy-logs", type=Path, nargs="+", default=[], help="of a skim: `copy_log` of all nodes")
    check.add_argument("--dead-nodes", nargs="+", default=[], help="the names of the nodes that were killed")
    local.add_argument("--worker-settings", type=json.loads, default=LOCAL_WORKER_SETTINGS, help="a JSON object")
    return parser.parse_args(argv)


def prepare_sources(arguments):
    return write_sources(arguments.directory / "sources", arguments.events, arguments.distinct_files)


def write_data(arguments):
    """Write one worker's files under its storage root."""
    file_count = round(arguments.files_per_worker * arguments.workers)
    link_files(arguments.directory, prepare_sources(arguments), arguments.worker_index, arguments.workers, file_count)
    os.sync()


def print_scan_rates(arguments):
    """Time the bare loop over one worker's distinct files, read from its disk."""
    paths = sorted(arguments.directory.glob(f"sources/events{arguments.events}-*"))[: arguments.files]
    for collection_count in arguments.collections:
        byte_count, seconds = measure_scan(paths, collection_count, is_direct=True)
        print(f"{collection_count} collections: {1 / seconds:.4f} files/s, {byte_count / seconds / 1e6:.0f} MB/s")


def check_saved_ranges(arguments):
    """Fail if a worker has processed events again after a view had shown them, unless all their copies were lost."""
    shown_times, query_id = np.load(arguments.record)["shown_times"], arguments.record.stem
    records = list(iter_log_records(arguments.logs, query_id))
    calls = count_repeated_calls(shown_times, records)
    print(f"{calls.call_count:,} calls, {calls.repeated_count:,} repeated, {len(calls.redone)} of saved events")
    copies = SavedCopies(shown_times, records, iter_log_records(arguments.copy_logs, query_id), arguments.dead_nodes)
    if arguments.copy_logs:
        for (holder_count, live_count), chunk_count in sorted(copies.count_holders().items()):
            print(f"{chunk_count:,} chunks had {holder_count} holders when shown, of which {live_count} survived")
    violation_count = 0
    for call in calls.redone:
        explanation = copies.explain_call(call)
        violation_count += not explanation.is_allowed
        print("all copies were lost:" if explanation.is_allowed else "violation of P2:", call, explanation)
    sys.exit(violation_count > 0)


def print_timeline(settings, query_id):
    variables = {f"LIVEHIST_{name.upper()}": value for name, value in settings.items() if value}
    command = [sys.executable, "-m", "livehist", "query", "timeline", query_id]
    subprocess.run(command, env=os.environ | variables, check=True)


def describe_progress(progress):
    """`progress` has (seconds, fraction) pairs in increasing order."""
    times = {level: [seconds for seconds, fraction in progress if fraction >= level] for level in PROGRESS_LEVELS}
    return ", ".join(f"{level:.0%} at {seconds[0]:.1f} s" for level, seconds in times.items() if seconds)


def register_files(admin):
    started_at, progress = time.monotonic(), []

    def record_progress(scanned_count, replica_count):
        progress.append((time.monotonic() - started_at, scanned_count / max(1, replica_count)))

    admin.register_dataset(DATASET, f"{DATASET}/*.root", allow_duplicates=True, report_progress=record_progress)
    return f"registration: {time.monotonic() - started_at:.1f} s; {describe_progress(progress)}"


def measure_longest_stall(run):
    """Return the longest wait, before 90%, for views that add the events of an average second. A sample adds fewer."""
    times, shown_fraction = [0.0], 0.0
    for seconds, fraction in run.progress:
        if shown_fraction < 0.9 and fraction - shown_fraction >= min(1.0, 1 / run.seconds):
            times.append(seconds)
            shown_fraction = fraction
    return np.diff(times).max(initial=0)


def describe_run(run, limit_seconds):
    times = [seconds for seconds, _ in run.progress] or [run.seconds]
    fraction = run.progress[-1][1] if run.progress else 0
    text = f"{run.status} in {run.seconds:.1f} s" + (f", at {fraction:.1%}" if fraction < 1 else "")
    if limit_seconds and fraction:
        text += f"; limit {limit_seconds:.1f} s, ratio {run.seconds / fraction / limit_seconds:.2f}"
    if run.progress:
        text += f"; {describe_progress(run.progress)}"
    gaps = (
        f"longest gap {np.diff([0, *times]).max():.1f} s, or {measure_longest_stall(run):.1f} s for a second's events"
    )
    return f"{text}; {len(run.progress)} correct views, the first at {times[0]:.1f} s, {gaps}"


def time_queries(settings, rates, arguments):
    """`rates` are the bare loop's files per second on all workers together, for each of `arguments.collections`."""
    summaries = []
    with livehist.connect(**settings) as admin, start_analyst(admin, settings, "analyst") as analyst:
        if DATASET not in (info.name for info in admin.list_datasets()):
            summaries.append(register_files(admin))
            print(summaries[-1], flush=True)
        info = admin.get_dataset(DATASET)
        print(f"{info.file_count:,} files, {info.event_count:,} events, {info.byte_count / 1e9:,.1f} GB", flush=True)
        for collection_count, rate in zip(arguments.collections, rates, strict=True):
            for _ in range(arguments.repeats):
                skim_name = f"skim-{time.time_ns()}" if arguments.skim else None
                inputs = arguments.events, collection_count, arguments.options, arguments.timeout, skim_name
                run = analyst.call_function(watch_query, *inputs)
                summaries.append(
                    f"{collection_count} collections: {describe_run(run, rate and info.file_count / rate)}"
                )
                print(f"\n{summaries[-1]}", flush=True)
                print("views:", ", ".join(f"{seconds:.1f} {fraction:.1%}" for seconds, fraction in run.progress))
                print_timeline(settings, run.query_id)
                if arguments.record_directory:
                    np.savez_compressed(arguments.record_directory / run.query_id, shown_times=run.shown_times)
                if skim_name and run.status == "complete":
                    started_at, inputs = time.monotonic(), (info.file_count, arguments.events, arguments.timeout)
                    text = analyst.call_function(check_skim, skim_name, *inputs)
                    summaries.append(f"{text}, read in {time.monotonic() - started_at:.1f} s")
    print("", *summaries, sep="\n")


def query_cluster(arguments):
    """Query the cluster of LIVEHIST_CONFIG, after registering the files if necessary."""
    time_queries({}, arguments.files_per_second or [None] * len(arguments.collections), arguments)


def pin_process_tree(pid, core):
    for process in [root := psutil.Process(pid), *root.children(recursive=True)]:
        for thread in process.threads():
            os.sched_setaffinity(thread.id, {core})


def query_local_cluster(arguments):
    """Run everything on this machine. The masters, the links and the client share the workers' cores."""
    cores, sources = sorted(os.sched_getaffinity(0))[: arguments.workers], prepare_sources(arguments)
    roots = [arguments.directory / f"worker{index}" for index in range(arguments.workers)]
    for index, root in enumerate(roots):
        link_files(root, sources, index, len(roots), round(arguments.files_per_worker * len(roots)))
    rates = []
    with loky.ProcessPoolExecutor(len(cores)) as pool:
        for collection_count in arguments.collections:
            pool.submit(measure_scan, sources, collection_count, False).result()  # Loads the page cache.
            scans = [pool.submit(measure_scan, (2 * sources)[-2:], collection_count, False, core) for core in cores]
            rates.append(sum(1 / scan.result()[1] for scan in scans))
    site_size = len(roots) // count_sites(len(roots))
    roots_by_site = {f"site{i // site_size}": roots[i : i + site_size] for i in range(0, len(roots), site_size)}
    with start_cluster(
        sites=dict.fromkeys(roots_by_site),
        workers_per_site=site_size,
        worker_roots=roots_by_site,
        node_settings={"worker": arguments.worker_settings},
    ) as (settings, nodes):
        for index, pid in enumerate(pid for role, pid in nodes if role == "worker"):
            pin_process_tree(pid, cores[index % len(cores)])
        time_queries(settings, rates, arguments)


def main(argv=None):
    arguments = parse_arguments(argv)
    arguments.function(arguments)


if __name__ == "__main__":
    main()
