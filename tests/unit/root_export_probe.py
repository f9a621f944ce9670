"""Runs under ROOT's own Python. Prints what ROOT reports for exported histograms, and for its own fills of them."""

import json
import sys
from array import array

import ROOT


def describe_histogram(histogram):
    sums = array("d", [0] * 13)
    histogram.GetStats(sums)
    cells = range(histogram.GetNcells())
    return [
        *(histogram.GetEntries(), histogram.GetEffectiveEntries(), histogram.GetMean(), histogram.GetMeanError()),
        *sums,
        *map(histogram.GetBinContent, cells),
        *map(histogram.GetBinError, cells),
    ]


def compare_histograms(path, fills_by_name):
    file, descriptions = ROOT.TFile(path), {}
    for name, fills in fills_by_name.items():
        exported = file.Get(name)
        reference = exported.Clone("reference")
        reference.Reset()
        for arguments in fills:
            reference.Fill(*arguments)
        descriptions[name] = [describe_histogram(exported), describe_histogram(reference)]
    return descriptions


if __name__ == "__main__":
    print(json.dumps(compare_histograms(sys.argv[1], json.load(sys.stdin))))
