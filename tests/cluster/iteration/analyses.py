"""Analyses in a module of their own, so that executors do not import pytest."""

import time

import hist
import numpy as np

import livehist

visited_seeds = []


def fill_histogram(events):
    return {"x": hist.Hist.new.Reg(10, -3, 3).Weight().fill(events.x, weight=events.weight), "count": len(events)}


def raise_in_two_files(events):
    visited_seeds.append(seed := int(events.seed[0]))
    assert len(visited_seeds) == 1
    if seed == 1:
        events.x[10_000 + events.metadata["entrystart"]]
    if seed == 2 and events.metadata["entrystart"] == 0:
        raise ValueError("the first chunk of file 2")
    return fill_histogram(events)


def raise_always(events):
    time.sleep(0.005)
    return events.no_such_branch


def return_unsupported_output(events):
    return {"lock": object()}


def pause_at_breakpoint(events):
    breakpoint()
    return len(events)


def write_friend(events):
    return livehist.Friend({"y": 2 * events.x}, "doubled")


def raise_with_friend(events):
    ratio = float(events.y[0] / events.x[0])
    raise ValueError(ratio)


def wait_briefly():
    time.sleep(0.1)


def spend_time(events):
    wait_briefly()
    deadline = time.monotonic() + 0.03
    while time.monotonic() < deadline:
        pass
    return len(events)


def count_jets(events):
    return len(events.Jet_pt)


def return_type_by_file(events):
    return {"x": [1] if events.seed[0] else 1}


def fill_scaled_histogram(events):
    return fill_histogram(events) | {"count": 2 * len(events)}


def write_friend_of_file_1(events):
    return fill_histogram(events) | ({"friend": write_friend(events)} if events.seed[0] == 1 else {})


@livehist.cached
def compute_slowly(x):
    time.sleep(0.02)
    return x * np.random.random(len(x))


def sum_above(threshold, events):
    values = compute_slowly(events.x).to_numpy()
    return float(values[values > threshold].sum())
