"""Processors give the same results through a cluster as through coffea's own runner."""

import dataclasses
import functools
import json
from collections import defaultdict
from typing import ClassVar

import awkward as ak
import hist
import numpy as np
import pytest
import uproot
from coffea import analysis_tools, nanoevents, processor
from coffea.processor.executor import UprootMissTreeError

import livehist
from livehist.testing.generator import write_file

pytestmark = pytest.mark.filterwarnings("ignore:::coffea")


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("data")


@pytest.fixture(scope="module")
def cluster(public_files, data_directory):
    sites = {"cern": public_files, "fnal": data_directory}
    with livehist.LocalCluster(sites=sites, workers_per_site=1, slots_per_worker=1, wan_rtt_ms=0) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.connect()


def collect_columns(**columns):
    return {name: ak.to_list(ak.nan_to_none(column)) for name, column in columns.items()}


class NanoProcessor(processor.ProcessorABC):
    def __init__(self):
        self.jet_pt = hist.Hist.new.StrCat([], growth=True).Reg(20, 0, 200).Weight()

    def process(self, events):
        dataset = events.metadata["dataset"]
        selected = events[events.HLT.IsoMu24 | (events.MET.pt > 20)]
        columns = collect_columns(
            matched_jet=selected.Muon.matched_jet.pt,
            nearest_muon=selected.Jet.nearest(selected.Muon).eta,
            trigger=selected[:1000].HLT.Mu50,
        )
        if "GenPart" in events.fields:
            columns |= collect_columns(parent=events.GenPart.distinctParent.pdgId)
        events["Jet", "scaled_pt"] = events.Jet.pt * 2
        first, second = ak.unzip(ak.combinations(events.Muon, 2))
        columns |= collect_columns(charge=(first + second).charge, scaled=events.Muon.matched_jet.scaled_pt)
        return {
            "jet_pt": self.jet_pt.fill(dataset, ak.flatten(events.Jet.pt), weight=events.metadata["weight"]),
            "cutflow": defaultdict(int, all=len(events), selected=len(selected)),
            "count": processor.value_accumulator(int, len(events)),
            "files": processor.set_accumulator({events.metadata["filename"]}),
            dataset: {"columns": columns, "event": processor.column_accumulator(ak.to_numpy(events.event))},
        }

    def postprocess(self, accumulator):
        accumulator["cutflow"]["all"] *= 10


def list_fields(events):
    return {f"{name}.{field}" for name in events.fields for field in events.layout.content(name).fields}


class DelphesSchemaWithoutTracks(nanoevents.DelphesSchema):
    """The public file's tracks have no mass, which coffea's Track mixin requires."""

    mixins: ClassVar = {name: mixin for name, mixin in nanoevents.DelphesSchema.mixins.items() if mixin != "Track"}


def process_physlite(events):
    electrons = events.Electrons
    return {"fields": list_fields(events)} | collect_columns(
        electron_pt=electrons.pt, track=electrons.trackParticles.z0, jet_eta=events.Jets[events.Jets.pt > 3e4].eta
    )


def process_delphes(events):
    return {"fields": list_fields(events)} | collect_columns(
        jet_pt=events.Jet.pt, tau=events.Jet.Tau_5, area=events.Jet.Area.t, px=events.Particle.px
    )


def run_coffea(fileset, instance, **arguments):
    return processor.Runner(processor.IterativeExecutor(status=False), **arguments)(fileset, instance)


def test_nanoaod_processor_equals_coffea(client, public_files):
    files = {"data": "nano_dimuon.root", "dy": "nano_dy.root"}
    fileset = {
        name: {"files": {str(public_files / file): "Events"}, "metadata": {"weight": np.float32(len(name))}}
        for name, file in files.items()
    }
    views = []
    actual = livehist.coffea.Runner(client, chunksize=15)(fileset, NanoProcessor(), report_view=views.append)
    expected = run_coffea(fileset, NanoProcessor())
    assert {key: type(value) for key, value in actual.items()} == {key: type(value) for key, value in expected.items()}
    assert actual["cutflow"] == expected["cutflow"] == views[-1].outputs["cutflow"]
    assert (actual["count"].value, actual["files"]) == (expected["count"].value, expected["files"])
    for name in files:
        assert actual["jet_pt"][name, :] == expected["jet_pt"][name, :]
        assert actual[name]["columns"] == expected[name]["columns"]
        np.testing.assert_array_equal(actual[name]["event"].value, expected[name]["event"].value)


