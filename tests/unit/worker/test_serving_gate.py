"""A worker delays long jobs' reads of its files while they starve a short job's run."""

import asyncio

import pytest

from livehist.model.job_directives import Assignment
from livehist.scheduling.chunk_queue import ChunkQueue
from livehist.scheduling.slots import SlotScheduler
from livehist.worker.serving_gate import CLOSED_SECONDS, ServingGate
from tests.unit.scheduling_fakes import build_job
from tests.unit.storage_fakes import run_with_virtual_clock

JOB, PLAN = build_job("a")
READ_COUNT = 10


def start_run(priority=1000.0, cpu_seconds=0.05, slot_count=1):
    """Return a worker whose only run has used `cpu_seconds` in its first second."""
    slots, queue = SlotScheduler("worker", slot_count), ChunkQueue(JOB)
    queue.priority = priority
    slots.add_packet(queue, Assignment(PLAN.chunks), now=0.0)
    slots.take_commands(has_lease=True, now=0.0)
    slots.charge_queues(now=1.0)
    queue.runs[0].record_cpu_seconds(cpu_seconds)
    (gate := ServingGate(slots)).update_state(now=1.0)
    return slots, gate, queue.runs[0]


async def start_reads(gate, job_id, priority=10.0):
    tasks = [asyncio.create_task(gate.wait_for_turn(job_id, priority)) for _ in range(READ_COUNT)]
    await asyncio.sleep(0.01)
    return tasks


def count_served(tasks):
    return sum(task.done() for task in tasks)


@run_with_virtual_clock
async def test_reads_of_other_jobs_wait_until_the_starved_job_has_finished():
    slots, gate, run = start_run()
    assert count_served(await start_reads(gate, JOB.id)) == READ_COUNT
    assert count_served(tasks := await start_reads(gate, "long")) == 0
    slots.remove_run(run)
    gate.update_state(now=1.1)
    await asyncio.sleep(0.01)
    assert count_served(tasks) == READ_COUNT


@run_with_virtual_clock
async def test_equally_short_job_does_not_wait():
    _, gate, _ = start_run()
    assert count_served(await start_reads(gate, "short", priority=500.0)) == READ_COUNT


@run_with_virtual_clock
async def test_gate_is_open_for_half_of_the_time_while_the_run_stays_starved():
    _, gate, _ = start_run()
    open_count = 0
    for step in range(1, 201):
        gate.update_state(now=1.0 + step * CLOSED_SECONDS / 10)
        open_count += count_served(await start_reads(gate, "long")) == READ_COUNT
    assert open_count == pytest.approx(100, abs=10)


@pytest.mark.parametrize("changes", [{"priority": 5.0}, {"cpu_seconds": 0.9}, {"slot_count": 8}], ids=str)
@run_with_virtual_clock
async def test_gate_stays_open_unless_short_jobs_are_starved_in_half_of_the_slots(changes):
    _, gate, _ = start_run(**changes)
    assert count_served(await start_reads(gate, "long")) == READ_COUNT
