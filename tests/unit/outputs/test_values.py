import random
from collections import Counter, OrderedDict, defaultdict
from decimal import Decimal

import awkward as ak
import boost_histogram as bh
import hist
import numpy as np
import pytest

from livehist import Column
from livehist.errors import OutputError
from livehist.outputs.partial import OverlapError, merge_partials
from livehist.outputs.tree import Outputs
from tests.unit.output_samples import create_mixed_output, create_partial, merge_randomly


@pytest.fixture(params=range(4))
def merge_values(request):
    return lambda *values: merge_randomly(values, random.Random(request.param)).to_user()


def test_dict_keys_take_their_sequential_order(merge_values):
    result = merge_values({"z": 1, True: 1}, {(2, "b"): 1, 1.0: 1, "a": 1}, {np.str_("a"): 1, np.int8(1): 1, None: 1})
    assert repr(result) == repr({"z": 1, True: 3, (2, "b"): 1, "a": 2, None: 1})


def test_containers_keep_their_classes(merge_values):
    result = merge_values(
        OrderedDict(counter=Counter(a=1, b=-2), default=defaultdict(float, a=0.5), frozen=frozenset([1]), pair=(1,)),
        {"counter": {"a": -1}, "default": {"b": 1}, "frozen": frozenset([(2, "x")]), "pair": (2,)},
    )
    assert [type(value) for value in (result, *result.values())] == [
        OrderedDict,
        Counter,
        defaultdict,
        frozenset,
        tuple,
    ]
    assert dict(result["counter"]) == {"a": 0, "b": -2}
    assert (result["default"].default_factory, result["frozen"], result["pair"]) == (float, {1, (2, "x")}, (1, 2))


def test_lists_are_concatenated_in_sequential_order(merge_values):
    items = [1, "a", b"b", None, (1, [2.5]), {"k": {3}}, 2**80, True]
    assert repr(merge_values(*([item] for item in items), [])) == repr(items)


def test_none_is_the_identity(merge_values):
    assert merge_values(None, {"a": None, "b": None}, {"a": 2, "b": None}, None) == {"a": 2, "b": None}
    assert merge_values(None, None) is None
    assert Outputs().to_user() == {}


def test_arrays_of_any_layout_are_summed(merge_values):
    array = np.arange(12.0).reshape(3, 4)
    layouts = [array, np.asfortranarray(array), array.astype(">f8"), np.repeat(array, 2, axis=1)[:, ::2]]
    assert np.array_equal(merge_values(*layouts, np.broadcast_to(0.0, (3, 4))), 4 * array)
    assert merge_values(np.frombuffer(array.tobytes()), array.ravel()[::-1]).tolist() == [11] * 12
    assert merge_values(np.zeros((0, 2)), np.zeros((0, 2))).shape == (0, 2)


def test_numpy_columns(merge_values):
    result = merge_values(*(Column(np.array(values)) for values in ([], [2**60 + 1], [3, 4])))
    assert np.asarray(result).tolist() == [2**60 + 1, 3, 4]
    records = np.array([(1, [2.0, 3.0], "ab")], dtype=[("run", "u4"), ("p", "f4", 2), ("name", "U2")])
    assert np.array_equal(merge_values(Column(records), Column(records)).value, np.tile(records, 2))


def test_awkward_columns(merge_values):
    array = ak.Array([[{"pt": 1.5, "name": "a"}], [], None, [{"pt": 2.5, "name": "b"}] * 2], with_name="Muon")
    result = merge_values(Column(array[:0]), Column(array[:1]), Column(array[[1, 2]]), Column(array[3:])).value
    assert (result.tolist(), result.type) == (array.tolist(), array.type)


@pytest.mark.parametrize(
    ("parts", "expected_dtype"),
    [
        ([np.int64([-(2**53) - 1]), np.uint64([2**53 + 1])], np.int64),
        ([np.int8([1]), np.uint64([2**64 - 1])], np.uint64),
        ([np.int64([2**53 + 1]), np.float64([])], np.int64),
        ([np.int32([2**24 + 1]), np.float32([0.5])], np.float64),
        ([np.uint8([255]), np.int8([-1])], np.int16),
    ],
)
def test_columns_of_different_dtypes_keep_their_values(merge_values, parts, expected_dtype):
    expected = [value for part in parts for value in part.tolist()]
    flat = merge_values(*map(Column, parts)).value
    nested = merge_values(*(Column(ak.unflatten(ak.zip({"id": part}), [len(part)])) for part in parts)).value
    for result in (flat, ak.flatten(nested.id).to_numpy()):
        assert (result.tolist(), result.dtype) == (expected, expected_dtype)


def test_regular_awkward_arrays_are_summed(merge_values):
    result = merge_values(ak.Array([[1e16, 1]]), np.ones((1, 2)), ak.Array([[-1e16, 1]]))
    assert (type(result), result.tolist()) == (ak.Array, [[1, 3]])


def test_boost_accumulators_merge_exactly(merge_values):
    accumulators = bh.accumulators
    assert merge_values(accumulators.Sum().fill([1e16, 1]), accumulators.Sum(-1e16)) == accumulators.Sum(1)
    sums = [accumulators.WeightedSum(value, 2) for value in (1e16, 1, -1e16)]
    assert merge_values(*sums) == accumulators.WeightedSum(1, 6)
    for accumulator_class in (accumulators.Mean, accumulators.WeightedMean):
        parts = [accumulator_class().fill([1, 2]), accumulator_class(), accumulator_class().fill([3, 4, 5])]
        assert merge_values(*parts) == accumulator_class().fill([1, 2, 3, 4, 5])


def fill_histogram(*values):
    return hist.Hist.new.Reg(3, 0, 3).Double().fill(values)


