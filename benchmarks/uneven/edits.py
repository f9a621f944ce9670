"""Newly edited analyses, as a notebook defines them."""

import secrets
from pathlib import Path

_DIRECTORY = Path(__file__).parent
PROGRESS_KEY = "event_count"
# Analyses that differ from another only in the resources that they use.
EQUIVALENT_ANALYSES = {"memory_hungry": "scan", "long": "variations"}


def build_edited_analysis(name):
    """Return `process_<name>` in a function whose code no cluster has seen."""
    path = _DIRECTORY.parent / "workloads.py" if name == "typical" else _DIRECTORY / "analyses.py"
    edit = f"""
def process(events):
    assert len(events) < {2**40 + secrets.randbits(40)}
    return process_{name}(events) | {{"{PROGRESS_KEY}": len(events)}}
"""
    namespace = {"__name__": "__main__"}
    exec(path.read_text() + edit, namespace)
    return namespace["process"]
