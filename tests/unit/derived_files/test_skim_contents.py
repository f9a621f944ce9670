"""Skims of every column type, format and pattern of empty chunks, as livehist, coffea, ROOT and hadd read them."""

import copy
import itertools
import json
import subprocess
from pathlib import Path

import awkward as ak
import numpy as np
import pytest
import uproot
from coffea.nanoevents import BaseSchema, NanoAODSchema, NanoEventsFactory

import livehist
from livehist.coffea import ProcessorAnalysis

EVENT_COUNT, CHUNK_SIZE = 80, 20
FORMATS = ("rntuple", "ttree", "parquet")
CHUNKS_BY_SELECTION = {"all": [0, 1, 2, 3], "late": [2, 3], "alternate": [0, 2], "none": []}
CASES = list(itertools.product(FORMATS, CHUNKS_BY_SELECTION))
DTYPES = ("bool", "int16", "uint16", "int32", "uint32", "int64", "uint64", "float32", "float64")


def generate_events():
    """No jet of the first chunk has pt > 50, and every jet of the second one has."""
    generator, ids = np.random.default_rng(22), np.arange(EVENT_COUNT)
    counts = generator.integers(1, 4, EVENT_COUNT)
    low, high = np.repeat(np.array([[1, 50], [51, 99], [1, 99], [1, 99]])[ids // CHUNK_SIZE], counts, axis=0).T
    pt = ak.unflatten(generator.integers(low, high).astype(np.float32), counts)
    momentum = {"pt": pt, "eta": pt / 64, "phi": pt / 32, "mass": pt / 8}
    indexes = ak.values_astype(ak.local_index(pt)[:, ::-1], np.int32)
    columns = {"run": ids // 50, "luminosityBlock": ids // 10, "event": ids, "MET_pt": ids / 2, "MET_phi": ids / 64}
    columns["Muon"] = ak.zip(momentum | {"charge": 0 * indexes + 1})
    return columns | {"Jet": ak.zip(momentum | {"muonIdx1": indexes, "muonIdx2": 0 * indexes - 1})}


def select_events(events, selection):
    return events[np.isin(events.event.to_numpy() // CHUNK_SIZE, CHUNKS_BY_SELECTION[selection])]


def build_columns(events):
    pt = events.Jet_pt
    columns = {"event": events.event, "nJet": events.nJet, "Jet_pt": pt, "Jet_high_pt": pt[pt > 50]}
    columns |= {f"flat_{dtype}": ak.values_astype(events.event % 3, dtype) for dtype in DTYPES}
    columns |= {f"list_{dtype}": ak.values_astype(pt % 3, dtype) for dtype in DTYPES}
    return ak.Array(columns | {"inferred": [[int(value) for value in row if value > 50] for row in pt.tolist()]})


def list_columns(events, names):
    return {name: events[name].tolist() for name in names}


def open_with_coffea(path, schema):
    if path.suffix == ".parquet":
        return NanoEventsFactory.from_parquet(str(path), schemaclass=schema, mode="eager").events()
    with uproot.open(path) as file:
        return NanoEventsFactory.from_root(file, treepath="Events", schemaclass=schema, mode="eager").events()


def describe_schema(path):
    if path.suffix == ".parquet":
        return str(ak.from_parquet(path).type.content)
    with uproot.open(path) as file:
        return tuple((item.name, item.typename, getattr(item, "title", "")) for item in file["Events"].values())


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    path, events = tmp_path_factory.mktemp("source") / "events.root", ak.Array(generate_events())
    with uproot.recreate(path) as file:
        file.mktree("Events", {name: events[name].type.content for name in events.fields}).extend(generate_events())
    return path


@pytest.fixture(scope="module")
def write_skims(source, tmp_path_factory):
    def run_analysis(analysis, combines_parts=False):
        directory = tmp_path_factory.mktemp("skims")
        with pytest.MonkeyPatch.context() as patch:
            if not combines_parts:
                patch.setattr("livehist.catalog.derived.SMALL_PART_BYTES", 0)
            livehist.run_local(analysis, source, derived_directory=directory, chunk_size=CHUNK_SIZE)
        return {path.name: sorted(path.glob("part*")) for path in directory.iterdir()}

    return run_analysis


@pytest.fixture(scope="module", params=[False, True], ids=["separate", "combined"])
def skims(request, source, write_skims):
    """The paths and the expected columns of each case."""

    def write_cases(events):
        rows = build_columns(events)
        return {case: livehist.Snapshot(select_events(rows, case[1]), "-".join(case), case[0]) for case in CASES}

    paths = write_skims(write_cases, request.param)
    with uproot.open(source) as file:
        rows = build_columns(file["Events"].arrays())
    return {case: (paths["-".join(case)], list_columns(select_events(rows, case[1]), rows.fields)) for case in CASES}


def test_all_files_of_a_skim_have_one_schema(skims):
    for case, (paths, _) in skims.items():
        assert len(set(map(describe_schema, paths))) == 1, case


def test_livehist_reads_skims(skims):
    expected = {"-".join(case): columns for case, (_, columns) in skims.items()}
    fileset, names = {"-".join(case): paths for case, (paths, _) in skims.items()}, list(expected["ttree-all"])
    view = livehist.run_local(
        lambda events: {events.metadata["dataset"]: list_columns(events, names)}, fileset, empty_files=True
    )
    assert view.outputs == expected


def test_coffea_reads_skims(skims):
    for case, (paths, expected) in skims.items():
        if expected["event"]:
            parts = [list_columns(open_with_coffea(path, BaseSchema), expected) for path in paths]
            assert {name: [row for part in parts for row in part[name]] for name in expected} == expected, case


def test_root_reads_skims_before_and_after_hadd(skims, tmp_path, hadd_path):
    requests, expected_results = [], []
    for case, (paths, expected) in skims.items():
        if case[0] != "parquet":
            merged_path = tmp_path / f"{'-'.join(case)}.root"
            inputs = [*paths, *paths]
            subprocess.run([hadd_path, merged_path, *inputs], check=True, timeout=100, capture_output=True)
            if case == ("rntuple", "none"):  # RDataFrame 6.38 crashes on any empty RNTuple, also on its own.
                continue
            requests += [(paths, list(expected)), ([merged_path], list(expected))]
            expected_results += [expected, {name: 2 * rows for name, rows in expected.items()}]
    command = [hadd_path.with_name("python"), Path(__file__).parents[1] / "root_skim_probe.py"]
    output = subprocess.check_output(command, input=json.dumps(requests, default=str), text=True, timeout=300)
    assert json.loads(output) == expected_results


def test_ttree_keeps_the_counters_of_unchanged_branches(write_skims):
    def write_skim(events):
        events["Jet_eta"] = events.Jet_eta[events.Jet_pt > 50]
        events["leading"] = ak.max(events.Jet_pt, axis=1)
        return livehist.Snapshot(events[events.event % 2 == 0], "skim", "ttree")

    for path in write_skims(write_skim)["skim"] + write_skims(write_skim, combines_parts=True)["skim"]:
        with uproot.open(path) as file:
            counters = {name: file["Events"][name].count_branch.name for name in ("Jet_pt", "Jet_eta", "Muon_pt")}
            assert counters == {"Jet_pt": "nJet", "Jet_eta": "nJet_eta", "Muon_pt": "nMuon"}
            assert file["Events/leading"].typename == "float"


@pytest.mark.parametrize("file_format", FORMATS)
def test_types_that_python_values_imply_are_unified(write_skims, file_format):
    def build_rows(ids):
        columns = {"number": [0 if item < 30 else item / 2 for item in ids], "text": [str(item) for item in ids]}
        if file_format == "ttree":
            return columns
        optional = [None if item < 30 else item for item in ids]
        return columns | {"optional": optional, "words": [["a"] * (item // 40) for item in ids]}

    def write_skim(events):
        return livehist.Snapshot(build_rows(events.event.tolist()), "skim", file_format)

    paths, expected = write_skims(write_skim)["skim"], build_rows(range(EVENT_COUNT))
    assert len(set(map(describe_schema, paths))) == 1
    assert livehist.run_local(lambda events: list_columns(events, events.fields), paths).outputs == expected


@pytest.mark.parametrize("file_format", FORMATS)
def test_skim_of_nanoevents_is_read_like_its_source(source, write_skims, monkeypatch, file_format):
    monkeypatch.setattr(NanoAODSchema, "warn_missing_crossrefs", False)

    def write_skim(events):
        return {name: livehist.Snapshot(select_events(events, name), name, file_format) for name in ("late", "none")}

    def describe_events(events):
        muons = events.Jet.matched_muons
        return {"px": events.Muon.px.tolist(), "matched": muons.pt.tolist(), "met": events.MET.x.tolist()}

    paths = write_skims(ProcessorAnalysis(write_skim), combines_parts=True)
    expected = describe_events(select_events(source_events := open_with_coffea(source, NanoAODSchema), "late"))
    (path,) = paths["late"]
    assert describe_events(skim_events := open_with_coffea(path, NanoAODSchema)) == expected
    assert skim_events.Jet.fields == source_events.Jet.fields
    assert set(open_with_coffea(path, BaseSchema).fields) == set(open_with_coffea(source, BaseSchema).fields)
    view = livehist.run_local(ProcessorAnalysis(describe_events), [path, *paths["none"]], empty_files=True)
    assert view.outputs == expected


@pytest.mark.parametrize("file_format", FORMATS)
def test_skim_of_some_fields_of_nanoevents_has_their_branches(source, write_skims, monkeypatch, file_format):
    monkeypatch.setattr(NanoAODSchema, "warn_missing_crossrefs", False)

    def write_skim(events):
        muons, columns = events.Muon, {name: events[name] for name in ("run", "luminosityBlock", "event")}
        columns["Muon"] = ak.zip({field: muons[field] for field in ("pt", "eta", "phi", "mass", "charge")})
        columns |= {
            "Jet": events.Jet[events.Jet.pt > 50][["pt", "eta", "phi", "mass"]],
            "MET": events.MET[["pt", "phi"]],
        }
        return livehist.Snapshot(columns, "fields", file_format)

    def describe_events(events):
        return {"px": [events.Muon.px.tolist(), events.Jet[events.Jet.pt > 50].px.tolist(), events.MET.x.tolist()]}

    (path,) = write_skims(ProcessorAnalysis(write_skim), combines_parts=True)["fields"]
    expected = describe_events(open_with_coffea(source, NanoAODSchema))
    assert describe_events(open_with_coffea(path, NanoAODSchema)) == expected
    assert livehist.run_local(ProcessorAnalysis(describe_events), path).outputs == expected


@pytest.mark.parametrize(
    ("analysis", "message"),
    [
        (lambda _: {tree: livehist.Snapshot({"x": [1]}, "s", tree=tree) for tree in "AB"}, "both trees 'A' and 'B'"),
        (lambda _: livehist.Snapshot({"x": [[1, None]]}, "s", "ttree"), "'x' has missing values"),
    ],
)
def test_rows_that_would_be_misread_are_refused(write_skims, analysis, message):
    with pytest.raises(livehist.QueryFailedError, match=message):
        write_skims(analysis)


def test_deep_copy_of_nanoevents_is_independent(source, monkeypatch):
    monkeypatch.setattr(NanoAODSchema, "warn_missing_crossrefs", False)

    def scale_copy(events):
        copied, jets = copy.deepcopy(events), ak.copy(events.Jet)
        copied["Muon", "pt"] = 2 * copied.Muon.pt
        return {"pt": [events.Muon.pt.tolist(), copied.Muon.pt.tolist(), jets.matched_muons.pt.tolist()]}

    view = livehist.run_local(ProcessorAnalysis(scale_copy), source)
    events = open_with_coffea(source, NanoAODSchema)
    assert view.outputs["pt"] == [
        item.tolist() for item in (events.Muon.pt, 2 * events.Muon.pt, events.Jet.matched_muons.pt)
    ]
