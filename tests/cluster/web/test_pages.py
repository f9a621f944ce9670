"""The live pages in Chromium, against a real cluster."""

import contextlib
import json
import os
import re
import subprocess
import sys
import urllib.error
import urllib.request

import pytest
from playwright.sync_api import expect

import livehist
from livehist.web.query_feed import QueryFeed
from livehist.web.server import WebServer
from tests.cluster.web.analyses import MARKUP, fill_histograms, fill_many_histograms, raise_markup_error
from tests.cluster.web.pages import EVENT_COUNT, FIRST_SERIES_COLOR, check_central_bin, get_card, register_dataset


def test_datasets_are_stacked_overlaid_and_scaled(client, server, page):
    query = client.submit(fill_histograms, ["data", "dy"])
    page.goto(server.get_url(query.id))
    outputs = query.result().outputs
    expect(page.locator(".lh-badge")).to_have_text("complete")
    card, count = get_card(page, "met"), outputs["met"]["dy"].values()[2]
    check_central_bin(card, f"dy {count:g} ± {count**0.5:g}")
    area, outline = (card.locator(f'svg svg path[{name}="{FIRST_SERIES_COLOR}"]') for name in ("fill", "stroke"))
    linear_path = area.get_attribute("d")
    card.get_by_label("log", exact=True).click()
    assert area.get_attribute("d") != linear_path
    card.get_by_label("stack").click()
    assert (area.count(), outline.count()) == (0, 2)  # The steps and their error bars.
    card.get_by_role("button", name="dy").click()
    assert outline.count() == 0
    expect(get_card(page, "cutflow")).to_contain_text(f"{outputs['cutflow']['dy'][MARKUP]:,}")
    expect(get_card(page, "cutflow").locator("progress")).to_have_count(4)
    expect(get_card(page, "Coverage by data set")).to_contain_text("dy8,000 of 8,000100%")
    for site, event_count in query.get_info().event_count_by_site.items():
        expect(get_card(page, "Coverage by site")).to_contain_text(f"{site}{event_count:,}")


def test_3d_histogram_is_sliced_and_labels_stay_text(client, server, page):
    query = client.submit(fill_histograms, "dy", name=MARKUP)
    histogram = query.result().outputs[MARKUP]
    page.goto(server.get_url(query.id))
    card = get_card(page, MARKUP)
    check_central_bin(card, f"[1, 2): {histogram[0, 2, 1]:g}")
    card.get_by_label("channel", exact=True).select_option("sum")
    check_central_bin(card, f"[1, 2): {histogram[sum, 2, 1]:g}")
    card.get_by_label("channel", exact=True).select_option("= muon")
    check_central_bin(card, f"[1, 2): {histogram['muon', 2, 1]:g}")
    card.get_by_label("channel", exact=True).select_option("series")
    check_central_bin(card, f"{MARKUP} {histogram[MARKUP, 2, sum]:g} ±")
    card.get_by_label("jets", exact=True).select_option("= [2, 3)")
    check_central_bin(card, f"muon {histogram['muon', 2, 2]:g} ±")
    expect(page.get_by_role("heading", level=1)).to_have_text(MARKUP)
    expect(page.locator("#markup")).to_have_count(0)


def test_browser_receives_only_visible_slices(client, server, page):
    query = client.submit(fill_many_histograms, "dy")
    count = query.result().outputs["met_39"][2]
    frames = []
    page.on("websocket", lambda socket: socket.on("framereceived", lambda text: frames.append(json.loads(text))))
    page.goto(server.get_url(query.id))
    check_central_bin(get_card(page, "met_0"), f"{count:g}")
    get_card(page, "met_39").scroll_into_view_if_needed()
    check_central_bin(get_card(page, "met_39"), f"{count:g}")
    expect(get_card(page, "met_20")).to_have_attribute("aria-busy", "true")
    assert 0 < max(len(message["slices"]) for topic, message in frames if topic == "view") <= 9


def test_partition_is_shown_as_a_stall_and_stop_keeps_the_result(cluster, server, page, slow_query):
    page.goto(server.get_url(slow_query.id))
    expect(page.locator(".lh-statistics")).to_contain_text(re.compile(r"events/s.*Time left\d"))
    try:
        cluster.partition_site("cern")
        cluster.partition_site("fnal")
        expect(page.get_by_text("Updates have stalled")).to_be_visible()
    finally:
        cluster.heal_network()
    expect(page.get_by_text("Updates have stalled")).to_be_hidden()
    page.get_by_role("button", name="Stop", exact=True).click()
    expect(page.locator(".lh-badge")).to_have_text("stopped")
    result = slow_query.result()
    expect(page.locator(".lh-statistics")).to_contain_text(f"{result.event_count:,} of 8,000")
    expect(get_card(page, "met / dy")).to_contain_text("Estimate: scaled to the whole data sets")
    check_central_bin(get_card(page, "met / dy"), f": {result.scaled_outputs['met']['dy'].values()[2]:g} ±")
    page.get_by_label("scale to whole data sets").uncheck()
    expect(get_card(page, "met / dy")).to_contain_text("Unscaled")
    check_central_bin(get_card(page, "met / dy"), f": {result.outputs['met']['dy'].values()[2]:g} ±")


