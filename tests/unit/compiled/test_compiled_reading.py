"""Compiled functions over the lazy events of a real file."""

from contextlib import closing

import awkward as ak
import numpy as np
import pyarrow.parquet
import pytest
import uproot

import livehist
from livehist.events.columns import ChunkColumns
from livehist.events.files import describe_file
from livehist.events.lazy_events import build_events
from livehist.events.reader import EventReader
from livehist.events.sources import open_source
from livehist.testing.generator import write_file


@livehist.jit
def sum_values(events):
    """The code also mentions the names in Muon_eta and Jet_pt, but does not use these columns."""
    totals = np.zeros(3)
    for event in events:
        totals[0] += event.MET_pt
        for muon in event.Muon:
            totals[1] += muon.pt
        for jet in event.Jet:
            totals[2] += jet.eta
    return totals


def open_events(path):
    file = describe_file(str(path), path.name, "Events", None)
    with closing(open_source(str(path), file, None)) as source:
        yield build_events(EventReader().open_chunk(source, file, 10, file.entry_count), {})


@pytest.fixture
def events(tmp_path):
    write_file(tmp_path / "events.root", seed=1, file_index=0, event_count=500, filler_count=20, cluster_size=200)
    yield from open_events(tmp_path / "events.root")


@pytest.fixture
def real_events(public_files):
    yield from open_events(public_files / "nano_dy.root")


@pytest.mark.parametrize(
    "transform",
    [
        lambda events: events,
        lambda events: events[events.MET_pt > 20],
        lambda events: ak.with_field(events[5:], events.Muon_pt[5:] * 2, "Muon_pt"),
    ],
    ids=["unmodified", "masked", "replaced_field"],
)
def test_only_the_used_columns_are_read(tmp_path, events, monkeypatch, transform):
    read_names, decode_branches = set(), ChunkColumns._decode_branches

    def record_names(columns, branches):
        read_names.update(branch.name for branch in branches)
        return decode_branches(columns, branches)

    monkeypatch.setattr(ChunkColumns, "_decode_branches", record_names)
    with uproot.open(tmp_path / "events.root") as file:
        expected = transform(file["Events"].arrays(entry_start=10))
    assert sum_values(transform(events)).tolist() == sum_values(expected).tolist()
    assert read_names == {"MET_pt", "Muon_pt", "Jet_eta"}


def test_real_nanoaod_equals_awkward_code(real_events):
    columns = (ak.values_astype(real_events[name], np.float64) for name in ("MET_pt", "Muon_pt", "Jet_eta"))
    assert sum_values(real_events) == pytest.approx([ak.sum(column) for column in columns], rel=1e-12)


@pytest.mark.parametrize("is_filtered", [False, True])
@pytest.mark.parametrize("last_muons", [[4.0], [None], None], ids=["complete", "missing_item", "missing_list"])
def test_nullable_parquet_lists_form_a_collection(tmp_path, last_muons, is_filtered):
    columns = {"MET_pt": [1.0] * 13, "Muon_pt": [[1.0, 2.0], []] * 6 + [last_muons], "Jet_eta": [[0.5]] * 13}
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "events.parquet")
    for all_events in open_events(tmp_path / "events.parquet"):
        events = all_events[np.array([0, 2])] if is_filtered else all_events
        if last_muons == [4.0]:
            assert sum_values(events).tolist() == [len(events), 7, len(events) / 2]
        else:
            with pytest.raises(ValueError, match=r"Muon.pt.* missing values"):
                sum_values(events)
