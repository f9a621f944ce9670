"""Dicts of many small histograms give the same results in tables as in entries."""

import lzma
import math
import pickle
import random
from collections import OrderedDict, defaultdict
from pathlib import Path

import boost_histogram as bh
import hist
import pytest
from msgspec.structs import replace

from livehist.errors import OutputError, ProtocolError
from livehist.model.client_messages import OutputSelection
from livehist.outputs.nodes import tabulation
from livehist.outputs.partial import Partial, merge_partials
from livehist.outputs.shards import split_partial
from tests.compatibility.create_bundled_partial import create_chunks
from tests.unit.output_samples import create_partial, merge_randomly, transmit_partial
from tests.unit.outputs.test_tables import merge_through_shards

SELECTIONS = [
    [OutputSelection(("a", "h1"))],
    [OutputSelection(("a", "h0"), ("sum", "keep")), OutputSelection(("b",)), OutputSelection(("a", "count"))],
    [OutputSelection(("(1, 'x')", "inner", "h2"), (0, "keep")), OutputSelection(("absent", "h1"))],
    [OutputSelection((1, "h1", "too deep")), OutputSelection((1, "h3"))],
]


def fill_histogram(generator, index, bin_count):
    storage = "Int64" if index == 6 else ("Weight", "Double")[index % 2]
    builder = hist.Hist.new.StrCat([] if index % 3 == 2 else ["a"], growth=index % 3 == 2)
    histogram = getattr(builder.Reg(bin_count + index % 2, 0, 1, label=f"x{index}"), storage)()
    histogram.label = generator.choice("pq")
    for _ in range(generator.randrange(4)):
        weight = generator.choice([None, generator.lognormvariate(0, 30), 1.7e308 if index == 1 else 1.0])
        histogram.fill(generator.choice("aaabcd"), [generator.random()], weight=None if index == 6 else weight)
    return generator.choice([histogram, histogram, bh.Histogram(histogram), None])


def create_items(generator, bin_count, depth=0):
    indexes = generator.sample(range(8), generator.choice([0, 2, 7, 8]))
    items = {f"h{index}": fill_histogram(generator, index, bin_count) for index in indexes}
    if generator.random() < 0.5:
        items["count"] = 1
    if depth == 0 and generator.random() < 0.5:
        items["inner"] = create_items(generator, bin_count, 1)
        items["listed"] = [create_items(generator, bin_count, 1), create_histograms(1)]
    return generator.choice([dict, OrderedDict, lambda items: defaultdict(int, items)])(items)


def list_contents(value):
    if isinstance(value, dict):
        return type(value), [(repr(key), list_contents(item)) for key, item in value.items()]
    if isinstance(value, list):
        return list(map(list_contents, value))
    if isinstance(value, bh.Histogram):
        return type(value), vars(value), repr(value.axes), value.view(flow=True).tobytes()
    return value


def create_histograms(count=40, bin_count=2):
    return {index: hist.Hist.new.Reg(bin_count, 0, 1).Double().fill([0.2]) for index in range(count)}


@pytest.mark.parametrize("seed", range(30))
def test_tables_match_entries(monkeypatch, seed):
    generator, bin_count = random.Random(seed), 3000 if seed < 4 else 3
    key_groups = [["a"], ["b", 1], ["a", "b", 1.0, (1, "x")], [(1, "x"), True, "b", "a"]]
    chunks = [{key: create_items(generator, bin_count) for key in keys} for keys in generator.choices(key_groups, k=7)]
    monkeypatch.setattr(tabulation, "MIN_HISTOGRAM_COUNT", math.inf)
    expected = merge_randomly(chunks, generator)
    monkeypatch.setattr(tabulation, "MIN_HISTOGRAM_COUNT", 6)
    for actual in (merge_randomly(chunks, generator), merge_through_shards(chunks)):
        assert actual.root.histograms
        assert list_contents(actual.to_user()) == list_contents(expected.to_user())
        rounded = transmit_partial(Partial(outputs=actual.round())).outputs
        assert list_contents(rounded.to_user()) == list_contents(expected.to_user())
        assert actual.describe() == expected.describe()
        for selections in SELECTIONS:
            selected, expected_selected = (outputs.select(selections).to_user() for outputs in (actual, expected))
            assert list_contents(selected) == list_contents(expected_selected)


