"""Instances merge as data exactly where their addition is a plain sum, and by that addition everywhere else."""

import contextlib
import copy
import functools
import math
import operator
import random

import hist
import numpy as np
import pytest

from livehist.errors import OutputError
from livehist.outputs.accumulator import OutputAccumulator
from livehist.outputs.nodes.parts import assign_part_index
from livehist.outputs.tree import Outputs
from livehist.outputs.user_instances import restore_instance
from tests.unit.output_samples import merge_randomly

MAX_BYTES_PER_RANK = 100


def create_histogram(*values):
    return hist.Hist.new.Reg(1000, 0, 10, name="x").Weight().fill(values)


def suppress_error(left, right):
    with contextlib.suppress(Exception):
        if left.sum() > 5:
            return left
    return left + right


ADDITIONS = {
    "sum": operator.add,
    "in place": operator.iadd,
    "copy": lambda left, right: copy.deepcopy(right) + left,
    "maximum": np.maximum,
    "first": lambda left, right: left,
    "twice": lambda left, right: left + right + right,
    "saturating": lambda left, right: np.minimum(left + right, 50),
    "concatenating": lambda left, right: np.concatenate([left, right]),
    "by class": lambda left, right: right if isinstance(left, np.ndarray) else left + right,
    "swallowed error": suppress_error,
}


class Values:
    def __init__(self, addition, values):
        self.addition, self.values = addition, values

    def __add__(self, other):
        return Values(self.addition, ADDITIONS[self.addition](self.values, other.values))


@pytest.mark.parametrize("addition", ADDITIONS)
def test_result_equals_the_addition_and_only_plain_sums_are_merged(addition):
    instances = [Values(addition, np.full(100, index, np.float32)) for index in range(20)]
    outputs, first_outputs = (merge_randomly(items, random.Random(0)) for items in (instances, instances[:1]))
    expected = functools.reduce(operator.add, instances)
    np.testing.assert_array_equal(outputs.to_user().values, expected.values, strict=True)
    is_merged = outputs.root.get_size() - first_outputs.root.get_size() < len(instances) * MAX_BYTES_PER_RANK
    assert is_merged == (addition in ("sum", "in place", "copy"))


def test_sums_are_exact_in_any_merge_order():
    values = [1e16, 0.1, -1e16, 0.3, 1e-9] * 4
    for seed in range(5):
        outputs = merge_randomly([Values("sum", np.array([value])) for value in values], random.Random(seed))
        assert outputs.to_user().values.tolist() == [math.fsum(values)]


def test_parts_of_a_split_chunk_are_all_counted():
    total = Outputs()
    for rank, part_index in [(0, 0), (0, 1), (1, 0), (1, 1), (1, 2)]:
        part = Outputs.from_user(Values("sum", np.ones(2)), rank)
        assign_part_index(part.root, part_index)
        total.merge(part)
    assert total.to_user().values.tolist() == [5, 5]


class Summary:
    def __init__(self, index):
        self.year, self.edges = 2016 + index % 2, np.arange(3.0)
        self.histograms = {"x": [create_histogram(index % 10)]}
        self.count, self.weight, self.first_index = 1, np.float32(0.5), index % 3
        self.warnings = [f"chunk {index}"] if index in (7, 11) else []

    def __iadd__(self, other):
        assert np.array_equal(self.edges, other.edges)
        self.year = max(self.year, other.year)
        self.histograms["x"][0] += other.histograms["x"][0]
        self.count += other.count
        self.weight += other.weight
        self.warnings += other.warnings
        operator.iadd(self.first_index, other.first_index)  # Numbers are immutable, so this has no effect.
        return self


