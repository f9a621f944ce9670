"""`sum_runs` counts each file's `Runs` tree once, in proportion to the coverage."""

import math

import awkward as ak
import numpy as np
import pytest
import uproot
from coffea.nanoevents import BaseSchema

import livehist

ENTRY_COUNT_BY_NAME = {"a.root": 700, "b.root": 0, "c.root": 300}
WEIGHTS_BY_NAME = {"a.root": [0.1, 1399.9], "b.root": [1 / 3], "c.root": [600.0]}
TOTAL_WEIGHT = math.fsum(map(sum, WEIGHTS_BY_NAME.values()))


def write_skim(path, entry_count, weights):
    runs = {
        "genEventSumw": np.array(weights),
        "genEventCount": np.full(len(weights), 1001),
        "LHEScaleSumw": ak.Array([[0.5, 1.0, 2.0]] * len(weights)),
    }
    with uproot.recreate(path) as file:
        tree = file.mktree("Events", {"x": np.float64})
        if entry_count:
            tree.extend({"x": np.ones(entry_count)})
        file.mktree("Runs", runs)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("skims")
    for name, entry_count in ENTRY_COUNT_BY_NAME.items():
        write_skim(directory / name, entry_count, WEIGHTS_BY_NAME[name])
    return directory


@pytest.fixture(scope="module")
def client(directory):
    with livehist.LocalCluster({"cern": directory}, workers_per_site=1, slots_per_worker=2) as cluster:
        client = cluster.connect()
        client.register_dataset("skim", "?.root")
        yield client


def sum_weights(events):
    return {
        "sumw": livehist.sum_runs(events),
        "count": livehist.sum_runs(events, "genEventCount"),
        "scales": livehist.sum_runs(events, "LHEScaleSumw", weight="genEventSumw"),
        "x": ak.sum(events.x),
    }


@pytest.mark.parametrize("chunk_size", [37, 1000])
def test_each_file_counts_once_at_any_chunk_size(client, directory, chunk_size):
    options = {"chunk_size": chunk_size, "empty_files": True}
    local_view = livehist.run_local(sum_weights, {"skim": ["?.root"]}, root=directory, **options)
    for view in (client.submit(sum_weights, "skim", **options).result(), local_view):
        assert view.outputs.pop("scales").tolist() == [TOTAL_WEIGHT / 2, TOTAL_WEIGHT, TOTAL_WEIGHT * 2]
        assert view.outputs == {"sumw": TOTAL_WEIGHT, "count": 4004, "x": 1000}
        assert ("skim", "b.root", 0, 0) in view.coverage


@pytest.mark.parametrize("limits", [{"sample": 0.2}, {"fraction": 0.2}])
def test_sum_follows_the_coverage(client, limits):
    view = client.submit(sum_weights, "skim", chunk_size=37, empty_files=True, **limits).result()
    assert (view.outputs["x"], view.outputs["sumw"]) == (200, pytest.approx(TOTAL_WEIGHT / 5))
    assert view.scaled_outputs["sumw"] == pytest.approx(TOTAL_WEIGHT)


@pytest.mark.parametrize("limits", [{"sample": 0.05}, {"fraction": 0.3}, {"max_events": 1}])
def test_empty_files_count_in_proportion(tmp_path, limits):
    for index, entry_count in enumerate([100, 0, 0, 0, 0]):
        write_skim(tmp_path / f"{index}.root", entry_count, [1000.0])
    outputs = livehist.run_local(
        sum_weights, tmp_path / "*.root", empty_files=True, allow_duplicates=True, **limits
    ).outputs
    assert outputs["sumw"] == pytest.approx(50 * outputs["x"])


def test_query_is_incomplete_until_an_empty_file_is_read(client, directory):
    write_skim(path := directory / "empty.root", 0, [5.0])
    client.register_dataset("moved", ["empty.root", "c.root"])
    moved_path = path.rename(directory / "moved")
    query = client.submit(livehist.sum_runs, "moved", empty_files=True, unavailable_timeout=0)
    with pytest.raises(livehist.IncompleteResultError, match=r"empty\.root"):
        query.result()
    moved_path.rename(path)
    query.resume()
    assert query.result().outputs == 605


@pytest.mark.parametrize(
    ("branch", "options", "message"),
    [
        ("genEventSumw", {}, "submit with empty_files=True"),
        ("genEventSumw", {"entries": [("skim", "a.root", 0, 5)]}, "not valid with entries="),
        ("absent", {"empty_files": True}, "no tree 'Runs' with the branches .'absent'."),
    ],
)
def test_sum_that_would_be_wrong_is_refused(client, branch, options, message):
    with pytest.raises(livehist.QueryFailedError, match=message):
        client.submit(lambda events: livehist.sum_runs(events, branch), "skim", **options).result()


def test_processor_sees_the_runs_of_every_file(client):
    def process(events):
        runs = events.attrs["@events_factory"].file_handle["Runs"]
        file_sum = ak.sum(runs["genEventSumw"].array()) if events.metadata["entrystart"] == 0 else 0.0
        return {"file_handle": file_sum, "sum_runs": livehist.sum_runs(events[:1])}

    output = livehist.coffea.Runner(client, BaseSchema, 100)({"skim": ["?.root"]}, process)
    assert output == {"file_handle": TOTAL_WEIGHT, "sum_runs": TOTAL_WEIGHT}


def test_subset_of_work_items_includes_its_empty_file(client):
    runner = livehist.coffea.Runner(client, BaseSchema, 100)
    items = [item for item in runner.preprocess({"skim": ["?.root"]}) if item.entrystart == 0]
    result = runner.run(items, lambda events: {events.metadata["filename"]: len(events)})
    assert (result["out"], result["processed"]) == ({"a.root": 100, "b.root": 0, "c.root": 100}, set(items))
