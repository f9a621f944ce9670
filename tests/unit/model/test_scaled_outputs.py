"""Estimates from a view that covers 20 of 30 events."""

import awkward as ak
import hist
import pytest

from livehist.model.scaling import DatasetSample, OutputScaler
from livehist.model.view import MIXED_PATHS_KEY
from livehist.outputs.mixed_outputs import iter_mixed_paths
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from tests.unit.export.test_export import create_view
from tests.unit.outputs.test_encoding import build_message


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


@pytest.mark.parametrize(("data_factor", "expected", "unscaled_paths"), [(10, 1, [("fakes",)]), (2, 2, [])])
def test_output_of_an_earlier_format_is_scaled_only_at_equal_coverage(data_factor, expected, unscaled_paths):
    resumed = Partial(moments=Outputs.from_user({MIXED_PATHS_KEY: {("other",)}}, 1))
    resumed.merge(Partial.decode(build_message(None, version=1)))
    samples = {"data": DatasetSample(factor=data_factor), "fakes": DatasetSample(factor=2)}
    scaler = OutputScaler(samples, resumed.moments.to_user()[MIXED_PATHS_KEY])
    assert (scaler.scale_output({"fakes": 1.0}, None), scaler.unscaled_paths) == ({"fakes": expected}, unscaled_paths)


def test_key_of_another_dataset_is_found_in_a_large_dict():
    counts = dict.fromkeys(range(20_000), 1) | {"fakes": 1}
    assert list(iter_mixed_paths(counts, "data", {"fakes"})) == [("fakes",)]
