import json
import zipfile

import awkward as ak
import boost_histogram as bh
import hist
import numpy as np
import pytest
import uhi.io.json
import uhi.io.zip
import uproot
from coffea.processor import value_accumulator
from msgspec.structs import replace
from PIL import Image
from pyroaring import BitMap

from livehist import Column, Max, Min, TopK, export_view
from livehist.errors import InvalidRequestError
from livehist.export.contents import lacks_variances
from livehist.model.chunks import ChunkPlan
from livehist.model.files import FileRecord
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.model.view import View
from livehist.outputs.fills.patches import install_fast_fills
from tests.unit.output_samples import create_mixed_output, create_partial


def create_view(build_outputs, status=Status.INCOMPLETE, **limits):
    file = FileRecord("dy/µ.root", "Events", 1, 30, b"", (0, 30))
    plan = ChunkPlan({"dy": [file]}, 10, **limits)
    covered = plan.all_chunks if status == Status.COMPLETE else BitMap([0, 1])
    missing = {"no replica": BitMap([2])} if status == Status.INCOMPLETE else {}
    options, event_count = QueryOptions(**limits), plan.count_events(covered)
    info = QueryInfo("q1", "user", "name", [], options, 0, 0, plan.total_event_count, status, 4, event_count)
    return View(info, plan, covered, missing, build_outputs)


def create_outputs():
    coordinates = np.random.default_rng(0).integers(-1, 4, (4, 500))
    return create_mixed_output(1) | {
        "4d": hist.Hist.new.Reg(3, 0, 3).IntCat([2, 1]).Int(0, 2).Var([0, 1, np.inf]).Int64().fill(*coordinates),
        "flow": hist.Hist.new.IntCat([2, 1]).Reg(2, 0, 2, label=r"$\bad{$").Weight().fill(*coordinates[:2], weight=2),
        "profile_2d": hist.Hist.new.Bool().Int(0, 3).Mean().fill(*coordinates[:2], sample=coordinates[2]),
        "boost": bh.Histogram(bh.axis.Regular(3, 1, 8, transform=bh.axis.transform.log, metadata={"a": 1})),
        "unfilled": hist.Hist.new.StrCat([], growth=True).Double(),
        "muons": Column(ak.Array([[{"pt": 1.5}], []])),
        "no_events": Column(np.zeros(0)),
        "types": {"unknown": Column(ak.Array([[], []])), "half": Column(np.float16([1.5]))},
        "livehist": 2**70 + 1,
        "../a;1": [{(1, 2): b"x"}],
        1: 1,
        "1": 2,
    }


def test_root_file_holds_every_output(tmp_path):
    view = create_view(create_outputs)
    export_view(view, tmp_path / "result.root")
    outputs = view.outputs
    with uproot.open(tmp_path / "result.root") as file:
        assert np.array_equal(file["growing"].variances(), outputs["growing"].variances())
        assert file["growing"].axis(0).labels() == list(outputs["growing"].axes[0])
        assert file["flow"].axis(0).labels() == ["2", "1", "(other)"]
        assert np.array_equal(file["flow"].values(flow=True)[1:-1], outputs["flow"].values(flow=True))
        assert np.array_equal(file["4d/1"].values(flow=True), outputs["4d"][:, 1, :, :].values(flow=True))
        assert sum(part.values(flow=True).sum() for part in file["4d"].values()) == 500
        np.testing.assert_allclose(file["profile"].values(), outputs["profile"].values())
        np.testing.assert_allclose(file["profile_2d/True"].values(), outputs["profile_2d"].values()[1])
        np.testing.assert_allclose(file["boost"].axis().edges(), [1, 2, 4, 8])
        assert file["nested/cutflow"].values().tolist() == [40, 1]
        assert file["muons"].arrays()["values"].tolist() == [[{"pt": 1.5}], []]
        assert file["array"].arrays()["values"].tolist() == outputs["array"].tolist()
        assert [json.loads(file[name]) for name in ("livehist_", "seeds")] == [2**70 + 1, [1]]
        assert [file[name].values().item() for name in ("1", "1_")] == [1, 2]
        assert [table.arrays()["values"].tolist() for table in file["types"].values()] == [[[], []], [1.5]]
        assert "%2E.%2Fa%3B1" in file


