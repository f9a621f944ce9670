import math

import pytest
from msgspec.structs import replace
from prometheus_client import REGISTRY
from pyroaring import BitMap

from livehist.model.job_directives import Assignment, JobDirective
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import Usage
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.scheduling import packets
from livehist.scheduling.constants import PARTNER_COUNT
from livehist.scheduling.planner import Planner
from livehist.submaster.machine import SubmasterMachine
from tests.unit.scheduling_fakes import (
    CHUNK_WEIGHT,
    FakeChild,
    build_estimate,
    build_job,
    build_member,
    deliver_directives,
)


def start_site(worker_names, slot_count=1):
    machine = SubmasterMachine(build_member(""), ["master"])
    machine.packetizer.lease_deadline = math.inf
    return machine, [FakeChild(machine, name, slot_count) for name in worker_names]


def grant_chunks(machine, workers, spec, chunks, now, chunk_seconds=1.0, cost_factors=(), priority=1.0):
    grants = [Assignment(chunks, cost_factors=dict(cost_factors))]
    estimate = None if chunk_seconds is None else build_estimate(chunk_seconds)
    job_directive = JobDirective(spec, grants, estimate=estimate)
    machine.packetizer.set_priorities({spec.id: priority}, 0.0)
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


def test_full_worker_gets_short_jobs_and_other_users_at_once_and_other_first_packets_by_priority(monkeypatch):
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
    assert [job.spec.id for job in jobs[2:6] if job.is_working("a")] == ["4", "5"]


def test_full_worker_gets_one_chunk_of_a_job_that_may_only_seem_short(monkeypatch):
    monkeypatch.setattr(packets, "MAX_JOBS_PER_WORKER", 1)
    machine, [worker] = start_site("a")
    spec, plan = build_job("a" * 10)
    jobs = [
        grant_chunks(machine, [worker], replace(spec, id=job_id), plan.chunks, 0.0, chunk_seconds=None, priority=100)
        for job_id in "01"
    ]
    assert [len(job.compute_unfinished("a")) for job in jobs] == [10, 1]


def report_queues(machine, worker, queued_by_job_id, now, busy_slot_count=1):
    """Return the job directives in the answer."""
    job_reports = {job_id: JobReport(chunks, backlog=Backlog(chunks)) for job_id, chunks in queued_by_job_id.items()}
    machine.receive_report(worker.uplink.build_report(job_reports, busy_slot_count, now), now)
    worker.receive_job_directive(commands := machine.take_commands(now), now)
    return next(command.message for command in commands if command.address == worker.uplink.name).job_directives


def start_oversubscribed_site(monkeypatch, priorities):
    """Return a site whose worker has a packet of job 0 and one of job 1. The others are withheld."""
    monkeypatch.setattr(packets, "MAX_JOBS_PER_WORKER", 2)
    machine, [worker] = start_site("a")
    spec, plan = build_job("a" * 100)
    for index, priority in enumerate(priorities):
        user_spec = replace(spec, id=str(index), user=str(index))
        grant_chunks(machine, [worker], user_spec, plan.chunks, 0.0, chunk_seconds=0.251, priority=priority)
    return machine, worker, machine.packetizer.jobs


def test_withheld_jobs_get_chunks_in_proportion_to_their_priorities_and_in_smaller_packets(monkeypatch):
    monkeypatch.setattr(packets, "MAX_CYCLE_SECONDS", 100.0)
    machine, worker, jobs = start_oversubscribed_site(monkeypatch, [8] * 20 + [4, 0.25])
    packet_sizes = {job_id: [] for job_id in jobs}
    for now in range(1, 400):
        for job_id, job_directive in report_queues(machine, worker, {}, now).items():
            packet_sizes[job_id] += [len(packet.chunks) for packet in job_directive.assignments]
    shares = [sum(packet_sizes[job_id]) / sum(packet_sizes["0"]) for job_id in ("19", "20", "21")]
    assert shares == pytest.approx([1, 1 / 2, 1 / 32], rel=0.15)
    assert (set(packet_sizes["0"]), set(packet_sizes["21"])) == ({8}, {1})


def test_packets_are_short_while_one_worker_serves_many_jobs(monkeypatch):
    machine, worker, _ = start_oversubscribed_site(monkeypatch, [8] * 5)
    job_directives = [item for now in range(1, 30) for item in report_queues(machine, worker, {}, now).values()]
    packet_sizes = [len(packet.chunks) for item in job_directives for packet in item.assignments]
    assert max(packet_sizes) == 3  # A fifth of the cycle, instead of 8 chunks.


@pytest.mark.parametrize(("busy_slot_count", "now", "expected"), [(1, 0.5, False), (0, 0.5, True), (1, 2.5, True)])
def test_queue_withholds_other_jobs_unless_it_is_stuck(monkeypatch, busy_slot_count, now, expected):
    machine, worker, jobs = start_oversubscribed_site(monkeypatch, [1, 1, 1])
    report_queues(machine, worker, {"0": jobs["0"].compute_queued("a")}, now, busy_slot_count)
    assert jobs["2"].is_working("a") == expected


