"""Seeded differential tests of the patched `fill` and of `fill_variations` against stock boost-histogram."""

import copy
import pickle
from contextlib import nullcontext

import awkward as ak
import boost_histogram as bh
import hist
import numpy as np
import pytest

from livehist import fill_variations
from livehist.environment.library_patches import SWITCH_VARIABLE
from livehist.model.chunks import Chunk
from livehist.model.files import FileRecord
from livehist.outputs.accumulator import OutputAccumulator
from livehist.outputs.chunk_moments import build_chunk_moments
from livehist.outputs.fills import patches, sparse_storage
from livehist.outputs.fills.patches import install_fast_fills
from livehist.outputs.fills.sparse_storage import CORE_SLOT, SparseStorage

AXES = [
    *(hist.axis.Regular(10, -1, 4, underflow=low, overflow=high) for low in (True, False) for high in (True, False)),
    hist.axis.Regular(7, 3, -0.1),
    hist.axis.Regular(100, 0, 2),
    hist.axis.Regular(5, 0, 3, circular=True),
    hist.axis.Regular(5, 0.1, 3, transform=hist.axis.transform.log),
    hist.axis.Regular(5, 0.1, 3, transform=hist.axis.transform.Pow(2)),
    hist.axis.Variable([0, 0.58, 2, 4]),
    hist.axis.Variable([0, 0.58, 2, 4], flow=False),
    hist.axis.Variable([-np.inf, *np.geomspace(0.1, 3, 140), np.inf], overflow=False),
    hist.axis.Integer(0, 3),
    hist.axis.Integer(-2, 3, underflow=False),
    hist.axis.Integer(0, 4, flow=False),
    hist.axis.Integer(0, 3, circular=True),
    hist.axis.Integer(0, 3, growth=True),
    hist.axis.Boolean(),
    hist.axis.IntCategory([3, 0, 1]),
    hist.axis.IntCategory([3, 0, 1, 2, -1, 4], overflow=False),
    hist.axis.IntCategory([], growth=True),
    hist.axis.IntCategory([3, 0, 1, 2, -1, 4], growth=True),
    hist.axis.StrCategory(["a", "b"]),
    hist.axis.StrCategory(["a", "b", "c"], overflow=False),
    hist.axis.StrCategory(["b"], growth=True),
    *[hist.axis.StrCategory([], growth=True)] * 3,
]
STORAGES = ["Weight", "Double"] * 6 + ["Int64", "AtomicInt64", "Unlimited", "Mean", "WeightedMean"]


@pytest.fixture
def low_thresholds(monkeypatch):
    for name in ("MIN_ENTRY_COUNT", "MIN_DELAYED_BIN_COUNT", "MIN_GROWING_BIN_COUNT"):
        monkeypatch.setattr(patches, name, 2)
    monkeypatch.setattr(sparse_storage, "_MAX_DENSE_BIN_COUNT", 8)


def create_histogram(generator):
    axes = [copy.copy(AXES[index]) for index in generator.integers(len(AXES), size=generator.integers(1, 4))]
    return hist.Hist(*axes, storage=getattr(hist.storage, generator.choice(STORAGES))())


def draw_values(generator, axis, count):
    if isinstance(axis, bh.axis.StrCategory):
        return generator.choice(["a", "b", "c", "é"], count)
    if isinstance(axis, bh.axis.Boolean):
        return generator.random(count) < 0.5
    if not axis.traits.continuous or generator.random() < 0.1:
        return generator.integers(-1, 5, count).astype(generator.choice(["i8", "i1", ">i4"]))
    candidates = [
        *axis.edges,
        *np.nextafter(axis.edges.clip(-8, 8), -9),
        np.nan,
        np.inf,
        -np.inf,
        *generator.uniform(0, 3, 90),
    ]
    return generator.choice(candidates, 2 * count).astype(generator.choice(["f8", "f4"]))[::2]


def draw_coordinates(generator, axes, count):
    return [
        draw_values(generator, axis, 1).item()
        if generator.random() < (0.2 if axis.traits.ordered else 0.9)
        else draw_values(generator, axis, count)
        for axis in axes
    ]


