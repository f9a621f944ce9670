"""Top-quark pairs in the lepton + jets channel, with corrections and systematic variations.

A data set's metadata has `is_data`, or `cross_section_pb` and `generator_weight_sum`.
"""

from pathlib import Path

import awkward as ak
import correctionlib
import hist
import numpy as np
from ttbar_objects import BTAG_THRESHOLD, build_particles, compute_top_mass, select_jets, select_leptons

LUMINOSITY_PER_PB = 200.0
CORRECTIONS_PATH = Path(__file__).with_name("corrections.json")
DIRECTIONS = ("up", "down")


def sum_generator_weights(events):
    return {events.metadata["dataset"]: float(np.sum(events.genWeight.to_numpy(), dtype=np.float64))}


def create_histograms():
    axes = [
        hist.axis.Regular(30, 50, 650, name="top_mass", label="Hadronic top mass [GeV]"),
        hist.axis.Regular(30, 100, 850, name="ht", label="Scalar sum of jet pT [GeV]"),
        hist.axis.Regular(25, 0, 100, name="met", label="Missing transverse momentum [GeV]"),
        hist.axis.Regular(21, -2.1, 2.1, name="lepton_eta", label="Lepton pseudorapidity"),
    ]
    axes_by_name = {axis.name: [axis] for axis in axes} | {"top_mass_vs_ht": axes[:2]}
    variation_axis = hist.axis.StrCategory([], name="variation", growth=True)
    return {name: hist.Hist(variation_axis, *axes, storage="weight") for name, axes in axes_by_name.items()}


def select_events(jets):
    """Return the cumulative mask of each cut after the lepton selection."""
    has_four_jets = ak.num(jets) >= 4
    return {"≥ 4 jets": has_four_jets, "≥ 1 b tag": has_four_jets & ak.any(jets.btag > BTAG_THRESHOLD, axis=1)}


def compute_observables(lepton, jets, met):
    return {"top_mass": compute_top_mass(jets), "ht": ak.sum(jets.pt, axis=1), "met": met, "lepton_eta": lepton.eta}


def compute_scale_factor(corrections, lepton, jets, lepton_direction="nominal", btag_direction="nominal"):
    lepton_factor = corrections["lepton_efficiency"].evaluate(lepton_direction, np.abs(lepton.eta), lepton.pt)
    tagged_jets = jets[jets.btag > BTAG_THRESHOLD]
    btag_factors = corrections["btag_efficiency"].evaluate(btag_direction, np.abs(tagged_jets.eta), tagged_jets.pt)
    return lepton_factor * ak.prod(btag_factors, axis=1)


def compute_weight_variations(corrections, lepton, jets):
    """Return the scale factors of the variations that change only the weights, not the selection."""
    factors = {}
    for direction in DIRECTIONS:
        factors[f"lepton_{direction}"] = compute_scale_factor(corrections, lepton, jets, lepton_direction=direction)
        factors[f"btag_{direction}"] = compute_scale_factor(corrections, lepton, jets, btag_direction=direction)
    return factors


def compute_event_weights(events):
    metadata = events.metadata
    if metadata.get("is_data"):
        return np.ones(len(events))
    return events.genWeight * (LUMINOSITY_PER_PB * metadata["cross_section_pb"] / metadata["generator_weight_sum"])


def fill_histograms(histograms, variation, observables, weight):
    for histogram in histograms.values():
        histogram.fill(variation, *(observables[axis.name] for axis in histogram.axes[1:]), weight=weight)


def process(events):
    is_data = events.metadata.get("is_data", False)
    corrections = correctionlib.CorrectionSet.from_file(str(CORRECTIONS_PATH))
    leptons = select_leptons(events)
    has_one_lepton = ak.num(leptons) == 1
    lepton, met = leptons[has_one_lepton][:, 0], events.MET_pt[has_one_lepton]
    raw_jets = build_particles(events, "Jet", ["btag"])[has_one_lepton]
    weights = compute_event_weights(events)[has_one_lepton]
    histograms = create_histograms()
    cutflow = {"all": len(events), "1 lepton": len(lepton)}

    for direction in ["nominal"] if is_data else ["nominal", *DIRECTIONS]:
        scale = 1 if is_data else corrections["jet_energy_scale"].evaluate(direction, np.abs(raw_jets.eta), raw_jets.pt)
        jets = select_jets(raw_jets, lepton, scale)
        masks = select_events(jets)
        *_, is_selected = masks.values()
        particles = lepton[is_selected], jets[is_selected]
        variation = "nominal" if direction == "nominal" else f"jes_{direction}"
        factors = {variation: 1 if is_data else compute_scale_factor(corrections, *particles)}
        if direction == "nominal":
            cutflow |= {cut: int(ak.sum(mask)) for cut, mask in masks.items()}
            factors |= {} if is_data else compute_weight_variations(corrections, *particles)
        observables = compute_observables(*particles, met[is_selected])
        for name, factor in factors.items():
            fill_histograms(histograms, name, observables, weights[is_selected] * factor)
    return {events.metadata["dataset"]: {**histograms, "cutflow": cutflow}}
