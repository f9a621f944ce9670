"""Flow control for the assignments that a parent sends to one child, in bytes."""

from collections import deque
from collections.abc import Callable, Sequence

from livehist.errors import InvalidRequestError
from livehist.model.chunks import Chunk
from livehist.model.codec import encode

MAX_UNACKNOWLEDGED_BYTES = 4 << 20
MAX_CHUNK_BYTES = 32 << 20
MIN_BYTES_PER_SECOND = 100e3  # Of a working link.
_FIRST_SLICE_LENGTH = 16


class DirectiveBudget:
    """Counts the encoded chunks and jobs of the directives that the child has not acknowledged."""

    def __init__(self) -> None:
        self._byte_count = 0
        self._charges: deque[tuple[int, int]] = deque()  # (directive sequence, bytes)

    @property
    def is_exhausted(self) -> bool:
        return self._byte_count >= MAX_UNACKNOWLEDGED_BYTES

    @property
    def max_assignment_bytes(self) -> int:
        """Half of the free bytes. The other half remains for other jobs."""
        return (MAX_UNACKNOWLEDGED_BYTES - self._byte_count) // 2

    @property
    def max_transfer_seconds(self) -> float:
        return self._byte_count / MIN_BYTES_PER_SECOND

    def charge_bytes(self, sequence: int, byte_count: int) -> None:
        self._charges.append((sequence, byte_count))
        self._byte_count += byte_count

    def acknowledge_directive(self, sequence: int) -> None:
        while self._charges and self._charges[0][0] <= sequence:
            self._byte_count -= self._charges.popleft()[1]

    def select_built_chunks(self, sequence: int, chunks: list[Chunk]) -> list[Chunk]:
        """Like `select_chunks`. Chunks without friends and selected entries are similar, so only one is encoded."""
        is_uniform = not any(chunk.file.friends or chunk.file.entries for chunk in chunks)
        if is_uniform and (byte_count := len(encode(chunks[0])) * len(chunks)) <= self.max_assignment_bytes:
            self.charge_bytes(sequence, byte_count)
            return chunks
        return self.select_chunks(sequence, range(len(chunks)), lambda indexes: [chunks[index] for index in indexes])

    def select_chunks(
        self, sequence: int, indexes: Sequence[int], build_chunks: Callable[[Sequence[int]], list[Chunk]]
    ) -> list[Chunk]:
        """Charge and return the first chunks of `indexes`: at least one, and otherwise `max_assignment_bytes` at most.

        Chunks are built in growing slices, since large ones are costly.
        """
        max_bytes = self.max_assignment_bytes
        selected: list[Chunk] = []
        total_bytes, length = 0, _FIRST_SLICE_LENGTH
        while chunks := build_chunks(indexes[len(selected) : len(selected) + length]):
            byte_count = len(encode(chunks))
            while len(chunks) > 1 and total_bytes + byte_count > max_bytes:
                byte_count = len(encode(chunks := chunks[: len(chunks) // 2]))
            if byte_count > MAX_CHUNK_BYTES:
                raise InvalidRequestError(
                    f"the entries and friends of one chunk of {chunks[0].file.name} take {byte_count:,} bytes; "
                    f"the limit is {MAX_CHUNK_BYTES:,}, so reduce chunk_size"
                )
            if selected and total_bytes + byte_count > max_bytes:
                break
            selected += chunks
            total_bytes += byte_count
            if len(chunks) < length:
                break
            length *= 2
        self.charge_bytes(sequence, total_bytes)
        return selected
