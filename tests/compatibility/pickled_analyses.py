"""One analysis for each livehist class or function that a stored pickle can name."""

import functools
import importlib
import os
import time

import hist
import numba
import numpy as np
from coffea import processor

import livehist

# Few variables of a worker reach its executors, and this one has no effect in a virtual environment.
CREATION_VARIABLES = {"PYTHONUSERBASE": "archive-creation"}
THRESHOLD = 0.1
SCALES = np.ones(2)


def count_stored_events(events):
    """Return the number of `events` while the archive is created, and otherwise 0."""
    if any(os.environ.get(name) != value for name, value in CREATION_VARIABLES.items()):
        return 0
    time.sleep(0.15)
    return len(events)


def add_stored_event_count(analysis, events):
    return analysis(events) | {"stored_event_count": count_stored_events(events)}


def count_selected_events(events):
    return {"count": int(np.sum(events.x * SCALES[1] > THRESHOLD))}


def fill_selected_events(events, histogram):
    for event in events:
        if event.x > 0.2:
            histogram.fill(event.x, weight=event.weight)


def fill_new_histogram(fill_histogram, events):
    fill_histogram(events, histogram := hist.Hist.new.Reg(4, 0, 1).Weight())
    return {"histogram": histogram}


def list_values(name, events):
    return events[name].tolist()


def write_skim(dataset, name, events):
    count_stored_events(events)
    return livehist.Snapshot({name: events.x}, dataset)


def write_friend(events):
    return livehist.Friend({"doubled": 2 * events.x}, "friend")


def count_by_package_version(events):
    return {importlib.import_module("tagger").VERSION: len(events)}


def build_closure():
    """Return an analysis that is pickled as bytecode, like one from a script or a notebook."""
    lookup = hist.Hist.new.Reg(2, 0, 1).Double().fill([0.1, 0.7, 0.8])
    get_offset = functools.cache(lambda: 3)
    double_value = numba.njit("float64(float64)")(lambda value: 2 * value)
    column_class, labels = livehist.Column, {"a", "b"}

    @livehist.jit
    def fill_all_events(events, histogram):
        for event in events:
            histogram.fill(double_value(event.x))

    def process(events):
        import awkward as ak

        vectors = ak.zip({"x": events.x, "y": events.x}, with_name="Vector2D")
        return fill_new_histogram(fill_all_events, events) | {
            "count": int(lookup[1]) + get_offset() + len(labels),
            "column": column_class(vectors.rho2.to_numpy()[:1]),
        }

    return process


class Maximum(processor.AccumulatorABC):
    def __init__(self, value=0.0):
        self.value = value

    def identity(self):
        return Maximum()

    def add(self, other):
        self.value = max(self.value, other.value)


class MaximumProcessor(processor.ProcessorABC):
    def process(self, events):
        return {
            "stored_event_count": count_stored_events(events),
            events.metadata["dataset"]: events.metadata["factor"] * len(events),
            "maximum": Maximum(float(np.max(events.x))),
        }

    def postprocess(self, accumulator):
        return accumulator
