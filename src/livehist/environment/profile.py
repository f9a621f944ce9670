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
_NON_NUMERIC_PACKAGES = ("cloudpickle",)  # They compute nothing, so their patch versions may differ.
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
    if keys := _list_differences(local, remote):
        raise VersionMismatchError(_describe_differences(keys, local, remote, remote_name))


def check_query_profile(local: Mapping[str, str], stored: Mapping[str, str], query_id: str) -> None:
    """Like `check_profile`. A later livehist continues the query by the versions that its plan and options record."""
    local, stored = ({key: profile[key] for key in profile.keys() - {"livehist"}} for profile in (local, stored))
    check_profile(local, stored, f"query {query_id}")


def list_client_differences(local: Mapping[str, str], client: Mapping[str, str]) -> set[str]:
    """Return the libraries whose versions differ, or raise `VersionMismatchError` if no environment can match.

    The platform is ignored: a client only has to produce compatible pickles.
    """
    keys = _list_differences(local, client).difference(_PLATFORM_KEYS)
    if not keys.isdisjoint(["python", "livehist"]):
        raise build_client_error(keys, local, client)
    return keys


def build_client_error(
    keys: set[str], local: Mapping[str, str], client: Mapping[str, str], details: str = ""
) -> VersionMismatchError:
    names = sorted((local.keys() & client.keys() if "python" in keys else keys) - {"python", *_PLATFORM_KEYS})
    pins = " ".join(f"{name}=={local[name]}" for name in names if name != "livehist")
    steps = [f"run `pip install {pins}`"] if pins else []
    if "python" in keys:
        steps.insert(0, f"run `python{local['python']} -m venv venv && . venv/bin/activate`")
    if "livehist" in names:
        steps.append(f"install livehist {local['livehist']} with `pip install .` in its source directory")
    differences = _describe_differences(keys, local, client, "the client")
    return VersionMismatchError(f"{differences}. To match the cluster, {', then '.join(steps)}. {details}".rstrip())


def _list_differences(local: Mapping[str, str], remote: Mapping[str, str]) -> set[str]:
    def get_significant_parts(key: str, profile: Mapping[str, str]) -> list[str]:
        return profile.get(key, "").split(".")[: 2 if key in _NON_NUMERIC_PACKAGES else None]

    keys = (local.keys() | remote.keys()).difference(_OPTIONAL_PACKAGES) | (local.keys() & remote.keys())
    return {key for key in keys if get_significant_parts(key, local) != get_significant_parts(key, remote)}


def _describe_differences(
    keys: Iterable[str], local: Mapping[str, str], remote: Mapping[str, str], remote_name: str
) -> str:
    differences = [f"{key} {remote.get(key, 'absent')} (expected {local.get(key, 'absent')})" for key in sorted(keys)]
    return f"the numeric profile of {remote_name} differs: it has {', '.join(differences)}"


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
