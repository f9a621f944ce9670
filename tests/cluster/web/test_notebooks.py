"""The widget in JupyterLab, and notebooks that are read without their kernel."""

import base64
import io
import json
import re
import subprocess
import sys
import time

import matplotlib.image
import nbclient
import nbformat
import pytest
from playwright.sync_api import expect

from tests.cluster.web.analyses import fill_histograms
from tests.cluster.web.pages import check_central_bin, get_card


@pytest.fixture
def build_notebook(cluster, tmp_path, monkeypatch, pytestconfig):
    for name in ("IPYTHONDIR", "JUPYTER_CONFIG_DIR", "JUPYTER_DATA_DIR", "JUPYTER_RUNTIME_DIR"):
        monkeypatch.setenv(name, str(tmp_path / name))
    monkeypatch.setenv("PYTHONPATH", str(pytestconfig.rootpath))
    first_source = (
        "import livehist\nfrom tests.cluster.web.analyses import fill_histograms\n"
        f"client = livehist.connect({cluster.url!r}, {cluster.token!r})\nclient"
    )

    def build_notebook(*sources):
        cells = list(map(nbformat.v4.new_code_cell, [first_source, *sources]))
        return nbformat.v4.new_notebook(cells=cells, metadata={"kernelspec": {"name": "python3", "display_name": ""}})

    return build_notebook


@pytest.fixture
def open_notebook(build_notebook, tmp_path, page):
    options = ["--allow-root", "--no-browser", "--ip=127.0.0.1", "--port=0", "--LabApp.expose_app_in_browser=True"]
    options += ["--LabApp.news_url=None", "--LabApp.check_for_updates_class=jupyterlab.NeverCheckForUpdate"]
    options += ["--LabApp.extension_manager=readonly"]
    options += ["--KernelManager.transport=ipc", "--KernelManager.ip=kernel"]  # Another test can take a TCP port.

    def open_notebook(*sources):
        nbformat.write(build_notebook(*sources), tmp_path / "analysis.ipynb")
        while not list(tmp_path.glob("JUPYTER_RUNTIME_DIR/jpserver-*-open.html")):
            assert process.poll() is None
            time.sleep(0.1)
        server = json.loads(next(tmp_path.glob("JUPYTER_RUNTIME_DIR/jpserver-*.json")).read_text())
        page.goto(f"{server['url']}lab/tree/analysis.ipynb?token={server['token']}")
        expect(page.get_by_text("| Idle")).to_be_visible()
        run_command(page, "notebook:run-all-cells")

    with subprocess.Popen([sys.executable, "-m", "jupyterlab", *options], cwd=tmp_path) as process:
        yield open_notebook
        page.close()  # A kernel that is terminated during a cell can send truncated messages.
        process.terminate()


def run_command(page, name):
    page.evaluate("(name) => { jupyterapp.commands.execute(name); }", name)


def test_executed_notebook_has_an_image_of_the_result_and_informative_displays(client, build_notebook):
    sources = ["query = client.submit(fill_histograms, ['data', 'dy'])\nlivehist.show(query)", "query.result()"]
    notebook = nbclient.execute(build_notebook(*sources, "query", "client.get_dataset('dy')"))
    client_data, image_data, *others = (cell.outputs[-1].data for cell in notebook.cells)
    assert "complete: 16,000 of 16,000 events" in image_data["text/plain"]
    assert matplotlib.image.imread(io.BytesIO(base64.b64decode(image_data["image/png"]))).shape[0] > 600
    assert "Slots at cern" in client_data["text/html"]
    for data, expected_text in zip(others, ["&lt;b id=", "16,000 of 16,000", "8,000"], strict=True):
        assert expected_text in data["text/html"]


def test_widget_is_live_and_stops_the_query_while_a_cell_runs(slow_query, open_notebook, page):
    source = f"query = client.get_query({slow_query.id!r})\nlivehist.show(query)"
    open_notebook(source, "\n" * 150, "print('waiting'.upper())\nprint(query.result().status.upper())")
    expect(page.get_by_text("WAITING", exact=True)).to_be_attached()
    page.evaluate("() => jupyterapp.shell.currentWidget.content.scrollToItem(1, 'start')")
    check_central_bin(get_card(page, "met / dy"), "[40, 60)")
    expect(page.locator(".lh-statistics")).not_to_have_text(page.locator(".lh-statistics").text_content())
    page.get_by_role("button", name="Stop", exact=True).click()
    expect(page.locator(".lh-badge")).to_have_text("stopped")
    expect(page.locator("img[class^=livehist]")).to_be_attached()
    expect(page.locator("img[class^=livehist]")).to_be_hidden()


def rerun_cell(page, index):
    page.evaluate("(index) => { jupyterapp.shell.currentWidget.content.activeCellIndex = index; }", index)
    run_command(page, "notebook:run-cell")


