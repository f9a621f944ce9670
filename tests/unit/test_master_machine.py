import pytest
from pyroaring import BitMap

from livehist.master.cluster_job import ClusterJob
from livehist.master.machine import MasterMachine
from livehist.model.control_messages import Backlog, JobReport
from livehist.model.queries import Usage
from tests.unit.scheduling_fakes import FakeChild, build_job, deliver_directives


def start_job(replicas_by_file, slot_count=1):
    machine = MasterMachine("master", 1, {}, ["a", "b"])
    sites = [FakeChild(machine, name, slot_count) for name in "ab"]
    spec, plan = build_job(replicas_by_file)
    job = ClusterJob(spec, BitMap(), Usage())
    job.set_plan(plan)
    machine.start_job(job, now=0.0)
    deliver_directives(machine, sites, now=0.0)
    return machine, job, sites


def report_queue(site, now):
    return site.send_report(JobReport(site.assigned.copy(), backlog=Backlog(site.assigned.copy(), BitMap(), 1.0)), now)


@pytest.mark.parametrize(("own_chunk_count", "expected_count"), [(950, 0), (500, 3)])
def test_site_reads_remotely_before_its_queue_is_empty_only_if_it_has_much_time_to_spare(
    own_chunk_count, expected_count
):
    _, job, (helper, victim) = start_job(["a"] * own_chunk_count + ["b"] * 1000, slot_count=10)
    report_queue(victim, now=0.1)
    job.usage.add(Usage(100, slot_seconds=100.0, node_bytes=100 * 20_000_000))
    report_queue(helper, now=0.1)
    assert len(report_queue(victim, now=0.1).recalled or ()) == expected_count


@pytest.mark.parametrize(
    ("delivery_seconds", "pending_count", "expects_grant", "expects_credit"),
    [(0.0, 100, True, True), (3.0, 900, True, True), (3.0, 300, True, False), (3.0, 100, False, False)],
)
def test_site_with_a_slow_link_finishes_early(delivery_seconds, pending_count, expects_grant, expects_credit):
    machine, job, (fast, slow) = start_job(["ab"] * 1000)
    assert machine.accept_delivery("job", "a", fast.assigned[:1])
    batch, buffered = slow.assigned[:1], slow.assigned[1:]
    for now in (1.0, 1.0 + delivery_seconds):
        slow.send_report(JobReport(buffered, batch, is_sending=True, backlog=Backlog(buffered)), now)
    assert machine.accept_delivery("job", "b", batch)
    machine.remove_chunks("job", job.ledger.pending[pending_count:])

    job_report = JobReport(finished=buffered, ready_bytes=20_000_000)
    assert bool(slow.send_report(job_report, now=10.0).assignments) == expects_grant
    assert bool(machine.credits.grant_periodic(0, 1e9, now=11.0)) == expects_credit


def test_contested_chunk_is_confirmed_after_its_site_has_yielded_its_claims():
    _, job, (site, _) = start_job(["a"])
    job_report = JobReport(finished=site.assigned, backlog=Backlog(unconfirmed_claims=site.assigned))
    site.send_report(job_report, now=0.1)
    job.ledger.yield_claims("a")
    assert site.send_report(job_report, now=0.2).claimed == BitMap([0])


def test_job_without_its_plan_keeps_unsaved_holdings_and_revokes_saved_ones():
    machine = MasterMachine("master", 1, {}, ["a"])
    site = FakeChild(machine, "a", slot_count=10)
    spec, plan = build_job(["a"] * 4)
    job = ClusterJob(spec, BitMap([0]), Usage())
    machine.start_job(job, now=0.0)
    job_directive = site.send_report(JobReport(BitMap([0, 1]), BitMap([2]), ready_bytes=100, is_final=True), now=0.1)
    assert (job_directive.revoked, job_directive.assignments, job_directive.has_credit) == (BitMap([0]), [], False)
    job.set_plan(plan)
    site.send_report(JobReport(BitMap([1]), BitMap([2])), now=0.2)
    assert (site.assigned, job.spec.chunk_count) == (BitMap([3]), 3)


@pytest.mark.parametrize(("chunk_seconds", "expects_recall"), [(1.0, True), (5.0, False)])
def test_idle_site_recalls_only_chunks_that_it_would_finish_sooner(chunk_seconds, expects_recall):
    _, _, (helper, victim) = start_job(["b"] * 20, slot_count=10)
    report_queue(victim, now=0.1)
    helper.send_report(JobReport(backlog=Backlog(chunk_seconds=chunk_seconds)), now=0.1)
    assert bool(report_queue(victim, now=0.1).recalled) == expects_recall
