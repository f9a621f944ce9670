"""The cases of docs/internals/known-failure-modes.md that no other test takes through a cluster."""

import json
import os
import re
import signal
import sys
import time
from pathlib import Path

import awkward as ak
import hist
import numpy as np
import psutil
import pytest
import uproot

import livehist
from livehist.environment import profile
from livehist.errors import VersionMismatchError
from tests.event_files import build_columns, write_parquet, write_rntuple, write_ttree
from tests.storage_servers import start_https_server
from tests.unit.execution_fixtures import create_project  # noqa: F401

REPOSITORY = Path(__file__).parents[2]
SITES = ("cern", "fnal")
TIMEOUT = 120


@pytest.fixture(scope="module")
def roots(tmp_path_factory):
    return {site: tmp_path_factory.mktemp(site) for site in SITES}


@pytest.fixture(scope="module")
def https_server(tmp_path_factory, require_program):
    directory = tmp_path_factory.mktemp("https")
    with pytest.MonkeyPatch.context() as patch, start_https_server(directory, patch, require_program) as server:
        yield server


@pytest.fixture(scope="module")
def cluster(roots, https_server):
    with livehist.LocalCluster(roots, workers_per_site=2, wan_rtt_ms=0, execution_log=True) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster, roots):
    """Data set "single" has 40 files, and file i has the one entry x = i."""
    for index in range(40):
        write_tree(roots[SITES[index % 2]] / f"single_{index:02}.root", x=[index])
    client = cluster.connect()
    client.register_dataset("single", "single_*.root")
    return client


def write_tree(path, **columns):
    with uproot.recreate(path) as file:
        file.mktree("Events", dict.fromkeys(columns, "int64")).extend(columns)


def compute_outputs(client, analysis, dataset="single", **options):
    return client.submit(analysis, dataset, **options).result(TIMEOUT).outputs


def list_values(events):
    return events.x.tolist()


def list_values_slowly(events):
    time.sleep(0.2)
    return events.x.tolist()


def list_executed_files(cluster, query):
    lines = [line for path in cluster.execution_log_directory.iterdir() for line in path.read_text().splitlines()]
    return [record["file"] for record in map(json.loads, lines) if record["query_id"] == query.id]


def test_documented_tests_exist():
    names = set(re.findall(r"`(test_\w+)`", (REPOSITORY / "docs/internals/known-failure-modes.md").read_text()))
    source = "".join(path.read_text() for path in (REPOSITORY / "tests").rglob("test_*.py"))
    assert names and not names - set(re.findall(r"def (test_\w+)", source))


def test_files_with_fewer_entries_than_workers_count_once(client):
    view = client.submit(list_values, "single").result(TIMEOUT)
    assert view.outputs == list(range(40))
    assert view.coverage == [("single", f"single_{index:02}.root", 0, 1) for index in range(40)]


@pytest.mark.parametrize("write_file", [write_ttree, write_rntuple, write_parquet])
def test_jagged_values_stay_with_their_events_in_any_range(client, roots, write_file):
    columns = build_columns()
    client.register_dataset("jagged", write_file(roots["cern"] / write_file.__name__, columns))
    actual = compute_outputs(client, lambda events: events[["event", "Muon_pt"]].tolist(), "jagged", chunk_size=137)
    assert actual == columns[["event", "Muon_pt"]].tolist()


def test_edited_metadata_applies_to_the_next_query(client):
    for year in (2017, 2018):
        client.register_dataset("edited", "single_00.root", metadata={"year": year})
        assert compute_outputs(client, lambda events: events.metadata["year"], "edited") == year


def test_transient_read_errors_are_retried_and_a_caught_refusal_is_reported(client, https_server):
    def ignore_errors(events):
        try:
            return events.x.tolist()
        except Exception:
            return []

    write_tree(https_server.directory / "remote.root", x=[1, 2])
    https_server.faults += [503, "redirect", "truncate"]
    client.register_dataset("remote", f"{https_server.url}/remote.root")
    https_server.faults += [503, "redirect", "truncate"]
    assert (compute_outputs(client, ignore_errors, "remote"), https_server.faults) == ([1, 2], [])
    https_server.faults += [403] * 1000
    with pytest.raises(livehist.IncompleteResultError, match=r"remote\.root \[0, 2\).*status 403"):
        compute_outputs(client, ignore_errors, "remote", unavailable_timeout=0)


def test_large_outputs_are_merged_before_they_leave_a_site(cluster, client):
    """Unmerged, a site's 20 incompressible outputs of 2 MB would occupy its link for 40 s, and its sum for 2 s."""
    values = np.random.default_rng(1).integers(1 << 50, size=300_000)
    cluster.set_link("livehist-control", mbit_s=8)
    try:
        query = client.submit(lambda _: np.random.default_rng(1).integers(1 << 50, size=300_000), "single")
        view = query.result(TIMEOUT)
    finally:
        cluster.set_link("livehist-control", mbit_s=1000)
    np.testing.assert_array_equal(view.outputs, values * 40)
    assert view.sequence <= 10


def test_growing_categories_merge_by_label_in_sequential_order(client):
    def fill_label(events):
        return hist.Hist.new.StrCat([], growth=True).Double().fill([str(9 - events.x[0] % 10)])

    histogram = compute_outputs(client, fill_label)
    assert (list(histogram.axes[0]), histogram.values().tolist()) == (list("9876543210"), [4] * 10)


def fill_growing_axis(events):
    return {"spectrum": hist.Hist.new.Reg(2, 0, 1, growth=True).Double().fill(events.x)}


def fill_oversized_product(events):
    axes = [hist.axis.IntCategory([], growth=True) for _ in range(3)]
    return {"spectrum": hist.Hist(*axes, hist.axis.Regular(10_000, 0, 40)).fill(*[events.x] * 4)}


