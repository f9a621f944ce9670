"""Loops that the pipeline lowers without branches give the results of the Python interpreter."""

import awkward as ak
import hist
import numpy as np
import pytest

import livehist


def fill_under_cuts(events, histogram):
    for event in events:
        for jet in event.Jet:
            if jet.eta > 0:
                histogram.fill(jet.pt * 2 - 1, weight=event.weight)
            if not jet.pt < 0.3:
                histogram.fill(jet.eta)


def find_best_pairs(events, histogram):
    results = []
    for event in events:
        best, indexes = 1.5, (-1, -1)
        for i, first in enumerate(event.Jet):
            for j, second in enumerate(event.Jet):
                distance = abs(first.pt - second.eta)
                if distance < best:
                    best, indexes = distance, (i, j)
        results.append((best, indexes))
    return results


def swap_and_accumulate(events, histogram):
    low, high, count, last = 0.0, 1.0, 0, 0.0
    for event in events:
        if event.weight > 0:
            low, high = high, low + event.weight
            count = count + 1
            count = count * 1
            histogram.fill(last)
        if event.weight < -1:
            last = event.weight
    return low, high, count, last


def keep_only_assignment(events, histogram):
    for event in events:
        if event.weight > 2:
            last = event.weight
    return last


def use_record_after_assignment(events, histogram):
    for index, event in enumerate(events):
        has_jet = index > 100 and len(event.Jet) > 0
        if has_jet:
            leading = event.Jet[0]
        if has_jet:
            histogram.fill(leading.pt)
        if has_jet:
            copy = leading
            histogram.fill(copy.eta)
        if len(event.Jet) > 3:
            histogram.fill(event.Jet[3].pt)


def select_record(events, histogram):
    best = events[0]
    for event in events:
        if event.weight > best.weight:
            best = event
    return best.weight


def reduce_in_order(events, histogram):
    results = []
    for event in events:
        total, count = 0.0, 0
        for jet in event.Jet:
            total += jet.eta
        for jet in event.Jet:
            count += jet.pt > 0
        results.append((total, count))
    return results


def reuse_lists(events, histogram):
    values, arrays, results = [], [], []
    alias = values
    for event in events:
        values.clear()
        arrays.clear()
        for jet in event.Jet:
            values.append(jet.eta)
            arrays.append(np.ones(2))
        if values:
            results.append((alias.pop(), len(alias), len(arrays)))
    append = values.append
    append(1.0)
    values = [2.0]
    append(3.0 if values else 4.0)
    [5.0].append(6.0)
    return results, values, alias


@pytest.fixture(scope="module")
def events():
    rng = np.random.default_rng(1)
    counts = np.append(rng.poisson(2, 200), [8, 9, 17])
    pt, eta = rng.normal(size=(2, counts.sum()))
    pt[::17] = np.nan
    jets = ak.unflatten(ak.zip({"pt": pt, "eta": eta}), counts)
    return ak.Array({"Jet": jets, "weight": rng.normal(size=len(counts))})


@pytest.mark.parametrize(
    "loop",
    [
        fill_under_cuts,
        find_best_pairs,
        swap_and_accumulate,
        keep_only_assignment,
        use_record_after_assignment,
        select_record,
        reduce_in_order,
        reuse_lists,
    ],
)
def test_compiled_loop_equals_the_interpreted_one(loop, events):
    actual, expected = (hist.Hist.new.Reg(20, -2, 2).Weight() for _ in range(2))
    assert livehist.jit(loop)(events, actual) == loop(events, expected)
    assert actual == expected


def test_index_into_a_cleared_list_is_an_error():
    @livehist.jit
    def read_cleared_list():
        values = [1.0, 2.0]
        values.clear()
        values.append(3.0)
        return values[1]

    with pytest.raises(IndexError):
        read_cleared_list()
