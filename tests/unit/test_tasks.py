import asyncio

import pytest

from livehist.errors import NotLeaderError
from livehist.tasks import run_all


async def raise_after_event(event):
    await event.wait()
    raise NotLeaderError("the term has ended")


@pytest.mark.parametrize("delays", [[], [0.01, 0]])
def test_run_all_returns_results_in_argument_order(delays):
    assert asyncio.run(run_all(asyncio.sleep(delay, delay) for delay in delays)) == delays


def test_run_all_raises_the_error_after_the_other_tasks_have_ended():
    async def check_error():
        event = asyncio.Event()
        event.set()
        with pytest.raises(NotLeaderError):
            await run_all([asyncio.Event().wait(), raise_after_event(event)])
        assert asyncio.all_tasks() == {asyncio.current_task()}

    asyncio.run(check_error())


@pytest.mark.parametrize("iteration_count", range(3))
def test_run_all_propagates_a_cancellation_that_coincides_with_an_error(iteration_count):
    async def check_cancellation():
        event = asyncio.Event()
        task = asyncio.create_task(run_all([raise_after_event(event), asyncio.Event().wait()]))
        await asyncio.sleep(0.01)
        event.set()
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(check_cancellation())
