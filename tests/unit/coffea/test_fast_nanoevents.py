"""livehist's NanoEvents with the fast paths, against coffea's NanoEvents with unpatched libraries."""

import awkward as ak
import numpy as np
import pytest
from coffea.analysis_tools import PackedSelection
from coffea.nanoevents import NanoAODSchema, NanoEventsFactory

from livehist.coffea.nanoevents import build_nanoevents
from livehist.events.lazy_events import build_events, get_chunk_columns
from livehist.fast_awkward.packed_selection import install_fast_selections
from livehist.fast_awkward.patches import install_fast_paths
from tests.event_files import open_chunk, register_file

pytestmark = pytest.mark.filterwarnings("ignore:::coffea")


def iter_results(events):
    events["scale"] = 1.02
    yield events.HLT.IsoMu24 | events.HLT["Mu50"]
    events = events[events.MET.pt > 10]
    events["Muon", "pt"] = events.Muon.pt * events.Muon.tunepRelPt
    events["HLT", "combined"] = events.HLT.IsoMu24 | events.L1.SingleMu22
    yield events[1:][::2].HLT[["combined", "Mu50"]]
    yield events.mask[events.MET.pt > 30].HLT.IsoMu24
    jets = ak.with_field(events.Jet, events.Jet.pt * events.scale, "pt")
    yield ak.fill_none(jets.matched_gen.pt, 0)
    muons = events.Muon[(events.Muon.pt > 10) & (abs(events.Muon.eta) < 2.4)]
    jets = jets[jets.isTight & ak.all(jets.metric_table(muons) > 0.4, axis=2)]
    yield jets.nearest(events.Electron, threshold=2).pt
    yield jets.delta_r(ak.firsts(muons))
    yield ak.firsts(muons).delta_phi(events.MET)
    yield jets[:, :3].sum()
    yield ak.prod(ak.where(jets.hadronFlavour == 5, jets.btagDeepB, 1.0), axis=1)
    leptons = ak.with_name(ak.concatenate([events.Electron, muons], axis=1), "PtEtaPhiMCandidate")
    leptons = ak.pad_none(leptons[ak.argsort(leptons.pt, ascending=False)], 2)
    yield (leptons[:, 0] + leptons[:, 1] + ak.firsts(jets)).mass
    triplets = ak.combinations(jets, 3, fields=["a", "b", "c"])
    triplets["p4"] = triplets.a + triplets.b + triplets.c
    yield triplets.p4[ak.argmax(triplets.p4.pt, axis=1, keepdims=True)].mass


def describe_result(array):
    """Leave out the parameters, because only coffea's reader adds the branches' titles."""
    return type(array), str(ak.without_parameters(array).type), repr(array.to_list())


@pytest.fixture
def columns(public_files):
    path = public_files / "nano_dy.root"
    with open_chunk(path, register_file(path), 0, 40) as chunk:
        yield get_chunk_columns(build_events(chunk, {}))


def test_results_equal_coffea(public_files, columns):
    events = NanoEventsFactory.from_root({public_files / "nano_dy.root": "Events"}).events()
    expected = list(map(describe_result, iter_results(events)))
    with install_fast_paths():
        assert list(map(describe_result, iter_results(build_nanoevents(columns, NanoAODSchema, {}, [])))) == expected


def test_assignment_reads_no_other_branch(columns):
    access_log = []
    with install_fast_paths():
        events = build_nanoevents(columns, NanoAODSchema, {}, access_log)[np.arange(40) % 2 == 0]
        events["is_triggered"] = ~events.HLT.IsoMu24
        assert not hasattr(events.HLT, "Missing")
        with pytest.raises(ak.errors.FieldNotFoundError):
            events.HLT["Missing"]
    assert {item.branch for item in access_log} == {"HLT_IsoMu24"}


def fill_selections():
    rng, selections = np.random.default_rng(1), PackedSelection(dtype="uint64")
    for index in range(64):
        flags = rng.random(20) < 0.5
        selections.add(str(index), [flags, ak.Array(flags), ak.mask(flags, flags[::-1])][index % 3], fill_value=True)
    with pytest.raises(RuntimeError, match="Exhausted"):
        selections.add("excess", flags)
    return [selections.all(name).tolist() for name in selections.names]


def test_packed_selection_equals_coffea():
    expected = fill_selections()
    with install_fast_selections():
        assert fill_selections() == expected
