"""Analyses that use PyROOT. `make test-root` runs them in an environment that has it."""

import ctypes
import re
from pathlib import Path

import numpy as np
import pytest
import uproot

import livehist
from livehist.errors import OutputError
from livehist.outputs.conversion.root_histograms import unwrap_root_result
from livehist.testing.generator import write_file

ROOT = pytest.importorskip("ROOT")
ROOT.TH1.AddDirectory(False)

PAGE_PATH = Path(__file__).parents[2] / "docs" / "user" / "root.md"
EDGES = np.array([0.0, 20.0, 50.0, 100.0])


def fill_histograms(events):
    histograms = {
        "float": ROOT.TH1F("float", "", 3, EDGES),
        "char": ROOT.TH1C("char", "", 200, 0, 100),
        "map": ROOT.TH2D("map", "", 4, 10, 50, 3, -1, 1),
        "cube": ROOT.TH3I("cube", "", 4, 10, 50, 3, -1, 1, 2, 0, 2),
        "profile": ROOT.TProfile("profile", "", 4, 10, 50),
        "labels": ROOT.TH1D("labels", "", 1, 0, 1),
    }
    for pt, phi, count in zip(*(events[name].tolist() for name in ("MET_pt", "MET_phi", "nMuon")), strict=True):
        histograms["float"].Fill(pt)
        histograms["char"].Fill(pt)
        histograms["map"].Fill(pt, phi, count - 0.5)
        histograms["cube"].Fill(pt, phi, float(count))
        histograms["profile"].Fill(pt, phi, count + 0.5)
        histograms["labels"].Fill(f"{count} muons", 2.0)
    return {**histograms, "list": [histograms["map"]]}


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    write_file(path := tmp_path_factory.mktemp("root") / "0.root", seed=1, file_index=0, event_count=2000)
    return path


@pytest.fixture(scope="module")
def client(path):
    with livehist.LocalCluster({"site": path.parent}, workers_per_site=2) as cluster:
        (client := cluster.connect()).register_dataset("dy", path.name)
        yield client


def test_exported_sums_of_chunks_equal_one_fill_by_root(client, path, tmp_path):
    view = client.submit(fill_histograms, "dy", chunk_size=300).result()
    assert view.outputs["list"] == [view.outputs["map"]]
    livehist.export_view(view, tmp_path / "result.root")
    expected = fill_histograms(uproot.open(path)["Events"].arrays(["MET_pt", "MET_phi", "nMuon"]))
    with ROOT.TFile(str(tmp_path / "result.root")) as file:
        for name in ("float", "char", "map", "cube", "profile"):
            for getter in ("GetBinContent", "GetBinError"):
                actual_bins, expected_bins = (
                    list(map(getattr(item, getter), range(item.GetNcells()))) for item in (file[name], expected[name])
                )
                assert actual_bins == pytest.approx(expected_bins, rel=1e-9)
    labels = view.outputs["labels"]
    assert labels.sum().value == 4000
    for label in labels.axes[0]:
        assert labels[label].value == expected["labels"].GetBinContent(expected["labels"].GetXaxis().FindBin(label))


def test_documented_rdataframe_analysis_equals_rdataframe_on_the_file(client, path):
    exec(re.search(r"```python\n(.*?)```", PAGE_PATH.read_text(), re.DOTALL)[1], namespace := {"__name__": "__main__"})
    outputs = client.submit(namespace["process"], "dy", chunk_size=300).result().outputs
    frame = ROOT.RDataFrame("Events", str(path)).Filter("nMuon >= 2").Define("pt", "Max(Muon_pt)")
    expected = frame.Histo1D(("pt", "", 50, 0, 200), "pt", "genWeight")
    assert outputs["selected"] == frame.Count().GetValue() > 0
    assert outputs["leading_pt"].values(flow=True) == pytest.approx([expected.GetBinContent(i) for i in range(52)])
    assert outputs["leading_pt"].axes[0].label == "p_{T} [GeV]"


def test_template_of_the_client_starts_empty_in_each_chunk(client):
    template = ROOT.TH1D("template", "", 1, 0, 1)

    def fill_template(events):
        template.Fill(0.5, len(events))
        return template

    assert client.submit(fill_template, "dy", chunk_size=300).result(60).outputs.sum().value == 2000


def test_histogram_that_only_root_keeps_between_chunks_is_refused(client):
    def fill_registered(events):
        if not ROOT.gROOT.FindObject("registered"):
            ROOT.SetOwnership(histogram := ROOT.TH1D("registered", "", 1, 0, 1), False)
            histogram.SetDirectory(ROOT.gROOT)
        (histogram := ROOT.gROOT.FindObject("registered")).Fill(0.5, len(events))
        return histogram

    with pytest.raises(livehist.QueryFailedError, match="already returned for another chunk"):
        client.submit(fill_registered, "dy", chunk_size=300).result(60)


def test_results_that_cannot_be_summed_are_refused():
    frame = ROOT.RDataFrame(3).Define("x", "double(rdfentry_)")
    profile, labels = ROOT.TProfile("profile", "", 1, 0, 1), ROOT.TH1D("labels", "", 1, 0, 1)
    profile.Fill(0.5, 1.0, 1.0), profile.Fill(0.5, 2.0, -1.0)
    labels.Fill("all", 1.0), labels.SetBinContent(0, 1.0)
    value_by_message = {
        "GetValue": frame.Mean("x"),
        "automatic range": frame.Histo1D("x"),
        "cancel": profile,
        "distinct label": labels,
        "TH2Poly": ROOT.TH2Poly(),
    }
    for message, value in value_by_message.items():
        with pytest.raises(OutputError, match=message):
            unwrap_root_result(value, rank=0)


def test_crash_attaches_no_debugger(client):
    def crash(events):
        ROOT.TH1D("crash", "", 1, 0, 1)
        ctypes.string_at(8)

    with pytest.raises(livehist.IncompleteResultError):
        (query := client.submit(crash, "dy")).result()
    logs = "".join(record.text for record in query.get_logs())
    assert "segmentation violation" in logs and "stack trace" not in logs