@pytest.mark.parametrize(
    ("file", "tree", "schema", "function"),
    [
        ("PHYSLITE_example.root", "CollectionTree", nanoevents.PHYSLITESchema, process_physlite),
        ("uproot-issue513.root", "Delphes", DelphesSchemaWithoutTracks, process_delphes),
        (
            "nanoAOD_2015_CMS_Open_Data_ttbar.root",
            "Events",
            nanoevents.NanoAODSchema,
            lambda events: collect_columns(pt=events.Jet.matched_gen.pt, weights=events.LHEScaleWeight),
        ),
        ("uproot-HZZ-lz4.root", "events", nanoevents.BaseSchema, lambda events: collect_columns(px=events.Muon_Px)),
    ],
)
def test_schema_equals_coffea(client, public_files, file, tree, schema, function):
    fileset = {"sample": {"files": [str(public_files / file)], "treename": tree}}
    actual = livehist.coffea.Runner(client, schema=schema, chunksize=7 if tree == "Delphes" else 70)(fileset, function)
    assert actual == run_coffea(fileset, function, schema=schema)


def test_one_field_of_a_selection_reads_only_its_branches(client):
    runner = livehist.coffea.Runner(client, savemetrics=True)
    _, metrics = runner({"dy": ["nano_dy.root"]}, lambda events: ak.sum(events[events.MET.pt > 20].HLT.IsoMu24))
    assert metrics["entries"] == 40
    assert metrics["bytesread"] < 2000


def test_users_and_filesets_with_one_name_do_not_interfere(cluster, client):
    client.register_dataset("sample", "nano_dimuon.root")
    for user, year in [("alice", 2016), ("bob", 2017), ("alice", 2018)]:
        fileset = {"sample": {"files": ["nano_dy.root"], "metadata": {"year": year}}}
        runner = livehist.coffea.Runner(cluster.connect(user=user), chunksize=10, maxchunks=2)
        assert runner(fileset, lambda events: [events.metadata["year"]]) == [year] * 2
    assert [file.name for file in client.list_files("sample")] == ["nano_dimuon.root"]


def test_schema_class_attributes_reach_the_executors(client, monkeypatch):
    monkeypatch.setitem(nanoevents.NanoAODSchema.mixins, "PV", "Vertex")
    runner = livehist.coffea.Runner(client)
    assert runner({"dy": ["nano_dy.root"]}, lambda events: {events.PV.layout.parameter("__record__")}) == {"Vertex"}


def test_processor_that_returns_none_fails(client):
    with pytest.raises(livehist.QueryFailedError, match="returned None"):
        livehist.coffea.Runner(client)({"dy": ["nano_dy.root"]}, lambda events: None)


def test_corrupt_file_fails_by_default_and_is_listed_when_skipped(client, data_directory):
    for index, name in enumerate(["good.root", "bad.root"]):
        write_file(data_directory / name, seed=1, file_index=index, event_count=1000)
    with uproot.open(data_directory / "bad.root") as file:
        key = file["Events"]["nMuon"].basket_key(0)
    with (data_directory / "bad.root").open("r+b") as file:
        file.seek(key.fSeekKey + key.fKeylen)
        file.write(bytes(32))
    create_runner = functools.partial(livehist.coffea.Runner, client, savemetrics=True, unavailable_timeout=0)
    arguments = {"dy": ["good.root", "bad.root"]}, lambda events: len(ak.to_numpy(ak.num(events.Muon)))
    with pytest.raises(livehist.IncompleteResultError, match=r"bad\.root"):
        create_runner()(*arguments)
    with pytest.warns(UserWarning, match=r"bad\.root"):
        event_count, metrics = create_runner(skipbadfiles=True)(*arguments)
    assert (event_count, [item[1:4] for item in metrics["missing"]]) == (1000, [("bad.root", 0, 1000)])


