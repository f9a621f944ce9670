"""livehist through a master, a sub-master and several workers, with every batch logged and committed."""

import math

import livehist
from benchmarks.engines.queries import get_analysis, list_chunk_sizes
from benchmarks.timing import run_query, time_call

MAX_WORKER_COUNT = 4


class Engine:
    def __init__(self, task, stack):
        self.settings = list_chunk_sizes(task)
        self._analyses = {query: get_analysis(query, task.form) for query in task.queries}
        worker_count = math.gcd(MAX_WORKER_COUNT, len(task.cores))
        cluster = livehist.LocalCluster(
            {"site": task.root},
            workers_per_site=worker_count,
            slots_per_worker=len(task.cores) // worker_count,
            state_directory=task.directory / "state",
            node_settings={"worker": {"column_cache_bytes": 0}},  # Like its peers, every run decompresses.
        )
        self._client = stack.enter_context(cluster).connect()
        self.registration_seconds, _ = time_call(
            self._client.register_dataset, "data1", task.file_names, wait_for_hashes=False
        )
        for count in set(task.pass_count_by_query.values()):
            names = (task.file_names + task.link_names)[: count * len(task.file_names)]
            self._client.register_dataset(f"data{count}", names, allow_duplicates=True)

    def run_query(self, query, chunk_size, pass_count=1):
        return run_query(self._client, self._analyses[query], f"data{pass_count}", chunk_size=chunk_size)[1]
