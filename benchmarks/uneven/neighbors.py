"""One more user, whose queries take as much of one resource as they can. Those that end are replaced in order."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from benchmarks.uneven.checksums import Checksums
from benchmarks.uneven.edits import build_edited_analysis

# The analysis, and the number of unfinished queries.
NEIGHBORS = {
    "endless": ("endless", 1),
    "memory_hungry": ("memory_hungry", 1),
    "scratch_filling": ("scratch_filling", 1),
    "many_queries": ("scan", 2000),
}
THREAD_COUNT = 32
POLL_SECONDS = 0.1


def run_neighbor(client, kind, dataset, stop_at, checksums_path, layout):
    """Run until Unix time `stop_at`, check every result, and return a summary."""
    analysis, query_count = NEIGHBORS[kind]
    checksums, status_counts, queries = Checksums(checksums_path, layout), Counter(), []

    def submit_query(_):
        return client.submit(build_edited_analysis(analysis), dataset) if time.time() < stop_at else None

    def record_result(query):
        view = query.get_view()
        status_counts[str(view.status)] += 1
        if view.event_count:
            checksums.check_view(analysis, view)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        try:
            while time.time() < stop_at:
                queries += filter(None, pool.map(submit_query, range(query_count - len(queries))))
                time.sleep(POLL_SECONDS)
                while queries and queries[0].get_info().status.is_final:
                    record_result(queries.pop(0))
        finally:
            list(pool.map(lambda query: query.cancel(), queries))
    return f"neighbor {kind}: ended {dict(status_counts)}, then {len(queries)} cancelled"
