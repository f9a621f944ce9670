"""Runs under ROOT's own Python. Prints the values that `TTree::Draw` gives for each expression on its input."""

import json
import sys

import ROOT


def draw_expression(tree, expression):
    return [tree.GetV1()[row] for row in range(tree.Draw(expression, "", "goff"))]


if __name__ == "__main__":
    with ROOT.TFile(sys.argv[1]) as file:
        print(json.dumps([draw_expression(file.Get("Events"), expression) for expression in json.load(sys.stdin)]))
