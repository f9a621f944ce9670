import json

import hist
import numpy as np
import pytest
from matplotlib.figure import Figure

from livehist.errors import InvalidRequestError
from livehist.model.files import DatasetInfo
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.outputs.sample_yields import measure_yields
from livehist.outputs.tree import Outputs
from livehist.web.plots import PlotCatalog
from livehist.web.protocol import Category, SliceRequest, decode_command, encode_message
from livehist.web.slices import Slice, flatten_outputs, index_totals
from livehist.web.static_image import _draw_series, _draw_slice
from livehist.web.summaries import RateEstimator

DATASETS = [DatasetInfo(name, "admin", "", 1, 1, 1, 0, {"is_data": name == "muons"}) for name in ("dy", "muons")]


def fetch_slice(value, roles=None, dataset=None, datasets=DATASETS, x_range=None):
    """Return the only plot of `value` and the message that a page receives for it."""
    outputs = Outputs.from_user(value, 0)
    catalog = PlotCatalog(outputs.describe(), datasets)
    (plot,) = catalog.build_message()["plots"]
    resolved = Slice(catalog, SliceRequest(plot.id, plot.default_roles if roles is None else roles, dataset, x_range))
    selected = flatten_outputs(outputs.select(resolved.selections).to_user())
    totals = index_totals(outputs.select(resolved.totals_selections).to_user(), outputs.describe())
    return plot, json.loads(encode_message(resolved.build_message(selected, {}, totals)))


@pytest.fixture
def histogram_3d():
    rng = np.random.default_rng(1)
    histogram = hist.Hist.new.Reg(3, 0, 1).Reg(4, 0, 1).Var([0, 0.2, 1]).Weight()
    return histogram.fill(*rng.normal(0.5, 0.5, (3, 500)), weight=rng.integers(1, 4, 500))


def test_1d_slice_sums_flow_bins_and_has_errors(histogram_3d):
    _, message = fetch_slice(histogram_3d, ("sum", 2, "x"))
    expected = histogram_3d[sum, 2, :]
    assert message["x"]["edges"] == [0, 0.2, 1]
    assert message["series"][0]["values"] == expected.values().tolist()
    assert message["series"][0]["errors"] == np.sqrt(expected.variances()).tolist()


def test_2d_slice_follows_the_roles_rather_than_the_axis_order(histogram_3d):
    _, message = fetch_slice(histogram_3d, ("y", "x", 0))
    assert message["series"][0]["values"] == histogram_3d[:, :, 0].values().T.ravel().tolist()


def test_numeric_axis_splits_into_series(histogram_3d):
    _, message = fetch_slice(histogram_3d, ("x", "sum", "series"))
    assert [series["label"] for series in message["series"]] == ["[0, 0.2)", "[0.2, 1)"]
    assert [series["values"] for series in message["series"]] == histogram_3d[:, sum, :].values().T.tolist()


def test_datasets_are_aligned_by_category_label():
    def fill_histogram(variations):
        return hist.Hist.new.StrCat([], growth=True).Reg(1, 0, 1).Weight().fill(variations, 0.5)

    value = {"dy": {"met": fill_histogram(["up", "nominal", "nominal"])}, "muons": {"met": fill_histogram(["nominal"])}}
    plot, nominal = fetch_slice(value)
    assert (plot.title, plot.default_roles, plot.is_stacked) == ("met", (Category("nominal"), "x"), True)
    assert [(series["is_data"], series["values"]) for series in nominal["series"]] == [(False, [2]), (True, [1])]
    varied = fetch_slice(value, (Category("up"), "x"))[1]["series"]
    assert [(series["values"], series["is_nominal"]) for series in varied] == [([1], False), ([1], True)]
    assert [series["values"] for series in fetch_slice(value, ("x", "sum"))[1]["series"]] == [[1, 2], [0, 1]]
    assert fetch_slice(value, ("x", "y"))[1]["series"][0]["values"] == [1, 3]
    assert fetch_slice(value, ("x", "y"), "muons")[1]["series"][0]["values"] == [0, 1]