def test_histograms_of_different_samples_merge_without_entries():
    chunks = [{key: {sample: item} for key, item in create_histograms().items()} for sample in "baba"]
    total = merge_partials(transmit_partial(create_partial(chunk, rank)) for rank, chunk in enumerate(chunks))
    assert not total.outputs.root.entries
    assert (
        total.outputs.root.get_size() == merge_partials(map(create_partial, chunks, range(4))).outputs.root.get_size()
    )
    result = total.outputs.to_user()
    assert [(key, item.sum()) for key, item in result[7].items()] == [("b", 2), ("a", 2)]


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("other_count", [0, 40])
@pytest.mark.parametrize(
    ("item", "message"),
    [
        (hist.Hist.new.Reg(3, 0, 1).Double(), "the property 'size'"),
        (hist.Hist.new.Reg(2, 0, 2).Double(), "the property 'span'"),
        (hist.Hist.new.Reg(2, 0, 1).Int64(), "the storage"),
        ({"x": hist.Hist.new.Reg(2, 0, 1).Double()}, "the type"),
        (1, "the type"),
    ],
)
def test_conflict_names_its_output_and_changes_nothing(item, message, other_count, is_reversed):
    values = [{"a": create_histograms()}, {"a": create_histograms(other_count) | {7: item}}]
    total, added = (
        transmit_partial(create_partial(values[index], index)) for index in (int(is_reversed), 1 - is_reversed)
    )
    expected = list_contents(total.outputs.to_user())
    with pytest.raises(OutputError, match=rf"output\['a'\]\[7\]: {message}"):
        total.merge(added)
    assert list_contents(total.outputs.to_user()) == expected


def test_histogram_in_a_table_and_in_the_entries_is_rounded_once():
    def create_sum(rank, weight, other_count):
        histogram = hist.Hist.new.Reg(1, 0, 1).Double().fill(0.5, weight=weight)
        return transmit_partial(create_partial(create_histograms(other_count) | {"shared": histogram}, rank))

    total = merge_partials([create_sum(0, 1.0, 40), create_sum(1, 2.0**-53, 40), create_sum(2, 2.0**-53, 0)])
    assert total.outputs.round().to_user()["shared"].sum() == 1 + 2.0**-52


def test_histogram_conflicts_with_a_number_in_a_key_table():
    total = transmit_partial(create_partial({"a": create_histograms()}, 0))
    with pytest.raises(OutputError, match=r"output\['a'\]\[39\]: the type"):
        total.merge(transmit_partial(create_partial({"a": dict.fromkeys(range(39, 2000), 1)}, 1)))


def test_histograms_of_a_result_share_nothing():
    chunk = {index: hist.Hist.new.Reg(2, 0, 1, metadata=[1]).Double().fill([0.2]) for index in range(40)}
    outputs = transmit_partial(create_partial(chunk, 0)).outputs
    result = outputs.to_user()
    result[0].fill([0.7]).axes[0].label = "changed"
    result[0].axes[0].metadata.append(2)
    assert pickle.loads(pickle.dumps(result[0])).axes[0].label == "changed"
    assert [result[1], outputs.to_user()[0]] == [chunk[1]] * 2


def test_shards_have_equal_shares_of_the_histograms():
    partial = transmit_partial(create_partial({"a": create_histograms(1200, 100)}, 0))
    counts = [len(shard.outputs.to_user()["a"]) for shard in split_partial(partial, 3)]
    assert sum(counts) == 1200
    assert counts == pytest.approx([400] * 3, rel=0.2)


@pytest.mark.parametrize(
    "changes",
    [{"parent_length": 1}, {"key": b"\x05"}, {"schema_index": 3}, {"container": "dict"}, {"category_orders": [{1: 1}]}],
)
def test_inconsistent_record_is_refused(changes):
    partial = transmit_partial(create_partial(create_histograms(), 0))
    records = partial.outputs.root.histograms.records
    records[b"\x07"] = replace(records[b"\x07"], **changes)
    with pytest.raises(ProtocolError, match="malformed partial"):
        transmit_partial(partial)


def test_bundles_of_version_4_merge_with_tables():
    content = lzma.decompress((Path(__file__).parents[2] / "compatibility/bundled-partial-4.xz").read_bytes())
    chunks = create_chunks()
    total = transmit_partial(create_partial(chunks[0], 0))
    total.merge(Partial.decode(bytearray(content)))
    expected = merge_partials(map(create_partial, chunks, range(len(chunks)))).outputs.to_user()
    assert list_contents(transmit_partial(total).outputs.to_user()) == list_contents(expected)
