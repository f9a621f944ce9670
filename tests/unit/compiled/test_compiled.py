import pickle
import types

import awkward as ak
import cloudpickle
import numba
import numpy as np
import pytest
from numba.core import event as numba_events

import livehist

EVENTS = ak.Array(
    {
        "MET_pt": np.array([10, 20, 30, 40], np.float32),
        "HLT_mu": [True, False, True, True],
        "Muon_pt": [[1.0, 2.0], [], [3.0], [4.0, 5.0, 6.0]],
        "Muon_charge": [[1, -1], [], [-1], [1, 1, -1]],
        "Muon_hits": [[[1], [2, 3]], [], [[]], [[4], [5], [6, 7]]],
        "Muon_name": [["a", "b"], [], ["c"], ["d", "e", "f"]],
        "Track.p": [[7.0], [8.0, 9.0], [], []],
    }
)
MINIMUM_PT = 0.0


def get_signed_pt(muon, scale=1.0):
    return scale * muon.charge * muon.pt if muon.pt > MINIMUM_PT else 0.0


@livehist.jit
def sum_signed_pt(events, scale=1.0):
    totals = np.zeros(len(events))
    for index, event in enumerate(events):
        for muon in event.Muon:
            totals[index] += scale * get_signed_pt(muon)
    return totals


@livehist.jit
def get_muon_pt(events, event_index, muon_index):
    return events[event_index].Muon[muon_index].pt


@pytest.mark.parametrize(
    "events",
    [
        EVENTS,
        EVENTS[EVENTS.HLT_mu],
        EVENTS[2:],
        EVENTS[::-1],
        EVENTS[[3, 3, 0]],
        EVENTS[:0],
        ak.with_field(EVENTS[1:], ak.to_packed(EVENTS.Muon_pt[1:] * 2), "Muon_pt"),
    ],
    ids=["whole", "masked", "sliced", "reversed", "indexed", "empty", "replaced_field"],
)
def test_loop_equals_awkward_code(events):
    expected = 3 * ak.sum(events.Muon_charge * events.Muon_pt, axis=1)
    assert sum_signed_pt(events, scale=3.0).tolist() == expected.tolist()


def test_lists_and_records_behave_like_python_objects():
    @livehist.jit
    def inspect_event(events):
        event = events[-1]
        positive = [muon for muon in event.Muon if muon.charge > 0]
        return (
            (event.MET.pt, event["MET_pt"], event.HLT_mu, events[1]["Track.p"][1]),
            (sum(event.Muon_pt), event.Muon[2].hits[1], len(positive), positive[1].pt),
            (len(event.Muon[1:]), len(event.Muon[5:]), len(event.Muon[2:1]), event.Muon[-2:9][0].pt),
            (bool(event.Muon), not events[1].Muon, positive[0] is event.Muon[0], positive[0] != positive[1]),
        )

    assert inspect_event(EVENTS) == ((40, 40, True, 9), (15, 7, 2, 5), (2, 0, 0, 5), (True,) * 4)


def test_array_comprehension_with_a_list_argument():
    @livehist.jit
    def scale_muons(events, factors):
        return np.array([muon.pt * factors[muon.charge] for muon in events[3].Muon])

    assert scale_muons(EVENTS, [0, 2, 0.5]).tolist() == [8, 10, 3]


def test_zipped_optional_and_regular_arrays_are_supported():
    @livehist.jit
    def combine_values(events, others):
        leading_pt, matrix = others
        values = []
        for event, pt, row in zip(events, leading_pt, matrix):  # noqa: B905
            if event is not None:
                values.append(-1.0 if pt is None else pt + 10 * event.Good[-1].pt + 100 * row[1])
        return values

    events = ak.mask(ak.with_field(EVENTS, ak.zip({"pt": EVENTS.Muon_pt}), "Good"), [True, True, False, True])
    others = ak.firsts(EVENTS.Muon_pt), ak.Array(np.arange(8).reshape(4, 2))
    assert combine_values(events, others) == [121, -1, 764]


