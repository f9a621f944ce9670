"""`events` must behave as an eager array of the same columns does. These tests also guard the use of private API."""

import copy
import gc
import pickle
import weakref

import awkward as ak
import numba
import numpy as np
import pytest

from livehist.events.forms import BranchNotFoundError
from livehist.events.lazy_events import build_events, get_chunk_columns
from tests.event_files import build_columns, open_chunk, register_file, write_ttree

START, STOP = 980, 1030
MASK = np.arange(STOP - START) % 3 == 0
OPTIONAL_MASK = ak.mask(np.arange(STOP - START) % 2 == 0, ~MASK)
METADATA = {"dataset": "dy"}


def assign_field(events, where, value):
    events[where] = value
    return events


def delete_field(events, name):
    del events[name]
    return events


LAZY_OPERATIONS = {
    "mask": lambda events: events[MASK],
    "empty mask": lambda events: events[MASK & ~MASK],
    "mask with None": lambda events: events[OPTIONAL_MASK],
    "mask property": lambda events: events.mask[MASK],
    "range": lambda events: events[5:-7],
    "empty range": lambda events: events[9 : 9 if ak.__version__.startswith("2.14.") else 2],  # 2.14 rejects 9:2.
    "step": lambda events: events[::-3],
    "indexes": lambda events: events[np.int32([4, -1, 4])],
    "chained selections": lambda events: events[MASK][2:][[3, 0]],
    "with_field": lambda events: ak.with_field(events, MASK, "new")[MASK],
    "with_field of a scalar": lambda events: ak.with_field(array=events, what=1.5, where="new"),
    "with_field of None values": lambda events: ak.with_field(events, OPTIONAL_MASK, "new"),
    "assignment": lambda events: assign_field(events, "new", [[1, 2]] * len(events)),
    "replacement": lambda events: assign_field(events[3:], "MET_pt", MASK[3:]),
    "nested assignment": lambda events: assign_field(assign_field(events, "a", ak.zip({"b": MASK})), ("a", "c"), 2),
    "assignment after a mask with None": lambda events: assign_field(events[OPTIONAL_MASK], "new", 2),
    "assignment after the mask property": lambda events: assign_field(events.mask[MASK], "new", np.arange(len(MASK))),
    "drop_none": lambda events: ak.drop_none(events[OPTIONAL_MASK]),
    "drop_none inside a field": lambda events: ak.drop_none(assign_field(events, "new", [[1, None]] * len(events))),
    "deletion": lambda events: delete_field(events, "MET_pt"),
    "without_field": lambda events: ak.without_field(events, "MET_pt"),
}
OTHER_OPERATIONS = {
    "attribute": lambda events: events.Muon_pt,
    "projection": lambda events: events[["Muon_pt", "event"]][MASK],
    "mask and field": lambda events: events[MASK, "Muon_pt", :1],
    "jagged mask": lambda events: events[["Muon_pt", "Muon_charge"]][events.Muon_pt > 20],
    "record": lambda events: events[7],
    "concatenate": lambda events: ak.concatenate([events[MASK], events[:4]]),
    "unflatten": lambda events: ak.unflatten(events, 10)[:, 2:4].MET_pt,
    "where": lambda events: ak.where(MASK, events, events[::-1]),
    "is_none": lambda events: ak.is_none(events[OPTIONAL_MASK]),
    "with_name": lambda events: ak.with_name(events[MASK], "Event"),
    "zip": lambda events: ak.zip({"event": events, "flag": MASK}, depth_limit=1),
    "buffers": lambda events: ak.from_buffers(*ak.to_buffers(events[MASK])),
    "pickle": lambda events: pickle.loads(pickle.dumps(events[5:])),
    "pickle of the layout": lambda events: pickle.loads(pickle.dumps(events.layout)),
    "deepcopy": copy.deepcopy,
}


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    return write_ttree(tmp_path_factory.mktemp("events") / "a.root", build_columns())


