"""The analyses of the uneven benchmark, written as analysts would write them. Each submission runs an edited copy."""

import itertools
import tempfile
import time
from collections import Counter

import awkward as ak
import hist
import numpy as np


def build_momenta(events, name):
    pt, eta, phi, mass = (events[f"{name}_{field}"] for field in ("pt", "eta", "phi", "mass"))
    pz = pt * np.sinh(eta)
    return ak.zip(
        {"px": pt * np.cos(phi), "py": pt * np.sin(phi), "pz": pz, "energy": np.sqrt(pt**2 + pz**2 + mass**2)}
    )


def compute_mass(first, *others):
    px, py, pz, energy = (sum((other[name] for other in others), first[name]) for name in ("px", "py", "pz", "energy"))
    return np.sqrt(np.maximum(energy**2 - px**2 - py**2 - pz**2, 0))


def process_scan(events):
    histogram = hist.Hist.new.Reg(50, 0, 200, name="met").Reg(16, -np.pi, np.pi, name="phi").Weight()
    return {"met": histogram.fill(events.MET_pt, events.MET_phi, weight=events.genWeight)}


def process_dimuon(events):
    muons = ak.with_field(build_momenta(events, "Muon"), events.Muon_charge, "charge")
    first, second = ak.unzip(ak.combinations(muons, 2))
    masses = compute_mass(first, second)[first.charge != second.charge]
    has_candidate = ak.any((masses > 60) & (masses < 120), axis=1)
    return {
        "mass": hist.Hist.new.Reg(120, 30, 150).Double().fill(ak.flatten(masses)),
        "met": hist.Hist.new.Reg(100, 0, 200).Double().fill(events.MET_pt[has_candidate]),
    }


def process_medium(events):
    """Sum the transverse momenta of the jets that are not near a lepton."""
    jets, muons, electrons = (
        ak.zip({field: events[f"{name}_{field}"] for field in ("pt", "eta", "phi")})
        for name in ("Jet", "Muon", "Electron")
    )
    leptons = ak.concatenate([muons, electrons], axis=1)
    jets = jets[jets.pt > 30]
    jet, lepton = ak.unzip(ak.cartesian([jets, leptons[leptons.pt > 10]], nested=True))
    distance = np.hypot(jet.eta - lepton.eta, (jet.phi - lepton.phi + np.pi) % (2 * np.pi) - np.pi)
    total_pt = ak.sum(jets.pt[ak.all(distance > 0.4, axis=2)], axis=1)
    return {"ht": hist.Hist.new.Reg(100, 0, 500).Weight().fill(total_pt, weight=events.genWeight)}


def process_regions(events):
    """Fill regions and variations on growing axes."""
    histogram = hist.Hist.new.StrCat([], growth=True).StrCat([], growth=True).Reg(100, 0, 200).Weight()
    jet_counts = ak.num(events.Jet_pt[events.Jet_pt > 25]).to_numpy()
    for jet_count, (variation, factor) in itertools.product(range(4), {"nominal": 1, "up": 1.1, "down": 0.9}.items()):
        mask = np.minimum(jet_counts, 3) == jet_count
        histogram.fill(f"{jet_count} jets", variation, events.MET_pt[mask], weight=factor * events.genWeight[mask])
    return {"met": histogram, "jet_counts": Counter(dict(enumerate(np.bincount(jet_counts).tolist())))}


def fill_weight_variations(events, met_bin_count, phi_bin_count):
    met, phi, weight = (events[name].to_numpy().astype(np.float64) for name in ("MET_pt", "MET_phi", "genWeight"))
    histogram = (
        hist.Hist.new.Int(0, 100, name="variation", flow=False)
        .Reg(met_bin_count, 0, 150, name="met")
        .Reg(phi_bin_count, -np.pi, np.pi, name="phi", flow=False)
        .Weight()
    )
    step = 0.002 * weight * met / (met + 50)
    for index in range(100):
        histogram.fill(variation=index, met=met, phi=phi, weight=weight + (index - 50) * step)
    return {"variations": histogram}


def process_variations(events):
    """Fill a 22 MB histogram."""
    return fill_weight_variations(events, 136, 100)


def process_variations_200mb(events):
    return fill_weight_variations(events, 415, 300)


def process_variations_2gb(events):
    return fill_weight_variations(events, 1248, 1000)


def process_combinatorics(events):
    """Find the trijet nearest to the top mass. 100,000 heavy events need over 4 GB."""
    jets = ak.values_astype(build_momenta(events, "Jet"), np.float64)
    masses = compute_mass(*ak.unzip(ak.to_packed(ak.combinations(jets, 3))))
    best_masses = ak.drop_none(ak.flatten(masses[ak.argmin(abs(masses - 172.5), axis=1, keepdims=True)]))
    return {"mass": hist.Hist.new.Reg(100, 0, 500).Double().fill(best_masses)}


def process_memory_hungry(events):
    """Use 8 GB for 100,000 events."""
    np.ones((len(events), 10_000))
    return process_scan(events)


def process_endless(events):
    while True:
        pass


def process_scratch_filling(events):
    with tempfile.NamedTemporaryFile() as file:
        while True:
            file.write(bytes(2**24))


def process_long(events):
    """Fill a 22 MB histogram at 10,000 events per second of CPU time."""
    deadline = time.process_time() + len(events) / 10_000
    while time.process_time() < deadline:
        pass
    return process_variations(events)
