"""The analysis of the stored queries. It is shipped as source, so the archive holds no bytecode."""

import os
import time
from collections import Counter, OrderedDict, defaultdict

import awkward as ak
import boost_histogram as bh
import hist
import numpy as np
from coffea import processor

import livehist

DELAY_VARIABLE = "STORED_STATE_CHUNK_SECONDS"


def fill_histograms(x, weight, label):
    storages = ("Double", "Int64", "AtomicInt64", "Unlimited")
    chunked = hist.chunked.ChunkedHist(
        hist.axis.StrCategory([], growth=True, name="label"), hist.axis.Regular(4, 0, 1, name="x")
    )
    chunked.fill(label=label, x=x)
    return {name: getattr(hist.Hist.new.Reg(4, 0, 1), name)().fill(x) for name in storages} | {
        "packed": hist.Hist.new.Reg(2100, 0, 1, name="x", label="X").Weight().fill(x, weight=weight),
        "Mean": hist.Hist.new.Var([0, 0.3, 1]).Mean().fill(x, sample=weight),
        "WeightedMean": hist.Hist.new.Sqrt(2, 0, 1).WeightedMean().fill(x, sample=x, weight=weight),
        "growing": hist.Hist.new.StrCat([], growth=True).IntCat([], growth=True).Double().fill(label, x > 0.5),
        "integer": hist.Hist.new.Int(0, 1, growth=True).Bool().Double().fill((x * 6).astype(int), x > 0.2),
        "named": hist.NamedHist.new.Reg(4, 0, 1, name="x").Double().fill(x=x),
        "boost": bh.Histogram(bh.axis.Regular(4, 0, 1, circular=True, metadata={"unit": "rad"})).fill(x),
        "chunked": chunked,
    }


def fill_every_output_kind(events):
    """`stored_event_count` counts only the events that were processed while the archive was created."""
    delay_seconds = float(os.environ.get(DELAY_VARIABLE, 0))
    time.sleep(delay_seconds)
    x, weight, start = events.x.to_numpy(), events.weight.to_numpy(), events.metadata["entrystart"]
    label = events.metadata["filename"]
    return {
        "stored_event_count": len(events) if delay_seconds else 0,
        "histograms": fill_histograms(x, weight, label),
        "numbers": {"int": 10**30, "float": float(weight[0]) * events.metadata["scale"], "inf": np.inf, "none": None},
        "arrays": {"float": weight[:4].reshape(2, 2), "int": np.arange(3), "packed": np.resize(weight, 2100)},
        "mappings": {
            "Counter": Counter(all=len(events)),
            "defaultdict": defaultdict(int, {(label, 1): 1}),
            "OrderedDict": OrderedDict({label: 0.1}),
        },
        "collections": {"set": {start}, "frozenset": frozenset([label]), "list": [label], "tuple": (start,)},
        "columns": {"numpy": livehist.Column(x[:2]), "awkward": livehist.Column(ak.unflatten(x[:3], [1, 0, 2]))},
        "coffea": processor.dict_accumulator(
            value=processor.value_accumulator(float, float(weight[1])),
            list=processor.list_accumulator([start]),
            set=processor.set_accumulator({label}),
            defaultdict=processor.defaultdict_accumulator(int, {label: 1}),
            column=processor.column_accumulator(x[:1]),
        ),
    }
