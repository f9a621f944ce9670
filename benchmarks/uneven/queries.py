"""Reach a cluster, submit a query and watch it as an analyst would. Only the public API is used."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from benchmarks.processes import start_cluster
from benchmarks.uneven.checksums import Checksums
from benchmarks.uneven.edits import END_TIMES_KEY, PROGRESS_KEY, build_edited_analysis
from benchmarks.uneven.layout import SITE_COUNT, Layout, add_layout_arguments, format_file_name, get_worker_root
from livehist.errors import LivehistError, NotFoundError


@dataclass
class QueryRun:
    """Times are in seconds since Unix time `submitted_at`. `progress` has (time, fraction of events) of each view.

    `lags` has the time from the end of each chunk to the first view that covers it. It needs synchronized clocks.
    """

    submitted_at: float
    query_id: str = ""
    status: str = "refused"
    seconds: float = 0.0
    progress: list[tuple[float, float]] = field(default_factory=list)
    timeline: list[tuple[float, str]] = field(default_factory=list)
    lags: list[float] = field(default_factory=list)
    usage: object = None

    @property
    def max_gap(self):
        """The longest wait for more coverage, from submission to the end."""
        return np.diff([0.0, *(seconds for seconds, _ in self.progress), self.seconds]).max()


def resolve_path(text):
    return Path(text).resolve()


def add_cluster_arguments(parser):
    add_layout_arguments(parser)
    parser.add_argument("--checksums", type=resolve_path, required=True, help="written by benchmarks.uneven.reference")
    parser.add_argument(
        "--local", type=resolve_path, metavar="DIRECTORY", help="start a cluster on the roots in DIRECTORY"
    )
    parser.add_argument("--metrics", nargs="*", default=[], metavar="HOST:PORT", help="nodes whose load to report")


def start_local_cluster(directory, layout):
    """Return the context manager of `start_cluster`."""
    indexes = np.arange(layout.worker_count).reshape(SITE_COUNT, -1)
    roots = {f"site{site}": [get_worker_root(directory, index) for index in row] for site, row in enumerate(indexes)}
    return start_cluster(sites=dict.fromkeys(roots), workers_per_site=layout.workers_per_site, worker_roots=roots)


@contextlib.contextmanager
def open_cluster(directory, layout):
    """Yield the administrator's arguments for `connect`. Without `directory`, LIVEHIST_CONFIG has them."""
    if directory is None:
        yield {}
        return
    with start_local_cluster(directory, layout) as (settings, _):
        yield settings


def import_libraries(_client):
    """An analyst's process has imported its libraries before it submits."""
    build_edited_analysis("scan")


def register_files(client, name, file_indexes):
    try:
        return client.get_dataset(name)
    except NotFoundError:
        return client.register_dataset(name, list(map(format_file_name, file_indexes)))


def watch_query(client, name, dataset, cancel_after, outputs=None, on_view=None, timed_chunks=None, **options):
    """Return the run and the final view, or None for a query without a result.

    `outputs` limits the live views to some keys. The query is cancelled after `cancel_after` seconds.
    """
    analysis, shown_end_times = build_edited_analysis(name, timed_chunks), set()
    run, view, sequence, event_count = QueryRun(time.time()), None, -1, 0
    try:
        query = client.submit(analysis, dataset, **options)
    except LivehistError as error:
        print(f"{name} was refused: {error}")
        return run, None
    run.query_id = query.id
    while view is None or not view.status.is_final:
        if (remaining_seconds := run.submitted_at + cancel_after - time.time()) <= 0:
            query.cancel()
        view = query.get_view(sequence, min(max(remaining_seconds, 0.1), 10), outputs)
        if view is None:
            continue
        if view.status in ("complete", "incomplete") and outputs is not None:
            view = query.get_view()
        has_progress = view.event_count > event_count and view.outputs is not None  # Decoding counts too.
        run.seconds, sequence, event_count = time.time() - run.submitted_at, view.sequence, view.event_count
        if has_progress:
            run.progress.append((run.seconds, view.event_count / view.total_event_count))
            end_times = view.outputs.get(END_TIMES_KEY, ())
            end_times = {end_times.value} if timed_chunks == "last" else set(end_times)
            run.lags += [run.submitted_at + run.seconds - end_time for end_time in sorted(end_times - shown_end_times)]
            shown_end_times = end_times
            if on_view is not None:
                on_view(view)
    run.status, run.usage, run.timeline = str(view.status), view.info.usage, query.get_timeline()
    if view.status in ("failed", "incomplete"):
        print(f"{name} ended {view.status}: {(view.info.error or view.missing[0].reason)[-300:]}")
    return run, view if view.status in ("complete", "incomplete") else None


def run_checked_query(client, name, options, arguments):
    """Return the run of one query over the data set "all". Its first view and its result are checked."""
    views, outputs = [], [PROGRESS_KEY, END_TIMES_KEY] if arguments.progress_only else None

    def keep_first_view(view):
        views[:] = views or [view]

    on_view = None if outputs else keep_first_view
    run, result = watch_query(client, name, "all", arguments.timeout, outputs, on_view, arguments.lag, **options)
    checksums = Checksums(arguments.checksums, Layout.from_arguments(arguments))
    for view in filter(None, [*views, result]):
        checksums.check_view(name, view)
    return run


def _run_arrival(client, arrival, start_at, stop_at):
    time.sleep(max(0.0, start_at + arrival.seconds - time.time()))
    # A browser fetches only the slice that it shows of a large live result.
    outputs = [PROGRESS_KEY] if arrival.analysis.startswith("variations") else None
    cancel_after = min(arrival.cancel_after, stop_at - time.time())
    return watch_query(client, arrival.analysis, arrival.dataset, cancel_after, outputs)


def run_arrivals(client, arrivals, start_at, arguments):
    """Submit each of one analyst's `arrivals` at its time. Return (arrival, run) pairs, with every result checked."""
    stop_at = start_at + arguments.seconds + arguments.drain_seconds
    with ThreadPoolExecutor(len(arrivals)) as pool:
        results = list(pool.map(lambda arrival: _run_arrival(client, arrival, start_at, stop_at), arrivals))
    checksums = Checksums(arguments.checksums, Layout.from_arguments(arguments))
    for arrival, (_, view) in zip(arrivals, results, strict=True):
        if view is not None and view.event_count:
            checksums.check_view(arrival.analysis, view)
    return [(arrival, run) for arrival, (run, _) in zip(arrivals, results, strict=True)]


def describe_usage(usages, slot_count):
    def sum_field(name):
        return sum(getattr(usage, name) for usage in usages)

    parts = ("cpu", "slot", "startup", "read", "merge")
    seconds = ", ".join(f"{name} {sum_field(f'{name}_seconds') / slot_count:.2f}" for name in parts)
    byte_counts = np.array([sum_field(f"{name}_bytes") for name in ("node", "site", "remote")])
    node, site, remote = byte_counts / max(1, byte_counts.sum())
    return f"seconds per slot: {seconds}; bytes from node {node:.0%}, site {site:.0%}, other sites {remote:.0%}"
