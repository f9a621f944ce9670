"""Commands that the state machines of several roles return to their servers."""

from dataclasses import dataclass

from pyroaring import BitMap

from livehist.model.message import Message
from livehist.outputs.partial import Partial


@dataclass(slots=True)
class Send:
    address: str
    message: Message


@dataclass(slots=True, eq=False)
class Merge:
    """Merge `partials`, which cover `coverage`, and pass the result to the state machine's `finish_merge`."""

    job_id: str
    partials: list[Partial]
    coverage: BitMap
    byte_count: int
    entry_count: int
