import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.master.cluster_job import ClusterJob
from livehist.master.machine import MasterMachine
from livehist.model.job_directives import FlushOrder
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import ChunkFailure, FailureKind, Usage
from livehist.scheduling.constants import DEFAULT_SECONDS_PER_WEIGHT
from tests.unit.scheduling_fakes import (
    CHUNK_WEIGHT,
    FakeChild,
    build_job,
    deliver_directives,
)


def start_job(replicas_by_file, slot_count=1):
    machine = MasterMachine("master", 1, ["a", "b"])
    sites = [FakeChild(machine, name, slot_count) for name in "ab"]
    spec, plan = build_job(replicas_by_file)
    job = ClusterJob(spec, BitMap(), Usage())
    job.set_plan(plan)
    machine.start_job(job, now=0.0)
    deliver_directives(machine, sites, now=0.0)
    return machine, job, sites


def report_queue(site, now, chunk_seconds=1.0, chunk_bytes=0, cost_factors=()):
    usage = Usage(1, slot_seconds=chunk_seconds, node_bytes=chunk_bytes)
    site.uplink.add_events(
        JobEvents(
            "job", usage=usage, weight=CHUNK_WEIGHT, service_seconds=chunk_seconds, cost_factors=dict(cost_factors)
        )
    )
    return site.send_report(JobReport(site.assigned.copy(), backlog=Backlog(site.assigned.copy())), now)


def take_recalled_chunks(machine, job, site, now):
    machine.review_job(job, now)
    return site.receive_job_directive(machine.take_commands(now), now).recalled or BitMap()


@pytest.mark.parametrize(("own_chunk_count", "expected_count"), [(950, 0), (500, 49)])
def test_site_with_much_time_to_spare_reads_remotely_as_far_as_its_link_allows(own_chunk_count, expected_count):
    machine, job, (target, source) = start_job(["a"] * own_chunk_count + ["b"] * 1000, slot_count=10)
    for site in (source, target):
        report_queue(site, now=0.1, chunk_bytes=5_000_000)
    source.assigned -= take_recalled_chunks(machine, job, source, now=0.1)
    report_queue(source, now=0.2, chunk_bytes=5_000_000)
    assert len(job.compute_unfinished("a")) == own_chunk_count + expected_count


@pytest.mark.parametrize(
    ("delivery_seconds", "chunk_seconds", "expects_recall", "expects_sample"),
    [(0.0, 0.01, False, True), (3.0, 1.0, False, True), (3.0, 0.005, True, False)],
)
def test_site_with_a_slow_link_finishes_early(delivery_seconds, chunk_seconds, expects_recall, expects_sample):
    machine, job, (fast, slow) = start_job(["ab"] * 1000)
    assert machine.accept_delivery("job", "a", fast.assigned[:1])
    batch, buffered, slow.assigned = slow.assigned[:1], slow.assigned[1:2], slow.assigned[2:]
    for now in (1.0, 1.0 + delivery_seconds):
        slow.send_report(JobReport(buffered | slow.assigned, batch, is_sending=True), now)
    assert machine.accept_delivery("job", "b", batch)
    for site in (fast, slow):
        report_queue(site, 10.0, chunk_seconds)
    assert bool(take_recalled_chunks(machine, job, slow, now=10.0)) == expects_recall
    slow.send_report(JobReport(slow.assigned, buffered, ready_bytes=20_000_000), now=10.0)
    for now in (10.0, 11.0):
        machine.flush_schedules["job"].tick(1, now)
    assert bool(machine.flush_schedules["job"].get_order("b").sample) == expects_sample


@pytest.mark.parametrize(
    ("cpu_seconds", "expected_seconds"), [(3.0, 2.0), (1.0, CHUNK_WEIGHT * DEFAULT_SECONDS_PER_WEIGHT)]
)
def test_edit_of_a_failed_query_is_expected_to_take_at_least_as_long(cpu_seconds, expected_seconds):
    _, job, (site, _) = start_job(["a"])
    usage = Usage(1, cpu_seconds=cpu_seconds, startup_seconds=1.0)
    site.uplink.add_events(JobEvents("job", usage=usage, failures=[ChunkFailure(0, FailureKind.USER, "error")]))
    site.send_report(JobReport(), now=0.1)
    assert job.costs.select_estimate().seconds_per_weight * CHUNK_WEIGHT == pytest.approx(expected_seconds)


