import hashlib
import itertools
import random

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import InvalidRequestError
from livehist.model.chunks import ChunkPlan
from livehist.model.derived import JobTag, build_file_name
from livehist.model.files import FileRecord
from livehist.model.plan_rows import split_file
from livehist.model.subchunks import RANKS_PER_CHUNK


def build_file(name, cluster_sizes, replicas=("root",)):
    boundaries = (0, *itertools.accumulate(cluster_sizes))
    return FileRecord(name, "Events", 1, boundaries[-1], b"", boundaries, replicas)


def list_chunks(plan):
    return [(chunk.index, chunk.rank, chunk.dataset, chunk.file.name, chunk.start, chunk.stop) for chunk in plan.chunks]


@pytest.mark.parametrize(
    ("cluster_sizes", "expected"),
    [
        ([], []),
        ([40, 60, 40, 40, 40], [(0, 100), (100, 180), (180, 220)]),
        ([10, 210, 10], [(0, 10), (10, 80), (80, 150), (150, 220), (220, 230)]),
    ],
)
def test_chunks_are_whole_clusters_or_equal_parts_of_one(cluster_sizes, expected):
    assert list(split_file(build_file("a", cluster_sizes), chunk_size=100)) == expected


def test_chunks_partition_any_file():
    generator = random.Random(1)
    for _ in range(500):
        file = build_file("a", [generator.randint(1, 50) for _ in range(generator.randrange(8))])
        chunk_size = generator.randint(1, 80)
        ranges = list(split_file(file, chunk_size))
        assert [entry for start, stop in ranges for entry in range(start, stop)] == list(range(file.entry_count))
        assert all(0 < stop - start <= chunk_size for start, stop in ranges)


def test_chunk_order_is_that_of_stored_coverage():
    files = [build_file(f"{index}.root", [10] * (1 + index % 3)) for index in range(100)]
    chunks = ChunkPlan({"a": files, "b": files[:50]}, chunk_size=10, version=1).chunks
    keys = [(hashlib.blake2s(chunk.file.name.encode(), digest_size=8).digest(), chunk.rank) for chunk in chunks]
    assert keys == sorted(keys)


def test_order_and_sample_of_version_2_are_stable():
    files = [build_file(f"{index}.root", [100] * (1 + index % 3)) for index in range(5)]
    chunks = ChunkPlan({"a": files, "b": files[:2]}, chunk_size=100, version=2).chunks
    assert [chunk.rank for chunk in chunks] == [0, 9, 3, 2, 7, 11, 6, 5, 1, 10, 4, 8]
    plan = ChunkPlan({"a": files}, sample=0.1, version=2)
    assert plan.list_ranges(plan.all_chunks)[:3] == [
        ("a", "0.root", 20, 22),
        ("a", "0.root", 43, 46),
        ("a", "0.root", 70, 73),
    ]


def test_names_of_derived_files_sort_by_rank():
    ranks = [0, 256, 9_999_872, 9_999_999, 10_000_128, 99_999_744, 1_279_999_744]
    names = [build_file_name("query", JobTag(), (rank, 0, 0), "Events", "part.root") for rank in ranks]
    assert names == sorted(names)


def test_sample_of_version_4_is_stable():
    plan = ChunkPlan({"a": [build_file("0.root", [3200])]}, sample=0.1, version=4)
    assert [item[2:] for item in plan.list_ranges(plan.all_chunks)[:3]] == [(52, 62), (105, 115), (232, 242)]


def test_sample_is_spread_over_the_events_of_files_of_any_size():
    files = [build_file(f"large{index}.root", [100_000]) for index in range(10)]
    plan = ChunkPlan({"a": files + [build_file(f"small{index}.root", [100]) for index in range(600)]}, sample=0.01)
    for file in files:
        assert 600 <= sum(chunk.stop - chunk.start for chunk in plan.chunks if chunk.file == file) <= 1400


