"""A run that only awaits the copies of its derived files gives up its slot."""

from livehist.model.job_directives import Assignment
from livehist.scheduling.chunk_queue import ChunkQueue
from livehist.scheduling.slots import SlotScheduler, StartRun
from tests.unit.scheduling_fakes import build_job


def test_next_run_starts_beside_at_most_one_storing_run_per_slot():
    job, plan = build_job("abcd")
    slots, queue = SlotScheduler("worker", 1), ChunkQueue(job)
    slots.add_packet(queue, Assignment(plan.chunks[:1]), 0.0)
    [first] = slots.take_commands(True, 0.0)
    assert slots.start_storing(first.run, 1.0) and slots.take_commands(True, 1.0) == []
    slots.add_packet(queue, Assignment(plan.chunks[1:2]), 2.0)
    [second] = slots.take_commands(True, 2.0)
    assert isinstance(second, StartRun) and not slots.start_storing(second.run, 3.0)
    slots.remove_run(first.run)
    assert (first.run.active_seconds, slots.active_runs) == (1.0, [second.run])
