"""What the plots show, and their settings and exported files, in Chromium against a real cluster."""

import re
from xml.etree import ElementTree

import matplotlib.image
import numpy as np
import pytest
from playwright.sync_api import expect

from tests.cluster.web.analyses import (
    fill_disagreeing_histograms,
    fill_histograms,
    fill_regions,
    fill_unusual_histograms,
)
from tests.cluster.web.pages import FIRST_SERIES_COLOR, check_central_bin, get_card, list_ticks, show_card


@pytest.fixture(scope="module")
def query(client):
    query = client.submit(fill_unusual_histograms, ["data", "dy"])
    query.result()
    return query


def drag_pointer(page, card, start_fraction, stop_fraction):
    box = card.locator(".lh-pointer-area").bounding_box()
    page.mouse.move(box["x"] + start_fraction * box["width"], box["y"] + 20)
    page.mouse.down()
    page.mouse.move(box["x"] + stop_fraction * box["width"], box["y"] + 40)
    page.mouse.up()


def test_scales_are_readable(server, page, query):
    page.goto(server.get_url(query.id))
    assert {0.1, 1, 10, 100, 1000} <= set(list_ticks(show_card(page, "log axis"), "middle"))
    assert len(set(ticks := list_ticks(show_card(page, "tiny"), "end"))) > 3 and max(ticks) < 0.001
    assert min(ticks := list_ticks(show_card(page, "negative"), "end")) <= -3000 and max(ticks) == 0
    assert len(set(ticks := list_ticks(show_card(page, "near one"), "start"))) > 2 and np.ptp(ticks) < 0.001
    assert len(set(show_card(page, "names").locator("svg text", has_text="signal").all_text_contents())) == 4
    assert min(list_ticks(card := show_card(page, "mean"), "end")) > 1000
    assert card.locator(f'svg svg path[fill="{FIRST_SERIES_COLOR}"]').get_attribute("d").count("M") == 8


def test_data_sets_and_regions_are_not_added_by_default(server, page, query):
    outputs = query.result().outputs
    page.goto(server.get_url(query.id))
    check_central_bin(show_card(page, "map"), f": {outputs['data']['map'][2, 2]:g}")
    card = show_card(page, "regions")
    for text in ("region = all", "Data / sim.", f"overflow {outputs['dy']['regions'].values(flow=True)[-1, 0]:g}"):
        expect(card.locator("svg").first).to_contain_text(text)


def test_settings_are_kept_in_the_url(server, page, query):
    page.goto(server.get_url(query.id))
    page.get_by_label("Search plots").fill("REG")
    expect(get_card(page, "map")).to_be_hidden()
    card = show_card(page, "regions")
    card.get_by_label("region", exact=True).select_option("= high")
    card.get_by_label("per width").check()
    card.get_by_role("button", name="Enlarge").click()
    drag_pointer(page, card, 0.31, 0.54)
    page.reload()
    count = query.result().outputs["dy"]["regions"][8, "high"].value
    check_central_bin(card, f"dy {count / 5:g} ±")
    assert card.locator(".lh-chart").bounding_box()["height"] > 600


def test_zoom_survives_new_views_and_the_log_toggle(server, page, slow_query):
    page.goto(server.get_url(slow_query.id))
    drag_pointer(page, card := show_card(page, "met / dy"), 0.22, 0.38)
    card.get_by_label("log", exact=True).check()
    expect(page.locator(".lh-statistics")).not_to_have_text(page.locator(".lh-statistics").text_content())
    check_central_bin(card, "[20, 40)")


def test_earlier_query_is_overlaid(client, server, page):
    earlier, later = (client.submit(fill_histograms, "dy", fraction=fraction, name="cut") for fraction in (0.5, 1))
    earlier.result(), later.result()
    page.goto(server.get_url(later.id))
    page.get_by_label("compare with").select_option(index=1)
    expect(card := get_card(page, "met / dy")).to_contain_text("This / earlier")
    expect(card).to_contain_text(earlier.id)
    assert max(list_ticks(card, "end")[-2:]) < 1.5
    page.get_by_label("scale to whole data sets").uncheck()
    expect(card).not_to_contain_text("This / earlier")


