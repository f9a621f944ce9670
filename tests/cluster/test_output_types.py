"""Output types other than sums, through a cluster, the CLI, the dashboard's slices and the coffea Runner."""

import math
from collections import Counter

import awkward as ak
import hist
import numpy as np
import pytest
import uproot
from coffea.nanoevents import BaseSchema

import livehist
from livehist.cli.watch import print_summary
from livehist.web.slices import flatten_outputs


class CountingHist(hist.Hist, family=hist):
    def __iadd__(self, other):
        self.raw_count += other.raw_count
        return super().__iadd__(other)


def fill_histogram(values):
    return hist.Hist.new.Reg(4, 0, 40).Weight().fill(values)


def process_events(events):
    counting = CountingHist(fill_histogram(events.x))
    counting.raw_count = len(events)
    return {
        "low": livehist.Min(events.x),
        "high": livehist.Max(events.x),
        "top": livehist.TopK({"x": events.x}, key=events.x % 10, count=5),
        "yield": fill_histogram(events.x).sum(),
        "array": ak.Array([len(events), ak.sum(events.x)]),
        "list": [fill_histogram(events.x), fill_histogram(events.x / 2)],
        "counting": counting,
    }


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    with uproot.recreate(directory / "events.root") as file:
        file.mktree("Events", {"x": np.float64}).extend({"x": np.arange(40.0)})
    with livehist.LocalCluster(sites={"cern": directory}, workers_per_site=2, slots_per_worker=1) as cluster:
        yield cluster.connect()


def test_output_types_merge_on_a_cluster(client, capsys):
    client.register_dataset("sample", ["events.root"])
    query = client.submit(process_events, "sample", chunk_size=7)
    view = query.result(timeout=120)
    outputs, histogram = view.outputs, fill_histogram(np.arange(40.0))
    assert (outputs["low"].value, outputs["high"].value, outputs["array"].tolist()) == (0, 39, [40, 780])
    assert outputs["top"].value.x.tolist() == [9, 19, 29, 39, 8]
    assert (outputs["yield"], outputs["list"][0]) == (histogram.sum(), histogram)
    assert (outputs["counting"].raw_count, outputs["counting"].values().tolist()) == (40, [10] * 4)
    assert flatten_outputs(query.get_view(outputs=[("list", 1)]).outputs)["list", 1] == outputs["list"][1]
    print_summary(view)
    summary = capsys.readouterr().out
    assert all(text in summary for text in ("Max(39.0)", "TopK(5 records", "WeightedSum(value=40"))
    assert summary.count("histogram of 4 bins") == 3


class Yields:
    def __init__(self, histogram, event_count):
        self.histogram, self.event_count = histogram, event_count

    def __add__(self, other):
        return Yields(self.histogram + other.histogram, self.event_count + other.event_count)


def create_yields(events):
    histogram = hist.Hist.new.Reg(8_000_000, 0, 1).Weight().fill(events.x * 0, weight=1 / (events.x + 3))
    return Yields(histogram, len(events))


def test_instances_that_total_more_than_the_output_limit_merge_on_the_cluster(client):
    total = client.submit(create_yields, "events.root", chunk_size=1).result(timeout=120).outputs
    assert (type(total), total.event_count) == (Yields, 40)
    assert total.histogram[0].value == math.fsum(1 / (np.arange(40.0) + 3))


def test_runner_concatenates_lists_of_histograms_as_coffea_does(client):
    outputs = livehist.coffea.Runner(client, chunksize=20, schema=BaseSchema)(
        {"sample": {"files": {"events.root": "Events"}}}, process_events
    )
    assert [item.sum().value for item in outputs["list"]] == [20] * 4
    assert outputs["counting"].raw_count == 40


def create_large_outputs(events):
    x = np.asarray(events["x"])
    keys = (100 * x[:, None] + np.arange(300)).astype(int).ravel().tolist()
    variations = hist.Hist.new.StrCat([], growth=True, name="variation").Reg(50_000, 0, 40, name="x").Weight()
    variations.fill(variation="nominal", x=x)
    return {
        "variations": livehist.fill_variations(variations, {"up": 2 * x, "down": x / 2}, x=x),
        "counter": Counter(keys),
        "events": {(1, key % 7, key) for key in keys},
        "histograms": {f"h{index}": fill_histogram(x + index) for index in range(40)},
    }


def test_sparse_fills_and_many_keys_merge_on_a_cluster(client):
    client.register_dataset("large_outputs", ["events.root"])
    outputs = client.submit(create_large_outputs, "large_outputs", chunk_size=12).result(timeout=60).outputs
    assert outputs == create_large_outputs({"x": np.arange(40.0)})
