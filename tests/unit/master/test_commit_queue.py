import asyncio

from livehist.master.queries.commit_queue import MAX_RUNNING_COMMITS, CommitQueue


def test_earliest_due_commit_goes_next_unless_it_leaves_the_queue():
    queue = CommitQueue()
    late, early, *running = (asyncio.Event() for _ in range(2 + MAX_RUNNING_COMMITS))
    assert all(queue.try_acquire(wakeup, due_at=0.0) for wakeup in running)
    assert not queue.try_acquire(late, due_at=2.0)
    assert not queue.try_acquire(early, due_at=1.0)
    queue.release(running[0])
    assert (early.is_set(), late.is_set()) == (True, False)
    assert not queue.try_acquire(late, due_at=2.0)
    queue.release(early)
    assert late.is_set()
    assert queue.try_acquire(late, due_at=2.0)
