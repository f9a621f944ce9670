"""The forms in which a daemon refers to a partial without looking at its outputs."""

from dataclasses import dataclass
from typing import Protocol, Self

from pyroaring import BitMap

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer, count_bytes
from livehist.model.node_messages import PartialSummary
from livehist.outputs.partial import Partial
from livehist.system.checksum import compute_checksum, verify_spilled_buffers
from livehist.tasks import run_in_thread_if_large


class PartialHandle(Protocol):
    """A `Partial`, an `EncodedPartial` or a `RemotePartial`. The sizes are those of `Partial`."""

    @property
    def coverage(self) -> BitMap: ...

    @property
    def byte_count(self) -> int: ...

    @property
    def entry_count(self) -> int: ...


@dataclass(frozen=True, slots=True, eq=False)
class EncodedPartial:
    """`content` and what its sender says about it. Decoding checks the coverage, so a relay need not decode."""

    summary: PartialSummary
    content: list[Buffer]

    @classmethod
    def from_partial(cls, partial: Partial) -> Self:
        content = partial.encode()
        summary = PartialSummary(partial.coverage, partial.byte_count, partial.entry_count, compute_checksum(content))
        return cls(summary, content)

    @property
    def coverage(self) -> BitMap:
        return self.summary.coverage

    @property
    def byte_count(self) -> int:
        return self.summary.byte_count

    @property
    def entry_count(self) -> int:
        return self.summary.entry_count

    async def is_intact(self) -> bool:
        checksum = await run_in_thread_if_large(count_bytes(self.content), compute_checksum, self.content)
        return checksum == self.summary.checksum

    def verify_spill_files(self) -> None:
        verify_spilled_buffers(self.content, self.summary.checksum)


def decode_partial(content: Buffer, expected_coverage: BitMap | None) -> Partial:
    partial = Partial.decode(content)
    if expected_coverage is not None and partial.coverage != expected_coverage:
        raise ProtocolError("the coverage of a partial differs from the one that its delivery declared")
    return partial
