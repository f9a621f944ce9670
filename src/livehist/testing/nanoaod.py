"""Seeded files with the layout of CMS NanoAOD: 1,500 branches, LZMA and small baskets, with ttbar-like events.

The branches that analyses commonly use have NanoAOD's names, types and ranges, and cross-references are valid. Apart
from the Z decays of `generator_sampling`, values are independent. The other branches are fillers.
"""

from pathlib import Path
from typing import Any

import awkward as ak
import numpy as np
from numpy.random import Generator

from livehist.testing import generator_sampling as sampling
from livehist.testing.generator import write_tree
from livehist.testing.generator_sampling import Column

BRANCH_COUNT = 1_500

_DISTRIBUTIONS: dict[str, Any] = {
    "pt": lambda rng, size: 5 + sampling.sample_log_logistic(rng, size, 25),
    "high pt": lambda rng, size: 170 + sampling.sample_log_logistic(rng, size, 70),
    "eta": lambda rng, size: sampling.sample_triangular(rng, size, 2.8),
    "phi": lambda rng, size: sampling.sample_uniform(rng, size, 3.14),
    "fraction": lambda rng, size: rng.random(size),
    "near 0": lambda rng, size: sampling.sample_triangular(rng, size, 0.04),
    "near 1": lambda rng, size: 1 + sampling.sample_triangular(rng, size, 0.2),
    "isolation": lambda rng, size: np.minimum(sampling.sample_log_logistic(rng, size, 0.05), 0.9),
    "significance": lambda rng, size: sampling.sample_log_logistic(rng, size, 1.2),
    "pileup": lambda rng, size: 32 + sampling.sample_triangular(rng, size, 28),
    "passed": lambda rng, size: rng.random(size) < 0.85,
    "filter": lambda rng, size: rng.random(size) < 0.998,
    "trigger": lambda rng, size: rng.random(size) < 0.4,
    "count": lambda rng, size: rng.integers(6, 19, size, np.int32),
    "working point": lambda rng, size: rng.choice(np.array([0, 1, 2, 3, 4, 4, 4, 4, 4], np.int32), size),
    "byte": lambda rng, size: rng.choice(np.array([0, 1, 2, 2, 2], np.uint8), size),
    "gain": lambda rng, size: rng.choice(np.array([1, 6, 12, 12, 12], np.uint8), size),
    "jet id": lambda rng, size: rng.choice(np.array([0, 2, 6, 6, 6, 6, 6, 6, 6, 6], np.int32), size),
    "flavour": lambda rng, size: rng.choice(np.array([0, 0, 0, 4, 5], np.int32), size),
    "charge": lambda rng, size: rng.choice(np.array([-1, 1], np.int32), size),
    "pdg id": lambda rng, size: rng.choice(np.array([1, -2, 5, -6, 6, 11, -11, 13, -13, 21, 22, 24], np.int32), size),
    "bits": lambda rng, size: rng.integers(0, 1 << 15, size, np.int32),
    "cut bits": lambda rng, size: rng.choice(np.array([0o4444444444, 0o4444444444, 0o4414424404], np.int32), size),
}
# These tables map a distribution to the fields that follow it.
_KINEMATICS = {"pt": "pt", "eta": "eta", "phi": "phi", "significance": "mass"}
_SCALARS = {
    "pt": "MET_sumEt PuppiMET_pt PuppiMET_sumEt RawMET_pt RawPuppiMET_pt GenMET_pt CaloMET_pt LHE_HT LHE_Vpt",
    "phi": "PuppiMET_phi RawMET_phi RawPuppiMET_phi GenMET_phi CaloMET_phi",
    "eta": "MET_MetUnclustEnUpDeltaX MET_MetUnclustEnUpDeltaY PV_x PV_y PV_z",
    "significance": "MET_significance",
    "pileup": "Pileup_nTrueInt fixedGridRhoFastjetAll Rho_fixedGridRhoFastjetAll",
    "count": "PV_npvs PV_npvsGood Pileup_nPU",
    "near 1": "Generator_weight L1PreFiringWeight_Nom L1PreFiringWeight_Up L1PreFiringWeight_Dn",
    "filter": "Flag_goodVertices Flag_globalSuperTightHalo2016Filter Flag_HBHENoiseFilter Flag_HBHENoiseIsoFilter "
    "Flag_EcalDeadCellTriggerPrimitiveFilter Flag_BadPFMuonFilter Flag_BadPFMuonDzFilter Flag_eeBadScFilter "
    "Flag_ecalBadCalibFilter Flag_hfNoisyHitsFilter",
    "trigger": "HLT_IsoMu24 HLT_IsoMu27 HLT_Mu50 HLT_OldMu100 HLT_TkMu100 HLT_Ele32_WPTight_Gsf HLT_Photon200 "
    "HLT_Ele115_CaloIdVT_GsfTrkIdT HLT_Mu23_TrkIsoVVL_Ele12_CaloIdL_TrackIdL_IsoVL_DZ "
    "HLT_Mu23_TrkIsoVVL_Ele12_CaloIdL_TrackIdL_IsoVL HLT_Mu12_TrkIsoVVL_Ele23_CaloIdL_TrackIdL_IsoVL_DZ "
    "HLT_Mu8_TrkIsoVVL_Ele23_CaloIdL_TrackIdL_IsoVL_DZ HLT_Ele30_WPTight_Gsf HLT_Ele35_WPTight_Gsf "
    "HLT_Ele32_WPTight_Gsf_L1DoubleEG HLT_DoubleEle25_CaloIdL_MW "
    "HLT_Ele23_Ele12_CaloIdL_TrackIdL_IsoVL HLT_Ele23_Ele12_CaloIdL_TrackIdL_IsoVL_DZ "
    "HLT_Mu17_TrkIsoVVL_Mu8_TrkIsoVVL_DZ_Mass3p8 HLT_Mu17_TrkIsoVVL_Mu8_TrkIsoVVL_DZ_Mass8",
}
_FIELDS_BY_COLLECTION = {
    "Muon": {
        "near 0": "dxy dz",
        "near 1": "tunepRelPt",
        "isolation": "pfRelIso03_all pfRelIso04_all miniPFRelIso_all tkRelIso",
        "significance": "sip3d ptErr",
        "passed": "looseId mediumId tightId isGlobal isTracker isPFcand",
        "byte": "highPtId pfIsoId tkIsoId genPartFlav",
        "count": "nTrackerLayers",
    },
    "Electron": {
        "near 0": "dxy dz deltaEtaSC",
        "isolation": "pfRelIso03_all miniPFRelIso_all hoe sieie",
        "significance": "sip3d",
        "fraction": "r9",
        "passed": "convVeto cutBased_HEEP mvaFall17V2Iso_WP80 mvaFall17V2Iso_WP90 mvaIso_WP80 mvaIso_WP90",
        "working point": "cutBased",
        "byte": "lostHits genPartFlav tightCharge",
        "gain": "seedGain",
        "cut bits": "vidNestedWPBitmap",
    },
    "Jet": {
        "fraction": "area btagCSVV2 btagDeepB btagDeepFlavB btagDeepFlavCvB btagDeepFlavCvL qgl chHEF",
        "isolation": "rawFactor chEmEF neEmEF neHEF muEF muonSubtrFactor",
        "jet id": "jetId puId",
        "flavour": "hadronFlavour partonFlavour",
        "count": "nConstituents chMultiplicity neMultiplicity",
    },
    "FatJet": _KINEMATICS
    | {"high pt": "pt", "pt": "msoftdrop", "fraction": "area tau1 tau2 tau3 lsf3", "isolation": "rawFactor"}
    | {"jet id": "jetId"},
    "Photon": _KINEMATICS | {"working point": "cutBased", "fraction": "r9 mvaID", "passed": "electronVeto"},
    "Tau": _KINEMATICS | {"charge": "charge", "working point": "decayMode"},
    "GenJet": _KINEMATICS | {"flavour": "partonFlavour"},
    "GenJetAK8": _KINEMATICS,
    "GenPart": _KINEMATICS | {"pdg id": "pdgId", "working point": "status", "bits": "statusFlags"},
    "LHEPart": _KINEMATICS | {"pdg id": "pdgId", "charge": "status"},
    "TrigObj": {"pt": "pt", "eta": "eta", "phi": "phi", "count": "id", "bits": "filterBits"},
}
_MAX_COUNTS = {
    "FatJet": 2,
    "GenJetAK8": 2,
    "Photon": 3,
    "Tau": 2,
    "GenJet": 12,
    "GenPart": 40,
    "LHEPart": 8,
    "TrigObj": 8,
}
_REFERENCES = {
    "Muon": {"jetIdx": "Jet", "genPartIdx": "GenPart"},
    "Electron": {"jetIdx": "Jet", "genPartIdx": "GenPart", "photonIdx": "Photon"},
    "Jet": {"genJetIdx": "GenJet", "muonIdx1": "Muon", "muonIdx2": "Muon"},
    "FatJet": {"genJetAK8Idx": "GenJetAK8"},
}
_WEIGHT_COUNTS = {"LHEScaleWeight": 9, "PSWeight": 4}
_FILLER_FIELD_COUNT = 28  # Muon, Electron and Jet then have about 50 fields each.


