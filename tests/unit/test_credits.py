import pytest

from livehist.control.credits import Credits
from livehist.model.queries import QueryOptions

MEGABYTE = 1_000_000


@pytest.fixture
def credits():
    credits = Credits(budget_bytes=40 * MEGABYTE)
    for job_id in ("job", "other"):
        credits.add_job(job_id, QueryOptions())
    return credits


def request_final_credits(credits, names, job_id="job"):
    for name in names:
        credits.request((job_id, name), 20 * MEGABYTE, is_final=True, now=0.0)


def test_final_partials_wait_for_the_budget_in_order(credits):
    request_final_credits(credits, "abcd")
    assert credits.grant_urgent() == [("job", "a"), ("job", "b")]
    assert credits.grant_urgent() == []
    credits.release(("job", "a"))
    credits.backlog_bytes["job"] = 20 * MEGABYTE
    assert credits.grant_urgent() == []
    credits.backlog_bytes["job"] = 0
    assert credits.grant_urgent() == [("job", "c")]
    assert list(credits.get_ready_partials("job")) == ["d"]


def test_small_partial_bypasses_the_budget(credits):
    credits.request(("job", "a"), 1000, is_final=True, now=0.0)
    credits.backlog_bytes["job"] = 100 * MEGABYTE
    assert credits.grant_urgent() == [("job", "a")]
    assert credits.in_flight_bytes == 0


def test_lost_credit_is_granted_again_and_counted_once(credits):
    for _ in range(3):
        request_final_credits(credits, "a")
        assert credits.grant_urgent() == [("job", "a")]
    assert credits.in_flight_bytes == 20 * MEGABYTE


def test_partial_that_grows_again_waits_for_a_periodic_credit(credits):
    request_final_credits(credits, "a")
    credits.revoke_final(("job", "a"))
    assert credits.grant_urgent() == []
    assert credits.grant_periodic(10 * MEGABYTE, now=5.0) == [("job", "a")]


def test_due_partial_stays_urgent_while_it_grows(credits):
    credits.request(("job", "a"), 20 * MEGABYTE, is_final=False, now=0.0)
    credits.expedite(("job", "a"))
    credits.revoke_final(("job", "a"))
    credits.request(("job", "a"), 20 * MEGABYTE, is_final=False, now=1.0)
    assert credits.grant_urgent() == [("job", "a")]


def test_job_over_its_budget_delays_no_other(credits):
    request_final_credits(credits, "abc")
    request_final_credits(credits, "a", job_id="other")
    assert credits.grant_urgent() == [("job", "a"), ("job", "b"), ("other", "a")]
    credits.remove_job("job")
    assert (credits.grant_urgent(), credits.in_flight_bytes) == ([], 20 * MEGABYTE)


def test_jobs_share_the_periodic_rate_and_no_child_starves(credits):
    keys = [(job_id, name) for job_id in ("job", "other") for name in "abc"]
    granted = []
    for tick in range(2000):
        for key in keys:
            credits.request(key, 5 * MEGABYTE, is_final=False, now=tick / 20)
        granted += credits.grant_periodic(10 * MEGABYTE, now=tick / 20)
    assert [granted.count(key) for key in keys] == pytest.approx([100 / 3] * 6, abs=2)


@pytest.mark.parametrize(("supplied_job_ids", "expected_count"), [((), 40), (("job",), 5)])
def test_job_exceeds_the_periodic_rate_only_for_its_next_view(credits, supplied_job_ids, expected_count):
    granted = []
    for tick in range(2000):
        credits.request(("job", "a"), 20 * MEGABYTE, is_final=False, now=tick / 20)
        granted += credits.grant_periodic(MEGABYTE, tick / 20, supplied_job_ids)
    assert len(granted) == pytest.approx(expected_count, abs=1)
