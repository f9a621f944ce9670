"""The default factories of an instance's dicts, which its own addition may need.

Each travels as the value that it gives, unless it is one of `instance_factories`.
"""

import base64
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from livehist.outputs.conversion.known_classes import load_class
from livehist.outputs.instance_factories import InstanceFactory
from livehist.outputs.nodes.mapping import AnyNode
from livehist.outputs.user_instances import is_histogram_class

_PREFIX = "value:"
_INSTANCE_PREFIX = "instance:"


class ValueFactory(NamedTuple):
    """Gives a new copy of a value at each call. `text` is the `factory` of a `DictNode`."""

    text: str

    def __call__(self) -> Any:
        from livehist.outputs.partial import Partial  # That module imports the conversions.

        return Partial.decode(bytearray(base64.b85decode(self.text.removeprefix(_PREFIX)))).outputs.to_user()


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
    from livehist.outputs.partial import Partial
    from livehist.outputs.tree import Outputs

    outputs = Outputs()
    outputs.merge(Outputs(node))
    return _PREFIX + base64.b85encode(b"".join(Partial(outputs=outputs).encode())).decode()


def get_factory_text(factory: Any) -> str | None:
    """Invert `load_factory`. Return None for a factory that must be called to obtain its value."""
    if isinstance(factory, InstanceFactory) and factory.instance is None:
        return _INSTANCE_PREFIX + factory.digest
    return factory.text if isinstance(factory, ValueFactory) else None


def load_factory(text: str) -> Any:
    if text.startswith(_INSTANCE_PREFIX):
        return InstanceFactory(text.removeprefix(_INSTANCE_PREFIX))
    return ValueFactory(text) if text.startswith(_PREFIX) else load_class(text)
