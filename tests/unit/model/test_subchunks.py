"""Subchunks: their ranges, ranks and indexes, and the plans and views that have them."""

import itertools
from random import Random

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.model.chunks import MAX_CALL_BYTES, ChunkPlan
from livehist.model.entries import encode_entries
from livehist.model.files import FileRecord
from livehist.model.subchunks import INDEX_LIMIT, MAX_DEPTH, find_division, list_second_halves, select_descendants

CLUSTERS = (0, 700, 1900, 2600, 4100, 5000, 6300, 7000, 8000)
WIDE_FILE = FileRecord("wide.root", "Events", 8 * MAX_CALL_BYTES, 8000, b"w", CLUSTERS, ("a", "b"))
NARROW_FILE = replace(WIDE_FILE, name="narrow.root", size=1000, fingerprint=b"n", replicas=("b",))
SELECTED_FILE = replace(WIDE_FILE, name="selected.root", entries=encode_entries(BitMap([5, 6, 7, 4000, 7999])))


def list_starts(file, depth):
    return [chunk.start for chunk in ChunkPlan({"dy": [file]}).chunks[0].list_subchunks(depth)]


def test_boundaries_are_those_of_stored_queries():
    assert list_starts(WIDE_FILE, 2) == [0, 1900, 4100, 6300]
    assert list_starts(WIDE_FILE, 3) == [0, 950, 1900, 3000, 4100, 5000, 6300, 7000]
    assert list_starts(NARROW_FILE, 2) == [0, 2000, 4000, 6000]
    assert list_starts(SELECTED_FILE, 1) == [5, 7]
    assert list_starts(SELECTED_FILE, MAX_DEPTH) == [5, 6, 7, 4000, 7999]


@pytest.mark.parametrize("seed", range(10))
def test_any_divisions_partition_the_events_in_order(seed):
    random, plan = Random(seed), ChunkPlan({"dy": [WIDE_FILE, SELECTED_FILE], "tt": [NARROW_FILE]})
    chunks = list(plan.chunks)
    for _ in range(12):
        chunks += chunks.pop(random.randrange(len(chunks))).list_subchunks(random.choice([1, 1, 2, 5]))
    indexes = BitMap(chunk.index for chunk in chunks)
    divided_plan = plan.divide_chunks(find_division(plan.all_chunks, indexes))
    assert indexes.max() < INDEX_LIMIT
    assert divided_plan.all_chunks == indexes == select_descendants(indexes, plan.all_chunks)
    assert divided_plan.chunks == sorted(chunks, key=lambda chunk: chunk.index)
    assert divided_plan.chunks_by_replica["a"] == BitMap(chunk.index for chunk in chunks if chunk.dataset == "dy")
    assert plan.list_ranges(indexes) == plan.list_ranges(plan.all_chunks)
    assert plan.count_events(indexes) == plan.total_event_count
    selected = random.sample(chunks, len(chunks) * 3 // 4)
    assert plan.count_events(BitMap(chunk.index for chunk in selected)) == sum(len(x.list_entries()) for x in selected)
    chunks.sort(key=lambda chunk: (chunk.dataset, chunk.file.name, chunk.start))
    assert all(left.rank < right.rank < plan.next_rank for left, right in itertools.pairwise(chunks))
    starts = [
        (chunk.file.name, chunk.start) for chunk in [*plan.chunks, *plan.build_chunks(list_second_halves(indexes))]
    ]
    assert sorted(starts) == sorted((chunk.file.name, chunk.start) for chunk in chunks)


def test_one_subchunk_implies_only_the_halvings_above_it():
    plan = ChunkPlan({"dy": [NARROW_FILE]})
    third = plan.chunks[0].list_subchunks(3)[2]
    divided_plan = plan.divide_chunks(find_division(plan.all_chunks, BitMap([third.index])))
    assert sorted(chunk.start for chunk in divided_plan.chunks) == [0, 2000, 3000, 4000]
    assert plan.all_chunks == BitMap([0])
    assert [plan.find_chunk(index) for index in (third.index, 1, -1, INDEX_LIMIT)] == [third, None, None, None]


def test_earlier_plan_version_has_the_same_chunks_with_consecutive_ranks():
    files = {"dy": [WIDE_FILE, NARROW_FILE]}
    old_chunks, chunks = (ChunkPlan(files, 3000, sample=0.5, version=version).chunks for version in (4, 5))
    assert sorted(chunk.rank for chunk in old_chunks) == list(range(len(chunks)))
    assert [replace(chunk, rank=0) for chunk in old_chunks] == [replace(chunk, rank=0) for chunk in chunks]
