"""Time one query with a large result on a local cluster, with each daemon's memory and another user's latency.

python -m benchmarks.uneven.large_result variations_2gb DIRECTORY --checksums FILE --workers 6 --query-files 40
"""

import argparse
import re
from pathlib import Path

import livehist
from benchmarks.uneven.checksums import Checksums
from benchmarks.uneven.edits import PROGRESS_KEY, build_edited_analysis
from benchmarks.uneven.layout import Layout, add_layout_arguments, format_file_name
from benchmarks.uneven.queries import describe_usage, register_files, start_local_cluster, watch_query
from benchmarks.uneven.trials import Trials


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("analysis")
    parser.add_argument("directory", type=Path, help="has the workers' storage roots")
    add_layout_arguments(parser)
    parser.add_argument("--checksums", type=Path, required=True, help="written by benchmarks.uneven.reference")
    parser.add_argument("--query-files", type=int, required=True)
    parser.add_argument("--progress-only", action="store_true", help="do not transfer the histograms of live views")
    return parser.parse_args()


def read_megabytes(node, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) * 1024 / 1e6


def main():
    arguments = parse_arguments()
    layout = Layout.from_arguments(arguments)
    checksums = Checksums(arguments.checksums, layout)
    with start_local_cluster(arguments.directory, layout) as cluster:
        client, other_client = cluster.connect(), cluster.connect("other")
        register_files(client, "large", range(arguments.query_files))
        trials = Trials(other_client, checksums, layout)
        trials.report_idle_latency()
        idle_sizes = [read_megabytes(node, "VmRSS") for node in cluster.nodes]
        with trials.report_latency("beside the large query"):
            outputs = [PROGRESS_KEY] if arguments.progress_only else None
            run, view = watch_query(client, arguments.analysis, "large", 600, outputs)
        growths = [
            (node.role, read_megabytes(node, "VmHWM") - size)
            for node, size in zip(cluster.nodes, idle_sizes, strict=True)
        ]
    print(f"{run.status} in {run.seconds:.1f} s, longest gap {run.max_gap:.1f} s")
    print(describe_usage([run.usage], layout.worker_count))
    print("timeline:", "; ".join(f"{seconds:.2f} {event}" for seconds, event in run.timeline))
    print("peak MB above idle:", {role: round(growth) for role, growth in sorted(growths)}, flush=True)
    paths = [next(arguments.directory.rglob(format_file_name(index))) for index in range(arguments.query_files)]
    assert view.outputs == livehist.run_local(build_edited_analysis(arguments.analysis), paths).outputs
    print("the result equals that of run_local")


if __name__ == "__main__":
    main()
