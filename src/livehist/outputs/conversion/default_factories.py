"""The default factories of an instance's dicts, which its own addition may need.

Each travels as the value that it gives, unless it is one of `instance_factories`.
"""

import base64
from types import FunctionType, ModuleType
from typing import Any

import numpy as np
from pyroaring import BitMap

# Results that users have pickled name `ValueFactory` in this module.
from livehist.outputs.conversion.results import INSTANCE_FACTORY_PREFIX, VALUE_FACTORY_PREFIX, ValueFactory
from livehist.outputs.encoding.partial_codec import PartEncoder, PartialFields
from livehist.outputs.instance_factories import InstanceFactory
from livehist.outputs.nodes.mapping import AnyNode
from livehist.outputs.user_instances import is_histogram_class


def _reads_no_state(factory: Any) -> bool:
    """Return whether `factory` is a class, or a function that refers only to modules, classes and built-in names."""
    if not isinstance(factory, FunctionType):
        return isinstance(factory, type)
    values = (factory.__globals__[name] for name in factory.__code__.co_names if name in factory.__globals__)
    return not (factory.__closure__ or factory.__defaults__) and all(
        isinstance(item, ModuleType | type) for item in values
    )


def _is_empty(value: Any) -> bool:
    if isinstance(value, dict | list | tuple | set):
        return all(map(_is_empty, value.values() if isinstance(value, dict) else value))
    return not value.any() if isinstance(value, np.ndarray) and value.ndim else is_histogram_class(type(value))


def is_constant_default(factory: Any, value: Any) -> bool:
    """Return whether `value` can stand for all results of `factory`. That of `lambda: len(indexes)` cannot."""
    return _reads_no_state(factory) or _is_empty(value)


def encode_default(node: AnyNode) -> str:
    buffers = PartEncoder(PartialFields(BitMap(), node.copy(), {}, None, {})).encode_part(0)
    return VALUE_FACTORY_PREFIX + base64.b85encode(b"".join(buffers)).decode()


def get_factory_text(factory: Any) -> str | None:
    """Invert `load_factory`. Return None for a factory that must be called to obtain its value."""
    if isinstance(factory, InstanceFactory) and factory.instance is None:
        return INSTANCE_FACTORY_PREFIX + factory.digest
    return factory.text if isinstance(factory, ValueFactory) else None
