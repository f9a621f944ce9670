"""The forms in which a daemon refers to a partial without looking at its outputs."""

import math
from dataclasses import dataclass
from typing import NamedTuple, Protocol, Self

from pyroaring import BitMap

from livehist.errors import ProtocolError
from livehist.merging.part_stream import PartStream
from livehist.model.codec import Buffer, count_bytes
from livehist.model.node_messages import PartialSummary
from livehist.outputs.encoding.partial_codec import PartEncoder
from livehist.outputs.partial import Partial
from livehist.system.checksum import compute_checksum, verify_spilled_buffers
from livehist.system.spool import is_spilled
from livehist.tasks import run_in_thread_if_large


class PartialHandle(Protocol):
    """A `Partial`, `EncodedPartial`, `RemotePartial` or `IncompletePartial`. The sizes are those of `Partial`."""

    @property
    def coverage(self) -> BitMap: ...

    @property
    def byte_count(self) -> int: ...

    @property
    def entry_count(self) -> int: ...


class Part(NamedTuple):
    checksum: int
    content: list[Buffer]

    @classmethod
    def from_content(cls, content: list[Buffer]) -> Self:
        return cls(compute_checksum(content), content)

    async def is_intact(self) -> bool:
        return await run_in_thread_if_large(count_bytes(self.content), compute_checksum, self.content) == self.checksum


@dataclass(frozen=True, slots=True, eq=False)
class EncodedPartial:
    """`parts` and what their sender says about them. Decoding checks the coverage, so a relay need not decode."""

    summary: PartialSummary
    parts: PartStream[Part]

    @classmethod
    def from_partial(cls, partial: Partial, part_bytes: float = math.inf) -> Self:
        encoder = PartEncoder(partial.fields, part_bytes)
        parts = [Part.from_content(encoder.encode_part(index)) for index in range(len(encoder.list_requirements()))]
        return cls.from_parts(partial, PartStream(len(parts), parts), parts[0].checksum)

    @classmethod
    def from_parts(cls, handle: PartialHandle, parts: PartStream[Part], first_checksum: int) -> Self:
        return cls(PartialSummary(handle.coverage, handle.byte_count, handle.entry_count, first_checksum), parts)

    @property
    def coverage(self) -> BitMap:
        return self.summary.coverage

    @property
    def byte_count(self) -> int:
        return self.summary.byte_count

    @property
    def entry_count(self) -> int:
        return self.summary.entry_count

    async def measure_bytes(self) -> int:
        """Return the size of all parts, once they are ready."""
        return sum(count_bytes(part.content) for part in await self.parts.list_parts())

    def estimate_bytes(self) -> int:
        """Like `measure_bytes`, with the estimate `byte_count` while any part is missing."""
        parts = filter(None, map(self.parts.find_part, range(self.parts.count)))
        return max(sum(count_bytes(part.content) for part in parts), 0 if self.parts.is_complete else self.byte_count)

    async def read_part(self, index: int) -> Part:
        part = await self.parts.get_part(index)
        if any(map(is_spilled, part.content)):
            await run_in_thread_if_large(count_bytes(part.content), verify_spilled_buffers, part.content, part.checksum)
        return part


@dataclass(frozen=True, slots=True, eq=False)
class IncompletePartial:
    """A decoded partial, or a sum of some, whose segments are still arriving.

    `feeds` has for each source the number of its segments that `decoded` has after each of its parts.
    """

    coverage: BitMap
    byte_count: int
    entry_count: int
    decoded: PartialHandle
    feeds: dict[int, PartStream[int]]


class Encoding(NamedTuple):
    """A partial that is being encoded. It stays where the partial is, behind a handle."""

    coverage: BitMap
    byte_count: int
    entry_count: int
    encoder: PartEncoder

    @classmethod
    def from_partial(cls, partial: Partial, part_bytes: float, joins_body: bool = True) -> Self:
        encoder = PartEncoder(partial.fields, part_bytes, joins_body=joins_body)
        return cls(partial.coverage, partial.byte_count, partial.entry_count, encoder)


def decode_first_part(content: Buffer, source_id: int | None, expected_coverage: BitMap | None) -> Partial:
    """Without a `source_id`, there is no other part."""
    partial = Partial.decode(content) if source_id is None else Partial.decode_first_part(content, source_id)
    if expected_coverage is not None and partial.coverage != expected_coverage:
        raise ProtocolError("the coverage of a partial differs from the one that its delivery declared")
    return partial
