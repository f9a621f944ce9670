"""A new leader resumes the views of large results in the order of their age. See journal/takeover.md.

Their totals, samples and commits share its links. If all began at once, the oldest view would wait for every other.
"""

import asyncio
from collections.abc import Collection

from livehist.master.queries.committer import Committer
from livehist.storage.blobs.names import sum_blob_bytes
from livehist.tasks import MIN_BULK_BYTES, run_all

MAX_CONCURRENT_TURNS = 15  # From a sample's order to its commit, a busy link has time for about this many totals.
MAX_TURN_SECONDS = 2.0  # The sites may have no outputs of the query.
START_BYTES_PER_SECOND = 160e6  # Turns start at least this far apart, so that they also end in their order.
MAX_START_INTERVAL_SECONDS = 0.2
MAX_WATCHED_AGE_SECONDS = 10.0  # A query whose commit is this much older than the newest probably had no watcher.


def defer_large_queries(committers: Collection[Committer]) -> list[Committer]:
    """Return those of `committers` that must now wait for `resume_in_turns`, in the order of their turns.

    A query with a recent commit counts as watched, so that its sample does not wait for a client to find the leader.
    """
    times = {item: item.query.state.info.committed_at for item in committers if item.query.state.blobs}
    min_watched_time = max(times.values(), default=0.0) - MAX_WATCHED_AGE_SECONDS
    for committer, committed_at in times.items():
        committer.is_deferred = sum_blob_bytes(committer.query.state.blobs) >= MIN_BULK_BYTES
        if committed_at >= min_watched_time:
            committer.query.presume_watcher()
    large = [item for item in times if item.is_deferred]
    return sorted(large, key=lambda item: (times[item] < min_watched_time, times[item]))


async def resume_in_turns(committers: list[Committer]) -> None:
    """A turn lasts until the query's first commit. No query gets a second sample before the last turn has begun."""
    permits, start_lock = asyncio.Semaphore(MAX_CONCURRENT_TURNS), asyncio.Lock()
    waiting = set(committers)

    async def take_turn(committer: Committer) -> None:
        async with permits:
            async with start_lock:
                waiting.remove(committer)
                for item in [committer] if waiting else committers:
                    item.resume_commits()
                start_seconds = sum_blob_bytes(committer.query.state.blobs) / START_BYTES_PER_SECOND
                await asyncio.sleep(min(start_seconds, MAX_START_INTERVAL_SECONDS))
            has_committed = await committer.wait_for_first_commit(MAX_TURN_SECONDS)
            committer.is_deferred = has_committed and bool(waiting)

    await run_all(map(take_turn, committers))
