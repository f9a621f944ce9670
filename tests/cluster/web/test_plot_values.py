"""The values, errors, ratios and captions of the plots equal those of the Python API, in Chromium."""

import base64
import io
import json

import hist
import matplotlib.image
import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect

from livehist.web.pdf_file import Scene, encode_pdf
from tests.cluster.web import analyses
from tests.cluster.web.pages import FIRST_SERIES_COLOR, check_central_bin, list_ticks, show_card

SECOND_SERIES_COLOR = "#ffa90e"


def open_result(server, page, query, earlier_query=None):
    view = query.result()
    settings = json.dumps({"compare": earlier_query.id}) if earlier_query and earlier_query.result() else ""
    page.goto(f"{server.get_url(query.id)}#{settings}")
    return view


def get_chart_text(card):
    return " ".join(card.locator("svg text").all_text_contents())


def check_unit_ratio(card):
    assert "Data / sim." in get_chart_text(card)
    assert list_ticks(card, "end")[-3:] == [0.95, 1, 1.05]


@pytest.fixture(scope="module")
def extreme_query(client):
    return client.submit(analyses.fill_extreme_values, "dy", max_events=10)


@pytest.fixture(scope="module")
def layout_query(client):
    return client.submit(analyses.fill_sample_layouts, ["data", "dy"])


@pytest.fixture
def extreme_page(server, page, extreme_query):
    """The exact contents of one chunk."""
    open_result(server, page, extreme_query)
    page.get_by_label("scale to whole data sets").uncheck()
    return page


@pytest.mark.parametrize(("title", "axis_name", "option"), [("channels", "channel", "sum"), ("jets", "jets", "= 2")])
def test_slice_has_the_error_of_the_scaled_outputs(client, server, page, title, axis_name, option):
    view = open_result(
        server, page, client.submit(analyses.fill_chunk_dependent_weights, "dy", sample=0.25, chunk_size=8)
    )
    index = (2, sum if option == "sum" else 2j)
    expected = view.scaled_outputs[title][index]
    assert expected.variance > 1.1 * 16 * view.outputs[title][index].variance
    (card := show_card(page, title)).get_by_label(axis_name, exact=True).select_option(option)
    check_central_bin(card, f": {expected.value:g} ± {expected.variance**0.5:g}")


def test_earlier_simulation_is_empty_in_a_variation_that_it_lacks(client, server, page):
    earlier, later = (
        client.submit(analyses.fill_variations, {"data": {"weights": {"nominal": 5}}, "dy": {"weights": weights}})
        for weights in ({"nominal": 4}, {"nominal": 4, "jesUp": 6})
    )
    open_result(server, page, later, earlier)
    expect(card := show_card(page, "variations")).to_contain_text("This / earlier")
    card.get_by_label("variation", exact=True).select_option("= jesUp")
    check_central_bin(card, "dy 12 ± 8.48528; earlier query: data 10 ± 7.07107, dy 0 ± 0")


def test_nan_bin_is_named_and_other_samples_stay_in_the_stack(extreme_page):
    check_central_bin(card := show_card(extreme_page, "nan"), "broken NaN ± NaN, healthy 5 ± 5, data 5 ± 5")
    assert "NaN or infinite: 1 bin of broken." in get_chart_text(card)
    broken, healthy = (
        card.locator(f'svg svg path[fill="{color}"]').bounding_box()
        for color in (FIRST_SERIES_COLOR, SECOND_SERIES_COLOR)
    )
    assert healthy["height"] == pytest.approx(5 * broken["height"], rel=0.01)


def test_infinite_bins_and_nan_flow_are_shown(extreme_page):
    check_central_bin(card := show_card(extreme_page, "infinity"), "broken Infinity ± Infinity, healthy 5 ± 5")
    assert "No entries" not in get_chart_text(card)
    assert "overflow NaN" in get_chart_text(show_card(extreme_page, "overflow"))
    check_central_bin(card := show_card(extreme_page, "infinite map"), ": -Infinity")
    assert "NaN or infinite: 1 bin." in get_chart_text(card)


@pytest.mark.parametrize("title", ["processes", "process axis"])
def test_data_driven_background_is_stacked(server, page, layout_query, title):
    open_result(server, page, layout_query)
    check_unit_ratio(card := show_card(page, title))
    check_central_bin(card, "data_driven_qcd 12 ±")


def test_total_is_not_stacked_on_its_parts(server, page, layout_query):
    open_result(server, page, layout_query)
    check_central_bin(show_card(page, "met"), "[0, 1): 20 ± 10")
    check_unit_ratio(show_card(page, "met by data set"))


def test_data_set_key_with_a_data_set_axis_shows_all_samples(server, page, layout_query):
    open_result(server, page, layout_query)
    check_central_bin(card := show_card(page, "data set axis"), "data 2 ± 1.41421, dy 2 ± 1.41421")
    check_unit_ratio(card)