def test_lists_of_histograms_merge_by_index(merge_values):
    result = merge_values(*(([fill_histogram(index), fill_histogram(0)], 1) for index in range(3)))
    assert result == ([fill_histogram(0, 1, 2), fill_histogram(0, 0, 0)], 3)


def test_list_accumulator_concatenates_histograms(merge_values):
    list_accumulator = pytest.importorskip("coffea.processor").list_accumulator
    items = [("first", fill_histogram(0)), fill_histogram(1), fill_histogram(2)]
    assert merge_values([], list_accumulator(items[:2]), [], list_accumulator(items[2:])) == items


def test_coffea_accumulators_keep_their_classes(merge_values):
    processor = pytest.importorskip("coffea.processor")
    chunks = [
        processor.dict_accumulator(
            value=processor.value_accumulator(float, index + 0.5),
            items=processor.list_accumulator([index]),
            runs=processor.set_accumulator({index % 2}),
            cutflow=processor.defaultdict_accumulator(int, {"all": index}),
            column=processor.column_accumulator(np.array([index])),
        )
        for index in range(3)
    ]
    result = merge_values(*chunks)
    assert list(map(type, [result, *result.values()])) == list(map(type, [chunks[0], *chunks[0].values()]))
    assert (result["value"].value, result["column"].value.tolist()) == (4.5, [0, 1, 2])
    assert (result["items"], result["runs"], result["cutflow"]) == ([0, 1, 2], {0, 1}, {"all": 3})


def create_cycle(container):
    container[0] = container
    return container


@pytest.mark.parametrize(
    "value",
    [
        object(),
        "label",
        1j,
        np.longdouble(1),
        np.array(["a"]),
        np.ma.masked_array([1.0], [True]),
        np.broadcast_to(np.int8(0), 2**30),
        ak.Array([[1], []]),
        ak.Array([1, None]),
        ak.Array([{"pt": 1}]),
        [hist.Hist.new.Reg(1, 0, 1).Double(), "label"],
        ["\ud800"],
        Column([1]),
        Column(np.array([object()])),
        {float("nan"): 1},
        Decimal(1),
        create_cycle({}),
        create_cycle([0]),
    ],
    ids=lambda value: type(value).__name__,
)
def test_unsupported_values_are_named(value):
    with pytest.raises(OutputError, match=r"^output\['outer'\]\['inner'\]"):
        Outputs.from_user({"outer": {"count": 1, "inner": value}}, 0)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (1, [1]),
        ({"a": 1}, 1),
        (np.zeros(2), np.zeros(3)),
        (ak.Array([1]), ak.Array([1, 2])),
        ([bh.Histogram()], [bh.Histogram()] * 2),
        ([bh.Histogram()], {0: bh.Histogram()}),
        ([bh.Histogram()], []),
        (bh.accumulators.Mean(), bh.accumulators.WeightedSum()),
        (Column(np.array([-1])), Column(np.array([2**63], np.uint64))),
        (Column(np.array([2**53 + 1])), Column(np.array([0.5], np.float32))),
        (Column(ak.Array([[{"id": 2**53 + 1}]])), Column(ak.Array([None, [{"id": 0.5}]]))),
        (Column(np.zeros((1, 2))), Column(np.zeros(1))),
        (Column(np.zeros(1)), Column(ak.Array([1]))),
        (hist.Hist.new.Reg(2, 0, 1).Double(), hist.Hist.new.Reg(2, 0, 2).Double()),
        (hist.Hist.new.Var([0, 1]).Double(), hist.Hist.new.Var([0, 2]).Double()),
        (hist.Hist.new.Reg(2, 0, 1).Double(), hist.Hist.new.Reg(2, 0, 1).Weight()),
        (hist.Hist.new.Bool(name="a").Double(), hist.Hist.new.Bool(name="b").Double()),
        (hist.Hist.new.StrCat(["a", "b"]).Double(), hist.Hist.new.StrCat(["b", "a"]).Double()),
    ],
)
def test_schema_mismatch_is_named_and_changes_nothing(first, second):
    partial = create_partial({"count": 1, "value": first})
    before = b"".join(partial.encode())
    with pytest.raises(OutputError, match=r"\['value'\].*differs between chunks"):
        partial.merge(create_partial({"count": 1, "new": 1, "value": second}, 1))
    assert b"".join(partial.encode()) == before


def test_overlapping_partial_is_rejected_whole():
    partial = merge_partials(create_partial(1, rank) for rank in (0, 1))
    with pytest.raises(OverlapError):
        partial.merge(merge_partials(create_partial(1, rank) for rank in (1, 2)))
    assert (list(partial.coverage), partial.outputs.to_user()) == ([0, 1], 2)


def test_merge_and_copy_share_no_mutable_memory():
    value = create_mixed_output(0)
    source = create_partial(value, 5)
    before = b"".join(source.encode())
    value["array"][:] = 0
    value["growing"].reset()
    source.outputs.to_user()["array"][:] = 0
    merged = merge_partials([])
    merged.merge(source)
    for target in (merged, source.copy()):
        coverage = target.coverage
        target.merge(create_partial(create_mixed_output(1), 1))
        assert list(coverage) == [5]
    source.outputs.round().add_user(create_mixed_output(2), 2)
    assert b"".join(source.encode()) == before


def test_merged_size_does_not_grow_with_the_chunk_count():
    histogram = hist.Hist.new.Reg(100, 0, 1).Weight().fill(np.linspace(0, 1, 200), weight=0.1)
    partials = [merge_partials(create_partial(histogram, rank) for rank in range(count)) for count in (10, 2000)]
    small_size, large_size = (sum(map(len, partial.encode())) for partial in partials)
    assert large_size <= small_size + 2 * 2000  # The coverage takes at most two bytes per chunk.