def test_unopenable_files_fail_by_default_and_are_listed_when_skipped(client, data_directory):
    (data_directory / "text.root").write_text("not a ROOT file")
    fileset = {"dy": ["nano_dy.root", "text.root", "absent.root"], "other tree": ["uproot-HZZ-lz4.root"]}
    with pytest.raises(livehist.RegistrationError, match=r"absent\.root"):
        livehist.coffea.Runner(client)(fileset, len)
    runner = livehist.coffea.Runner(client, savemetrics=True, skipbadfiles=True)
    with pytest.warns(UserWarning, match=r"(?s)absent\.root.*text\.root.*HZZ-lz4\.root has no tree"):
        event_count, metrics = runner(fileset, len)
    assert (event_count, len(metrics["skipped_files"])) == (40, 3)
    with pytest.raises(livehist.RegistrationError, match="no file of the fileset"):
        runner({"dy": ["text.root"]}, len)


def test_columns_metric_equals_coffea(client, public_files):
    arguments = {"dy": {"files": {str(public_files / "nano_dy.root"): "Events"}}}, lambda events: ak.sum(events.Muon.pt)
    _, actual = livehist.coffea.Runner(client, savemetrics=True)(*arguments)
    assert actual["columns"] == sorted(run_coffea(*arguments, savemetrics=True)[1]["columns"]) != []


class MaximumAccumulator(processor.AccumulatorABC):
    def __init__(self, label, values):
        self.label = label
        self.maximum = max(values, default=0.0)
        self.details = {"values": list(values), "histogram": hist.Hist.new.Reg(5, 0, 100).Double().fill(values)}

    def identity(self):
        return MaximumAccumulator(self.label, [])

    def add(self, other):
        self.maximum = max(self.maximum, other.maximum)
        self.details = processor.accumulate([self.details, other.details])


def test_custom_accumulators_equal_coffea(client, public_files):
    def process(events):
        weights = analysis_tools.Weights(len(events))
        weights.add("jets", ak.num(events.Jet))
        return {"met": MaximumAccumulator("MET", events.MET.pt.tolist()), "weights": weights.weightStatistics}

    fileset = {"dy": {"files": {str(public_files / "nano_dy.root"): "Events"}}}
    actual, expected = livehist.coffea.Runner(client, chunksize=7)(fileset, process), run_coffea(fileset, process)
    assert (type(actual["met"]), vars(actual["met"])) == (MaximumAccumulator, vars(expected["met"]))
    assert vars(actual["weights"]["jets"]) == vars(expected["weights"]["jets"])


def test_fileset_with_many_datasets(client):
    fileset = {f"{index:03}": {"files": ["nano_dy.root"], "metadata": {"index": index}} for index in range(100)}
    assert livehist.coffea.Runner(client)(fileset, lambda events: [events.metadata["index"]]) == list(range(100))


def test_coffea_options_are_accepted_and_metrics_are_json(client):
    options = {"metadata_cache": {}, "xrootdtimeout": 5, "format": "root", "align_clusters": True}
    runner = livehist.coffea.Runner(executor=client, schema=nanoevents.BaseSchema, savemetrics=True, **options)
    fields, metrics = runner(
        {"dy": ["nano_dy.root"]},
        processor_instance=lambda events: set(events.fields),
        uproot_options={"timeout": 5},
        iteritems_options={"filter_name": "MET_p*"},
    )
    assert (fields, json.loads(json.dumps(metrics))["entries"]) == ({"MET_phi", "MET_pt"}, 40)
    with pytest.raises(ValueError, match=r"livehist\.connect"):
        livehist.coffea.Runner(processor.IterativeExecutor())