def draw_weight(generator, count):
    weights = generator.normal(size=count) * 10.0 ** generator.integers(-30, 10)
    return [None, 0.3, weights.astype("f4"), ak.Array(weights), weights > 0, *[weights] * 4][generator.integers(9)]


@pytest.mark.parametrize("coordinate", [7.5, np.array([0.5, 7.5, -3.0])])
@pytest.mark.parametrize("axis", [bh.axis.Regular(2, 0, 2, growth=True), bh.axis.Variable([0, 1, 2], growth=True)])
def test_continuous_axis_grows_in_fast_fills(low_thresholds, axis, coordinate):
    expected, filled, varied = (hist.Hist(bh.axis.Integer(0, 1), axis, bh.axis.Regular(1, 0, 1)) for _ in range(3))
    others = coordinate, np.full(3, 0.5)
    expected.fill(0, *others)
    fill_variations(varied, {0: None}, *others, axis=0)
    with install_fast_fills():
        for histogram in (filled.copy(), filled):  # Only repeated coordinates take the fast path.
            histogram.fill(0, *others)
    assert read_state(filled) == read_state(varied) == read_state(expected)


def read_state(histogram):
    bins = np.asarray(histogram.view(flow=True))
    # Only the patched fill records that a `Mean` storage has weights.
    flags = {"_variance_known": None, "_has_weights": None} if histogram.storage_type is bh.storage.Mean else {}
    attributes = vars(histogram) | flags
    return repr(histogram.axes), [vars(axis) for axis in histogram.axes], attributes, bins.shape, bins.tobytes()


def expand_scalars(coordinates):
    """The stock library can drop entries if a scalar follows an array, so the reference gives it arrays there."""
    start = next((index for index, item in enumerate(coordinates) if not np.isscalar(item)), len(coordinates))
    later = (np.full(len(coordinates[start]), item) if np.isscalar(item) else item for item in coordinates[start:])
    return [*coordinates[:start], *later] if start < len(coordinates) and len(coordinates[start]) else coordinates


def run_random_program(seed, prepare=list):
    """Return what a program of fills, reads and mutations observes, and the sum of its histograms as outputs."""
    observations, accumulator = [], OutputAccumulator()
    for rank in range(3):
        histogram = create_histogram(np.random.default_rng(seed))
        generator = np.random.default_rng([seed, rank])
        count = generator.choice([0, 1, 2, 30, 30, 300, 300])
        coordinates = draw_coordinates(generator, histogram.axes, count)
        for action in generator.integers(50, size=8):
            for index, axis in enumerate(histogram.axes):
                if np.isscalar(coordinates[index]):
                    coordinates[index] = draw_values(generator, axis, 1).item()
                elif action > 40:
                    coordinates[index][1:2] = coordinates[index][-1:]
            sample = np.arange(count) if "Mean" in histogram.storage_type.__name__ else None
            if not count and all(map(np.isscalar, coordinates)):
                continue  # boost-histogram would read beyond the empty weights.
            try:
                weight = draw_weight(generator, count + (action == 0))
                histogram.fill(*prepare(coordinates), weight=weight, sample=sample)
            except (ValueError, TypeError) as error:
                observations.append(str(error))
            observations.append(repr(histogram.axes))
            if action == 1:
                observations.append(repr(histogram.sum(flow=True)))
            elif action == 2:
                histogram = pickle.loads(pickle.dumps(histogram))
            elif action == 3:
                histogram = histogram.copy() + histogram
            elif action == 4:
                histogram.reset()
            elif action < 9:
                coordinates = draw_coordinates(generator, histogram.axes, count)
        first_axis = histogram.axes[0]
        first_axis.label = "before reading"
        accumulator.add_user({"histogram": histogram}, rank)
        histogram.view()
        first_axis.label = "after reading"
        observations.append(read_state(histogram.copy()))
    return observations, read_state(accumulator.finish_outputs().to_user()["histogram"])


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_random_programs_match_stock_library(low_thresholds):
    for seed in range(250):
        expected = run_random_program(seed, expand_scalars)
        with install_fast_fills():
            assert run_random_program(seed) == expected, seed


