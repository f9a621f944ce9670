"""Analyses for test_web.py, in a module of their own so that executors import no browser library."""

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
