"""The fast conversions of small histograms agree with the general ones."""

import hist
import numpy as np
import pytest

from livehist.outputs.conversion.histograms import build_histogram, convert_histogram
from livehist.outputs.conversion.prototypes import build_from_prototype, convert_with_prototype
from livehist.outputs.tree import Outputs

AXES = {
    "s": (lambda: hist.axis.StrCategory([], growth=True, name="s"), lambda values: [f"c{item}" for item in values]),
    "c": (lambda: hist.axis.IntCategory([9], growth=True, name="c", label="code"), lambda values: 7 * values),
    "i": (lambda: hist.axis.Integer(0, 1, growth=True, name="i"), lambda values: values - 2),
    "x": (lambda: hist.axis.Regular(3, 0, 3, name="x"), lambda values: values - 0.5),
}


def fill_histogram(names, storage, seed):
    generator = np.random.default_rng(seed)
    histogram = hist.Hist(*(AXES[name][0]() for name in names), storage=storage, label=f"seed {seed}")
    values = {name: AXES[name][1](generator.integers(0, 5, 6)) for name in names}
    return histogram.fill(**values, weight=[0.0, np.inf, *generator.normal(size=4)])


@pytest.mark.parametrize("storage", ["double", "weight"])
@pytest.mark.parametrize("names", ["x", "s", "sx", "xs", "xi", "sxc", "cisx"])
def test_growing_axes_in_any_position_give_the_same_nodes_and_histograms(names, storage):
    storage = getattr(hist.storage, storage.title())()
    total = None
    for rank in (3, 1, 1, 2):
        histogram = fill_histogram(names, storage, rank)
        fast, general = convert_with_prototype(histogram, rank).copy(), convert_histogram(histogram, rank).copy()
        assert (fast.category_orders, fast.attributes) == (general.category_orders, general.attributes)
        assert list(fast.row_by_key.items()) == list(general.row_by_key.items())
        assert np.array_equal(fast.total.to_floats(), general.total.to_floats())
        assert build_from_prototype(fast) == histogram
        if total is None:
            total = fast
        else:
            total.merge(fast)
    built, expected = build_from_prototype(total), build_histogram(total)
    assert built == expected and built.axes.label == expected.axes.label
    for item in (built, expected):
        item.fill(**{name: AXES[name][1](np.array([11])) for name in names})
    assert built == expected and built.axes.size == expected.axes.size
    assert build_from_prototype(total) == build_histogram(total)  # The prototype has not grown.


@pytest.mark.parametrize("metadata", ["text", ["item"]])
def test_built_histograms_share_no_attributes(metadata):
    histogram = hist.Hist(hist.axis.Regular(3, 0, 1, metadata=metadata), metadata=metadata).fill([0.5])
    first, second = Outputs.from_user({"a": histogram, "b": histogram}, 0).to_user().values()
    for item in (first, first.axes[0]):
        item.metadata *= 2
    assert second.metadata == second.axes[0].metadata == metadata
