"""A skim, friend or entry list has the values that it was given, whatever the analysis changes afterwards."""

import awkward as ak
import numpy as np
import pytest
import uproot
from coffea.nanoevents import BaseSchema

import livehist
from livehist.coffea import ProcessorAnalysis
from tests.cluster.test_catalog import write_events


def create_outputs(events):
    selected, weights, mask = events[events.x > 0], np.ones(len(events)), np.ones(len(events), bool)
    selected["weight"] = weights
    records = ak.Array({"weight": weights})
    outputs = {
        "selected": livehist.Snapshot(selected, "selected"),
        "columns": livehist.Snapshot({"weight": weights}, "columns"),
        "branches": livehist.Snapshot(events[events.x > 0], "branches"),
        "friend": livehist.Friend(records, "friend"),
        "entries": livehist.EntryList(mask),
    }
    weights *= 2
    events.x.to_numpy()[:] = 0
    mask[0] = False
    selected["weight"] = records["weight"] = 3.0
    return outputs


@pytest.mark.parametrize("analysis", [create_outputs, ProcessorAnalysis(create_outputs, BaseSchema)])
def test_later_changes_do_not_reach_derived_outputs(tmp_path, analysis):
    path, directory = write_events(tmp_path / "a.root", [1, 2]), tmp_path / "derived"
    assert len(livehist.run_local(analysis, path, derived_directory=directory).outputs["entries"]) == 2
    tables = [uproot.open(path)["Events"].arrays() for path in directory.rglob("*.root")]
    assert [table.weight.tolist() for table in tables if "weight" in table.fields] == [[1, 1]] * 3
    assert [table.x.tolist() for table in tables if "x" in table.fields] == [[1, 2]] * 2


@pytest.mark.parametrize("count", [2, 3])
def test_later_changes_do_not_reach_a_ranking(count):
    weights = np.array([3.0, 2.0, 1.0])
    ranking = livehist.TopK({"weight": weights}, "weight", count)
    weights *= 2
    assert ranking.value.weight.tolist() == ranking.keys.tolist() == [3, 2, 1][:count]


def test_later_assignment_does_not_reach_a_column():
    column = livehist.Column(records := ak.Array({"weight": [1.0]}))
    records["weight"] = 2.0
    assert column.value.weight.tolist() == [1]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_assignment_to_the_records_of_a_snapshot_is_refused(tmp_path, is_replaced):
    def write_skim(events):
        snapshot = livehist.Snapshot(events, "skim")
        if is_replaced:
            snapshot.records = ak.Array({"x": [5, 5]})
        else:
            snapshot.records["x"] = 5
        return snapshot

    with pytest.raises(livehist.QueryFailedError, match="records of 'skim' were assigned to"):
        livehist.run_local(write_skim, write_events(tmp_path / "a.root", [1, 2]), derived_directory=tmp_path)
