"""Fixtures for tests of the live pages in Chromium."""

import pytest
from playwright.sync_api import expect, sync_playwright

import livehist
from livehist.web.server import WebServer
from tests.cluster.web.analyses import fill_histograms
from tests.cluster.web.pages import register_dataset

CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def roots(tmp_path_factory):
    return {site: tmp_path_factory.mktemp(site) for site in ("cern", "fnal")}


@pytest.fixture(scope="module")
def cluster(roots):
    settings = {"master": {"memory_limit_bytes": 1}}  # Admits one query at a time.
    with livehist.LocalCluster(roots, workers_per_site=1, wan_rtt_ms=0, node_settings=settings) as cluster:
        yield cluster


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
