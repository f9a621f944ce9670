"""The order in which a new leader resumes the views of large results."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from livehist.master.queries.takeover_queue import MAX_CONCURRENT_TURNS, defer_large_queries, resume_in_turns
from livehist.storage.blobs.names import BlobProperties, format_blob_name
from tests.unit.storage_fakes import run_with_virtual_clock


class FakeCommitter:
    def __init__(self, committed_at, byte_count=20_000_000):
        blobs = [format_blob_name("query", 0, BlobProperties(1, byte_count, 0))]
        self.query = SimpleNamespace(
            state=SimpleNamespace(blobs=blobs, info=SimpleNamespace(committed_at=committed_at)), presume_watcher=Mock()
        )
        self.is_deferred = False
        self.commit = asyncio.Event()

    def resume_commits(self):
        self.is_deferred = False

    async def wait_for_first_commit(self, timeout):
        return await self.commit.wait()


@run_with_virtual_clock
async def test_oldest_watched_view_is_first_and_small_results_do_not_wait():
    newest, oldest, unwatched, small = FakeCommitter(100), FakeCommitter(97), FakeCommitter(70), FakeCommitter(96, 1000)
    assert defer_large_queries([newest, unwatched, small, oldest]) == [oldest, newest, unwatched]
    assert newest.is_deferred and not small.is_deferred
    assert [item.query.presume_watcher.called for item in (newest, oldest, small, unwatched)] == [True] * 3 + [False]


@run_with_virtual_clock
async def test_query_gets_no_second_sample_before_the_last_turn():
    committers = defer_large_queries([FakeCommitter(index / 10) for index in range(MAX_CONCURRENT_TURNS + 2)])
    turns = asyncio.create_task(resume_in_turns(committers))
    for committer, expected_deferred in [
        (FakeCommitter(0), committers[-2:]),
        (committers[0], [committers[0], committers[-1]]),
        (committers[1], []),
    ]:
        committer.commit.set()
        await asyncio.sleep(10)
        assert [item for item in committers if item.is_deferred] == expected_deferred
    for committer in committers:
        committer.commit.set()
    await turns
    assert not any(committer.is_deferred for committer in committers)