def test_large_sample_takes_whole_chunks_of_each_size_and_cuts_one():
    generator = random.Random(3)
    files = [build_file(f"{index:04}.root", [generator.choice([30, 30, 30, 1000])] * 2) for index in range(2000)]
    full_ranges = {(chunk.file.name, chunk.start, chunk.stop) for chunk in ChunkPlan({"a": files}, 1000).chunks}
    plan = ChunkPlan({"a": files}, 1000, sample=0.1)
    assert [chunk.is_cut for chunk in plan.chunks if (chunk.file.name, chunk.start, chunk.stop) not in full_ranges] == [
        True
    ]
    assert len(plan.cut_chunks) == 1
    for is_selected in (lambda file: file.entry_count < 1000, lambda file: file.name < "1000"):
        event_count = sum(chunk.stop - chunk.start for chunk in plan.chunks if is_selected(chunk.file))
        assert event_count == pytest.approx(
            0.1 * sum(file.entry_count for file in filter(is_selected, files)), rel=0.04
        )


def test_sample_of_version_6_is_stable():
    plan = ChunkPlan({"a": [build_file("0.root", [3200])]}, chunk_size=10, sample=0.1)
    assert [item[2:] for item in plan.list_ranges(plan.all_chunks)[:3]] == [(40, 50), (120, 130), (250, 260)]


def test_sample_has_its_fraction_of_the_events_in_disjoint_ranges():
    generator = random.Random(2)
    for _ in range(200):
        sizes = [generator.choice([0, 1, 7, 300, 20_000]) for _ in range(generator.randrange(40))]
        files = [build_file(f"{index}.root", [size] * bool(size)) for index, size in enumerate(sizes)]
        sample = generator.choice([1e-6, 0.1, 0.5, 0.99, 1])
        plan = ChunkPlan({"a": files}, chunk_size=1000, sample=sample)
        assert plan.total_event_count == min(sum(sizes), max(1, round(sample * sum(sizes))))
        stop_by_name = {}
        for chunk in sorted(plan.chunks, key=lambda chunk: chunk.rank):
            assert stop_by_name.get(chunk.file.name, 0) <= chunk.start < chunk.stop <= chunk.file.entry_count
            stop_by_name[chunk.file.name] = chunk.stop


def test_plan_is_independent_of_input_order_and_replicas():
    files = [build_file(f"{index}.root", [10, 10]) for index in range(8)]
    moved_files = [replace(file, replicas=("elsewhere",)) for file in reversed(files)]
    plan = ChunkPlan({"a": files[:4], "b": files[4:]}, chunk_size=10)
    assert list_chunks(plan) == list_chunks(ChunkPlan({"b": moved_files[:4], "a": moved_files[4:]}, chunk_size=10))
    sequential_chunks = sorted(list_chunks(plan), key=lambda chunk: chunk[2:])
    assert [chunk[1] for chunk in sequential_chunks] == list(range(0, plan.next_rank, RANKS_PER_CHUNK))
    assert sequential_chunks != list_chunks(plan)


@pytest.mark.parametrize("limits", [{"max_events": 25}, {"fraction": 0.625}, {"max_events": 25, "fraction": 0.9}])
def test_limits_keep_the_first_events_of_each_dataset(limits):
    files = [build_file("2.root", [10, 10]), build_file("1.root", [10, 10])]
    plan = ChunkPlan({"a": files, "b": files}, chunk_size=10, **limits)
    expected = [(dataset, name, 0, stop) for dataset in "ab" for name, stop in [("1.root", 20), ("2.root", 5)]]
    assert (plan.list_ranges(plan.all_chunks), plan.total_event_count) == (expected, 50)


def test_coverage_is_listed_with_adjacent_chunks_joined():
    plan = ChunkPlan({"a": [build_file("1.root", [10, 10, 10, 5], ("x", "y"))]}, chunk_size=10)
    coverage = BitMap(chunk.index for chunk in plan.chunks if chunk.rank != 2 * RANKS_PER_CHUNK)
    assert plan.list_ranges(coverage) == [("a", "1.root", 0, 20), ("a", "1.root", 30, 35)]
    assert (plan.count_events(coverage), plan.count_events(BitMap())) == (25, 0)
    assert plan.chunks_by_replica == {"x": plan.all_chunks, "y": plan.all_chunks}


def test_too_many_chunks_are_refused(monkeypatch):
    monkeypatch.setattr("livehist.model.plan_rows.MAX_CHUNK_COUNT", 100)
    with pytest.raises(InvalidRequestError, match="chunk_size=1 gives more than 100"):
        ChunkPlan({"a": [build_file("1.root", [10**12])]}, chunk_size=1)
