"""One lepton and four jets; two b-tag regions; two jet energy variations and eight b-tag weight variations."""

import math

import hist
import numpy as np

import livehist

JET_VARIATIONS = (("nominal", 1.0, 0.0), ("pt_scale_up", 1.03, 0.0), ("pt_res_up", 1.0, 0.05))  # scale, resolution
BTAG_VARIATIONS = tuple(
    (f"btag_var_{index}_{direction}", index, direction) for index in range(4) for direction in ("up", "down")
)


def is_prompt(lepton):
    return (lepton.pt > 30) & (abs(lepton.eta) < 2.1) & (lepton.sip3d < 4)


def compute_top_mass(selected_jets):
    jets = [(livehist.FourVector(pt, jet.eta, jet.phi, jet.mass), jet.btagCSVV2 > 0.5) for pt, jet in selected_jets]
    best_pt, mass = -1.0, math.nan
    for i in range(len(jets)):
        for j in range(i + 1, len(jets)):
            for k in range(j + 1, len(jets)):
                first, second, third = jets[i], jets[j], jets[k]
                trijet = first[0] + second[0] + third[0]
                if (first[1] | second[1] | third[1]) & (trijet.pt > best_pt):
                    best_pt, mass = trijet.pt, trijet.mass
    return mass


def create_analysis(correction, metadata, revision):
    """Each `revision` is different code, which is compiled anew."""

    @livehist.jit
    def fill_regions(events, histograms, correction, process, weight):
        jets = []
        for event in events:
            lepton_count = 0
            for electron in event.Electron:
                lepton_count += is_prompt(electron) & (electron.cutBased == 4)
            for muon in event.Muon:
                lepton_count += is_prompt(muon) & muon.tightId & (muon.pfRelIso04_all < 0.15)
            if lepton_count != 1 or len(event.Jet) < 4:
                continue
            for variation, scale, resolution in JET_VARIATIONS:
                jets.clear()
                ht, tag_count = 0.0, 0
                for jet in event.Jet:
                    if abs(jet.eta) < 2.4 and jet.jetId & 4:
                        pt = jet.pt * (np.random.normal(scale, resolution) if resolution else scale)
                        if pt > 30:
                            jets.append((pt, jet))
                            ht, tag_count = ht + pt, tag_count + (jet.btagCSVV2 > 0.5)
                if len(jets) < 4 or tag_count == 0:
                    continue
                histogram = histograms["4j1b"] if tag_count == 1 else histograms["4j2b"]
                observable = ht if tag_count == 1 else compute_top_mass(jets)
                histogram.fill(observable, process, variation, weight=weight)
                if scale == 1 and not resolution:
                    for name, index, direction in BTAG_VARIATIONS:
                        factor = correction.evaluate("btag_var", direction, jets[index][0])
                        histogram.fill(observable, process, name, weight=weight * factor)
        return revision

    def process_chunk(events):
        categories = [hist.axis.StrCategory([], name=name, growth=True) for name in ("process", "variation")]
        axes = hist.axis.Regular(25, 50, 550, name="observable"), *categories
        histograms = {region: hist.Hist(*axes, storage="weight") for region in ("4j1b", "4j2b")}
        fill_regions(events, histograms, correction, metadata["process"], compute_weight(metadata))
        return histograms

    return process_chunk


def compute_weight(metadata):
    return metadata["xsec"] * 3378 / metadata["nevts"]
