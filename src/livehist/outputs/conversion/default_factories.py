"""The default factories of an instance's dicts, which its own addition may need. Each travels as the value it gives."""

import base64
from typing import Any, NamedTuple

from livehist.outputs.conversion.known_classes import load_class
from livehist.outputs.nodes.mapping import AnyNode

_PREFIX = "value:"


class ValueFactory(NamedTuple):
    """Gives a new copy of a value at each call. `text` is the `factory` of a `DictNode`."""

    text: str

    def __call__(self) -> Any:
        from livehist.outputs.partial import Partial  # That module imports the conversions.

        return Partial.decode(bytearray(base64.b85decode(self.text.removeprefix(_PREFIX)))).outputs.to_user()


def encode_default(node: AnyNode) -> str:
    from livehist.outputs.partial import Partial
    from livehist.outputs.tree import Outputs

    outputs = Outputs()
    outputs.merge(Outputs(node))
    return _PREFIX + base64.b85encode(b"".join(Partial(outputs=outputs).encode())).decode()


def load_factory(text: str) -> Any:
    return ValueFactory(text) if text.startswith(_PREFIX) else load_class(text)