def test_growing_integer_axes_are_aligned_by_value():
    value = {
        name: hist.Hist.new.Int(0, 1, growth=True).Int64().fill([number]) for name, number in [("dy", 1), ("muons", -1)]
    }
    _, message = fetch_slice(value)
    assert message["x"]["categories"] == ["-1", "0", "1"]
    assert [series["values"] for series in message["series"]] == [[0, 0, 1], [1, 0, 0]]


def test_dataset_axis_is_the_default_series():
    histogram = hist.Hist.new.StrCat(["ee", "mumu"]).StrCat(["dy", "muons"]).Reg(2, 0, 1).Double()
    assert fetch_slice(histogram)[0].default_roles == (Category("ee"), "series", "x")


def test_sample_on_an_axis_without_the_selected_variation_is_nominal():
    histogram = hist.Hist.new.Reg(1, 0, 1).StrCat(["dy", "muons"]).StrCat(["nominal", "up"]).Weight()
    histogram.fill(0.5, ["dy", "dy", "muons"], ["nominal", "up", "nominal"], weight=[2, 3, 5])
    series = fetch_slice(histogram, ("x", "series", Category("up")))[1]["series"]
    assert [(item["values"], item["is_nominal"]) for item in series] == [([3], False), ([5], True)]
    assert fetch_slice(histogram, ("x", "sum", Category("up")))[1]["series"][0]["values"] == [8]


def test_flow_is_that_of_the_shown_axes(histogram_3d):
    series = fetch_slice(histogram_3d, ("x", "sum", "series"))[1]["series"]
    assert [item["flow"] for item in series] == histogram_3d[:, sum, :].values(flow=True)[[0, -1], 1:-1].T.tolist()
    (contents,) = fetch_slice(histogram_3d, ("y", "x", "sum"))[1]["series"]
    assert sum(contents["flow"]) + sum(contents["values"]) == histogram_3d.sum(flow=True).value


def test_different_binnings_are_separate_plots():
    value = {name: {"met": hist.Hist.new.Reg(size, 0, 1).Double()} for name, size in [("dy", 2), ("muons", 3)]}
    message = PlotCatalog(Outputs.from_user(value | {"runs": {1}}, 0).describe(), DATASETS).build_message()
    assert [plot.datasets for plot in message["plots"]] == [["dy"], ["muons"]]
    assert message["note"] == "Not plotted: runs (set)."


def test_table_keeps_key_order_large_integers_and_tuple_keys():
    _, message = fetch_slice({"cutflow": {"dy": {"all": 2**60 + 1, (1, 2): 0.5}, "muons": {"all": 7}}})
    assert message["rows"] == ["all", "(1, 2)"]
    assert [column["texts"] for column in message["columns"]] == [["1,152,921,504,606,846,977", "0.5"], ["7", ""]]


def test_unknown_variances_are_null_and_non_finite_values_are_strings():
    histogram = hist.Hist.new.Var([0, 1, np.inf]).Double().fill([0.5, 2], weight=[np.inf, 2])
    _, message = fetch_slice(histogram)
    assert (message["series"][0]["values"], message["series"][0]["errors"]) == (["Infinity", 2], None)
    assert message["x"]["edges"][-1] == np.finfo(float).max


def test_means_are_not_added_between_datasets():
    profile = hist.Hist.new.Reg(1, 0, 1).Reg(1, 0, 1).Mean().fill([0, 0], [0, 0], sample=[1, 3])
    value = {"dy": profile, "muons": profile}
    plot, message = fetch_slice(value)
    assert not plot.is_stacked and "means cannot be added" in message["error"]
    series = fetch_slice(value, ("x", "sum"))[1]["series"][0]
    assert (series["values"], series["errors"]) == ([2], [1])


