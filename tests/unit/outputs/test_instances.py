import functools
import operator
import random
from collections import Counter, OrderedDict, defaultdict
from dataclasses import dataclass
from fractions import Fraction

import awkward as ak
import hist
import numpy as np
import pytest

from livehist.errors import OutputError
from livehist.outputs.accumulator import OutputAccumulator
from livehist.outputs.user_instances import UnmergedInstances
from tests.unit.output_samples import create_partial, merge_randomly


def merge_values(*values):
    return merge_randomly(values, random.Random(0)).to_user()


def keep_last(self, other):
    other.history = self.history + other.history
    return other


@pytest.mark.parametrize(
    ("base", "method_name", "create_arguments"),
    [
        (int, "__add__", lambda index: [index]),
        (float, "__iadd__", lambda index: [index / 2]),
        (str, "__add__", lambda index: [index]),
        (tuple, "__add__", lambda index: [[index, "a"]]),
        (list, "__iadd__", lambda index: [[index, [True]]]),
        (set, "__ior__", lambda index: [{index}]),
        (frozenset, "__or__", lambda index: [{index}]),
        (dict, "__iadd__", lambda index: [{"a": index}]),
        (OrderedDict, "__add__", lambda index: [{"a": index}]),
        (Counter, "__iadd__", lambda index: [{"a": index}]),
        (defaultdict, "__add__", lambda index: [int, {"a": index}]),
        (hist.Hist, "__iadd__", lambda index: [hist.Hist.new.Reg(5, 0, 5, name="x").Weight().fill([index])]),
    ],
)
def test_subclass_merges_with_its_own_addition_in_sequential_order(base, method_name, create_arguments):
    subclass = type(f"Last{base.__name__}", (base,), {method_name: keep_last, "__module__": __name__})
    values = [subclass(*create_arguments(index)) for index in range(5)]
    for index, value in enumerate(values):
        value.history = str(index)
    accumulator = OutputAccumulator()
    for rank, value in enumerate(values):
        accumulator.add_user({"value": value}, rank)
    for result in (merge_values(*values), accumulator.finish_outputs().to_user()["value"]):
        assert (type(result), result, result.history) == (subclass, values[-1], "01234")


class MaximumArray(np.ndarray):
    def __iadd__(self, other):
        return np.maximum(self, other)


@dataclass(frozen=True, slots=True)
class Totals:
    label: str
    parts: list

    def __add__(self, other):
        return Totals(self.label, list(map(operator.iadd, self.parts, other.parts)))


def test_attributes_keep_their_types():
    def create_totals():
        return [
            Totals("a", [Fraction(1, index), np.uint8([index, 9 - index]).view(MaximumArray), Counter(a=index)])
            for index in range(1, 5)
        ]

    assert repr(merge_values(*create_totals())) == repr(functools.reduce(operator.add, create_totals()))


@pytest.mark.parametrize("value", [np.float32(0.1), np.True_, np.str_(""), ak.Array([True]), ak.Array([[1], []])])
def test_attribute_keeps_its_dtype(value):
    assert repr(merge_values(Totals("a", [value])).parts) == repr([value])


def test_subclass_of_a_coffea_accumulator_merges_with_its_own_add():
    processor = pytest.importorskip("coffea.processor")

    class MaximumValue(processor.value_accumulator):
        def add(self, other):
            self.value = max(self.value, other.value)

    result = merge_values(*(MaximumValue(float, value) for value in (1.0, 3.0, 2.0)))
    assert (type(result), result.value, result.default_factory) == (MaximumValue, 3.0, float)


def test_subclass_without_its_own_addition_merges_exactly():
    class Weight(float):
        pass

    assert merge_values(Weight(1e16), Weight(1), Weight(-1e16)) == 1


def test_attribute_that_is_not_data_is_named():
    with pytest.raises(
        OutputError, match=r"^output\['totals'\]: .*Totals has its own addition.*attribute .*type object"
    ):
        create_partial({"totals": Totals("a", [object()])})


def test_undefined_class_leaves_the_other_outputs_readable():
    instance = type("Undefined", (), {"__add__": keep_last, "__module__": "analysis"})()
    instance.history = "a"
    outputs = merge_randomly([{"count": 1, "last": instance}] * 2, random.Random(0))
    type(instance).__name__ = "Renamed"
    states = [(None, {"history": "a"})] * 2
    assert outputs.to_user() == {"count": 2, "last": UnmergedInstances("analysis.Undefined", states)}
    assert [item["kind"] for item in outputs.describe()] == ["number", "instance"]
