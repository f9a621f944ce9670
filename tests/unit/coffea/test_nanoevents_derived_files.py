"""NanoEvents reads the skims and friends that a processor has written."""

import awkward as ak
import pytest
from coffea.nanoevents import NanoAODSchema

import livehist
from livehist.coffea import ProcessorAnalysis
from tests.unit.coffea.test_nanoevents_friends import write_tree

pytestmark = pytest.mark.filterwarnings("ignore:::coffea")

JET_PT = [[20.0, 10.0], [], [70.0, 60.0, 15.0], [80.0]]


@pytest.fixture(name="events_path")
def write_events(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    columns = {name: ak.Array([1, 2, 3, 4]) for name in ("run", "luminosityBlock", "event")}
    columns["Jet"] = ak.zip(dict.fromkeys(("pt", "eta", "phi", "mass"), ak.Array(JET_PT)))
    write_tree(path := tmp_path / "events.root", columns)
    return path


def run_processor(function, files, **options):
    return livehist.run_local(ProcessorAnalysis(function, NanoAODSchema), files, **options).outputs


@pytest.mark.parametrize("file_format", ["rntuple", "ttree", "parquet"])
@pytest.mark.parametrize("threshold", [0, 30])
def test_field_with_the_name_of_a_counter_needs_its_values(events_path, file_format, threshold):
    def write_skim(events):
        events["nJet"] = ak.num(events.Jet[events.Jet.pt > threshold])
        return livehist.Snapshot(events, "skim", file_format)

    run_processor(write_skim, events_path)
    for read_jets, expected in [
        (lambda events: events.Jet.pt.tolist(), JET_PT),
        (lambda events: ak.num(events.Jet).tolist(), list(map(len, JET_PT))),
    ]:
        if threshold:
            with pytest.raises(livehist.LivehistError, match=r"'nJet'.* list sizes differ"):
                run_processor(read_jets, "livehist-derived/skim/*")
        else:
            assert run_processor(read_jets, "livehist-derived/skim/*") == expected


def test_optional_columns_keep_their_missing_values(events_path):
    def compute_columns(events):
        leading_pt = ak.max(events.Jet.pt, axis=1)
        return {
            "leading": leading_pt,
            "passes": leading_pt > 30,
            "masked": ak.mask(events.Jet.pt, events.event != 3),
            "padded": ak.pad_none(events.Jet.pt, 2),
            "first": ak.firsts(ak.zip({"energy": events.Jet.pt * 2})),
            "record": ak.Array({"maximum": leading_pt}),
        }

    def write_skim(events):
        for name, column in (columns := compute_columns(events)).items():
            events[name] = column
        events["Jet", "hard"] = ak.mask(events.Jet.pt, events.Jet.pt > 30)
        return {"skim": livehist.Snapshot(events, "skim"), **{name: item.tolist() for name, item in columns.items()}}

    expected = run_processor(write_skim, events_path)
    del expected["skim"]

    def read_columns(events):
        return {name: events[name].tolist() for name in expected} | {"hard": events.Jet.hard.tolist()}

    hard_pt = [[None, None], [], [70.0, 60.0, None], [80.0]]
    assert run_processor(read_columns, "livehist-derived/skim/*", chunk_size=3) == expected | {"hard": hard_pt}


def test_unused_list_of_other_sizes_does_not_affect_its_collection(tmp_path):
    columns = {name: [1, 2, 3, 4] for name in ("run", "luminosityBlock", "event")}
    columns |= {"nJet": list(map(len, JET_PT)), "Jet_bIdx": [[0], [], [], []]}
    columns |= {f"Jet_{field}": JET_PT for field in ("pt", "eta", "phi", "mass")}
    ak.to_parquet(ak.Array(columns), path := tmp_path / "events.parquet")
    assert run_processor(lambda events: events.Jet.pt.tolist(), path) == JET_PT
