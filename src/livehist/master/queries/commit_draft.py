"""The outputs of a commit that is being prepared."""

import asyncio
import contextlib
from collections import Counter
from typing import NamedTuple

from livehist.master.queries.total import Total
from livehist.merging.handles import EncodedPartial, PartialHandle
from livehist.merging.store import MAX_PART_BYTES, ResultStore
from livehist.merging.transfer import Arrival
from livehist.tasks import TaskSet

MAX_BLOB_COUNT = 32  # Beside those of a checkpoint with several parts.
CHECKPOINT_SIZE_RATIO = 2
SMALL_CHECKPOINT_BYTES = 256 * 1024


class SiteBatch(NamedTuple):
    partial: EncodedPartial
    site: str
    event_count: int


class CommitDraft(NamedTuple):
    """Each part of `content` becomes a blob. It is all of `total` for a checkpoint, and otherwise the new batches."""

    total: Total
    content: EncodedPartial
    is_checkpoint: bool
    event_count_by_site: Counter[str]


class EarlyDecoder:
    """Decodes and validates the parts of a query's batches while they arrive, before any draft needs them."""

    def __init__(self, results: ResultStore, query_id: str) -> None:
        self._results = results
        self._query_id = query_id
        self._handles: dict[EncodedPartial, asyncio.Task[PartialHandle]] = {}

    def add_arrival(self, arrival: Arrival, tasks: TaskSet) -> None:
        def remove_if_refused(verdict: asyncio.Future[bool]) -> None:
            if not verdict.result():
                self._handles.pop(arrival.partial, None)

        self._handles[arrival.partial] = tasks.spawn(self._open_partial(arrival.partial))
        arrival.verdict.add_done_callback(remove_if_refused)

    async def take_handle(self, partial: EncodedPartial) -> PartialHandle:
        """Return the decoded `partial` once, since a merge may consume it, and otherwise `partial` itself."""
        return await asyncio.shield(task) if (task := self._handles.pop(partial, None)) else partial

    async def _open_partial(self, partial: EncodedPartial) -> PartialHandle:
        with contextlib.suppress(Exception):  # The draft repeats and reports it.
            return await self._results.open_partial(self._query_id, partial, 0)
        return partial


class DraftBuilder:
    """The batches of one commit. It keeps them as they arrived, so the loss of a merge process loses none."""

    def __init__(self, results: ResultStore, query_id: str, decoder: EarlyDecoder | None = None) -> None:
        self.batches: list[SiteBatch] = []
        self._decoder = decoder or EarlyDecoder(results, query_id)
        self._results = results
        self._query_id = query_id
        self._sum: tuple[PartialHandle, int] | None = None  # Of the first batches, with their number.
        self._is_closed = False
        self._lock = asyncio.Lock()

    @property
    def byte_count(self) -> int:
        return sum(batch.partial.byte_count for batch in self.batches)

    async def merge_early(self) -> None:
        """Sum the batches so far, while others are on their way. `build_draft` repeats and reports any failure."""
        async with self._lock:
            with contextlib.suppress(Exception):
                if not self._is_closed:
                    self._sum = await self._take_sum(batches := [*self.batches]), len(batches)

    def close(self) -> list[SiteBatch]:
        """Sum no further batch early, and return the current ones."""
        self._is_closed = True
        return [*self.batches]

    async def build_draft(
        self, batches: list[SiteBatch], previous: Total, blob_count: int, is_last: bool
    ) -> CommitDraft:
        """Add `batches`, which begin with those from `close`, to `previous`, which has `blob_count` blobs."""
        results, query_id = self._results, self._query_id
        async with self._lock:
            delta = await self._take_sum(batches)
            derived = await previous.add_parts(results, query_id, delta)
            is_checkpoint = (
                previous.byte_count <= CHECKPOINT_SIZE_RATIO * delta.byte_count + SMALL_CHECKPOINT_BYTES
                or blob_count >= MAX_BLOB_COUNT + previous.byte_count // MAX_PART_BYTES
            )
            adds_previous = is_checkpoint and bool(previous.coverage)
            handle = await results.merge(query_id, [delta, previous.handle]) if adds_previous else delta
            # The encoding comes first, so that the total and its views share the sums that it packs.
            is_one_batch = len(batches) == 1 and not adds_previous
            content = batches[0].partial if is_one_batch else await results.encode(query_id, handle, is_last)
            if not is_checkpoint:
                handle = await results.merge_into_copy(query_id, [previous.handle, delta])
            total = await Total.from_handle(results, query_id, handle, previous.has_dataset_totals, derived)
        event_count_by_site: Counter[str] = Counter()
        for batch in batches:
            event_count_by_site[batch.site] += batch.event_count
        return CommitDraft(total, content, is_checkpoint, event_count_by_site)

    async def _take_sum(self, batches: list[SiteBatch]) -> PartialHandle:
        """`_sum` is cleared first, since a failed merge may leave it half merged."""
        early_sum, self._sum = self._sum, None
        count = early_sum[1] if early_sum else 0
        partials = [await self._decoder.take_handle(batch.partial) for batch in batches[count:]]
        if early_sum is None:
            return await self._results.merge(self._query_id, partials)
        return await self._results.merge(self._query_id, [early_sum[0], *partials]) if partials else early_sum[0]
