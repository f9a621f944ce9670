"""The analysis of ttbar_analysis.py as a compiled loop over events."""

import math

import correctionlib
import numpy as np
from ttbar_analysis import CORRECTIONS_PATH, compute_event_weights, create_histograms
from ttbar_objects import BTAG_THRESHOLD, MAX_COMBINED_JET_COUNT

import livehist

CUTS = ("all", "1 lepton", "≥ 4 jets", "≥ 1 b tag")
JET_VARIATIONS = (("nominal", "nominal"), ("jes_up", "up"), ("jes_down", "down"))
WEIGHT_VARIATIONS = (
    ("lepton_up", "up", "nominal"),
    ("btag_up", "nominal", "up"),
    ("lepton_down", "down", "nominal"),
    ("btag_down", "nominal", "down"),
)


def find_lepton(leptons):
    """Return the number of leptons in the acceptance, and the last of them."""
    count, selected = 0, livehist.FourVector()
    for lepton in leptons:
        if lepton.pt > 30 and abs(lepton.eta) < 2.1:
            count, selected = count + 1, livehist.FourVector(lepton)
    return count, selected


def select_jets(raw_jets, lepton, energy_scale, direction, is_data):
    """Return (four-vector, is b-tagged) of the scaled jets that pass the cuts, by descending pt."""
    jets = []
    for raw_jet in raw_jets:
        jet = raw_jet * (1.0 if is_data else energy_scale.evaluate(direction, abs(raw_jet.eta), raw_jet.pt))
        if jet.pt > 25 and abs(jet.eta) < 2.4 and jet.delta_r(lepton) > 0.4:
            jets.append((jet, raw_jet.btag > BTAG_THRESHOLD))
    jets.sort(key=lambda item: -item[0].pt)
    return jets


def compute_top_mass(jets):
    count, best_pt, mass = min(len(jets), MAX_COMBINED_JET_COUNT), -1.0, math.nan
    for i in range(count):
        for j in range(i + 1, count):
            for k in range(j + 1, count):
                trijet = jets[i][0] + jets[j][0] + jets[k][0]
                if (jets[i][1] or jets[j][1] or jets[k][1]) and trijet.pt > best_pt:
                    best_pt, mass = trijet.pt, trijet.mass
    return mass


def compute_scale_factor(corrections, lepton, jets, lepton_direction, btag_direction):
    factor = corrections["lepton_efficiency"].evaluate(lepton_direction, abs(lepton.eta), lepton.pt)
    for jet, is_tagged in jets:
        if is_tagged:
            factor *= corrections["btag_efficiency"].evaluate(btag_direction, abs(jet.eta), jet.pt)
    return factor


def fill_histograms(histograms, variation, observables, weight):
    top_mass, ht, met, lepton_eta = observables
    histograms["top_mass"].fill(variation, top_mass, weight=weight)
    histograms["ht"].fill(variation, ht, weight=weight)
    histograms["met"].fill(variation, met, weight=weight)
    histograms["lepton_eta"].fill(variation, lepton_eta, weight=weight)
    histograms["top_mass_vs_ht"].fill(variation, top_mass, ht, weight=weight)


@livehist.jit
def fill_events(events, histograms, corrections, is_data, weights):
    """Return the number of events that pass each of `CUTS`."""
    one_lepton_count = four_jet_count = selected_count = 0
    for index, event in enumerate(events):
        (muon_count, muon), (electron_count, electron) = find_lepton(event.Muon), find_lepton(event.Electron)
        if muon_count + electron_count != 1:
            continue
        one_lepton_count += 1
        lepton = muon if muon_count else electron
        for variation, direction in JET_VARIATIONS:
            is_nominal = variation == "nominal"
            if is_data and not is_nominal:
                break
            jets = select_jets(event.Jet, lepton, corrections["jet_energy_scale"], direction, is_data)
            ht, has_btag = 0.0, False
            for jet, is_tagged in jets:
                ht, has_btag = ht + jet.pt, has_btag or is_tagged
            four_jet_count += is_nominal and len(jets) >= 4
            if len(jets) < 4 or not has_btag:
                continue
            selected_count += is_nominal
            observables = compute_top_mass(jets), ht, event.MET_pt, lepton.eta
            factor = 1.0 if is_data else compute_scale_factor(corrections, lepton, jets, "nominal", "nominal")
            fill_histograms(histograms, variation, observables, weights[index] * factor)
            if is_nominal and not is_data:
                for name, lepton_direction, btag_direction in WEIGHT_VARIATIONS:
                    factor = compute_scale_factor(corrections, lepton, jets, lepton_direction, btag_direction)
                    fill_histograms(histograms, name, observables, weights[index] * factor)
    return len(events), one_lepton_count, four_jet_count, selected_count


def process(events):
    corrections = correctionlib.CorrectionSet.from_file(str(CORRECTIONS_PATH))
    histograms, is_data = create_histograms(), events.metadata.get("is_data", False)
    counts = fill_events(events, histograms, corrections, is_data, np.array(compute_event_weights(events), float))
    return {events.metadata["dataset"]: {**histograms, "cutflow": dict(zip(CUTS, counts, strict=True))}}
