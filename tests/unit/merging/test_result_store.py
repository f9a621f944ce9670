"""The store with real merge processes."""

import asyncio
import gc
import math
import os
import signal
import time

import hist
import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import OutputError, ProtocolError
from livehist.merging.handles import EncodedPartial
from livehist.merging.interface import PartialLostError
from livehist.merging.part_stream import PartStream
from livehist.merging.pool import MAX_LOSS_COUNT
from livehist.merging.processes import MergeForkServer
from livehist.merging.store import ResultStore, is_lost, wait_until_complete
from livehist.merging.table import PartialTable
from livehist.outputs.partial import OverlapError, Partial
from tests.unit.output_samples import create_partial, decode_encoded, encode_partial

SMALL, LIGHT, BULK = 100, 200_000, 600_000  # Lengths of arrays.


@pytest.fixture
def store():
    server = MergeForkServer(3, lambda index: None, None)
    yield ResultStore(server)
    server._control.close()


def create_values(length, rank):
    return np.random.default_rng(rank).lognormal(0, 10, length)


def create_encoded(length, rank):
    return encode_partial(create_partial({str(length): create_values(length, rank)}, rank))


async def read_outputs(store, handle):
    return (await decode_encoded(await store.encode("query", handle))).outputs.to_user()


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
        mislabeled = EncodedPartial(replace(encoded.summary, coverage=BitMap([1])), encoded.parts)
        with pytest.raises(ProtocolError, match="coverage"):
            await store.merge("query", [encoded, mislabeled])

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


def start_transfer(partial):
    """Return the head of `partial`, and a function that lets one of its other parts arrive."""
    whole = encode_partial(partial, part_bytes=2 << 20)
    parts = PartStream(whole.parts.count, [whole.parts.find_part(0)])
    return EncodedPartial(whole.summary, parts), lambda index: parts.set_part(index, whole.parts.find_part(index))


def test_part_of_a_sum_is_encoded_before_the_later_parts_of_its_addends_arrive(store):
    async def run():
        addends = [create_values(2 * BULK, rank) for rank in range(3)]
        transfers = [start_transfer(create_partial({"values": values}, rank)) for rank, values in enumerate(addends)]
        total = await store.merge("query", [encoded for encoded, _ in transfers])
        encoded = await store.encode("query", total, is_urgent=True)
        assert encoded.parts.count == transfers[0][0].parts.count > 4
        for index in range(1, encoded.parts.count):
            assert encoded.parts.available_count == index
            for _, deliver_part in transfers:
                deliver_part(index)
            await encoded.parts.get_part(index)
        values = (await decode_encoded(encoded)).outputs.to_user()["values"]
        assert values[::1000].tolist() == list(map(math.fsum, np.transpose(addends)[::1000]))

    asyncio.run(run())


def test_sum_is_complete_only_after_a_part_that_later_ones_have_overtaken(store):
    async def run():
        encoded, deliver_part = start_transfer(create_partial({"values": create_values(2 * BULK, 0)}))
        completion = asyncio.create_task(wait_until_complete(total := await store.merge("query", [encoded])))
        for index in range(2, encoded.parts.count):
            deliver_part(index)
        assert not (await asyncio.wait([completion], timeout=0.2))[0]
        deliver_part(1)
        await completion
        assert np.array_equal((await read_outputs(store, total))["values"], create_values(2 * BULK, 0))

    asyncio.run(run())


def test_rows_in_another_order_are_merged_once_they_have_arrived(store):
    def fill_rows(names):
        histogram = hist.Hist.new.StrCat(names, growth=True).Reg(BULK, 0, 1).Double()
        histogram.view()[...] = [[ord(name)] for name in names]
        return {"rows": histogram}

    async def run():
        first, second = (create_partial(fill_rows(names), rank) for rank, names in enumerate((["a", "b"], ["b", "a"])))
        (encoded, deliver_part), total = start_transfer(second), await store.merge("query", [encode_partial(first)])
        merge = asyncio.create_task(store.merge("query", [total, encoded]))
        assert not (await asyncio.wait([merge], timeout=0.2))[0]
        for index in range(1, encoded.parts.count):
            deliver_part(index)
        assert (await read_outputs(store, await merge))["rows"] == 2 * fill_rows(["a", "b"])["rows"]

    asyncio.run(run())


@pytest.mark.parametrize("error_class", [PartialLostError, ProtocolError])
def test_broken_transfer_or_part_of_another_partial_changes_no_total(store, error_class):
    async def run():
        total = await store.merge("query", [create_encoded(2 * BULK, 0)])
        encoded, deliver_part = start_transfer(create_partial({str(2 * BULK): create_values(2 * BULK, 1)}, 1))
        draft = await store.merge("query", [encoded, total])
        deliver_part(1)
        if error_class is ProtocolError:
            other = encode_partial(create_partial({str(2 * BULK): create_values(2 * BULK, 2)}, 2), 2 << 20)
            encoded.parts.set_part(2, other.parts.find_part(2))
        else:
            encoded.parts.fail(PartialLostError("broken"))
        for wait in (wait_until_complete(draft), read_outputs(store, draft)):
            with pytest.raises(error_class):
                await wait
        assert np.array_equal((await read_outputs(store, total))[str(2 * BULK)], create_values(2 * BULK, 0))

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