def test_expired_packet_is_recalled_once_and_issued_again(monkeypatch):
    machine, worker, jobs = start_oversubscribed_site(monkeypatch, [1, 1, 1])
    queues, now = {job_id: jobs[job_id].compute_queued("a") for job_id in "01"}, packets.PACKET_TIMEOUT_SECONDS
    assert report_queues(machine, worker, queues, now + 1)["0"].recalled == queues["0"]
    assert report_queues(machine, worker, {"1": queues["1"]}, now + 2)["2"].assignments
    job_directive = report_queues(machine, worker, {"1": queues["1"]}, now + 3)["0"]
    assert (len(job_directive.assignments), job_directive.recalled) == (1, None)


def test_job_is_not_short_while_its_priority_rests_on_an_underestimate():
    machine, [worker] = start_site("a")
    spec, plan = build_job("a" * 10)
    job = grant_chunks(machine, [worker], spec, plan.chunks, 0.0, chunk_seconds=None, priority=1000)
    assert job.is_short
    worker.uplink.add_events(JobEvents("job", weight=CHUNK_WEIGHT, service_seconds=1.0))
    worker.send_report(JobReport(worker.assigned.copy()), 0.0)
    assert not job.is_short
    assert not grant_chunks(machine, [worker], spec, [], 0.1, chunk_seconds=1.0, priority=999).is_short
    machine.packetizer.set_priorities({"job": 999}, 3.0)  # The other sites' samples show that this one is an outlier.
    assert job.is_short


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
    before = locality.compute_partner_chunks(job, job.ledger.owned)
    assert sum(map(len, before.values())) == PARTNER_COUNT * len(plan.chunks)
    assert max(map(len, before.values())) <= 3 * PARTNER_COUNT * 5
    locality.remove_worker(machine.packetizer.children[names[0]])
    after = locality.compute_partner_chunks(job, job.ledger.owned)
    assert all(before[name] <= after[name] <= before[name] | before[names[0]] for name in names[1:])


def test_concentrated_grants_of_shared_files_fill_whole_packets_at_different_workers():
    machine, workers = start_site("abcdef", slot_count=4)
    spec, plan = build_job([["root://server/"]] * 16)
    grant_chunks(machine, workers, spec, build_job("abcdef" * 8)[1].chunks, now=0.0)
    machine.tick(0.0)
    for job_id in "xyz":
        grant = Assignment(plan.chunks, is_concentrated=True)
        job_directive = JobDirective(replace(spec, id=job_id), [grant], estimate=build_estimate(1.0))
        machine.packetizer.apply_job_directive(job_id, job_directive, 0.0)
    holders = [machine.packetizer.jobs[job_id].ledger.holders for job_id in "xyz"]
    assert sorted((name, len(item.held)) for items in holders for name, item in items.items()) == [
        (worker.uplink.name, 8) for worker in workers
    ]


@pytest.mark.parametrize(("chunk_count", "expected_count"), [(1, 7), (2, 3), (4, 1), (5, 0)])
def test_workers_learn_how_many_idle_slots_each_chunk_could_use(chunk_count, expected_count):
    machine, workers = start_site("abcdefgh")
    spec, plan = build_job("abcde"[:chunk_count])
    machine.tick(0.0)
    grant_chunks(machine, workers, spec, plan.chunks, now=0.0)
    job_directive = workers[0].send_report(JobReport(workers[0].assigned.copy()), now=0.01)
    assert job_directive.idle_slots_per_chunk == expected_count


@pytest.mark.parametrize("offset", range(3))
@pytest.mark.parametrize(("worker_names", "chunk_count"), [("ab", 8), ("abc", 12), ("abcde", 10), ("abcde", 5)])
def test_similar_chunks_on_shared_storage_are_divided_equally(worker_names, chunk_count, offset):
    machine, workers = start_site(worker_names, slot_count=2)
    spec, plan = build_job([["root://server/"]] * chunk_count)
    chunks = [replace(chunk, stop=100 * ((chunk.index + offset) % 3) + 10) for chunk in plan.chunks]
    grant_chunks(machine, workers, spec, chunks, 0.0, chunk_seconds=0.7)
    assert {len(worker.assigned) for worker in workers} == {chunk_count // len(workers)}


def test_plan_of_a_trial_examines_few_workers_of_a_large_site(monkeypatch):
    machine, workers = start_site(["a", *(f"worker{index}" for index in range(100))])
    plan_job, candidate_counts = Planner.plan_job, []

    def count_candidates(planner, job, candidates, *arguments):
        candidate_counts.append(len(candidates))
        return plan_job(planner, job, candidates, *arguments)

    monkeypatch.setattr(Planner, "plan_job", count_candidates)
    spec, plan = build_job("aa")
    machine.tick(0.0)
    grant_chunks(machine, workers, spec, plan.chunks, now=0.0)
    machine.tick(0.1)
    assert 1 < max(candidate_counts) < 20