@pytest.mark.parametrize("indexes", [(0, 2), (0, -3), (1, 0), (1, -1), (4, 0), (-5, 0), (0, np.uint64(2**64 - 1))])
def test_index_out_of_range_is_an_error(indexes):
    assert get_muon_pt(EVENTS, 0, -2) == 1
    with pytest.raises(IndexError, match=r"^events(\.Muon)? index out of range"):
        get_muon_pt(EVENTS, *indexes)


def test_numpy_index_out_of_range_in_a_helper_is_an_error():
    def get_weight(weights, event):
        return weights[len(event.Muon)]

    with pytest.raises(IndexError):
        livehist.jit(lambda events, weights: get_weight(weights, events[3]))(EVENTS, np.ones(3))


def test_columns_of_different_lengths_are_not_a_collection():
    events = ak.with_field(EVENTS, EVENTS.Muon_pt[EVENTS.Muon_pt > 1], "Muon_pt")
    with pytest.raises(ValueError, match="Muon_charge and Muon_pt differ in length"):
        sum_signed_pt(events)


@pytest.mark.parametrize(
    ("function", "error_type", "message"),
    [
        (lambda events: len(events[0].Muons), AttributeError, r"events has no field 'Muons'; close matches: \['Muon'"),
        (lambda events: events[0].Muon[0].ptt, AttributeError, r"events.Muon has no field 'ptt'; .*\['pt'"),
        (lambda events: events[0].Muon[0].pt * len(events[0].Muon[0].name), TypeError, "field 'name' of events.Muon"),
        (lambda events: max(events[1].Muon_pt), ValueError, "on an empty sequence"),
        (lambda events: EVENTS[0], TypeError, "pass it as an argument"),
    ],
)
def test_errors_name_their_cause(function, error_type, message):
    with pytest.raises(error_type, match=message):
        livehist.jit(function)(EVENTS)


def test_helpers_may_be_decorated_recursive_or_in_a_module():
    def compute_factorial(number):
        return 1 if number < 2 else number * compute_factorial(number - 1)

    helpers = types.ModuleType("helpers")
    helpers.get_met = livehist.jit(lambda event: event.MET_pt)
    get_charge = numba.njit(lambda event: event.Muon[2].charge)
    function = livehist.jit(lambda events: helpers.get_met(events[3]) + get_charge(events[3]) + compute_factorial(4))
    assert function(EVENTS) == 40 - 1 + 24


def test_changed_globals_and_closures_are_never_stale(monkeypatch):
    assert sum_signed_pt(EVENTS)[0] == -1
    monkeypatch.setitem(globals(), "MINIMUM_PT", 1.5)
    assert sum_signed_pt(EVENTS)[0] == -2
    table = np.ones(1)
    get_value = livehist.jit(lambda: table[0])
    assert get_value() == 1
    table[0] = 2
    assert get_value() == 2


def test_equal_code_and_equal_used_branches_are_compiled_once():
    def define_function():
        return livehist.jit(lambda events: get_signed_pt(events[0].Muon[1]))

    define_function()(EVENTS)
    with numba_events.install_recorder("numba:compile") as recorder:
        assert define_function()(ak.with_field(EVENTS, 1, "HLT_new")) == -2
        assert pickle.loads(cloudpickle.dumps(define_function()))(EVENTS[EVENTS.HLT_mu]) == -2
    assert not recorder.buffer


def test_record_is_compared_with_a_variable_that_may_be_none():
    @livehist.jit
    def compare_muons(events):
        results = []
        for event in events:
            selected = None
            for muon in event.Muon:
                if muon.charge > 0:
                    selected = muon
            for muon in event.Muon:
                results.append((muon is selected, selected == muon, selected is not muon, muon != selected))
        return results

    expected = [True, False, False, False, True, False]
    assert compare_muons(EVENTS) == [(value, value, not value, not value) for value in expected]


def test_difference_of_unsigned_counters_is_signed():
    @livehist.jit
    def subtract_counts(events):
        return [event.nJet - event.nMuon for event in events]

    assert subtract_counts(ak.Array({"nJet": np.uint32([1, 2**32 - 1]), "nMuon": np.uint8([255, 0])})) == [
        -254,
        2**32 - 1,
    ]