@pytest.fixture
def chunk(path):
    with open_chunk(path, register_file(path), START, STOP) as chunk:
        yield chunk


@pytest.fixture
def events(chunk):
    return build_events(chunk, METADATA)


@pytest.fixture
def eager_events():
    return build_columns()[START:STOP]


@pytest.mark.parametrize("name", LAZY_OPERATIONS)
def test_operation_reads_nothing_and_keeps_the_metadata(chunk, events, eager_events, name):
    if name == "empty range" and ak.__version__.startswith("2.14."):
        pytest.skip("awkward 2.14 raises for this slice of the eager array")
    result, expected = LAZY_OPERATIONS[name](events), LAZY_OPERATIONS[name](eager_events)
    assert (result.fields, len(result), result.metadata) == (expected.fields, len(expected), METADATA)
    assert f"{len(expected)} entries" in repr(result)
    assert chunk.bytes_read == 0
    assert get_chunk_columns(result) is None
    assert result.Muon_pt.tolist() == expected.Muon_pt.tolist()
    assert result.tolist() == expected.tolist()


@pytest.mark.parametrize("name", OTHER_OPERATIONS)
def test_operation_equals_that_on_an_eager_array(events, eager_events, name):
    assert ak.to_list(OTHER_OPERATIONS[name](events)) == ak.to_list(OTHER_OPERATIONS[name](eager_events))


def test_inspection_reads_nothing(chunk, events, eager_events):
    assert isinstance(events, ak.Array)
    assert events.type.content.contents == eager_events.type.content.contents
    assert ak.num(events, axis=0) == len(events[["MET_pt", "Muon_pt"]]) == STOP - START
    assert events.layout.minmax_depth == eager_events.layout.minmax_depth
    assert "MET_pt" in dir(events)
    assert chunk.bytes_read == 0
    assert get_chunk_columns(events) is chunk


def test_column_is_read_once(chunk, events):
    selected = events[events.MET_pt > 20]
    bytes_read = chunk.bytes_read
    assert ak.all(selected["MET_pt"] > 20)
    assert chunk.bytes_read == bytes_read > 0


def test_numba_accepts_events_and_projections(events, eager_events):
    @numba.njit
    def count_muons(events):
        muon_count = 0
        for event in events:
            muon_count += len(event.Muon_pt)
        return muon_count

    assert count_muons(events[["Muon_pt"]][MASK]) == ak.sum(eager_events.nMuon[MASK])
    assert count_muons(events) == ak.sum(eager_events.nMuon)


@pytest.mark.parametrize(
    "access_branch",
    [
        lambda events: events.muon_PT,
        lambda events: events["muon_PT"],
        lambda events: events[MASK].muon_PT,
        lambda events: events[OPTIONAL_MASK].muon_PT,
        lambda events: events[["event", "muon_PT"]],
    ],
)
def test_misspelled_branch_names_the_file_and_close_matches(chunk, events, access_branch):
    with pytest.raises(BranchNotFoundError, match=r"no branch 'muon_PT' in sample\.root; close matches: 'Muon_pt'"):
        access_branch(events)
    assert chunk.read_error is None


def test_missing_branch_can_have_a_default(events):
    assert getattr(events, "genWeight", 1.0) == 1.0


@pytest.mark.parametrize("index", [STOP - START, START - STOP - 1])
def test_index_out_of_range_is_refused(events, index):
    with pytest.raises(IndexError):
        events[[index]]


def test_columns_are_freed_without_the_garbage_collector(path, request):
    request.addfinalizer(gc.enable)
    gc.disable()
    with open_chunk(path, register_file(path), START, STOP) as chunk:
        events = build_events(chunk, METADATA)
        events["new"] = ak.sum(events[MASK].Muon_pt)
        reference = weakref.ref(events.Muon_pt.layout)
    del chunk, events
    assert reference() is None
