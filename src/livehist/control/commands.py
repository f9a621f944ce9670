"""Commands that the state machines of several roles return to their servers."""

from dataclasses import dataclass
from typing import Generic, TypeVar

from pyroaring import BitMap

from livehist.merging.handles import PartialHandle
from livehist.model.message import Message

H = TypeVar("H", bound=PartialHandle)


@dataclass(slots=True)
class Send:
    address: str
    message: Message


@dataclass(slots=True, eq=False)
class Merge(Generic[H]):
    """Merge `partials`, which cover `coverage`, and pass the result to the state machine's `finish_merge`."""

    job_id: str
    partials: list[H]
    coverage: BitMap
    byte_count: int
    entry_count: int
