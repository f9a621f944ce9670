"""Finds the chunks that must run again for lost parts, and puts their new parts in place of the old ones."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from livehist.model.chunks import Chunk
from livehist.model.derived import DerivedPart, PartsByTarget, Target


def list_lost_chunks(
    parts_by_target: PartsByTarget, chunks: list[Chunk], lost_names: set[str]
) -> list[tuple[Chunk, Counter[Target]]]:
    """Return the `chunks` that wrote the files `lost_names`, each with the row counts that it must give again.

    A friend's file that `reuse=True` has copied may combine several chunks. All of them run again, and so do those that
    share any other file with one of them.
    """
    chunk_by_rank, chunks_by_file = {chunk.rank: chunk for chunk in chunks}, defaultdict[object, list[Chunk]](list)
    for chunk in chunks if any(target.kind == "friend" for target in parts_by_target) else ():
        chunks_by_file[chunk.dataset, chunk.file.name].append(chunk)

    def count_rows_by_rank(target: Target, part: DerivedPart) -> dict[int, int]:
        first, stop = chunk_by_rank[part.rank], part.start + part.file.entry_count
        if target.kind != "friend" or stop <= first.stop:
            return {part.rank: part.file.entry_count}
        neighbors = chunks_by_file[first.dataset, first.file.name]
        counts = {chunk.rank: min(stop, chunk.stop) - max(part.start, chunk.start) for chunk in neighbors}
        return {rank: count for rank, count in counts.items() if count > 0}

    contents_by_rank, pending_ranks = defaultdict[int, list[tuple[Target, dict[int, int]]]](list), set[int]()
    for target, parts in parts_by_target.items():
        for part in parts:
            for rank in (counts := count_rows_by_rank(target, part)):
                contents_by_rank[rank].append((target, counts))
            if part.file.name in lost_names:
                pending_ranks.update(counts)
    row_counts_by_rank: dict[int, Counter[Target]] = {}
    while pending_ranks:
        row_counts = row_counts_by_rank[rank := pending_ranks.pop()] = Counter()
        for target, counts in contents_by_rank[rank]:
            row_counts[target] += counts[rank]
            pending_ranks.update(other for other in counts if other not in row_counts_by_rank)
    return [(chunk, row_counts_by_rank[chunk.rank]) for chunk in chunks if chunk.rank in row_counts_by_rank]


def replace_parts(parts_by_target: PartsByTarget, new_parts_by_rank: Mapping[int, PartsByTarget]) -> PartsByTarget:
    kept_parts = {
        target: [part for part in parts if part.rank not in new_parts_by_rank]
        for target, parts in parts_by_target.items()
    }
    for new_parts in new_parts_by_rank.values():
        for target, parts in new_parts.items():
            kept_parts.setdefault(target, []).extend(parts)
    return {target: tuple(parts) for target, parts in kept_parts.items()}
