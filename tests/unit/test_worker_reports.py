import hist
import numpy as np
import pytest

from livehist.model.chunks import Chunk
from livehist.model.control_messages import Assignment, Capacity, Directive, Orders
from livehist.model.files import FileRecord
from livehist.model.queries import Code, Job, QueryOptions
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.scheduling.commands import Send
from livehist.worker.machine import WorkerMachine

JOB = Job("job", "query", "user", Code(""), QueryOptions(), {})
FILE = FileRecord("a.root", "Events", 1, 100, b"", (0, 100), ("disk",))


def start_packets(slot_count, packet_count):
    machine = WorkerMachine("worker", "worker:1", "first", ["site:1"], Capacity("site", {"worker": slot_count}, {}))
    packets = [Assignment([Chunk(index, index, "data", FILE, index, index + 1)]) for index in range(packet_count)]
    machine.receive_directive(Directive("site:1", "parent", 1, "first", 1, 10.0, {"job": Orders(JOB, packets)}), 0.0)
    return machine, machine.take_commands(0.0)


def finish_packet(machine, work, value):
    """Return the reports that follow."""
    machine.finish_work(work, Partial(work.chunks, Outputs.from_user(value, 0)), None)
    return [command.message for command in machine.take_commands(0.0) if isinstance(command, Send)]


def test_only_packet_of_a_job_travels_in_its_report():
    machine, [work] = start_packets(slot_count=1, packet_count=1)
    [report] = finish_packet(machine, work, 7)
    assert Partial.decode(report.partials["job"]).outputs.to_user() == 7


@pytest.mark.parametrize(
    "value",
    [np.ones(10_000), hist.Hist.new.Var(np.arange(1e5)).StrCat([], growth=True).Double()],
    ids=["bins", "edges"],
)
def test_large_partial_waits_for_a_credit(value):
    machine, [work] = start_packets(slot_count=1, packet_count=1)
    [report] = finish_packet(machine, work, value)
    assert not report.partials
    assert report.holdings["job"].ready_bytes


def test_packets_share_a_report_until_the_queue_runs_low():
    machine, running = start_packets(slot_count=8, packet_count=12)
    first, second, [report] = (finish_packet(machine, work, 1) for work in running[:3])
    assert first == second == []
    assert list(report.holdings["job"].finished) == [0, 1, 2]


def test_drained_worker_returns_to_its_own_site_although_it_is_offered_packets():
    machine = WorkerMachine("worker", "worker:1", "first", ["own:1", "other:1"], Capacity("site", {"worker": 1}, {}))
    for now in (0.0, 30.0):
        machine.tick(now, is_stalled=False)
    assert machine.take_commands(30.0)[-1].address == "other:1"
    machine.receive_probe_reply(30.0)
    orders = {"job": Orders(JOB, [Assignment([Chunk(0, 0, "data", FILE, 0, 1)])])}
    machine.receive_directive(Directive("other:1", "parent", 1, "first", 1, 40.0, orders), 30.0)
    machine.tick(30.1, is_stalled=False)
    assert [command.address for command in machine.take_commands(30.1)] == ["own:1"]
