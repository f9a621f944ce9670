"""Where numba's meaning of Python differs, a compiled loop gives Python's value or raises."""

import itertools
import math

import awkward as ak
import hist
import numba
import numpy as np
import pytest
from numba.core.errors import TypingError
from numba.extending import register_jitable

import livehist


def test_identity_of_nullable_flags_equals_pythons():
    def compare_flags(flags, constant):
        return [
            (left is True, left is not False, False is left, left is None, left is right, left is constant)
            for left in flags
            for right in flags
        ]

    flags = [True, False, None]
    for constant in (True, False):
        assert livehist.jit(compare_flags)(ak.Array(flags), constant) == compare_flags(flags, constant)


def count_distinct_pairs(objects, others):
    return len([1 for item in objects for other in others if item is not other])


def test_records_of_an_array_that_is_passed_twice_are_identical():
    jets = ak.Array({"eta": [1.0, 2.0, 3.0]})
    assert livehist.jit(count_distinct_pairs)(jets, jets) == 6


def test_identity_of_records_of_two_arrays_is_refused():
    jets = ak.Array({"eta": [1.0, 2.0, 3.0]})
    with pytest.raises(TypingError, match="same item"):
        livehist.jit(count_distinct_pairs)(jets, jets[jets.eta > 1])


def test_records_of_two_collections_are_distinct():
    events = ak.Array({"Jet_eta": [[1.0, 2.0]], "Muon_eta": [[1.0]]})
    assert livehist.jit(lambda events: count_distinct_pairs(events[0].Jet, events[0].Muon))(events) == 2


def test_histogram_with_its_own_fill_is_refused():
    class ClippedHist(hist.Hist, family=None):
        def fill(self, values):
            return super().fill(np.minimum(values, 0.5))

    with pytest.raises(TypeError, match="ClippedHist"):
        livehist.jit(lambda histograms: histograms[0].fill(2.0))([ClippedHist(hist.axis.Regular(1, 0, 1))])


@pytest.mark.parametrize(
    "function",
    [
        lambda first, second: first + second,
        lambda first, second: first[1:] + second[::2],
        lambda first, second: (first if len(second) else second) * 2,
        lambda first, second: first.copy()[1:] + second.copy(),
        lambda first, second: first == second,
        lambda first, second: first < second,
        lambda first, second: 1 if first else 0,
        lambda first, second: not first,
    ],
)
def test_list_operation_that_differs_for_arrays_is_refused(function):
    with pytest.raises(TypingError, match="list argument"):
        livehist.jit(function)([1, 2], [3, 4])


def test_list_argument_supports_lookups_and_numpy_functions():
    def use_edges(edges):
        scaled = np.asarray(edges) * 2 + np.array([1, 1, 1])
        return len(edges), 2 in edges, edges[-1], sum(edges[1:]), np.searchsorted(edges, 3), scaled.sum()

    assert livehist.jit(use_edges)([1, 2, 4]) == use_edges([1, 2, 4])


def test_zeros_of_both_signs_are_one_key():
    def count_values(values):
        counts, indexes = {values[0]: 0}, {(value, 1): index for index, value in enumerate(values)}
        for value in values:
            counts[value] = counts.get(value, 0) + 1
            counts.setdefault(-value, 0)
        has_key, count = -0.0 in counts, counts[values[0]]
        remaining = {abs(value): 1 for value in values}
        del remaining[values[0]]
        return counts, indexes, has_key, count, remaining, dict(zip(values, values + 1))  # noqa: B905

    values = np.array([-0.0, 0.0, 1.0, -0.0])
    assert livehist.jit(count_values)(values) == count_values(values)


def test_result_with_keys_that_python_would_merge_is_refused():
    with pytest.raises(ValueError, match="keys"):
        livehist.jit(lambda: dict([((0.0, 1), 1), ((-0.0, 1), 2)]))()  # noqa: C406


@pytest.mark.parametrize("decorate", [numba.njit, numba.njit(boundscheck=False), register_jitable])
def test_numba_helper_has_checked_subtractions_and_indexes(decorate):
    subtract, get_item = decorate(lambda left, right: left - right), decorate(lambda values, index: values[index])
    subtract_items = livehist.jit(lambda values: subtract(values[0], values[1]))
    assert subtract_items(np.uint64([2**63 + 3, 1])) == 2**63 + 2
    with pytest.raises(OverflowError, match="unsigned"):
        subtract_items(np.uint64([1, 3]))
    with pytest.raises(IndexError):
        livehist.jit(lambda values: get_item(values, 2))(np.arange(3)[:2])


