"""Which runs of a file hold a chunk's columns. Executors, their daemon and the file service all use this."""

import bisect
from collections.abc import Iterable, Iterator

from livehist.events.index import EMBEDDED_OFFSET, FileIndex
from livehist.events.runs import MAX_REQUEST_BYTES, BlockRun, is_shared
from livehist.events.schema import Branch, Stream
from livehist.events.spans import SharedSpans
from livehist.model.files import ColumnPrediction

MAX_PREFETCH_BYTES = 16 << 20


def is_cacheable(run: BlockRun) -> bool:
    return run.byte_count <= MAX_REQUEST_BYTES and max(run.offsets) < EMBEDDED_OFFSET


def find_list_offset(index: FileIndex, offsets: Stream, entry: int) -> int | None:
    """Return the number of RNTuple list elements before `entry`, which the index has only for cluster boundaries."""
    cluster = bisect.bisect_right(index.cluster_boundaries, entry) - 1
    return index.cluster_offsets[offsets.id][cluster] if index.cluster_boundaries[cluster] == entry else None


def plan_runs(
    index: FileIndex, branches: Iterable[Branch], start: int, stop: int, spans: SharedSpans
) -> Iterator[BlockRun]:
    """Yield the runs of entries [start, stop) that can be located without decoding, except those in `spans`."""
    schema, planned = index.get_schema(), set[tuple[int, int, int]]()

    def find_new_runs(stream: Stream | None, first: int | None, end: int | None) -> list[BlockRun]:
        if stream is None or first is None or end is None or (stream.id, first, end) in planned:
            return []
        planned.add((stream.id, first, end))
        return spans.omit_decoded(index.find_runs(stream, first, end))

    for branch in branches:
        if branch.library_streams:
            if not spans.has_span(branch.name, *(span := index.find_cluster_span(start, stop))):
                for stream in branch.library_streams:
                    yield from find_new_runs(stream, *span)
        elif branch.offsets is not None:
            first, end = (find_list_offset(index, branch.offsets, entry) for entry in (start, stop))
            yield from find_new_runs(branch.offsets, start - (first is None), stop)
            yield from find_new_runs(branch.values, first, end)
        else:
            for run in find_new_runs(branch.values, start, stop):
                if branch.counter is not None:
                    yield from find_new_runs(schema[branch.counter].values, run.start, run.stop)
                yield run


def list_predicted_branches(index: FileIndex, prediction: ColumnPrediction) -> list[Branch]:
    schema = index.get_schema()
    return [schema[name] for name in sorted(prediction.names) if name in schema]


def plan_prediction(index: FileIndex, prediction: ColumnPrediction, spans: SharedSpans) -> list[BlockRun]:
    branches = list_predicted_branches(index, prediction)
    try:
        return list(dict.fromkeys(plan_runs(index, branches, prediction.start, prediction.stop, spans)))
    except ValueError:  # A branch is too short, which matters only if this chunk reads it.
        return []


def limit_runs(runs: Iterable[BlockRun], max_bytes: int) -> Iterator[BlockRun]:
    for run in runs:
        if (byte_count := run.byte_count) <= max_bytes:
            max_bytes -= byte_count
            yield run


def batch_cacheable_runs(runs: Iterable[BlockRun]) -> Iterator[list[BlockRun]]:
    """Yield the cacheable ones of `runs` in groups that fit into one request."""
    remaining = dict.fromkeys(filter(is_cacheable, runs))
    while batch := list(limit_runs(remaining, MAX_REQUEST_BYTES)):
        yield batch
        for run in batch:
            del remaining[run]


def plan_prefetch(index: FileIndex | None, prediction: ColumnPrediction) -> list[BlockRun]:
    """Return the runs that a daemon fetches ahead of a chunk. A shared run is fetched for the first of its chunks."""
    if index is None:
        return []
    start, stop = prediction.start, prediction.stop
    runs = plan_prediction(index, prediction, SharedSpans())
    runs = [run for run in runs if run.stream.is_paged or not is_shared(run.start, start, start, stop)]
    return list(limit_runs(filter(is_cacheable, index.find_metadata_runs() + runs), MAX_PREFETCH_BYTES))
