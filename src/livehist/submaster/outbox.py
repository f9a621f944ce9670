"""The outputs of one job at a sub-master, from their delivery by workers until the master has committed them."""

import math
from dataclasses import dataclass

from pyroaring import BitMap

from livehist.control.merge_buffer import MergeBuffer
from livehist.merging.handles import PartialHandle
from livehist.model.node_messages import FlushReason, PartialSummary


@dataclass(slots=True, eq=False)
class Batch:
    """A sealed partial. `name` is its unique name in the batch log.

    `receiver_incarnation` is that of the master which accepted it. `is_busy` while it is being written or sent.
    """

    name: str
    job_id: str
    coverage: BitMap
    reason: FlushReason = FlushReason.RECOVERY
    collected_bytes: int = 0  # Of the workers' partials.
    summary: PartialSummary | None = None  # Once it has been encoded.
    receiver_incarnation: str | None = None
    is_busy: bool = False


def format_batch_name(job_id: str, incarnation: str, number: int) -> str:
    return f"{job_id}_{incarnation}_{number}"


def parse_job_id(batch_name: str) -> str:
    return batch_name.partition("_")[0]


class Outbox:
    def __init__(self, job_id: str) -> None:
        self.buffer = MergeBuffer[PartialHandle](job_id)
        self.batches: list[Batch] = []
        self.predicted = BitMap()  # The chunks of a batch that is summed while its partials arrive.
        self.retry_at = -math.inf
        self.has_log_error = False
        self.reason = FlushReason.FINAL  # These two describe the next batch.
        self.collected_bytes = 0

    def compute_coverage(self) -> BitMap:
        return BitMap().union(self.buffer.coverage, *(batch.coverage for batch in self.batches))

    def list_undelivered(self, master_incarnation: str) -> list[Batch]:
        return [batch for batch in self.batches if batch.receiver_incarnation != master_incarnation]

    def discard_overlapping(self, chunks: BitMap) -> tuple[BitMap, list[Batch]]:
        """Drop every partial and batch that overlaps `chunks`. Return all that they covered, and the batches."""
        discarded = [batch for batch in self.batches if batch.coverage.intersect(chunks)]
        self.batches = [batch for batch in self.batches if batch not in discarded]
        coverage = self.buffer.discard_overlapping(chunks)
        for batch in discarded:
            coverage |= batch.coverage
        return coverage, discarded
