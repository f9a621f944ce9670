"""A user who submits small scans at a fixed interval, to measure how other queries delay them."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.uneven.queries import register_files, watch_query

FILE_COUNTS = (1, 3, 10, 30)
INTERVAL_SECONDS = 0.5
IDLE_SECONDS = 10
TIMEOUT_SECONDS = 300


class Trials:
    def __init__(self, client, checksums, layout):
        self._client, self._checksums = client, checksums
        self._datasets = [f"sample-{count}" for count in FILE_COUNTS]
        rng = np.random.default_rng(layout.seed)
        for name, count in zip(self._datasets, FILE_COUNTS, strict=True):
            register_files(client, name, rng.permutation(layout.file_count)[:count])

    def report_idle_latency(self):
        with self.report_latency("on the idle cluster"):
            time.sleep(IDLE_SECONDS)

    @contextlib.contextmanager
    def report_latency(self, label):
        """Submit trials while the block runs, without waiting for earlier ones."""
        is_done, futures, datasets = threading.Event(), [], itertools.cycle(self._datasets)

        def submit_trials():
            while not is_done.is_set():
                futures.append(pool.submit(watch_query, self._client, "scan", next(datasets), TIMEOUT_SECONDS))
                is_done.wait(INTERVAL_SECONDS)

        with ThreadPoolExecutor(64) as pool:
            submitter = pool.submit(submit_trials)
            try:
                yield
            finally:
                is_done.set()
                submitter.result()
        outcomes = [future.result() for future in futures]
        for _, view in outcomes:
            self._checksums.check_view("scan", view)
        median, p95 = np.percentile([run.seconds for run, _ in outcomes], [50, 95])
        print(f"{len(outcomes)} trials {label}: median {median:.2f} s, p95 {p95:.2f} s", flush=True)
