"""Time one query with a large result on a local cluster, with each daemon's memory and another user's latency.

python -m benchmarks.uneven.large_result variations_2gb DIRECTORY --checksums FILE --workers 6 --query-files 40
"""

import argparse
import re
from pathlib import Path

import livehist
from benchmarks.processes import create_user_settings
from benchmarks.uneven.edits import PROGRESS_KEY, build_edited_analysis
from benchmarks.uneven.layout import Layout, add_layout_arguments, format_file_name
from benchmarks.uneven.queries import describe_usage, register_files, resolve_path, start_local_cluster, watch_query
from benchmarks.uneven.trials import report_latency, start_trial_process


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("analysis")
    parser.add_argument("directory", type=resolve_path, help="has the workers' storage roots")
    add_layout_arguments(parser)
    parser.add_argument("--checksums", type=resolve_path, required=True, help="written by benchmarks.uneven.reference")
    parser.add_argument("--query-files", type=int, required=True)
    parser.add_argument("--progress-only", action="store_true", help="do not transfer the histograms of live views")
    return parser.parse_args()


def read_megabytes(pid, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024 / 1e6


def main():
    arguments = parse_arguments()
    layout = Layout.from_arguments(arguments)
    with (
        start_local_cluster(arguments.directory, layout) as (settings, nodes),
        livehist.connect(**settings) as admin,
        livehist.connect(**create_user_settings(admin, settings, "analyst")) as client,
        start_trial_process(admin, settings, arguments.checksums, layout) as trials,
    ):
        register_files(admin, "large", range(arguments.query_files))
        idle_sizes = {pid: read_megabytes(pid, "VmRSS") for _, pid in nodes}
        with report_latency(trials, "beside the large query"):
            outputs = [PROGRESS_KEY] if arguments.progress_only else None
            run, view = watch_query(client, arguments.analysis, "large", 600, outputs)
        growths = [(role, read_megabytes(pid, "VmHWM") - idle_sizes[pid]) for role, pid in nodes]
    print(f"{run.status} in {run.seconds:.1f} s, longest gap {run.max_gap:.1f} s")
    print(describe_usage([run.usage], layout.worker_count))
    print("timeline:", "; ".join(f"{seconds:.2f} {event}" for seconds, event in run.timeline))
    print("peak MB above idle:", {role: round(growth) for role, growth in sorted(growths)}, flush=True)
    paths = [next(arguments.directory.rglob(format_file_name(index))) for index in range(arguments.query_files)]
    assert view.outputs == livehist.run_local(build_edited_analysis(arguments.analysis), paths).outputs
    print("the result equals that of run_local")


if __name__ == "__main__":
    main()
