import itertools

import awkward as ak
import numpy as np
import pytest

import livehist


def sort_pairs(values, is_reversed):
    pairs = [(value, [index]) for index, value in enumerate(values)]
    ascending = sorted(pairs, key=lambda pair: pair[0])
    pairs.sort(reverse=is_reversed, key=lambda pair: pair[0])
    return [pair[1][0] for pair in ascending + pairs], sorted(values, reverse=is_reversed)


@pytest.mark.parametrize(
    "choices",
    [np.array([-np.inf, -2.5, -0.0, 0.0, 1e-40, 3, np.inf]), np.array([-(2**63), -1, 5]), np.uint64([0, 2**64 - 1])],
)
def test_sorts_are_stable_like_those_of_python(choices):
    for count, is_reversed in itertools.product((0, 1, 5, 300), (False, True)):
        values = np.random.default_rng(count).choice(choices, count)
        assert livehist.jit(sort_pairs)(values, is_reversed) == sort_pairs(values, is_reversed)


def test_sorts_of_nan_records_and_tuples():
    def get_pt(jet, sign=-1):
        return sign * jet.pt

    np.testing.assert_equal(livehist.jit(lambda items: sorted(items))([-np.nan, np.inf, 1.0]), [1, np.inf, np.nan])
    jets = ak.Array({"pt": [2.0, 3.0, 1.0]})
    assert livehist.jit(lambda jets: [jet.pt for jet in sorted(jets, key=get_pt)])(jets) == [3, 2, 1]
    assert livehist.jit(lambda: sorted([(1, 2), (1, 1), (0, 3)]))() == [(0, 3), (1, 1), (1, 2)]


def test_string_comparisons_equal_those_of_python():
    def compare_strings(left, right):
        suffix = left[1:]  # It keeps the character width of `left`.
        return left == right, suffix == right, left != "up", left in ("up", "é"), suffix not in (right, "")

    for pair in itertools.product(["", "up", "uq", "é", "≥up", "≥é", "\U0001f600up", "\U0001f600≥é"], repeat=2):
        assert livehist.jit(compare_strings)(*pair) == compare_strings(*pair)