def test_series_of_only_the_earlier_query_has_its_own_colour_and_legend_entry(client, server, page):
    earlier, later = (
        client.submit(analyses.fill_configured_processes, {"dy": {"weights": weights}})
        for weights in ({"removed": 1, "kept": 2}, {"kept": 3})
    )
    open_result(server, page, later, earlier)
    expect(card := show_card(page, "processes")).to_contain_text("This / earlier")
    dashes = [
        card.locator(f'svg svg path[stroke-dasharray="4"][stroke="{color}"]')
        for color in (FIRST_SERIES_COLOR, SECOND_SERIES_COLOR)
    ]
    assert [path.count() for path in dashes] == [1, 1]
    card.get_by_role("button", name="removed").click()
    assert [path.count() for path in dashes] == [1, 0]


def test_exact_contents_have_no_ratio_at_unequal_coverage(client, server, page):
    client.register_dataset("half", "dy/0.root")
    open_result(server, page, client.submit(analyses.fill_histograms, ["data", "half"], max_events=2000))
    assert "Data / sim." in get_chart_text(card := show_card(page, "met"))
    page.get_by_label("scale to whole data sets").uncheck()
    assert "No ratio" in get_chart_text(card) and "Data / sim." not in get_chart_text(card)


def test_percentages_of_weighted_cut_flows(extreme_page):
    assert show_card(extreme_page, "weighted cuts").locator("td small").all_text_contents() == ["100%", "100%", "50%"]


def test_cut_flow_with_nan_has_no_percentages(extreme_page):
    assert show_card(extreme_page, "nan cuts").locator("td").all_text_contents() == ["all", "10", "broken", "nan"]


def test_absent_step_of_a_cut_flow_has_no_percentage(client, server, page):
    def count_steps(events):
        dataset = events.metadata["dataset"]
        return {"steps": {dataset: {"all": 4} | ({"matched": 1} if dataset == "dy" else {})}}

    open_result(server, page, client.submit(count_steps, ["data", "dy"]))
    assert show_card(page, "steps").locator("td small").all_text_contents() == ["100%", "100%", "25%"]


def test_compared_integer_axis_ascends(client, server, page):
    def submit_charges(charges):
        return client.submit(lambda _: {"charge": hist.Hist.new.Int(0, 1, growth=True).Weight().fill(charges)}, "dy")

    open_result(server, page, submit_charges([0]), submit_charges([-1, 0]))
    expect(card := show_card(page, "charge")).to_contain_text("Earlier query")
    card.locator(".lh-pointer-area").hover(position={"x": 10, "y": 10})
    assert card.locator(".lh-readout").text_content().startswith("-1:")


def test_unbounded_bin_has_no_value_per_width(extreme_page):
    (card := show_card(extreme_page, "unbounded")).get_by_label("per width").check()
    area = card.locator(".lh-pointer-area")
    for fraction, expected in [(0.25, "[0, 100): 0.01 ± 0.01"), (0.75, "[100, Infinity): no value")]:
        area.hover(position={"x": fraction * area.bounding_box()["width"], "y": 20})
        assert card.locator(".lh-readout").text_content().startswith(expected)


def test_log_axis_names_the_bins_that_it_omits(extreme_page):
    (card := show_card(extreme_page, "from zero")).get_by_label("log x").check()
    assert "The log axis omits [0, 10)." in get_chart_text(card)


def test_map_with_more_bins_than_pixels_paints_every_filled_bin(extreme_page):
    url = show_card(extreme_page, "sparse map").locator("svg image").first.get_attribute("href")
    pixels = matplotlib.image.imread(io.BytesIO(base64.b64decode(url.split(",")[1])))
    assert pixels.shape[0] < 1000
    assert np.count_nonzero(np.diff(pixels[..., 3].any(axis=1).astype(int)) == 1) == 10


def test_mean_of_zero_has_entries(extreme_page):
    check_central_bin(card := show_card(extreme_page, "zero means"), "a 0 ± 0, b no value")
    assert "No entries: b." in get_chart_text(card)


def test_weighted_fill_of_a_mean_storage_has_no_errors(extreme_page):
    check_central_bin(card := show_card(extreme_page, "weighted means"), "[0, 1): 2")
    assert "±" not in card.locator(".lh-readout").text_content()


def test_pdf_file_has_an_image_of_a_label_that_its_font_lacks(server, page, extreme_query):
    frames = []
    page.on("websocket", lambda socket: socket.on("framesent", lambda text: frames.append(json.loads(text))))
    open_result(server, page, extreme_query)
    with page.expect_download():
        show_card(page, "from zero").get_by_role("button", name="PDF").click()
    (scene,) = (frame["scene"] for frame in frames if frame["type"] == "export_pdf")
    assert b"/Subtype /Image" in encode_pdf(msgspec.convert(scene, Scene))
    (image,) = (shape for shape in scene["shapes"] if shape["type"] == "image")
    assert matplotlib.image.imread(io.BytesIO(base64.b64decode(image["png"])))[..., 3].any()


def test_integer_beyond_the_range_of_a_float_is_scaled_and_shown(client, server, page):
    view = open_result(server, page, client.submit(analyses.fill_huge_integers, "dy", fraction=0.5))
    assert view.scaled_outputs["huge"]["large"] == 2 * 10**400
    check_central_bin(show_card(page, "met"), ": 2 ± 2")
    assert show_card(page, "huge").locator("td").all_text_contents()[1::2] == ["2.0000000e+400", "2.0000000e+5000"]
