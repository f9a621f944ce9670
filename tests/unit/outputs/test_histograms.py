import itertools
import json
import random
from fractions import Fraction

import boost_histogram as bh
import hist
import numpy as np
import pytest
from hist import axis
from hist.chunked import ChunkedHist

from livehist.errors import InvalidRequestError, OutputError
from livehist.model.client_messages import OutputSelection
from livehist.outputs.tree import Outputs
from tests.unit.output_samples import create_mixed_output, create_partial, merge_randomly, transmit_partial

AXES = [
    axis.Regular(7, 0.1, 0.7, name="x", label="$p_T$", metadata={"unit": ("GeV", 1)}),
    axis.Regular(3, -0.3, 1e-3, flow=False),
    axis.Regular(3, 2, 0, underflow=False),
    axis.Regular(4, 0, 1, circular=True),
    axis.Regular(5, 0.3, 7, transform=axis.transform.log),
    axis.Regular(5, 0.3, 7, transform=axis.transform.sqrt),
    axis.Regular(5, 0.3, 7, transform=axis.transform.Pow(1.7)),
    axis.Variable([0, 0.1, 2, np.inf], overflow=False),
    axis.Variable([0, 0.1, 2], circular=True),
    axis.Integer(-1, 2),
    axis.Integer(0, 2, circular=True),
    axis.Integer(1, 2, growth=True),
    axis.Boolean(),
    axis.IntCategory([2, 0]),
    axis.IntCategory([2, 0], overflow=False),
    axis.IntCategory([], overflow=False),
    axis.IntCategory([7], growth=True),
    axis.StrCategory(["1", "µ"]),
    axis.StrCategory([], growth=True),
]


@pytest.mark.parametrize("tested_axis", AXES, ids=repr)
def test_axes_and_metadata_are_preserved(tested_axis):
    histogram = hist.Hist(axis.Regular(2, 0, 3), tested_axis, storage="weight", name="n", label="l", metadata=[1])
    values = np.array([0, 1, 1, 2, 3])
    histogram.fill(values, values.astype(str) if isinstance(tested_axis, axis.StrCategory) else values, weight=0.5)
    outputs = merge_randomly([histogram] * 2, random.Random(0))
    result = outputs.to_user()
    assert result.axes == histogram.axes
    assert np.array_equal(result.values(flow=True), 2 * histogram.values(flow=True))
    assert (type(result), vars(result)) == (hist.Hist, vars(histogram))
    description = json.loads(json.dumps(outputs.describe(), allow_nan=False))[0]["axes"][1]
    if "edges" in description:
        assert description["edges"] == pytest.approx(np.nan_to_num(histogram.axes[1].edges))
    else:
        assert description["categories"] == list(histogram.axes[1])


@pytest.mark.parametrize("storage", ["Double", "Int64", "AtomicInt64", "Unlimited", "Weight"])
def test_boost_histogram_storages(storage):
    histogram = bh.Histogram(bh.axis.Regular(3, 0, 3), storage=getattr(bh.storage, storage)()).fill([0, 1, 1, 9])
    result = merge_randomly([histogram] * 2, random.Random(0)).round().to_user()
    assert (type(result), result.storage_type) == (bh.Histogram, histogram.storage_type)
    assert result == histogram + histogram


def test_one_weighted_chunk_makes_the_variances_of_double_storage_unknown():
    chunks = [hist.Hist.new.Reg(1, 0, 1).Double().fill([0.5], weight=weight) for weight in (None, 2.0)]
    assert merge_randomly(chunks, random.Random(0)).to_user().variances() is None


@pytest.mark.parametrize("storage", ["Mean", "WeightedMean"])
def test_means_are_order_independent_and_free_of_cancellation(storage):
    generator = np.random.default_rng(2)
    empty = hist.Hist(axis.IntCategory([0, 1], growth=True), axis.Regular(10, 0, 1), storage=storage)
    chunks = [empty.copy() for _ in range(10)]
    for chunk in chunks:
        coordinates = generator.integers(0, 2, 60), generator.random(60)
        weights = generator.uniform(0.5, 2, 60) if storage == "WeightedMean" else None
        samples = generator.normal(1e8, 1, 60)
        chunk.fill(*coordinates, sample=samples, weight=weights)
    views = [merge_randomly(chunks, random.Random(seed)).round().to_user().view(flow=True) for seed in range(4)]
    assert len({view.tobytes() for view in views}) == 1
    for index in itertools.product(range(2), range(1, 11)):
        bins = [list(map(Fraction, np.asarray(chunk.view(flow=True))[index].tolist())) for chunk in chunks]
        weight = sum(fields[0] for fields in bins)
        mean = sum(fields[0] * fields[-2] for fields in bins) / weight
        squared_deviations = sum(fields[-1] + fields[0] * (fields[-2] - mean) ** 2 for fields in bins)
        result = np.asarray(views[0])[index].tolist()
        assert (result[0], result[-2]) == (float(weight), float(mean))
        assert result[-1] == pytest.approx(float(squared_deviations), rel=1e-14)
    assert Outputs.from_user(chunks[0], 0).to_user() == chunks[0]