def test_queue_position_cluster_page_and_cancel(cluster, client, server, page, slow_query):
    assert slow_query.get_view(0, 60).status == "running"
    queued_query = client.submit(fill_histograms, "dy")
    page.goto(server.get_url(queued_query.id))
    expect(page.get_by_text("Queued at position 1.")).to_be_visible()
    page.get_by_role("link", name="Cluster").click()
    expect(get_card(page, "Sites").locator(".lh-reachable")).to_have_count(2)
    for worker in (node for node in cluster.nodes if node.role == "worker"):
        expect(get_card(page, "Workers")).to_contain_text(worker.name)
    get_card(page, "Running and queued queries").get_by_role("link", name="slow").click()
    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Cancel").click()
    expect(page.locator(".lh-badge")).to_have_text("cancelled")
    assert queued_query.result(timeout=60).status == "complete"


def test_missing_ranges_are_shown_and_downloaded(client, roots, server, page):
    register_dataset(client, roots, "deleted", seed=2)
    (roots["fnal"] / "deleted" / "1.root").unlink()
    query = client.submit(fill_histograms, "deleted", unavailable_timeout=1)
    page.goto(server.get_url(query.id))
    expect(page.locator(".lh-badge")).to_have_text("incomplete")
    expect(page.get_by_text("4,000 events are missing")).to_be_visible()
    expect(page.get_by_role("cell", name="deleted/1.root", exact=True)).to_be_visible()
    with page.expect_download() as download:
        page.get_by_role("button", name="Download ranges").click()
    document = json.loads(download.value.path().read_text())
    assert document["coverage"] == [{"dataset": "deleted", "file": "deleted/0.root", "start": 0, "stop": EVENT_COUNT}]
    assert document["missing"] == [missing._asdict() for missing in query.get_view().missing]


def test_traceback_stays_text(client, server, page):
    page.goto(server.get_url(client.submit(raise_markup_error, "dy").id))
    expect(page.locator("pre")).to_contain_text(f"ValueError: {MARKUP}")


def test_page_receives_the_final_view_before_the_server_exits(client, page, slow_query, monkeypatch):
    monkeypatch.setattr(QueryFeed, "_can_change", lambda feed: feed._view is None)  # Polls for the first view only.
    with WebServer(client) as server:
        page.goto(server.get_url(slow_query.id))
        expect(page.locator(".lh-badge")).to_have_text("running")
        slow_query.stop()
    expect(page.locator(".lh-badge")).to_have_text("stopped")


def test_unknown_query_and_closed_server_are_reported(client, page):
    with WebServer(client) as server:
        page.goto(server.get_url("0" * 16))
        expect(page.get_by_text("NotFoundError")).to_be_visible()
    expect(page.get_by_text("this page is not updating")).to_be_visible()


