"""Estimates from partial views and from `sample=`, on files whose contents and costs differ."""

import time
from collections import Counter

import hist
import numpy as np
import pytest

import livehist
from livehist.model.client_messages import OutputSelection
from livehist.testing.generator import generate_dataset

FILE_COUNTS = {"data": 150, "ttbar": 50}
EVENTS_PER_FILE = 2000


def count_jets(events):
    name, jet_counts = events.metadata["dataset"], events.nJet.to_numpy()
    time.sleep(events.metadata.get("seconds_per_jet", 0) * jet_counts.sum())
    by_category = hist.Hist.new.StrCat([], growth=True).StrCat([], growth=True).Int(0, 8).Weight()
    by_category.fill(name, f"file {events.run[0] % 3}", jet_counts).fill(name, "all", jet_counts)
    return {
        name: {"jets": hist.Hist.new.Int(0, 8).Int64().fill(jet_counts), "events": len(events)},
        "by_category": by_category,
        "mixed": len(events),
        "highest": {name: livehist.Max(jet_counts)},
    }


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("events")
    for name, count in FILE_COUNTS.items():
        options = {"event_count": EVENTS_PER_FILE, "jet_spread": 0.9, "cluster_size": 500, "process_count": 2}
        generate_dataset({"site": root}, name, file_count=count, seed=count, **options)
    return root


@pytest.fixture(scope="module")
def client(root):
    """With one slot, every live view covers a prefix of the same order, whatever the timing."""
    with livehist.LocalCluster({"site": root}, workers_per_site=1) as cluster:
        client = cluster.connect()
        for name in FILE_COUNTS:
            client.register_dataset(name, f"{name}/*.root")
        yield client


@pytest.fixture(scope="module")
def result(client):
    return client.submit(count_jets, list(FILE_COUNTS)).result()


def check_estimates(view, result):
    assert sorted(view.unscaled_paths) == [("highest", "data"), ("highest", "ttbar"), ("mixed",)]
    assert view.scaled_outputs["mixed"] == view.event_count
    for name, file_count in FILE_COUNTS.items():
        assert view.scaled_outputs[name]["events"] == pytest.approx(file_count * EVENTS_PER_FILE)
        estimate, exact = view.scaled_outputs[name]["jets"], view.outputs[name]["jets"]
        pulls = (estimate.values() - result.outputs[name]["jets"].values()) / np.sqrt(estimate.variances())
        assert np.abs(pulls).max() < 3.5
        assert estimate[0].variance > 10 * estimate[0].value ** 2 / exact[0]  # Files differ far more than events.
        np.testing.assert_allclose(view.scaled_outputs["by_category"][name, "all", :].variances(), estimate.variances())


def test_complete_view_is_not_scaled(result):
    assert result.scaled_outputs is result.outputs and result.unscaled_paths == []


def test_sample_is_spread_reproducible_and_equal_to_run_local(client, root, result):
    view = client.submit(count_jets, list(FILE_COUNTS), sample=0.1).result()
    local_view = livehist.run_local(count_jets, {name: f"{name}/*.root" for name in FILE_COUNTS}, root=root, sample=0.1)
    assert view.event_counts_by_dataset == {"data": (30_000, 30_000), "ttbar": (10_000, 10_000)}
    file_indexes = [int(item.file[-11:-5]) for item in view.coverage if item.dataset == "data"]
    assert np.diff([0, *file_indexes, FILE_COUNTS["data"]]).max() <= 10
    assert view.coverage == local_view.coverage
    assert view.scaled_outputs["by_category"] == local_view.scaled_outputs["by_category"]
    check_estimates(view, result)


def test_instance_with_its_own_addition_is_not_scaled(client):
    class Highest(float):
        def __add__(self, other):
            return Highest(max(self, other))

    view = client.submit(lambda events: {"highest": Highest(7)}, "ttbar", sample=0.1).result()
    assert (view.scaled_outputs, view.unscaled_paths) == ({"highest": 7}, [("highest",)])


def test_slice_has_the_errors_of_its_bins(client):
    query = client.submit(count_jets, list(FILE_COUNTS), sample=0.1)
    whole = query.result().scaled_outputs["by_category"]
    for index in range(4):
        view = query.get_view(outputs=[OutputSelection(("by_category",), ("keep", index, "keep"))])
        np.testing.assert_allclose(view.scaled_outputs["by_category"].variances(), whole[:, index, :].variances())


def test_live_view_at_a_tenth_is_representative_although_cost_follows_content(client, result):
    datasets = {name: {"seconds_per_jet": 2e-5} for name in FILE_COUNTS}
    query = client.submit(count_jets, datasets, chunk_size=500, view_interval=0.2)
    view = next(view for view in query.iter_views() if view.event_count >= view.total_event_count / 10)
    query.cancel()
    data_fraction, ttbar_fraction = (count / total for count, total in view.event_counts_by_dataset.values())
    assert data_fraction == pytest.approx(ttbar_fraction, rel=0.2)
    check_estimates(view, result)


def test_split_chunks_do_not_inflate_errors_and_dicts_keep_their_class(client, root):
    def fill_independent_values(events):
        histogram = hist.Hist.new.Reg(50, 0, 1).Weight().fill(np.random.random(len(events)))
        return {"histogram": histogram, "cutflow": Counter(all=len(events))}

    splits = [
        ("ttbar", file.name, entry, file.fingerprint.hex())
        for file in client.list_files("ttbar")
        for entry in range(0, EVENTS_PER_FILE, 100)
    ]
    view = livehist.run_local(fill_independent_values, {"ttbar": "ttbar/*.root"}, root=root, sample=0.1, splits=splits)
    expected_variance = 100 * view.event_count
    assert view.scaled_outputs["histogram"].sum().variance == pytest.approx(expected_variance, rel=0.2)
    assert view.scaled_outputs["cutflow"].total() == 10 * view.outputs["cutflow"].total() == 100_000


def test_output_that_two_data_sets_fill_under_one_name_is_scaled_only_at_equal_coverage(client):
    def count_events(events):
        name, count = events.metadata["dataset"], len(events)

        def fill_histogram(*labels):
            return hist.Hist.new.StrCat([*FILE_COUNTS, "all"]).Weight().fill(labels, weight=count)

        return {
            "shared category": fill_histogram("data"),
            "other category": fill_histogram(name, "all"),
            "own category": fill_histogram(name),
            "shared key": {"data": count},
            "own key": dict.fromkeys(FILE_COUNTS, 0) | {name: count},
        }

    query = client.submit(count_events, list(FILE_COUNTS), max_events=4000)
    view = query.result()
    assert view.unscaled_paths == [("shared category",), ("other category",), ("shared key", "data")]
    assert view.scaled_outputs["own category"].values().tolist() == [300_000, 100_000, 0]
    assert view.scaled_outputs["own key"] == {"data": 300_000, "ttbar": 100_000}
    assert query.get_view(outputs=["shared key"]).unscaled_paths == [("shared key", "data")]
    view = client.submit(count_events, list(FILE_COUNTS), sample=0.1).result()
    assert view.scaled_outputs["shared category"]["data"].value == 400_000
