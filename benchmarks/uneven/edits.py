"""Newly edited analyses, as a notebook defines them."""

import secrets
from pathlib import Path

_DIRECTORY = Path(__file__).parent
PROGRESS_KEY = "event_count"
END_TIMES_KEY = "chunk_end_times"
_END_TIME_EXPRESSIONS = {"all": "[time.time()]", "last": "livehist.Max(time.time())"}
# Analyses that differ from another only in the resources that they use.
EQUIVALENT_ANALYSES = {"memory_hungry": "scan", "long": "variations"}


def build_edited_analysis(name, timed_chunks=None):
    """Return `process_<name>` in a function whose code no cluster has seen.

    With `timed_chunks` of "all" or "last", it also returns the time at which those chunks ended.
    """
    path = _DIRECTORY.parent / "workloads.py" if name == "typical" else _DIRECTORY / "analyses.py"
    end_times = f'"{END_TIMES_KEY}": {_END_TIME_EXPRESSIONS[timed_chunks]}' if timed_chunks else ""
    edit = f"""
import time
import livehist

def process(events):
    assert len(events) < {2**40 + secrets.randbits(40)}
    return process_{name}(events) | {{"{PROGRESS_KEY}": len(events), {end_times}}}
"""
    namespace = {"__name__": "__main__"}
    exec(path.read_text() + edit, namespace)
    return namespace["process"]
