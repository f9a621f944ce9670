"""The eight IRIS-HEP ADL benchmark queries as array operations. adl_compiled.py has them as loops over events."""

import awkward as ak
import hist
import numpy as np

Z_MASS, TOP_MASS = 91.1876, 172.5


def fill_histogram(values, upper_edge=256):
    return hist.Hist(hist.axis.Regular(128, 0, upper_edge)).fill(ak.to_numpy(values, allow_missing=False))


def zip_collection(events, name, *fields):
    return ak.zip({field: events[f"{name}_{field}"] for field in fields})


def build_momenta(particles, other_field):
    """Return Cartesian four-momenta. Flat numpy arrays avoid awkward's overhead per operation."""
    flat = ak.flatten(particles)
    pt, eta, phi, mass = (flat[field].to_numpy() for field in ("pt", "eta", "phi", "mass"))
    pz = pt * np.sinh(eta)
    fields = {"px": pt * np.cos(phi), "py": pt * np.sin(phi), "pz": pz, "energy": np.sqrt(pt**2 + pz**2 + mass**2)}
    return ak.unflatten(ak.zip(fields | {other_field: flat[other_field]}), ak.num(particles))


def compute_mass(first, *others):
    px, py, pz, energy = (sum((other[name] for other in others), first[name]) for name in ("px", "py", "pz", "energy"))
    return np.sqrt(np.maximum(energy**2 - px**2 - py**2 - pz**2, 0))


def select_minimum(candidates, distances):
    """Return the candidate with the smallest distance in each event. No event may be empty."""
    return ak.flatten(candidates[ak.from_regular(ak.argmin(distances, axis=1, keepdims=True, mask_identity=False))])


def process_q1(events):
    """The missing ET of all events."""
    return {"met": fill_histogram(events.MET_pt)}


def process_q2(events):
    """The pt of all jets."""
    return {"jet_pt": fill_histogram(ak.flatten(events.Jet_pt))}


def process_q3(events):
    """The pt of jets with |eta| < 1."""
    pt, eta = ak.flatten(events.Jet_pt).to_numpy(), ak.flatten(events.Jet_eta).to_numpy()
    return {"jet_pt": fill_histogram(pt.compress(abs(eta) < 1))}


def process_q4(events):
    """The missing ET of events with at least two jets of pt > 40 GeV."""
    return {"met": fill_histogram(events.MET_pt[ak.sum(events.Jet_pt > 40, axis=1) >= 2])}


def process_q5(events):
    """The missing ET of events with an opposite-charge muon pair of 60 to 120 GeV."""
    muons = build_momenta(zip_collection(events, "Muon", "pt", "eta", "phi", "mass", "charge"), "charge")
    first, second = ak.unzip(ak.combinations(muons, 2))
    mass = compute_mass(first, second)
    is_candidate = (first.charge != second.charge) & (mass > 60) & (mass < 120)
    return {"met": fill_histogram(events.MET_pt[ak.any(is_candidate, axis=1)])}


def process_q6(events):
    """The pt and the highest b-tag value of the trijet whose mass is nearest to the top mass."""
    jets = build_momenta(zip_collection(events, "Jet", "pt", "eta", "phi", "mass", "btag"), "btag")
    trijets = ak.combinations(jets[ak.num(jets) >= 3], 3)
    first, second, third = ak.unzip(select_minimum(trijets, abs(compute_mass(*ak.unzip(trijets)) - TOP_MASS)))
    return {
        "trijet_pt": fill_histogram(np.hypot(first.px + second.px + third.px, first.py + second.py + third.py)),
        "max_btag": fill_histogram(np.maximum(np.maximum(first.btag, second.btag), third.btag), upper_edge=1),
    }


def process_q7(events):
    """The sum of the pt of jets with pt > 30 GeV that are not within 0.4 of a lepton with pt > 10 GeV."""
    jets = zip_collection(events, "Jet", "pt", "eta", "phi")
    jets = jets[jets.pt > 30]
    for name in ("Muon", "Electron"):
        leptons = zip_collection(events, name, "pt", "eta", "phi")
        jet, lepton = ak.unzip(ak.cartesian([jets, leptons[leptons.pt > 10]], nested=True))
        delta_phi = np.pi - abs(abs(jet.phi - lepton.phi) - np.pi)
        jets = jets[ak.all((jet.eta - lepton.eta) ** 2 + delta_phi**2 >= 0.4**2, axis=2)]
    return {"ht": fill_histogram(ak.sum(jets.pt, axis=1))}


def process_q8(events):
    """The transverse mass of the missing ET and the leading lepton outside the best Z candidate.

    The event needs three leptons. A Z candidate is a pair of the same flavor and opposite charge.
    """
    has_three = ak.num(events.Electron_pt) + ak.num(events.Muon_pt) >= 3
    flavors = []
    for name, pdg_id in (("Electron", 11), ("Muon", 13)):
        leptons = zip_collection(events, name, "pt", "eta", "phi", "mass", "charge")[has_three]
        flavors.append(ak.with_field(leptons, -pdg_id * leptons.charge, "pdg_id"))
    leptons = ak.concatenate(flavors, axis=1)
    first, second = ak.unzip(ak.combinations(build_momenta(leptons, "pdg_id"), 2))
    is_candidate = first.pdg_id == -second.pdg_id
    distances = ak.where(is_candidate, abs(compute_mass(first, second) - Z_MASS), np.inf)
    first_index, second_index = ak.unzip(select_minimum(ak.argcombinations(leptons, 2), distances))
    index = ak.local_index(leptons)
    others = leptons[(index != first_index) & (index != second_index)]
    lepton = select_minimum(others, -others.pt)
    met, met_phi = events.MET_pt[has_three], events.MET_phi[has_three]
    transverse_mass = np.sqrt(2 * lepton.pt * met * (1 - np.cos(lepton.phi - met_phi)))
    return {"transverse_mass": fill_histogram(transverse_mass[ak.any(is_candidate, axis=1)])}


QUERIES = dict(
    enumerate([process_q1, process_q2, process_q3, process_q4, process_q5, process_q6, process_q7, process_q8], 1)
)