def test_edit_starts_with_the_costs_of_the_previous_query():
    machine, job, (site, _) = start_job(["a"])
    report_queue(site, now=0.1, cost_factors={"0.root": 30.0})
    machine.end_job("job")
    edit = ClusterJob(job.spec, BitMap(), Usage())
    edit.set_plan(job.plan)
    machine.start_job(edit, now=0.2)
    job_directive = site.receive_job_directive(machine.take_commands(0.2), now=0.2)
    assert job_directive.assignments[0].cost_factors == {"0.root": 30.0}
    assert job_directive.estimate.seconds_per_weight * CHUNK_WEIGHT == pytest.approx(1.0)


def test_contested_chunk_is_confirmed_after_its_site_has_yielded_its_claims():
    _, job, (site, _) = start_job(["a"])
    job_report = JobReport(finished=site.assigned, backlog=Backlog(unconfirmed_claims=site.assigned))
    site.send_report(job_report, now=0.1)
    job.ledger.yield_claims("a")
    assert site.send_report(job_report, now=0.2).claimed == BitMap([0])


def test_outputs_behind_a_full_disk_are_recomputed_although_a_chunk_was_once_duplicated():
    machine, job, sites = start_job(["ab"])
    stalled, idle = sorted(sites, key=lambda site: not site.assigned)
    idle.send_report(JobReport(BitMap([0])), now=0.1)
    for now in (0.2, 10.0):
        stalled.send_report(JobReport(finished=BitMap([0]), is_sending=True), now)
        idle.send_report(None, now)
    machine.review_job(job, now=10.0)
    deliver_directives(machine, sites, now=10.0)
    assert idle.assigned == BitMap([0])


def test_job_without_its_plan_keeps_unsaved_holdings_and_revokes_saved_ones():
    machine = MasterMachine("master", 1, ["a"])
    site = FakeChild(machine, "a", slot_count=10)
    spec, plan = build_job(["a"] * 4)
    job = ClusterJob(spec, BitMap([0]), Usage())
    machine.start_job(job, now=0.0)
    job_directive = site.send_report(JobReport(BitMap([0, 1]), BitMap([2]), ready_bytes=100, is_final=True), now=0.1)
    assert (job_directive.revoked, job_directive.assignments) == (BitMap([0]), [])
    assert job_directive.flush_order == FlushOrder(term=1)
    job.set_plan(plan)
    machine.review_job(job, now=0.2)
    site.send_report(JobReport(BitMap([1]), BitMap([2])), now=0.2)
    assert (site.assigned, len(job.ledger.owned)) == (BitMap([3]), 3)


@pytest.mark.parametrize(("chunk_seconds", "expects_recall"), [(1.0, True), (5.0, False)])
def test_idle_site_recalls_only_chunks_that_it_would_finish_sooner(chunk_seconds, expects_recall):
    machine, job, (target, source) = start_job(["b"] * 20, slot_count=10)
    report_queue(source, now=0.1)
    report_queue(target, now=0.1, chunk_seconds=chunk_seconds)
    assert bool(take_recalled_chunks(machine, job, source, now=0.1)) == expects_recall


@pytest.mark.parametrize(("read_bytes", "expected"), [(10, True), (1000, False)])
def test_data_is_popular_from_its_second_query_if_it_fits_in_the_column_caches(read_bytes, expected):
    machine, job, (site, _) = start_job(["a"])
    site.uplink.set_member(replace(machine.children["a"].member, column_cache_bytes=1000))
    report_queue(site, now=0.1, chunk_bytes=read_bytes)
    site.send_report(JobReport(finished=site.assigned), now=0.2)
    machine.end_job("job")
    edit = ClusterJob(replace(job.spec, id="edit"), BitMap(), Usage())
    edit.set_plan(job.plan)
    machine.start_job(edit, now=0.3)
    assert (job.fits_column_cache, edit.fits_column_cache) == (False, expected)


def test_timeline_counts_the_time_after_the_last_chunk_as_flush():
    machine, job, (site, _) = start_job(["a"])
    machine.tick(now=0.1)
    machine.tick(now=0.2)
    site.send_report(JobReport(finished=site.assigned), now=0.2)
    machine.tick(now=0.5)
    assert job.times.format_lines() == ["waiting, summed over workers: flush 0.30 s"]
