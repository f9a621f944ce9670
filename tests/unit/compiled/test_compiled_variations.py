import hist
import numpy as np
import pytest
from numba.core.errors import TypingError

import livehist
from livehist import fill_variations

VALUES = np.random.default_rng(1).normal(0.5, 0.5, 200)


def fill_from_display(values, histogram):
    for value in values:
        weights = {"nominal": 1, "up": value * 1.1, "≥ é": np.float32(value)}
        livehist.fill_variations(histogram, weights, "low" if value < 0.3 else "high", x=value)
        if value > 1:
            fill_variations(histogram, {"tail": value}, x=value, axis="region", variation="down")
        if value > 100:
            histogram.fill("unused", "unused", value)


def fill_from_dict(values, histogram):
    for value in values:
        weights = {"nominal": value}
        for index in range(int(value * 10)):
            weights["pdf_" + str(index)] = value + index
        fill_variations(histogram, weights, "low", value, axis=-2)


@pytest.mark.parametrize("fill", [fill_from_display, fill_from_dict])
@pytest.mark.parametrize("growth", [True, False])
@pytest.mark.parametrize("axis", [hist.axis.Regular(5, 0, 1, name="x"), hist.axis.Variable([0, 0.2, 1], name="x")])
def test_variations_equal_those_of_python(fill, growth, axis):
    regions = hist.axis.StrCategory([], name="region", label="Region", growth=True)
    variations = hist.axis.StrCategory(["down", "nominal"], name="variation", growth=growth)
    actual, expected = (hist.Hist(regions, variations, axis, storage="weight") for _ in range(2))
    for values in (VALUES[:3], VALUES[3:]):
        livehist.jit(fill)(values, actual)
        fill(values, expected)
    assert actual == expected
    assert [list(axis) for axis in actual.axes] == [list(axis) for axis in expected.axes]


def test_growing_histogram_that_is_passed_twice_keeps_all_fills():
    @livehist.jit
    def fill_both(first, second):
        first.fill("a")
        second.fill("b")
        second.fill("≥a"[1:])

    histogram = hist.Hist.new.StrCat([], growth=True).Double()
    fill_both(histogram, histogram)
    assert histogram == hist.Hist.new.StrCat([], growth=True).Double().fill(["a", "b", "a"])


def test_integer_labels_and_samples():
    def fill(values, histogram):
        for value in values:
            fill_variations(histogram, {0: 1.0, 7: 2.0}, value, axis=-1, sample=value)

    actual, expected = (hist.Hist.new.Reg(3, 0, 1).IntCat([7, 0]).WeightedMean() for _ in range(2))
    livehist.jit(fill)(VALUES, actual)
    expected.fill(VALUES, 0, sample=VALUES, weight=1.0).fill(VALUES, 7, sample=VALUES, weight=2.0)
    assert actual == expected


@pytest.mark.parametrize(
    ("fill", "message"),
    [
        (lambda item: fill_variations(item, {"up": 1.0}, 0.5, axis="other"), "axis='other' must be a constant name"),
        (lambda item: fill_variations(item, {"up": 1.0}), r"takes the arguments \(x\) after weights"),
        (lambda item: fill_variations(item, {1: 1.0}, 0.5), "argument variation of fill_variations must be one string"),
        (lambda item: fill_variations(item, 1.0, 0.5), "`weights` must be a dict"),
    ],
)
def test_invalid_calls_name_the_cause(fill, message):
    with pytest.raises(TypingError, match=message):
        livehist.jit(fill)(hist.Hist.new.StrCat(["up"], name="variation").Reg(2, 0, 1, name="x").Double())
