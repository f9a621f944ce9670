"""The registry of all patches to other libraries. A template installs each one and verifies it.

`allocation_hook` and `import_hook` replace nothing: they use the extension points of numpy and `importlib`.
"""

import importlib
from collections.abc import Container
from typing import NamedTuple

from livehist.errors import VersionMismatchError


class Patch(NamedTuple):
    """`installer` and `verifier` name functions of a livehist module, which is imported only for the installation.

    A patch without a verifier changes only speed. It has the off switch and the tested versions of
    `environment.library_patches`, and differential tests. One with an `optional_library` waits for its import.
    """

    target: str
    module_name: str
    installer: str
    verifier: str | None = None
    optional_library: str | None = None


PATCHES = (
    # First, because the modules of later patches define numba functions.
    Patch("numba.jit", "analysis_state.numba_cache", "install_dispatcher", "verify_dispatcher"),
    Patch("numba.vectorize", "analysis_state.bounds_checks", "install_ufunc_checks", "verify_ufunc_checks"),
    Patch("functools.lru_cache", "analysis_state.function_caches", "install_cache_observer", "verify_cache_observer"),
    Patch(
        "random and numpy.random", "analysis_state.global_generators", "install_entropy_source", "verify_entropy_source"
    ),
    Patch("open, os and subprocess", "analysis_state.input_patches", "install_input_patches", "verify_input_patches"),
    Patch("float32 ufuncs of numpy", "outputs.fast_numpy.patches", "install_fast_loops"),
    Patch("numpy.load", "executor.shipped_files", "install_array_mapping"),
    Patch("awkward and vector", "fast_awkward.patches", "install_fast_paths"),
    Patch("boost_histogram.Histogram", "outputs.fills.patches", "install_fast_fills"),
    Patch("PackedSelection", "fast_awkward.packed_selection", "install_fast_selections", optional_library="coffea"),
    Patch("CorrectionSet", "executor.correction_cache", "install_correction_cache", optional_library="correctionlib"),
)


def install_patches(optional_libraries: Container[str | None] = (None,)) -> None:
    """Install the patches of `optional_libraries`, or by default all others."""
    for patch in PATCHES:
        if patch.optional_library in optional_libraries:
            module = importlib.import_module(f"livehist.{patch.module_name}")
            getattr(module, patch.installer)()
            if patch.verifier is not None and not getattr(module, patch.verifier)():
                raise VersionMismatchError(f"livehist's patch of {patch.target} has no effect on the installed version")
