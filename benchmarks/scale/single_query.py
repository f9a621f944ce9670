"""Time one query at a time on the cluster that LIVEHIST_CONFIG names, and check its views."""

import argparse
import time

import numpy as np

import livehist
from benchmarks.scale.checksums import ANALYSES, Checksums
from benchmarks.scale.monitoring import report_node_load
from benchmarks.scale.queries import (
    DenseAnalysis,
    add_common_arguments,
    add_pedestal,
    build_analysis,
    register_files,
    watch_query,
)


def parse_arguments(argv):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=ANALYSES)
    add_common_arguments(parser)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--heavy-scales", type=int, default=8, help="cost factor of the heavy analysis")
    parser.add_argument("--result-copies", type=int, help="typical only: 10 gives a 200 MB result")
    parser.add_argument("--chunk-delay", type=float, help="typical only: sleep in each chunk, to prolong the query")
    parser.add_argument("--flush-interval", type=float, help="force every worker to deliver this often")
    parser.add_argument("--alternate", choices=["merge_tree", "speculation"], help="run with and without this option")
    parser.add_argument("--timeline", action="store_true")
    return parser.parse_args(argv)


def describe_run(run, slot_count):
    usage = run.views[-1].info.usage
    byte_count = usage.node_bytes + usage.site_bytes + usage.remote_bytes
    return (
        f"final {run.seconds:.2f} s, first view {run.view_times[0]:.2f} s, max gap {run.max_gap:.2f} s, "
        f"lag p99 {np.percentile(run.lags, 99):.2f} max {max(run.lags):.2f} s, {len(run.lags)} views; "
        f"CPU/slots {usage.cpu_seconds / slot_count:.2f} s, slot time/slots {usage.slot_seconds / slot_count:.2f} s "
        f"(start-up {usage.startup_seconds / slot_count:.2f}, read {usage.read_seconds / slot_count:.2f}, "
        f"merge {usage.merge_seconds / slot_count:.2f}); {usage.chunk_count} chunks, "
        f"{usage.speculative_chunk_count} speculative; {byte_count / 1e9:.2f} GB read, "
        f"{usage.node_bytes / byte_count:.1%} on node, {1 - usage.remote_bytes / byte_count:.1%} at site"
    )


def main(argv=None):
    arguments = parse_arguments(argv)
    checksums = Checksums(arguments.checksums)
    client = livehist.connect()
    slot_count = sum(sum(site.slots_by_worker.values()) for site in client.get_cluster_status().sites)
    started_at = time.monotonic()
    dataset = register_files(client, arguments.dataset, range(arguments.files))
    info = client.get_dataset(dataset)
    print(
        f"{arguments.workload}: {slot_count} slots, {info.file_count} files, {info.event_count:,} events, "
        f"{info.byte_count / 1e9:.1f} GB stored; registration {time.monotonic() - started_at:.1f} s"
    )
    analysis = build_analysis(arguments.workload, arguments.heavy_scales)
    is_dense = bool(arguments.result_copies or arguments.chunk_delay)
    if is_dense:
        analysis = DenseAnalysis(arguments.result_copies or 1, arguments.chunk_delay or 0.0)
    variants = [{arguments.alternate: value} for value in (True, False)] if arguments.alternate else [{}]
    with report_node_load(arguments.metrics):
        for options in variants * arguments.repeats:
            run = watch_query(client, analysis, dataset, flush_interval=arguments.flush_interval, **options)
            print(f"  {options or ''} {describe_run(run, slot_count)}", flush=True)
            if arguments.timeline:
                print("   ", "; ".join(f"{seconds:.2f} {event}" for seconds, event in run.timeline))
            while run.views:
                view = run.views.pop()
                for outputs in view.outputs.values() if is_dense else [view.outputs]:
                    if is_dense:
                        add_pedestal(outputs, -len(view.coverage))
                    checksums.check_outputs(arguments.workload, view, outputs)
    print("  answers correct")


if __name__ == "__main__":
    main()
