"""Object selection and top-quark reconstruction. livehist ships this module because the analysis imports it."""

import awkward as ak
import numpy as np
import vector

BTAG_THRESHOLD = 0.6
MAX_COMBINED_JET_COUNT = 6


def build_particles(events, collection, extra_fields=()):
    fields = {name: events[f"{collection}_{name}"] for name in ("pt", "eta", "phi", "mass", *extra_fields)}
    return ak.zip(fields, with_name="Momentum4D", behavior=vector.backends.awkward.behavior)


def select_leptons(events):
    leptons = ak.concatenate([build_particles(events, "Muon"), build_particles(events, "Electron")], axis=1)
    return leptons[(leptons.pt > 30) & (np.abs(leptons.eta) < 2.1)]


def select_jets(jets, lepton, energy_scale):
    """Scale `jets`, and return those in the acceptance and isolated from `lepton`, by descending pt."""
    jets = ak.with_field(ak.with_field(jets, jets.pt * energy_scale, "pt"), jets.mass * energy_scale, "mass")
    jets = jets[(jets.pt > 25) & (np.abs(jets.eta) < 2.4) & (jets.deltaR(lepton) > 0.4)]
    return jets[ak.argsort(jets.pt, ascending=False)]


def compute_top_mass(jets):
    """Return the mass of the highest-pt trijet that has a b-tagged jet, or NaN if the leading jets form none."""
    first, second, third = ak.unzip(ak.combinations(jets[:, :MAX_COMBINED_JET_COUNT], 3))
    has_btag = np.maximum(first.btag, np.maximum(second.btag, third.btag)) > BTAG_THRESHOLD
    trijets = (first + second + third)[has_btag]
    return ak.fill_none(ak.firsts(trijets.mass[ak.argmax(trijets.pt, axis=1, keepdims=True)]), np.nan)