def test_work_items_equal_coffea_and_select_events(client, public_files):
    def process(events):
        return {events.metadata["year"]: events.event.tolist()}

    fileset = {"dy": {"files": {str(public_files / "nano_dy.root"): "Events"}, "metadata": {"year": 2018}}}
    runner = livehist.coffea.Runner(client, chunksize=7)
    reference = processor.Runner(processor.IterativeExecutor(status=False), chunksize=7, metadata_cache={})
    items, expected_items = list(runner.preprocess(fileset)), list(reference.preprocess(fileset))
    assert items == [dataclasses.replace(item, fileuuid=items[0].fileuuid) for item in expected_items]
    assert runner.run(fileset, process)["processed"] == set(items)
    for selected_items in (expected_items, expected_items[1::2]):
        assert runner.run(iter(selected_items), process) == reference.run(selected_items, process)


def test_runner_writes_a_skim_with_its_metadata_and_reads_it(client):
    runner, metadata = livehist.coffea.Runner(client, nanoevents.BaseSchema), {"cross_section": 2.5}
    fileset = {"dy": {"files": ["nano_dy.root"], "metadata": metadata | {"function": len}}}
    runner(fileset, lambda events: {"skim": livehist.Snapshot(events[["event"]][:5], "dy_skim")})
    assert client.get_dataset("dy_skim").metadata == metadata
    names = [file.name for file in client.list_files("dy_skim")]
    for inputs in ({"dy": ["dy_skim"]}, {"dy": names}, runner.preprocess({"dy": ["dy_skim"]})):
        assert runner(inputs, lambda events: {events.metadata["dataset"]: len(events.event)}) == {"dy": 5}


def test_query_keeps_fileset_names_and_can_be_attached_to(cluster, client):
    fileset = {"SingleMuon": {"files": ["nano_dimuon.root"], "metadata": {"weight": 1.0, "is_data": np.True_}}}
    query_id = livehist.coffea.Runner(client, savemetrics=True).submit(fileset, NanoProcessor()).query.id
    view = livehist.coffea.Runner(cluster.connect(), savemetrics=True).get_query(query_id, NanoProcessor()).result()
    assert (view.outputs["cutflow"]["all"], view.event_counts_by_dataset) == (400, {"SingleMuon": (40, 40)})
    assert view.info.datasets[0].metadata == {"weight": 1.0, "is_data": True}
    assert not any("SingleMuon" in info.name for info in client.list_datasets())


@pytest.mark.parametrize(
    ("name", "error_class"),
    [("absent.root", FileNotFoundError), ("uproot-HZZ-lz4.root", UprootMissTreeError), ("text.root", ValueError)],
)
def test_bad_file_has_the_exception_class_of_coffea(client, data_directory, name, error_class):
    (data_directory / "text.root").write_text("not a ROOT file")
    fileset = {"dy": ["nano_dy.root", name]}
    with pytest.raises(error_class, match=name):
        livehist.coffea.Runner(client, skipbadfiles=(TimeoutError,))(fileset, len)
    with pytest.warns(UserWarning, match=name):
        assert livehist.coffea.Runner(client, skipbadfiles=(error_class,))(fileset, len) == 40


@pytest.mark.skipif(not hasattr(processor, "Ok"), reason="this version of coffea has no result type")
def test_result_type_holds_only_the_errors_of_skipbadfiles(client):
    runner = livehist.coffea.Runner(client, use_result_type=True, skipbadfiles=(OSError, ZeroDivisionError))
    fileset = {"dy": ["nano_dy.root"]}
    assert runner(fileset, len).unwrap() == 40
    assert isinstance(runner({"dy": ["absent.root"]}, len).exception, FileNotFoundError)
    assert isinstance(runner(fileset, lambda events: 1 / 0).exception, livehist.QueryFailedError)
    with pytest.raises(livehist.QueryFailedError) as failure:
        runner(fileset, lambda events: events.metadata["absent"])
    assert isinstance(failure.value.__cause__, KeyError)
