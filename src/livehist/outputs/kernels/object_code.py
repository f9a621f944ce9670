"""Compiles `kernels.source` once per machine, in a child process, and loads the cached object code with llvmlite.

Loading a function from numba's own cache imports numba, scipy and every numba extension, awkward included. That
takes seconds and hundreds of megabytes in each daemon. See journal/output-kernels.md. LLVM is imported on demand, since
a client that gets only small outputs does not need it.
"""

import fcntl
import functools
import hashlib
import os
import subprocess
import sys
import threading
from contextlib import suppress
from enum import StrEnum, auto
from pathlib import Path
from typing import Any

import llvmlite
from cachetools.func import ttl_cache

from livehist.environment.profile import build_profile_environment
from livehist.errors import LivehistError
from livehist.system.access_rules import get_user_cache_directory

_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_SOURCE_NAMES = (
    "kernels/source.py",
    "kernels/arithmetic.py",
    "kernels/intrinsics.py",
    "kernels/calls.py",
    "kernels/object_code.py",
    "fills/kernel_source.py",
    "fast_numpy/kernel_source.py",
)
_CPU_VARIABLE = "LIVEHIST_KERNEL_CPU"  # Set only in the compiler of portable code.
_DIGEST_SIZE = hashlib.sha256().digest_size
_CACHE_CHECK_SECONDS = 0.5

_is_compilation_deferred = False


class KernelGroup(StrEnum):
    """Kernels that are compiled together. A client needs only `READING` to read a view."""

    READING = auto()
    WRITING = auto()


def _get_cpu_options() -> dict[str, str]:
    import llvmlite.binding as llvm

    if cpu_name := os.environ.get(_CPU_VARIABLE):
        return {"cpu": cpu_name, "features": ""}
    return {"cpu": llvm.get_host_cpu_name(), "features": llvm.get_host_cpu_features().flatten()}


def create_target_machine() -> Any:
    import llvmlite.binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    return llvm.Target.from_triple(llvm.get_process_triple()).create_target_machine(jit=True, **_get_cpu_options())


def _compute_key(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()[:16]


def _list_cache_paths(group: KernelGroup, cpu_key: str) -> list[Path]:
    sources = [(_PACKAGE_DIRECTORY / name).read_bytes() for name in _SOURCE_NAMES]
    return [
        directory / f"kernels-{group}-{_compute_key((sources, llvmlite.__version__))}-{cpu_key}.bin"
        for directory in (_PACKAGE_DIRECTORY / "__pycache__", get_user_cache_directory())
    ]


def _run_compiler(group: KernelGroup, variables: dict[str, str] | None) -> bytes:
    # The kernels give the same bits on every CPU, so the numeric profile's NUMBA_CPU_NAME need not slow them.
    environment = {name: value for name, value in os.environ.items() if not name.startswith("NUMBA_")}
    command = [sys.executable, "-P", "-m", "livehist.outputs.kernels.source", group]
    process = subprocess.run(
        command, env=environment | (variables or {}), stdin=subprocess.DEVNULL, capture_output=True
    )
    if process.returncode:
        raise LivehistError(f"cannot compile the output kernels:\n{process.stderr.decode(errors='replace')}")
    return process.stdout


def _read_cached_code(path: Path) -> bytes | None:
    """Return the code in `path`, unless the file is absent, incomplete or corrupt."""
    with suppress(OSError):
        content = path.read_bytes()
        if hashlib.sha256(content[_DIGEST_SIZE:]).digest() == content[:_DIGEST_SIZE]:
            return content[_DIGEST_SIZE:]
    return None


def get_object_code(group: KernelGroup, cache_paths: list[Path], variables: dict[str, str] | None = None) -> bytes:
    """Read the code from any of `cache_paths`, or compile it and store it in the first that is writable."""
    code = next(filter(None, map(_read_cached_code, cache_paths)), None)
    for path in cache_paths:
        if code:
            break
        with suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            with path.open("ab") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)  # Processes that start together compile only once.
                if not (code := _read_cached_code(path)):
                    code = _run_compiler(group, variables)
                    path.write_bytes(hashlib.sha256(code).digest() + code)
    return code or _run_compiler(group, variables)


def _get_portable_cpu() -> str:
    return build_profile_environment()["NUMBA_CPU_NAME"]


def compile_portable_code(group: KernelGroup) -> None:
    """Cache code for every CPU of the numeric profile. A machine without code of its own then compiles none."""
    cpu_name = _get_portable_cpu()
    variables = {_CPU_VARIABLE: cpu_name, "NUMBA_CPU_NAME": cpu_name, "NUMBA_CPU_FEATURES": ""}
    get_object_code(group, _list_cache_paths(group, cpu_name), variables)


def _list_host_cache_paths(group: KernelGroup) -> list[Path]:
    return _list_cache_paths(group, _compute_key(_get_cpu_options()))


def _find_cached_code(group: KernelGroup) -> bytes | None:
    paths = [*_list_host_cache_paths(group), *_list_cache_paths(group, _get_portable_cpu())]
    return next(filter(None, map(_read_cached_code, paths)), None)


@functools.cache
def create_engine(group: KernelGroup) -> Any:
    """Return an LLVM execution engine that holds the kernels. Their addresses are valid for as long as it exists."""
    import llvmlite.binding as llvm

    code = _find_cached_code(group) or get_object_code(group, _list_host_cache_paths(group))
    engine = llvm.create_mcjit_compiler(llvm.parse_assembly(""), create_target_machine())
    engine.add_object_file(llvm.ObjectFileRef.from_data(code))
    engine.finalize_object()
    return engine


def defer_compilation() -> None:
    """From now on, this process reads views with `uncompiled` instead of waiting for the compiler."""
    global _is_compilation_deferred
    _is_compilation_deferred = True


def is_compilation_pending() -> bool:
    """Return whether compilation is deferred, and `KernelGroup.READING` is not cached. If so, start its compiler."""
    return _is_compilation_deferred and _check_deferred_compilation()


@ttl_cache(1, _CACHE_CHECK_SECONDS)
def _check_deferred_compilation() -> bool:
    global _is_compilation_deferred
    if _is_compilation_deferred := _find_cached_code(KernelGroup.READING) is None:
        _start_compiler()
    return _is_compilation_deferred


@functools.cache
def _start_compiler() -> None:
    """Fill the cache from a process that may outlive this one."""
    command = [sys.executable, "-P", "-m", __name__, KernelGroup.READING]
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
    threading.Thread(target=subprocess.run, args=[command], kwargs=streams, daemon=True).start()


if __name__ == "__main__":
    create_engine(KernelGroup(sys.argv[1]))
