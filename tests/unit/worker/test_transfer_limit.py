import asyncio

import numpy as np
import pytest

from livehist.worker.executors import transfer_limit
from livehist.worker.executors.transfer_limit import TransferLimit


async def receive_payload():
    return np.empty(8, np.uint8).data


async def run_ready_tasks():
    for _ in range(50):
        await asyncio.sleep(0)


@pytest.mark.parametrize(
    ("slot_count", "megabytes", "expected_count"), [(1, 30, 3), (16, 30, 3), (16, 10, 7), (16, 300, 2), (40, 30, 7)]
)
def test_transfer_waits_until_an_earlier_payload_is_freed(monkeypatch, slot_count, megabytes, expected_count):
    monkeypatch.setattr(transfer_limit, "RESERVATION_TIMEOUT_SECONDS", 60)
    limit, arrays = TransferLimit(slot_count), []

    async def receive_array():
        arrays.append(np.frombuffer(await limit.run_transfer(megabytes << 20, receive_payload)))

    async def run_transfers():
        tasks = [asyncio.create_task(receive_array()) for _ in range(10)]
        await run_ready_tasks()
        assert sum(task.done() for task in tasks) == expected_count
        await asyncio.to_thread(arrays.__delitem__, 0)
        await run_ready_tasks()
        assert sum(task.done() for task in tasks) == expected_count + 1

    asyncio.run(run_transfers())


def test_stalled_transfers_and_retained_payloads_block_only_until_the_timeout(monkeypatch):
    monkeypatch.setattr(transfer_limit, "RESERVATION_TIMEOUT_SECONDS", 0.01)

    async def run_transfers():
        limit = TransferLimit(1)
        stalled = [asyncio.create_task(limit.run_transfer(1 << 30, asyncio.Event().wait)) for _ in range(2)]
        await run_ready_tasks()
        payloads = [await limit.run_transfer(1 << 30, receive_payload) for _ in range(5)]
        assert len(payloads) == 5 and not any(task.done() for task in stalled)

    asyncio.run(asyncio.wait_for(run_transfers(), 60))
