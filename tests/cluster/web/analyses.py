"""Analyses for the tests of the live pages, in a module of their own so that executors import no browser library."""

import time
from pathlib import Path

import awkward as ak
import hist
import numpy as np

CJK_LABEL = "横運動量"
MARKUP = "<b id='markup'>p_T</b> & <i>η</i>"


def fill_histograms(events):
    time.sleep(events.metadata.get("delay_seconds", 0))
    dataset = events.metadata["dataset"]
    channel = np.where(events.nMuon.to_numpy() > 0, "muon", MARKUP)
    by_channel = hist.Hist.new.StrCat([], name="channel", growth=True).Reg(5, 0, 100, name="met", label=MARKUP)
    by_channel = by_channel.Int(0, 3, name="jets").Double().fill(channel, events.MET_pt, events.nJet)
    return {
        "met": {dataset: hist.Hist.new.Reg(5, 0, 100).Weight().fill(events.MET_pt)},
        MARKUP: by_channel,
        "cutflow": {dataset: {"all": len(events), MARKUP: int(ak.sum(events.nMuon > 0))}},
    }


def fill_many_histograms(events):
    return {f"met_{index}": hist.Hist.new.Reg(5, 0, 100).Double().fill(events.MET_pt) for index in range(40)}


def raise_markup_error(events):
    raise ValueError(MARKUP)


def fill_unusual_histograms(events):
    met, phi = events.MET_pt.to_numpy(), events.MET_phi.to_numpy()
    names = np.array([f"signal_region_with_two_leptons_and_{count}_jets_tight" for count in range(4)])
    xs = np.arange(4) + 0.5
    regions = hist.Hist.new.Reg(20, 0, 100, name="met").StrCat(["all", "high"], name="region").Weight()
    return {
        events.metadata["dataset"]: {
            "regions": regions.fill(met, "all").fill(met[met > 30], "high"),
            "log axis": hist.Hist.new.Log(60, 0.1, 1000).Weight().fill(met),
            "map": hist.Hist.new.Reg(5, 0, 100, label="met").Reg(5, -3, 3, label="φ").Double().fill(met, phi),
        },
        "mean": hist.Hist.new.Reg(10, -5, 5).Mean().fill(phi, sample=met + 1000),
        "tiny": hist.Hist.new.Reg(10, -3, 3).Weight().fill(phi, weight=3e-7),
        "negative": hist.Hist.new.Reg(10, 0, 100).Weight().fill(met, weight=-1),
        "names": hist.Hist.new.StrCat(names).Double().fill(names[np.minimum(events.nJet.to_numpy(), 3)]),
        "near one": hist.Hist.new.Reg(4, 0, 4).Reg(4, 0, 4).Double().fill(xs, xs, weight=0.25 + xs / 1e5),
    }


def fill_disagreeing_histograms(events):
    dataset = events.metadata["dataset"]
    is_data, centers = dataset == "data", np.arange(40) + 0.5
    weights = np.full(40, 100.0)
    weights[[10, 30]] = (300, 100) if is_data else (100, 0)
    by_process = hist.Hist.new.StrCat([], name="process", growth=True).Reg(40, 0, 40).Weight()
    for process, weight in ({"data": 4} if is_data else {"background": 10, "interference": -6}).items():
        by_process.fill(process, centers, weight=weight)
    return {
        dataset: {"excess": hist.Hist.new.Reg(40, 0, 40).Double().fill(centers, weight=weights)},
        "by process": by_process,
    }


def fill_regions(events):
    histogram = hist.Hist.new.StrCat([], growth=True).Double()
    for region, weight in events.metadata["weights"].items():
        histogram.fill(region, weight=weight)
    return {"regions": histogram}


def fill_chunk_dependent_weights(events):
    met, jet_counts, weight = np.full(len(events), 50), events.nJet.to_numpy(), float(events.MET_phi[0])
    channels = hist.Hist.new.Reg(5, 0, 100, name="met").StrCat(["jets", "none"], name="channel").Weight()
    jets = hist.Hist.new.Reg(5, 0, 100, name="met").Int(0, 1, growth=True, name="jets").Weight()
    return {
        "channels": channels.fill(met, np.where(jet_counts, "jets", "none"), weight=weight),
        "jets": jets.fill(met, 2, weight=weight).fill(0, -int(events.MET_pt[0])),  # Its range varies.
    }


def fill_variations(events):
    """The bin of each variation has its weight from the metadata, once for each chunk."""
    histogram = hist.Hist.new.StrCat([], name="dataset", growth=True).StrCat([], name="variation", growth=True)
    histogram = histogram.Reg(1, 0, 1).Weight()
    for variation, weight in events.metadata["weights"].items():
        histogram.fill(events.metadata["dataset"], variation, 0.5, weight=weight)
    return {"variations": histogram}


