import math

import hist
import numpy as np
import pytest
from pyroaring import BitMap

from livehist.control.commands import Send
from livehist.model.control_messages import Assignment, Capacity, Directive, JobDirective, JobReport
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.worker.machine import PROVISIONAL_PACKET_SECONDS, ReleaseChunks, Work, WorkerMachine
from tests.unit.scheduling_fakes import build_job


def take_commands(machine, command_type):
    return [command for command in machine.take_commands(now=0.0) if isinstance(command, command_type)]


def take_job_reports(machine):
    return [command.message.job_reports["job"] for command in take_commands(machine, Send)]


def assign_packets(machine, packets, sequence, is_provisional=False):
    spec, plan = build_job("a" * 12)
    assignments = [Assignment(plan.build_chunks(BitMap(packet)), is_provisional=is_provisional) for packet in packets]
    job_directive = {"job": JobDirective(spec, assignments)}
    machine.receive_directive(Directive("site", "site", sequence, "first", 1, math.inf, job_directive), now=0.0)


def start_packets(packets, is_provisional=False, slot_count=None):
    """Return a worker that has sent its heartbeat, and the `Work` that it has started."""
    machine = WorkerMachine("a", "a", "first", ["site"], Capacity("site", {"a": slot_count or len(packets)}, {}))
    assign_packets(machine, packets, sequence=1, is_provisional=is_provisional)
    machine.tick(0.0, is_stalled=False)
    return machine, take_commands(machine, Work)


def finish_work(machine, work, coverage=None, value=1):
    machine.finish_work(work, Partial(coverage or work.chunks, Outputs.from_user(value, 0)), None)


def finish_packet(machine, work, value):
    """Return the reports that follow."""
    finish_work(machine, work, value=value)
    return [command.message for command in take_commands(machine, Send)]


def test_only_packet_of_a_job_travels_in_its_report():
    machine, [work] = start_packets([[0]])
    [report] = finish_packet(machine, work, 7)
    assert Partial.decode(report.partials["job"]).outputs.to_user() == 7


@pytest.mark.parametrize(
    "value",
    [np.ones(10_000), hist.Hist.new.Var(np.arange(1e5)).StrCat([], growth=True).Double()],
    ids=["bins", "edges"],
)
def test_large_partial_waits_for_a_credit(value):
    machine, [work] = start_packets([[0]])
    [report] = finish_packet(machine, work, value)
    assert not report.partials
    assert report.job_reports["job"].ready_bytes


def test_packets_share_a_report_until_the_queue_runs_low():
    machine, running = start_packets([[index] for index in range(12)], slot_count=8)
    first, second, [report] = (finish_packet(machine, work, 1) for work in running[:3])
    assert first == second == []
    assert list(report.job_reports["job"].finished) == [0, 1, 2]


def test_drained_worker_returns_to_its_own_site_although_it_is_offered_packets():
    machine = WorkerMachine("worker", "worker:1", "first", ["own:1", "other:1"], Capacity("site", {"worker": 1}, {}))
    for now in (0.0, 30.0):
        machine.tick(now, is_stalled=False)
    assert machine.take_commands(30.0)[-1].address == "other:1"
    machine.receive_probe_reply(30.0)
    spec, plan = build_job("a")
    job_directive = {"job": JobDirective(spec, [Assignment(plan.chunks)])}
    machine.receive_directive(Directive("other:1", "parent", 1, "first", 1, 40.0, job_directive), 30.0)
    machine.tick(30.1, is_stalled=False)
    assert [command.address for command in machine.take_commands(30.1)] == ["own:1"]


def test_packets_share_a_report_while_the_submaster_knows_of_an_idle_slot():
    machine, running = start_packets([[0], [1], [2], [3]])
    finish_work(machine, running[0])
    assert [list(job_report.finished) for job_report in take_job_reports(machine)] == [[0]]
    finish_work(machine, running[1])
    finish_work(machine, running[2])
    assert take_job_reports(machine) == []
    machine.tick(0.1, is_stalled=False)
    assert [list(job_report.finished) for job_report in take_job_reports(machine)] == [[0, 1, 2]]
    finish_work(machine, running[3])
    assert [job_report.is_final for job_report in take_job_reports(machine)] == [True]


def test_new_packet_ends_the_deferral_of_a_report():
    machine, running = start_packets([[0], [1], [2]])
    for work in running[:2]:
        finish_work(machine, work)
        take_job_reports(machine)
    assign_packets(machine, [[3]], sequence=2)
    assert [list(job_report.working) for job_report in take_job_reports(machine)] == [[2, 3]]


def test_idle_slot_releases_the_unstarted_chunks_of_a_provisional_packet():
    machine, running = start_packets([[0, 1], [2, 3, 4]], is_provisional=True)
    finish_work(machine, running[0])
    assert take_commands(machine, ReleaseChunks) == [ReleaseChunks("job", BitMap([2, 3, 4]))]
    machine.finish_release("job", BitMap([3, 4]))
    assert [list(job_report.working) for job_report in take_job_reports(machine)] == [[2]]


def test_provisional_packet_is_released_after_its_time_limit():
    machine, _ = start_packets([[0, 1]], is_provisional=True)
    machine.tick(PROVISIONAL_PACKET_SECONDS / 2, is_stalled=False)
    assert take_commands(machine, ReleaseChunks) == []
    machine.tick(PROVISIONAL_PACKET_SECONDS, is_stalled=False)
    assert take_commands(machine, ReleaseChunks) == [ReleaseChunks("job", BitMap([0, 1]))]


def test_measured_packet_is_not_released():
    machine, running = start_packets([[0, 1], [2, 3]])
    finish_work(machine, running[0])
    machine.tick(PROVISIONAL_PACKET_SECONDS, is_stalled=False)
    assert take_commands(machine, ReleaseChunks) == []


def test_partial_with_a_released_chunk_is_dropped():
    machine, running = start_packets([[0, 1], [2]], is_provisional=True)
    machine.finish_release("job", BitMap([1]))
    finish_work(machine, running[0], coverage=BitMap([0, 1]))
    assert take_job_reports(machine) == [JobReport(working=BitMap([2]))]
