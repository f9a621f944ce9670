"""Runs under ROOT's Python. Prints the columns that RDataFrame reads for each (paths, names) on standard input."""

import json
import sys

import ROOT


def convert_value(value):
    if isinstance(value, str | ROOT.std.string):
        return str(value)
    return [convert_value(item) for item in value] if hasattr(value, "__len__") else float(value)


def read_columns(paths, names):
    return {name: convert_value(array) for name, array in ROOT.RDataFrame("Events", paths).AsNumpy(names).items()}


if __name__ == "__main__":
    json.dump([read_columns(*request) for request in json.load(sys.stdin)], sys.stdout)
