from collections import Counter
from types import SimpleNamespace

from pyroaring import BitMap

from livehist.model.queries import Code, Job, QueryOptions
from livehist.scheduling.fair_share import MAX_CREDIT_SECONDS
from livehist.submaster.job_order import LOCALITY_SECONDS, SHORT_JOB_BONUS_SECONDS, JobOrder, mark_starved_jobs
from livehist.submaster.site_job import SiteJob

LARGE_PARTIAL_BYTES = 20_000_000


def build_job(user, chunk_count=1000, partial_bytes=1000):
    job = SiteJob(Job("job", "query", user, Code(""), QueryOptions(), {}, chunk_count))
    job.ledger.add_chunks(BitMap(range(chunk_count)))
    job.issued_at, job.partial_bytes = 0.0, partial_bytes
    return job


def list_offers(order, jobs, slot_count=1, worker="worker"):
    order.update_jobs(jobs, slot_count, now=0.0)
    return list(order.iter_offers(SimpleNamespace(name=worker, slot_count=1)))


def count_packets(order, jobs, packet_count):
    """Issue packets of one second on one slot, and return each user's count."""
    counts = Counter()
    for _ in range(packet_count):
        job, _ = list_offers(order, jobs)[0]
        order.record_packet(job, 1.0, now=0.0)
        counts[job.spec.user] += 1
    return counts


def test_more_queries_give_a_user_no_larger_share():
    jobs = [build_job("bob"), *(build_job("alice") for _ in range(9))]
    assert count_packets(JobOrder(), jobs, 100) == {"alice": 50, "bob": 50}


def test_idle_time_earns_limited_credit():
    order, jobs = JobOrder(), [build_job("alice"), build_job("bob")]
    count_packets(order, jobs[:1], 1000)
    assert 50 <= count_packets(order, jobs, 100)["bob"] <= 50 + MAX_CREDIT_SECONDS / 2


def test_short_queries_cannot_starve_another_user():
    counts = count_packets(JobOrder(), [build_job("alice", 1), build_job("bob")], 1000)
    assert 0 < counts["alice"] - counts["bob"] <= SHORT_JOB_BONUS_SECONDS + 1


def test_much_smaller_job_of_a_user_goes_first_even_if_it_is_not_local():
    large, small = build_job("alice", 100_000), build_job("alice", 1000)
    assert list_offers(JobOrder(), [large, small]) == [(small, False), (small, True), (large, False), (large, True)]


def test_local_chunks_go_first_until_a_user_has_fallen_behind():
    order, jobs = JobOrder(), [alice := build_job("alice"), bob := build_job("bob")]
    assert list_offers(order, jobs)[:3] == [(alice, False), (bob, False), (alice, True)]
    order.record_packet(bob, LOCALITY_SECONDS, now=0.0)
    assert list_offers(order, jobs)[:3] == [(alice, False), (alice, True), (bob, False)]


def test_job_with_large_partials_spreads_only_to_workers_that_have_nothing_else():
    jobs = [large := build_job("alice", partial_bytes=LARGE_PARTIAL_BYTES), other := build_job("bob")]
    for index in range(3):
        assert list_offers(JobOrder(), jobs, slot_count=4)[0] == (large, True)
        large.ledger.assign_chunks(f"worker{index}", BitMap([index]), directive_sequence=1)
    assert list_offers(JobOrder(), jobs, slot_count=4) == [(other, False), (other, True), (large, True)]
    assert list_offers(JobOrder(), jobs, slot_count=4, worker="worker0")[0] == (large, True)


def test_starvation_interval_grows_with_the_jobs_per_slot():
    jobs = [build_job("alice") for _ in range(60)]
    mark_starved_jobs(jobs, slot_count=100, now=3.0)
    assert all(job.is_starved for job in jobs)
    mark_starved_jobs(jobs, slot_count=3, now=3.0)
    assert not any(job.is_starved for job in jobs)


def test_job_is_not_starved_while_its_large_outputs_wait():
    job = build_job("alice", partial_bytes=LARGE_PARTIAL_BYTES)
    job.ledger.accept_delivery("worker", BitMap([0]))
    mark_starved_jobs([job], slot_count=100, now=3.0)
    assert not job.is_starved
    job.ledger.remove_chunks(BitMap([0]))
    mark_starved_jobs([job], slot_count=100, now=3.0)
    assert job.is_starved
