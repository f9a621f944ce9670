"""The numeric profile: everything outside an analysis that can change a bit of its result."""

import functools
import importlib.metadata
import platform
import sys
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from livehist.errors import VersionMismatchError

_REQUIRED_PACKAGES = (
    "awkward",
    "boost-histogram",
    "cloudpickle",
    "hist",
    "livehist",
    "llvmlite",
    "numba",
    "numpy",
    "uproot",
    "vector",
)
_OPTIONAL_PACKAGES = ("coffea", "correctionlib", "scipy")
_PLATFORM_KEYS = ("instruction set", "libc")

_X86_64_V3 = "x86-64-v3"
_X86_64_V3_FLAGS = frozenset({"abm", "avx", "avx2", "bmi1", "bmi2", "f16c", "fma", "movbe"})

_THREAD_COUNT_VARIABLES = ("MKL_NUM_THREADS", "NUMBA_NUM_THREADS", "OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS")


@functools.cache
def _get_instruction_set() -> str:
    if sys.platform == "linux" and platform.machine() == "x86_64":
        with Path("/proc/cpuinfo").open() as lines:
            flags = next(line for line in lines if line.startswith("flags")).split()
        if _X86_64_V3_FLAGS.issubset(flags):
            return _X86_64_V3
    return platform.machine()


@functools.cache
def _get_package_versions() -> dict[str, str]:
    versions = {name: importlib.metadata.version(name) for name in _REQUIRED_PACKAGES}
    for name in _OPTIONAL_PACKAGES:
        with suppress(importlib.metadata.PackageNotFoundError):
            versions[name] = importlib.metadata.version(name)
    return versions


def get_profile() -> dict[str, str]:
    """Return the profile of the executors that this installation starts on this machine."""
    return {
        "python": f"{sys.version_info.major}.{sys.version_info.minor}",
        "instruction set": _get_instruction_set(),
        "libc": " ".join(platform.libc_ver()),
        **_get_package_versions(),
    }


def check_profile(local: Mapping[str, str], remote: Mapping[str, str], remote_name: str) -> None:
    """Raise `VersionMismatchError` unless the node `remote_name` computes the same bits as this one."""
    _check_keys(local.keys() | remote.keys(), local, remote, remote_name)


def check_client_profile(local: Mapping[str, str], remote: Mapping[str, str], remote_name: str) -> None:
    """Like `check_profile`, but ignore the platform: a client only has to produce compatible pickles."""
    _check_keys((local.keys() | remote.keys()).difference(_PLATFORM_KEYS), local, remote, remote_name)


def _check_keys(keys: Iterable[str], local: Mapping[str, str], remote: Mapping[str, str], remote_name: str) -> None:
    differences = [
        f"{key} {remote.get(key, 'absent')} (expected {local.get(key, 'absent')})"
        for key in sorted(keys)
        if local.get(key) != remote.get(key) and (key not in _OPTIONAL_PACKAGES or (key in local and key in remote))
    ]
    if differences:
        raise VersionMismatchError(f"the numeric profile of {remote_name} differs: it has {', '.join(differences)}")


def build_profile_environment() -> dict[str, str]:
    """Return the environment variables that select the profile. Libraries read them when they are imported."""
    environment = dict.fromkeys(_THREAD_COUNT_VARIABLES, "1")
    environment |= {"PYTHONHASHSEED": "0", "NUMBA_CPU_FEATURES": ""}
    # awkward imports pyarrow, whose allocator would start a thread in the template before it forks.
    environment["JE_ARROW_MALLOC_CONF"] = "background_thread:false"
    environment["ARROW_DEFAULT_MEMORY_POOL"] = "system"  # It reuses the executor's heap instead of faulting in another.
    if _get_instruction_set() == _X86_64_V3:
        targets = {"NPY_ENABLE_CPU_FEATURES": "X86_V3", "NUMBA_CPU_NAME": _X86_64_V3, "OPENBLAS_CORETYPE": "Haswell"}
    elif _get_instruction_set() == "x86_64":
        targets = {"NPY_ENABLE_CPU_FEATURES": "X86_V2", "NUMBA_CPU_NAME": "x86-64-v2", "OPENBLAS_CORETYPE": "Nehalem"}
    else:
        targets = {"NPY_ENABLE_CPU_FEATURES": "ASIMD", "NUMBA_CPU_NAME": "generic", "OPENBLAS_CORETYPE": "ARMV8"}
    return environment | targets