@pytest.mark.filterwarnings("ignore:First-class function")
def test_numba_helper_that_is_an_argument_is_checked_and_has_current_values():
    offset = 0
    get_item = numba.njit(lambda values, index: values[index] + offset)
    call_helper = livehist.jit(lambda helper, values, index: helper(values, index))
    call_first = livehist.jit(lambda helpers, values, index: helpers[0](values, index))
    values = np.arange(3)[:2]
    assert call_helper(get_item, values, 1) == 1
    offset = 10
    assert (call_helper(get_item, values, 1), call_first([get_item], values, 1)) == (11, 11)
    with pytest.raises(IndexError):
        call_helper(get_item, values, 2)
    with pytest.raises(IndexError):
        call_first([get_item], values, 2)


FACTOR_BY_YEAR = {2018: 2.0}


def test_numba_helper_that_is_an_argument_can_read_a_dict_in_object_mode():
    @numba.njit
    def scale_number(number):
        with numba.objmode(result="float64"):
            result = FACTOR_BY_YEAR[2018] * number
        return result

    assert livehist.jit(lambda helper: helper(3.0))(scale_number) == 6


def test_numba_helper_can_hash_and_call_python():
    @numba.njit
    def hash_number(number):
        with numba.objmode(digit_count="uint64"):
            digit_count = len(repr(number))
        return np.uint64(number) * np.uint64(0x9E3779B97F4A7C15) + digit_count

    assert livehist.jit(lambda number: hash_number(number))(10) == (10 * 0x9E3779B97F4A7C15 + 2) % 2**64


def test_copy_of_a_list_argument_is_writable():
    def replace_first(items):
        copy = items.copy()
        copy[0] = 5
        return sum(copy), sum(items), sum(items.astype(np.float64) * 2)

    assert livehist.jit(replace_first)([1, 2]) == (7, 3, 6)


@pytest.mark.parametrize(
    ("function", "argument", "error_type"),
    [
        (lambda lists: lists[0] is lists[0], ak.Array([[1]]), TypingError),
        (lambda values: str(values[0]), ak.Array([1.5, None]), TypingError),
        (lambda values: values[0], [2**53 + 1, 0.5], OverflowError),
        (lambda value: [value] == [2.0**53], 2**53 + 1, OverflowError),
        (lambda value: len(range(-value, value, value)), 2**62, OverflowError),
        (lambda value: math.gcd(value, 0), -(2**63), OverflowError),
    ],
)
def test_operation_without_pythons_value_is_refused(function, argument, error_type):
    with pytest.raises(error_type):
        livehist.jit(function)(argument)


def find_last_value(jets, cut):
    for jet in jets:
        if jet.pt > cut:
            last_jet, last_pt = jet, jet.pt
    return last_pt if cut > 5 else last_jet.pt


def test_unassigned_variable_raises():
    jets = ak.Array({"pt": [1.0, 9.0, 3.0]})
    for count, cut in itertools.product((0, 1), (2, 6)):
        with pytest.raises(UnboundLocalError, match=r"local variable.* in line"):
            livehist.jit(find_last_value)(jets[:count], cut)
    assert [livehist.jit(find_last_value)(jets, cut) for cut in (2, 6)] == [3, 9]


def test_comprehension_may_reuse_an_unassigned_name():
    def sum_values(lists):
        total = 0.0
        for values in lists:
            for value in values:
                total += value
            total += len([value for value in values if value > 30])
        return total

    assert livehist.jit(sum_values)(ak.Array([[], [50.0, 10.0]])) == 61


def test_copy_of_an_unassigned_variable_raises_only_when_it_is_used():
    def copy_last_value(values, is_used):
        for value in values:
            last_value = value
        copy = last_value
        return copy if is_used else 0

    compiled = livehist.jit(copy_last_value)
    assert (compiled(np.arange(3), True), compiled(np.arange(0), False)) == (2, 0)
    with pytest.raises(UnboundLocalError):
        compiled(np.arange(0), True)
