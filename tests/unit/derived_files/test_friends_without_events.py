"""The call on no events has the columns of the query's friends."""

import numpy as np
import pytest
import uproot

import livehist
from tests.cluster.test_catalog import write_events


@pytest.mark.parametrize("first_values", [[], [1, 2]])
def test_skim_of_an_empty_entry_list_has_the_columns_of_a_friend(tmp_path, monkeypatch, first_values):
    monkeypatch.chdir(tmp_path)
    paths = [write_events(tmp_path / "a.root", first_values), write_events(tmp_path / "b.root", [3, 4])]
    livehist.run_local(lambda events: livehist.Friend({"score": events.x * 0.5}, "scores"), paths)
    for threshold, expected in [(3, [2.0]), (4, [])]:
        entries = livehist.run_local(lambda events, cut=threshold: livehist.EntryList(events.x > cut), paths).outputs
        livehist.run_local(
            lambda events: livehist.Snapshot({"score": events.score}, "skim", replace=True),
            paths,
            friends=["scores"],
            entries=entries,
        )
        scores = [uproot.open(path)["Events"].arrays().score for path in tmp_path.glob("livehist-derived/skim/*.root")]
        assert np.concatenate(scores).tolist() == expected
