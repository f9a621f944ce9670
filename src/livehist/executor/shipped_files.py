"""Maps large shipped files, which never change, instead of reading them. See journal/code-pieces.md."""

import io
import math
import mmap
import os
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.lib import format as npy_format

from livehist.environment.library_patches import (
    UnsupportedInputError,
    check_supported,
    is_patching_enabled,
    patch_attributes,
)
from livehist.system.mapped_files import map_files

MIN_MAPPED_BYTES = 1 << 20

_shipped_directory: Path | None = None


def set_shipped_directory(directory: Path) -> None:
    global _shipped_directory
    _shipped_directory = directory


def is_large_shipped_file(file: Any) -> bool:
    if _shipped_directory is None or type(file) is not io.BufferedReader or type(file.name) is not str:
        return False
    with suppress(OSError):
        return (
            (status := os.fstat(file.fileno())).st_size >= MIN_MAPPED_BYTES
            and Path(file.name).resolve().is_relative_to(_shipped_directory.resolve())
            and os.path.samestat(status, os.stat(file.name))
        )
    return False


def _map_array(file: Any = None, *arguments: Any, **options: Any) -> Any:
    """Like numpy's result, this one is writable and does not own its memory."""
    check_supported(is_large_shipped_file(file) and not arguments and "max_header_size" in options)
    start, size = file.tell(), os.fstat(file.fileno()).st_size
    with suppress(ValueError, OSError, UnsupportedInputError):
        check_supported(start == 0 and npy_format.read_magic(file) == (1, 0))
        shape, is_fortran, dtype = npy_format.read_array_header_1_0(file, options["max_header_size"])
        offset, count = file.tell(), math.prod(shape)
        check_supported(dtype.kind in "biufc" and offset % 64 == 0 and offset + count * dtype.itemsize == size)
        array = np.frombuffer(map_files([Path(file.name)], size + -size % mmap.PAGESIZE), dtype, count, offset)
        array = array.reshape(shape[::-1]).transpose() if is_fortran else array.reshape(shape)
        file.seek(size)
        return array
    file.seek(start)
    raise UnsupportedInputError


def install_array_mapping() -> ExitStack:
    """Patch the function with which `np.load` reads an .npy file."""
    return patch_attributes({(npy_format, "read_array"): _map_array} if is_patching_enabled("numpy") else {})
