"""Default calls against fixed `chunk_size`s, for wide, narrow and slow analyses of the full-size files of 2 GB.

`chunk_size=40000` keeps whole files, and 2,500 is what a limit of 128 MiB on a file's bytes would give. Every result is
checked. The page cache is warm, and the column cache is off.
"""

import argparse
import time
from pathlib import Path

import awkward as ak
import numpy as np

import livehist
from benchmarks.full_size.analysis import ViewChecker, build_edited_analysis
from benchmarks.full_size.data import CLUSTER_SIZE, DATASET, generate_collection, link_files, write_sources

EVENT_COUNT = 40_000
COLLECTION_COUNTS = {"all": 40, "quarter": 10}
# The fraction of the files in which an event takes about 0.3 ms, and the `max_events` of the query.
SMALL_CASES = {"narrow": (0, None), "slow": (1, 5 * EVENT_COUNT), "one-file": (1, EVENT_COUNT), "uneven": (0.1, None)}


def build_small_analysis(slow_file_count):
    edit = time.time()

    def process(events, edit=edit):
        if int(Path(events.metadata["filename"]).stem.removeprefix("part")) < slow_file_count:
            for _ in range(len(events)):
                np.sin(np.arange(20_000.0))
        columns = (ak.flatten(events[f"C00_f{field}"]).to_numpy() for field in range(3))
        return sum(int(column.view(np.uint32).sum(dtype=np.int64)) for column in columns)

    return process


def check_small_view(view):
    clusters = (generate_collection(index, 0)[1][:3] for index in range(EVENT_COUNT // CLUSTER_SIZE))
    file_sum = sum(int(values.view(np.uint32).sum(dtype=np.int64)) for values in clusters)
    if view.outputs != file_sum * view.total_event_count // EVENT_COUNT:
        raise AssertionError(f"{view} has the wrong sum {view.outputs}")


def time_query(client, analysis, check_view, **options):
    started_at, times = time.monotonic(), []
    for view in client.submit(analysis, DATASET, **options).iter_views():
        if view.event_count and view.outputs:
            times.append(time.monotonic() - started_at)
    check_view(view)
    usage = view.info.usage
    return f"{times[-1]:.2f} s, first view {times[0]:.2f} s, {usage.cpu_seconds:.1f} CPU s, {usage.chunk_count} chunks"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="needs 2 GB, and is reused between runs")
    parser.add_argument("--workers", type=int, default=4, help="of one slot each")
    parser.add_argument("--files", type=int, default=10, help="hard links to one file")
    parser.add_argument("--cases", nargs="+", choices=[*COLLECTION_COUNTS, *SMALL_CASES])
    parser.add_argument("--chunk-sizes", type=int, nargs="+", default=[0, 2500, 40_000], help="0 is the default")
    arguments = parser.parse_args()
    root = arguments.directory.resolve() / "root"
    link_files(root, write_sources(arguments.directory / "sources", EVENT_COUNT, 1), 0, 1, arguments.files)
    settings = {"worker": {"column_cache_bytes": 0}}
    with livehist.LocalCluster(
        {"site": root}, workers_per_site=arguments.workers, slots_per_worker=1, node_settings=settings
    ) as cluster:
        client = cluster.connect()
        client.register_dataset(DATASET, f"{DATASET}/*.root", allow_duplicates=True)
        time_query(client, build_small_analysis(0), check_small_view)
        for case in arguments.cases or [*COLLECTION_COUNTS, *SMALL_CASES]:
            slow_fraction, max_events = SMALL_CASES.get(case, (0, None))
            collection_count = COLLECTION_COUNTS.get(case)
            check_view = ViewChecker(EVENT_COUNT, collection_count).check_view if collection_count else check_small_view
            for chunk_size in arguments.chunk_sizes:
                options = {"max_events": max_events} | ({"chunk_size": chunk_size} if chunk_size else {})
                if collection_count:
                    analysis = build_edited_analysis(collection_count)
                else:
                    analysis = build_small_analysis(slow_fraction * arguments.files)
                print(f"{case}, {chunk_size or 'default'}: {time_query(client, analysis, check_view, **options)}")


if __name__ == "__main__":
    main()