@pytest.mark.parametrize(
    ("status", "expected_title"),
    [
        (Status.COMPLETE, "output"),
        (Status.INCOMPLETE, "output [incomplete: 20 of 30 events]"),
        (Status.STOPPED, "output [partial (stopped): 20 of 30 events]"),
    ],
)
def test_root_file_states_status_and_coverage(tmp_path, status, expected_title):
    view = create_view(hist.Hist.new.Reg(2, 0, 1).Double, status)
    export_view(view, tmp_path / "result.root")
    with uproot.open(tmp_path / "result.root") as file:
        assert file["output"].title == expected_title
        assert json.loads(file["livehist/summary"])["status"] == status
        assert file["livehist/coverage"].arrays().tolist() == [item._asdict() for item in view.coverage]
        assert file["livehist/missing"].arrays().tolist() == [item._asdict() for item in view.missing]


def read_uhi_histogram(path, name):
    if path.suffix == ".json":
        return hist.Hist(json.loads(path.read_text(), object_hook=uhi.io.json.object_hook)[name])
    with zipfile.ZipFile(path) as archive:
        return hist.Hist(uhi.io.zip.read(archive, name))


@pytest.mark.parametrize("file_name", ["result.json", "result.zip"])
def test_uhi_file_holds_histograms_and_coverage(tmp_path, file_name):
    view = create_view(create_outputs)
    export_view(view, tmp_path / file_name)
    for name in ("growing", "4d", "flow"):
        histogram = read_uhi_histogram(tmp_path / file_name, name)
        assert np.array_equal(histogram.view(flow=True), view.outputs[name].view(flow=True))
        assert (histogram.livehist_status, histogram.livehist_is_complete) == ("incomplete", False)
    coverage = read_uhi_histogram(tmp_path / file_name, "livehist/coverage")
    assert coverage["dy"] == 20
    assert json.loads(coverage.missing) == [item._asdict() for item in view.missing]
    assert json.loads(coverage.other_outputs)["muons"] == [[{"pt": 1.5}], []]


@pytest.mark.parametrize("build_outputs", [create_outputs, dict])
def test_png_file_states_that_the_result_is_partial(tmp_path, build_outputs):
    export_view(create_view(build_outputs, Status.RUNNING), tmp_path / "result.png")
    with Image.open(tmp_path / "result.png") as image:
        assert image.text["Description"].startswith("partial (running): 20 of 30 events")


def test_failed_export_keeps_the_existing_file(tmp_path):
    path = tmp_path / "result.root"
    path.write_text("previous")
    with pytest.raises(ZeroDivisionError):
        export_view(create_view(lambda: 1 / 0), path)
    with pytest.raises(InvalidRequestError, match=r"\.root, \.json"):
        export_view(create_view(dict), tmp_path / "result.txt")
    assert (list(tmp_path.iterdir()), path.read_text()) == ([path], "previous")


@pytest.mark.parametrize(
    ("limits", "expected_description"),
    [
        ({"fraction": 0.5}, "partial (fraction=0.5): 15 of 30 events"),
        ({"max_events": 10}, "partial (max_events=10): 10 of 30 events"),
        ({"max_events": 99}, "complete: 30 of 30 events"),
    ],
)
def test_limited_query_is_not_exported_as_the_whole_dataset(tmp_path, limits, expected_description):
    view = create_view(hist.Hist.new.Reg(2, 0, 1).Double, Status.COMPLETE, **limits)
    is_complete = view.event_count == 30
    export_view(view, tmp_path / "result.root")
    with uproot.open(tmp_path / "result.root") as file:
        assert file["output"].title == ("output" if is_complete else f"output [{expected_description}]")
        summary = json.loads(file["livehist/summary"])
    assert (summary["is_complete"], summary["dataset_sizes"]) == (is_complete, {"dy": 30})
    export_view(view, tmp_path / "result.json")
    histogram = read_uhi_histogram(tmp_path / "result.json", "output")
    assert (histogram.livehist_is_complete, histogram.livehist_description) == (is_complete, expected_description)


