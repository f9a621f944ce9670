"""Outputs of every kind whose merge depends on the order of chunks, and their bitwise comparison."""

from collections import Counter

import boost_histogram as bh
import hist
import numpy as np
from coffea.processor import list_accumulator

import livehist


class SummedHistogram:
    def __init__(self, histogram):
        self.histogram = histogram

    def __add__(self, other):
        return SummedHistogram(self.histogram + other.histogram)


class JoinedText:
    def __init__(self, text):
        self.text = text

    def __add__(self, other):
        return JoinedText(self.text + other.text)


def build_outputs(scale, events):
    x, seed, start = events.x.to_numpy(), int(events.seed[0]), events.metadata["entrystart"]
    weights = events.weight.to_numpy() * scale * events.metadata.get("factor", 1) * np.random.random(len(x))
    label = f"{events.metadata['dataset']} {seed} {start} {events.metadata.get('factor')!r}"

    def fill_histogram(**keywords):
        return hist.Hist(hist.axis.Regular(4, -2, 2), storage="weight", **keywords).fill(x, weight=weights)

    return {
        "plain": fill_histogram(label=label),
        "growing": hist.Hist.new.StrCat([], growth=True).Reg(3, -1, 1).Double().fill(label, x, weight=weights),
        "bundle": {f"{seed % 3} {index}": fill_histogram() for index in range(34)},
        "table": Counter({seed * 700 + index: 1 for index in range(1100)}),
        "sum": {events.metadata["dataset"]: weights.sum(), label: len(x)},
        "list": [label],
        "column": livehist.Column(x[:2]),
        "ties": livehist.TopK(x[:2], np.zeros(2), 3),
        "concatenated": list_accumulator([fill_histogram()]),
        "summed": SummedHistogram(fill_histogram()),
        "joined": JoinedText(label),
    }


def describe_bits(value):
    """Return plain values that are equal only for equal types, orders and bits."""
    if isinstance(value, bh.Histogram):
        return repr(value.axes), getattr(value, "label", None), np.asarray(value.view(flow=True)).tobytes()
    if isinstance(value, dict):
        return type(value), [(key, describe_bits(item)) for key, item in value.items()]
    if isinstance(value, list):
        return type(value), list(map(describe_bits, value))
    if isinstance(value, SummedHistogram | JoinedText):
        return describe_bits(vars(value))
    if isinstance(value, livehist.Column | livehist.TopK):
        return value.value.tolist()
    return repr(value)
