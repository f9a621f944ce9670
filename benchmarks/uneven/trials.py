"""A user who submits small scans at a fixed interval, to measure how other queries delay them."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import livehist
from benchmarks.processes import ChildProcess, create_user_settings
from benchmarks.uneven.checksums import Checksums
from benchmarks.uneven.queries import register_files, watch_query

FILE_COUNTS = (1, 3, 10, 30)
INTERVAL_SECONDS = 0.5
IDLE_SECONDS = 10
TIMEOUT_SECONDS = 300


class Trials:
    """Between `start_trials` and `stop_trials`, it submits without waiting for earlier trials."""

    def __init__(self, settings, checksums_path, layout):
        self._client, self._checksums = livehist.connect(**settings), Checksums(checksums_path, layout)
        self._datasets = [f"sample-{count}" for count in FILE_COUNTS]
        self._pool, self._is_stopped, self._submitter = ThreadPoolExecutor(64), threading.Event(), None
        rng = np.random.default_rng(layout.seed)
        for name, count in zip(self._datasets, FILE_COUNTS, strict=True):
            register_files(self._client, name, rng.permutation(layout.file_count)[:count])

    def start_trials(self):
        self._is_stopped.clear()
        self._submitter = self._pool.submit(self._submit_trials)

    def stop_trials(self):
        """Return the seconds of each trial, after checking its result."""
        self._is_stopped.set()
        outcomes = [future.result() for future in self._submitter.result()]
        for _, view in outcomes:
            self._checksums.check_view("scan", view)
        return [run.seconds for run, _ in outcomes]

    def close(self):
        self._is_stopped.set()
        self._client.close()

    def _submit_trials(self):
        futures, datasets = [], itertools.cycle(self._datasets)
        while not self._is_stopped.is_set():
            futures.append(self._pool.submit(watch_query, self._client, "scan", next(datasets), TIMEOUT_SECONDS))
            self._is_stopped.wait(INTERVAL_SECONDS)
        return futures


@contextlib.contextmanager
def start_trial_process(admin, settings, checksums_path, layout):
    """Yield a process that holds `Trials`, after printing their latency on the idle cluster."""
    with ChildProcess(Trials, create_user_settings(admin, settings, "trial_user"), checksums_path, layout) as process:
        with report_latency(process, "on the idle cluster"):
            time.sleep(IDLE_SECONDS)
        yield process


@contextlib.contextmanager
def report_latency(process, label):
    process.call_function(Trials.start_trials)
    yield
    times = process.call_function(Trials.stop_trials)
    median, p95 = np.percentile(times, [50, 95])
    print(f"{len(times)} trials {label}: median {median:.2f} s, p95 {p95:.2f} s", flush=True)
