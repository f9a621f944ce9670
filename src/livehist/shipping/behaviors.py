"""Shipping of the global `ak.behavior`, which a script or notebook fills, as with `vector.register_awkward()`."""

import sys
from types import ModuleType
from typing import Any

from livehist.shipping.local_modules import is_local_path
from livehist.shipping.pickling import AnalysisPickler

KeysByModule = list[tuple[ModuleType, list[Any]]]

_MAX_PICKLE_BYTES = 1 << 20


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


def _is_installed(module_name: str) -> bool:
    path = getattr(sys.modules.get(module_name), "__file__", None)
    return module_name != "__main__" and path is not None and not is_local_path(module_name, path)


def _split_entries() -> tuple[KeysByModule, dict[Any, Any]]:
    """Return the keys of the global entries that are in the `behavior` dict of an installed module, and the others."""
    own_entries = {key: value for key, value in _get_global_behavior().items() if not _is_livehist_class(value)}
    keys_by_module = []
    for name, module in sorted(sys.modules.copy().items()) if own_entries else ():
        behavior = getattr(module, "__dict__", {}).get("behavior")
        if isinstance(behavior, dict) and behavior is not _get_global_behavior() and _is_installed(name):
            keys = [key for key, value in own_entries.items() if key in behavior and behavior[key] is value]
            keys_by_module += [(module, keys)] if keys else []
            for key in keys:
                del own_entries[key]
    return keys_by_module, own_entries


class _AnalysisWithBehaviors:
    """Unpickles as `analysis`."""

    def __init__(self, keys_by_module: KeysByModule, own_entries: dict[Any, Any], analysis: Any = None) -> None:
        self._arguments = keys_by_module, own_entries, analysis

    def __reduce__(self) -> tuple[Any, ...]:
        return _register_behaviors, self._arguments


def attach_behaviors(analysis: Any) -> Any:
    """Return an object whose unpickling repeats this process's global registrations and gives `analysis`."""
    return _AnalysisWithBehaviors(*parts, analysis) if any(parts := _split_entries()) else analysis


def pickle_behaviors() -> bytes:
    """Return a pickle that only repeats the registrations, for an import that fails without them. It may be empty.

    Each entry is registered before the next is loaded, which may import the module that needs it.
    """
    keys_by_module, own_entries = _split_entries()
    registrations = [_AnalysisWithBehaviors(keys_by_module, {})] if keys_by_module else []
    registrations += [_AnalysisWithBehaviors([], {key: value}) for key, value in own_entries.items()]
    try:
        return AnalysisPickler(max_bytes=_MAX_PICKLE_BYTES).dump_bytes(registrations) if registrations else b""
    except OverflowError:
        return b""