def test_exported_files_have_the_plot_on_the_screen(server, page, query):
    page.goto(server.get_url(query.id))
    card, paths = show_card(page, "regions"), {}
    for name in ("SVG", "PNG", "PDF"):
        with page.expect_download() as download:
            card.get_by_role("button", name=name).click()
        assert download.value.suggested_filename == f"regions.{name.lower()}"
        paths[name] = download.value.path()
    texts = [element.text or "" for element in ElementTree.parse(paths["SVG"]).findall(".//{*}text")]
    assert texts == card.locator("svg text").all_text_contents()
    assert "dy" in texts and "All 16,000 events." in " ".join(texts)
    pixels = np.round(255 * matplotlib.image.imread(paths["PNG"], "png")[..., :3])
    assert (pixels == list(bytes.fromhex(FIRST_SERIES_COLOR[1:]))).all(axis=2).mean() > 0.05
    assert paths["PDF"].read_bytes().startswith(b"%PDF") and b"/Font" in paths["PDF"].read_bytes()


def test_ratio_has_every_bin_and_a_negative_sample_hides_no_other(client, server, page):
    (query := client.submit(fill_disagreeing_histograms, ["data", "dy"])).result()
    page.goto(server.get_url(query.id))
    card = show_card(page, "excess")
    assert list_ticks(card, "end")[-1] == 3
    *_, points, arrowhead = (path.get_attribute("d") for path in card.locator("svg svg path").all())
    assert (points.count("M"), arrowhead.count("M")) == (39, 1)
    expect(card := show_card(page, "by process")).to_contain_text("total")
    positive, negative = (
        card.locator(f'svg svg path[fill="{color}"]').bounding_box() for color in (FIRST_SERIES_COLOR, "#ffa90e")
    )
    assert negative["y"] == pytest.approx(positive["y"] + positive["height"], abs=1)
    assert negative["height"] == pytest.approx(0.6 * positive["height"], abs=1)


def test_unscaled_plot_has_a_ratio_only_at_equal_coverage(client, server, page):
    client.register_dataset("half", "dy/0.root")
    for options, has_ratio in [({"max_events": 2000}, False), ({"fraction": 0.5}, True)]:
        (query := client.submit(fill_disagreeing_histograms, ["data", "half"], **options)).result()
        page.goto(server.get_url(query.id))
        page.get_by_label("scale to whole data sets").uncheck()
        expect(card := show_card(page, "by process")).to_contain_text("Unscaled")
        expect(card).to_contain_text("Data / sim." if has_ratio else "No ratio")
        assert ("Data / sim." in card.text_content()) == has_ratio


def test_growing_categories_are_overlaid_by_label(client, server, page):
    weights = [{"c": 1, "d": 2, "b": 3}, {"a": 4, "b": 5, "c": 6, "e": 7}]
    earlier, later = (client.submit(fill_regions, {"dy": {"weights": item}}) for item in weights)
    later.result()
    page.goto(server.get_url(later.id))
    page.get_by_label("compare with").select_option(index=1)
    expect(card := get_card(page, "regions")).to_contain_text(earlier.id)
    check_central_bin(card, "c: 12; earlier query: 2")


@pytest.mark.parametrize(
    ("earlier_names", "later_names", "title"), [(["data", "dy"], ["dy"], "met / dy"), (["dy"], ["data", "dy"], "met")]
)
def test_queries_over_different_data_sets_are_overlaid(client, server, page, earlier_names, later_names, title):
    earlier, later = (client.submit(fill_histograms, names) for names in (earlier_names, later_names))
    count = later.result().outputs["met"]["dy"].values()[2]
    page.goto(server.get_url(later.id))
    page.get_by_label("compare with").select_option(index=1)
    expect(card := get_card(page, title)).to_contain_text("This / earlier")
    check_central_bin(card, re.compile(f"earlier query: (dy )?{count:g} ±"))
    assert re.search(f"This query: All.*overflow.*{earlier.id}", " ".join(card.locator("svg text").all_text_contents()))


def test_readout_follows_new_views_under_a_resting_pointer(server, page, slow_query):
    page.goto(server.get_url(slow_query.id))
    check_central_bin(card := show_card(page, "met / dy"), "[40, 60)")
    expect(card.locator(".lh-readout")).not_to_have_text(card.locator(".lh-readout").text_content())
