"""The `splits` argument of `run_local`."""

from collections import defaultdict
from collections.abc import Iterable

from livehist.errors import InvalidRequestError
from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.view import Split
from livehist.outputs.encoding.partial_codec import Splits
from livehist.outputs.nodes.parts import MAX_PART_COUNT


def _count_matching_names(chunk: Chunk, split: Split) -> int:
    return (chunk.dataset == split.dataset) + f"/{chunk.file.name}".endswith(f"/{split.file}")


def assign_splits(plan: ChunkPlan, splits: Iterable[Split]) -> Splits:
    """Return the ascending entries of `splits` by chunk index, omitting those that are inside no chunk of `plan`.

    A file is recognized by its content, since its local path and data set may have other names than on the cluster.
    """
    try:
        splits = [Split(*split) for split in splits]
    except TypeError:
        raise InvalidRequestError(f"splits must be a view's splits, with the fields {Split._fields}") from None
    chunks_by_fingerprint = defaultdict(list)
    for chunk in plan.chunks:
        chunks_by_fingerprint[chunk.file.fingerprint.hex()].append(chunk)
    entries_by_chunk: defaultdict[int, set[int]] = defaultdict(set)
    for split in splits:
        if chunks := [
            item for item in chunks_by_fingerprint[split.fingerprint] if item.start < split.entry < item.stop
        ]:
            entries_by_chunk[max(chunks, key=lambda item: _count_matching_names(item, split)).index].add(split.entry)
    if any(len(entries) >= MAX_PART_COUNT for entries in entries_by_chunk.values()):
        raise InvalidRequestError(f"splits divides a chunk into more than {MAX_PART_COUNT} parts")
    return {index: tuple(sorted(entries)) for index, entries in entries_by_chunk.items()}
