"""The outputs of a commit that is being prepared."""

import asyncio
import contextlib
from collections import Counter
from typing import NamedTuple

from livehist.master.queries.total import Total
from livehist.merging.handles import EncodedPartial, PartialHandle
from livehist.merging.store import ResultStore
from livehist.model.codec import Buffer
from livehist.outputs.partial import Partial, merge_partials

MAX_BLOB_COUNT = 32
CHECKPOINT_SIZE_RATIO = 2
SMALL_CHECKPOINT_BYTES = 256 * 1024


class CommitDraft(NamedTuple):
    """`content` is the commit's blob: all of `total` for a checkpoint, and otherwise only the new batches."""

    total: Total
    content: list[Buffer]
    is_checkpoint: bool
    event_count_by_site: Counter[str]


class DraftBuilder:
    """The batches of one commit. It keeps them as they arrived, so the loss of a merge process loses none."""

    def __init__(self, results: ResultStore, query_id: str) -> None:
        self.batches: list[EncodedPartial] = []
        self.byte_count = 0
        self._results = results
        self._query_id = query_id
        self._event_count_by_site: Counter[str] = Counter()
        self._sum: tuple[PartialHandle, int] | None = None  # Of the first batches, with their number.
        self._is_closed = False
        self._lock = asyncio.Lock()

    def add_batch(self, batch: EncodedPartial, site: str, event_count: int) -> None:
        self.batches.append(batch)
        self.byte_count += batch.byte_count
        self._event_count_by_site[site] += event_count

    async def merge_early(self) -> None:
        """Sum the batches so far, while others are on their way. `build_draft` repeats and reports any failure."""
        async with self._lock:
            with contextlib.suppress(Exception):
                self._sum = None if self._is_closed else await self._take_sum()

    async def build_draft(self, previous: Total, blob_count: int) -> CommitDraft:
        """Add the batches to `previous`, which is stored in `blob_count` blobs. It can be called again."""
        results, query_id, self._is_closed = self._results, self._query_id, True
        async with self._lock:
            delta, _ = await self._take_sum()
            is_checkpoint = (
                previous.byte_count <= CHECKPOINT_SIZE_RATIO * delta.byte_count + SMALL_CHECKPOINT_BYTES
                or blob_count >= MAX_BLOB_COUNT
            )
            if not is_checkpoint:
                handle = await results.compute(query_id, _merge_into_copy, [previous.handle, delta])
            else:
                handle = await results.merge(query_id, [delta, previous.handle]) if previous.coverage else delta
            if len(self.batches) == 1 and not (is_checkpoint and previous.coverage):
                blob = await results.encode(query_id, self.batches[0])
            else:
                blob = await results.encode(query_id, handle if is_checkpoint else delta)
            total = await Total.from_handle(results, query_id, handle, previous.has_dataset_totals)
        return CommitDraft(total, blob.content, is_checkpoint, self._event_count_by_site)

    async def _take_sum(self) -> tuple[PartialHandle, int]:
        """Return the sum of all batches. `_sum` is cleared first, since a failed merge may leave it half merged."""
        early_sum, self._sum, batch_count = self._sum, None, len(self.batches)
        if early_sum is None:
            return await self._results.merge(self._query_id, self.batches[:batch_count]), batch_count
        handle, summed_count = early_sum
        if summed_count < batch_count:
            handle = await self._results.merge(self._query_id, [handle, *self.batches[summed_count:batch_count]])
        return handle, batch_count


def _merge_into_copy(partials: list[Partial]) -> Partial:
    return merge_partials([partials[0].copy(), *partials[1:]])