@pytest.mark.parametrize("install_patches", [nullcontext, install_fast_fills])
def test_fill_variations_matches_plain_fills(low_thresholds, install_patches):
    for seed in range(600):
        generator = np.random.default_rng(seed)
        expected = create_histogram(generator)
        index = int(generator.integers(expected.ndim))
        values = draw_coordinates(generator, [*expected.axes[:index], *expected.axes[index + 1 :]], 50)
        if all(map(np.isscalar, values)):
            continue
        labels = draw_values(generator, expected.axes[index], 5).tolist()
        weights = {label: draw_weight(generator, 50) for label in labels}
        sample = generator.random(50) if expected.kind == "MEAN" else None
        for label, weight in [*weights.items()] * 2:
            expected.fill(*expand_scalars([*values[:index], label, *values[index:]]), weight=weight, sample=sample)
        with install_patches():
            actual = create_histogram(np.random.default_rng(seed))
            for _ in range(2):
                assert fill_variations(actual, weights, *values, axis=index, sample=sample) is actual
            assert read_state(actual) == read_state(expected), seed


@pytest.mark.parametrize("growth", [False, True])
@pytest.mark.parametrize("axis_order", [1, -1])
def test_large_histogram_is_summed_without_dense_storage(growth, axis_order):
    labels = list("abcdefg")
    axes = [hist.axis.StrCategory([] if growth else labels, growth=growth, name="variation")]
    axes += [hist.axis.Regular(120, 0, 1, name="x"), hist.axis.Regular(100, 0, 1, name="y")]

    def sum_chunks(is_sparse):
        accumulator, generator = OutputAccumulator(), np.random.default_rng(0)
        for rank in range(4):
            histogram = hist.NamedHist(*axes[::axis_order], storage=hist.storage.Weight())
            x, y, weight = generator.normal(0.5, 0.3, (3, 20_000))
            weights = {label: weight * 1e11 ** (rank * index) for index, label in enumerate(labels[:4])}
            fill_variations(histogram, weights, x=x, y=y)
            for label in labels[3:]:
                histogram.fill(variation=label, x=y, y=x, weight=weight)
            accumulator.add_user(histogram, rank)
            assert isinstance(CORE_SLOT.__get__(histogram), SparseStorage) == is_sparse
        return read_state(accumulator.finish_outputs().to_user())

    expected = sum_chunks(is_sparse=False)
    with install_fast_fills():
        assert sum_chunks(is_sparse=True) == expected


@pytest.mark.parametrize("dropped_index", [0, 1, 2**13, 2**14, 2**15])
def test_entry_without_bin_before_scalar_axis_drops_no_other_entry(dropped_index):
    values = np.full(40_000, 0.5)
    values[dropped_index] = -1
    expected = hist.Hist.new.Reg(2, 0, 1, flow=False).StrCat(["a"], name="variation").Double()
    assert fill_variations(expected.copy(), {"a": None}, values).sum() == len(values) - 1
    with install_fast_fills():
        for storage in (hist.storage.Double(), hist.storage.Int64()):
            assert hist.Hist(*expected.axes, storage=storage).fill(values, "a").sum() == len(values) - 1


def test_switch_leaves_library_unpatched(monkeypatch):
    monkeypatch.setenv(SWITCH_VARIABLE, "1")
    expected = dict(vars(bh.Histogram))
    with install_fast_fills():
        assert vars(bh.Histogram) == expected


def test_fill_variations_calls_overridden_fill():
    class DoubledHist(hist.Hist):
        def fill(self, weight, **values):
            return super().fill(weight=2 * weight, **values)

    histogram = DoubledHist.new.Reg(2, 0, 1, name="x").StrCat(["a"], name="variation").Double()
    assert fill_variations(histogram, {"a": [1.0, 2.0]}, x=[0.1, 0.9]).sum() == 6


