from collections import Counter
from dataclasses import dataclass

import pytest

from livehist.model.queries import Code, Job, QueryOptions
from livehist.scheduling.constants import MAX_LAG_SECONDS, MAX_PRIORITY_SECONDS
from livehist.scheduling.order import JobOrder, compute_priority

STEP_SECONDS = 0.1


@dataclass(eq=False)
class FakeJob:
    spec: Job
    priority: float
    has_chunks: bool = True


def add_job(order, user, cluster_seconds=100.0):
    job = FakeJob(Job("job", "query", user, Code(""), QueryOptions(), {}), compute_priority(cluster_seconds))
    order.add_job(job)
    order.sort_jobs()
    return job


def count_steps(order, step_count):
    """Charge the first job `step_count` times, and return each job's count."""
    counts = Counter()
    for _ in range(step_count):
        counts[job := next(iter(order))] += 1
        order.charge_job(job, STEP_SECONDS)
        order.sort_jobs()
    return counts


def test_users_share_equally_and_so_do_the_jobs_of_a_user():
    order = JobOrder()
    jobs = [add_job(order, "bob"), *(add_job(order, "alice") for _ in range(5))]
    counts = count_steps(order, 100)
    assert [counts[job] for job in jobs] == [50, 10, 10, 10, 10, 10]


def test_new_user_gets_no_credit_for_the_past():
    order = JobOrder()
    add_job(order, "alice")
    count_steps(order, 1000)
    job = add_job(order, "bob")
    assert count_steps(order, 100)[job] == pytest.approx(50, abs=1)


def test_lag_of_a_user_who_could_not_run_is_limited():
    order = JobOrder()
    running, waiting = add_job(order, "alice"), add_job(order, "bob")
    waiting.has_chunks = False
    order.charge_job(running, 100.0)
    order.sort_jobs()
    assert order.compute_lead(waiting, running) == pytest.approx(MAX_LAG_SECONDS)
    assert count_steps(order, 100)[waiting] == pytest.approx(50 + MAX_LAG_SECONDS / STEP_SECONDS / 2, abs=1)


@pytest.mark.parametrize("user", ["alice", "bob", "carol"])
def test_short_job_of_any_user_preempts_long_ones(user):
    order = JobOrder()
    long_jobs = [add_job(order, "alice"), add_job(order, "bob")]
    count_steps(order, 100)
    short = add_job(order, user, cluster_seconds=0.01)
    assert next(iter(order)) is short
    assert all(order.compute_lead(short, job) > MAX_LAG_SECONDS for job in long_jobs)


def test_stream_of_short_jobs_gets_no_larger_share():
    order, counts = JobOrder(), Counter()
    long_job = add_job(order, "bob")
    for _ in range(1000):
        short = add_job(order, "alice", cluster_seconds=0.01)
        counts += count_steps(order, 1)
        order.remove_job(short)
    assert counts[long_job] == pytest.approx(500, abs=MAX_PRIORITY_SECONDS / STEP_SECONDS)


def test_long_job_progresses_while_short_jobs_of_new_users_saturate_the_node():
    order, counts = JobOrder(), Counter()
    long_job = add_job(order, "bob")
    for index in range(330):
        short = add_job(order, f"user{index}", cluster_seconds=0.01)
        counts += count_steps(order, 1)
        order.remove_job(short)
    assert 20 <= counts[long_job] <= 40
