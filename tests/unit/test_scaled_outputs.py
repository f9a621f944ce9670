"""Estimates from a view that covers 20 of 30 events."""

import awkward as ak
import hist
import pytest

from tests.unit.test_export import create_view


def test_accumulators_and_awkward_arrays_are_scaled():
    accumulators = hist.accumulators
    outputs = {"weighted": accumulators.WeightedSum(4, 8), "sum": accumulators.Sum(2), "array": ak.Array([2, 4])}
    view = create_view(lambda: outputs)
    assert view.scaled_outputs["weighted"] == accumulators.WeightedSum(6, 18)
    assert (view.scaled_outputs["sum"].value, view.scaled_outputs["array"].tolist()) == (3, [3, 6])
    assert not view.unscaled_paths


def test_transformation_applies_to_the_scaled_outputs():
    def add_efficiency(outputs):
        counts = outputs["output"]
        counts["efficiency"] = counts["passed"] / counts.pop("all")
        return counts

    source = create_view(lambda: {"output": {"all": 20, "passed": 4, "runs": {1}}, "columns": {"x"}})
    assert source.scaled_outputs["output"]["all"] == 30
    view = source.transform_outputs(add_efficiency, ("output",))
    assert view.scaled_outputs == {"passed": 6, "efficiency": pytest.approx(0.2), "runs": {1}}
    assert (view.outputs["passed"], view.unscaled_paths, source.outputs["output"]["all"]) == (4, [("runs",)], 20)
