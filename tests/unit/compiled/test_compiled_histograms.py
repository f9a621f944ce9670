import boost_histogram as bh
import hist
import numpy as np
import pytest
from hist import axis, storage
from numba.core.errors import TypingError

import livehist
from livehist.compiled.fill_buffer import ROW_CAPACITY

SIZE = 2 * ROW_CAPACITY + 5


@livehist.jit
def fill_values(values, histogram):
    for value in values:
        histogram.fill(value)


@livehist.jit
def fill_weighted(x, y, weights, histogram):
    for index in range(len(x)):
        histogram.fill(weight=weights[index], y=y[index], x=x[index])


@pytest.mark.parametrize(
    "histogram_axis",
    [
        axis.Regular(100, 0, 200),
        axis.Regular(49, 0.1, 0.7),
        axis.Regular(13, 170.3, -3.1),
        hist.Hist.new.Reg(90, -0.3, 199.9).Double()[7:70:3j].axes[0],
        axis.Regular(100, 0, 200, flow=False),
        axis.Regular(7, 0.1, 3.3, circular=True),
        axis.Regular(30, 0.3, 170, transform=axis.transform.log),
        axis.Variable([0, 0.1, 58, 200]),
        axis.Variable([0, 0.1, 58, 200], overflow=False),
    ],
    ids=repr,
)
def test_binning_equals_hist_at_edges_and_for_special_values(histogram_axis):
    edges = np.append(histogram_axis.edges, np.arange(201))
    neighbors = [np.nextafter(edges, limit) for limit in (-np.inf, np.inf)]
    random_values = np.random.default_rng(1).uniform(-10, 210, SIZE)
    values = np.concatenate([edges, *neighbors, [np.nan, np.inf, -np.inf, -0.0], random_values])
    fill_values(values, histogram := hist.Hist(histogram_axis))
    assert histogram == hist.Hist(histogram_axis).fill(values)
    assert histogram.variances() is not None


@pytest.mark.parametrize("storage_type", [storage.Double, storage.Weight])
@pytest.mark.parametrize(
    "y_axis", [axis.Integer(0, 3, name="y"), axis.IntCategory([], growth=True, name="y"), axis.Boolean(name="y")]
)
def test_weighted_fills_by_name_equal_hist_bit_for_bit(storage_type, y_axis):
    rng = np.random.default_rng(2)
    x, y, weights = rng.random(SIZE, np.float32), rng.integers(-1, 5, SIZE), rng.normal(size=SIZE)
    histogram = hist.Hist(axis.Regular(10, 0.1, 0.9, name="x"), y_axis, storage=storage_type()).fill(0.5, 1)
    expected = histogram.copy().fill(x, y, weight=weights)
    fill_weighted(x, y, weights, histogram)
    assert histogram == expected


@pytest.mark.parametrize("storage_type", [storage.Double, storage.Weight])
def test_direct_fills_of_regular_axes_equal_hist_bit_for_bit(storage_type):
    x, y, weights = np.random.default_rng(3).normal(size=(3, SIZE))
    x[:3], weights[3:5] = (np.nan, np.inf, -np.inf), (0.0, 1e200)
    axes = axis.Regular(10, -0.7, 0.9, name="x"), axis.Regular(3, -1, 2, name="y")
    histogram = hist.Hist(*axes, storage=storage_type()).fill(0.5, 1)
    expected = histogram.copy().fill(x, y, weight=weights)
    fill_weighted(x, y, weights, histogram)
    assert histogram.view(flow=True).tobytes() == expected.view(flow=True).tobytes()
    assert (histogram.variances() is None) == (expected.variances() is None)


@pytest.mark.parametrize("minimum", [0.0, 2.0])
def test_variances_are_unknown_only_after_a_weighted_fill(minimum):
    @livehist.jit
    def fill_selected(values, minimum, histogram):
        for value in values:
            if value > minimum:
                histogram.fill(value, weight=value)

    fill_selected(np.ones(3), minimum, histogram := hist.Hist.new.Reg(1, 0, 2).Double())
    assert (histogram.variances() is None) == (histogram.sum() > 0) == (minimum == 0)


def test_one_variable_may_hold_histograms_of_different_axes_and_storages():
    @livehist.jit
    def fill_each(histograms, last):
        for index in range(len(histograms) + 1):
            (histograms[index] if index < len(histograms) else last).fill(0.5)

    histograms = [hist.Hist.new.Reg(1, 0, 1).Double(), hist.Hist.new.Reg(1, 0, 1).Weight()]
    fill_each(histograms, last := hist.Hist.new.Var([0, 1]).Double())
    assert [histogram.values()[0] for histogram in (*histograms, last)] == [1, 1, 1]


def test_profiles_string_axes_and_containers():
    @livehist.jit
    def fill_all(label, histograms, variations):
        for index in range(SIZE):
            histograms["profile"].fill(0.5, sample=index)
            histograms["regions"].fill(label, "even" if index % 2 == 0 else "ödd")
            variations[index % 2].fill(0.5)
        variations[1].fill(0.5, weight=0.25)

    profile = hist.Hist.new.Reg(1, 0, 1).Mean()
    regions = hist.Hist.new.StrCat([], growth=True).StrCat([], growth=True).Int64()
    variations = [bh.Histogram(bh.axis.Regular(1, 0, 1)) for _ in range(2)]
    fill_all("dy", {"profile": profile, "regions": regions}, variations)
    assert (profile[0].count, profile[0].value) == (SIZE, SIZE // 2)
    assert [regions["dy", name] for name in ("even", "ödd")] == [SIZE // 2 + 1, SIZE // 2]
    assert [variation.sum() for variation in variations] == [SIZE // 2 + 1, SIZE // 2 + 0.25]


@pytest.mark.parametrize(
    ("histogram", "message"),
    [
        (hist.Hist.new.Reg(1, 0, 1, name="x").Reg(1, 0, 1, name="y").Double(), r"fill takes the arguments \(x, y\)"),
        (hist.Hist.new.Int(0, 2, name="count").Double(), "argument count of fill must be one integer, not float64"),
    ],
)
def test_invalid_fill_arguments_are_named(histogram, message):
    with pytest.raises(TypingError, match=message):
        fill_values(np.ones(1), histogram)


@pytest.mark.parametrize("size", [1, SIZE])
def test_error_in_the_histogram_reaches_the_caller(monkeypatch, size):
    def raise_error(*_, **__):
        raise MemoryError("the axis cannot grow")

    monkeypatch.setattr(bh.Histogram, "fill", raise_error)
    with pytest.raises(MemoryError, match="cannot grow"):
        fill_values(np.ones(size), hist.Hist.new.Reg(1, 0, 1, growth=True).Double())


def test_labels_may_be_long_and_many():
    labels = ("a" * 5000, "b" * 5000, *map(str, range(50)))
    histogram = hist.Hist.new.StrCat([], growth=True).Double()
    fill_values(labels * 2, histogram)
    assert dict(zip(histogram.axes[0], histogram.values(), strict=True)) == dict.fromkeys(labels, 2)


def test_histograms_may_be_returned():
    @livehist.jit
    def fill_once(histogram):
        histogram.fill(0.5)
        return {"filled": histogram}

    outputs = fill_once(hist.Hist.new.Reg(1, 0, 1).Double())
    assert type(outputs) is dict
    assert outputs["filled"].sum() == 1
