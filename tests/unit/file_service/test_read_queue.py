"""The order and the limits of a storage root's reads for other nodes, in virtual time."""

import asyncio

import pytest

from livehist.errors import ReadError
from livehist.file_service.read_queue import ACTIVE_SECONDS, MAX_BYTES_IN_FLIGHT, MIN_ACTIVE_READ_COUNT, ReadQueue
from livehist.file_service.remote import READ_TIMEOUT
from livehist.tasks import get_time
from livehist.transport.interface import Reply
from tests.unit.storage_fakes import run_with_virtual_clock


async def run_read(queue, job_id, priority=1.0, seconds=0.1, byte_count=0):
    """Return the time at which the read has started."""

    async def read(permit):
        start_times.append(get_time())
        permit.reserve_bytes(byte_count)
        await asyncio.sleep(seconds)
        return Reply()

    start_times = []
    if deferred := (await queue.serve_read(job_id, priority, read)).deferred:
        await deferred
    return start_times[0]


def start_reads(queue, count, *arguments, **options):
    return [asyncio.create_task(run_read(queue, *arguments, **options)) for _ in range(count)]


@run_with_virtual_clock
async def test_urgent_job_overtakes_a_backlog_that_never_times_out():
    queue, started_at = ReadQueue(), get_time()
    backlog = [task for index in range(20) for task in start_reads(queue, 200, f"scan{index}", 1.0)]
    await asyncio.sleep(5.05)
    assert max(await asyncio.gather(*start_reads(queue, 16, "trial", 1000.0))) < started_at + 5.35
    assert max(await asyncio.gather(*backlog)) > started_at + 2 * READ_TIMEOUT


@run_with_virtual_clock
async def test_jobs_get_turns_in_proportion_to_their_priorities():
    queue = ReadQueue()
    low, high = start_reads(queue, 2000, "low", 1.0), start_reads(queue, 900, "high", 3.0)
    await asyncio.gather(*high)
    assert sum(task.done() for task in low) == pytest.approx(300, rel=0.2)
    await asyncio.gather(*low)


@run_with_virtual_clock
async def test_slow_receivers_delay_others_only_briefly():
    queue, started_at = ReadQueue(), get_time()
    slow_reads = start_reads(queue, MIN_ACTIVE_READ_COUNT, "slow", seconds=60)
    await asyncio.sleep(0)
    assert await run_read(queue, "other") == pytest.approx(started_at + ACTIVE_SECONDS)
    await asyncio.gather(*slow_reads)


@run_with_virtual_clock
async def test_read_fails_while_hung_ones_hold_all_bytes_and_cancelled_ones_hold_nothing():
    queue = ReadQueue()
    (hung_read,) = start_reads(queue, 1, "hung", seconds=1e6, byte_count=MAX_BYTES_IN_FLIGHT)
    cancelled_reads = start_reads(queue, 3 * MIN_ACTIVE_READ_COUNT, "cancelled")
    await asyncio.sleep(1)
    for task in cancelled_reads:
        task.cancel()
    with pytest.raises(ReadError, match="busy with other reads"):
        await run_read(queue, "other")
    hung_read.cancel()
    cancelled_at = get_time()
    assert await asyncio.gather(*start_reads(queue, MIN_ACTIVE_READ_COUNT, "next")) == [cancelled_at] * 8
