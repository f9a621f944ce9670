from collections import Counter

from livehist.model.queries import Code, Job, QueryOptions
from livehist.scheduling.fair_share import MAX_CREDIT_SECONDS, FairShare
from livehist.submaster.job_order import mark_starved_jobs, order_jobs
from livehist.submaster.site_job import SiteJob


def build_job(user, chunk_count=1000):
    return SiteJob(Job("job", "query", user, Code(""), QueryOptions(), {}, chunk_count), now=0.0)


def count_packets(jobs, shares, packet_count):
    """Issue packets of one second on one slot, and return each user's count."""
    counts = Counter()
    for _ in range(packet_count):
        shares.update_users({job.spec.user for job in jobs}, slot_count=1)
        user = order_jobs(jobs, "worker", shares, set(jobs))[0].spec.user
        shares.charge_user(user, 1.0)
        counts[user] += 1
    return counts


def test_more_queries_give_a_user_no_larger_share():
    jobs = [build_job("bob"), *(build_job("alice") for _ in range(9))]
    assert count_packets(jobs, FairShare(), 100) == {"alice": 50, "bob": 50}


def test_idle_time_earns_limited_credit():
    shares, jobs = FairShare(), [build_job("alice"), build_job("bob")]
    count_packets(jobs[:1], shares, 1000)
    assert 50 <= count_packets(jobs, shares, 100)["bob"] <= 50 + MAX_CREDIT_SECONDS


def test_short_queries_cannot_starve_another_user():
    assert count_packets([build_job("alice", 1), build_job("bob")], FairShare(), 100)["bob"] >= 45


def test_smaller_job_of_a_user_goes_first_even_if_it_is_not_local():
    large, small = build_job("alice", 100_000), build_job("alice", 1000)
    assert order_jobs([large, small], "worker", FairShare(), {large}) == [small, large]


def test_starvation_interval_grows_with_the_jobs_per_slot():
    jobs = [build_job("alice") for _ in range(60)]
    mark_starved_jobs(jobs, slot_count=100, now=3.0)
    assert all(job.is_starved for job in jobs)
    mark_starved_jobs(jobs, slot_count=3, now=3.0)
    assert not any(job.is_starved for job in jobs)