def test_axis_without_described_edges_is_plotted():
    histogram = hist.Hist.new.Reg(30_000, 0, 300).Weight().fill(np.arange(3000) / 10, weight=2)
    message = fetch_slice(histogram)[1]
    expected = histogram[:: hist.rebin(8)]
    assert message["x"]["edges"] == pytest.approx(expected.axes[0].edges)
    assert message["series"][0]["values"] == expected.values().tolist()
    assert message["series"][0]["errors"] == pytest.approx(np.sqrt(expected.variances()))


def test_rebinned_profile_has_the_means_of_its_entries():
    histogram = hist.Hist.new.Reg(8000, 0, 8000).Mean().fill([0, 1, 1, 1], sample=[2, 6, 6, 6])
    assert fetch_slice(histogram)[1]["series"][0]["values"][:2] == [5, None]


@pytest.mark.parametrize("x_range", [None, (-9, 2000), (100.5, 900.2), (1008.5, 3000), (5000, 6000)])
def test_large_map_has_the_sums_of_the_visible_range(x_range):
    histogram = hist.Hist.new.Reg(1009, 1009, 0).Reg(700, 0, 700).Double()
    histogram[...] = np.random.default_rng(0).integers(9, size=(1009, 700))
    message = fetch_slice(histogram, x_range=x_range)[1]
    x_edges, y_edges = (np.round(message[role]["edges"]).astype(int) for role in "xy")
    lower, upper = np.clip(x_range or (0, 1009), 0, 1009)
    assert x_edges[0] <= lower and upper <= x_edges[-1] and len(message["series"][0]["values"]) <= 101_000
    sums = np.pad(histogram.values()[::-1].cumsum(0).cumsum(1), [(1, 0), (1, 0)])[np.ix_(x_edges, y_edges)]
    assert message["series"][0]["values"] == np.diff(np.diff(sums, axis=0)).ravel().tolist()


def test_oversized_slice_names_the_limit():
    _, message = fetch_slice(hist.Hist.new.Reg(5000, 0, 1).Reg(4001, 0, 1).Int64())
    assert "at most 20,000,000" in message["error"]


@pytest.mark.parametrize("roles", [("x",), ("x", "x", "sum"), ("x", "y", "series"), ("x", 4, 0), ("x", -1, 0)])
def test_invalid_roles_are_reported(histogram_3d, roles):
    assert "do not match" in fetch_slice(histogram_3d, roles)[1]["error"]


@pytest.mark.parametrize("text", ["", "[]", '{"type": "control", "action": "close"}'])
def test_invalid_command_is_refused(text):
    with pytest.raises(InvalidRequestError, match="invalid command"):
        decode_command(text)


def test_rate_of_a_running_query_excludes_its_time_in_the_queue():
    estimator = RateEstimator()
    for sequence, committed_at, event_count in [(1, 100, 0), (2, 102, 50), (2, 102, 50)]:
        info = QueryInfo("", "", "", [], QueryOptions(), 0, committed_at, 1000, Status.RUNNING, sequence, event_count)
        rate = estimator.update_rate(info, [])
    assert rate == 25


@pytest.mark.parametrize(
    ("axis_name", "categories", "expected_data"),
    [
        ("", ["nominal", "jes"], 5),
        ("systematic", ["central", "jes"], 5),
        ("", ["", "jesUp", "jesDown"], 5),
        ("region", ["control", "signal"], 0),
    ],
)
@pytest.mark.parametrize("has_sample_axis", [False, True])
def test_variation_keeps_data_and_never_replaces_simulation(axis_name, categories, expected_data, has_sample_axis):
    if has_sample_axis:
        value = hist.Hist.new.Reg(1, 0, 1).StrCat(categories, name=axis_name).StrCat(["top", "data"], name="process")
        value = value.Weight().fill(0.5, categories[0], ["top", "data"], weight=[5, 5])
    else:
        value = {
            name: hist.Hist.new.Reg(1, 0, 1).StrCat(labels, name=axis_name).Double().fill([0.5] * 5, categories[0])
            for name, labels in [("dy", categories), ("muons", categories[:1])]
        }
    series = fetch_slice(value, ("x", Category(categories[1]), *["series"] * has_sample_axis))[1]["series"]
    assert [(item["values"], item["is_nominal"]) for item in series] == [
        ([0], False),
        ([expected_data], expected_data > 0),
    ]


