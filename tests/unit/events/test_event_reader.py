import contextlib
import functools
from unittest import mock

import awkward as ak
import numpy as np
import pytest
import uproot

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.cache.lru_cache import LruCache
from livehist.events.decoding import baskets
from livehist.events.lazy_events import build_events
from livehist.events.reader import EventReader
from livehist.events.sources import open_source
from tests.event_files import (
    CLUSTER_BOUNDARIES,
    ENTRY_COUNT,
    RecordingSource,
    build_columns,
    invert_byte,
    open_chunk,
    read_column,
    register_file,
    write_parquet,
    write_rntuple,
    write_ttree,
)

COLUMNS = build_columns()
CODECS = {"zstd": uproot.ZSTD(1), "zlib": uproot.ZLIB(1), "lzma": uproot.LZMA(1), "lz4": uproot.LZ4(1), "none": None}
WRITERS = {name: functools.partial(write_ttree, compression=codec) for name, codec in CODECS.items()}
WRITERS |= {"rntuple": write_rntuple, "parquet": write_parquet}


@pytest.fixture
def open_remote():
    with contextlib.ExitStack() as stack:

        def open_file(path, transcodes=False):
            record = register_file(path)
            source = stack.enter_context(contextlib.closing(open_source(str(path), record, None)))
            return RecordingSource(source, transcodes), record

        yield open_file


@pytest.mark.parametrize("writer_name", WRITERS)
def test_any_range_equals_that_slice_of_the_written_data(tmp_path, writer_name):
    path = WRITERS[writer_name](tmp_path / "sample", COLUMNS)
    record = register_file(path)
    assert (record.entry_count, record.cluster_boundaries) == (ENTRY_COUNT, CLUSTER_BOUNDARIES)
    edge_ranges = [(0, 2500), (0, 0), (0, 1), (999, 1000), (1000, 1000), (1000, 2000), (999, 2001), (2500, 2500)]
    for start, stop in edge_ranges + np.sort(np.random.default_rng(2).integers(0, ENTRY_COUNT, (4, 2))).tolist():
        with open_chunk(path, record, start, stop) as chunk:
            assert chunk.branch_names == COLUMNS.fields
            for name, (offsets, values) in zip(COLUMNS.fields, chunk.read_buffers(COLUMNS.fields), strict=True):
                expected = COLUMNS[name][start:stop]
                assert ak.array_equal(chunk.read_column(name), expected), (name, start, stop)
                assert chunk.read_column(name).layout.form == chunk.get_form(name)
                assert values.tolist() == (expected if offsets is None else ak.flatten(expected)).tolist()
                assert offsets is None or offsets.tolist() == [0, *np.cumsum(ak.num(expected).to_numpy())]


@pytest.mark.parametrize("writer_name", ["lzma", "none", "rntuple"])
def test_any_range_of_transcoded_blocks_equals_the_written_data(tmp_path, open_remote, writer_name):
    source, record = open_remote(WRITERS[writer_name](tmp_path / "sample", COLUMNS), transcodes=True)
    reader = EventReader()
    for start, stop in np.sort(np.random.default_rng(3).integers(0, ENTRY_COUNT + 1, (30, 2))).tolist():
        chunk = reader.open_chunk(source, record, start, stop)
        assert all(ak.array_equal(chunk.read_column(name), COLUMNS[name][start:stop]) for name in COLUMNS.fields)


def test_sorting_a_counter_in_place_does_not_change_its_lists(tmp_path):
    path = write_ttree(tmp_path / "sample.root", COLUMNS)
    with open_chunk(path, register_file(path), 0, 1000) as chunk:
        np.asarray(chunk.read_column("nMuon")).sort()
        assert ak.array_equal(chunk.read_column("Muon_pt"), COLUMNS.Muon_pt[:1000])


def test_basket_of_several_compressed_frames(tmp_path):
    values = np.arange(2_200_000)  # A frame holds at most 16 MiB.
    with uproot.recreate(path := tmp_path / "a.root", compression=uproot.ZSTD(1)) as file:
        file.mktree("Events", {"x": values.dtype}).extend({"x": values})
    assert np.array_equal(read_column(path, register_file(path), "x").to_numpy(), values)


