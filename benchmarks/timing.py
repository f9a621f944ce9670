"""Wall-clock measurements."""

import statistics
import time

QUERY_TIMEOUT = 900


def time_call(function, *arguments, **options):
    """Return (seconds, result) of one call."""
    start = time.perf_counter()
    result = function(*arguments, **options)
    return time.perf_counter() - start, result


def run_query(client, analysis, dataset_name, **options):
    """Return the final view and its outputs, whose decoding is part of the time to the result."""
    view = client.submit(analysis, dataset_name, **options).result(timeout=QUERY_TIMEOUT)
    return view, view.outputs


def time_query(client, analysis, dataset_name):
    """Return the seconds until the decoded result, its coverage and its outputs."""
    seconds, (view, outputs) = time_call(run_query, client, analysis, dataset_name)
    return seconds, view.coverage, outputs


def format_times(times):
    return f"{statistics.median(times):.3f} s ({min(times):.3f} to {max(times):.3f})"


def wait_until(predicate, timeout=120):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate.__name__} is still false after timeout={timeout} s")
        time.sleep(0.05)
