"""The main job through real clusters, against plain uproot and `run_local`."""

import time

import awkward as ak
import hist
import numpy as np
import pytest
import uproot

import livehist
from livehist.testing.generator import generate_dataset

SITES = ["cern", "desy", "fnal", "in2p3", "infn", "ral"]
CHUNK_SIZE = 700


@pytest.fixture(scope="module")
def roots(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    roots = {site: directory / site for site in SITES}
    options = {"file_count": 24, "event_count": 2000, "cluster_size": 500, "size_spread": 0.6}
    generate_dataset(roots, "dy", placement_skew=0.5, replica_fraction=0.3, **options)
    generate_dataset(dict.fromkeys(SITES, directory / "all"), "dy", placement_skew=0.5, **options)
    return roots


def fill_met(events):
    met = hist.Hist.new.Reg(100, 0, 200).Weight().fill(events.MET_pt, weight=events.genWeight)
    return {"met": met, "event_numbers": events.event.to_list()}


def fill_met_slowly(events):
    time.sleep(0.3)
    return fill_met(events)


def fill_wide_weights(events):
    weight = events.genWeight.to_numpy() * np.exp(8 * events.MET_phi.to_numpy().astype(np.float64))
    return {
        "met": hist.Hist.new.Reg(20, 0, 200).Weight().fill(events.MET_pt, weight=weight),
        "profile": hist.Hist.new.Reg(5, 0, 200)
        .WeightedMean()
        .fill(events.MET_pt, weight=weight, sample=events.MET_phi),
        "weight_sum": float(weight.sum()),
    }


def read_ranges(roots, ranges):
    arrays = []
    for item in ranges:
        path = next(root / item.file for root in roots.values() if (root / item.file).exists())
        with uproot.open(path) as file:
            columns = ["MET_pt", "genWeight", "event"]
            arrays.append(file["Events"].arrays(columns, entry_start=item.start, entry_stop=item.stop))
    return ak.concatenate(arrays)


def test_every_view_of_six_sites_equals_uproot_over_its_ranges(roots):
    with livehist.LocalCluster(roots, workers_per_site=1) as cluster:
        client = cluster.connect()
        client.register_dataset("dy", "dy/**/*.root")
        query = client.submit(fill_met_slowly, "dy", chunk_size=CHUNK_SIZE, view_interval=0.5)
        views = [view for view in query.iter_views() if view.event_count]
    assert len(views) >= 3
    assert [view.event_count for view in views] == sorted(view.event_count for view in views)
    assert (views[-1].status, views[-1].event_count) == ("complete", views[-1].total_event_count)
    for view in views:
        expected = fill_met(read_ranges(roots, view.coverage))
        assert view.outputs["event_numbers"] == expected["event_numbers"]
        assert view.event_count == len(set(expected["event_numbers"]))
        np.testing.assert_allclose(view.outputs["met"].values(flow=True), expected["met"].values(flow=True), atol=1e-9)


@pytest.mark.parametrize("worker_count", [1, 6, 24])
def test_weighted_results_are_bit_identical_to_run_local(roots, worker_count):
    single_root = roots["cern"].parent / "all"
    expected = livehist.run_local(fill_wide_weights, {"dy": "dy/*.root"}, root=single_root, chunk_size=CHUNK_SIZE)
    sites = roots if worker_count > 1 else {"cern": single_root}
    with livehist.LocalCluster(sites, workers_per_site=worker_count // len(sites)) as cluster:
        client = cluster.connect()
        client.register_dataset("dy", "dy/*.root")
        actual = client.submit(fill_wide_weights, "dy", chunk_size=CHUNK_SIZE).result(timeout=300)
    assert actual.coverage == expected.coverage
    assert actual.outputs["weight_sum"] == expected.outputs["weight_sum"]
    for key in ("met", "profile"):
        assert actual.outputs[key].view(flow=True).tobytes() == expected.outputs[key].view(flow=True).tobytes()
