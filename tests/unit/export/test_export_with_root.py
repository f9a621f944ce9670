"""Exported files against ROOT itself. These tests need its `hadd` on PATH, and its `python` in the same directory."""

import json
import random
import re
import subprocess
from collections import Counter
from pathlib import Path

import awkward as ak
import hist
import numpy as np
import pytest
import uproot

from livehist import Column, Max, Min, export_view
from livehist.errors import OutputError
from livehist.outputs.fills.patches import install_fast_fills
from tests.unit.export.test_export import create_view


def test_statistics_equal_those_of_root_fills(tmp_path, hadd_path):
    x, y, z, sample = np.random.default_rng(0).integers(-1, 5, (4, 300)) + 0.5
    weight, new = x - 2, hist.Hist.new
    cases = {
        "counts": (new.Reg(4, 0, 4).Int64().fill(x), [x]),
        "integers": (new.Int(0, 4).Double().fill(np.floor(x).astype(int)), [np.floor(x)]),
        "negative": (new.Reg(4, 0, 4).Weight().fill(x, weight=-0.25), [x, np.full(300, -0.25)]),
        "variable": (new.Var([0, 1, 2, 3, 4]).Weight().fill(x, weight=weight), [x, weight]),
        "2d": (new.Reg(4, 0, 4).Reg(3, 0, 3).Weight().fill(x, y, weight=weight), [x, y, weight]),
        "3d": (new.Reg(4, 0, 4).Reg(3, 0, 3).Reg(2, 1, 3).Weight().fill(x, y, z, weight=weight), [x, y, z, weight]),
        "profile": (new.Reg(4, 0, 4).Mean().fill(x, sample=sample), [x, sample]),
        "weighted_profile": (new.Reg(4, 0, 4).WeightedMean().fill(x, sample=sample, weight=x + 1), [x, sample, x + 1]),
    }
    export_view(create_view(lambda: {name: histogram for name, (histogram, _) in cases.items()}), tmp_path / "a.root")
    fills = json.dumps({name: np.transpose(columns).tolist() for name, (_, columns) in cases.items()})
    command = [hadd_path.with_name("python"), Path(__file__).parents[1] / "root_export_probe.py", "a.root"]
    descriptions = json.loads(subprocess.check_output(command, input=fills, text=True, cwd=tmp_path, timeout=100))
    for name in cases:
        actual, expected = descriptions[name]
        np.testing.assert_allclose(actual, expected, rtol=1e-12, atol=1e-12, err_msg=name)


def test_hadd_merges_histograms_and_columns(tmp_path, hadd_path):
    columns = {
        "flat, pt > 2.5": np.arange(100_000.0),
        "flags": np.array([True, False]),
        "empty": np.zeros(0),
        "jagged": ak.Array([[{"pt": 1.5, "name": "a"}], []]),
        "optional": ak.Array([{"pt": 1.5}, None]),
    }
    outputs = {name: Column(values) for name, values in columns.items()}
    outputs["cancelling"] = hist.Hist.new.Reg(1, 0, 1).Weight().fill([0.5, 0.5], weight=[1, -1])
    nested_columns = {"flat": np.arange(3), "empty": np.zeros(0), "matrix": np.eye(2), "jagged": ak.Array([[1.5], []])}
    outputs["nested"] = {name: Column(values) for name, values in nested_columns.items()}
    outputs["nested"]["records"] = Column(ak.Array({"run": [1, 2]}))
    columns |= {f"nested/{name}": values for name, values in nested_columns.items()}
    outputs["nested"]["count"] = 3
    outputs |= {"sumw": -2.5, "yield": hist.accumulators.WeightedSum(2, 1)}
    export_view(view := create_view(lambda: outputs), tmp_path / "a.root")
    subprocess.run([hadd_path, "sum.root", "a.root", "a.root"], cwd=tmp_path, check=True, timeout=100)
    with uproot.open(tmp_path / "sum.root") as file:
        for name, values in columns.items():
            assert file[name].arrays()["values"].tolist() == 2 * values.tolist()
        assert file["cancelling"].variances().tolist() == [4]
        assert file["livehist/coverage"].num_entries == 2 * len(view.coverage)
        assert [file[name].values().item() for name in ("sumw", "nested/count", "yield")] == [-5, 6, 4]
        assert file["nested/records"].arrays()["run"].tolist() == [1, 2, 1, 2]