def fill_processes(weight_by_process, bin_count=1):
    """Fill the central bin. Every other bin has the weight 1."""
    histogram = hist.Hist.new.StrCat([], name="process", growth=True).Reg(bin_count, 0, bin_count).Weight()
    for process, weight in weight_by_process.items():
        weights = np.where(np.arange(bin_count) == bin_count // 2, weight, 1)
        histogram.fill(process, np.arange(bin_count), weight=weights)
    return histogram


def fill_configured_processes(events):
    return {"processes": fill_processes(events.metadata["weights"])}


def fill_sample_layouts(events):
    """Data equal the sum of the backgrounds in each layout."""
    dataset = events.metadata["dataset"]
    by_process = fill_processes({"data": 13, "data_driven_qcd": 6} if dataset == "data" else {"ttbar": 7})
    part = hist.Hist.new.Reg(1, 0, 1).Weight().fill(0.5, weight=5)
    by_dataset = hist.Hist.new.StrCat([], name="dataset", growth=True).Reg(1, 0, 1).Weight().fill(dataset, 0.5)
    return {
        "processes": by_process,
        "met": part,
        dataset: {"met": part, "data set axis": by_dataset, "process axis": by_process},
    }


def fill_extreme_values(events):
    diagonal = 100 * np.arange(10) + 3 * np.arange(10) + 20
    overflow = hist.Hist.new.Reg(1, 0, 1).Weight().fill([0.5, 2], weight=[1, np.nan])
    return {
        "nan": fill_processes({"broken": np.nan, "healthy": 5, "data": 5}, 3),
        "infinity": fill_processes({"broken": np.inf, "healthy": 5}),
        "overflow": overflow,
        "infinite map": hist.Hist.new.Reg(1, 0, 1).Reg(1, 0, 1).Double().fill(0.5, 0.5, weight=-np.inf),
        "weighted cuts": {"all": 10.05, "same": 10.05, "half": 10.05 / 2},
        "nan cuts": {"all": 10.0, "broken": np.nan},
        "unbounded": hist.Hist.new.Var([0, 100, np.inf]).Weight().fill([50, 200]),
        "from zero": hist.Hist.new.Reg(10, 0, 100, label=CJK_LABEL).Weight().fill([5, 50]),
        "sparse map": hist.Hist.new.Reg(1000, 0, 1000).Reg(1000, 0, 1000).Double().fill(diagonal, diagonal),
        "zero means": hist.Hist.new.StrCat(["a", "b"]).Reg(1, 0, 1).Mean().fill(["a"] * 2, [0.5] * 2, sample=[0, 0]),
        "weighted means": hist.Hist.new.Reg(1, 0, 1).Mean().fill([0.5] * 2, sample=[1, 3], weight=[9, 9]),
    }


def fill_huge_integers(events):
    return {"met": hist.Hist.new.Reg(1, 0, 1).Weight().fill(0.5), "huge": {"large": 10**400, "larger": 10**5000}}


def fail_until_file_exists(events):
    if not Path(events.metadata["path"]).exists():
        raise ValueError("the file does not exist yet")
    return {"met": hist.Hist.new.Reg(1, 0, 1).Double().fill(np.zeros(len(events)))}


def raise_then_pause(events):
    if events.metadata["filename"] == "dy/0.root":
        time.sleep(0.3)
        raise ValueError(MARKUP)
    if events.metadata["filename"] == "dy/1.root":
        time.sleep(600)
    return len(events)


def fill_large_map(events):
    met, phi = events.MET_pt.to_numpy(), events.MET_phi.to_numpy()
    histogram = hist.Hist.new.Reg(1120, 0, 112, label="met").Reg(1120, -3.5, 3.5, label="φ").Weight()
    return {"map": histogram.fill(np.repeat(met, 50) + np.tile(np.arange(50) / 10, len(met)), np.repeat(phi, 50))}


def fill_plots(plot_count, events):
    histogram = hist.Hist.new.Reg(5, 0, 100, label="met").Double().fill(events.MET_pt)
    return {f"region_{index}": {f"cut_{cut}": histogram for cut in range(100)} for index in range(plot_count // 100)}


# The process and weight of each data set. The weighted events of the simulated ones add up to those of "muons".
SAMPLES = {"muons": ("observed", 1), "qcd_low": ("qcd", 0.25), "qcd_high": ("qcd", 0.5), "top": ("top", 0.75)}
SAMPLE_SIZES = {"muons": 8000, "qcd_low": 16_000, "qcd_high": 2000, "top": 4000}


def fill_grouped_samples(events):
    """Each chunk fills all bins equally."""
    process, weight = SAMPLES[dataset := events.metadata["dataset"]]
    values = np.arange(len(events)) % 5
    histogram = hist.Hist.new.Reg(5, 0, 5).Weight().fill(values, weight=weight)
    by_axis = hist.Hist.new.StrCat([], name="group", growth=True).Reg(5, 0, 5).Weight()
    return {
        "key": {process: histogram},
        "axis": by_axis.fill(process, values, weight=weight),
        "nested": {process: {dataset: histogram}},
        "unweighted": {dataset: hist.Hist.new.Reg(5, 0, 5).Weight().fill(values)},
        "sumw": {dataset: float(len(events))},
    }
