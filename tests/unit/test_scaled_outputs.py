"""Estimates from a view that covers 20 of 30 events."""

import awkward as ak
import hist
import pytest

from livehist.model.scaling import DatasetSample, OutputScaler
from livehist.model.view import MIXED_PATHS_KEY
from livehist.outputs.encoding.migration import migrate_version_2_moments
from livehist.outputs.nodes.base import NoneNode
from livehist.outputs.tree import Outputs
from tests.unit.test_export import create_view


def test_accumulators_and_awkward_arrays_are_scaled():
    accumulators = hist.accumulators
    outputs = {"weighted": accumulators.WeightedSum(4, 8), "sum": accumulators.Sum(2), "array": ak.Array([2, 4])}
    view = create_view(lambda: outputs)
    assert view.scaled_outputs["weighted"] == accumulators.WeightedSum(6, 18)
    assert (view.scaled_outputs["sum"].value, view.scaled_outputs["array"].tolist()) == (3, [3, 6])
    assert not view.unscaled_paths


def test_recomputed_float_is_not_scaled_even_if_it_is_equal():
    source = create_view(lambda: {"yield": float("2.5"), "sumw": float("10")})
    view = source.transform_outputs(lambda outputs: outputs | {"yield": outputs["yield"] * 10 / outputs["sumw"]})
    assert view.scaled_outputs == {"yield": 2.5, "sumw": 15}


def test_only_outputs_that_a_transformation_keeps_are_scaled():
    def add_efficiency(outputs):
        counts = outputs["output"]
        counts["efficiency"] = counts["passed"] / counts.pop("all")
        counts["shape"] /= counts["shape"].sum()
        return counts

    def create_outputs():
        histograms = {name: hist.Hist.new.Reg(1, 0, 1).Double().fill([0.5] * 4) for name in ("kept", "shape")}
        return {"output": {"all": 20, "passed": 4, "runs": {1}, **histograms}, "columns": {"x"}}

    source = create_view(create_outputs)
    assert source.scaled_outputs["output"]["all"] == 30
    view = source.transform_outputs(add_efficiency, ("output",))
    estimates = view.scaled_outputs
    assert (estimates["passed"], estimates["efficiency"]) == (6, pytest.approx(0.2))
    assert [estimates[name].values().item() for name in ("kept", "shape")] == [6, 1]
    assert view.unscaled_paths == [("runs",), ("shape",), ("efficiency",)]
    assert (view.outputs["passed"], source.outputs["output"]["all"]) == (4, 20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 2 did not record which data set filled a key")
def test_stored_output_of_version_2_is_not_scaled_by_another_datasets_factor():
    moments = Outputs(migrate_version_2_moments(NoneNode())).to_user()
    samples = {"data": DatasetSample(factor=10), "fakes": DatasetSample(factor=2)}
    filled_by_data = {"fakes": 1.0}
    scaled = OutputScaler(samples, moments.get(MIXED_PATHS_KEY, ())).scale_output(filled_by_data, None)
    assert scaled["fakes"] in (1, 10)
