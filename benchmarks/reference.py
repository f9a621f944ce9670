"""Expected outputs, computed without livehist's reader, chunking or merging: plain uproot and plain addition."""

import functools
from collections.abc import Mapping
from pathlib import Path

import boost_histogram
import loky
import numpy as np
import uproot

from livehist.environment.profile import build_profile_environment

STEP_SIZE = 125_000
# Plain addition rounds differently from an exact sum. One event more or less changes a bin by far more than this.
RELATIVE_TOLERANCE = 1e-11


def add_outputs(left, right):
    if isinstance(left, Mapping):
        return {**left, **right} | {key: add_outputs(left[key], right[key]) for key in left if key in right}
    return left + right


def _find_replica(roots, name):
    for root in roots:
        if (path := Path(root, name)).is_file():
            return path
    raise FileNotFoundError(f"{name} is under none of the storage roots {roots}")


def _iter_outputs(analysis, roots, ranges):
    for name, start, stop in ranges:
        with uproot.open(_find_replica(roots, name), handler=uproot.MemmapSource, array_cache=None) as file:
            for events in file["Events"].iterate(
                filter_name=lambda branch: "filler" not in branch,
                entry_start=start,
                entry_stop=stop,
                step_size=STEP_SIZE,
            ):
                yield analysis(events)


def compute_sum(analysis, roots, ranges):
    return functools.reduce(add_outputs, _iter_outputs(analysis, roots, ranges))


def compute_reference(analysis, roots, ranges, process_count=None):
    """Return the summed outputs of `analysis` over `ranges` (a view's coverage) of files under the directories `roots`.

    It runs in processes with the executors' numeric profile, without which float32 functions differ in the last bit
    and move events between bins.
    """
    ranges = [(item.file, item.start, item.stop) for item in ranges]
    if not ranges:
        return {}
    process_count = min(process_count or loky.cpu_count(), len(ranges))
    pool = loky.get_reusable_executor(process_count, env=build_profile_environment())
    parts = [ranges[index::process_count] for index in range(process_count)]
    return functools.reduce(add_outputs, pool.map(functools.partial(compute_sum, analysis, list(roots)), parts))


def _compare_arrays(actual, expected, key):
    if actual.shape != expected.shape or actual.dtype.names != expected.dtype.names:
        yield f"{key}: shape {actual.shape} of {actual.dtype}, expected {expected.shape} of {expected.dtype}"
    elif expected.dtype.names:
        for field in expected.dtype.names:
            yield from _compare_arrays(actual[field], expected[field], f"{key}.{field}")
    else:
        is_equal = actual == expected
        if expected.dtype.kind == "f":
            precision = max(RELATIVE_TOLERANCE, 4 * np.finfo(expected.dtype).eps)  # coffea adds float32 as such.
            tolerance = precision * np.abs(expected[np.isfinite(expected)]).max(initial=0)
            is_equal = np.isclose(actual, expected, rtol=0, atol=tolerance, equal_nan=True)
        if len(indexes := np.flatnonzero(~is_equal)):
            example = f"[{indexes[0]}] is {actual.flat[indexes[0]]}, expected {expected.flat[indexes[0]]}"
            yield f"{key}: {len(indexes)} values differ; {example}"


def iter_differences(actual, expected, key="outputs"):
    """Yield a message for each output that differs. Integers must be equal, and floats equal up to summation order."""
    if isinstance(expected, Mapping):
        if actual.keys() != expected.keys():
            yield f"{key}: keys {list(actual)}, expected {list(expected)}"
        for name in actual.keys() & expected.keys():
            yield from iter_differences(actual[name], expected[name], f"{key}[{name!r}]")
    elif isinstance(expected, boost_histogram.Histogram):
        if [list(axis) for axis in actual.axes] != [list(axis) for axis in expected.axes]:
            yield f"{key}: axes {actual.axes}, expected {expected.axes}"
        yield from _compare_arrays(np.asarray(actual.view(flow=True)), np.asarray(expected.view(flow=True)), key)
    else:
        yield from _compare_arrays(np.asarray(actual), np.asarray(expected), key)


def check_outputs(actual, expected):
    """Raise `AssertionError` unless `actual` equals `expected`."""
    if differences := list(iter_differences(actual, expected)):
        raise AssertionError("\n".join(differences))
