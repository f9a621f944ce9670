"""The time from the last chunk of a query with a large result to its client, at six sites with three masters and TLS.

The page cache is warm, the links are emulated, and every answer is checked. The last line is the median of that time.
"""

import argparse
import functools
import math
import statistics
import time
from pathlib import Path

import hist
import numpy as np

import livehist
from benchmarks.datasets import DEFAULT_DATA_DIRECTORY, SITES, prepare_dataset
from benchmarks.process_usage import measure_usage
from benchmarks.reference import check_outputs
from benchmarks.uneven.analyses import process_variations, process_variations_200mb
from benchmarks.workloads import process_typical
from livehist.model.client_messages import OutputSelection


def create_dense_histogram(megabytes, weight):
    histogram = hist.Hist.new.Int(0, megabytes, flow=False).Reg(62_500, 0, 1, flow=False).Weight()
    bins = np.asarray(histogram.view()).T.view(np.float64)
    np.random.default_rng(0).random(out=bins)
    bins *= weight
    return histogram


def fill_every_bin(events, megabytes):
    weight = abs(float(events.genWeight[0] * events.MET_pt[0]))
    return {"bins": create_dense_histogram(megabytes, weight), "weights": [weight]}


def call_with_delay(analysis, seconds, events):
    time.sleep(seconds)
    return analysis(events)


def check_slice(view, unit_values):
    """`view` has the first row of `fill_every_bin`, whose values are `unit_values` at a weight of 1."""
    weights = view.outputs["weights"]
    assert len(weights) == len(view.coverage)
    assert view.outputs["bins"].values().tolist() == list(map(math.fsum, np.outer(unit_values, weights).tolist()))


ANALYSES = {
    "typical": process_typical,
    "22MB": process_variations,
    "200MB": process_variations_200mb,
    "500MB": functools.partial(fill_every_bin, megabytes=500),
    "2GB": functools.partial(fill_every_bin, megabytes=2000),
}
SLICES = [OutputSelection(("bins",), (0, "keep")), OutputSelection(("variations",), (0, "keep", "keep")), "weights"]
SELECTIONS = {"whole": None, "selected": SLICES}
STAGES = ("all chunks processed", "last batch received", "status complete")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--data-directory", type=Path, default=DEFAULT_DATA_DIRECTORY, help="reused between runs")
    parser.add_argument("--result", choices=ANALYSES, default="22MB")
    parser.add_argument("--files", type=int, default=72)
    parser.add_argument("--sites", type=int, default=len(SITES))
    parser.add_argument("--workers-per-site", type=int, default=3)
    parser.add_argument("--masters", type=int, default=3)
    parser.add_argument(
        "--watch", choices=SELECTIONS, help="fetch every live view, or one slice of it, before the result"
    )
    parser.add_argument("--chunk-seconds", type=float, default=0.0, help="for which each call also sleeps")
    parser.add_argument("--repeats", type=int, default=3, help="timed runs, after a first one")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    analysis, sites = ANALYSES[arguments.result], SITES[: arguments.sites]
    dataset = prepare_dataset(
        arguments.data_directory, "tail", sites, file_count=arguments.files, event_count=40_000, seed=1
    )
    expected_outputs = livehist.run_local(analysis, dataset.list_paths()).outputs
    has_slices = arguments.watch == "selected" and "bins" in expected_outputs
    unit_values = has_slices and create_dense_histogram(analysis.keywords["megabytes"], 1.0).values()[0].copy()
    if arguments.chunk_seconds:
        analysis = functools.partial(call_with_delay, analysis, arguments.chunk_seconds)
    tail_seconds = []
    options = {"master_count": arguments.masters, "tls": True}
    with livehist.LocalCluster(dataset.roots, arguments.workers_per_site, **options) as cluster:
        client = cluster.connect()
        client.register_dataset(dataset.name, dataset.pattern, tree="Events")
        for _ in range(1 + arguments.repeats):
            with measure_usage(cluster):
                query = client.submit(analysis, dataset.name)
                view, views = None, []
                for view in query.iter_views(SELECTIONS[arguments.watch]) if arguments.watch else ():
                    views.append(
                        (
                            time.time() - view.info.submitted_at,
                            view.event_count / view.total_event_count,
                            view if has_slices else None,
                        )
                    )
                view = view if arguments.watch == "whole" else query.result()
                seconds = time.time() - view.info.submitted_at
            check_outputs(view.outputs, expected_outputs)
            events = {text: event_seconds for event_seconds, text in query.get_timeline() if text in STAGES}
            for *_, live_view in views if has_slices else ():
                check_slice(live_view, unit_values)
            if views:
                print("views:", ", ".join(f"{progress:.0%} at {seconds:.1f}" for seconds, progress, _ in views))
            tail_seconds.append(seconds - min(events.values()))
            print("; ".join(f"{text} {value:.2f}" for text, value in {**events, "received": seconds}.items()))
    print(f"last chunk to client: {statistics.median(tail_seconds[1:]):.2f} s")


if __name__ == "__main__":
    main()
