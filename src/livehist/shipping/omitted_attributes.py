"""The attributes that `__getstate__` of a module's class may omit, such as a loaded table. They can change too."""

import os
import sys
from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import Any

from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.instance_attributes import get_defined_attribute
from livehist.shipping.local_modules import is_local_path
from livehist.shipping.pickling import AnalysisPickler

_MAX_ATTRIBUTE_BYTES = 16 << 20


def is_module_class(value_type: type) -> bool:
    """Return whether one of the user's files defines `value_type`."""
    path = getattr(sys.modules.get(value_type.__module__), "__file__", None)
    return bool(path) and is_local_path(value_type.__module__, str(path))


def get_picklable_attributes(value: Any, secrets: Collection[bytes] = ()) -> dict[str, Any]:
    """Return none unless the user has defined `__getstate__`. A resource is None until it is used, or has no pickle."""
    base = next((base for base in type(value).__mro__[:-1] if "__getstate__" in vars(base)), None)
    attributes = {}
    if base is not None and is_module_class(base):
        for name, item in (get_defined_attribute(value, "__dict__") or {}).items():
            with suppress(Exception):
                content = AnalysisPickler(max_bytes=_MAX_ATTRIBUTE_BYTES).dump_bytes(item)
                if item is not None and not any(text in content and not os.path.isdir(text) for text in secrets):
                    attributes[name] = item
    return attributes


def list_omitted_attributes(values: Iterable[Any], secrets: Collection[bytes]) -> list[tuple[Any, dict[str, Any]]]:
    """Return the instances in `values` whose pickles may lack attributes, each with those that can be shipped."""
    parts = list_reachable_objects(list(values))
    return [(part, attributes) for part in parts if (attributes := get_picklable_attributes(part, secrets))]
