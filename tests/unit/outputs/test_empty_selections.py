"""A chunk without selected events merges with the others, in any order."""

import copy
import random
from collections import defaultdict

import awkward as ak
import hist
import numpy as np
import pytest

from livehist import Column
from livehist.errors import OutputError
from livehist.outputs.shards import join_shards, split_partial
from tests.unit.output_samples import create_partial, merge_randomly

ROWS_OF_CHUNKS = [[], [[1, 2]], [], [], [[3, 4], [1, 6]], []]


def create_histogram():
    return hist.Hist.new.Reg(2, 0, 8).Double()


def fill_by_key(rows):
    return {key: create_histogram().fill([value for other, value in rows if other == key]) for key, _ in rows}


def convert_to_lists(value):
    if isinstance(value, dict | list | tuple):
        return [convert_to_lists(item) for item in (value.items() if isinstance(value, dict) else value)]
    value = value.values() if isinstance(value, hist.Hist) else getattr(value, "value", value)
    return value.tolist() if hasattr(value, "tolist") else value


@pytest.mark.parametrize(
    "analysis",
    [
        lambda rows: ak.sum(ak.Array([*rows, [0]])[:-1], axis=0),
        lambda rows: Column(np.array(rows)),
        lambda rows: Column(np.array([str(row) for row in rows])),
        lambda rows: Column(ak.Array(rows) if rows else np.zeros(0)),
        lambda rows: (fill_by_key(rows), len(rows)),
        lambda rows: {f"sample {index}": (fill_by_key(rows), len(rows)) for index in range(40)},
        lambda rows: [[[create_histogram() for _ in rows[:1]] or [None], len(rows)], len(rows)],
        lambda rows: [len(rows), create_histogram().fill(rows[0][:0]) if rows else None],
    ],
)
def test_result_equals_that_of_one_chunk(analysis):
    expected = convert_to_lists(analysis([row for rows in ROWS_OF_CHUNKS for row in rows]))
    for seed in range(20):
        outputs = merge_randomly(list(map(analysis, ROWS_OF_CHUNKS)), random.Random(seed))
        assert convert_to_lists(outputs.to_user()) == expected
    shards_of_chunks = [
        split_partial(create_partial(analysis(rows), rank), 3) for rank, rows in enumerate(ROWS_OF_CHUNKS)
    ]
    for shards in shards_of_chunks[1:]:
        for total, shard in zip(shards_of_chunks[0], shards, strict=True):
            total.merge(shard)
    assert convert_to_lists(join_shards(shards_of_chunks[0]).outputs.to_user()) == expected


@pytest.mark.parametrize(("empty_shape", "shape"), [(0, 1), ((0, 2), (1, 2)), (0, (1, 2)), ((0, 2), (2, 2))])
def test_values_of_selected_events_are_not_summed(empty_shape, shape):
    with pytest.raises(OutputError, match="shape of a summed array"):
        merge_randomly([np.zeros(empty_shape), np.ones(shape), np.ones(shape)], random.Random(0))


def create_tree():
    return defaultdict(create_tree)


class Yields:
    def __init__(self):
        self.histograms = defaultdict(lambda: defaultdict(create_histogram))
        self.unused = create_tree()

    def __iadd__(self, other):
        for key, histograms in other.histograms.items():
            for name, histogram in histograms.items():
                self.histograms[key][name] += histogram
        return self


def test_own_addition_can_use_its_default_factories():
    def fill_yields(rows):
        yields = Yields()
        for key, value in rows:
            yields.histograms[key][value > 2].fill(value)
        return yields

    total = merge_randomly(list(map(fill_yields, ROWS_OF_CHUNKS)), random.Random(0)).to_user()
    expected = fill_yields([row for rows in ROWS_OF_CHUNKS for row in rows])
    assert convert_to_lists(total.histograms) == convert_to_lists(expected.histograms)
    assert len(create_partial(expected).outputs.root.entries.popitem()[1].key) < 10_000


class Numbering:
    def __init__(self, key):
        self.counts, self.indexes = defaultdict(lambda: 0.0), defaultdict(lambda: len(self.indexes))
        self.counts[self.indexes[key]] += 1

    def __iadd__(self, other):
        for key, index in other.indexes.items():
            self.counts[self.indexes[key]] += other.counts[index]
        return self


def test_own_addition_can_use_a_factory_that_depends_on_its_instance():
    total = merge_randomly(list(map(Numbering, "abcb")), random.Random(0)).to_user()
    assert (total.indexes, total.counts, total.counts[5]) == ({"a": 0, "b": 1, "c": 2}, {0: 1, 1: 2, 2: 1, 5: 0}, 0)
    assert [copy.deepcopy(total).indexes["d"], total.indexes["e"]] == [3, 3]


def test_factory_that_depends_on_other_state_is_not_frozen():
    def create_numbering(key):
        numbering = Numbering(key)
        numbering.indexes.default_factory = numbering.indexes.__len__
        return numbering

    with pytest.raises(KeyError):
        merge_randomly(list(map(create_numbering, "ab")), random.Random(0)).to_user()


class Booking:
    def __init__(self, name):
        self.booked_count, self.histograms = 0, {"signal": defaultdict(self.book_histogram)}
        self.histograms["signal"][name].fill(1)

    def book_histogram(self):
        self.booked_names = [*self.histograms["signal"]]
        self.booked_count += 1
        return create_histogram()

    def __add__(self, other):
        total = copy.deepcopy(self)
        for name, histogram in other.histograms["signal"].items():
            total.histograms["signal"][name] += histogram
        return total


def test_method_that_is_a_factory_runs_only_for_missing_keys():
    bookings = list(map(Booking, "aabca"))
    outputs = merge_randomly(bookings, random.Random(0))
    total = outputs.to_user()
    assert [booking.booked_count for booking in bookings] == [1] * 5
    assert (total.booked_count, total.booked_names) == (3, ["a", "b"])
    assert {name: item.sum() for name, item in total.histograms["signal"].items()} == {"a": 3, "b": 1, "c": 1}
    assert len(outputs.root.entries) == 3  # One group for each name.


class CountsInList:
    def __init__(self):
        self.start, self.items = 0, [(defaultdict(lambda: self.start),)]

    def get_counts(self):
        return self.items[0][0]

    def __iadd__(self, other):
        for key, count in other.get_counts().items():
            self.get_counts()[key] += count
        return self


class CountsWithState(CountsInList):
    def __getstate__(self):
        return self.start, self.items

    def __setstate__(self, state):
        self.start, self.items = state


class CountsSubclass(defaultdict):
    def __init__(self, uses_instance):
        self.start = 0
        super().__init__((lambda: self.start) if uses_instance else lambda: 0)

    def get_counts(self):
        return self

    __iadd__ = CountsInList.__iadd__


@pytest.mark.parametrize(
    "create_counts", [CountsInList, CountsWithState, lambda: CountsSubclass(False), lambda: CountsSubclass(True)]
)
def test_factory_is_kept_in_any_part_of_the_state(create_counts):
    instances = [create_counts() for _ in range(3)]
    for instance, key in zip(instances, "abb", strict=True):
        instance.get_counts()[key] += 1
    assert merge_randomly(instances, random.Random(0)).to_user().get_counts() == {"a": 1, "b": 2}
