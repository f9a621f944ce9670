"""Work that is done before the first run: imports, first calls, kernel loading and page faults."""

import hashlib
import importlib
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress

import numpy as np

from livehist.analysis_state.numba_cache import cache_compilations
from livehist.environment.profile import build_profile_environment, encode_profile, get_profile
from livehist.events import reader
from livehist.executor.executor import REQUEST_TYPES
from livehist.executor.patches import install_patches
from livehist.executor.protocol import MODULES_BY_LIBRARY, AssignCode
from livehist.executor.sample_run import SampleRun
from livehist.model.codec import get_decoder
from livehist.outputs import partial
from livehist.shipping.artifact import AnalysisArtifact
from livehist.shipping.query_environment import QueryEnvironment
from livehist.system.access_rules import get_user_cache_directory
from livehist.system.copied_pages import copy_pages
from livehist.system.linux import HUGE_PAGE_BYTES

_PRELOADED_MODULES = (
    "livehist.compiled.decorator",
    "livehist.outputs.fills.variations",
    "uproot",
    "vector",
    "vector.backends.awkward",
)
_SPARE_HEAP_BYTES = 32 << 20
_SPARE_HEAP_DELAY_SECONDS = 2.0


def _compile_ancestry_kernels() -> None:
    """Each version of an analysis that uses `GenPart.children` or its relatives would compile these, for 1.7 s."""
    from coffea.nanoevents import transforms

    offsets, parents, identifiers = np.arange(2), np.full(1, -1), np.zeros(1, np.int32)
    transforms.children([offsets, parents])
    transforms.distinctParent([parents, identifiers])
    transforms.distinctChildrenDeep([offsets, parents, identifiers])


def preload_libraries(libraries: Iterable[str]) -> None:
    """coffea compiles for 3 s at its import, unless that is cached."""
    earlier_names = set(sys.modules)
    profile_key = hashlib.sha256(encode_profile(get_profile()).encode()).hexdigest()[:16]
    with cache_compilations(get_user_cache_directory() / f"numba-{profile_key}") as is_cached:
        for library in sorted(libraries):
            with suppress(Exception):  # The executor reports it to the user.
                for name in MODULES_BY_LIBRARY[library]:
                    importlib.import_module(name)
                if library == "coffea" and is_cached:
                    _compile_ancestry_kernels()
    install_patches(sys.modules.keys() - earlier_names)


def warm_up_libraries() -> None:
    for name in _PRELOADED_MODULES:
        importlib.import_module(name)
    build_profile_environment()  # It caches the processor's flags.
    reader.warm_up()
    partial.warm_up()
    for message_type in (AssignCode, REQUEST_TYPES, QueryEnvironment, AnalysisArtifact):
        get_decoder(message_type)


def prefault_memory(
    sample: SampleRun, copied_pages: bytes, wait_for_assignment: Callable[[float], bool], has_heap: bool
) -> None:
    """In a spare, copy the template's pages that every analysis writes to. On a quiet node, it `has_heap` too."""
    if copied_pages:
        copy_pages(np.frombuffer(copied_pages, np.int64), lambda: wait_for_assignment(0))
    elif not wait_for_assignment(0):
        sample.run_scan()
    if has_heap and not wait_for_assignment(_SPARE_HEAP_DELAY_SECONDS):
        blocks: list[object] = []
        while len(blocks) * HUGE_PAGE_BYTES < _SPARE_HEAP_BYTES and not wait_for_assignment(0):
            blocks.append(np.ones(HUGE_PAGE_BYTES, np.uint8))
