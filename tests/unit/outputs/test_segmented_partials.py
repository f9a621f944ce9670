import gc
import math
import random
import tracemalloc

import hist
import numpy as np
import pytest

from livehist import Column
from livehist.errors import ProtocolError
from livehist.model.client_messages import OutputSelection
from livehist.model.codec import count_bytes
from livehist.outputs.arrays.segment import SEGMENT_LENGTH
from livehist.outputs.arrays.segmented import defer_sums
from livehist.outputs.encoding.partial_codec import PartEncoder
from livehist.outputs.partial import Partial, merge_partials
from livehist.outputs.shards import join_shards, split_partial
from livehist.system import spool
from tests.unit.output_samples import create_mixed_output, create_partial, merge_randomly, transmit_partial

LENGTH = 2 * SEGMENT_LENGTH + 1234


@pytest.fixture
def set_budget(tmp_path, monkeypatch):
    monkeypatch.setattr(spool, "_budget", spool._Budget())
    return lambda byte_count: spool.configure_spool(tmp_path, byte_count)


@pytest.fixture(params=[0, 2**30], ids=["spilled", "in memory"])
def any_budget(request, set_budget):
    set_budget(request.param)


def receive_partial(partial, **options):
    return Partial.decode(spool.store_buffers(partial.encode(**options)))


