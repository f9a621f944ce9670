"""When this process imported each module. `import livehist` loads this module, so it imports nothing slow."""

import sys
import time

_import_times: dict[str, float] = {}  # In the order in which the latest imports started.


class _ImportRecorder:
    """On `sys.meta_path`, it finds no module, and records the time of each import and reload."""

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        if name not in sys.modules or target is not None:
            _import_times.pop(name, None)
            _import_times[name] = time.time()


def record_import_times() -> None:
    sys.meta_path.insert(0, _ImportRecorder())


def sort_by_import(module_names: list[str]) -> list[str]:
    """Sort by the start of the import. Modules that were imported before livehist come first, in the given order."""
    index_by_name = {name: index for index, name in enumerate(list(_import_times))}
    return sorted(module_names, key=lambda name: index_by_name.get(name, -1))


def _get_process_start_time() -> float:
    """Return the Unix time, rounded up to a clock tick. psutil alone truncates the boot time to seconds."""
    import psutil

    start_time = psutil.Process().create_time()
    if sys.platform == "linux":
        start_time += time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) - psutil.boot_time() + 0.01
    return float(start_time)


def get_import_time(module_name: str) -> float:
    """Return a lower bound of the Unix time at which the module last ran."""
    return _import_times.get(module_name) or _get_process_start_time()
