"""Chooses the children that repeat a job's overdue chunks. The first claim wins."""

from collections.abc import Iterator, Sequence

from pyroaring import BitMap

from livehist.scheduling import constants
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.job import PlannedJob


def iter_duplicates(
    job: PlannedJob,
    candidates: Sequence[Candidate],
    overdue: BitMap,
    local_only: BitMap,
    seconds_per_weight: float,
    allows_busy: bool,
) -> Iterator[tuple[str, BitMap]]:
    """Divide `overdue` among the `candidates` that would start them at once. Those in `local_only` need a replica.

    With `allows_busy`, a candidate may first have to serve other jobs, and a slow one gets the chunks that no
    healthy one can ever take. An idle candidate has no run that could show its recovery.
    """

    def select_duplicable_chunks(target: Candidate, chunks: BitMap) -> BitMap:
        holder = job.ledger.holders.get(target.name)
        return (chunks if holder is None else chunks - holder.held) - target.excluded - (local_only - target.local)

    targets = [item for item in candidates if allows_busy or (not item.is_slow and item.contention < 1)]
    healthy_targets = [item for item in targets if not item.is_impaired]
    for target in sorted(targets, key=lambda item: (not item.local.intersect(overdue), item.finish_seconds)):
        chunks = select_duplicable_chunks(target, overdue)
        for other in healthy_targets if target.is_slow else ():
            chunks -= select_duplicable_chunks(other, chunks)
        busy_count = len(job.compute_unfinished(target.name)) + len(job.compute_assignable(target.name))
        if chunks and (idle_count := target.slot_count - busy_count) > 0:
            weight = idle_count * constants.RUN_SECONDS / seconds_per_weight
            indexes = job.table.sort_by_weight(chunks & target.local or chunks)
            chunks = BitMap(job.table.take_prefix(indexes, weight, idle_count))
            overdue = overdue - chunks
            yield target.name, chunks
