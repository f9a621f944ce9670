"""Both forms of each ADL query against plain Python with the `vector` package."""

import functools
import itertools
import math

import awkward as ak
import numpy as np
import pytest
import uproot
import vector

from examples import adl_awkward, adl_compiled
from livehist.testing.generator import write_file


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    """In float32, the three forms would round differently and disagree on a few bins."""
    path = tmp_path_factory.mktemp("adl") / "events.root"
    write_file(path, seed=1, file_index=0, event_count=600)
    with uproot.open(path) as file:
        columns = file["Events"].arrays(how=dict)
    return ak.Array({name: ak.values_astype(column, np.float64) for name, column in columns.items()})


def list_momenta(event, name):
    columns = (event[f"{name}_{field}"] for field in ("pt", "eta", "phi", "mass"))
    return [vector.obj(pt=pt, eta=eta, phi=phi, mass=mass) for pt, eta, phi, mass in zip(*columns, strict=True)]


def list_dileptons(event, name):
    pairs = itertools.combinations(enumerate(list_momenta(event, name)), 2)
    charges = event[f"{name}_charge"]
    return [((a + b).mass, {(name, i), (name, j)}) for (i, a), (j, b) in pairs if charges[i] * charges[j] < 0]


def iter_expected_fills(query, event):
    jets = list_momenta(event, "Jet")
    leptons = {(name, i): p for name in ("Electron", "Muon") for i, p in enumerate(list_momenta(event, name))}
    match query:
        case 1:
            yield "met", event["MET_pt"]
        case 2 | 3:
            yield from (("jet_pt", jet.pt) for jet in jets if query == 2 or -1 < jet.eta < 1)
        case 4 if len([jet for jet in jets if jet.pt > 40]) > 1:
            yield "met", event["MET_pt"]
        case 5 if any(60 < mass < 120 for mass, _ in list_dileptons(event, "Muon")):
            yield "met", event["MET_pt"]
        case 6 if len(jets) > 2:
            sums = (functools.reduce(lambda a, b: a + b, triple) for triple in itertools.combinations(jets, 3))
            candidates = zip(sums, itertools.combinations(event["Jet_btag"], 3), strict=True)
            trijet, btags = min(candidates, key=lambda candidate: abs(candidate[0].mass - 172.5))
            yield from (("trijet_pt", trijet.pt), ("max_btag", max(btags)))
        case 7:
            hard_leptons = [lepton for lepton in leptons.values() if lepton.pt > 10]
            yield "ht", sum(jet.pt for jet in jets if jet.pt > 30 and all(jet.deltaR(p) >= 0.4 for p in hard_leptons))
        case 8 if len(leptons) > 2 and (pairs := list_dileptons(event, "Electron") + list_dileptons(event, "Muon")):
            _, keys = min(pairs, key=lambda pair: abs(pair[0] - 91.1876))
            lepton = max((leptons[key] for key in leptons if key not in keys), key=lambda p: p.pt)
            met = vector.obj(pt=event["MET_pt"], phi=event["MET_phi"])
            yield "transverse_mass", math.sqrt(abs((lepton.pt + met.pt) ** 2 - (lepton.to_xy() + met).pt2))


@pytest.mark.parametrize("query", range(1, 9))
def test_both_forms_equal_plain_python(events, query):
    fills = [fill for event in events.tolist() for fill in iter_expected_fills(query, event)]
    assert len(fills) > 50
    outputs = adl_awkward.QUERIES[query](events)
    assert outputs.keys() == {name for name, _ in fills}
    for key, histogram in outputs.items():
        assert histogram == histogram.copy().reset().fill([value for name, value in fills if name == key])
    assert adl_compiled.QUERIES[query](events) == outputs
    sparse_events = events[(events.nJet == 0) & (events.nMuon + events.nElectron == 0)]
    assert adl_compiled.QUERIES[query](sparse_events) == adl_awkward.QUERIES[query](sparse_events)