def test_stored_image_stacks_negative_contents_below_zero():
    histogram = hist.Hist.new.StrCat(["top", "interference", "data"], name="process").Reg(1, 0, 1).Weight()
    _, message = fetch_slice(histogram.fill(list(histogram.axes[0]), 0.5, weight=[10, -6, 4]))
    _draw_series(
        panel := Figure().add_subplot(), np.arange(2), message["series"], {"is_additive": True, "is_stacked": True}
    )
    assert [patch.get_data().values[0] for patch in panel.patches] == [10, -6, 4]


@pytest.mark.parametrize(
    ("data_labels", "background_labels"),
    [
        (["data"], ["data_driven_qcd", "DataDriven", "data-driven 2018", "data_fakes", "data_loose", "database"]),
        (["data_2017", "Data2018A", "DATA", "data_obs", "data_B", "data_RunC"], ["data_minus_mc", "data_QCD_2018"]),
        (["data_SingleMuon", "DataEGamma"], ["data_nonprompt"]),
        (["muons"], ["data_ABCD"]),
        (["data_e", "data_mu"], ["top"]),
        (["data_2018ABCD"], ["top"]),
    ],
)
def test_backgrounds_that_are_estimated_from_data_are_not_data(data_labels, background_labels):
    histogram = hist.Hist.new.StrCat([*data_labels, *background_labels], name="process").Reg(1, 0, 1).Weight()
    assert [series["label"] for series in fetch_slice(histogram)[1]["series"] if series["is_data"]] == data_labels


@pytest.mark.parametrize("value", [hist.Hist.new.Reg(1, 0, 1).Double(), 1])
def test_outputs_with_the_data_set_key_at_different_positions_are_separate_plots(value):
    outputs = Outputs.from_user({"met": {"dy": value}, "dy": {"met": value}}, 0)
    assert [len(members) for members in PlotCatalog(outputs.describe(), DATASETS).members_by_id.values()] == [1, 1]


def test_stored_image_keeps_the_samples_above_an_infinite_bin():
    histogram = hist.Hist.new.StrCat(["broken", "top"], name="process").Reg(1, 0, 1).Weight()
    _, message = fetch_slice(histogram.fill(list(histogram.axes[0]), 0.5, weight=[np.inf, 4]))
    style = {"is_additive": True, "is_stacked": True}
    _draw_series(panel := Figure().add_subplot(), np.arange(2), message["series"], style)
    assert panel.patches[1].get_data().values[0] == 4


def test_category_that_data_fill_for_another_data_set_is_not_added_to_the_data():
    def fill_processes(**weights):
        histogram = hist.Hist.new.StrCat([], growth=True, name="process").Reg(1, 0, 1).Weight()
        return histogram.fill(list(weights), [0.5] * len(weights), weight=list(weights.values()))

    _, message = fetch_slice({"muons": {"x": fill_processes(muons=10, dy=4)}, "dy": {"x": fill_processes(dy=6)}})
    assert [series["values"] for series in message["series"] if series["is_data"]] == [[10]]


@pytest.mark.parametrize("storage", [hist.storage.Weight(), hist.storage.Mean()])
def test_filled_overflow_of_the_sample_axis_is_a_series(storage):
    histogram = hist.Hist(
        hist.axis.Regular(1, 0, 1), hist.axis.StrCategory(["data", "dy"], name="process"), storage=storage
    )
    option = "weight" if isinstance(storage, hist.storage.Weight) else "sample"
    assert len(fetch_slice(histogram)[1]["series"]) == 2
    histogram.fill([0.5, 0.5, 0.5, 2], ["data", "dy", "top", "top"], **{option: [10, 6, 4, 3]})
    *_, series = fetch_slice(histogram)[1]["series"]
    assert (series["label"], series["is_data"], series["values"]) == ("(other)", False, [4])
    if option == "weight":
        assert (series["errors"], series["flow"]) == ([4], [0, 3])