def _sample_column(rng: Generator, distribution: str, size: int) -> Column:
    values: Column = _DISTRIBUTIONS[distribution](rng, size)
    return sampling.round_mantissa(values, 10) if values.dtype == np.float64 else values


def _sample_fields(rng: Generator, table: dict[str, str], size: int) -> dict[str, Column]:
    return {name: _sample_column(rng, key, size) for key, names in table.items() for name in names.split()}


def _sample_indexes(rng: Generator, limits: Column) -> Column:
    """Return one index below each of `limits`, or -1."""
    return np.asarray(rng.random(len(limits)) * (limits + 1), np.int32) - 1


def _sample_events(rng: Generator, first_event_number: int, event_count: int) -> dict[str, Any]:
    branches: dict[str, Any] = sampling.sample_scalars(rng, first_event_number, event_count)
    branches |= _sample_fields(rng, _SCALARS, event_count)
    collections = {
        "Muon": sampling.sample_leptons(rng, event_count, sampling.MUON_MASS, z_fraction=0.3, mean_soft_count=0.8),
        "Electron": sampling.sample_leptons(rng, event_count, sampling.ELECTRON_MASS, 0.3, mean_soft_count=0.8),
        "Jet": sampling.sample_jets(rng, event_count, mean_count=7),
    }
    for _, fields in collections.values():
        filler = _sample_column(rng, "fraction", len(fields["pt"]))
        fields |= {f"filler{index}": filler for index in range(_FILLER_FIELD_COUNT)}
    for name, max_count in _MAX_COUNTS.items():
        collections[name] = rng.integers(0, max_count + 1, event_count), {}
    for name, (counts, fields) in collections.items():
        fields |= _sample_fields(rng, _FIELDS_BY_COLLECTION[name], counts.sum())
        for field, target in _REFERENCES.get(name, {}).items():
            fields[field] = _sample_indexes(rng, np.repeat(collections[target][0], counts))
    for name, pdg_id in (("Electron", 11), ("Muon", 13)):
        collections[name][1]["pdgId"] = -pdg_id * collections[name][1]["charge"]
    counts, fields = collections["GenPart"]
    local_indexes = np.arange(counts.sum()) - np.repeat(np.cumsum(counts) - counts, counts)
    fields["genPartIdxMother"] = _sample_indexes(rng, local_indexes)
    branch_count = len(branches) + 2 * len(_WEIGHT_COUNTS) + sum(1 + len(fields) for _, fields in collections.values())
    for name, count in _WEIGHT_COUNTS.items():
        branches[name] = ak.unflatten(_sample_column(rng, "near 1", count * event_count), np.full(event_count, count))
    triggers = [rng.random(event_count) < rate for rate in (0, 0.001, 0.05)]
    for index in range(BRANCH_COUNT - branch_count):
        branches[f"{'L1' if index % 4 == 0 else 'HLT'}_filler{index}"] = triggers[index % len(triggers)]
    return branches | {name: sampling.build_collection(*collection) for name, collection in collections.items()}


def write_nanoaod(
    path: str | Path,
    *,
    seed: int,
    file_index: int,
    event_count: int,
    cluster_size: int = 1_000,
    compression: str = "lzma",
) -> None:
    """Write a tree "Events" of `BRANCH_COUNT` branches. The parameters are those of `generator.write_file`."""
    # As in ROOT's files. uproot would grow the basket tables tenfold, which makes the tree slow to open.
    basket_capacity = event_count // max(cluster_size, 1) + 3
    write_tree(path, _sample_events, seed, file_index, event_count, cluster_size, compression, basket_capacity)