def test_hadd_merges_the_copies_of_summed_arrays_and_extrema(tmp_path, hadd_path):
    for name, numbers in {"a.root": [1, 5], "b.root": [2.5, 3], "c.root": []}.items():
        outputs = {"sums": np.full((2, 2), sum(numbers), float), "range": {"low": Min(numbers), "high": Max(numbers)}}
        export_view(create_view(outputs.copy), tmp_path / name)
    subprocess.run([hadd_path, "sum.root", "a.root", "b.root", "c.root"], cwd=tmp_path, check=True, timeout=100)
    with uproot.open({tmp_path / "sum.root": "livehist/mergeable"}) as copies:
        assert copies["sums"].values().tolist() == [11.5] * 4
        assert [copies[f"range/{name}"].arrays()["values"].tolist() for name in ("low", "high")] == [[1, 2.5], [5, 3]]


def merge_exports(directory, hadd_path, outputs_of_files):
    names = [f"{index}.root" for index in range(len(outputs_of_files))]
    for name, outputs in zip(names, outputs_of_files, strict=True):
        export_view(create_view(outputs.copy), directory / name)
    subprocess.run([hadd_path, "sum.root", *names], cwd=directory, check=True, timeout=100)
    return uproot.open(directory / "sum.root")


def list_filled_bins(histogram):
    """Return the value of each filled bin, by its label or its index on each axis."""
    labels_by_axis = [
        {label.member("@fUniqueID"): str(label) for label in axis.member("fLabels") or ()} for axis in histogram.axes
    ]
    values = histogram.values(flow=True)
    return {
        tuple(map(dict.get, labels_by_axis, indexes, indexes)): values[indexes]
        for indexes in map(tuple, np.argwhere(values).tolist())
    }


def create_labelled_outputs(rows):
    labels, regions, numbers = (np.array([row[index] for row in rows], dtype) for index, dtype in enumerate("UUi"))
    new, x = hist.Hist.new, numbers - 1.0
    return {
        "1d": new.StrCat([], growth=True).Double().fill(labels),
        "2d": new.Reg(2, 0, 2).StrCat([], growth=True).Weight().fill(x, labels, weight=0.5),
        "3d": new.StrCat([], growth=True).IntCat([], growth=True).Reg(2, 0, 2).Double().fill(labels, numbers, x),
        "fixed": new.StrCat(["b", "a"]).Reg(2, 0, 2).Double().fill(labels, x),
        "unbounded": new.StrCat([], growth=True).Var([-np.inf, 0, 1, np.inf]).Double().fill(labels, x),
        "growing z": new.Reg(2, 0, 2).Reg(1, 0, 2).StrCat([], growth=True).Double().fill(x, x, labels),
        "fixed z": new.Reg(2, 0, 2).Reg(1, 0, 2).StrCat(["b", "a"]).Double().fill(x, x, labels),
        "growing x": new.StrCat([], growth=True).Reg(2, 0, 2).StrCat(["b", "a"]).Double().fill(regions, x, labels),
        "boolean z": new.Reg(2, 0, 2).StrCat([], growth=True).Bool().Double().fill(x, labels, x > 0),
        "profile": new.StrCat([], growth=True).Mean().fill(labels, sample=x + 2),
        "4d": new.StrCat([], growth=True)
        .StrCat([], growth=True)
        .Bool()
        .Reg(2, 0, 2)
        .Double()
        .fill(labels, regions, x > 0, x),
        "cutflow": dict(Counter(labels.tolist())),
    }


