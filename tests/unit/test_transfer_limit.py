import asyncio

import pytest

from livehist.execution import transfer_limit
from livehist.execution.transfer_limit import TransferLimit


async def measure_concurrency(limit):
    running, counts = [], []

    async def transfer():
        running.append(None)
        await asyncio.sleep(0)
        counts.append(len(running))
        running.pop()

    await asyncio.gather(*(limit.run_transfer(transfer) for _ in range(8)))
    return max(counts)


@pytest.mark.parametrize(("slot_count", "expected_count"), [(1, 1), (16, 1), (40, 3)])
def test_concurrent_transfers_are_limited(monkeypatch, slot_count, expected_count):
    monkeypatch.setattr(transfer_limit, "MAX_EXCLUSIVE_SECONDS", 60)
    assert asyncio.run(measure_concurrency(TransferLimit(slot_count))) == expected_count


def test_stalled_transfer_releases_its_permit_once(monkeypatch):
    async def run_transfers():
        limit, resumed = TransferLimit(1), asyncio.Event()

        async def resume_transfer():
            resumed.set()

        await asyncio.gather(limit.run_transfer(resumed.wait), limit.run_transfer(resume_transfer))
        monkeypatch.setattr(transfer_limit, "MAX_EXCLUSIVE_SECONDS", 60)
        return await measure_concurrency(limit)

    assert asyncio.run(asyncio.wait_for(run_transfers(), 60)) == 1
