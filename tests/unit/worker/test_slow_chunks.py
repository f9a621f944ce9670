"""The decisions to divide a chunk because of its time."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from livehist.executor.protocol import CallCost
from livehist.model.chunks import SPLIT_VERSION, Chunk
from livehist.model.files import FileRecord
from livehist.model.queries import QueryOptions
from livehist.model.subchunks import ChunkDivision
from livehist.worker.executors import slow_chunks
from livehist.worker.executors.interface import RunForecast
from livehist.worker.executors.slow_chunks import TIMED_OUT_DEPTH, SlowChunks

EVENT_COUNT = 1000
FILE = FileRecord("a.root", "Events", 1, 2 * EVENT_COUNT, b"", ())
FIRST_CHUNK, SECOND_CHUNK, THIRD_CHUNK = (
    Chunk(i, i, "dy", replace(FILE, name=f"{i}.root"), 0, EVENT_COUNT) for i in range(3)
)


def get_depth(division):
    return 0 if division is None else division.depth


class Node:
    def __init__(self, chunk_seconds, fixed_seconds=0.0, draws_numbers=False, split_version=SPLIT_VERSION, idle=0):
        self.idle_slot_count = idle
        self.cost = CallCost(fixed_seconds, chunk_seconds / EVENT_COUNT, draws_numbers)
        self.measured_chunks = []
        self.slow_chunks = SlowChunks(QueryOptions(split_version=split_version), True, "user", {})

    async def measure_cost(self, chunk):
        self.measured_chunks.append(chunk)
        return self.cost

    def check_chunk(self, chunk, call_seconds, expected_seconds=0.0):
        forecast = RunForecast(expected_seconds, None, lambda: self.idle_slot_count)

        async def check_twice():
            self.slow_chunks.check_running_chunk(self.measure_cost, forecast, chunk, call_seconds)
            await asyncio.sleep(0)
            return self.slow_chunks.check_running_chunk(self.measure_cost, forecast, chunk, call_seconds)

        return get_depth(asyncio.run(check_twice()))

    def check_unstarted_chunk(self, chunk, expected_seconds=0.0):
        forecast = RunForecast(expected_seconds, None, lambda: self.idle_slot_count)
        return get_depth(asyncio.run(self.slow_chunks.check_unstarted_chunk(self.measure_cost, forecast, chunk)))


@pytest.mark.parametrize(
    ("node", "call_seconds", "expected_depth"),
    [
        (Node(50), 1, 0),
        (Node(50), 2, 5),
        (Node(50), 20, 0),
        (Node(3.9), 1.5, 0),
        (Node(50, fixed_seconds=1), 2, 2),
        (Node(50, fixed_seconds=2), 2, 0),
        (Node(0, fixed_seconds=math.inf), 2, 0),
        (Node(500, draws_numbers=True), 2, 0),
        (Node(700, draws_numbers=True), 2, 3),
        (Node(500, split_version=0), 150, 0),
        (Node(700, split_version=0), 2, 0),
        (Node(700, split_version=0), 150, 3),
        (Node(700, fixed_seconds=200), 2, 0),
        (Node(2.5, idle=7), 0.75, 3),
        (Node(2.5, idle=7), 0.5, 0),
        (Node(2.5, idle=7), 2, 0),
        (Node(2.5, idle=1), 2, 0),
        (Node(2.5, idle=7, fixed_seconds=1), 1, 0),
        (Node(2.5, idle=7, draws_numbers=True), 1, 0),
        (Node(2.5, idle=7, split_version=0), 1, 0),
        (Node(5, idle=3), 2, 4),
        (Node(50, idle=15), 30, 7),
    ],
)
def test_depth_of_running_chunk(node, call_seconds, expected_depth):
    assert node.check_chunk(FIRST_CHUNK, call_seconds) == expected_depth


def test_cost_that_explains_a_call_is_not_measured_again():
    node = Node(3)
    assert [node.check_chunk(chunk, 2) for chunk in (FIRST_CHUNK, SECOND_CHUNK)] == [0, 0]
    assert node.check_unstarted_chunk(SECOND_CHUNK) == 0
    assert node.measured_chunks == [FIRST_CHUNK]


def test_chunk_after_a_slow_one_is_divided_before_its_call_only_if_it_is_slow_too():
    node = Node(50)
    node.check_chunk(FIRST_CHUNK, 2)
    assert node.check_unstarted_chunk(SECOND_CHUNK) == 5
    node.cost = CallCost(0.0, 0.0, False)
    assert node.check_unstarted_chunk(THIRD_CHUNK) == 0


@pytest.mark.parametrize(("fixed_seconds", "expected_depth"), [(0.1, TIMED_OUT_DEPTH), (math.inf, 0)])
def test_timed_out_chunk_is_divided_if_a_few_events_are_fast(fixed_seconds, expected_depth):
    node = Node(1, fixed_seconds)
    assert node.check_chunk(FIRST_CHUNK, 150) == 0
    assert node.check_chunk(FIRST_CHUNK, math.inf) == expected_depth


def test_estimate_of_an_earlier_query_decides_whether_a_chunk_is_timed():
    node = Node(50)
    assert node.check_unstarted_chunk(FIRST_CHUNK, expected_seconds=3) == 0
    assert node.check_chunk(FIRST_CHUNK, 5, expected_seconds=3) == 0
    assert node.measured_chunks == []
    assert node.check_unstarted_chunk(FIRST_CHUNK, expected_seconds=30) == 5


def test_chunk_that_must_stay_whole_is_timed_once_despite_a_long_estimate():
    node = Node(50, draws_numbers=True)
    assert [node.check_unstarted_chunk(chunk, expected_seconds=50) for chunk in (FIRST_CHUNK, SECOND_CHUNK)] == [0, 0]
    assert node.measured_chunks == [FIRST_CHUNK]


def test_slow_chunk_among_fast_ones_is_divided_once_slots_are_idle():
    node = Node(5)
    assert node.check_chunk(FIRST_CHUNK, 2, expected_seconds=0.9) == 0
    node.idle_slot_count = 7
    assert node.check_chunk(FIRST_CHUNK, 2.25, expected_seconds=0.9) == 4
    assert node.measured_chunks == [FIRST_CHUNK]


def test_expected_chunk_of_a_trial_is_shared_before_its_call_only_with_idle_slots():
    assert [Node(2, idle=count).check_unstarted_chunk(FIRST_CHUNK, expected_seconds=2) for count in (0, 7)] == [0, 3]


def test_typical_cost_divides_later_files_without_a_timing():
    node = Node(50)
    assert [node.check_unstarted_chunk(chunk, expected_seconds=45) for chunk in (FIRST_CHUNK, SECOND_CHUNK)] == [5, 5]
    assert node.measured_chunks == [FIRST_CHUNK]


def test_chunk_that_its_bytes_will_divide_is_not_timed():
    node = Node(6)
    node.slow_chunks.record_division([FIRST_CHUNK], ChunkDivision(FIRST_CHUNK.index, 4))
    assert node.check_unstarted_chunk(SECOND_CHUNK, expected_seconds=6) == 0
    assert node.measured_chunks == []


@pytest.mark.parametrize("hangs", [False, True])
def test_futile_early_timing_is_not_repeated_for_the_next_query(monkeypatch, hangs):
    monkeypatch.setattr(slow_chunks, "MIN_TIMING_TIMEOUT", 0)
    first, second = Node(0.1, fixed_seconds=1.5, idle=15), Node(1.6, idle=15)
    second.slow_chunks._futile_times = first.slow_chunks._futile_times
    if hangs:
        first.measure_cost = lambda _: asyncio.Event().wait()
    assert [node.check_unstarted_chunk(FIRST_CHUNK, expected_seconds=1.6) for node in (first, second)] == [0, 0]
    assert second.measured_chunks == []