@pytest.mark.parametrize("seed", range(4))
def test_hadd_adds_categories_by_label(tmp_path, hadd_path, seed):
    generator = random.Random(seed)
    rows_of_files = [
        [
            (generator.choice(["a", "b", "c", "d", ""]), generator.choice("uvw"), generator.randrange(4))
            for _ in range(count)
        ]
        for count in generator.sample([0, 1, 3, 12], 4)
    ]
    rows = [row for rows in rows_of_files for row in rows]
    export_view(create_view(lambda: create_labelled_outputs(rows)), tmp_path / "expected.root")
    expected = uproot.open(tmp_path / "expected.root")
    merged = merge_exports(tmp_path, hadd_path, list(map(create_labelled_outputs, rows_of_files)))
    for name, histogram in expected.items(filter_classname=["TH?D", "TProfile"], cycle=False):
        assert list_filled_bins(merged[name]) == pytest.approx(list_filled_bins(histogram)), name


def test_hadd_merges_the_copies_of_nested_rntuples_and_summed_awkward_arrays(tmp_path, hadd_path):
    columns = {"leading_pt": ak.Array([1.5, None]), "muons": ak.Array([[{"pt": 1.5}], []])}
    outputs = {
        "signal region": {name: Column(values) for name, values in columns.items()},
        "sums": ak.Array([1.0, 2.0]),
    }
    with pytest.warns(UserWarning, match="after hadd, read the copies"):
        merged = merge_exports(tmp_path, hadd_path, [outputs, outputs])
    for name, values in columns.items():
        copy = merged["livehist%2Fmergeable%2Fsignal%20region%2F" + name]
        assert copy.arrays()["values"].tolist() == 2 * values.tolist()
    assert merged["livehist/mergeable/sums"].values().tolist() == [2, 4]


def test_mean_storage_with_weights_has_unknown_errors(tmp_path, hadd_path):
    with install_fast_fills():
        profile = hist.Hist.new.Reg(1, 0, 1).Mean().fill([0.5, 0.5], sample=[1, 3], weight=100)
    with pytest.warns(UserWarning, match="variances of profile are unknown"):
        export_view(create_view(lambda: {"profile": profile}), tmp_path / "a.root")
    program = "import ROOT; f = ROOT.TFile('a.root'); p = f.Get('profile'); print(p.GetBinContent(1), p.GetBinError(1))"
    output = subprocess.check_output([hadd_path.with_name("python"), "-c", program], cwd=tmp_path, timeout=100)
    np.testing.assert_equal(list(map(float, output.split())), [2, np.nan])


@pytest.mark.filterwarnings("ignore:hadd cannot merge")
@pytest.mark.parametrize(
    "paths",
    [
        [("signal", "muons")],
        [("signal", "other")],
        [("signal", "other"), ("data", "other")],
        [("signal", "data"), ("data", "other")],
    ],
)
def test_nested_rntuples_do_not_affect_other_tables_in_hadd(tmp_path, hadd_path, paths):
    outputs = {directory: {name: Column(ak.Array([[{"Muon.PT": 1.5}]]))} for directory, name in paths}
    merged = merge_exports(tmp_path, hadd_path, [outputs | {"muons": Column(ak.Array([[{"pt": 2.5}]]))}] * 2)
    assert merged["muons"].arrays()["values"].tolist() == [[{"pt": 2.5}]] * 2
    for path in paths:
        copy = merged["%2F".join(["livehist", "mergeable", *path])]
        assert copy.arrays()["values"].tolist() == [[{"Muon%2EPT": 1.5}]] * 2


