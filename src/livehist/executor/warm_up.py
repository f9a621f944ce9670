"""Work that is done before the first packet: imports, first calls, kernel loading and page faults."""

import importlib
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress

import awkward as ak
import hist
import numpy as np
from pyroaring import BitMap

from livehist.events import reader
from livehist.executor.executor import REQUEST_TYPES
from livehist.executor.patches import install_patches
from livehist.executor.protocol import MODULES_BY_LIBRARY, AssignCode
from livehist.model.codec import get_decoder
from livehist.outputs import partial
from livehist.outputs.tree import Outputs
from livehist.shipping.artifact import AnalysisArtifact
from livehist.shipping.query_environment import QueryEnvironment

_PRELOADED_MODULES = (
    "livehist.compiled.decorator",
    "livehist.outputs.fills.variations",
    "uproot",
    "vector",
    "vector.backends.awkward",
)
_SPARE_HEAP_BYTES = 32 << 20
_SPARE_HEAP_DELAY_SECONDS = 2.0


def preload_libraries(libraries: Iterable[str]) -> None:
    for library in sorted(libraries):
        with suppress(Exception):  # The executor reports it to the user.
            for name in MODULES_BY_LIBRARY[library]:
                importlib.import_module(name)
    install_patches(sys.modules)


def warm_up_libraries() -> None:
    for name in _PRELOADED_MODULES:
        importlib.import_module(name)
    reader.warm_up()
    partial.warm_up()
    _run_sample_packet(chunk_count=2)
    for message_type in (AssignCode, REQUEST_TYPES, QueryEnvironment, AnalysisArtifact):
        get_decoder(message_type)


def prefault_memory(wait_for_assignment: Callable[[float], bool]) -> None:
    """In a spare, copy the template's pages that every analysis writes to. On a quiet node, also fault in a heap."""
    _run_sample_packet(chunk_count=1)
    if not wait_for_assignment(_SPARE_HEAP_DELAY_SECONDS):
        np.ones(_SPARE_HEAP_BYTES, np.uint8)


def _run_sample_packet(chunk_count: int) -> None:
    outputs = Outputs()
    for rank in range(chunk_count):
        outputs.add_user(_run_sample_analysis(), rank)
    partial.Partial(BitMap(range(chunk_count)), outputs).encode(dense=True)


def _run_sample_analysis() -> dict[str, object]:
    values = ak.unflatten(np.arange(5, dtype=np.float32), [2, 0, 3])
    particles = ak.zip({"pt": values, "eta": values})
    first, second = ak.unzip(ak.combinations(particles[ak.num(particles) >= 2], 2))
    mass = np.sqrt(first.pt * second.pt * np.cosh(first.eta - second.eta))
    leading = ak.fill_none(ak.firsts(mass[ak.argmax(mass, axis=1, keepdims=True)]), 0)
    return {
        "mass": hist.Hist.new.Reg(4, 0, 1).Double().fill(ak.flatten(mass[mass > 0])),
        "leading": hist.Hist.new.Reg(4, 0, 1).Weight().fill(leading, weight=ak.sum(mass, axis=1)),
        "count": int(ak.sum(ak.any(mass > 0, axis=1))),
    }