@pytest.mark.parametrize(
    ("weights", "options", "message"),
    [
        ([1.0], {"x": [0.5]}, "`weights` must map"),
        ({"a": 1}, {"x": [0.5], "axis": "other"}, "axis='other' is neither"),
        ({"a": 1}, {"x": [0.5], "axis": 2}, "axis=2 is neither"),
        ({"a": 1}, {"x": [0.5], "variation": "a"}, r"each of the axes \['x'\]"),
        ({"a": [1, 2, 3]}, {"x": [0.5, 0.5]}, "length"),
    ],
)
def test_fill_variations_rejects_invalid_arguments(weights, options, message):
    histogram = hist.Hist.new.Reg(2, 0, 1, name="x").StrCat(["a"], name="variation").Double()
    with pytest.raises((TypeError, ValueError), match=message):
        fill_variations(histogram, weights, **options)
    assert histogram.empty(flow=True)


@pytest.mark.parametrize("count", [0, 1, 5, 40_000])
@pytest.mark.parametrize("axis", [axis for axis in AXES[:-2] if isinstance(axis, bh.axis.StrCategory)])
@pytest.mark.parametrize("order", [1, -1])
def test_fills_with_string_arrays_equal_stock_fills(axis, count, order):
    values = np.random.default_rng(0).uniform(-2, 5, count)
    label_arrays = [
        *(np.full(count, label) for label in ("a", "", "é", "a\0b", "long label")),
        np.full(2 * count, "b", "U7")[::2],
        np.broadcast_to("c", count),
        np.full(count + 1, "a"),
        np.array(["aa"] * (count - 1) + ["ab"]),
        ["b"] * count,
    ]

    def iter_states():
        histogram = hist.Hist(*[axis, hist.axis.Regular(600, 0, 3, flow=False)][::order], storage=hist.storage.Weight())
        for labels in label_arrays:
            try:
                yield read_state(histogram.fill(*[labels, values][::order], weight=values))
            except (ValueError, TypeError) as error:
                yield repr(error)

    expected = list(iter_states())
    with install_fast_fills():
        assert list(iter_states()) == expected


def test_constant_string_array_takes_the_fast_path():
    with install_fast_fills():
        histogram = hist.Hist.new.StrCat([], growth=True).Reg(600, 0, 1).Weight().fill(np.full(3, "a"), np.zeros(3))
        assert type(CORE_SLOT.__get__(histogram)) is SparseStorage


def test_moments_leave_a_large_histogram_sparse():
    chunk = Chunk(0, 0, "data", FileRecord("file", "Events", 1, 10, b"", (0, 10)), 0, 10, has_moments=True)
    with install_fast_fills():
        histogram = hist.Hist.new.Reg(100_000, 0, 1).Weight().fill(np.linspace(0, 1, 10))
        assert histogram.storage_type is bh.storage.Weight
        assert build_chunk_moments(histogram, chunk, ["data"]) == {}
        assert type(CORE_SLOT.__get__(histogram)) is SparseStorage


@pytest.mark.parametrize("histogram_class", [hist.Hist, bh.Histogram])
@pytest.mark.parametrize("bin_count", [1000, 20_000])
def test_converted_histogram_shares_its_bins_after_growth(histogram_class, bin_count):
    def fill_both():
        original = hist.Hist.new.StrCat([], growth=True).Reg(bin_count, 0, 1).Weight().fill("a", [0.5])
        converted = histogram_class(original)
        original.fill("b", [0.5] * 2)
        fill_variations(converted, {"c": 3}, np.array([0.5]), axis=0)
        original.fill("a", [0.5], weight=0)
        assert list(original.axes[0]) == ["a", "b", "c"]
        return [item.values().sum(axis=1).tolist() for item in (original, converted)]

    with install_fast_fills():
        assert fill_both() == [[1, 2, 3]] * 2


def test_output_has_the_categories_that_a_histogram_with_its_bins_added():
    original = hist.Hist.new.StrCat([], growth=True).Reg(2, 0, 1).Double().fill("a", [0.2])
    hist.Hist(original).fill("b", [0.7, 0.7])
    (accumulator := OutputAccumulator()).add_user(original, 0)
    result = accumulator.finish_outputs().to_user()
    assert (list(result.axes[0]), result.values().tolist()) == (["a", "b"], [[1, 0], [0, 2]])
