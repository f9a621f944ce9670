"""The analysis of `livehist demo`: the mass spectrum of opposite-charge muon pairs."""

import time
from typing import Any

import awkward as ak
import hist
import numpy as np


def fill_dimuon_spectrum(events: ak.Array, delay_seconds: float) -> dict[str, Any]:
    """`delay_seconds` slows each chunk, because the demo's data would otherwise be processed too quickly to watch."""
    time.sleep(delay_seconds)
    muons = ak.zip({name: events[f"Muon_{name}"] for name in ("pt", "eta", "phi", "charge")})
    first, second = ak.unzip(ak.combinations(muons, 2))
    mass = np.sqrt(2 * first.pt * second.pt * (np.cosh(first.eta - second.eta) - np.cos(first.phi - second.phi)))
    mass = mass[first.charge != second.charge]
    return {
        "dimuon_mass": hist.Hist.new.Reg(60, 60, 120, label="Dimuon mass [GeV]").Double().fill(ak.flatten(mass)),
        "muon_pt": hist.Hist.new.Reg(50, 0, 100, label="Muon pT [GeV]").Double().fill(ak.flatten(muons.pt)),
        "cutflow": {
            "all": len(events),
            "two muons": int(ak.sum(ak.num(muons) >= 2)),
            "opposite charge": int(ak.sum(ak.num(mass) >= 1)),
        },
    }
