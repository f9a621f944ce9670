"""Compiles `kernel_source` once per machine, in a child process, and loads the cached object code with llvmlite.

Loading a function from numba's own cache imports numba, scipy and every numba extension, awkward included. That
takes seconds and hundreds of megabytes in each daemon. See journal/output-kernels.md.
"""

import fcntl
import hashlib
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import llvmlite
import llvmlite.binding as llvm

from livehist.errors import LivehistError
from livehist.system.access_rules import get_user_cache_directory

_PACKAGE_DIRECTORY = Path(__file__).parent
_SOURCE_NAMES = ("kernel_source.py", "fills/kernel_source.py", "intrinsics.py", "kernels.py", "object_code.py")
_DIGEST_SIZE = hashlib.sha256().digest_size


def _get_cpu_options() -> dict[str, str]:
    return {"cpu": llvm.get_host_cpu_name(), "features": llvm.get_host_cpu_features().flatten()}


def create_target_machine() -> Any:
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    return llvm.Target.from_triple(llvm.get_process_triple()).create_target_machine(jit=True, **_get_cpu_options())


def _list_cache_paths() -> list[Path]:
    sources = [(_PACKAGE_DIRECTORY / name).read_bytes() for name in _SOURCE_NAMES]
    key = hashlib.sha256(repr((sources, llvmlite.__version__, _get_cpu_options())).encode()).hexdigest()[:32]
    return [
        directory / f"kernels-{key}.bin"
        for directory in (_PACKAGE_DIRECTORY / "__pycache__", get_user_cache_directory())
    ]


def _run_compiler() -> bytes:
    # The kernels give the same bits on every CPU, so the numeric profile's NUMBA_CPU_NAME need not slow them.
    environment = {name: value for name, value in os.environ.items() if not name.startswith("NUMBA_")}
    command = [sys.executable, "-P", "-m", "livehist.outputs.kernel_source"]
    process = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True)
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


def get_object_code(cache_paths: list[Path]) -> bytes:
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
                    code = _run_compiler()
                    path.write_bytes(hashlib.sha256(code).digest() + code)
    return code or _run_compiler()


def create_engine() -> Any:
    """Return an LLVM execution engine that holds the kernels. Their addresses are valid for as long as it exists."""
    engine = llvm.create_mcjit_compiler(llvm.parse_assembly(""), create_target_machine())
    engine.add_object_file(llvm.ObjectFileRef.from_data(get_object_code(_list_cache_paths())))
    engine.finalize_object()
    return engine
