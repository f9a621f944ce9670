"""The eight IRIS-HEP ADL benchmark queries as compiled loops over events. adl_awkward.py defines each query."""

import math
from typing import NamedTuple

import hist

import livehist

Z_MASS, TOP_MASS = 91.1876, 172.5


class Momentum(NamedTuple):
    px: float
    py: float
    pz: float
    energy: float


def compute_momentum(particle):
    pt, mass = particle.pt, particle.mass
    pz = pt * math.sinh(particle.eta)
    return Momentum(
        pt * math.cos(particle.phi), pt * math.sin(particle.phi), pz, math.sqrt(pt * pt + pz * pz + mass * mass)
    )


def add_momenta(a, b):
    return Momentum(a.px + b.px, a.py + b.py, a.pz + b.pz, a.energy + b.energy)


def compute_mass(p):
    square = p.energy * p.energy - p.px * p.px - p.py * p.py - p.pz * p.pz
    return math.sqrt(square) if square > 0 else 0.0


def create_histogram(upper_edge=256):
    return hist.Hist(hist.axis.Regular(128, 0, upper_edge))


def run_loop(fill, events):
    histogram = create_histogram()
    fill(events, histogram)
    return histogram


@livehist.jit
def fill_q1(events, met):
    for event in events:
        met.fill(event.MET_pt)


@livehist.jit
def fill_q2(events, jet_pt):
    for event in events:
        for jet in event.Jet:
            jet_pt.fill(jet.pt)


@livehist.jit
def fill_q3(events, jet_pt):
    for event in events:
        for jet in event.Jet:
            if abs(jet.eta) < 1:
                jet_pt.fill(jet.pt)


@livehist.jit
def fill_q4(events, met):
    for event in events:
        jet_count = 0
        for jet in event.Jet:
            jet_count += jet.pt > 40
        if jet_count >= 2:
            met.fill(event.MET_pt)


def has_z_candidate(muons):
    for index, first in enumerate(muons):
        for second in muons[index + 1 :]:
            if first.charge != second.charge:
                mass = compute_mass(add_momenta(compute_momentum(first), compute_momentum(second)))
                if 60 < mass < 120:
                    return True
    return False


@livehist.jit
def fill_q5(events, met):
    for event in events:
        if len(event.Muon) >= 2 and has_z_candidate(event.Muon):
            met.fill(event.MET_pt)


@livehist.jit
def fill_q6(events, trijet_pt, max_btag):
    momenta = []  # Reused, which saves an allocation per event.
    for event in events:
        jets = event.Jet
        if len(jets) < 3:
            continue
        momenta.clear()
        for jet in jets:
            momenta.append(compute_momentum(jet))
        best_distance, best_indexes = math.inf, (0, 1, 2)
        for i in range(len(jets) - 2):
            for j in range(i + 1, len(jets) - 1):
                dijet = add_momenta(momenta[i], momenta[j])
                for k in range(j + 1, len(jets)):
                    distance = abs(compute_mass(add_momenta(dijet, momenta[k])) - TOP_MASS)
                    if distance < best_distance:
                        best_distance, best_indexes = distance, (i, j, k)
        i, j, k = best_indexes
        trijet = add_momenta(add_momenta(momenta[i], momenta[j]), momenta[k])
        trijet_pt.fill(math.hypot(trijet.px, trijet.py))
        max_btag.fill(max(jets[i].btag, jets[j].btag, jets[k].btag))


def is_near_lepton(jet, leptons):
    for lepton in leptons:
        delta_phi = math.pi - abs(abs(jet.phi - lepton.phi) - math.pi)
        if (jet.eta - lepton.eta) ** 2 + delta_phi**2 < 0.4**2 and lepton.pt > 10:
            return True
    return False


@livehist.jit
def fill_q7(events, ht):
    for event in events:
        pt_sum = 0.0
        for jet in event.Jet:
            if jet.pt > 30 and not is_near_lepton(jet, event.Muon) and not is_near_lepton(jet, event.Electron):
                pt_sum += jet.pt
        ht.fill(pt_sum)


def find_z_candidate(leptons):
    """Return the distance of the best pair's mass from the Z mass, and the pair's indexes."""
    best_distance, best_indexes = math.inf, (-1, -1)
    for i in range(len(leptons)):
        for j in range(i + 1, len(leptons)):
            if leptons[i].charge != leptons[j].charge:
                mass = compute_mass(add_momenta(compute_momentum(leptons[i]), compute_momentum(leptons[j])))
                if abs(mass - Z_MASS) < best_distance:
                    best_distance, best_indexes = abs(mass - Z_MASS), (i, j)
    return best_distance, best_indexes


def update_leading_lepton(pt, phi, leptons, excluded_indexes):
    for index, lepton in enumerate(leptons):
        if lepton.pt > pt and index not in excluded_indexes:
            pt, phi = lepton.pt, lepton.phi
    return pt, phi


@livehist.jit
def fill_q8(events, transverse_mass):
    for event in events:
        if len(event.Electron) + len(event.Muon) < 3:
            continue
        electron_distance, electron_indexes = find_z_candidate(event.Electron)
        muon_distance, muon_indexes = find_z_candidate(event.Muon)
        if min(electron_distance, muon_distance) == math.inf:
            continue
        if electron_distance <= muon_distance:
            muon_indexes = (-1, -1)
        else:
            electron_indexes = (-1, -1)
        pt, phi = update_leading_lepton(0.0, 0.0, event.Electron, electron_indexes)
        pt, phi = update_leading_lepton(pt, phi, event.Muon, muon_indexes)
        transverse_mass.fill(math.sqrt(2 * pt * event.MET_pt * (1 - math.cos(phi - event.MET_phi))))


def process_q1(events):
    return {"met": run_loop(fill_q1, events)}


def process_q2(events):
    return {"jet_pt": run_loop(fill_q2, events)}


def process_q3(events):
    return {"jet_pt": run_loop(fill_q3, events)}


def process_q4(events):
    return {"met": run_loop(fill_q4, events)}


def process_q5(events):
    return {"met": run_loop(fill_q5, events)}


def process_q6(events):
    outputs = {"trijet_pt": create_histogram(), "max_btag": create_histogram(upper_edge=1)}
    fill_q6(events, *outputs.values())
    return outputs


def process_q7(events):
    return {"ht": run_loop(fill_q7, events)}


def process_q8(events):
    return {"transverse_mass": run_loop(fill_q8, events)}


QUERIES = dict(
    enumerate([process_q1, process_q2, process_q3, process_q4, process_q5, process_q6, process_q7, process_q8], 1)
)
