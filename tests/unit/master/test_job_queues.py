import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.master.cluster_job import ClusterJob
from livehist.master.job_queues import BURST_GAP_SECONDS, MAX_JOB_COUNT, SATURATING_JOB_COUNT
from livehist.master.machine import MasterMachine
from livehist.model.job_reports import JobReport
from livehist.model.queries import Usage
from tests.unit.scheduling_fakes import FakeChild, build_job


def start_job(machine, job_id, now=0.0, user="user", replicas_by_file="a"):
    spec, plan = build_job(replicas_by_file)
    job = ClusterJob(replace(spec, id=job_id, user=user), BitMap(), Usage())
    job.set_plan(plan)
    machine.start_job(job, now)


def start_burst(slot_count=1, replicas_by_file="a"):
    machine = MasterMachine("master", 1, ["a"])
    site = FakeChild(machine, "a", slot_count)
    for index in range(300):
        start_job(machine, str(index), replicas_by_file=replicas_by_file)
    return machine, site


@pytest.mark.parametrize(
    ("slot_count", "replicas_by_file", "expected_count"),
    [(1, "a", SATURATING_JOB_COUNT), (100, "a", 200), (100, "aaaa", SATURATING_JOB_COUNT), (1, ["lost"], 300)],
)
def test_jobs_start_until_their_readable_chunks_can_occupy_every_slot(slot_count, replicas_by_file, expected_count):
    machine, _ = start_burst(slot_count, replicas_by_file)
    assert list(machine.jobs) == [str(index) for index in range(expected_count)]


def test_oldest_deferred_job_replaces_one_that_has_ended():
    machine, _ = start_burst()
    for index in (0, SATURATING_JOB_COUNT):
        machine.end_job(str(index))
    machine.tick(0.0)
    assert list(machine.jobs)[-2:] == [str(SATURATING_JOB_COUNT - 1), str(SATURATING_JOB_COUNT + 1)]


def test_burst_defers_no_job_of_another_user_or_size():
    machine, _ = start_burst(replicas_by_file="a" * 8)
    start_job(machine, "other user", user="other", replicas_by_file="a" * 8)
    start_job(machine, "trial")
    assert list(machine.jobs)[SATURATING_JOB_COUNT:] == ["other user", "trial"]


def test_last_job_of_a_burst_overtakes_up_to_the_maximum():
    machine, site = start_burst()
    for index in range(1, 100):
        site.send_report(None, now := index * BURST_GAP_SECONDS)
        machine.tick(now)
        start_job(machine, f"edit{index}", now)
    assert list(machine.jobs)[SATURATING_JOB_COUNT:][:3] == ["299", "edit1", "edit2"]
    assert len(machine.jobs) == MAX_JOB_COUNT


def test_deferred_job_is_adopted_with_the_outputs_that_a_site_reports():
    machine, site = start_burst()
    start_job(machine, "job")
    assert "job" not in machine.jobs
    site.send_report(JobReport(finished=BitMap([0])), now=0.1)
    assert machine.jobs["job"].ledger.claimed == BitMap([0])
