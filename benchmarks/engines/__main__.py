"""Measure one engine. ROOT's interpreter runs this too, so it imports only the standard library."""

import importlib
import json
import os
import pickle
import sys
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

from benchmarks.timing import time_call


def measure_query(engine, query, repeat_count):
    """Time a first run, choose the fastest setting with one more run of each, and time that setting."""
    setting = engine.settings[0]
    first_seconds, first_outputs = time_call(engine.run_query, query, setting)
    if len(engine.settings) > 1:
        setting = min(engine.settings, key=lambda candidate: time_call(engine.run_query, query, candidate)[0])
    times, outputs = zip(*(time_call(engine.run_query, query, setting) for _ in range(repeat_count)), strict=True)
    return {
        "setting": setting,
        "registration_seconds": getattr(engine, "registration_seconds", 0.0),
        "first_seconds": first_seconds,
        "times": list(times),
        "outputs": [first_outputs, *outputs],
    }


def main():
    directory = Path(sys.argv[1])
    task = SimpleNamespace(directory=directory, **json.loads((directory / "task.json").read_text()))
    os.sched_setaffinity(0, task.cores)
    with ExitStack() as stack:
        engine = importlib.import_module(f"benchmarks.engines.{task.module}").Engine(task, stack)
        if task.setting is not None:
            engine.settings = [task.setting]
        results = {query: measure_query(engine, query, task.repeat_count) for query in task.queries}
    (directory / "results.pickle").write_bytes(pickle.dumps(results, protocol=5))


if __name__ == "__main__":
    main()
