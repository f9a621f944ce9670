import asyncio
import random

import pytest

from livehist.master.queries.retention import RetentionClock
from livehist.storage.metadata.election import Election
from tests.unit.storage_fakes import MemoryMetadataStore, get_time, run_with_virtual_clock

RETENTION_SECONDS = 300
PASS_SECONDS = 5


def set_wall_clock(monkeypatch, offset):
    monkeypatch.setattr("time.time", lambda: 1e9 + offset + get_time())


async def measure_ages_at_expiry(monkeypatch, clock_offsets, step_seconds=0):
    """Run a term of 50 s for each offset, in which a query ends before every pass, during a step of the clock."""
    metadata, committed_at_by_end_time, ages = MemoryMetadataStore({}), {}, []
    for offset in clock_offsets:
        set_wall_clock(monkeypatch, offset)
        store = await Election(metadata, "master", "master", is_sole_master=True).acquire()
        await (clock := RetentionClock(store, RETENTION_SECONDS)).load()
        for _ in range(10):
            set_wall_clock(monkeypatch, offset + step_seconds)
            committed_at_by_end_time[get_time()] = clock.get_commit_time()
            set_wall_clock(monkeypatch, offset)
            cutoff = await clock.advance_cutoff()
            for end_time in [key for key, committed_at in committed_at_by_end_time.items() if committed_at < cutoff]:
                del committed_at_by_end_time[end_time]
                ages.append(get_time() - end_time)
            await asyncio.sleep(PASS_SECONDS)
    monkeypatch.undo()
    return ages


@run_with_virtual_clock
async def test_queries_expire_across_terms_that_are_shorter_than_the_retention(monkeypatch):
    ages = await measure_ages_at_expiry(monkeypatch, [0] * 20)
    assert len(ages) > 100 and min(ages) >= RETENTION_SECONDS and max(ages) <= 1.25 * RETENTION_SECONDS


@pytest.mark.parametrize("step_seconds", [0, -7200])
@pytest.mark.parametrize("seed", range(10))
@run_with_virtual_clock
async def test_no_query_expires_early_whatever_the_wall_clocks_show(monkeypatch, seed, step_seconds):
    offsets = random.Random(seed).choices([0, 0, 7200, -7200, 100, -100], k=30)
    ages = await measure_ages_at_expiry(monkeypatch, offsets + [0] * 10, step_seconds)
    assert ages and min(ages) >= RETENTION_SECONDS


@pytest.mark.parametrize("slow_pass_count", [1, 2])
@run_with_virtual_clock
async def test_query_that_ends_just_before_its_clock_is_corrected_does_not_expire_early(monkeypatch, slow_pass_count):
    store = await Election(MemoryMetadataStore({}), "master", "master", is_sole_master=True).acquire()
    await (clock := RetentionClock(store, RETENTION_SECONDS)).load()
    set_wall_clock(monkeypatch, -7200)
    for _ in range(slow_pass_count):
        await clock.advance_cutoff()
        await asyncio.sleep(60)
    end_time, committed_at = get_time(), clock.get_commit_time()
    set_wall_clock(monkeypatch, 0)
    while await clock.advance_cutoff() <= committed_at:
        await asyncio.sleep(PASS_SECONDS)
    assert get_time() - end_time >= RETENTION_SECONDS
