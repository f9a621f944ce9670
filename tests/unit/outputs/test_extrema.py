import math
import random

import awkward as ak
import numpy as np
import pytest

from livehist.errors import OutputError
from livehist.outputs.extrema import Max, Min, TopK
from tests.unit.output_samples import merge_randomly


@pytest.mark.parametrize(
    ("chunks", "expected"),
    [
        ([ak.Array([[3.5, None], []]), [], -2, np.ma.masked_array([9, 1], [True, False])], (-2, 3.5)),
        ([np.uint64([2**64 - 1]), np.int64([-(2**63)]), 2.0**63], (-(2**63), 2**64 - 1)),
        ([2**53 + 1, 2.0**53], (2.0**53, 2**53 + 1)),
        ([1, 1.0, True], (1.0, 1.0)),
        ([0.0, -0.0], (0.0, 0.0)),
        ([-np.inf, [1, np.nan], np.inf], (math.nan, math.nan)),
        ([[], None, ak.Array([[], []])], (None, None)),
    ],
)
def test_extrema_are_independent_of_merge_order(chunks, expected):
    for seed in range(6):
        result = merge_randomly([{"min": Min(x), "max": Max(x)} for x in chunks], random.Random(seed)).to_user()
        assert repr((result["min"].value, result["max"].value)) == repr(expected)


@pytest.mark.parametrize("largest", [True, False])
@pytest.mark.parametrize("count", [1, 7, 30, 1000])
@pytest.mark.parametrize(
    "choices",
    [
        np.float32([np.nan, np.nan, np.inf, -np.inf, 0.0, -0.0, 0.1]),
        np.int64([-(2**63), 2**53, 2**53 + 1]),
        np.uint64([0, 2**64 - 1, 2**64 - 2]),
        np.array([True, False]),
    ],
)
def test_top_k_equals_a_stable_sort_of_all_records(choices, count, largest):
    keys = np.random.default_rng(count).choice(choices, 120)
    sign = -1 if largest else 1
    sort_keys = [(True, 0) if math.isnan(key) else (False, sign * key) for key in keys.tolist()]
    expected = sorted(range(120), key=sort_keys.__getitem__)[:count]
    chunks = [TopK(part, keys[part], count, largest=largest) for part in np.split(np.arange(120), [0, 3, 50, 50, 70])]
    for seed in range(3):
        result = merge_randomly(chunks, random.Random(seed)).to_user()
        assert (result.value.tolist(), result.keys.tobytes()) == (expected, keys[expected].tobytes())


def test_top_k_flattens_jagged_records_and_drops_missing_keys():
    pt = ak.Array([[5.0, 1.0], [], [7.0]])
    chunks = [
        {
            "jets": TopK({"event": event, "pt": pt}, key="pt", count=3),
            "events": TopK({"event": event, "pt": pt}, key=ak.firsts(pt), count=9),
            "empty": TopK(ak.zip({"pt": pt[:0]}), key="pt", count=2),
        }
        for event in (np.arange(3), np.arange(3, 6))
    ]
    result = merge_randomly(chunks, random.Random(0)).to_user()
    assert result["jets"].value.tolist() == [{"event": 2, "pt": 7}, {"event": 5, "pt": 7}, {"event": 0, "pt": 5}]
    assert result["events"].value.pt.tolist() == [[7], [7], [5, 1], [5, 1]]
    assert str(result["empty"].value.type) == "0 * {pt: float64}"


def test_top_k_size_does_not_grow_with_the_chunk_count():
    chunks = [TopK(keys, keys, 100) for keys in np.random.default_rng(0).random((300, 100))]
    small, large = (merge_randomly(chunks[:count], random.Random(0)).root.get_size() for count in (1, 300))
    assert large < 6 * small


@pytest.mark.parametrize(
    ("create_values", "message"),
    [
        (lambda: [Max(["a"])], "must hold booleans"),
        (lambda: [Max(ak.Array([{"pt": 1}]))], "not records"),
        (lambda: [Max(1), Min(1)], "type differs"),
        (lambda: [TopK(np.zeros(2), [1], 1)], "length 2"),
        (lambda: [TopK(np.zeros(1), [1], 0)], "count=0"),
        (lambda: [TopK(ak.Array([[1], []]), ak.Array([[], [1]]), 1)], "differ in length"),
        (lambda: [TopK(np.zeros(1), [1], count) for count in (1, 2)], "count of TopK differs"),
    ],
)
def test_invalid_arguments_are_named(create_values, message):
    with pytest.raises(OutputError, match=message):
        merge_randomly(create_values(), random.Random(0))
