"""The live pages in Chromium, and the widget in a Jupyter kernel, against a real cluster."""

import json
import re
import urllib.error
import urllib.request

import pytest
from jupyter_client.kernelspec import KernelSpecManager
from jupyter_client.manager import KernelManager
from playwright.sync_api import expect, sync_playwright

import livehist
from livehist.testing.generator import write_file
from livehist.web.query_feed import QueryFeed
from livehist.web.server import WebServer
from tests.cluster.web_analyses import MARKUP, fill_histograms, fill_many_histograms, raise_markup_error

EVENT_COUNT = 4000
CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]
FIRST_SERIES_COLOR = "#3f90da"

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def roots(tmp_path_factory):
    return {site: tmp_path_factory.mktemp(site) for site in ("cern", "fnal")}


@pytest.fixture(scope="module")
def cluster(roots):
    settings = {"master": {"memory_limit_bytes": 1}}  # Admits one query at a time.
    with livehist.LocalCluster(roots, workers_per_site=1, wan_rtt_ms=0, node_settings=settings) as cluster:
        yield cluster


def register_dataset(client, roots, name, seed):
    for index, root in enumerate(roots.values()):
        write_file(root / name / f"{index}.root", seed=seed, file_index=index, event_count=EVENT_COUNT)
    client.register_dataset(name, f"{name}/*.root")


@pytest.fixture(scope="module")
def client(cluster, roots):
    client = cluster.connect()
    for seed, name in enumerate(["data", "dy"]):
        register_dataset(client, roots, name, seed)
    return client


@pytest.fixture(scope="module")
def server(client):
    with WebServer(client) as server:
        yield server


@pytest.fixture(scope="module")
def browser(require_program):
    executable_path = require_program("chromium")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path, args=CHROMIUM_ARGUMENTS)


@pytest.fixture
def page(browser):
    """A page that fails its test on a script error or a violation of the content security policy."""
    errors = []
    with browser.new_context(viewport={"width": 1500, "height": 900}) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.add_init_script("addEventListener('securitypolicyviolation', (event) => reportError(event.blockedURI))")
        yield page
    assert errors == []


@pytest.fixture
def slow_query(client):
    query = client.submit(fill_histograms, {"dy": {"delay_seconds": 0.2}}, chunk_size=2, name="slow")
    yield query
    if not query.get_info().status.is_final:
        query.cancel()


def get_card(page, title):
    return page.get_by_role("region", name=title, exact=True)


def check_central_bin(card, expected_text):
    expect(card).to_have_attribute("aria-busy", "false")
    card.locator(".lh-pointer-area").hover()
    expect(card.locator(".lh-readout")).to_contain_text(expected_text)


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
    page.get_by_role("button", name="Stop").click()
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


@pytest.fixture
def kernel(tmp_path, monkeypatch):
    monkeypatch.setenv("IPYTHONDIR", str(tmp_path))
    specifications = KernelSpecManager(kernel_dirs=[])  # Leaves only the kernel of this interpreter.
    manager = KernelManager(kernel_spec_manager=specifications, connection_file=str(tmp_path / "kernel.json"))
    manager.start_kernel()
    kernel = manager.client()
    try:
        kernel.start_channels()
        kernel.wait_for_ready(timeout=60)
        yield kernel
    finally:
        kernel.stop_channels()
        manager.shutdown_kernel(now=True)


def receive_widget_view(kernel, is_expected):
    """Return the comm ID and the first update of the `view` trait that satisfies `is_expected`."""
    while True:
        message = kernel.get_iopub_msg(timeout=60)
        assert message["msg_type"] != "error", message["content"]
        text = message["content"].get("data", {}).get("state", {}).get("view")
        if text and is_expected(view := json.loads(text)):
            return message["content"]["comm_id"], view


def test_widget_updates_in_a_kernel_and_stops_the_query(cluster, slow_query, kernel):
    kernel.execute(f"import livehist; client = livehist.connect({cluster.url!r}, {cluster.token!r})")
    kernel.execute(f"livehist.show(client.get_query({slow_query.id!r}))")
    comm_id, _ = receive_widget_view(kernel, lambda view: view["slices"])
    data = {"method": "custom", "content": json.dumps({"type": "control", "action": "stop"})}
    kernel.shell_channel.send(kernel.session.msg("comm_msg", {"comm_id": comm_id, "data": data}))
    _, view = receive_widget_view(kernel, lambda view: view["summary"]["status"] == "stopped")
    assert view["slices"][0]["series"][0]["values"] == slow_query.result().outputs["met"]["dy"].values().tolist()
