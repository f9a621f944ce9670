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

MIN_TIMED_SECONDS = 0.5


def measure_query(engine, query, settings):
    """Warm up, and choose the fastest of `settings` with one run of each. Then time it, repeatedly if it is short."""
    outputs, times = [], []

    def time_setting(setting):
        seconds, result = time_call(engine.run_query, query, setting)
        outputs.append(result)
        return seconds

    first_seconds = time_setting(settings[0])
    setting = min(settings, key=time_setting) if len(settings) > 1 else settings[0]
    while sum(times) < MIN_TIMED_SECONDS:
        times.append(time_setting(setting))
    return {
        "setting": setting,
        "registration_seconds": getattr(engine, "registration_seconds", 0.0),
        "first_seconds": first_seconds,
        "times": times,
        "outputs": outputs,
    }


def main():
    directory = Path(sys.argv[1])
    task = SimpleNamespace(directory=directory, **json.loads((directory / "task.json").read_text()))
    os.sched_setaffinity(0, task.cores)
    with ExitStack() as stack:
        engine = importlib.import_module(f"benchmarks.engines.{task.module}").Engine(task, stack)
        results = {}
        for query in task.queries:
            settings = [task.setting_by_query[query]] if query in task.setting_by_query else engine.settings
            results[query] = measure_query(engine, query, settings)
            if pass_count := task.pass_count_by_query.get(query):
                seconds, outputs = time_call(engine.run_query, query, results[query]["setting"], pass_count)
                results[query] |= {"long_times": [seconds], "long_outputs": outputs}
    (directory / "results.pickle").write_bytes(pickle.dumps(results, protocol=5))


if __name__ == "__main__":
    main()