def test_root_statistics_exclude_flow_bins_except_for_entries(tmp_path):
    histogram = hist.Hist.new.Var([0, 1, 2, np.inf]).Weight().fill([-1, 0.5, 1.5, 1.5], weight=-0.25)
    export_view(create_view(lambda: histogram), tmp_path / "result.root")
    with uproot.open(tmp_path / "result.root") as file:
        members = file["output"].all_members
    assert [members[name] for name in ("fEntries", "fTsumw", "fTsumw2", "fTsumwx")] == [4, -0.75, 0.1875, -0.875]


def test_unknown_variances_stay_unknown(tmp_path):
    view = create_view(lambda: hist.Hist.new.Reg(1, 0, 1).Double().fill([0.5] * 4, weight=0.25))
    with pytest.warns(UserWarning, match="variances of output are unknown"):
        export_view(view, tmp_path / "result.root")
    with uproot.open(tmp_path / "result.root") as file:
        assert file["output"].values().tolist() == [1]
        assert file["output"].member("fOption") == "HIST"
        np.testing.assert_equal(np.asarray(file["output"].member("fSumw2")), [0, np.nan, 0])
    for path in (tmp_path / "result.json", tmp_path / "result.zip"):
        export_view(view, path)
        assert read_uhi_histogram(path, "output").variances() is None


def parse_strict_json(text):
    return json.loads(text, parse_constant=pytest.fail)


def test_non_finite_numbers_give_valid_json(tmp_path):
    outputs = {
        "open": hist.Hist.new.Var([-np.inf, 0, np.inf]).Weight().fill([-1, 1], weight=[np.nan, -np.inf]),
        "double": hist.Hist.new.Reg(2, 0, 2).Double().fill([0.5], weight=np.nan),
        "profile": hist.Hist.new.Reg(3, 0, 3).Mean().fill([0, 1, 1], sample=[5, 1, 3]),
        "weighted_profile": hist.Hist.new.Reg(2, 0, 2).WeightedMean().fill([0, 1, 1], sample=[5, 1, 3], weight=2),
    }
    text = 'NaN \\" Infinity\\'
    view = create_view(lambda: outputs | {"items": [np.nan, -np.inf, text]})
    export_view(view, path := tmp_path / "result.json")
    metadata = parse_strict_json(path.read_text())["livehist/coverage"]["metadata"]
    assert parse_strict_json(metadata["other_outputs"]) == {"items": [None, -np.inf, text]}
    for name, expected in outputs.items():
        np.testing.assert_equal(read_uhi_histogram(path, name).view().tolist(), expected.view().tolist())
    assert read_uhi_histogram(path, "open").axes[0].edges.tolist() == [-np.inf, 0, np.inf]


class Summary:
    def __init__(self, histogram):
        self.histogram, self.label = histogram, "text"

    def __add__(self, other):
        return Summary(self.histogram + other.histogram)


def test_extrema_accumulators_and_containers_are_exported(tmp_path):
    histogram = hist.Hist.new.Reg(1, 0, 1).Weight().fill([0.5], weight=3)
    outputs = {
        "range": {"low": Min([1, 2]), "high": Max([])},
        "top": TopK({"pt": [1.0, 3.0, 2.0]}, key="pt", count=2),
        "yield": histogram.sum(),
        "list": [histogram, 2 * histogram],
        "summary": Summary(histogram),
    }
    export_view(create_view(lambda: outputs), tmp_path / "result.root")
    with uproot.open(tmp_path / "result.root") as file:
        assert [json.loads(file[name]) for name in ("range/low", "range/high", "summary/label")] == [1, None, "text"]
        assert (file["yield"].values().item(), file["yield"].variances().item()) == (3, 9)
        assert file["top"].arrays().pt.tolist() == [3, 2]
        assert [file[name].values().item() for name in ("list/0", "list/1", "summary/histogram")] == [3, 6, 3]
    export_view(create_view(lambda: outputs), path := tmp_path / "result.json")
    assert read_uhi_histogram(path, "list/1").values().tolist() == [6]
    assert json.loads(read_uhi_histogram(path, "livehist/coverage").other_outputs)["top"] == [{"pt": 3}, {"pt": 2}]


