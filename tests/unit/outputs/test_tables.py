"""Large sets and counters give the same results as small ones."""

import math
import random
from collections import Counter, namedtuple

import numpy as np
import pytest

from livehist.errors import OutputError, ProtocolError
from livehist.model.client_messages import OutputSelection
from livehist.outputs.conversion import values as conversion
from livehist.outputs.nodes import mapping, sets
from livehist.outputs.partial import merge_partials
from livehist.outputs.shards import join_shards, split_partial
from tests.unit.output_samples import create_partial, merge_randomly, transmit_partial

EventId = namedtuple("EventId", "run event")
KEY_GROUPS = [
    [*range(-3, 9), 2**63 - 1, -(2**63)],
    [*np.arange(6, dtype=np.uint64), np.uint64(2**63), np.int8(-1)],
    [0.0, -0.0, 0.5, 1.0, 2.0, math.inf, np.float32(0.25), 2.0**63],
    ["", "a", "a\0", "é", np.str_("b"), *("x" * length for length in (14, 15, 16, 300))],
    [(), (0,), (1, 0), (1.0, 0), (1, 2, 2**40), (np.int32(1), np.uint64(5)), ("dy", 1), ("dy", None)],
    [*((1, index) for index in range(-2, 9)), (np.uint32(1), np.uint64(256)), (1, np.uint64(2**63))],
    [(1, 0), (1, 0.5), (0.5, 1), ("dy", 1), ("tt", 1)],
    [True, False, None, b"a", b"\0", 2**63, 2**64, -(2**70), ((1,), 2), frozenset([1]), EventId(1, 0), (2**70,)],
]
VALUE_GROUPS = [
    [0, 1, -5, 2**62 + 1, np.int32(7)],
    [0.1, -1e30, 1e30, 1e-300, 1.7e308, -1.7e308, np.float32(0.3), -0.0],
    [None, True, np.True_, 2**63, 2**200, np.uint64(2**64 - 1), math.inf, math.nan],
]


def set_table_threshold(monkeypatch, length):
    for module in (mapping, sets, conversion):
        monkeypatch.setattr(module, "MIN_TABLE_LENGTH", length)


def draw_items(generator, groups, count):
    return generator.choices(
        [item for group in generator.sample(groups, generator.randint(1, 2)) for item in group], k=count
    )


def merge_through_shards(values):
    shards = [split_partial(transmit_partial(create_partial(value, rank)), 3) for rank, value in enumerate(values)]
    return join_shards([merge_partials(map(transmit_partial, column)) for column in zip(*shards, strict=True)]).outputs


@pytest.mark.parametrize("container", [set, Counter])
def test_keys_spread_evenly_over_shards(container):
    shards = split_partial(create_partial(container(range(0, 400_000, 20)), 0), 20)
    assert [len(shard.outputs.to_user()) for shard in shards] == pytest.approx([1000] * 20, rel=0.25)


def test_tables_match_entries(monkeypatch):
    for seed in range(150):
        generator = random.Random(seed)
        chunks = [
            dict(zip(draw_items(generator, KEY_GROUPS, count), draw_items(generator, VALUE_GROUPS, count), strict=True))
            for count in generator.choices([0, 2, 4, 20], k=7)
        ]
        set_table_threshold(monkeypatch, math.inf)
        expected = repr(merge_randomly(chunks, generator).to_user())
        set_table_threshold(monkeypatch, 5)
        assert repr(merge_randomly(chunks, generator).round().to_user()) == expected, seed
        assert repr(merge_through_shards(chunks).to_user()) == expected, seed
        first, second = (merge_randomly(list(map(set, chunks)), generator).to_user() for _ in range(2))
        assert first == set().union(*chunks), seed
        assert repr(first) == repr(second), seed


def test_large_counter_has_no_node_per_key():
    generator, expected = np.random.default_rng(0), Counter()
    chunks = [Counter(generator.integers(10**5, size=size).tolist()) for size in [500] * 20 + [60_000] * 2]
    for chunk in chunks:
        expected.update(chunk)
    outputs = merge_randomly(chunks, random.Random(0))
    assert not outputs.root.entries
    assert len(outputs.root.table.blocks) <= math.log2(len(expected))
    assert type(outputs.to_user()) is Counter
    assert list(outputs.to_user().items()) == list(expected.items())
    assert outputs.describe() == [{"path": [], "kind": "counter", "length": len(expected)}]
    key = max(expected)
    assert outputs.select([OutputSelection((key,)), OutputSelection((-1,))]).to_user() == {key: expected[key]}


def test_merge_changes_neither_source_nor_copy():
    total, source = create_partial(dict.fromkeys(range(2000), 1), 1), create_partial(dict.fromkeys(range(3000), 0.5), 0)
    copy = total.copy()
    total.merge(source)
    total.merge(create_partial(dict.fromkeys(range(3000), 1), 2))
    assert repr(copy.outputs.to_user()) == repr(dict.fromkeys(range(2000), 1))
    assert source.outputs.to_user() == dict.fromkeys(range(3000), 0.5)


@pytest.mark.parametrize("order", [1, -1])
def test_entry_conflicts_with_number_in_table(order):
    total, other = [create_partial(dict.fromkeys(range(2000), 1), 0), create_partial({7: [1]}, 1)][::order]
    expected = total.outputs.to_user()
    with pytest.raises(OutputError, match=r"output\[7\]: the type differs"):
        total.merge(other)
    assert total.outputs.to_user() == expected


def test_nan_key_is_refused_in_large_dict():
    with pytest.raises(OutputError, match="nan is not supported as a dict key"):
        create_partial(dict.fromkeys([*np.arange(2000.0), math.nan], 1))


def test_unsorted_keys_are_malformed():
    partial = create_partial(set(range(2000)))
    partial.outputs.root.table.blocks[0].key_data.data = bytes(16)
    with pytest.raises(ProtocolError, match="key order"):
        transmit_partial(partial)
