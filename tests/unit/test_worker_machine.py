import math

from pyroaring import BitMap

from livehist.model.control_messages import Assignment, Capacity, Directive, Holding, Orders
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.scheduling.commands import Send
from livehist.worker.machine import PROVISIONAL_PACKET_SECONDS, ReleaseChunks, Work, WorkerMachine
from tests.unit.scheduling_fakes import build_job


def take_commands(machine, command_type):
    return [command for command in machine.take_commands(now=0.0) if isinstance(command, command_type)]


def take_holdings(machine):
    return [command.message.holdings["job"] for command in take_commands(machine, Send)]


def assign_packets(machine, packets, sequence, is_provisional=False):
    spec, plan = build_job("a" * 10)
    assignments = [Assignment(plan.build_chunks(BitMap(packet)), is_provisional=is_provisional) for packet in packets]
    orders = {"job": Orders(spec, assignments)}
    machine.receive_directive(Directive("site", "site", sequence, "first", 1, math.inf, orders), now=0.0)


def start_packets(packets, is_provisional=False):
    """Return a worker that runs one of `packets` in each slot and has sent its heartbeat, and their `Work`."""
    machine = WorkerMachine("a", "a", "first", ["site"], Capacity("site", {"a": len(packets)}, {}))
    assign_packets(machine, packets, sequence=1, is_provisional=is_provisional)
    machine.tick(0.0, is_stalled=False)
    return machine, take_commands(machine, Work)


def finish_work(machine, work, coverage=None):
    machine.finish_work(work, Partial(coverage or work.chunks, Outputs.from_user(1, 0)), None)


def test_packets_share_a_report_while_the_submaster_knows_of_an_idle_slot():
    machine, running = start_packets([[0], [1], [2], [3]])
    finish_work(machine, running[0])
    assert [list(holding.finished) for holding in take_holdings(machine)] == [[0]]
    finish_work(machine, running[1])
    finish_work(machine, running[2])
    assert take_holdings(machine) == []
    machine.tick(0.1, is_stalled=False)
    assert [list(holding.finished) for holding in take_holdings(machine)] == [[0, 1, 2]]
    finish_work(machine, running[3])
    assert [holding.is_final for holding in take_holdings(machine)] == [True]


def test_new_packet_ends_the_deferral_of_a_report():
    machine, running = start_packets([[0], [1], [2]])
    for work in running[:2]:
        finish_work(machine, work)
        take_holdings(machine)
    assign_packets(machine, [[3]], sequence=2)
    assert [list(holding.working) for holding in take_holdings(machine)] == [[2, 3]]


def test_idle_slot_releases_the_unstarted_chunks_of_a_provisional_packet():
    machine, running = start_packets([[0, 1], [2, 3, 4]], is_provisional=True)
    finish_work(machine, running[0])
    assert take_commands(machine, ReleaseChunks) == [ReleaseChunks("job", BitMap([2, 3, 4]))]
    machine.finish_release("job", BitMap([3, 4]))
    assert [list(holding.working) for holding in take_holdings(machine)] == [[2]]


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
    assert take_holdings(machine) == [Holding(working=BitMap([2]))]
