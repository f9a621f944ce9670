"""The numeric profile: everything outside an analysis that can change a bit of its result."""

import functools
import importlib.metadata
import platform
import sys
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from packaging.version import InvalidVersion, Version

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
    """Raise `VersionMismatchError` unless the node `remote_name` has the same profile as this one."""
    if keys := _list_differences(local, remote):
        raise VersionMismatchError(_describe_differences(keys, local, remote, remote_name))


def encode_profile(profile: Mapping[str, str]) -> str:
    """Return the hashable form that members and jobs carry."""
    return ",".join(map("=".join, sorted(profile.items())))


def decode_profile(encoded: str) -> dict[str, str]:
    return dict(item.partition("=")[::2] for item in encoded.split(",") if item)


@functools.lru_cache(maxsize=1024)
def describe_mismatch(worker_profile: str, query_profile: str) -> str:
    """Return why a worker cannot run a query, or "" if it can. Both profiles are encoded.

    A later livehist continues a query by the versions that its plan and options record.
    """
    worker, query = decode_profile(worker_profile), decode_profile(query_profile)
    keys = _list_differences(query, worker) if worker and query else set()
    with suppress(KeyError, InvalidVersion):
        if Version(worker["livehist"]) >= Version(query["livehist"]):
            keys.discard("livehist")
    return _list_versions(keys, query, worker)


def explain_unmatched_query(worker_profiles: Collection[str], query_profile: str) -> str:
    """Return the difference and the remedy if there are `worker_profiles`, and none of them can run the query."""
    mismatches = [describe_mismatch(item, query_profile) for item in sorted(worker_profiles)]
    if not (mismatches and all(mismatches)):
        return ""
    return (
        f"no worker has the numeric profile of the query: the closest have {min(mismatches, key=len)}; "
        "submit the query again, or resume it once a worker with the expected versions is attached"
    )


def select_release(profile: Mapping[str, str]) -> dict[str, str]:
    """Return the part of `profile` in which all masters and clients must agree."""
    return {key: value for key, value in profile.items() if key == "livehist"}


def choose_query_profile(slots_by_profile: Mapping[str, int], master_profile: Mapping[str, str]) -> dict[str, str]:
    """Return the workers' profile that the most slots can run, with the livehist version of the masters and clients."""
    release = select_release(master_profile)

    profiles = sorted(slots_by_profile, key=lambda item: (-slots_by_profile[item], item))

    def count_slots(profile: Mapping[str, str]) -> int:
        return sum(slots_by_profile[item] for item in profiles if not describe_mismatch(item, encode_profile(profile)))

    def add_optional_packages(profile: dict[str, str]) -> dict[str, str]:
        """Otherwise two versions of such a package would both match."""
        for item in profiles:
            if not describe_mismatch(item, encode_profile(profile)):
                profile = decode_profile(item) | profile
        return profile

    candidates = [dict(master_profile), *(decode_profile(item) | release for item in profiles if item)]
    return max(map(add_optional_packages, candidates), key=count_slots)


def adopt_platform(profile: Mapping[str, str], worker_profile: Mapping[str, str]) -> dict[str, str] | None:
    """Return `profile` with the instruction set and C library of `worker_profile`, if nothing else differs."""
    adopted = {**worker_profile, **profile} | {
        key: worker_profile[key] for key in _PLATFORM_KEYS if key in worker_profile
    }
    return None if describe_mismatch(encode_profile(worker_profile), encode_profile(adopted)) else adopted


def list_other_versions(profile: Mapping[str, str]) -> dict[str, str]:
    """Return the versions of Python and of the required libraries in which `profile` differs from this installation."""
    keys = _list_differences(get_profile(), profile).difference(["livehist", *_PLATFORM_KEYS, *_OPTIONAL_PACKAGES])
    return {key: profile[key] for key in sorted(keys & profile.keys())}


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
    return f"the numeric profile of {remote_name} differs: it has {_list_versions(keys, local, remote)}"


def _list_versions(keys: Iterable[str], expected: Mapping[str, str], actual: Mapping[str, str]) -> str:
    return ", ".join(
        f"{key} {actual.get(key, 'absent')} (expected {expected.get(key, 'absent')})" for key in sorted(keys)
    )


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
