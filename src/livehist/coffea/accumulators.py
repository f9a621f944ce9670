"""Accumulators with their own `__add__`.

Nodes never run user code, so they cannot add these. Each chunk's attributes travel as data under a key of their own,
and the client adds the rebuilt instances in sequential order.
"""

import copy
import functools
import sys
from collections.abc import Callable, Hashable, MutableMapping
from numbers import Number
from typing import Any

import awkward as ak
import numpy as np
from coffea.processor import accumulate

from livehist.errors import OutputError
from livehist.outputs.user_histograms import HISTOGRAM_CLASSES

_STATES_KEY = "livehist.accumulator_states"
_LIBRARY_CLASSES = (Number, str, bytes, list, tuple, set, dict, np.generic, np.ndarray, ak.Array, *HISTOGRAM_CLASSES)


def _is_custom_class(value_class: type) -> bool:
    is_library_class = (
        issubclass(value_class, _LIBRARY_CLASSES) or value_class.__module__ == "coffea.processor.accumulator"
    )
    return hasattr(value_class, "__add__") and not is_library_class


def _map_values(mapping: Any, convert_value: Callable[[Any], Any]) -> Any:
    """Return a converted copy that has the class of `mapping`."""
    result = copy.copy(mapping) if isinstance(mapping, dict) else dict(mapping)
    for key, value in mapping.items():
        result[key] = convert_value(value)
    return result


def _pack_attribute(value: Any) -> Any:
    if isinstance(value, dict):
        return _map_values(value, _pack_attribute)
    if _is_custom_class(type(value)):
        return pack_accumulators(value, 0)
    # As an item of a list, a string is valid and an array keeps its dtype.
    return value if isinstance(value, HISTOGRAM_CLASSES) or hasattr(value, "identity") else [value]


def pack_accumulators(output: Any, chunk_key: Hashable) -> Any:
    """Replace each custom accumulator in `output` by its class name and attributes, under `chunk_key`."""
    output_class = type(output)
    if not _is_custom_class(output_class):
        is_mapping = isinstance(output, MutableMapping)
        return _map_values(output, lambda value: pack_accumulators(value, chunk_key)) if is_mapping else output
    state = output.__getstate__()
    if "<locals>" in output_class.__qualname__ or not isinstance(state, dict):
        raise OutputError(
            f"accumulator class {output_class.__qualname__} must be defined outside functions, "
            "and its state must be a dict of attributes"
        )
    return {_STATES_KEY: {(output_class.__module__, output_class.__qualname__, chunk_key): _pack_attribute(state)}}


def _unpack_attribute(value: Any) -> Any:
    if isinstance(value, dict):
        return add_accumulators(value) if _STATES_KEY in value else _map_values(value, _unpack_attribute)
    return value[0] if type(value) is list else value


def _build_instance(module_name: str, class_name: str, state: dict[str, Any]) -> Any:
    """The names come from the cluster, so no module is imported and no constructor is called."""
    names = class_name.split(".")
    value_class = functools.reduce(
        lambda parent, name: getattr(parent, name, None), names, sys.modules.get(module_name)
    )
    if not isinstance(value_class, type) or not _is_custom_class(value_class):
        raise OutputError(f"accumulator class {module_name}.{class_name} is not defined in this process")
    instance: Any = object.__new__(value_class)
    getattr(instance, "__setstate__", vars(instance).update)(_unpack_attribute(state))
    return instance


def add_accumulators(outputs: Any) -> Any:
    """Return `outputs` with the sum of each custom accumulator in place of its chunks' attributes."""
    if not isinstance(outputs, dict):
        return outputs
    if _STATES_KEY not in outputs:
        return _map_values(outputs, add_accumulators)
    return accumulate(_build_instance(module, name, state) for (module, name, _), state in outputs[_STATES_KEY].items())
