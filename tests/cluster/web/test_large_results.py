"""Large maps, many plots, samples grouped by process and their normalization, in Chromium against a real cluster."""

import functools
import re

import pytest
from playwright.sync_api import expect

from livehist.testing.generator import write_file
from tests.cluster.web.analyses import SAMPLE_SIZES, SAMPLES, fill_grouped_samples, fill_large_map, fill_plots
from tests.cluster.web.pages import check_central_bin, get_card, show_card


@pytest.fixture(scope="module")
def datasets(client, roots):
    for seed, (name, size) in enumerate(SAMPLE_SIZES.items()):
        write_file(roots["cern"] / name / "0.root", seed=seed, file_index=0, event_count=size)
        metadata = {"is_data": True} if name == "muons" else {"xsec": str(SAMPLES[name][1] * size / 100)}
        client.register_dataset(name, f"{name}/*.root", metadata=metadata)
    return list(SAMPLE_SIZES)


def read_texts(card):
    return " ".join(card.locator("svg text").all_text_contents())


def read_central_bin(card):
    card.locator(".lh-pointer-area").hover()
    return [float(text) for text in re.findall(r"-?[\d.]+(?:e-?\d+)?", card.locator(".lh-readout").text_content())]


def test_large_map_is_rebinned_and_has_its_own_bins_when_zoomed(server, page, client):
    histogram = (query := client.submit(fill_large_map, "dy")).result().outputs["map"]
    page.goto(server.get_url(query.id))
    expect(card := show_card(page, "map")).to_contain_text("Each bin is the sum of 4 \N{MULTIPLICATION SIGN} 4")

    def check_sum(expected_width):
        x_lower, x_upper, y_lower, y_upper, value = read_central_bin(card)
        assert x_upper - x_lower == pytest.approx(expected_width)
        ranges = [(x_lower, x_upper), (y_lower, y_upper)]
        bins = [
            slice(*axis.index([edge + 1e-4 for edge in edges]))
            for axis, edges in zip(histogram.axes, ranges, strict=True)
        ]
        assert value == histogram.values()[*bins].sum()

    check_sum(0.4)
    box = card.locator(".lh-pointer-area").bounding_box()
    page.mouse.move(box["x"] + 0.1 * box["width"], box["y"] + 0.4 * box["height"])
    page.mouse.down()
    page.mouse.move(box["x"] + 0.3 * box["width"], box["y"] + 0.6 * box["height"])
    page.mouse.up()
    expect(card).not_to_contain_text("Each bin")
    check_sum(0.1)
    card.locator(".lh-pointer-area").dblclick()
    expect(card).to_contain_text("Each bin is the sum of 4 \N{MULTIPLICATION SIGN} 4")


def test_search_finds_an_unlisted_plot_which_stays_while_it_is_enlarged(server, page, client):
    (query := client.submit(functools.partial(fill_plots, 3000), "dy")).result()
    page.goto(server.get_url(query.id))
    expect(page.get_by_text("Showing 2,000 of 3,000 plots")).to_be_visible()
    page.get_by_role("searchbox").fill("region_29 cut_99")
    check_central_bin(card := show_card(page, title := "region_29 / cut_99"), "[40, 60)")
    card.get_by_role("button", name="Enlarge").click()
    page.get_by_role("searchbox").fill("")
    expect(page.get_by_text("Showing 2,000 of 3,000 plots")).to_be_visible()
    page.reload()
    check_central_bin(get_card(page, title), "[40, 60)")


@pytest.mark.parametrize("title", ["key", "axis", "nested"])
def test_processes_are_stacked_and_match_the_data_at_unequal_coverage(server, page, client, datasets, title):
    (query := client.submit(fill_grouped_samples, datasets, max_events=1000)).result()
    page.goto(server.get_url(query.id))
    expect((card := show_card(page, title)).get_by_label("stack")).to_be_checked()
    expect(card).to_contain_text("Data / sim.")
    for label, value in {"observed": 1600, "qcd": 1000, "top": 600}.items():
        check_central_bin(card, f"{label} {value} ±")
    assert ("Approximate shape of qcd" in read_texts(card)) == (title != "nested")


def test_normalization_takes_the_metadata_the_sums_of_weights_and_typed_values(server, page, client, datasets):
    (query := client.submit(fill_grouped_samples, datasets, max_events=1000)).result()
    page.goto(server.get_url(query.id))
    page.get_by_label("normalize to luminosity").check()
    expect(card := show_card(page, "unweighted")).to_contain_text("normalized:")
    assert "no single factor for qcd_high, qcd_low, top" in read_texts(card)
    page.get_by_role("spinbutton", name="Luminosity").fill("100")
    for label, value in {"muons": 1600, "qcd_high": 200, "qcd_low": 800, "top": 600}.items():
        show_card(page, "unweighted")
        check_central_bin(card, f"{label} {value} ±")
    page.get_by_label("Cross section of top").fill("60")
    page.reload()
    check_central_bin(show_card(page, "unweighted"), "top 1200 ±")
    assert "no single factor for qcd." in read_texts(show_card(page, "key"))
