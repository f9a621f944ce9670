"""What the shipped files contained when the client imported its modules, as far as that can be known."""

import sys
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import psutil

from livehist.shipping.local_modules import get_module_name


class ImportedFile(NamedTuple):
    """The content that a file had at the first submission after the imports at `import_times`, and its ctime."""

    content: bytes
    written_at: float
    import_times: frozenset[float]


def _get_process_start_time() -> float:
    """Return the Unix time, rounded up to a clock tick. psutil alone truncates the boot time to seconds."""
    start_time = psutil.Process().create_time()
    if sys.platform == "linux":
        start_time += time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) - psutil.boot_time() + 0.01
    return float(start_time)


class ImportHistory:
    """On `sys.meta_path`, it finds no module, and records the time of each import and reload."""

    def __init__(self) -> None:
        self._process_start_time = _get_process_start_time()
        self._import_times: dict[str, float] = {}
        self._files: dict[Path, ImportedFile] = {}

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        if name not in sys.modules or target is not None:
            self._import_times[name] = time.time()

    def get_import_time(self, module_name: str) -> float:
        """Return a lower bound of the Unix time at which the module last ran."""
        return self._import_times.get(module_name, self._process_start_time)

    def get_files(self, paths: Mapping[str, Path], contents: Mapping[str, bytes]) -> dict[str, ImportedFile]:
        """Return the imported modules and the data files among `paths`. Any module may have read a data file."""
        module_names = {name: get_module_name(name) for name in paths if name.endswith(".py")}
        times = {name: self.get_import_time(module) for name, module in module_names.items() if module in sys.modules}
        files, all_times = {}, frozenset(times.values())
        for name in times.keys() | (paths.keys() - module_names.keys()):
            path, import_times = paths[name].absolute(), frozenset([times[name]]) if name in times else all_times
            if path not in self._files or not import_times <= self._files[path].import_times:
                self._files[path] = ImportedFile(contents[name], path.stat().st_ctime, import_times)
            files[name] = self._files[path]
        return files


HISTORY = ImportHistory()
sys.meta_path.insert(0, HISTORY)
