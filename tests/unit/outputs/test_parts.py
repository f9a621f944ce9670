from collections import Counter

import hist
import numpy as np
import pytest
from coffea.processor import list_accumulator

from livehist import Column, TopK
from livehist.outputs.nodes.parts import assign_part_index
from livehist.outputs.partial import merge_partials
from tests.unit.output_samples import create_partial, transmit_partial


class Text:
    def __init__(self, text):
        self.text = text

    def __add__(self, other):
        return Text(self.text + other.text)


def fill_category(number):
    return hist.Hist.new.StrCat([], growth=True).Double().fill([f"a{number}", f"b{number}"])


@pytest.mark.parametrize(
    ("create_value", "list_items"),
    [
        (lambda number: [number, -number], list),
        (lambda number: Column(np.array([number, -number])), lambda column: column.value.tolist()),
        (lambda number: {f"a{number}": 1, f"b{number}": 1}, list),
        (lambda number: Counter([number, -number]), list),
        (lambda number: Counter(range(1000 * number, 1000 * number + 2000)), list),
        (lambda number: {"nested": fill_category(number)}, lambda value: list(value["nested"].axes[0])),
        (lambda number: {f"{index} {number}": hist.Hist.new.Reg(2, 0, 1).Double() for index in range(100)}, list),
        (lambda number: list_accumulator([fill_category(number)]), lambda items: [item.axes for item in items]),
        (lambda number: Text(str(number)), lambda value: value.text),
        (lambda number: TopK({"x": [number, -number]}, key=[0, 0], count=7), lambda top: top.value.tolist()),
        (lambda number: TopK({"x": [number] * 6}, key=[0] * 6, count=15), lambda top: top.value.tolist()),
    ],
)
def test_parts_are_ordered_like_consecutive_chunks(create_value, list_items):
    values = [create_value(number) for number in (3, 9, 5, 7, 1)]
    expected = merge_partials(create_partial(value, rank) for rank, value in enumerate(values))
    split_chunk = create_partial(values[1], rank=1)
    for part_index in (1, 2):
        part = create_partial(values[1 + part_index], rank=1)
        assign_part_index(part.outputs.root, part_index)
        split_chunk.outputs.merge(transmit_partial(part).outputs)
    partials = [create_partial(values[4], rank=2), split_chunk, create_partial(values[0], rank=0)]
    actual = transmit_partial(merge_partials(map(transmit_partial, partials)))
    assert list_items(actual.outputs.to_user()) == list_items(expected.outputs.to_user())
