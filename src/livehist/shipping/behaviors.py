"""Shipping of the global `ak.behavior`, which a script or notebook fills, as with `vector.register_awkward()`."""

import sys
from types import ModuleType
from typing import Any

from livehist.shipping.local_modules import is_local_module

KeysByModule = list[tuple[ModuleType, list[Any]]]


def _register_behaviors(keys_by_module: KeysByModule, own_entries: dict[Any, Any], analysis: Any) -> Any:
    import awkward as ak

    for module, keys in keys_by_module:
        ak.behavior.update({key: module.behavior[key] for key in keys if key in module.behavior})
    ak.behavior.update(own_entries)
    return analysis


def _get_global_behavior() -> dict[Any, Any]:
    return getattr(sys.modules.get("awkward"), "behavior", {})


def list_behavior_data() -> list[tuple[dict[Any, Any], Any]]:
    """Return the global behavior with each key whose value is data, as opposed to a class or function."""
    behavior = _get_global_behavior()
    return [(behavior, key) for key, value in behavior.items() if not callable(value)]


def _is_livehist_class(value: Any) -> bool:
    return isinstance(value, type) and value.__module__.startswith("livehist.")


class _AnalysisWithBehaviors:
    """Unpickles as `analysis`. An entry from the `behavior` dict of an installed module travels as its key alone."""

    def __init__(self, analysis: Any, entries: dict[Any, Any]) -> None:
        self._analysis = analysis
        self._entries = entries

    def __reduce__(self) -> tuple[Any, ...]:
        own_entries, keys_by_module = dict(self._entries), []
        for name, module in sorted(sys.modules.copy().items()):
            behavior, path = map(getattr(module, "__dict__", {}).get, ("behavior", "__file__"))
            if not isinstance(behavior, dict) or behavior is _get_global_behavior():
                continue
            if path and name != "__main__" and not is_local_module(name):
                keys = [key for key, value in own_entries.items() if key in behavior and behavior[key] is value]
                keys_by_module += [(module, keys)] if keys else []
                for key in keys:
                    del own_entries[key]
        return _register_behaviors, (keys_by_module, own_entries, self._analysis)


def attach_behaviors(analysis: Any) -> Any:
    """Return an object whose unpickling repeats this process's global registrations and gives `analysis`."""
    entries = {key: value for key, value in _get_global_behavior().items() if not _is_livehist_class(value)}
    return _AnalysisWithBehaviors(analysis, entries) if entries else analysis
