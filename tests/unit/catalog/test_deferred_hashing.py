"""Large files that are registered from their metadata."""

import itertools
import os
import shutil

import awkward as ak
import numpy as np
import pytest
import uproot
from msgspec.structs import replace
from pyroaring import BitMap

import livehist
from livehist.catalog.computed_friends import FriendVersion
from livehist.catalog.selections import select_entries
from livehist.errors import InvalidRequestError, ReadError, RegistrationError
from livehist.events.decoding.compression import decompress_prefix
from livehist.events.files import scan_file
from livehist.events.identity import END_BYTES, SAMPLE_BYTES, awaits_hashing, have_conflict
from livehist.events.index.store import IndexStore
from livehist.events.sources import SMALL_FILE_BYTES
from livehist.local.files import describe_datasets, parse_paths
from livehist.local.run import _get_local_pool
from livehist.model.catalog_messages import ScanDepth
from livehist.model.entries import FileSelection, encode_entries
from tests.event_files import invert_byte, open_chunk, read_column
from tests.storage_servers import start_https_server

VALUES = np.arange(SMALL_FILE_BYTES // 8)


def write_large_file(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path, compression=None) as file:
        file.mktree("Events", {"x": VALUES})
    os.utime(path, (1e9, 1e9))
    return path


def write_wide_file(path):
    """The tree's record has 300 branches and over 2 MiB, and the file is large."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path, compression=None) as file:
        types = dict.fromkeys(["x", *(f"unused_{index}" for index in range(299))], "i8")
        tree = file.mktree("Events", types, initial_basket_capacity=400)
        for values in (VALUES[:3], VALUES[3:10]):
            tree.extend(dict.fromkeys(types, values))
    os.truncate(path, 2 * SMALL_FILE_BYTES)
    os.utime(path, (1e9, 1e9))
    return path


def has_stored_index(location, index_directory):
    return bool(IndexStore(str(location), "Events", index_directory).load().index)


def edit_in_place(path):
    """Change one byte that the fingerprint does not sample, and keep the modification time."""
    invert_byte(path, END_BYTES + SAMPLE_BYTES + 100)
    os.utime(path, (1e9, 1e9))


@pytest.fixture
def path(tmp_path):
    return write_large_file(tmp_path / "a.root")


@pytest.fixture
def index_directory(tmp_path):
    return str(tmp_path / "index")


def build_record(location, index_directory, depth=ScanDepth.HEADER):
    return scan_file(str(location), "a.root", "Events", index_directory, depth)[0]


def check_values(location, record, index_directory):
    assert ak.array_equal(read_column(location, record, "x", index_directory=index_directory), VALUES)


def test_scan_reads_only_metadata(path, index_directory, monkeypatch):
    sizes, pread = [], os.pread
    monkeypatch.setattr(os, "pread", lambda *arguments: sizes.append(arguments[1]) or pread(*arguments))
    record = build_record(path, index_directory)
    assert sum(sizes) < 1_400_000
    assert awaits_hashing(record.revisions)
    check_values(path, record, index_directory)
    check_values(path, record, None)


def test_header_of_a_wide_tree_gives_the_same_record_as_its_index(tmp_path, index_directory):
    record = build_record(path := write_wide_file(tmp_path / "wide.root"), index_directory)
    assert record.cluster_boundaries == (0, 3, 10)
    assert not has_stored_index(path, index_directory)
    assert build_record(path, index_directory, ScanDepth.INDEX) == record
    assert has_stored_index(path, index_directory)


def test_run_local_indexes_only_the_files_that_it_reads(tmp_path):
    paths = [write_wide_file(tmp_path / name) for name in ("a.root", "b.root")]
    assert livehist.run_local(lambda events: int(np.sum(events.x)), paths, max_events=10).outputs == 45
    assert [has_stored_index(path, _get_local_pool(os.getpid()).index_directory) for path in paths] == [True, False]


@pytest.mark.parametrize("codec", [uproot.ZSTD, uproot.ZLIB, uproot.LZMA])
def test_prefix_of_a_truncated_frame(codec):
    content = VALUES[:500_000].tobytes()
    payload = bytes(uproot.compression.compress(content, codec(1)))
    assert decompress_prefix(payload[: len(payload) // 2], 200_000) == content[:200_000]
    assert content.startswith(decompress_prefix(payload[:1000], 200_000))


@pytest.mark.parametrize("later_scan", [None, *ScanDepth])
def test_edit_is_refused_whatever_was_scanned_later(path, index_directory, later_scan):
    record = build_record(path, index_directory)
    edit_in_place(path)
    if later_scan:
        assert have_conflict(build_record(path, index_directory, later_scan).revisions, record.revisions)
    for directory in (index_directory, None):
        with pytest.raises(ReadError, match="changed after registration"):
            check_values(path, record, directory)


def test_edit_of_an_open_file_is_refused(path, index_directory):
    with open_chunk(path, build_record(path, index_directory)) as chunk:
        edit_in_place(path)
        with pytest.raises(ReadError, match="changed after registration"):
            chunk.read_column("x")


def test_hashing_also_protects_the_earlier_record(path, index_directory, monkeypatch):
    stamp = b"first"
    monkeypatch.setattr("livehist.events.backends.local._encode_stamp", lambda _: stamp)
    record = build_record(path, index_directory)
    assert build_record(path, index_directory, ScanDepth.BACKGROUND_CONTENT).revisions[:-1] == record.revisions
    stamp = b"touched"
    check_values(path, record, index_directory)
    edit_in_place(path)
    with pytest.raises(ReadError, match="checksum"):
        check_values(path, record, index_directory)


def test_files_with_one_fingerprint_are_compared_in_full(path, index_directory):
    datasets = parse_paths([path, shutil.copy2(path, path.with_name("b.root"))], "Events")
    with pytest.raises(RegistrationError, match=r"b\.root is a copy"):
        describe_datasets(datasets, None, index_directory, allow_duplicates=False)
    edit_in_place(path)
    assert len(describe_datasets(datasets, None, index_directory, allow_duplicates=False)["local"]) == 2


def test_friends_and_entry_lists_outlast_hashing_and_refuse_an_uncompared_copy(path, index_directory):
    key = build_record(path, index_directory).content_key
    hashed = build_record(path, index_directory, ScanDepth.BACKGROUND_CONTENT)
    assert FriendVersion("f", "source", [replace(hashed, alignment=(key, 0))]).find_parts("f", hashed, len(VALUES))
    selections = [FileSelection("source", "a.root", key, encode_entries(BitMap([1])))]
    for dataset in ("source", "other"):
        assert len(select_entries({dataset: [hashed]}, selections)[dataset]) == 1
    copy = build_record(shutil.copy(path, path.with_name("b.root")), index_directory)
    with pytest.raises(InvalidRequestError, match="not compared"):
        select_entries({"other": [hashed, copy]}, selections)


def test_url_is_hashed_at_once_only_without_a_stamp(tmp_path, monkeypatch, require_program):
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        url = f"{server.url}/{write_large_file(server.directory / 'a.root').name}"
        dates = itertools.cycle([f"Wed, 01 Jan 2025 00:0{minute}:00 GMT" for minute in range(3)])
        server.edit_response = lambda status, headers, body: (status, headers | {"Last-Modified": next(dates)}, body)
        record = build_record(url, None)
        assert awaits_hashing(record.revisions)
        for _ in range(3):  # Each mirror has its own stamp.
            check_values(url, record, None)
        server.edit_response = lambda status, headers, body: (
            status,
            {name: value for name, value in headers.items() if name != "Last-Modified"},
            body,
        )
        assert not awaits_hashing(build_record(url, None).revisions)


@pytest.mark.parametrize("change", [lambda path: path.chmod(0o444), lambda path: os.link(path, f"{path}.link")])
def test_unhashed_file_stays_readable_with_new_attributes(path, index_directory, change):
    record = build_record(path, index_directory)
    with open_chunk(path, record, index_directory=index_directory) as columns:
        change(path)
        assert ak.array_equal(columns.read_column("x"), VALUES)
    assert not have_conflict(record.revisions, build_record(path, index_directory, ScanDepth.CONTENT).revisions)
    check_values(path, record, index_directory)
    edit_in_place(path)
    with pytest.raises(ReadError, match="changed after registration"):
        check_values(path, record, index_directory)
