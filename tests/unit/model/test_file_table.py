"""Manifests with compressed records."""

import pickle
import random

import pytest
from msgspec.structs import replace

from livehist.catalog.manifest_codec import decode_manifest, encode_manifest
from livehist.model import file_table
from livehist.model.chunks import ChunkPlan
from livehist.model.files import FileRecord


def build_files(dataset, count=300):
    generator, files = random.Random(dataset), []
    for index in range(count):
        name = f"store/mc/campaign/{dataset}/NANOAODSIM/{index:06}_{generator.randbytes(16).hex()}.root"
        boundaries = tuple(range(0, generator.randrange(0, 400, 50) + 1, 50))
        files.append(FileRecord(name, "Events", 1000, boundaries[-1], generator.randbytes(16), boundaries, ("disk",)))
    return files


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    monkeypatch.setattr(file_table, "MIN_COMPRESSED_FILE_COUNT", 200)
    monkeypatch.setattr(file_table, "MAX_BATCH_LENGTH", 7)


def test_only_a_large_manifest_is_compressed():
    files = build_files("a")
    small, large = (decode_manifest("blob", encode_manifest(items)) for items in (files[:199], files))
    assert (small.stored.format_version, large.stored.format_version) == (2, 3)
    assert b"dictionary" not in encode_manifest(files[:199])
    assert list(large) == list(pickle.loads(pickle.dumps(large))) == files
    assert len(large.stored.records) < 0.75 * large.record_byte_count


def test_equal_records_are_compressed():
    files = [replace(build_files("a", 1)[0], name=str(index)) for index in range(1000, 1300)]
    assert list(decode_manifest("blob", encode_manifest(files))) == files


@pytest.mark.parametrize("options", [{}, {"chunk_size": 100}, {"max_events": 500}, {"empty_files": True}])
def test_plan_does_not_depend_on_compression(options):
    files = {"a": build_files("a"), "b": build_files("b", 50), "c": build_files("c")}
    expected = ChunkPlan(files, **options)
    plan = ChunkPlan({name: decode_manifest(name, encode_manifest(items)) for name, items in files.items()}, **options)
    assert plan.chunks == expected.chunks
    assert plan.list_ranges(plan.all_chunks[::3]) == expected.list_ranges(plan.all_chunks[::3])
