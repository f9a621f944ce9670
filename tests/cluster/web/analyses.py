"""Analyses for the tests of the live pages, in a module of their own so that executors import no browser library."""

import time

import awkward as ak
import hist
import numpy as np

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