@pytest.mark.filterwarnings("ignore:hadd cannot merge")
def test_tables_of_one_name_are_readable_in_each_export_and_survive_repeated_hadd(tmp_path, hadd_path):
    outputs = {dataset: {"pt": Column(ak.Array([1.5, None]))} for dataset in ("dy", "top")}
    merge_exports(tmp_path, hadd_path, [outputs, outputs])
    assert uproot.open(tmp_path / "0.root")["top/pt"].arrays()["values"].tolist() == [1.5, None]
    subprocess.run([hadd_path, "total.root", "sum.root", "0.root"], cwd=tmp_path, check=True, timeout=100)
    with uproot.open(tmp_path / "total.root") as file:
        assert file["livehist%2Fmergeable%2Ftop%2Fpt"].arrays()["values"].tolist() == [1.5, None] * 3
        assert "livehist%2Fmergeable" in file["top/pt"].arrays()["note"][0]


def test_hadd_adds_a_fixed_third_axis_by_label(tmp_path, hadd_path):
    outputs_of_files = [
        {"x": hist.Hist.new.Reg(1, 0, 1).Reg(1, 0, 1).StrCat(labels).Double().fill(0.5, 0.5, "a")}
        for labels in (["a", "b"], ["c", "a"])
    ]
    merged = merge_exports(tmp_path, hadd_path, outputs_of_files)
    assert [merged[f"x/{label}"].values().item() for label in "abc"] == [2, 0, 0]


def test_hadd_keeps_an_unbounded_bin_beside_a_growing_integer_axis(tmp_path, hadd_path):
    new = hist.Hist.new.Int(0, 0, growth=True).Var([0, 100, np.inf])
    merged = merge_exports(tmp_path, hadd_path, [{"x": new.Double().fill([count], [150])} for count in (2, 3)])
    assert merged["x"].values()[:, -1].sum() == 2


@pytest.mark.parametrize(("transform", "has_underflow"), [(None, False), (None, True), (hist.axis.transform.log, True)])
def test_descending_axis_is_exported_ascending(tmp_path, hadd_path, transform, has_underflow):
    def fill_histogram(*limits, **options):
        axis = hist.axis.Regular(3, *limits, transform=transform, **options)
        return hist.Hist(hist.axis.Regular(1, 0, 1), axis).fill(0.5, [0.5, 1.5, 1.5, 7, 9, 9, 9])

    outputs = {"actual": fill_histogram(8, 1, underflow=has_underflow)}
    outputs["expected"] = fill_histogram(1, 8, overflow=has_underflow)
    merged = merge_exports(tmp_path, hadd_path, [outputs, outputs])
    actual, expected = merged["actual"], merged["expected"]
    assert actual.values(flow=True).tolist() == expected.values(flow=True).tolist()
    assert actual.axes[1].edges() == pytest.approx(expected.axes[1].edges())
    assert actual.member("fTsumwy") == pytest.approx(expected.member("fTsumwy"))


def test_profile_whose_squares_overflow_is_refused_by_name(tmp_path):
    profile = hist.Hist.new.Reg(1, 0, 1).Mean().fill([0.5], sample=[1e200])
    with pytest.raises(OutputError, match="means of profile"):
        export_view(create_view(lambda: {"profile": profile}), tmp_path / "a.root")


@pytest.mark.filterwarnings("ignore:hadd cannot merge")
@pytest.mark.parametrize(
    ("name", "field", "encoded_name", "encoded_field"),
    [("pt > 2.5", "pt", "pt%20>%202%2E5", "pt"), ("muons", "Muon.PT\\", "muons", "Muon%2EPT%5C")],
)
def test_hadd_merges_an_rntuple_with_a_dot_or_space_in_a_name(
    tmp_path, hadd_path, name, field, encoded_name, encoded_field
):
    column = Column(ak.Array([[{field: 1.5}]]))
    outputs = {name: column, "signal region": {name: column, "loose muons": column}, "count": 1}
    merged = merge_exports(tmp_path, hadd_path, [outputs, outputs])
    assert merged["count"].values().item() == 2
    prefix = "livehist%2Fmergeable%2Fsignal%20region%2F"
    for key in (encoded_name, prefix + encoded_name, f"{prefix}loose%20muons"):
        assert merged[key].arrays()["values"].tolist() == [[{encoded_field: 1.5}]] * 2
    with uproot.open(tmp_path / "0.root") as file:
        table = file[json.loads(file["signal region/loose muons"])["table"]]
        assert table.arrays()["values"].tolist() == [[{encoded_field: 1.5}]]


