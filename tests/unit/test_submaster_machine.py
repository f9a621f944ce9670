import math

import pytest
from prometheus_client import REGISTRY
from pyroaring import BitMap

from livehist.model.control_messages import Assignment, Capacity, JobReport
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.submaster.machine import SubmasterMachine
from tests.unit.scheduling_fakes import FakeChild, build_job, deliver_directives


def start_site(worker_names, slot_count=1):
    machine = SubmasterMachine("site", "first", ["master"], Capacity("site", {}, {}), {})
    machine.packetizer.lease_deadline = math.inf
    return machine, [FakeChild(machine, name, slot_count) for name in worker_names]


def grant_chunks(machine, workers, spec, chunks, now):
    machine.packetizer.add_grants([(spec, [Assignment(chunks)])], now)
    deliver_directives(machine, workers, now)
    return machine.packetizer.jobs[spec.id]


def tick_without_progress(machine, workers, times):
    for now in times:
        for worker in workers:
            worker.send_report(JobReport(worker.assigned.copy()), now)
        machine.tick(now)
        deliver_directives(machine, workers, now)


def test_packet_of_an_ended_job_is_not_duplicated_when_the_job_is_granted_again():
    machine, workers = start_site("ab")
    spec, plan = build_job("aa")
    grant_chunks(machine, workers, spec, plan.chunks[:1], now=0.0).times.add_sample("b", 0.01)
    machine.packetizer.end_job(spec.id)
    grant_chunks(machine, workers, spec, [], now=0.0)
    tick_without_progress(machine, workers, [0.4, 0.8])
    assert [list(worker.assigned) for worker in workers] == [[0], []]


def test_repeated_grants_do_not_starve_the_chunks_of_a_busy_worker():
    machine, workers = start_site("ab")
    spec, plan = build_job("aaaaa")
    grant_chunks(machine, workers, spec, plan.chunks[:2], now=0.0)
    for index in (2, 3, 4):
        grant_chunks(machine, workers, spec, [plan.chunks[index]], now=0.1 * index)
    assert workers[1].assigned


@pytest.mark.parametrize(
    ("worker_names", "chunk_seconds", "expected_count"), [("a", 0.1, 8), ("a", 1.0, 4), ("ab", 0.1, 4)]
)
def test_short_packets_of_the_tail_wait_at_a_sites_only_worker(worker_names, chunk_seconds, expected_count):
    machine, workers = start_site(worker_names, slot_count=4)
    spec, plan = build_job("a" * 20)
    grant_chunks(machine, workers, spec, plan.chunks[:10], now=0.0).times.add_sample("a", chunk_seconds)
    assert len(workers[0].assigned) == 4
    tick_without_progress(machine, workers, [0.01])
    assert machine.packetizer.jobs[spec.id].packet_count == expected_count


@pytest.mark.parametrize(
    ("worker_names", "chunk_count", "granted_count", "expected_count"),
    [("a", 10, 10, 10), ("a", 11, 10, 4), ("ab", 10, 10, 4), ("a", 1000, 1000, 4)],
)
def test_small_job_of_one_worker_is_issued_at_once(worker_names, chunk_count, granted_count, expected_count):
    machine, workers = start_site(worker_names, slot_count=4)
    spec, plan = build_job("a" * chunk_count)
    job = grant_chunks(machine, workers, spec, plan.chunks[:granted_count], now=0.0)
    assert (len(workers[0].assigned), job.packet_count) == (expected_count, 4)


def test_provisional_packet_keeps_its_slot_after_releasing_chunks():
    machine, [worker] = start_site("a", slot_count=2)
    spec, plan = build_job("a" * 6)
    job = grant_chunks(machine, [worker], spec, plan.chunks, now=0.0)
    assert not worker.send_report(JobReport(working=BitMap([0, 3])), now=0.3).assignments
    assert (list(job.ledger.pending), job.packet_count) == ([1, 2, 4, 5], 2)


def test_root_is_slow_if_it_stalls_its_own_worker_and_another():
    machine, workers = start_site("ab")
    spec, plan = build_job([("a", "remote")] * 100)
    job = grant_chunks(machine, workers, spec, plan.chunks, now=0.0)
    job.fastest_site_chunk_seconds = 0.01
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