def test_named_histogram_is_drawn(tmp_path):
    axes = hist.axis.StrCategory(["a", "b"], name="dataset"), hist.axis.Regular(2, 0, 2, name="x")
    for histogram_class in (hist.Hist, hist.NamedHist):
        histogram = histogram_class(*axes).fill(dataset="a", x=[0.5])
        export_view(create_view({"x": histogram}.copy), tmp_path / f"{histogram_class.__name__}.png")
    assert (tmp_path / "NamedHist.png").read_bytes() == (tmp_path / "Hist.png").read_bytes()


def test_circular_variable_axis_keeps_its_edges(tmp_path):
    edges = [0, 0.3, 1.1, 6.3]
    histogram = hist.Hist(hist.axis.Variable(edges, circular=True))
    view = create_view(create_partial({"phi": histogram}).outputs.to_user)
    assert view.outputs["phi"].axes[0].index([0.2, 0.8, 1.2]).tolist() == [0, 1, 2]
    for suffix in ("root", "json"):
        export_view(view, tmp_path / f"a.{suffix}")
    assert uproot.open(tmp_path / "a.root")["phi"].axis().edges().tolist() == edges
    assert json.loads((tmp_path / "a.json").read_text())["phi"]["axes"][0]["edges"] == edges


@pytest.mark.parametrize("weight", [None, 1, 2])
def test_sum_of_profiles_lacks_variances_only_if_one_has_weights(weight):
    with install_fast_fills():
        first, second = (hist.Hist.new.Reg(1, 0, 1).Mean().fill(0.5, sample=1, weight=item) for item in (None, weight))
        total = create_partial(first + second).outputs.to_user()
    assert lacks_variances(total) == (weight == 2)


def test_result_with_skipped_files_is_not_exported_as_complete(tmp_path):
    view = create_view(lambda: {"count": 1}, Status.COMPLETE)
    view.info = replace(view.info, skipped_files=["b.root is truncated"])
    for name in ("a.root", "a.json"):
        export_view(view, tmp_path / name)
    with uproot.open(tmp_path / "a.root") as file:
        summary = json.loads(file["livehist/summary"])
        assert file["count"].title.endswith("[partial (files were skipped): 30 of 30 events]")
    assert (summary["is_complete"], summary["skipped_files"]) == (False, ["b.root is truncated"])
    metadata = json.loads((tmp_path / "a.json").read_text())["livehist/coverage"]["metadata"]
    assert (metadata["livehist_is_complete"], metadata["skipped_files"]) == (False, '["b.root is truncated"]')


@pytest.mark.filterwarnings("ignore:hadd cannot merge")
@pytest.mark.parametrize("field", ["pos[1]", "pos[3]", "pt/mass", "pt:mass"])
def test_nested_table_is_readable_with_any_field_name(tmp_path, field):
    rows = Column(ak.Array({field: [1.5, 2.5]}))
    export_view(create_view(lambda: {"signal": {"rows": rows}}), tmp_path / "a.root")
    with uproot.open(tmp_path / "a.root") as file:
        assert [column.tolist() for column in ak.unzip(file["signal/rows"].arrays())] == [[1.5, 2.5]]


def test_array_in_an_accumulator_has_a_mergeable_copy(tmp_path):
    export_view(create_view(lambda: {"sums": value_accumulator(int, np.array([1.5, 2.5]))}), tmp_path / "a.root")
    with uproot.open(tmp_path / "a.root") as file:
        assert file["livehist/mergeable/sums"].values().tolist() == [1.5, 2.5]
