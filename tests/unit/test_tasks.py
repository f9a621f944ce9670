import asyncio
import threading

import pytest

from livehist.errors import NotLeaderError
from livehist.tasks import MIN_BULK_BYTES, map_bounded, run_all, run_in_thread_if_large, run_with_background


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
@pytest.mark.parametrize("run_group", [run_all, lambda coroutines: run_with_background(*reversed(coroutines))])
def test_group_propagates_a_cancellation_that_coincides_with_an_error(run_group, iteration_count):
    async def check_cancellation():
        event = asyncio.Event()
        task = asyncio.create_task(run_group([raise_after_event(event), asyncio.Event().wait()]))
        await asyncio.sleep(0.01)
        event.set()
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(check_cancellation())


def test_run_with_background_outlasts_finished_tasks_and_cancels_the_others():
    async def check_result():
        assert await run_with_background(asyncio.sleep(0.01, 7), asyncio.sleep(0), asyncio.Event().wait()) == 7
        assert asyncio.all_tasks() == {asyncio.current_task()}

    asyncio.run(check_result())


def test_map_bounded_limits_concurrency_and_keeps_the_order():
    running_items, running_counts = set(), []

    async def negate_item(item):
        running_items.add(item)
        running_counts.append(len(running_items))
        await asyncio.sleep(0.001 * (item % 3))
        running_items.remove(item)
        return -item

    assert asyncio.run(map_bounded(negate_item, range(20), 4)) == [-item for item in range(20)]
    assert max(running_counts) == 4


def test_small_output_does_not_wait_for_bulk_outputs():
    event = threading.Event()
    calls = [run_in_thread_if_large(MIN_BULK_BYTES, event.wait, 2) for _ in range(20)]
    *results, _ = asyncio.run(run_all([*calls, run_in_thread_if_large(MIN_BULK_BYTES - 1, event.set)]))
    assert all(results)
