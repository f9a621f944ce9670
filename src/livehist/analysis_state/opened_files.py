"""The files that an analysis has opened and that no key covers, so that their changes cause no stale result."""

import hashlib
import os
import sys
import traceback
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from livehist.shipping.code_key import read_stamp
from livehist.shipping.local_modules import is_local_path

MAX_PATH_COUNT = 1000
_SYSTEM_PREFIXES = ("/dev/", "/etc/", "/proc/", "/sys/", "/usr/lib/", "/usr/share/")
_CACHE_SUFFIXES = (".nbc", ".nbi", ".pyc")
_UNKNOWN_STAMP = b"unknown"  # It equals that of no file.
# These open files for the analysis. The other modules of livehist do so for themselves.
_FORWARDING_MODULES = (
    "livehist.analysis_state.",
    "livehist.executor.correction_cache",
    "livehist.environment.library_patches",
)


def _is_opened_for_analysis(through_libraries: bool) -> bool:
    """A library's thread has no frame of its caller. A library's import reads only that library's settings."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code is OpenedFiles._read_stamp.__code__:
            return False
        if (name := str(frame.f_globals.get("__name__"))).startswith(_FORWARDING_MODULES):
            continue
        if is_local_path(name, frame.f_code.co_filename):
            return True
        is_library = name.partition(".")[0] not in sys.stdlib_module_names or "importlib" in frame.f_code.co_filename
        if name.startswith("livehist.") or frame.f_code.co_name == "<module>" or (is_library and not through_libraries):
            return False
    return through_libraries


class OpenedFiles:
    """`stamps` has each unshipped file by its absolute path, and each shipped Python file by its relative one.

    They accumulate over the life of an executor, since a call may use what an earlier one has loaded.
    So do `unpickled_names`, the module and name of each class or function that a loaded pickle refers to.
    """

    def __init__(self, work_directory: Path, files_directory: Path) -> None:
        self.stamps: dict[str, bytes] = {}
        self.unpickled_names: set[tuple[str, str]] = set()
        self._files_directory = files_directory
        self._shipped_prefixes = _list_prefixes(work_directory, files_directory)
        self._ignored_prefixes = _SYSTEM_PREFIXES + _list_prefixes(
            work_directory.parent, files_directory.parent, Path(__file__).parents[1], Path(sys.prefix, "share")
        )

    def find_unshipped_path(self) -> str | None:
        return next(filter(os.path.isabs, self.stamps), None)

    def add_path(self, path: Any) -> None:
        """Call this before the file is read."""
        if not isinstance(path, str | bytes | os.PathLike):
            return
        name = os.path.abspath(os.fsdecode(path))
        if prefix := next(filter(name.startswith, self._shipped_prefixes), None):
            if name.endswith(".py") and _is_opened_for_analysis(through_libraries=False):
                self._add_stamp(name.removeprefix(prefix))
        elif self.is_unshipped(name) and _is_opened_for_analysis(through_libraries=True):
            self._add_stamp(name)

    def add_unpickled_name(self, module_name: str, name: str) -> None:
        if (module_name, name) not in self.unpickled_names and _is_opened_for_analysis(through_libraries=True):
            self.unpickled_names.add((module_name, name))

    def is_unshipped(self, path: str) -> bool:
        return is_local_path("", path) and not (
            path.startswith(self._ignored_prefixes) or path.endswith(_CACHE_SUFFIXES)
        )

    def adopt_stamps(self, stamps: Mapping[str, bytes]) -> bool:
        """Return whether the files of an earlier executor are unchanged. They then count as opened."""
        if is_unchanged := all(self._read_stamp(name) == stamp for name, stamp in stamps.items()):
            for name in stamps.keys() - self.stamps.keys():
                self._add_stamp(name)
        return is_unchanged

    def _add_stamp(self, name: str) -> None:
        if len(self.stamps) >= MAX_PATH_COUNT and name not in self.stamps:
            self.stamps["/"] = _UNKNOWN_STAMP
        elif self.stamps.setdefault(name, stamp := self._read_stamp(name)) != stamp:
            self.stamps[name] = _UNKNOWN_STAMP

    def _read_stamp(self, name: str) -> bytes:
        if os.path.isabs(name):
            return read_stamp(name)
        try:
            return hashlib.sha256((self._files_directory / name).read_bytes()).digest()
        except OSError:
            return b""


def _list_prefixes(*directories: Path) -> tuple[str, ...]:
    return tuple(f"{path}/" for directory in directories for path in (directory, directory.resolve()))