@pytest.mark.parametrize("is_region_first", [False, True])
@pytest.mark.parametrize("datasets", [["dy"], ["dy", "muons"]])
def test_region_with_the_name_of_a_data_set_is_a_plot(is_region_first, datasets):
    histogram, regions = hist.Hist.new.Reg(1, 0, 1).Weight(), ["control", "dy"]
    outer_keys, inner_keys = (regions, datasets) if is_region_first else (datasets, regions)
    outputs = Outputs.from_user({key: dict.fromkeys(inner_keys, histogram) for key in outer_keys}, 0)
    plots = PlotCatalog(outputs.describe(), DATASETS).build_message()["plots"]
    assert [(plot.title, plot.datasets) for plot in plots] == [(region, datasets) for region in regions]


def test_stored_image_adds_the_measured_data():
    histogram = hist.Hist.new.StrCat(["data_A", "data_B", "top"], name="process").Reg(1, 0, 1).Weight()
    _, message = fetch_slice(histogram.fill(list(histogram.axes[0]), 0.5, weight=[3, 4, 7]))
    style = {"is_additive": True, "is_stacked": True}
    _draw_series(panel := Figure().add_subplot(), np.arange(2), message["series"], style)
    ((points, _, (error_bars,)),) = panel.containers
    assert (list(points.get_ydata()), error_bars.get_segments()[0][:, 1].tolist()) == ([7], [2, 12])


def test_named_histogram_is_sliced_like_any_other():
    histogram = hist.Hist.new.StrCat(["dy", "muons"], name="dataset").StrCat(["nominal", "up"], name="variation")
    histogram = histogram.Reg(2, 0, 1, name="x").Reg(2, 0, 1, name="y").Weight().fill(["dy", "muons"], "nominal", 0, 0)
    for roles in [None, ("series", Category("up"), "x", "sum")]:
        assert fetch_slice(hist.NamedHist(histogram), roles)[1] == fetch_slice(histogram, roles)[1]


def test_data_with_their_own_variation_label_appear_under_nominal():
    histogram = hist.Hist.new.StrCat(["dy", "muons"]).StrCat(["nominal", "up", "unweighted"]).Reg(1, 0, 1).Weight()
    histogram.fill(["dy", "muons"], ["nominal", "unweighted"], 0.5, weight=[2, 3])
    assert [series["values"] for series in fetch_slice(histogram)[1]["series"]] == [[2], [3]]


@pytest.mark.parametrize(("stops", "expected"), [((1, 1), [["dy", "muons"]]), ((1, 2), [["dy"], ["muons"]])])
def test_histograms_with_undescribed_edges_share_a_plot_if_those_are_equal(stops, expected):
    value = {item.name: hist.Hist.new.Reg(30_000, 0, stop).Double() for item, stop in zip(DATASETS, stops, strict=True)}
    plots = PlotCatalog(Outputs.from_user(value, 0).describe(), DATASETS).build_message()["plots"]
    assert [plot.datasets for plot in plots] == expected


def test_stored_image_says_that_it_omits_rows():
    _, message = fetch_slice({"cutflow": {f"cut{index}": 1 for index in range(20)}})
    _draw_slice(panel := Figure().add_subplot(), {"title": "cutflow"}, message | {"is_partial": False}, None, False)
    assert panel.get_title() == "cutflow\nThe first 15 of 20 rows"


