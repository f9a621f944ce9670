"""Partials that stay in a real executor."""

import asyncio
import os
import signal
import time

import numpy as np
import pytest
from pyroaring import BitMap

from tests.unit.pool_fixtures import start_node, wait_until_exited

BIN_COUNT = 50_000


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with start_node(tmp_path_factory.mktemp("node")) as node:
        yield node


def fill_bins(events):
    if events.metadata["entrystart"] == 30:
        time.sleep(60)
    return {"bins": np.full(BIN_COUNT, 0.1 * events.x[0] + 1), "pids": [os.getpid()]}


def start_run(node, job, index, may_hold=True):
    return node.pool.execute_run(job, [node.build_chunks()[index]], {}, index + 1, may_hold=may_hold)


def hold_chunk(node, job, index):
    result = node.runner.run(start_run(node, job, index))
    assert (result.partial, result.failures, result.held.coverage) == (None, [], BitMap([index]))
    return result.held


def fetch_outputs(node, held):
    return node.runner.run(held.fetch_outputs()).outputs.to_user()


def test_only_claimed_partials_are_summed(node):
    job = node.build_job(fill_bins, job_id="claims")
    first, second = hold_chunk(node, job, 0), hold_chunk(node, job, 1)
    first.is_claimed = True
    third = hold_chunk(node, job, 2)
    assert [list(item.coverage) for item in (first, second, third)] == [[0], [1], [2]]
    third.is_claimed = True
    hold_chunk(node, job, 1)
    assert [list(item.coverage) for item in (first, second, third)] == [[0, 2], [1], []]
    assert fetch_outputs(node, first)["bins"].tolist() == [4.0] * BIN_COUNT
    assert fetch_outputs(node, second)["bins"].tolist() == [2.0] * BIN_COUNT


def test_sum_is_fetched_from_a_suspended_and_then_cancelled_run(node):
    job = node.build_job(fill_bins, job_id="suspended")
    held = hold_chunk(node, job, 1)

    async def fetch_twice():
        task = asyncio.create_task(start_run(node, job, 3))
        while node.pool.get_current_chunk(4) is None:
            await asyncio.sleep(0.01)
        node.pool.suspend_run(4)
        partials = [await held.fetch_outputs()]
        task.cancel()
        while not held.is_due:
            await asyncio.sleep(0.01)
        partials.append(await held.fetch_outputs())
        held.is_dropped = True
        await asyncio.sleep(0.2)
        return [partial.outputs.to_user() for partial in partials]

    results = node.runner.run(fetch_twice())
    assert [outputs["bins"].tolist() for outputs in results] == [[2.0] * BIN_COUNT] * 2
    wait_until_exited(results[0]["pids"][0])


def test_job_hands_over_directly_after_a_lost_sum(node):
    job = node.build_job(fill_bins, job_id="lost")
    held = hold_chunk(node, job, 0)
    os.kill(pid := fetch_outputs(node, held)["pids"][0], signal.SIGKILL)
    wait_until_exited(pid)
    assert node.runner.run(held.fetch_outputs()) is None
    assert held.is_dropped
    assert node.runner.run(start_run(node, job, 1)).partial.coverage == BitMap([1])


def test_sums_that_do_not_match_are_lost(node):
    job = node.build_job(lambda events: np.ones(BIN_COUNT + events.metadata["entrystart"]), job_id="mismatch")
    sums = [hold_chunk(node, job, index) for index in range(2)]
    for item in sums:
        item.is_claimed = True
    assert node.runner.run(start_run(node, job, 2)).partial.coverage == BitMap([2])
    assert all(item.is_dropped for item in sums)


@pytest.mark.parametrize(("length", "may_hold"), [(10, True), (BIN_COUNT, False), (4_000_000, True)])
def test_small_huge_and_last_partials_are_handed_over(node, length, may_hold):
    job = node.build_job(lambda _: np.ones(length), job_id=f"direct {length}")
    result = node.runner.run(start_run(node, job, 0, may_hold))
    assert (result.held, len(result.partial.outputs.to_user())) == (None, length)
