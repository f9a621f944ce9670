"""No job waits without a bound for a plan, for a stalled site or for an idle one."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.master.cluster_job import ClusterJob
from livehist.master.machine import MasterMachine
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import QueryOptions, Usage
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.constants import STALL_TIMEOUT_SECONDS
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.planner import Planner
from livehist.scheduling.priorities import Priorities
from tests.unit.scheduling_fakes import FakeChild, build_job, build_member, deliver_directives
from tests.unit.submaster.test_submaster_machine import grant_chunks, start_site


def build_planned_job(priority, chunk_count=1):
    spec, plan = build_job("a" * chunk_count)
    job = PlannedJob(spec)
    job.priority = priority
    job.table.set_event_counts(plan.compute_event_counts())
    job.ledger.add_chunks(plan.all_chunks)
    return job


def test_priority_stays_positive_however_much_a_user_is_charged_between_updates():
    priorities, job = Priorities(), build_planned_job(1.0)
    priorities.charge_user(job, 1e6)
    assert priorities.compute_priority(job) > 0


def test_trials_that_wait_for_data_do_not_starve_the_planning_of_a_long_job():
    planner, long_job = Planner(is_cross_site=True), build_planned_job(1e-6)
    for job in [*(build_planned_job(8e6) for _ in range(300)), long_job]:
        planner.request_plan(job, 0.0)
    times = []
    for now in (step / 20 for step in range(200)):
        for job in planner.iter_due_jobs(now):
            readable = job.ledger.owned if job is long_job else BitMap()
            planner.plan_job(job, [Candidate("a", 1, readable, BitMap())], readable, {}, now)
            times += [now] * (job is long_job)
    assert len(times) >= 5


@pytest.mark.parametrize(
    ("slowdowns", "expected_counts"), [((10, 1, 1), [0, 4]), ((1, 1, 1), [4, 0]), ((10, 9, 9), [4, 0])]
)
def test_starved_worker_only_serves_its_files(slowdowns, expected_counts):
    machine, workers = start_site("abc", slot_count=4)
    for child, slowdown in zip(machine.packetizer.children.values(), slowdowns, strict=True):
        child.report.cpu_slowdown = slowdown
    machine.tick(0.0)
    spec, plan = build_job("aaaa")
    grant_chunks(machine, workers, spec, plan.chunks, now=0.0, chunk_seconds=0.001)
    assert [len(workers[0].assigned), len(workers[1].assigned | workers[2].assigned)] == expected_counts


def test_overdue_chunk_is_eventually_duplicated_at_a_busy_site():
    planner, job, chunks = Planner(is_cross_site=True), build_planned_job(1.0), BitMap([0])
    for other in (build_planned_job(1.0, 1000) for _ in range(3)):
        planner.plan_job(other, [Candidate("a", 1, other.ledger.owned, BitMap())], other.ledger.owned, {}, 0.0)
    job.ledger.reconcile("b", JobReport(chunks, backlog=Backlog(overdue=chunks)), 0)
    duplicates = [
        planner.plan_job(job, [Candidate(name, 1, chunks, chunks) for name in "ab"], chunks, {"b": chunks}, now)[1]
        for now in (0.0, STALL_TIMEOUT_SECONDS + 1)
    ]
    assert duplicates == [[], [("a", chunks)]]


@pytest.mark.parametrize("speculation", [True, False])
def test_outputs_behind_a_full_disk_are_recomputed_although_no_single_site_stores_their_files(speculation):
    machine = MasterMachine("master", 1, list("abc"))
    *sites, full = (FakeChild(machine, name) for name in "abc")
    full.uplink.set_member(build_member("c", 1))
    spec, plan = build_job("ab")
    job = ClusterJob(
        replace(spec, options=QueryOptions(unavailable_timeout=5, speculation=speculation)), BitMap(), Usage()
    )
    machine.start_job(job, now=0.0)
    full.send_report(JobReport(finished=plan.all_chunks, is_sending=True), now=0.0)
    job.set_plan(plan)
    for now in (10.0, 11.0):  # The first duplicate is lost.
        for site in sites:
            site.assigned.clear()
            site.send_report(None, now)
        full.send_report(JobReport(finished=plan.all_chunks, is_sending=True), now)
        machine.review_job(job, now)
        deliver_directives(machine, sites, now)
        assert sites[0].assigned | sites[1].assigned == plan.all_chunks
