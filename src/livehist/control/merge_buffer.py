"""The partials of one job that a node has accepted and not yet sent to its parent."""

from typing import Generic

from pyroaring import BitMap

from livehist.control.commands import H, Merge


class MergeBuffer(Generic[H]):
    """Any two partials are merged at once, so several merges can run in parallel, until the buffer `is_due`."""

    def __init__(self, job_id: str) -> None:
        self.coverage = BitMap()
        self.ready_bytes = 0  # The size of the largest partial, which estimates that of their sum.
        self._job_id = job_id
        self.is_due = False
        self._partials: list[H] = []
        self._merges: list[Merge[H]] = []

    @property
    def merging_bytes(self) -> int:
        return sum(merge.byte_count for merge in self._merges)

    def count_entries(self) -> int:
        idle_count = sum(partial.entry_count for partial in self._partials)
        return idle_count + sum(merge.entry_count for merge in self._merges)

    def list_partials(self) -> list[H] | None:
        """Return the partials without removing them, or None while a merge is running."""
        return None if self._merges else list(self._partials)

    def add_partial(self, partial: H) -> None:
        self._partials.append(partial)
        self.coverage |= partial.coverage
        self.ready_bytes = max(self.ready_bytes, partial.byte_count, 1)

    def add_buffer(self, other: "MergeBuffer[H]") -> None:
        """Take over the partials and running merges of `other`, which must not be used afterwards."""
        self._partials += other._partials
        self._merges += other._merges
        self.coverage |= other.coverage
        self.ready_bytes = max(self.ready_bytes, other.ready_bytes)

    def request_flush(self) -> None:
        self.is_due = bool(self.coverage)

    def start_merge(self) -> Merge[H] | None:
        if self.is_due or len(self._partials) < 2:
            return None
        return self._start_merge()

    def start_last_merge(self) -> Merge[H] | None:
        """Start a merge whose result covers the whole buffer, unless another is running."""
        return None if self._merges else self._start_merge()

    def finish_merge(self, merge: Merge[H], partial: H) -> None:
        if merge in self._merges:  # Otherwise it was discarded while it ran.
            self._merges.remove(merge)
            self.add_partial(partial)

    def take_all(self) -> Merge[H] | None:
        """Empty the buffer unless a merge is running. The caller performs the last merge."""
        if self._merges:
            return None
        merge = self._take_partials()
        self._remove_coverage(merge.coverage)
        return merge

    def discard_overlapping(self, chunks: BitMap) -> BitMap:
        """Drop every partial that overlaps `chunks`, and return all that they covered."""
        coverages = [item.coverage for item in self._partials] + [item.coverage for item in self._merges]
        discarded = BitMap().union(*filter(chunks.intersect, coverages))
        self._partials = [item for item in self._partials if not item.coverage.intersect(chunks)]
        self._merges = [item for item in self._merges if not item.coverage.intersect(chunks)]
        self._remove_coverage(discarded)
        return discarded

    def _start_merge(self) -> Merge[H]:
        self._merges.append(self._take_partials())
        return self._merges[-1]

    def _take_partials(self) -> Merge[H]:
        # The others are added to the last. The largest already has its low terms, so that takes the least work.
        partials, self._partials = sorted(self._partials, key=lambda partial: partial.byte_count), []
        coverage = BitMap().union(*(partial.coverage for partial in partials))
        byte_count = sum(partial.byte_count for partial in partials)
        entry_count = sum(partial.entry_count for partial in partials)
        return Merge(self._job_id, partials, coverage, byte_count, entry_count)

    def _remove_coverage(self, chunks: BitMap) -> None:
        self.coverage -= chunks
        if not self.coverage:
            self.ready_bytes, self.is_due = 0, False