def create_growing_histogram(seed, bin_count, category_count):
    """Each seed fills other categories, in another order."""
    generator = np.random.default_rng(seed)
    categories = generator.permutation(category_count)[: generator.integers(category_count // 2, category_count)]
    histogram = hist.Hist.new.IntCat([], growth=True).Reg(bin_count, 0, 1).Weight()
    return histogram.fill(generator.choice(categories, 10**5), generator.random(10**5), weight=generator.random(10**5))


def sum_densely(values):
    return merge_partials(create_partial(value, rank) for rank, value in enumerate(values)).outputs


@pytest.mark.parametrize("log_spread", [1, 60])
def test_every_element_equals_fsum(any_budget, log_spread):
    generator, values = np.random.default_rng(0), []
    for occupancy in [1, 0.001, 0, 0.3, 1, 0.0001, 1, 1, 1, 0.01]:
        values.append(generator.lognormal(0, log_spread, LENGTH) * (generator.random(LENGTH) < occupancy))
    expected = np.array(list(map(math.fsum, np.transpose(values).tolist())))
    outputs = merge_randomly(values, random.Random(0))
    assert np.array_equal(outputs.to_user(), expected)
    assert np.array_equal(transmit_partial(Partial(outputs=outputs.round())).outputs.to_user(), expected)


@pytest.mark.parametrize(("dense", "expected_counts"), [(False, [2, 3, 4, 5, 6, 7, 1, 2, 3, 4]), (True, [1] * 10)])
def test_packed_addends_are_summed_in_batches_and_dense_ones_at_once(dense, expected_counts):
    generator = np.random.default_rng(0)
    values = [{name: generator.random(SEGMENT_LENGTH // 2) for name in "abcdefgh"} for _ in range(11)]
    total, *others = (receive_partial(create_partial(value, rank), dense=dense) for rank, value in enumerate(values))
    addend_counts = []
    for partial in others:
        total.merge(partial)
        addend_counts.append(len(next(iter(total.outputs.root.entries.values())).node.total.list_segments()))
    assert addend_counts == expected_counts
    assert count_bytes(total.encode()) < 1.2 * count_bytes(others[0].encode())
    np.testing.assert_equal(receive_partial(total).outputs.to_user(), sum_densely(values).to_user())


def test_overflows_non_finite_values_and_large_integers_stay_exact(any_budget):
    values = [{"floats": np.zeros(LENGTH), "integers": np.zeros(LENGTH, np.int64)} for _ in range(4)]
    for value, addend in zip(values, [1.5e308, 1.5e308, -1.5e308, -1e308], strict=True):
        value["floats"][[5, SEGMENT_LENGTH, -1]] = math.inf, addend, math.nan
        value["integers"][-1] = 2**60 + 1
    expected = sum_densely(values).to_user()
    for seed in range(10):
        np.testing.assert_equal(merge_randomly(values, random.Random(seed)).to_user(), expected)


@pytest.mark.parametrize(("bin_count", "category_count"), [(11, 9000), (1000, 20), (9001, 150), (150_000, 9)])
def test_rows_in_different_orders_merge(any_budget, bin_count, category_count):
    values = [create_growing_histogram(seed, bin_count, category_count) for seed in range(5)]
    assert merge_randomly(values, random.Random(0)).to_user() == sum_densely(values).to_user()


@pytest.mark.parametrize("axes", [("keep", "sum", "sum"), ("sum", "keep", 7), (1, "sum", "keep"), ("keep",) * 3])
def test_projection_equals_that_of_the_dense_array(axes):
    generator = np.random.default_rng(0)
    histogram = hist.Hist.new.IntCat([], growth=True).Reg(300, 0, 1).Reg(200, 0, 1).Weight()
    histogram.fill(generator.integers(3, size=10**5), *generator.random((2, 10**5)), weight=generator.random(10**5))
    partial, selections = create_partial({"h": histogram}), [OutputSelection(("h",), axes)]
    assert (
        transmit_partial(partial).outputs.select(selections).to_user() == partial.outputs.select(selections).to_user()
    )


@pytest.mark.parametrize("dense", [False, True])
def test_batches_of_segments_are_exact_in_every_operation(any_budget, dense):
    """The array has enough segments for batches and threads, and their filled tiles differ."""
    generator, shape = np.random.default_rng(0), (66 * SEGMENT_LENGTH // 1000, 1000)
    histograms = [hist.Hist.new.Int(0, shape[0], flow=False).Int(0, shape[1], flow=False).Double() for _ in range(3)]
    for histogram, occupancy in zip(histograms, [1, 0.3, 0.01], strict=True):
        is_filled = generator.random(shape[1]) < occupancy
        histogram.view()[...] = generator.lognormal(0, 10, shape) * is_filled
    with defer_sums():
        total = merge_partials(
            receive_partial(create_partial({"h": item}, rank), dense=dense) for rank, item in enumerate(histograms)
        )
    array = next(iter(total.outputs.root.entries.values())).node.total
    assert set(map(len, array.addends_by_index.values())) >= {2, 3}
    expected, selections = sum_densely([{"h": item} for item in histograms]), [OutputSelection(("h",), (7, "keep"))]
    expected_slice = list(map(math.fsum, np.transpose([item.values()[7] for item in histograms]).tolist()))
    assert total.outputs.select(selections).to_user()["h"].values().tolist() == expected_slice
    for outputs in total.outputs.round(), total.outputs:
        assert receive_partial(Partial(outputs=outputs)).outputs.to_user() == expected.to_user()


def test_parts_are_decoded_in_parallel_and_each_is_required_once():
    values = np.random.default_rng(0).random(20 * SEGMENT_LENGTH)
    encoder = PartEncoder(create_partial(values).fields, part_bytes=1)
    head, *parts = (b"".join(encoder.encode_part(index)) for index in range(21))
    assert np.array_equal(Partial.decode(head, *reversed(parts)).outputs.to_user(), values)
    for invalid_parts in parts[1:], [*parts, parts[3]], [parts[3], *parts[1:]]:
        with pytest.raises(ProtocolError):
            Partial.decode(head, *invalid_parts)


def test_merging_into_a_copy_leaves_the_original_unchanged(any_budget):
    original = receive_partial(create_partial(np.ones(LENGTH)), dense=True)
    (total := original.copy()).merge(receive_partial(create_partial(np.ones(LENGTH), 1)))
    assert (original.outputs.to_user() == 1).all()
    assert (total.outputs.to_user() == 2).all()


@pytest.mark.parametrize("dense", [False, True])
def test_changed_missing_and_repeated_bytes_are_refused(dense):
    data = b"".join(create_partial([np.arange(3)]).encode())
    assert Partial.decode(data).coverage
    messages = [data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :] for index in range(len(data))]
    data = b"".join(create_partial(np.random.default_rng(0).random(LENGTH)).encode(dense=dense))
    for index in range(1000, len(data), len(data) // 7):
        messages += [data[:index], data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :], data + data[index:]]
    for message in messages:
        with pytest.raises(ProtocolError):
            Partial.decode(message)


def test_dense_encoding_omits_empty_tiles():
    values = np.zeros(20 * SEGMENT_LENGTH)
    values[::100_000] = 1
    partial = create_partial(values)
    assert count_bytes(partial.encode(dense=True)) < 50_000
    assert np.array_equal(transmit_partial(partial, dense=True).outputs.to_user(), values)


def test_heap_stays_near_the_budget(set_budget):
    set_budget(2**22)
    values = np.random.default_rng(0).random(64 * SEGMENT_LENGTH)
    partials = [create_partial({"sum": values, "column": Column(values[: 2**20])}, rank) for rank in range(6)]
    payloads = [spool.store_buffers(partial.encode()) for partial in partials]
    tracemalloc.start()
    try:
        total = merge_partials(map(Partial.decode, payloads))
        content = total.encode()
        Partial(total.coverage, total.outputs.round()).encode()
        assert tracemalloc.get_traced_memory()[1] < values.nbytes / 2
    finally:
        tracemalloc.stop()
    result = Partial.decode(b"".join(content)).outputs.to_user()
    assert np.array_equal(result["sum"], 6 * values)
    assert np.array_equal(result["column"], np.tile(values[: 2**20], 6))


def test_total_does_not_retain_the_partials_of_single_segments():
    total = Partial()
    for rank in range(8):
        values = np.zeros(9 * SEGMENT_LENGTH)
        values[:SEGMENT_LENGTH] = values[(rank + 1) * SEGMENT_LENGTH] = math.pi
        total.merge(receive_partial(create_partial(values, rank)))
    content = total.encode()
    assert spool.count_retained_bytes(content) < 2 * count_bytes(content)


def test_freed_buffers_return_to_the_budget(set_budget):
    set_budget(2**24)
    buffer = spool.allocate_buffer(2**22)[:10]
    assert not spool.has_memory(2**22)
    del buffer
    gc.collect()
    assert spool.has_memory(2**22)


def test_spool_file_is_reused_only_after_its_last_view_is_freed(set_budget):
    set_budget(0)
    view = np.frombuffer(spool.store_buffers([b"a" * 2**20])[:10], np.uint8)
    address = view.ctypes.data
    other = spool.store_buffers([b"b" * 2**20])
    assert view.tobytes() == b"a" * 10
    del view
    reused = spool.store_buffers([b"c" * (2**20 - 1)])
    assert (np.asarray(reused).ctypes.data, reused, other) == (address, b"c" * (2**20 - 1), b"b" * 2**20)


def test_buffer_stays_in_memory_if_it_cannot_spill(set_budget, tmp_path, caplog):
    set_budget(0)
    tmp_path.rmdir()
    assert spool.store_buffers([b"a" * 2**20, b"b"]) == b"a" * 2**20 + b"b"
    assert "cannot spill" in caplog.text


def test_splits_are_merged_and_stored():
    left, right = create_partial(1, 0), create_partial(1, 1)
    left.splits[0], right.splits[1] = (50,), (25, 50)
    left.merge(right)
    assert transmit_partial(left.copy()).splits == {0: (50,), 1: (25, 50)}
    left.splits[2] = (1,)
    with pytest.raises(ProtocolError, match="split chunk"):
        transmit_partial(left)


def create_sharded_output(seed):
    return {
        "mixed": create_mixed_output(seed),
        "histograms": [hist.Hist.new.Reg(5, 0, 5).Double().fill(seed)] * 3,
        "empty": {},
        "array": np.random.default_rng(seed).random(8 * SEGMENT_LENGTH),
        "short rows": create_growing_histogram(seed, 500, 300),
        "long rows": create_growing_histogram(seed, 140_000, 4),
    }


@pytest.mark.parametrize("is_received", [False, True])
def test_merged_shards_join_to_the_sum_and_are_balanced(any_budget, is_received):
    partials = [create_partial(create_sharded_output(rank), rank) for rank in range(4)]
    if is_received:
        partials = [receive_partial(partial, dense=True) for partial in partials]
    shards_by_index = zip(*(split_partial(partial, 4) for partial in partials), strict=True)
    shards = [receive_partial(merge_partials(map(receive_partial, shards))) for shards in shards_by_index]
    expected = merge_partials(partials)
    assert max(count_bytes(shard.encode()) for shard in shards) < 0.3 * count_bytes(expected.encode())
    total = transmit_partial(join_shards(shards))
    assert (total.coverage, total.outputs.describe()) == (expected.coverage, expected.outputs.describe())
    value, expected_value = total.outputs.to_user(), expected.outputs.to_user()
    assert np.array_equal(value.pop("array"), expected_value.pop("array"))
    assert value["mixed"].pop("runs") == expected_value["mixed"].pop("runs")
    assert repr(value.pop("mixed")) == repr(expected_value.pop("mixed"))
    assert value == expected_value


def test_shards_of_different_partials_do_not_join():
    with pytest.raises(ProtocolError, match="coverage"):
        join_shards([split_partial(create_partial(1, rank), 2)[rank] for rank in range(2)])


@pytest.mark.parametrize(("spare_bytes", "spills_large_buffer"), [(2**40, False), (0, True)])
def test_large_budget_applies_only_while_the_machine_has_memory(
    set_budget, monkeypatch, spare_bytes, spills_large_buffer
):
    set_budget(2**34)
    monkeypatch.setattr(spool, "_measure_spare_bytes", lambda: spare_bytes)
    assert spool.has_memory(spool.UNCONDITIONAL_BYTES // 8)
    assert spool.has_memory(spool.UNCONDITIONAL_BYTES) != spills_large_buffer


def test_budget_is_shared_with_the_other_processes_of_a_daemon(set_budget, tmp_path):
    spool.configure_spool(tmp_path, 8 << 20, usages := spool.map_usages(2), index=1)
    buffer = spool.allocate_buffer(1 << 20)
    assert list(usages) == [0, len(buffer)]
    assert spool.has_memory(1 << 20)
    usages[0] = 4 << 20
    assert not spool.has_memory(1 << 20)


@pytest.mark.parametrize(("spread", "is_rounded"), [(0.1, False), (10, True)])
def test_view_of_a_very_long_array_is_rounded_only_if_that_shrinks_it(monkeypatch, spread, is_rounded):
    monkeypatch.setattr("livehist.outputs.arrays.segmented._MIN_UNROUNDED_COUNT", 4)
    values = np.random.default_rng(0).lognormal(0, spread, (2, 6 * SEGMENT_LENGTH))
    total = receive_partial(merge_partials(map(create_partial, values, range(2))))
    view = Partial(total.coverage, total.outputs.round())
    assert (count_bytes(view.encode()) < count_bytes(total.encode())) == is_rounded
    assert np.array_equal(receive_partial(view).outputs.to_user(), values[0] + values[1])
