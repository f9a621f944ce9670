"""What the Python engines share: the analyses, their branches and the tuning of a worker process."""

import gc
import importlib

from benchmarks.workloads import process_typical


def _list_branches(**fields_by_prefix):
    return [f"{prefix}_{field}" for prefix, fields in fields_by_prefix.items() for field in fields.split()]


COFFEA_FAN_INS = (2, 4, 20)  # Of its reduction tree. The default is 20.
_LEPTON_FIELDS = "pt eta phi mass charge"
# Only the peers are told which branches a query uses.
BRANCHES = {
    "q1": _list_branches(MET="pt"),
    "q2": _list_branches(Jet="pt"),
    "q3": _list_branches(Jet="pt eta"),
    "q4": _list_branches(MET="pt", Jet="pt"),
    "q5": _list_branches(MET="pt", Muon=_LEPTON_FIELDS),
    "q6": _list_branches(Jet="pt eta phi mass btag"),
    "q7": _list_branches(Jet="pt eta phi", Muon="pt eta phi", Electron="pt eta phi"),
    "q8": _list_branches(MET="pt phi", Muon=_LEPTON_FIELDS, Electron=_LEPTON_FIELDS),
    "typical": ["genWeight", *_list_branches(MET="pt phi", Muon=_LEPTON_FIELDS)],
}


def get_analysis(query, form="awkward"):
    if query == "typical":
        return process_typical
    return getattr(importlib.import_module(f"examples.adl_{form}"), f"process_{query}")


def list_chunk_sizes(task):
    return sorted({min(size, task.events_per_file) for size in (100_000, 250_000, 500_000)})


def tune_garbage_collector():
    """Parsing a wide tree creates many objects, and each full collection would visit all of them."""
    gc.freeze()
    gc.set_threshold(200_000, 5, 5)