def test_widget_stops_only_earlier_runs_of_its_cell_and_reports_a_kernel_restart(client, open_notebook, page):
    submission = "client.submit(fill_histograms, {'dy': {'delay_seconds': 1}}, chunk_size=2, name='slow')"
    open_notebook(f"runs = [{submission}]", f"runs.append({submission})\nlivehist.show(runs[-1], runs[1])")
    for _ in range(2):
        expect(page.locator(".lh-badge")).to_have_text("queued")
        earlier_id = client.list_queries()[0].id
        rerun_cell(page, 2)
        expect(page.locator(".lh-title")).to_have_text(re.compile(f"queued(?!{earlier_id})"))
    query, superseded, compared, other = (client.get_query(info.id) for info in client.list_queries(4))
    expect(page.get_by_text("Earlier runs of this analysis")).to_contain_text(f"slots: {superseded.id}. ")
    page.get_by_role("button", name="Stop earlier runs").click()
    assert superseded.result(timeout=60).status == "stopped"
    assert [other.get_info().status, compared.get_info().status] == ["running", "queued"]
    compared.cancel(), other.cancel()
    expect(page.locator(".lh-badge")).to_have_text("running")
    page.evaluate("() => jupyterapp.shell.currentWidget.sessionContext.restartKernel()")
    expect(page.get_by_text("No kernel updates this view")).to_contain_text(query.id)
    expect(page.get_by_role("button", name="Stop", exact=True)).to_be_hidden()
    query.cancel()


def test_widget_reports_that_a_temporary_cluster_ends_with_its_kernel(client, roots, open_notebook, page):
    open_notebook(
        f"client = livehist.LocalCluster({{'cern': {str(roots['cern'])!r}}}, workers_per_site=1).connect()\n"
        "livehist.show(client.submit(fill_histograms, 'dy/*.root'))"
    )
    expect(page.locator(".lh-badge")).to_have_text("complete")
    page.evaluate("() => jupyterapp.shell.currentWidget.sessionContext.restartKernel()")
    expect(page.get_by_text("No kernel updates this view")).to_contain_text("so has its LocalCluster")


def test_query_display_has_the_current_status(client, slow_query):
    client.get_query(slow_query.id).stop()
    assert "stopped" in slow_query._repr_html_()


def test_notebook_stores_live_and_final_images_after_a_reload(slow_query, open_notebook, page, tmp_path):
    def save_notebook(expected_text):
        is_stored = "(text) => JSON.stringify(jupyterapp.shell.currentWidget.model.toJSON()).includes(text)"
        page.wait_for_function(is_stored, arg=expected_text, timeout=60_000)
        page.evaluate("() => jupyterapp.shell.currentWidget.context.save()")
        return nbformat.read(tmp_path / "analysis.ipynb", 4).cells[1].outputs[-1].data

    open_notebook(f"livehist.show(client.get_query({slow_query.id!r}))")
    save_notebook("running: ")
    page.reload()
    expect(page.locator(".lh-badge")).to_have_text("running")
    event_count, image = slow_query.get_info().event_count, page.locator("img[class^=livehist]")
    while int(re.search(r"([\d,]+) of", text := image.get_attribute("alt"))[1].replace(",", "")) <= event_count:
        expect(image).not_to_have_attribute("alt", text)
    saved_text = save_notebook("running: ")["text/plain"]
    assert int(re.search(r"([\d,]+) of", saved_text)[1].replace(",", "")) > event_count
    slow_query.stop()
    assert f"stopped: {slow_query.result().event_count:,} of" in save_notebook("stopped: ")["text/plain"]


def test_stored_image_has_the_comparison(client, build_notebook):
    earlier, later = (client.submit(fill_histograms, names) for names in (["data", "dy"], "dy"))
    later.result()
    sources = [
        f"livehist.show(client.get_query({later.id!r}), {compare})"
        for compare in ("None", f"client.get_query({earlier.id!r})", "None")
    ]
    cells = nbclient.execute(build_notebook(*sources)).cells[1:]
    plain, compared, repeated = (cell.outputs[-1].data["image/png"] for cell in cells)
    assert plain == repeated != compared


def test_stored_image_follows_the_log_toggle_and_reruns_print_nothing(client, open_notebook, page):
    open_notebook("import gc, time\ntime.sleep(0.3)\ngc.collect()\nlivehist.show(client.submit(fill_histograms, 'dy'))")
    image, title = page.locator("img[class^=livehist]"), page.locator(".lh-title")
    expect(image).to_have_attribute("alt", re.compile("complete"))
    linear_source = image.get_attribute("src")
    get_card(page, "met / dy").get_by_label("log", exact=True).check()
    expect(image).not_to_have_attribute("src", linear_source)
    for _ in range(5):
        query_id = client.list_queries()[0].id
        rerun_cell(page, 1)
        expect(title).to_have_text(re.compile(f"complete(?!{query_id})"))
        assert "Task was destroyed" not in page.locator(".jp-Notebook").text_content()