def fill_binning_of_site(events):
    return {"spectrum": hist.Hist.new.Reg(2 + events.x[0] % 2, 0, 1).Double()}


@pytest.mark.parametrize("analysis", [fill_growing_axis, fill_oversized_product, fill_binning_of_site])
def test_unmergeable_histogram_is_named_and_fails_only_its_query(client, analysis):
    other_query = client.submit(list_values, "single")
    with pytest.raises(livehist.QueryFailedError, match="spectrum"):
        compute_outputs(client, analysis)
    assert other_query.result(TIMEOUT).outputs == list(range(40))


def test_quick_run_opens_only_the_files_that_it_needs(client, roots):
    for index in range(2):
        write_tree(roots["cern"] / f"quick_{index}.root", x=[index, 9])
    client.register_dataset("quick", "quick_*.root")
    (roots["cern"] / "quick_1.root").unlink()
    assert compute_outputs(client, list_values, "quick", max_events=1) == [0]


def test_unchanged_files_are_not_parsed_again(cluster, client):
    def read_without_uproot(events):
        uproot.reading.ReadOnlyFile.__init__ = None
        return events.x.tolist()

    def read_index_contents():
        return {path: path.stat().st_mtime_ns for path in cluster.state_directory.glob("indexes/**/*.index")}

    expected = read_index_contents()
    client.refresh_dataset("single")
    assert compute_outputs(client, read_without_uproot) == list(range(40))
    assert read_index_contents() == expected != {}


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_query_ends_without_a_worker_that_holds_outputs(cluster, client, signal_number):
    query = client.submit(list_values_slowly, "single", view_interval=0.1)
    assert next(query.iter_views()).status == "running"
    os.kill(cluster.get_node("worker-fnal-1").pid, signal_number)
    try:
        assert query.result(TIMEOUT).outputs == list(range(40))
    finally:
        cluster.restart_node("worker-fnal-1")


def test_resume_processes_only_the_missing_ranges(cluster, client):
    cluster.partition_site("fnal")
    try:
        query = client.submit(list_values, "single", unavailable_timeout=0)
        with pytest.raises(livehist.IncompleteResultError) as raised:
            query.result(TIMEOUT)
    finally:
        cluster.heal_network()
    view = raised.value.view
    assert (view.outputs, view.event_counts_by_dataset) == (list(range(0, 40, 2)), {"single": (20, 40)})
    executed_before = list_executed_files(cluster, query)
    while not all(site.is_reachable for site in client.get_cluster_status().sites):
        time.sleep(0.1)
    query.resume()
    assert query.result(TIMEOUT).outputs == list(range(40))
    executed_after = list_executed_files(cluster, query)
    assert all(executed_after.count(item.file) == executed_before.count(item.file) for item in view.coverage)


def test_memory_does_not_grow_with_the_files_read(client, roots):
    def measure_memory(events):
        assert ak.sum(events.x) > 0
        process = psutil.Process()
        return {process.pid: [(process.memory_info().rss, process.num_fds())]}

    write_tree(roots["cern"] / "memory_0.root", x=np.ones(500_000, np.int64))
    for index in range(1, 600):
        os.link(roots["cern"] / "memory_0.root", roots["cern"] / f"memory_{index}.root")
    client.register_dataset("memory", "memory_*.root", allow_duplicates=True)
    samples = max(compute_outputs(client, measure_memory, "memory", chunk_size=500_000).values(), key=len)
    byte_growth, descriptor_growth = np.ptp(samples, axis=0)
    assert len(samples) >= 150  # 600 MB of columns
    assert byte_growth < 100e6 and descriptor_growth < 50


def test_local_module_is_shipped_and_never_stale_and_a_missing_one_is_named(client, project):
    analysis = project.load_cell("def process(events):\n import selection\n return {selection.CUT}")
    with pytest.raises(livehist.QueryFailedError, match="'selection' is neither installed"):
        compute_outputs(client, analysis)
    for cut in (20, 30):
        project.write_file("selection.py", f"CUT = {cut}")
        assert compute_outputs(client, analysis) == {cut}


def test_client_with_another_python_version_is_refused(client, monkeypatch):
    client_profile = profile.get_profile() | {"python": "3.99"}
    monkeypatch.setattr(profile, "get_profile", lambda: client_profile)
    with pytest.raises(VersionMismatchError, match=rf"(?=.*3\.99).*3\.{sys.version_info.minor}"):
        client.submit(len, "single")


def test_branch_that_one_file_lacks_is_named_or_has_a_default(client, roots):
    write_tree(roots["cern"] / "branches_0.root", x=[1], HLT_Mu50=[1])
    write_tree(roots["cern"] / "branches_1.root", x=[2], HLT_Mu55=[1])
    client.register_dataset("branches", "branches_*.root")
    with pytest.raises(livehist.QueryFailedError, match=r"'HLT_Mu50' in branches_1\.root.*'HLT_Mu55'"):
        compute_outputs(client, lambda events: ak.sum(events.HLT_Mu50), "branches")
    assert compute_outputs(client, lambda events: [np.sum(getattr(events, "HLT_Mu50", 0))], "branches") == [1, 0]


def test_highest_cycle_is_the_default(client, roots):
    with uproot.recreate(roots["cern"] / "cycles.root") as file:
        for values in ([1], [1, 2]):
            file.mktree("Events", {"x": "int64"}).extend({"x": values})
    for tree, expected in [("Events", [1, 2]), ("Events;1", [1])]:
        client.register_dataset("cycles", "cycles.root", tree)
        assert compute_outputs(client, list_values, "cycles") == expected
