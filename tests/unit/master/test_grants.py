"""The sizes of grants, and their concentration on storage roots."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.master.cluster_job import ClusterJob
from livehist.master.machine import MasterMachine
from livehist.model.queries import Usage
from livehist.scheduling.grants import FIRST_TURN_CHUNKS, GrantSizer
from livehist.scheduling.root_rotation import RootRotation
from tests.unit.scheduling_fakes import FakeChild, build_estimate, build_job, build_member

ROOTS = tuple(f"disk{index}" for index in range(20))


def attach_site(slot_count):
    machine = MasterMachine("master", 1, ["a"])
    site = FakeChild(machine, "a")
    site.uplink.set_member(build_member("a", slot_count, roots=ROOTS))
    site.send_report(None, now=0.0)
    return machine


def build_jobs(count, chunk_count, chunk_seconds=None):
    spec, plan = build_job([ROOTS[index % len(ROOTS)]] for index in range(chunk_count))
    jobs = [ClusterJob(replace(spec, id=str(index), user=str(index)), BitMap(), Usage()) for index in range(count)]
    for job in jobs:
        job.set_plan(plan)
        if chunk_seconds is not None:
            job.estimator.set_prior(build_estimate(chunk_seconds))
    return jobs


@pytest.mark.parametrize(("round_trip_seconds", "expected_count"), [(0.04, 1000), (0.2, 3000)])
def test_grant_lasts_for_more_than_a_round_trip(round_trip_seconds, expected_count):
    site, [job] = attach_site(10_000).children["a"], build_jobs(1, 100, chunk_seconds=1.0)
    site.round_trip_seconds = round_trip_seconds
    assert GrantSizer().compute_limits(job, site, 0)[:2] == pytest.approx((90_000, expected_count), abs=1)


def test_windows_are_in_proportion_to_priorities():
    machine, jobs, sizer = attach_site(10_000), build_jobs(10, 10_000, chunk_seconds=1.0), GrantSizer()
    site, jobs[0].priority = machine.children["a"], 3.0
    site.job_ids = dict.fromkeys(job.spec.id for job in jobs)
    for job in jobs:
        job.ledger.assign_chunks("a", BitMap([0]), 1)
    sizer.update_shares(machine.children, jobs, now=0.0)
    assert [sizer.compute_limits(job, site, 0).window for job in jobs[:2]] == pytest.approx([22_500, 7500], abs=1)


def test_burst_of_new_jobs_gets_few_chunks_but_a_trial_gets_all():
    machine, jobs = attach_site(100), build_jobs(60, 5000)
    for job in jobs:
        machine.start_job(job, now=0.0)
    counts = [len(job.compute_unfinished("a")) for job in jobs]
    assert counts[0] == 5000 and sum(counts) < 0.06 * 60 * 5000
    assert counts[-1] == pytest.approx(FIRST_TURN_CHUNKS, rel=0.5)  # It is rounded to packets.
    machine.start_job(trial := build_jobs(61, 30)[-1], now=0.0)
    assert len(trial.compute_unfinished("a")) == 30


def test_jobs_at_a_crowded_site_take_whole_packets_from_the_roots_in_turn():
    site, rotation, granted_roots = attach_site(200).children["a"], RootRotation(), []
    for job in build_jobs(10, 400, chunk_seconds=1.0):
        grant = rotation.select_chunks(job, site, job.plan.chunks_by_replica, job.plan.all_chunks, 40)
        roots = [root for root in ROOTS if grant.intersect(job.plan.chunks_by_replica[root])]
        assert (len(grant), len(roots)) == (40, 2)
        granted_roots += roots
    assert sorted(granted_roots) == sorted(ROOTS)


def test_turn_goes_to_the_root_whose_turn_has_ended():
    def grant_turn(job):
        job.has_turn = True
        grant = rotation.select_chunks(job, site, job.plan.chunks_by_replica, job.plan.all_chunks, 20)
        return [root for root in ROOTS if grant.intersect(job.plan.chunks_by_replica[root])]

    site, rotation, (*jobs, last_job) = attach_site(200).children["a"], RootRotation(), build_jobs(21, 400, 1.0)
    roots_by_job = {job: grant_turn(job) for job in jobs}
    rotation.end_turn(jobs[7])
    assert grant_turn(last_job) == roots_by_job[jobs[7]]


def start_jobs_at_six_sites(job_count, chunk_count, slot_count, chunk_seconds):
    """Return the jobs, and the number of chunks that each has at each site."""
    machine, names = MasterMachine("master", 1, list("abcdef")), "abcdef"
    for name in names:
        FakeChild(machine, name, slot_count)
    spec, plan = build_job(names[index % len(names)] for index in range(chunk_count))
    jobs = [ClusterJob(replace(spec, id=str(index), user=str(index)), BitMap(), Usage()) for index in range(job_count)]
    for index, job in enumerate(jobs):
        if chunk_seconds is not None:
            costs = machine._history.get_costs(job.spec.user, job.query_name)
            costs.estimates["earlier"] = build_estimate(chunk_seconds)
        job.set_plan(plan)
        machine.start_job(job, now=index / 500)
        machine.tick(now=index / 500)
    return machine, [[len(job.compute_unfinished(name)) for name in names] for job in jobs]


@pytest.mark.parametrize("chunk_seconds", [None, 1.0, 100.0])
def test_late_jobs_of_a_large_burst_get_one_site_each_and_all_sites_equally_often(chunk_seconds):
    _, counts = start_jobs_at_six_sites(450, 1200, 100, chunk_seconds)
    assert {sum(map(bool, item)) for item in counts[300:]} == {1}
    assert [sum(map(bool, column)) for column in zip(*counts[300:], strict=True)] == pytest.approx([25] * 6, abs=15)


@pytest.mark.parametrize("chunk_seconds", [None, 100.0])
def test_burst_of_small_jobs_has_a_chunk_for_every_slot(chunk_seconds):
    _, counts = start_jobs_at_six_sites(400, 60, 2000, chunk_seconds)
    assert min(map(sum, zip(*counts, strict=True))) >= 2000
