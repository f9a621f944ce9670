"""Skims keep every column, readable and with one schema, whatever the values of single chunks."""

import awkward as ak
import numpy as np
import pytest
import uproot
from coffea.nanoevents import NanoAODSchema

import livehist
from livehist.coffea import ProcessorAnalysis
from tests.unit.derived_files.test_skim_contents import FORMATS, describe_schema, list_columns

EVENT_COUNT, CHUNK_SIZE = 6, 2


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    """The first chunk has no photon."""
    path, ids = tmp_path_factory.mktemp("source") / "events.root", np.arange(EVENT_COUNT)
    values = ak.unflatten(np.ones(4, np.float32), np.minimum(ids // CHUNK_SIZE, 1))
    columns = dict.fromkeys(["run", "luminosityBlock", "event"], ids) | {"PSWeight": values}
    columns["Photon"] = ak.zip(dict.fromkeys(["pt", "eta", "phi"], values))
    columns["CorrT1METJet"] = ak.zip(dict.fromkeys(["rawPt", "eta", "phi"], values))
    with uproot.recreate(path) as file:
        file.mktree("Events", {name: ak.Array(item).type.content for name, item in columns.items()}).extend(columns)
    return path


@pytest.fixture
def write_skim(source, tmp_path, monkeypatch):
    """Return a function that writes the result of its argument, and returns the skim's paths."""
    monkeypatch.setattr("livehist.catalog.derived.SMALL_PART_BYTES", 0)
    monkeypatch.setattr(NanoAODSchema, "warn_missing_crossrefs", False)

    def run_analysis(build_rows, file_format, wrap_analysis=lambda analysis: analysis):
        analysis = wrap_analysis(lambda events: livehist.Snapshot(build_rows(events), "skim", file_format))
        livehist.run_local(analysis, source, derived_directory=tmp_path, chunk_size=CHUNK_SIZE)
        return sorted(tmp_path.glob("skim/part*"))

    return run_analysis


def read_skim(paths):
    assert len(set(map(describe_schema, paths))) == 1
    return livehist.run_local(lambda events: list_columns(events, events.fields), paths, allow_duplicates=True).outputs


@pytest.mark.parametrize("file_format", FORMATS)
def test_arrays_of_size_zero_are_read_as_empty_lists(write_skim, file_format):
    paths = write_skim(lambda events: {"event": events.event, "padded": np.ones((len(events), 0))}, file_format)
    assert read_skim(paths)["padded"] == EVENT_COUNT * [[]]


def test_brackets_in_the_name_of_a_ttree_branch_are_replaced(write_skim):
    paths = write_skim(lambda events: {"Jet.Tau[3]": np.ones((len(events), 3))}, "ttree")
    assert read_skim(paths) == {"Jet_Tau_3": EVENT_COUNT * [[1.0, 1.0, 1.0]]}


@pytest.mark.parametrize("value", ["text", [1], {"items": [1]}])
def test_parquet_column_may_be_missing_in_all_rows_of_a_chunk(write_skim, value):
    def build_values(ids):
        return [value if item >= CHUNK_SIZE else None for item in ids]

    paths = write_skim(lambda events: {"value": build_values(events.event.tolist())}, "parquet")
    assert read_skim(paths) == {"value": build_values(range(EVENT_COUNT))}


@pytest.mark.parametrize("file_format", FORMATS)
def test_assigned_values_of_fields_without_a_branch_are_stored(write_skim, file_format):
    def assign_fields(events):
        is_last = events.event == EVENT_COUNT - 1
        events["Photon", "mass"] = ak.where(is_last, events.Photon.mass + 5, events.Photon.mass)
        events["CorrT1METJet", "pt"] = events.CorrT1METJet.pt * ~is_last
        return events

    columns = read_skim(write_skim(assign_fields, file_format, ProcessorAnalysis))
    assert columns["Photon_mass"] == [[], [], [0], [0], [0], [5]]
    assert columns["CorrT1METJet_pt"] == [[], [], [1], [1], [1], [0]]
    assert "Photon_charge" not in columns


@pytest.mark.parametrize("file_format", FORMATS)
def test_skim_of_nanoevents_has_the_counters_of_plain_lists(write_skim, file_format):
    columns = read_skim(write_skim(lambda events: events, file_format, ProcessorAnalysis))
    assert columns["nPSWeight"] == [0, 0, 1, 1, 1, 1]
    assert "CorrT1METJet_pt" not in columns


def test_list_of_records_without_items_gets_the_branches_of_other_chunks(write_skim):
    def build_rows(events):
        return {"Jet": [[{"pt": item, "eta": 0.5}] * (item >= CHUNK_SIZE) for item in events.event.tolist()]}

    columns = read_skim(write_skim(build_rows, "ttree"))
    assert (columns["Jet_pt"], sorted(columns)) == ([[], [], [2], [3], [4], [5]], ["Jet_eta", "Jet_pt", "nJet"])


def test_shared_column_is_promoted_although_the_files_differ_in_another(write_skim):
    def build_rows(events):
        return {"ids": [[1], [2]]} if events.event[0] else {"ids": [[], []], "weight": [1.0, 1.0]}

    trees = [uproot.open(path)["Events"] for path in write_skim(build_rows, "ttree")]
    assert [(tree["ids"].typename, "weight" in tree) for tree in trees] == [("int64_t[]", item) for item in (1, 0, 0)]


def test_run_local_keeps_the_earlier_skim_if_no_type_holds_all_values(write_skim):
    paths = write_skim(lambda events: {"value": events.event}, "ttree")
    with pytest.raises(livehist.QueryFailedError, match=r"one schema.*'value' has the types"):
        write_skim(lambda events: {"value": [0.5 if events.event[0] else 2**60 + 1]}, "ttree")
    assert read_skim(paths) == {"value": list(range(EVENT_COUNT))}


def test_signed_and_unsigned_integers_stay_integers(write_skim):
    def build_rows(events):
        return {"id": np.full(len(events), 2**60 + 1, np.uint64 if events.event[0] else np.int64)}

    assert read_skim(write_skim(build_rows, "ttree")) == {"id": EVENT_COUNT * [2**60 + 1]}


@pytest.mark.parametrize("file_format", ["rntuple", "parquet"])
@pytest.mark.parametrize(
    "build_value",
    [
        lambda record: record,
        lambda record: [record, record],
        lambda record: [record, None],
        lambda record: {"inner": [record], "count": 1},
    ],
)
def test_records_keep_their_own_fields_and_share_the_types_of_the_others(write_skim, file_format, build_value):
    records = [{"pt": 1, "trigger": True}, {"flavor": 5, "pt": 0.5}, {"pt": 2}]

    def build_rows(events):
        return {"good": CHUNK_SIZE * [build_value(records[events.event[0] // CHUNK_SIZE])]}

    paths = write_skim(build_rows, file_format)
    columns = [
        livehist.run_local(lambda events: [events.good.tolist(), str(events.good.type)], path).outputs for path in paths
    ]
    assert [values for values, _ in columns] == [CHUNK_SIZE * [build_value(record)] for record in records]
    assert all("pt: float64" in type_text for _, type_text in columns)


@pytest.mark.parametrize("file_format", ["rntuple", "parquet"])
def test_list_without_items_gets_the_widest_record_of_other_chunks(write_skim, file_format):
    values = [[], [{"pt": 1.0}], [{"pt": 2.0, "flavor": 5}]]
    paths = write_skim(lambda events: {"good": CHUNK_SIZE * [values[events.event[0] // CHUNK_SIZE]]}, file_format)
    assert livehist.run_local(lambda events: events.good.pt.tolist(), paths).outputs == [[], [], [1], [1], [2], [2]]
    assert livehist.run_local(lambda events: events.good.flavor.tolist(), paths[0]).outputs == [[], []]


@pytest.mark.parametrize("file_format", ["rntuple", "parquet"])
def test_nested_list_without_items_fits_records_with_different_fields(write_skim, file_format):
    values = [{"x": 1, "jets": jets} for jets in ([], [{"pt": 1.0}], [{"pt": 2.0, "flavor": 5}])]
    paths = write_skim(lambda events: {"good": CHUNK_SIZE * [values[events.event[0] // CHUNK_SIZE]]}, file_format)
    expected = [value for value in values for _ in range(CHUNK_SIZE)]
    assert livehist.run_local(lambda events: events.good.tolist(), paths).outputs == expected


@pytest.mark.parametrize("file_format", ["rntuple", "parquet"])
def test_records_in_tuples_keep_their_own_fields(write_skim, file_format):
    records = [{"pt": 1}, {"pt": 0.5, "flavor": 5}, {"pt": 2}]
    paths = write_skim(
        lambda events: {"pairs": CHUNK_SIZE * [[2 * (records[events.event[0] // CHUNK_SIZE],)]]}, file_format
    )
    expected = [[record] for record in records for _ in range(CHUNK_SIZE)]
    assert livehist.run_local(lambda events: events.pairs["1"].tolist(), paths).outputs == expected


def test_common_field_without_a_common_type_fails_the_skim(write_skim):
    values = [{"pt": "text"}, {"pt": 1.0, "flavor": 5}, {"pt": 1.0}]
    with pytest.raises(livehist.QueryFailedError, match="column 'good' has the types"):
        write_skim(lambda events: {"good": CHUNK_SIZE * [values[events.event[0] // CHUNK_SIZE]]}, "rntuple")