def test_columns_of_a_collection_share_their_offsets(tmp_path):
    path = write_ttree(tmp_path / "a.root", COLUMNS)
    with open_chunk(path, register_file(path), 10, 1500) as chunk:
        assert chunk.read_column("Muon_pt").layout.offsets is chunk.read_column("Muon_charge").layout.offsets


def test_basket_that_spans_chunks_is_decompressed_once_and_not_aliased(tmp_path, open_remote, monkeypatch):
    source, record = open_remote(write_ttree(tmp_path / "a.root", COLUMNS, CODECS["lzma"]))
    monkeypatch.setattr(baskets, "decode_values", decompressor := mock.Mock(wraps=baskets.decode_values))
    reader = EventReader()
    for start in range(0, 1000, 250):
        [(_, values)] = reader.open_chunk(source, record, start, start + 250).read_buffers(["Muon_pt"])
        assert values.tolist() == ak.flatten(COLUMNS.Muon_pt[start : start + 250]).tolist()
        values[:] = 0
    assert decompressor.call_count == 2  # Muon_pt and its counter


def locate_basket(path, branch_name):
    """Return the offsets of the key and the payload of the branch's second basket."""
    with uproot.open(path) as file:
        branch = file["Events"][branch_name]
        offset = int(branch.member("fBasketSeek")[1])
        return offset, offset + branch.basket(1).member("fKeylen")


def test_counter_that_disagrees_with_the_baskets_is_ignored(tmp_path):
    path = write_ttree(tmp_path / "a.root", COLUMNS, None)
    invert_byte(path, locate_basket(path, "nMuon")[1])
    assert ak.array_equal(read_column(path, register_file(path), "Muon_pt", start=5), COLUMNS.Muon_pt[5:])


@pytest.mark.parametrize("codec", ["zstd", "zlib", "lzma", "lz4"])
@pytest.mark.parametrize("damaged_part", ["key", "header", "frame"])
def test_corrupt_basket_names_the_file_and_branch(tmp_path, codec, damaged_part):
    path = write_ttree(tmp_path / "a.root", COLUMNS, CODECS[codec])
    key_offset, payload_offset = locate_basket(path, "Muon_pt")
    invert_byte(path, {"key": key_offset + 14, "header": payload_offset, "frame": payload_offset + 10}[damaged_part])
    with open_chunk(path, register_file(path)) as chunk:
        events = build_events(chunk, {})
        with pytest.raises(ReadError, match=r"'Muon_pt' of sample\.root is corrupt") as raised:
            hasattr(events, "Muon_pt")
        assert ak.array_equal(events.Muon_charge, COLUMNS.Muon_charge)
        assert chunk.read_error is raised.value


def test_string_branch_is_read_by_uproot_and_its_corruption_is_a_read_error(tmp_path, open_remote):
    labels = [f"label {entry}" for entry in range(ENTRY_COUNT)]
    path = write_ttree(tmp_path / "a.root", ak.with_field(COLUMNS, labels, "label"))
    invert_byte(path, locate_basket(path, "label")[1] + 10)
    reader = EventReader()
    chunk = reader.open_chunk(*open_remote(path), 3, 900)
    assert chunk.read_column("label").tolist() == labels[3:900]
    with pytest.raises(InvalidRequestError, match="expected numbers"):
        chunk.read_buffers(["label"])
    with pytest.raises(ReadError, match=r"'label' of sample\.root is corrupt"):
        reader.open_chunk(*open_remote(path), 900, 1100).read_column("label")


@pytest.mark.parametrize("writer_name", ["zstd", "rntuple", "parquet"])
@pytest.mark.parametrize("size", [0, 3, 50, 5000, -1])
def test_truncated_file_fails_registration_by_name(tmp_path, writer_name, size):
    path = WRITERS[writer_name](tmp_path / "truncated-file", COLUMNS)
    path.write_bytes(path.read_bytes()[:size])
    with pytest.raises(ReadError, match="truncated-file"):
        register_file(path)


