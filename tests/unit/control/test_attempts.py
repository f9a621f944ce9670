import pytest

from livehist.control.attempts import MAX_BACKOFF_SECONDS, MIN_BACKOFF_SECONDS, Attempts, AttemptTable


def test_failures_are_counted_by_task_and_node():
    table = AttemptTable()
    assert [table["task"].record_failure(node, now) for now, node in enumerate("aba")] == [1, 1, 2]
    assert (table["task"].failure_count, table["task"].first_failure_at, table["other"].failure_count) == (3, 0, 0)
    assert table["task"].list_untried("abc") == ["c"]
    assert table["task"].list_untried("abc", since=2) == ["b", "c"]
    assert [table["task"].pop_oldest() for _ in range(2)] == ["b", "a"]


@pytest.mark.parametrize(("last_at", "seconds"), [(0, MIN_BACKOFF_SECONDS), (3, 3), (100, MAX_BACKOFF_SECONDS)])
def test_backoff_is_the_time_since_the_first_failure_within_limits(last_at, seconds):
    attempts = Attempts()
    for now in (0, last_at):
        attempts.record_failure("a", now)
    assert attempts.is_in_backoff("a", last_at + seconds - 0.1)
    assert not attempts.is_in_backoff("a", last_at + seconds)
    assert not attempts.is_in_backoff("b", last_at)