def test_size_depends_on_the_distinct_skeletons_and_not_on_the_chunks():
    sizes = set()
    for chunk_count in (20, 60):
        instances, accumulator = list(map(Summary, range(chunk_count))), OutputAccumulator()
        for rank, instance in enumerate(instances):
            accumulator.add_user(instance, rank)
        results = merge_randomly(instances, random.Random(0)), accumulator.finish_outputs()
        expected = functools.reduce(operator.iadd, instances)
        for outputs in results:
            assert repr(vars(outputs.to_user())) == repr(vars(expected))
            assert outputs.to_user().histograms == expected.histograms
            sizes.add(outputs.root.get_size())
    assert max(sizes) - min(sizes) < 40 * MAX_BYTES_PER_RANK


class Eras:
    """Its addition is associative, but not commutative."""

    def __init__(self, eras, values, histogram):
        self.eras, self.values, self.histogram = eras, values, histogram

    def __iadd__(self, other):
        self.eras += other.eras.removeprefix(self.eras[-1])
        self.values += other.values
        self.histogram += other.histogram
        return self


@pytest.mark.parametrize("eras", ["ABA", "AABBAACAB", "ABABAB"])
@pytest.mark.parametrize("parts_per_chunk", [1, 2])
def test_interleaved_groups_are_added_in_sequential_order(eras, parts_per_chunk):
    instances = [Eras(era, np.full(2, index), create_histogram(index)) for index, era in enumerate(eras)]
    total = Outputs()
    for index, instance in reversed(list(enumerate(instances))):
        part = Outputs.from_user(copy.deepcopy(instance), index // parts_per_chunk)
        assign_part_index(part.root, index % parts_per_chunk)
        total.merge(part)
    result, expected = total.to_user(), functools.reduce(operator.iadd, instances)
    assert (result.eras, result.histogram) == (expected.eras, expected.histogram)
    np.testing.assert_array_equal(result.values, expected.values, strict=True)


class LastEra(Eras):
    def __iadd__(self, other):
        return super().__iadd__(other) if self.eras == other.eras else other


def test_sums_that_depend_on_the_interleaving_are_refused():
    def add_eras(eras):
        return merge_randomly([LastEra(era, np.ones(1), create_histogram()) for era in eras], random.Random(0))

    assert add_eras("BAA").to_user().values.tolist() == [2]
    with pytest.raises(OutputError, match="cannot be grouped"):
        add_eras("ABA").to_user()


class SparseHistogram:
    """Its dense histograms are keyed by their index on a growing axis, which differs between chunks."""

    def __init__(self, category_axis):
        self.categories, self.dense_by_index = hist.Hist(category_axis), {}
        self.create_dense = lambda: create_histogram()

    def get_dense(self, category):
        index = self.categories.fill([category]).axes[0].index(category)
        return self.dense_by_index.setdefault(index, self.create_dense())

    def __iadd__(self, other):
        for index, dense in other.dense_by_index.items():
            operator.iadd(self.get_dense(other.categories.axes[0][index]), dense)
        return self

    def __reduce__(self):
        return type(self).restore, (self.categories.axes[0], self.dense_by_index)

    @classmethod
    def restore(cls, category_axis, dense_by_index):
        assert isinstance(category_axis, hist.axis.StrCategory)
        (instance := cls(category_axis)).dense_by_index = dense_by_index
        return instance

    @classmethod
    def from_categories(cls, categories):
        instance = cls(hist.axis.StrCategory([], growth=True, name="process"))
        for category in categories:
            instance.get_dense(category).fill(1)
        return instance


def test_class_that_is_rebuilt_by_its_reduce_method():
    instances = list(map(SparseHistogram.from_categories, ["ab", "baa", "c"] * 10))
    outputs = merge_randomly(instances, random.Random(0))
    total = outputs.to_user()
    assert {name: total.get_dense(name).sum().value for name in total.categories.axes["process"]} == {
        "a": 30,
        "b": 20,
        "c": 10,
    }
    assert len(outputs.root.entries) == 3


def test_state_cannot_name_another_class_method():
    with pytest.raises(OutputError, match="does not use a class method 'from_categories'"):
        restore_instance(SparseHistogram, None, ["a"], "from_categories")