@pytest.mark.parametrize("extensionarray", [False, True])
def test_parquet_nulls_and_nested_columns(tmp_path, extensionarray):
    rows = [{"x": None if row == 3 else row, "x.y": [row], "jets": [{"pt": row}] * (row % 3)} for row in range(20)]
    ak.to_parquet(rows, path := tmp_path / "a.parquet", row_group_size=7, extensionarray=extensionarray)
    with open_chunk(path, register_file(path), 2, 16) as chunk:
        assert build_events(chunk, {}).tolist() == rows[2:16]
        with pytest.raises(InvalidRequestError, match="missing values"):
            chunk.read_buffers(["x"])
    with open_chunk(path, register_file(path), 4, 9) as chunk:
        assert chunk.read_buffers(["x"])[0][1].tolist() == [4, 5, 6, 7, 8]


@pytest.mark.parametrize("writer_name", ["zstd", "rntuple", "parquet"])
def test_remote_chunk_takes_one_request_for_the_columns_used_before(tmp_path, open_remote, writer_name):
    source, record = open_remote(WRITERS[writer_name](tmp_path / "a.root", COLUMNS))
    names = ["MET_pt", "Muon_pt", "Muon_charge"]
    reader = EventReader()
    reader.open_chunk(source, record, 0, 1000).read_buffers(names)
    source.requests.clear()
    chunk = reader.open_chunk(source, record, 1000, 2500)
    assert all(ak.array_equal(chunk.read_column(name), COLUMNS[name][1000:]) for name in names)
    (ranges,) = source.requests
    assert chunk.bytes_read == sum(size for _, size in ranges)
    assert ak.array_equal(chunk.read_column("event"), COLUMNS.event[1000:])


@pytest.mark.parametrize("writer_name", ["zstd", "rntuple", "parquet"])
@pytest.mark.parametrize("chunk_size", [100, 300])
def test_blocks_that_span_chunks_are_read_once_and_not_aliased(tmp_path, open_remote, writer_name, chunk_size):
    columns = ak.with_field(COLUMNS, [f"label {entry}" for entry in range(ENTRY_COUNT)], "label")
    source, record = open_remote(WRITERS[writer_name](tmp_path / "a.root", columns))

    def read_chunk(reader, start, stop):
        chunk = reader.open_chunk(source, record, start, min(stop, ENTRY_COUNT))
        for name in ("MET_pt", "Muon_pt", "label"):
            assert chunk.read_column(name).tolist() == columns[name][start:stop].tolist()
            for buffer in ak.to_buffers(chunk.read_column(name))[2].values():
                if buffer.flags.writeable:
                    buffer[...] = 0
        return chunk.bytes_read

    reader, starts = EventReader(), np.repeat(range(0, ENTRY_COUNT, chunk_size), 2).tolist()
    byte_counts = [read_chunk(reader, start, start + chunk_size) for start in starts]
    if CLUSTER_BOUNDARIES[1] % chunk_size == 0:
        assert np.count_nonzero(byte_counts) == len(CLUSTER_BOUNDARIES) - 1


def test_files_with_different_branches_through_a_cache_smaller_than_one_index(tmp_path, open_remote, monkeypatch):
    arrays = [build_columns(1), ak.without_field(build_columns(2), "MET_pt"), build_columns(3)]
    files = [open_remote(write_ttree(tmp_path / f"{index}.root", array)) for index, array in enumerate(arrays)]
    monkeypatch.setattr("livehist.events.cache.file_cache.INDEX_CACHE_BYTES", 100)
    reader = EventReader()
    chunks = [reader.open_chunk(source, record, 990, 1010) for source, record in files * 2]
    assert [build_events(chunk, {}).tolist() for chunk in chunks] == [array[990:1010].tolist() for array in arrays * 2]
    assert chunks[0].schema_key == chunks[2].schema_key != chunks[1].schema_key


def test_lru_cache_evicts_the_least_recently_used():
    cache = LruCache(10)
    cache.put("a", 1, 4)
    cache.put("b", 2, 4)
    cache.get("a")
    cache.put("c", 3, 4)
    cache.put("oversized", 4, 11)
    assert [cache.get(key) for key in ("a", "b", "c", "oversized")] == [1, None, 3, None]