def create_growing_histogram():
    return (
        hist.Hist.new.StrCat([], growth=True, name="s")
        .Reg(3, 0, 3, name="x")
        .IntCat([], growth=True, name="i")
        .Weight()
    )


def test_growing_categories_take_their_sequential_order():
    fills = [("z", 0, 5, 1), ("b", 1, 9, 0), ("a", 2, 5, 2), ("z", 7, -1, 3), ("c", 1, 9, 4)]
    expected, chunks = create_growing_histogram(), [create_growing_histogram()]
    for *coordinates, weight in fills:
        expected.fill(*coordinates, weight=weight)
        chunks.append(create_growing_histogram().fill(*coordinates, weight=weight))
    for seed in range(10):
        assert merge_randomly(chunks, random.Random(seed)).to_user() == expected
    assert transmit_partial(create_partial(chunks[0])).outputs.to_user() == chunks[0]


def test_growing_integer_axes_are_aligned():
    chunks = [hist.Hist.new.Int(0, 1, growth=True).Double().fill(values) for values in ([4], [-2, 0], [4, -2, 0])]
    assert merge_randomly(chunks[:2], random.Random(0)).to_user() == chunks[2]


def test_only_filled_categories_are_stored():
    histogram = create_growing_histogram().fill(np.arange(100).astype(str), 1, np.arange(100))
    assert Outputs.from_user(histogram, 0).root.total.length == 100 * 5 * 2


def test_chunked_histograms_keep_their_class():
    chunks = [create_growing_histogram().fill(name, 1, 2) for name in "ba"]
    result = merge_randomly([ChunkedHist.from_hist(chunk) for chunk in chunks], random.Random(0)).to_user()
    assert result.to_hist() == ChunkedHist.from_hist(chunks[0] + chunks[1]).to_hist()


@pytest.mark.parametrize("growing_axis", [axis.Regular(2, 0, 1, growth=True), axis.Variable([0, 1], growth=True)])
def test_growing_continuous_axes_are_refused_at_the_first_chunk(growing_axis):
    with pytest.raises(OutputError, match=r"\['mass'\].*growth=True"):
        Outputs.from_user({"mass": hist.Hist(growing_axis)}, 0)


def test_oversized_category_product_is_named_before_it_is_allocated():
    outputs = Outputs()
    with pytest.raises(OutputError, match=r"\['systematics'\].*limit is 4,294,967,296"):
        for rank in range(240):
            histogram = hist.Hist.new.IntCat([], growth=True).IntCat([], growth=True).Reg(10_000, 0, 1).Double()
            outputs.add_user({"count": 1, "systematics": histogram.fill(rank, rank, 0.5)}, rank)
    assert outputs.byte_count < 25_000_000


@pytest.mark.parametrize("growth", [False, True])
def test_selections_equal_the_slices_of_hist(growth):
    generator = np.random.default_rng(3)
    histogram = (
        hist.Hist.new.Reg(3, 0, 3).IntCat([2, 0], growth=growth).Int(0, 2).IntCat([1, 3], growth=growth).Weight()
    )
    histogram.fill(*generator.integers(-1, 4, (4, 40)), weight=generator.integers(1, 9, 40))
    partial = create_partial({"h": histogram})
    outputs = partial.outputs
    for axes in itertools.product(["keep", "sum", 1], repeat=4):
        partial.outputs = outputs.select([OutputSelection(("h",), axes)])
        result = transmit_partial(partial).outputs.to_user()["h"]
        expected = histogram[tuple({"keep": slice(None), "sum": sum}.get(item, item) for item in axes)]
        assert (result if "keep" in axes else result.sum()) == expected


def test_sums_over_an_axis_are_exact():
    weights = [1.7e308, 1.7e308, 1e30, 0.1, -1e30, 1e-30, -1.7e308, -1.7e308]
    outputs = Outputs.from_user(hist.Hist.new.Int(0, 8).Bool().Double().fill(range(8), True, weight=weights), 0)
    result = outputs.select([OutputSelection((), ("sum", "keep"))]).to_user()
    assert result.values().tolist() == [0, 0.1]


def test_described_paths_can_be_selected_and_unknown_paths_are_omitted():
    outputs = Outputs.from_user(create_mixed_output(0), 0)
    for description in outputs.describe():
        selections = [OutputSelection(tuple(description["path"])), OutputSelection(("absent",))]
        assert outputs.select(selections).describe() == [description]
    assert outputs.select([OutputSelection(("nested",))]).to_user() == {"nested": outputs.to_user()["nested"]}
    assert outputs.select([OutputSelection(("growing",), (3, "keep")), OutputSelection(("array", 0))]).to_user() == {}
    assert outputs.select([]).to_user() == {}


@pytest.mark.parametrize("axes_by_selection", [[("keep", "keep")], [(2,)], [(-1,)], [(0,), (1,)]])
def test_invalid_selections_are_refused(axes_by_selection):
    outputs = Outputs.from_user(create_mixed_output(0), 0)
    with pytest.raises(InvalidRequestError):
        outputs.select([OutputSelection(("profile",), axes) for axes in axes_by_selection])