@pytest.mark.filterwarnings("ignore:hadd cannot merge")
@pytest.mark.parametrize("rows", [[3, 4], [3, None]])
def test_hadd_keeps_the_rows_beside_an_empty_column_without_a_type(tmp_path, hadd_path, rows):
    columns = [Column(ak.Array(items)) for items in ([], rows, [], rows)]
    merged = merge_exports(tmp_path, hadd_path, [{"all": column, "signal": {"events": column}} for column in columns])
    nested_name = "livehist%2Fmergeable%2Fsignal%2Fevents" if None in rows else "signal/events"
    assert [merged[name].arrays()["values"].tolist() for name in ("all", nested_name)] == [2 * rows] * 2


@pytest.mark.filterwarnings("ignore:hadd cannot merge")
@pytest.mark.parametrize(
    ("key", "first", "second"),
    [
        ("signal", np.array([]), np.array([3, 4])),
        ("signal", np.array([1.5]), np.array([3, 4])),
        ("signal", ak.Array([[], []]), ak.Array([[3]])),
        ("signal", ak.Array([3]), ak.Array([3, None])),
        ("signal", ak.Array([3, None]), ak.Array([3])),
        ("signal", np.array([]), ak.Array([3, None])),
        ("signal", ak.Array({"a": [1], "b": [2]}), ak.Array({"a": [1]})),
        (None, ak.Array({"a": [1]}), ak.Array({"a": [1], "b": [2]})),
    ],
)
def test_hadd_fails_instead_of_dropping_data_of_another_type(tmp_path, hadd_path, capfd, key, first, second):
    outputs_of_files = [{"events": Column(values)} for values in (first, second)]
    with pytest.raises(subprocess.CalledProcessError):
        merge_exports(tmp_path, hadd_path, [{key: outputs} if key else outputs for outputs in outputs_of_files])
    assert re.search(r"events_(needs_in_every_input|is_empty)|Error.*events", capfd.readouterr().err)


def test_hadd_merges_columns_whose_types_are_compatible(tmp_path, hadd_path):
    columns_by_name = {
        "empty_last": [np.array([3, 4]), np.array([])],
        "empty_first": [np.array([]), np.array([3.0, 4.0])],
        "typed_empty_first": [np.array([], int), np.array([3, 4])],
        "parameters": [ak.with_parameter([3], "__doc__", "text"), np.array([4])],
        "order": [ak.Array({"values": [3], "b": [1.5]}), ak.Array({"b": [1.5], "values": [4]})],
    }
    outputs_of_files = [
        {"signal": {name: Column(columns[index]) for name, columns in columns_by_name.items()}} for index in (0, 1)
    ]
    merge_exports(tmp_path, hadd_path, outputs_of_files)
    subprocess.run([hadd_path, "total.root", "sum.root", "1.root", "0.root"], cwd=tmp_path, check=True, timeout=100)
    with uproot.open(tmp_path / "total.root") as file:
        actual = {name: sorted(file[f"signal/{name}/values"].array()) for name in columns_by_name}
    assert actual == {name: [3, 3, 4, 4] for name in columns_by_name}


def test_slices_do_not_depend_on_the_number_of_fixed_categories(tmp_path, hadd_path):
    def fill_histogram(labels):
        new = hist.Hist.new.StrCat(labels).StrCat(["signal", "control"]).Reg(1, 0, 1).Reg(1, 0, 1)
        return {"x": new.Double().fill("a", "signal", 0.5, 0.5)}

    merged = merge_exports(tmp_path, hadd_path, [fill_histogram(["a"]), fill_histogram(["a", "b", "c"])])
    assert merged["x/a"].values().sum() == 2
