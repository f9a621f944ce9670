import math
import random
import sys
from fractions import Fraction

import hist
import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from livehist.errors import OutputError
from livehist.outputs.kernels.calls import compute_max_packed_size, pack_pairs, unpack_pairs
from tests.unit.output_samples import create_partial, merge_randomly, transmit_partial

MAX_FLOAT = sys.float_info.max
POWERS_OF_TWO = st.builds(math.ldexp, st.sampled_from([-1.0, 1.0, 3.0]), st.integers(-5, 2).map(lambda n: 53 * n))
WIDE_FLOATS = st.builds(math.ldexp, st.floats(-1, 1), st.integers(-200, 200))
FINITE_FLOATS = st.floats(allow_nan=False, allow_infinity=False) | st.sampled_from([MAX_FLOAT, -MAX_FLOAT])
ADDENDS = st.one_of(
    st.lists(elements, min_size=1, max_size=12)
    for elements in (st.floats(), FINITE_FLOATS, WIDE_FLOATS, POWERS_OF_TWO, st.floats(-1e3, 1e3))
)


def compute_expected_sum(addends):
    """Return math.fsum, extended to the inputs for which it raises, with one NaN and one zero."""
    if non_finite := sum(addend for addend in addends if not math.isfinite(addend)):
        return math.nan if math.isnan(non_finite) else non_finite
    try:
        return math.fsum(addends) + 0.0
    except OverflowError:
        total = sum(map(Fraction, addends))
        return float(total) if abs(total) < 2**1024 - 2**970 else math.inf if total > 0 else -math.inf


@settings(max_examples=400, deadline=None, derandomize=True)
@given(ADDENDS, st.integers(0, 1000))
@example([-0.0], 0)
@example([-0.0, -0.0], 0)
@example([math.inf, 1.0, -math.inf], 0)
@example([MAX_FLOAT, MAX_FLOAT, -math.inf], 1)
@example([MAX_FLOAT] * 300 + [5e-324] + [-MAX_FLOAT] * 300, 0)
@example([MAX_FLOAT, 2.0**970, -5e-324], 0)
@example([1.0, 2.0**-53, 2.0**-300], 0)
@example([1.0, -(2.0**-54), -(2.0**-300)], 0)
def test_any_merge_order_gives_the_bits_of_fsum(addends, seed):
    chunks = [{"number": addend, "array": np.repeat([0.0, addend], [2100, 3])} for addend in addends]
    outputs = merge_randomly(chunks, random.Random(seed))
    expected = compute_expected_sum(addends)
    for result in (outputs.to_user(), outputs.round().to_user()):
        assert np.float64(result["number"]).tobytes() == np.float64(expected).tobytes()
        assert result["array"].tobytes() == np.repeat([0.0, expected], [2100, 3]).tobytes()


@pytest.mark.parametrize("dense", [False, True])
@pytest.mark.parametrize(
    ("addends", "expected_dtype"),
    [
        ([1.0, 2.0**-60, 2.0**-83], np.float32),
        ([1.0, 2.0**-60, 2.0**-84], np.float64),
        ([1.0, 2.0**-150], np.float64),
        ([2.0**200, 2.0**128], np.float64),
        ([1.0, 2.0**-60, 2.0**-120], np.float64),
    ],
)
def test_low_term_is_float32_only_while_that_is_exact(addends, expected_dtype, dense):
    """The last addend cancels the first, so the result consists of the lower terms."""
    mask, partial = np.arange(3001) % 200 == 199, create_partial(np.zeros(3001))
    for addend in addends:
        partial.outputs.add_user(mask * addend, 0)
    for total in (transmit_partial(partial, dense=dense), partial):
        assert total.outputs.root.total.terms[1].dtype == expected_dtype
        total.outputs.add_user(mask * -addends[0], 0)
        assert np.array_equal(transmit_partial(total, dense=dense).outputs.to_user(), mask * math.fsum(addends[1:]))


@pytest.mark.parametrize("log_weight_spread", [0.5, 3, 10, 60])
@pytest.mark.parametrize("growth", [False, True])
def test_every_bin_equals_fsum_of_its_chunk_values(log_weight_spread, growth):
    generator = np.random.default_rng(1)
    chunks = [hist.Hist.new.IntCat([4, 2, 9], growth=growth).Reg(700, 0, 1).Weight() for _ in range(24)]
    for chunk in chunks:
        weights = generator.lognormal(0, log_weight_spread, 2000) * generator.choice([-1, 1], 2000)
        chunk.fill(generator.choice([4, 2, 9], 2000), generator.normal(0.5, 0.3, 2000), weight=weights)
    for seed in range(3):
        result = merge_randomly(chunks, random.Random(seed)).to_user()
        for field in ("value", "variance"):
            addends = np.stack([chunk.view(flow=True)[field].ravel() for chunk in chunks], axis=1)
            assert result.view(flow=True)[field].ravel().tolist() == [math.fsum(row) for row in addends]


@settings(max_examples=300, deadline=None, derandomize=True)
@given(st.lists(st.tuples(*[FINITE_FLOATS | WIDE_FLOATS | POWERS_OF_TWO | st.floats(-9, 9)] * 2), min_size=1))
def test_packing_preserves_the_exact_value(pairs):
    high, low = np.tile(np.array(pairs).T, 20).copy()
    (packed,) = pack_pairs([(high, low)], np.empty(compute_max_packed_size(len(high)), np.uint8))
    unpacked = np.column_stack(unpack_pairs([(*packed, 2)])[0]).tolist()
    assert [sum(map(Fraction, pair)) for pair in unpacked] == [sum(map(Fraction, pair)) for pair in pairs] * 20


@settings(max_examples=100, deadline=None, derandomize=True)
@given(st.lists(st.integers(-(2**63), 2**63 - 1), min_size=1, max_size=8))
@example([2**63 - 1] * 3)
def test_integer_arrays_neither_round_nor_wrap(addends):
    outputs = merge_randomly([np.array([addend]) for addend in addends], random.Random(0))
    assert outputs.round().to_user().tolist() == [sum(addends)]


def test_narrow_types_widen_and_python_integers_stay_exact():
    chunk = {"float32": np.float32(0.1), "int8": np.array([100], np.int8), "bool": np.True_, "large": 10**40 + 1}
    chunk["uint64"] = np.array([2**64 - 1], np.uint64)
    result = merge_randomly([chunk] * 3, random.Random(0)).to_user()
    assert result.pop("uint64").tolist() == [3 * (2**64 - 1)]
    assert result == {"float32": 3 * float(np.float32(0.1)), "int8": [300], "bool": 3, "large": 3 * 10**40 + 3}


def test_integers_and_floats_mix_exactly():
    chunks = [{"number": value, "array": np.array([value])} for value in (2**60 + 1, 0.5, -(2**60))]
    assert merge_randomly(chunks, random.Random(0)).to_user() == {"number": 1.5, "array": [1.5]}


def test_int64_storage_overflow_is_reported_by_name():
    histogram = hist.Hist.new.Reg(1, 0, 1).Int64()
    histogram.view()[0] = 2**62
    with pytest.raises(OutputError, match=r"\['counts'\].*Int64"):
        merge_randomly([{"counts": histogram}] * 2, random.Random(0)).to_user()
