"""The store with real merge processes."""

import asyncio
import gc
import math
import os
import signal
import time

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import OutputError, ProtocolError
from livehist.merging.handles import EncodedPartial
from livehist.merging.interface import PartialLostError
from livehist.merging.pool import MAX_LOSS_COUNT
from livehist.merging.processes import MergeForkServer
from livehist.merging.store import ResultStore, is_lost
from livehist.merging.table import PartialTable
from livehist.outputs.partial import OverlapError, Partial
from tests.unit.output_samples import create_partial

SMALL, LIGHT, BULK = 100, 200_000, 600_000  # Lengths of arrays.


@pytest.fixture
def store():
    server = MergeForkServer(3, lambda index: None, None)
    yield ResultStore(server)
    server._control.close()


def create_values(length, rank):
    return np.random.default_rng(rank).lognormal(0, 10, length)


def create_encoded(length, rank):
    return EncodedPartial.from_partial(create_partial({str(length): create_values(length, rank)}, rank))


async def read_outputs(store, handle):
    return Partial.decode(b"".join((await store.encode("query", handle)).content)).outputs.to_user()


def get_pid(partial):
    return os.getpid()


def end_process(partial):
    os.kill(os.getpid(), signal.SIGKILL)


def count_partials(partial):
    return sum(len(item.partials) for item in gc.get_objects() if isinstance(item, PartialTable))


async def find_pid(store, owner, length):
    return await store.read(owner, get_pid, await store.merge(owner, [create_encoded(length, 0)]))


def test_sum_is_exact_while_it_moves_to_larger_processes(store):
    async def run():
        lengths = [SMALL, SMALL, LIGHT, LIGHT, BULK, BULK, SMALL, LIGHT]
        total, pids = Partial(), []
        for rank, length in enumerate(lengths):
            total = await store.merge("query", [total, create_encoded(length, rank)])
            pids.append(await store.read("query", get_pid, total))
        assert pids == [os.getpid()] * 2 + [pids[2]] * 2 + [pids[4]] * 4
        assert len(set(pids)) == 3
        assert total.coverage == BitMap(range(len(lengths)))
        outputs = await read_outputs(store, total)
        for length in set(lengths):
            addends = [create_values(length, rank)[:SMALL] for rank, item in enumerate(lengths) if item == length]
            assert outputs[str(length)][:SMALL].tolist() == list(map(math.fsum, zip(*addends, strict=True)))

    asyncio.run(run())


def test_small_results_are_merged_while_the_processes_of_large_ones_are_paused(store):
    async def run():
        pids = {await find_pid(store, owner, BULK) for owner in ("first", "second")}
        assert len(pids) == 2
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        large = asyncio.create_task(find_pid(store, "first", BULK))
        assert pids.isdisjoint([await find_pid(store, "third", length) for length in (SMALL, LIGHT)])
        assert not large.done()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        assert await large in pids

    asyncio.run(run())


@pytest.mark.parametrize("length", [SMALL, BULK])
def test_overlap_and_false_coverage_are_refused(store, length):
    async def run():
        encoded = create_encoded(length, 0)
        with pytest.raises(OverlapError):
            await store.merge("query", [encoded, encoded])
        disguised = EncodedPartial(replace(encoded.summary, coverage=BitMap([1])), encoded.content)
        with pytest.raises(ProtocolError, match="coverage"):
            await store.merge("query", [encoded, disguised])

    asyncio.run(run())


def test_process_is_replaced_and_a_query_that_keeps_ending_them_fails(store):
    async def run():
        encoded = create_encoded(BULK, 0)
        for error_class in [PartialLostError] * (MAX_LOSS_COUNT - 1) + [OutputError]:
            handle = await store.merge("query", [encoded])
            with pytest.raises(error_class):
                await store.read("query", end_process, handle)
            assert is_lost(handle)
        outputs = await read_outputs(store, await store.merge("other", [encoded]))
        assert np.array_equal(outputs[str(BULK)], create_values(BULK, 0))

    asyncio.run(run())


def test_partials_are_freed_with_their_handles_also_after_a_cancellation(store):
    async def run():
        inputs = [create_encoded(BULK, rank) for rank in range(3)]
        kept = await store.merge("query", inputs)
        cancelled = asyncio.create_task(store.merge("query", inputs))
        while not kept.member.call_count:
            await asyncio.sleep(0)
        cancelled.cancel()
        await asyncio.wait([cancelled])
        del cancelled
        deadline = time.monotonic() + 30
        while kept.member.call_count or await store.read("query", count_partials, kept) != 1:
            assert time.monotonic() < deadline
            await asyncio.sleep(0.01)

    asyncio.run(run())