@pytest.mark.parametrize("path", ["", "wrong/", "wrong/socket", "wrong/livehist.js", "%C3%A9/"])
def test_request_without_the_token_is_refused(server, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with pytest.raises(urllib.error.HTTPError, match="403"):
        opener.open(f"{server.get_url().rsplit('/', 2)[0]}/{path}")


def test_unreadable_range_is_shown_while_the_query_waits(client, roots, server, page):
    register_dataset(client, roots, "waiting", seed=3)
    (roots["fnal"] / "waiting" / "1.root").unlink()
    query = client.submit(fill_histograms, "waiting", unavailable_timeout=600)
    page.goto(server.get_url(query.id))
    expect(page.get_by_text("4,000 events cannot be read")).to_be_visible()
    expect(page.get_by_role("cell", name="waiting/1.root", exact=True)).to_be_visible()
    expect(page.locator(".lh-statistics")).to_contain_text("Time left\N{EN DASH}")
    expect(get_card(page, "met / waiting")).to_be_visible()
    query.cancel()
    expect(page.get_by_text("it has no result")).to_be_visible()
    expect(get_card(page, "met / waiting")).to_have_count(0)


def test_cluster_page_keeps_its_focus_and_reports_lost_nodes(roots, page):
    with livehist.LocalCluster({"cern": roots["cern"]}) as cluster, WebServer(client := cluster.connect()) as server:
        register_dataset(client, {"cern": roots["cern"]}, "listed", seed=4)
        client.submit(fill_histograms, "listed", name="other").result()
        query = client.submit(fill_histograms, {"listed": {"delay_seconds": 0.2}}, chunk_size=4, name="x" * 200)
        page.goto(server.get_url())
        (card := get_card(page, "Running and queued queries")).get_by_role("link").focus()
        expect(card).not_to_have_text(card.text_content())
        expect(card.get_by_role("link")).to_be_focused()
        expect(card.get_by_role("columnheader", name="Covered")).to_be_in_viewport(ratio=1)
        page.get_by_label("Filter queries").fill(f"listed analyses.py {query.id}")
        expect(page.locator("td a")).to_have_text(["x" * 200])
        cluster.kill_node(next(node.name for node in cluster.nodes if node.role == "worker"))
        expect(get_card(page, "Workers").locator(".lh-unreachable")).to_have_count(1)
        cluster.kill_node(next(node.name for node in cluster.nodes if node.role == "master"))
        expect(page.get_by_text("The cluster has not answered")).to_be_visible()
        expect(page.locator(".lh-reachable")).to_have_count(0)


def test_result_stays_viewable_after_the_server_exits(client, page):
    query = client.submit(fill_many_histograms, "dy")
    with WebServer(client) as server:
        page.goto(server.get_url(query.id))
        expect(page.locator(".lh-badge")).to_have_text("complete")
    get_card(page, "met_39").scroll_into_view_if_needed()
    check_central_bin(get_card(page, "met_39"), f"{query.result().outputs['met_39'][2]:g}")
    with page.expect_download() as download:
        page.get_by_role("button", name="Download ranges").click()
    assert json.loads(download.value.path().read_text())["event_count"] == 2 * EVENT_COUNT


@contextlib.contextmanager
def open_command_page(cluster, page, query):
    environment = os.environ | {"LIVEHIST_URL": cluster.url, "LIVEHIST_TOKEN": cluster.token}
    command = [sys.executable, "-um", "livehist", "query", "attach", query.id]
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            page.goto(next(line.split()[-1] for line in process.stdout if line.startswith("Live plots")))
            yield process
        finally:
            page.close()
        process.wait(60)


def test_command_serves_the_page_until_it_is_closed(cluster, page, slow_query):
    with open_command_page(cluster, page, slow_query) as process:
        expect(card := get_card(page, "met / dy")).to_be_visible()
        page.get_by_role("button", name="Stop", exact=True).click()
        assert any(line.startswith("Serving the plots") for line in process.stdout)
        page.reload()
        check_central_bin(card, "[40, 60)")
    assert process.returncode == 0


def test_command_serves_the_page_of_a_failed_query(cluster, client, page, slow_query):
    with open_command_page(cluster, page, client.submit(raise_markup_error, "dy")) as process:
        expect(page.locator(".lh-badge")).to_have_text("queued")
        slow_query.cancel()
        assert any(line.startswith("Serving the failed query") for line in process.stdout)
        page.reload()
        expect(page.locator("pre")).to_contain_text(f"ValueError: {MARKUP}")
    assert process.returncode != 0


def test_reader_of_a_shared_query_has_no_controls_and_lists_it_after_its_end(cluster, page, slow_query):
    with cluster.connect("reader") as reader, WebServer(reader) as server:
        slow_query.share("reader")
        page.goto(server.get_url(slow_query.id))
        expect(page.locator(".lh-statistics")).to_contain_text("events/s")
        expect(page.locator(".lh-statistics")).not_to_have_text(page.locator(".lh-statistics").text_content())
        assert not page.get_by_role("button", name="Stop", exact=True).is_visible()
        slow_query.stop()
        page.goto(server.get_url())
        expect(get_card(page, "Your recent queries")).to_contain_text(slow_query.id)


def test_lists_and_the_filter_reach_a_query_beyond_the_newest_100(client, server, page):
    client.submit(fill_histograms, "dy", name="oldest").result()
    for _ in range(100):
        (query := client.submit(raise_markup_error, "dy", name="newer")).cancel()
    page.goto(server.get_url(query.id))
    for _ in range(2):
        expect(page.get_by_label("compare with")).not_to_contain_text("oldest")
        page.get_by_role("button", name="List older queries").click()
    expect(page.get_by_label("compare with")).to_contain_text("oldest")
    page.goto(server.get_url())
    expect(page.locator("td a")).to_have_text(["newer"] * 100)
    page.get_by_role("button", name="Show older queries").click()
    expect(page.locator("td a").nth(100)).to_have_text("oldest")
    expect(page.get_by_role("button", name="Show older queries")).to_be_hidden()
    page.get_by_label("Filter queries").fill("OLDEST dy")
    expect(page.locator("td a")).to_have_text(["oldest"])