def test_descending_axis_is_shown_ascending():
    histogram = hist.Hist.new.Reg(2, 0, 2).Reg(2, 2, 0).Weight().fill(0.5, [0.5, 1.5], weight=[3, 4])
    _, message = fetch_slice(histogram, ("sum", "x"))
    (series,) = message["series"]
    assert (message["x"]["edges"], series["values"], series["errors"]) == ([0, 1, 2], [3, 4], [3, 4])
    _, message = fetch_slice(histogram)
    assert (message["y"]["edges"], message["series"][0]["values"]) == ([0, 1, 2], [3, 4, 0, 0])


def test_flow_of_a_descending_axis_is_that_of_the_drawn_one():
    assert fetch_slice(hist.Hist.new.Reg(2, 2, 0).Double().fill([5]))[1]["series"][0]["flow"] == [0, 1]


def test_flow_of_a_profile_counts_entries():
    profile = hist.Hist.new.Reg(1, 0, 1).Mean().fill([5, 5], sample=[7, 9])
    assert fetch_slice(profile)[1]["series"][0]["flow"] == [0, 2]


@pytest.mark.parametrize(("filled", "shown"), [("up", "nominal"), ("nominal", "down")])
def test_varied_data_are_not_copied_in_a_sparse_region(filled, shown):
    variations = ["nominal", "up", "down", "top_pt"]
    histogram = (
        hist.Hist.new.StrCat(["dy", "muons"]).StrCat(["tight", "loose"]).StrCat(variations).Reg(1, 0, 1).Weight()
    )
    histogram.fill("muons", "loose", variations[:3], 0.5).fill("muons", "tight", filled, 0.5)
    _, message = fetch_slice(histogram, ("series", Category("tight"), Category(shown), "x"))
    assert (message["series"][1]["values"], message["series"][1]["is_nominal"]) == ([0], False)


@pytest.mark.parametrize("label", ["nominal", "observed", "not_on_the_axis"])
def test_unvaried_data_are_copied_in_each_region(label):
    variations = ["nominal", "up", "down", "observed"]
    histogram = (
        hist.Hist.new.StrCat(["tight", "loose"]).StrCat(variations).StrCat(["dy", "muons"]).Reg(1, 0, 1).Weight()
    )
    histogram.fill(["tight", "loose", "loose"], label, "muons", 0.5).fill("tight", variations, "dy", 0.5)
    _, message = fetch_slice(histogram, (Category("loose"), Category("down"), "series", "x"))
    assert [(item["values"], item["is_nominal"]) for item in message["series"]] == [([0], False), ([2], True)]


def test_default_roles_do_not_sum_the_processes_of_a_compared_query():
    def fetch_processes(data_labels, dy_labels, roles=None):
        new = hist.Hist.new.StrCat([], growth=True, name="process").Reg(1, 0, 1)
        items = [("muons", data_labels), ("dy", dy_labels)]
        outputs = {name: new.Weight().fill(np.array(labels, str), [0.5] * len(labels)) for name, labels in items}
        plot, message = fetch_slice(outputs, roles)
        return plot.default_roles, {series["label"]: series["values"] for series in message["series"]}

    roles, values = fetch_processes(["muons"], [])
    assert values == {"muons": [1], "dy": [0]}
    assert fetch_processes(["muons", "fakes"], ["dy"], roles)[1] == {"muons": [1], "muons / fakes": [1], "dy": [1]}


def test_bins_of_many_data_sets_count_once():
    datasets = [DatasetInfo(f"sample{index}", "admin", "", 1, 1, 1, 0, {}) for index in range(60)]
    new = hist.Hist.new.StrCat([], growth=True, name="dataset").Reg(300, 0, 1)
    outputs = {item.name: new.Double().fill(item.name, [0.5] * index) for index, item in enumerate(datasets[1:], 1)}
    series = fetch_slice(outputs, datasets=datasets)[1]["series"]
    assert {item["label"]: sum(item["values"]) for item in series} == {f"sample{n}": n for n in range(1, 60)}


