"""The pages follow resumed queries and recover from errors, in Chromium."""

import json
import re
import threading

from playwright.sync_api import expect

from livehist.client.query import Query
from livehist.errors import LivehistError
from livehist.web import cluster_feed
from tests.cluster.web.analyses import MARKUP, fail_until_file_exists, fill_histograms, raise_then_pause
from tests.cluster.web.pages import EVENT_COUNT, check_central_bin, get_card, show_card


def test_page_follows_a_failed_query_that_is_resumed(client, server, page, tmp_path):
    query = client.submit(fail_until_file_exists, {"dy": {"path": str(path := tmp_path / "exists")}})
    page.goto(server.get_url(query.id))
    expect(page.locator(".lh-badge")).to_have_text("failed")
    path.touch()
    query.resume()
    expect(page.locator(".lh-badge")).to_have_text("complete")
    check_central_bin(show_card(page, "met"), f": {2 * EVENT_COUNT} ±")
    with page.expect_download() as download:
        page.get_by_role("button", name="Download ranges").click()
    assert json.loads(download.value.path().read_text())["event_count"] == 2 * EVENT_COUNT


def test_filtered_query_is_listed_once_when_it_is_resumed_and_stopped(server, page, slow_query, monkeypatch):
    monkeypatch.setattr(cluster_feed, "SEARCH_INTERVAL_SECONDS", 3600)
    slow_query.stop()
    page.goto(f"{server.get_url()}#{json.dumps({'search': slow_query.id})}")
    active, ended = (
        get_card(page, title).locator("td a") for title in ("Running and queued queries", "Your recent queries")
    )
    expect(ended).to_have_text(["slow"])
    slow_query.resume()
    expect(active).to_have_count(1)
    assert ended.count() == 0
    slow_query.stop()
    expect(active).to_have_count(0)
    assert ended.count() == 1


def test_error_of_a_deleted_earlier_query_is_cleared_with_the_comparison(client, server, page):
    earlier, later = (client.submit(fill_histograms, "dy") for _ in range(2))
    earlier.result(), later.result()
    earlier.delete()
    page.goto(f"{server.get_url(later.id)}#{json.dumps({'compare': earlier.id})}")
    expect(page.get_by_text("NotFoundError")).to_be_visible()
    page.get_by_label("compare with").select_option("none")
    expect(page.get_by_text("NotFoundError")).to_be_hidden()


def test_slice_that_was_selected_during_an_outage_arrives_after_it(client, server, page, monkeypatch):
    is_down, get_described_view = threading.Event(), Query.get_described_view

    def fail_during_outage(*arguments):
        if is_down.is_set():
            raise LivehistError("no master answers")
        return get_described_view(*arguments)

    monkeypatch.setattr(Query, "get_described_view", fail_during_outage)
    histogram = (query := client.submit(fill_histograms, "dy")).result().outputs[MARKUP]
    page.goto(server.get_url(query.id))
    card = show_card(page, MARKUP)
    is_down.set()
    card.get_by_label("channel", exact=True).select_option("sum")
    expect(page.get_by_text("no master answers")).to_be_visible()
    is_down.clear()
    check_central_bin(card, f"[1, 2): {histogram[sum, 2, 1]:g}")
    expect(page.get_by_text("no master answers")).to_be_hidden()


def test_page_names_exceptions_slow_lines_and_the_awaited_file(client, server, page):
    query = client.submit(raise_then_pause, ["data", "dy"], on_error="skip", chunk_size=EVENT_COUNT, speculation=False)
    page.goto(server.get_url(query.id))
    expect(page.get_by_text(f"4,000 events raised ValueError: {MARKUP}")).to_be_visible()
    expect(get_card(page, "Profile by line")).to_contain_text("time.sleep(0.3)")
    expect(page.get_by_text("The query waits for")).to_contain_text("is processing dy/1.root")
    expect(page.locator(".lh-statistics")).to_contain_text("Time left\N{EN DASH}")
    expect(page.get_by_text("cannot be read")).to_be_hidden()
    query.cancel()


def test_cluster_page_has_the_rate_and_the_losses_of_each_worker(cluster, server, page, slow_query):
    page.goto(server.get_url())
    name = next(node.name for node in cluster.nodes if node.role == "worker")
    cells = get_card(page, "Workers").get_by_role("row").filter(has_text=name).get_by_role("cell")
    expect(cells.nth(4)).to_have_text(re.compile("[1-9]"))
    expect(cells.last).to_have_text("0")
    cluster.kill_node(name)
    expect(cells.last).to_have_text("1")
    cluster.restart_node(name)
    expect(cells.nth(2)).to_have_text("reachable")
    expect(cells.last).to_have_text("1")
