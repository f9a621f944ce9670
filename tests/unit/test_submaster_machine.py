import math

import pytest
from msgspec.structs import replace
from prometheus_client import REGISTRY
from pyroaring import BitMap

from livehist.model.control_messages import Assignment, Backlog, Capacity, JobDirective, JobEvents, JobReport
from livehist.model.queries import Usage
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.scheduling import packets
from livehist.scheduling.constants import PARTNER_COUNT
from livehist.submaster.machine import SubmasterMachine
from tests.unit.scheduling_fakes import CHUNK_WEIGHT, FakeChild, build_estimate, build_job, deliver_directives


def start_site(worker_names, slot_count=1):
    machine = SubmasterMachine("site", "first", ["master"], Capacity("site", {}, {}), {})
    machine.packetizer.lease_deadline = math.inf
    return machine, [FakeChild(machine, name, slot_count) for name in worker_names]


def grant_chunks(machine, workers, spec, chunks, now, chunk_seconds=1.0, cost_factors=(), priority=1.0):
    grants = [Assignment(chunks, cost_factors=dict(cost_factors))]
    estimate = None if chunk_seconds is None else build_estimate(chunk_seconds)
    job_directive = JobDirective(spec, grants, estimate=estimate)
    machine.packetizer.set_priorities({spec.id: priority})
    machine.packetizer.apply_job_directive(spec.id, job_directive, now)
    deliver_directives(machine, workers, now)
    return machine.packetizer.jobs[spec.id]


def tick_without_progress(machine, workers, times):
    for now in times:
        for worker in workers:
            backlog = Backlog(overdue=worker.assigned.copy(), started_seconds=now)
            worker.send_report(JobReport(worker.assigned.copy(), backlog=backlog), now)
        machine.tick(now)
        deliver_directives(machine, workers, now)


@pytest.mark.parametrize(("has_ended", "expected_duplicates"), [(True, []), (False, [0])])
def test_packet_of_an_ended_job_is_not_duplicated_when_the_job_is_granted_again(has_ended, expected_duplicates):
    machine, workers = start_site("ab")
    spec, plan = build_job("aa")
    grant_chunks(machine, workers, spec, plan.chunks[:1], now=0.0, chunk_seconds=0.01)
    if has_ended:
        machine.packetizer.end_job(spec.id)
    grant_chunks(machine, workers, spec, [], now=0.0, chunk_seconds=0.01)
    tick_without_progress(machine, workers, [0.4, 0.8])
    assert [list(worker.assigned) for worker in workers] == [[0], expected_duplicates]


@pytest.mark.parametrize("chunk_seconds", [None, 0.001, 1.0])
def test_repeated_grants_do_not_starve_the_chunks_of_a_worker_that_cannot_start_the_job(chunk_seconds):
    machine, workers = start_site("ab")
    spec, plan = build_job("aaaaa")
    grant_chunks(machine, workers, spec, plan.chunks[:2], 0.0, chunk_seconds)
    workers[0].uplink.add_events(JobEvents("job", startup_error="the import failed"))
    workers[0].send_report(JobReport(), now=0.1)
    for index in (2, 3, 4):
        machine.tick(0.1 * index)
        grant_chunks(machine, workers, spec, [plan.chunks[index]], 0.1 * index, chunk_seconds)
        workers[1].send_report(JobReport(finished=workers[1].assigned.copy()), now=0.1 * index)
    assert BitMap([0, 1]).issubset(workers[1].assigned)


def test_worker_learns_of_the_end_of_a_job_that_it_has_not_yet_reported():
    machine, workers = start_site("a")
    spec, plan = build_job("a")
    grant_chunks(machine, workers, spec, plan.chunks, now=0.0)
    machine.packetizer.end_job(spec.id)
    assert [command.message.ended_job_ids for command in machine.take_commands(0.1)] == [[spec.id]]


def test_sample_without_a_duration_does_not_stop_the_job():
    machine, [worker] = start_site("a")
    spec, plan = build_job("a" * 100)
    grant_chunks(machine, [worker], spec, plan.chunks, now=0.0)
    worker.uplink.add_events(JobEvents("job", usage=Usage(1), weight=CHUNK_WEIGHT))
    assert worker.send_report(JobReport(finished=worker.assigned.copy()), now=0.1).assignments


def test_repeated_grants_do_not_starve_the_chunks_of_a_busy_worker():
    machine, workers = start_site("ab")
    spec, plan = build_job("aaaaa")
    grant_chunks(machine, workers, spec, plan.chunks[:2], now=0.0)
    for index in (2, 3, 4):
        grant_chunks(machine, workers, spec, [plan.chunks[index]], now=0.1 * index)
        machine.tick(0.1 * index)
    assert workers[1].assigned


