"""Work that is done before the first run: imports, first calls and kernel loading."""

import importlib
import sys
from collections.abc import Iterable
from contextlib import suppress

from livehist.environment.profile import build_profile_environment
from livehist.events import reader
from livehist.executor.executor import REQUEST_TYPES
from livehist.executor.patches import install_patches
from livehist.executor.protocol import MODULES_BY_LIBRARY, AssignCode
from livehist.model.codec import get_decoder
from livehist.outputs import partial
from livehist.shipping.artifact import AnalysisArtifact
from livehist.shipping.query_environment import QueryEnvironment

_PRELOADED_MODULES = (
    "livehist.compiled.decorator",
    "livehist.outputs.fills.variations",
    "uproot",
    "vector",
    "vector.backends.awkward",
)


def preload_libraries(libraries: Iterable[str]) -> None:
    earlier_names = set(sys.modules)
    for library in sorted(libraries):
        with suppress(Exception):  # The executor reports it to the user.
            for name in MODULES_BY_LIBRARY[library]:
                importlib.import_module(name)
    install_patches(sys.modules.keys() - earlier_names)


def warm_up_libraries() -> None:
    for name in _PRELOADED_MODULES:
        importlib.import_module(name)
    build_profile_environment()  # It caches the processor's flags.
    reader.warm_up()
    partial.warm_up()
    for message_type in (AssignCode, REQUEST_TYPES, QueryEnvironment, AnalysisArtifact):
        get_decoder(message_type)
