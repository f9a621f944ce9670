"""`OutputAccumulator` gives the results and errors of `Outputs.add_user`."""

import random
from collections import OrderedDict

import boost_histogram as bh
import hist
import numpy as np
import pytest

from livehist.errors import OutputError
from livehist.outputs.accumulator import OutputAccumulator
from livehist.outputs.tree import Outputs
from tests.unit.output_samples import create_mixed_output


def create_value(rank):
    generator = np.random.default_rng(rank)
    x, y, weights = generator.normal(0.5, 0.5, 50), generator.random(50), generator.lognormal(0, 30, 50)
    plain = hist.Hist(hist.axis.Regular(500, 0, 1), label=f"label {rank % 20 // 10}")
    items = [
        ("plain", plain.fill(x, weight=weights if rank == 17 else None)),
        ("map", hist.Hist.new.Log(3, 0.1, 1).Var([0, 0.3, 1], flow=False).Weight().fill(x, y, weight=weights)),
        ("counts", hist.Hist.new.Reg(3, 0, 1).Int64().fill(x)),
        ("optional", None if rank % 3 else bh.Histogram(bh.axis.Boolean()).fill(x > 0)),
        ("nested", (dict if rank % 7 else OrderedDict)(a=hist.Hist.new.StrCat(["a"]).Double().fill(["a", "b"]))),
        ("empty", {}),
        ("mixed", create_mixed_output(rank)),
        (1, bh.Histogram(bh.axis.Integer(0, 2, growth=True)).fill(rank)),
    ]
    return dict(random.Random(rank).sample(items, 1 + rank % len(items)))


def describe_value(value):
    if isinstance(value, dict):
        return type(value), [(key, describe_value(child)) for key, child in value.items()]
    if isinstance(value, bh.Histogram):
        return type(value), vars(value), list(value.axes), value.view(flow=True).tobytes()
    return repr(value)


@pytest.mark.parametrize("seed", range(6))
def test_sum_equals_that_of_outputs_in_any_order(seed):
    ranks = random.Random(seed).sample(range(60), 60) if seed else range(60)
    accumulator, expected = OutputAccumulator(), Outputs()
    for rank in ranks:
        accumulator.add_user(create_value(rank), rank)
        expected.add_user(create_value(rank), rank)
    assert describe_value(accumulator.finish_outputs().to_user()) == describe_value(expected.to_user())


def test_repeated_histogram_is_converted_once_and_may_be_modified_afterwards(monkeypatch):
    accumulator, histogram = OutputAccumulator(), hist.Hist.new.Reg(1, 0, 1).Double()
    accumulator.add_user(histogram.fill(0.5), 0)
    monkeypatch.delattr(Outputs, "add_user")
    for rank in (1, 2):
        accumulator.add_user(histogram.fill(0.5), rank)
    histogram.reset()
    assert accumulator.finish_outputs().to_user().sum() == 1 + 2 + 3


@pytest.mark.parametrize(
    "different",
    [
        hist.Hist.new.Reg(2, 0, 2).Double(),
        hist.Hist.new.Reg(2, 0, 1, name="x").Double(),
        hist.Hist.new.Reg(2, 0, 1, flow=False).Double(),
        hist.Hist.new.Reg(2, 0, 1, circular=True).Double(),
        hist.Hist.new.Sqrt(2, 0, 1).Double(),
        hist.Hist.new.Reg(2, 0, 1).Int64(),
        {},
        1,
    ],
)
def test_mismatch_is_refused_and_adds_nothing(different):
    accumulator, histogram = OutputAccumulator(), hist.Hist.new.Reg(2, 0, 1).Double().fill(0.5)
    for rank in range(2):
        accumulator.add_user({"a": histogram, "b": histogram}, rank)
    with pytest.raises(OutputError, match=r"output\['b'\]"):
        accumulator.add_user({"a": histogram, "b": different}, 2)
    assert [item.sum() for item in accumulator.finish_outputs().to_user().values()] == [2, 2]


def test_dict_that_contains_itself_is_refused():
    value = {}
    value["a"] = value["b"] = value
    with pytest.raises(OutputError, match="nested"):
        OutputAccumulator().add_user(value, 0)
