"""Submit a query, watch it as an analyst would, and check its views."""

import itertools
import math
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.scale.checksums import ANALYSES
from benchmarks.scale.shards import format_file_name
from benchmarks.workloads import HeavyAnalysis, process_typical
from livehist import NotFoundError, View

MAX_CHECKED_VIEWS = 12


@dataclass
class QueryRun:
    """Times are in seconds since submission. A lag compares this machine's clock with the leader's."""

    views: list[View]
    view_times: list[float]
    lags: list[float]
    timeline: list[tuple[float, str]]

    @property
    def seconds(self):
        return self.view_times[-1]

    @property
    def max_gap(self):
        return max((later - earlier for earlier, later in itertools.pairwise(self.view_times)), default=0.0)


@dataclass(frozen=True)
class DenseAnalysis:
    """The typical analysis with its result repeated under `copy_count` keys, and every bin non-zero in every chunk."""

    copy_count: int
    delay_seconds: float

    def __call__(self, events):
        time.sleep(self.delay_seconds)
        return dict.fromkeys(range(self.copy_count), add_pedestal(process_typical(events), 1))


def add_pedestal(outputs, chunk_count):
    for histogram in outputs["variations"].values():
        np.asarray(histogram.view(flow=True)).T.view(np.float64)[...] += chunk_count / 3
    return outputs


def add_common_arguments(parser):
    parser.add_argument("--checksums", type=Path, required=True, help="written by benchmarks.scale.checksums")
    parser.add_argument("--dataset", choices=["single", "replicated"], default="single")
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--metrics", nargs="*", default=[], metavar="HOST:PORT", help="nodes whose load to report")


def build_analysis(workload, heavy_scale_count):
    return HeavyAnalysis(heavy_scale_count) if workload == "heavy" else ANALYSES[workload]


def register_files(client, dataset, indexes):
    """Register a range of the files of `dataset`, unless that has been done, and return the name."""
    name = f"{dataset}-{indexes.start}-{indexes.stop}"
    try:
        client.get_dataset(name)
    except NotFoundError:
        client.register_dataset(name, [format_file_name(dataset, index) for index in indexes])
    return name


def watch_query(client, analysis, dataset, outputs=None, on_view=None, stop_at=math.inf, **options):
    """Receive and decode every view. `outputs` limits the live views, but not the result, to some keys.

    The query is stopped at its first view after the Unix time `stop_at`.
    """
    started_at = time.monotonic()
    query = client.submit(analysis, dataset, **options)
    run = QueryRun([], [], [], [(time.monotonic() - started_at, "submit returned")])
    for view in query.iter_views(outputs):
        if view.status.is_final and (outputs is not None or view.status != "complete"):
            run.timeline.append((time.monotonic() - started_at, "last live view at the client"))
            view = query.result()
        if view.event_count and view.outputs:
            run.view_times.append(time.monotonic() - started_at)
            run.lags.append(time.time() - view.info.committed_at)
            if outputs is None or view.status.is_final:
                run.views[MAX_CHECKED_VIEWS - 1 :] = [view]
            if on_view is not None:
                on_view(view)
            if time.time() > stop_at:
                query.stop()
    run.timeline += query.get_timeline()
    return run