@pytest.mark.parametrize(("chunk_seconds", "expected_count"), [(0.201, 40), (10.0, 4)])
def test_packet_fills_the_slots_for_two_seconds(chunk_seconds, expected_count):
    machine, [worker] = start_site("a", slot_count=4)
    spec, plan = build_job("a" * 100)
    grant_chunks(machine, [worker], spec, plan.chunks, 0.0, chunk_seconds)
    assert len(worker.assigned) == expected_count


def test_file_that_was_costly_in_the_previous_query_starts_first():
    machine, [worker] = start_site("a")
    spec, plan = build_job("a" * 100)
    grant_chunks(machine, [worker], spec, plan.chunks, now=0.0, cost_factors={plan.chunks[70].file.name: 30.0})
    assert list(worker.assigned) == [70]


def test_full_worker_gets_short_jobs_and_other_users_at_once_and_the_rest_by_priority_and_age(monkeypatch):
    monkeypatch.setattr(packets, "MAX_JOBS_PER_WORKER", 2)
    machine, [worker] = start_site("a")
    spec, plan = build_job("a")
    jobs = [
        grant_chunks(machine, [worker], replace(spec, id=str(index), user=user), plan.chunks, now, priority=priority)
        for index, (user, priority, now) in enumerate(
            [("x", 1, 0), ("x", 1, 0), ("x", 1, 0), ("x", 0.1, 0), ("x", 9, 0), ("x", 1.5, 0.9), ("y", 1, 0.9)]
        )
    ]
    short = grant_chunks(machine, [worker], replace(spec, id="7", user="x"), plan.chunks, 0.9, priority=100)
    assert [job.spec.id for job in (*jobs, short) if job.is_working("a")] == ["0", "1", "6", "7"]
    for job_id in "0167":
        machine.packetizer.end_job(job_id)
    worker.send_report(None, now=1.0)
    assert [job.spec.id for job in jobs[2:6] if job.is_working("a")] == ["2", "4"]


def test_full_worker_gets_one_chunk_of_a_job_that_may_only_seem_short(monkeypatch):
    monkeypatch.setattr(packets, "MAX_JOBS_PER_WORKER", 1)
    machine, [worker] = start_site("a")
    spec, plan = build_job("a" * 10)
    jobs = [
        grant_chunks(machine, [worker], replace(spec, id=job_id), plan.chunks, 0.0, chunk_seconds=None, priority=100)
        for job_id in "01"
    ]
    assert [len(job.compute_unfinished("a")) for job in jobs] == [10, 1]


def test_master_recalls_chunks_from_the_queue_of_a_worker():
    machine, [worker] = start_site("a")
    spec, plan = build_job("aaa")
    job = grant_chunks(machine, [worker], spec, plan.chunks, now=0.0, chunk_seconds=0.1)
    worker.send_report(JobReport(BitMap([0, 1, 2]), backlog=Backlog(BitMap([1, 2]))), now=0.1)
    machine.packetizer.apply_job_directive("job", JobDirective(recalled=BitMap([0, 2])), now=0.2)
    assert worker.receive_job_directive(machine.take_commands(0.2), now=0.2).recalled == BitMap([2])
    assert not worker.send_report(JobReport(BitMap([0, 1])), now=0.3).assignments
    assert list(job.ledger.owned) == [0, 1]


def test_root_is_slow_if_it_stalls_its_own_worker_and_another():
    machine, workers = start_site("ab")
    spec, plan = build_job([("a", "remote")] * 100)
    job = grant_chunks(machine, workers, spec, plan.chunks, now=0.0)
    tick_without_progress(machine, workers, [0.4, 0.8, 1.2])
    assert list(job.slow_roots) == ["a"]
    assert not job.ledger.pending


def test_partial_in_a_report_counts_as_received_bytes():
    machine, [worker] = start_site("a")
    spec, plan = build_job("a")
    job = grant_chunks(machine, [worker], spec, plan.chunks, now=0.0)
    content = b"".join(Partial(BitMap([0]), Outputs.from_user(7, 0)).encode())
    byte_count = REGISTRY.get_sample_value("livehist_received_bytes_total")
    worker.send_report(JobReport(finished=BitMap([0])), now=0.1, partials={"job": content})
    assert job.ledger.received == BitMap([0])
    assert REGISTRY.get_sample_value("livehist_received_bytes_total") == byte_count + len(content)


def test_partners_are_few_and_change_only_for_the_roots_of_a_lost_partner():
    machine, workers = start_site(names := [f"worker{index}" for index in range(40)])
    spec, plan = build_job([[name] for name in names] * 5)
    job, locality = grant_chunks(machine, workers, spec, plan.chunks, now=0.0), machine.packetizer.locality
    before = locality.compute_partner_chunks(job)
    assert sum(map(len, before.values())) == PARTNER_COUNT * len(plan.chunks)
    assert max(map(len, before.values())) <= 3 * PARTNER_COUNT * 5
    locality.remove_worker(machine.packetizer.children[names[0]])
    after = locality.compute_partner_chunks(job)
    assert all(before[name] <= after[name] <= before[name] | before[names[0]] for name in names[1:])
