"""The light, typical and heavy analyses. They depend only on awkward and hist, so any engine can run them."""

from dataclasses import dataclass

import awkward as ak
import hist
import numpy as np

WEIGHT_VARIATION_COUNT = 50
TOP_MASS = 172.5


def _build_momenta(pt, eta, phi, mass, **other_fields):
    pz = pt * np.sinh(eta)
    energy = np.sqrt(pt**2 + pz**2 + mass**2)
    return ak.zip({"px": pt * np.cos(phi), "py": pt * np.sin(phi), "pz": pz, "energy": energy, **other_fields})


def _compute_mass(first, *others):
    px, py, pz, energy = (sum((other[name] for other in others), first[name]) for name in ("px", "py", "pz", "energy"))
    return np.sqrt(np.maximum(energy**2 - px**2 - py**2 - pz**2, 0))


def _find_dimuon_masses(events):
    """Return the masses of each event's opposite-charge muon pairs."""
    muons = _build_momenta(
        events.Muon_pt, events.Muon_eta, events.Muon_phi, events.Muon_mass, charge=events.Muon_charge
    )
    first, second = ak.unzip(ak.combinations(muons, 2))
    return _compute_mass(first, second)[first.charge != second.charge]


def _has_z_candidate(masses):
    return ak.any((masses > 60) & (masses < 120), axis=1).to_numpy()


def process_light(events):
    """ADL query 5: the missing ET of events with an opposite-charge muon pair of 60 to 120 GeV."""
    is_selected = _has_z_candidate(_find_dimuon_masses(events))
    return {
        "met": hist.Hist.new.Reg(100, 0, 200, name="met").Double().fill(events.MET_pt.to_numpy()[is_selected]),
        "cutflow": {"all": len(events), "dimuon": int(is_selected.sum())},
    }


def fill_weight_variations(events):
    """Fill every event into 50 `Weight` histograms of 25,000 bins each: 20 MB, most of it non-zero."""
    met, phi, weight = (events[name].to_numpy().astype(np.float64) for name in ("MET_pt", "MET_phi", "genWeight"))
    axes = hist.axis.Regular(248, 0, 186, name="met"), hist.axis.Regular(100, -np.pi, np.pi, name="phi", flow=False)
    step = 0.01 * weight * met / (met + 50)
    return {
        f"variation_{index}": hist.Hist(*axes, storage=hist.storage.Weight()).fill(
            met, phi, weight=weight + (index - WEIGHT_VARIATION_COUNT // 2) * step
        )
        for index in range(WEIGHT_VARIATION_COUNT)
    }


def process_typical(events):
    """A dimuon selection, and a 20 MB result."""
    masses = _find_dimuon_masses(events)
    mass_histogram = hist.Hist.new.Reg(120, 30, 150, name="mass").Weight()
    mass_histogram.fill(
        ak.flatten(masses).to_numpy(), weight=np.repeat(events.genWeight.to_numpy(), ak.num(masses).to_numpy())
    )
    return {
        "mass": mass_histogram,
        "variations": fill_weight_variations(events),
        "cutflow": {"all": len(events), "dimuon": int(_has_z_candidate(masses).sum())},
    }


@dataclass(frozen=True)
class HeavyAnalysis:
    """Search for the trijet nearest to the top mass, once for each of `scale_count` jet energy scales.

    The CPU time is proportional to `scale_count` and to the cube of a file's jet multiplicity.
    `has_large_result` adds the 20 MB of `process_typical`.
    """

    scale_count: int = 4
    has_large_result: bool = False

    def __call__(self, events):
        has_trijet = ak.num(events.Jet_pt) >= 3
        pt, eta, phi, mass = (events[f"Jet_{name}"][has_trijet] for name in ("pt", "eta", "phi", "mass"))
        weight = events.genWeight[has_trijet].to_numpy()
        histogram = hist.Hist.new.Int(0, self.scale_count, name="scale").Reg(100, 0, 500, name="mass").Weight()
        for index in range(self.scale_count):
            scale = 1 + (index / self.scale_count - 0.5) / np.sqrt(pt)
            jets = _build_momenta(pt * scale, eta, phi, mass * scale)
            masses = _compute_mass(*ak.unzip(ak.combinations(jets, 3)))
            best_masses = masses[ak.argmin(abs(masses - TOP_MASS), axis=1, keepdims=True)]
            histogram.fill(index, ak.flatten(best_masses).to_numpy(allow_missing=False), weight=weight)
        outputs = {"trijet_mass": histogram, "cutflow": {"all": len(events), "trijet": len(weight)}}
        if self.has_large_result:
            outputs["variations"] = fill_weight_variations(events)
        return outputs


def fill_many_plots(events):
    """Return 2,000 dense histograms of 60 variations each: 200 MB."""
    variations = ["nominal", *(f"variation_{index}" for index in range(59))]
    histogram = hist.Hist.new.Reg(100, 0, 100, name="met").StrCat(variations, name="variation").Weight()
    for variation in variations:
        histogram.fill(events.MET_pt, variation, weight=events.genWeight)
    return {f"met_{index}": histogram for index in range(2000)}
