import importlib
from pathlib import Path

import numpy as np
import pytest

import livehist

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples" / "ttbar"


def test_ttbar_example_equals_a_local_run_and_describes_its_pseudo_data(tmp_path, monkeypatch, capsys):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    script, analysis = map(importlib.import_module, ["run_ttbar", "ttbar_analysis"])
    roots = script.generate_samples(tmp_path, file_count=2, event_count=30_000)
    with livehist.LocalCluster(roots, workers_per_site=1) as cluster:
        client = cluster.connect()
        outputs = script.submit_analysis(client, analysis.process).result().outputs
        weight_sum = client.submit(analysis.sum_generator_weights, "ttbar").result().outputs["ttbar"]

    metadata = {"cross_section_pb": script.SAMPLES["ttbar"].cross_section_pb, "generator_weight_sum": weight_sum}
    paths = {"ttbar": sorted(tmp_path.glob("*/ttbar/*.root"))}
    local = livehist.run_local(analysis.process, paths, metadata={"ttbar": metadata}, files=[analysis.CORRECTIONS_PATH])
    assert outputs["ttbar"] == local.outputs["ttbar"]

    def compute_yield(variation):
        return sum(outputs[name]["ht"][variation, sum].value for name in script.SAMPLES)

    for source in ("jes", "lepton", "btag"):
        assert compute_yield(f"{source}_down") < compute_yield("nominal") < compute_yield(f"{source}_up")
    observed_count = outputs["data"]["cutflow"]["≥ 1 b tag"]
    assert compute_yield("nominal") == pytest.approx(observed_count, rel=0.05)
    script.print_yields(outputs)
    assert f"Observed: {observed_count}" in capsys.readouterr().out


def test_ttbar_loop_equals_the_columnar_analysis(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    script, *analyses = map(importlib.import_module, ["run_ttbar", "ttbar_loop", "ttbar_analysis"])
    roots = script.generate_samples(tmp_path, file_count=4, event_count=5_000)
    with livehist.LocalCluster(roots, workers_per_site=1, slots_per_worker=2) as cluster:
        actual, expected = (
            script.submit_analysis(cluster.connect(), item.process).result().outputs for item in analyses
        )

    assert actual.keys() == expected.keys()
    for name, histograms in expected.items():
        assert actual[name]["cutflow"] == histograms["cutflow"]
        for key in histograms.keys() - {"cutflow"}:
            assert actual[name][key].axes == histograms[key].axes
            for field in ("value", "variance"):  # The columnar weights are float32.
                np.testing.assert_allclose(actual[name][key].view(True)[field], histograms[key].view(True)[field], 1e-5)