def test_empty_series_do_not_count_toward_the_limit():
    datasets = [DatasetInfo(f"sample{index}", "admin", "", 1, 1, 1, 0, {}) for index in range(25)]

    def fetch_processes(labels, axis_name="region"):
        new = hist.Hist.new.StrCat(list("abcdefghij"), name=axis_name).Reg(1, 0, 1)
        outputs = {item.name: new.Weight().fill(labels, [0.5] * len(labels)) for item in datasets}
        return fetch_slice(outputs, ("series", "x"), datasets=datasets)[1]

    expected = {f"{item.name} / c": [1] for item in datasets}
    assert {series["label"]: series["values"] for series in fetch_processes(["c"])["series"]} == expected
    assert "250 series" in fetch_processes(list("abcdefghij"))["error"]
    assert [item["values"] for item in fetch_processes(["c"], "process")["series"][1:4]] == [[0], [25], [0]]


def test_metadata_names_the_process_that_sums_data_sets():
    processes = {"low": "qcd", "high": "qcd", "muons": "data"}
    datasets = [DatasetInfo(name, "admin", "", 1, 1, 1, 0, {"process": label}) for name, label in processes.items()]
    plot, message = fetch_slice(
        {name: hist.Hist.new.Reg(1, 0, 1).Weight().fill(0) for name in processes}, datasets=datasets
    )
    assert plot.is_stacked
    assert [(item["label"], item["is_data"], item["values"]) for item in message["series"]] == [
        ("qcd", False, [2]),
        ("data", True, [1]),
    ]


@pytest.mark.parametrize(
    ("keys_by_dataset", "expected_titles"),
    [
        ({"dy": ["z"], "top": ["t"], "muons": ["seen"]}, ["met"]),
        ({"dy": ["z"], "top": ["top"], "muons": ["muons"]}, ["met"]),
        ({"dy": ["z"], "top": ["t"], "muons": ["data", "fakes"]}, ["met"]),
        ({"dy": ["2017"], "top": ["2018"], "muons": ["2018"]}, ["2017 / met", "2018 / met"]),
        ({"dy": ["all", "true"], "top": ["all", "true"], "muons": ["all"]}, ["all / met", "true / met"]),
    ],
)
def test_keys_are_processes_only_if_they_divide_the_data_sets(keys_by_dataset, expected_titles):
    datasets = [*DATASETS, DatasetInfo("top", "admin", "", 1, 1, 1, 0, {})]
    outputs, sources = Outputs(), []
    for dataset, keys in keys_by_dataset.items():
        outputs.add_user(value := {key: {"met": hist.Hist.new.Reg(1, 0, 1).Weight().fill(0)} for key in keys}, 0)
        sources += [(path, dataset) for path in measure_yields(value, dataset)]
    catalog = PlotCatalog(outputs.describe(), datasets, sources=sources)
    plots = catalog.build_message()["plots"]
    assert [plot.title for plot in plots] == expected_titles
    data_labels = [name for name in plots[0].datasets if catalog.create_classifier(plots[0]).is_data(name)]
    assert data_labels == keys_by_dataset["muons"][: len(plots) == 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a category is classified only by its name")
def test_background_with_an_unknown_suffix_is_not_data():
    histogram = hist.Hist.new.StrCat(["data_mu", "data_loose"], name="process").Reg(1, 0, 1).Weight()
    assert [series["label"] for series in fetch_slice(histogram)[1]["series"] if series["is_data"]] == ["data_mu"]


def test_varied_data_are_not_copied_in_a_histogram_beyond_the_bin_limit():
    regions, variations = list(map(str, range(200))), ["nominal", "up", "down"]
    histogram = hist.Hist.new.StrCat(["dy", "muons"]).StrCat(regions).StrCat(variations).Reg(1000, 0, 1).Double()
    histogram.fill("muons", "1", variations, 0.5).fill("muons", "0", "nominal", 0.5)
    _, message = fetch_slice(histogram, ("series", Category("0"), Category("down"), "x"))
    assert not any(message["series"][1]["values"])
