import contextlib
import os
import shutil
import subprocess
import sys

import awkward as ak
import numpy as np
import pyarrow.parquet
import pytest
import uproot
import xxhash

from livehist.errors import ReadError
from livehist.events.backends.local import LocalFile
from livehist.events.identity import END_BYTES, SAMPLE_BYTES, SAMPLE_COUNT, ContentHasher, have_conflict
from livehist.events.index.file_index import FileIndex
from tests.event_files import build_columns, invert_byte, open_chunk, read_column, register_file, write_ttree

VALUES = np.arange(400_000)
UNSAMPLED_OFFSET = END_BYTES + SAMPLE_BYTES + 100


@pytest.fixture
def path(tmp_path):
    with uproot.recreate(tmp_path / "a.root", compression=None) as file:
        file.mktree("Events", {"x": VALUES.dtype}).extend({"x": VALUES})
    return tmp_path / "a.root"


@pytest.fixture
def index_directory(tmp_path):
    return tmp_path / "index"


def edit_in_place(path):
    """Change one byte that the fingerprint does not sample, keeping the size and the modification time."""
    status = path.stat()
    invert_byte(path, UNSAMPLED_OFFSET)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_copy_has_the_same_record_until_one_byte_differs(path, tmp_path, index_directory):
    record, copy_path = register_file(path, index_directory), shutil.copy(path, tmp_path / "copy.root")
    assert register_file(copy_path, index_directory) == record
    edit_in_place(copy_path)
    assert have_conflict(register_file(copy_path, index_directory).revisions, record.revisions)
    invert_byte(copy_path, END_BYTES)
    assert register_file(copy_path, index_directory).fingerprint != record.fingerprint


@pytest.mark.parametrize("index_state", ["kept", "deleted", "rebuilt"])
def test_edit_in_place_is_detected_and_a_restored_file_is_accepted(path, index_directory, index_state):
    record = register_file(path, index_directory)
    edit_in_place(path)
    if index_state == "deleted":
        shutil.rmtree(index_directory)
    elif index_state == "rebuilt":
        register_file(path, index_directory)
    for _ in range(2):
        with pytest.raises(ReadError, match=r"a\.root changed after registration"):
            read_column(path, record, "x", index_directory=index_directory)
    edit_in_place(path)
    assert ak.array_equal(read_column(path, record, "x", index_directory=index_directory), VALUES)


@pytest.mark.parametrize(
    "batches", [[[]], [[(10, 5), (12, 1), (20, 0)], [(2_500_000, 100)]], [[(100, 50)], [(120, 50)], [(0, 4)]]]
)
def test_revision_is_the_hash_of_the_content_whatever_was_read(path, batches):
    content = path.read_bytes()
    with contextlib.closing(LocalFile(str(path))) as handle:
        hasher = ContentHasher(handle)
        for ranges in batches:
            assert hasher.read_ranges(ranges) == [content[offset : offset + size] for offset, size in ranges]
        assert hasher.finish_revision() == bytes(8) + xxhash.xxh3_128_digest(content)


def test_registration_reads_the_content_once(path, monkeypatch):
    sizes, pread = [], os.pread

    def record_read(descriptor, size, offset):
        sizes.append(size)
        return pread(descriptor, size, offset)

    monkeypatch.setattr(os, "pread", record_read)
    record = register_file(path)
    assert record.revisions == (bytes(8) + xxhash.xxh3_128_digest(path.read_bytes()),)
    assert sum(sizes) - 2 * END_BYTES - SAMPLE_COUNT * SAMPLE_BYTES == pytest.approx(record.size, rel=0.05)


def test_edit_between_parsing_and_hashing_is_detected(path, monkeypatch):
    add_checksums = FileIndex.add_checksums

    def edit_and_add_checksums(index, read_ranges):
        edit_in_place(path)
        return add_checksums(index, read_ranges)

    monkeypatch.setattr(FileIndex, "add_checksums", edit_and_add_checksums)
    with pytest.raises(ReadError, match="changed while it was being read"):
        register_file(path)


def test_edit_of_an_open_file_is_detected(path):
    with open_chunk(path, register_file(path)) as chunk:
        edit_in_place(path)
        with pytest.raises(ReadError, match="changed after registration"):
            chunk.read_column("x")


def test_corruption_that_keeps_the_stamp_is_detected(path, index_directory, monkeypatch):
    monkeypatch.setattr("livehist.events.backends.local._encode_stamp", lambda _: b"unchanged")
    record = register_file(path, index_directory)
    edit_in_place(path)
    with pytest.raises(ReadError, match=r"'x' of sample\.root is corrupt.*checksum"):
        read_column(path, record, "x", index_directory=index_directory)


def test_touching_an_open_file_is_harmless(path):
    with open_chunk(path, register_file(path)) as chunk:
        path.touch()
        assert ak.array_equal(chunk.read_column("x"), VALUES)


def test_replaced_file_is_refused_until_it_is_registered_again(path, index_directory):
    record, columns = register_file(path, index_directory), build_columns()
    write_ttree(path, columns)
    with pytest.raises(ReadError, match="its size is"):
        read_column(path, record, "x", index_directory=index_directory)
    record = register_file(path, index_directory)
    assert ak.array_equal(read_column(path, record, "MET_pt", index_directory=index_directory), columns.MET_pt)


@pytest.mark.parametrize(
    "damage_index",
    [
        os.unlink,
        lambda path: os.truncate(path, 7),
        lambda path: invert_byte(path, 4),
        lambda path: invert_byte(path, 300),
    ],
    ids=["absent", "truncated", "other version", "corrupt"],
)
def test_damaged_index_is_rebuilt_and_stored(path, index_directory, damage_index):
    record = register_file(path, index_directory)
    [index_path] = index_directory.glob("*/*")
    content = index_path.read_bytes()
    damage_index(index_path)
    assert ak.array_equal(read_column(path, record, "x", index_directory=index_directory), VALUES)
    assert index_path.read_bytes() == content


def test_unwritable_index_directory_only_costs_time(path, index_directory):
    index_directory.write_text("a file instead of a directory")
    record = register_file(path, index_directory)
    assert ak.array_equal(read_column(path, record, "x", index_directory=index_directory), VALUES)


def test_unchanged_content_is_not_parsed_again(path, index_directory, monkeypatch):
    record = register_file(path, index_directory)
    monkeypatch.delattr(uproot, "ReadOnlyFile")
    path.touch()
    assert register_file(path, index_directory) == record
    assert ak.array_equal(read_column(path, record, "x", index_directory=index_directory), VALUES)


@pytest.mark.parametrize("create_path", [os.mkfifo, os.mkdir, lambda path: os.symlink("absent", path)])
def test_path_that_is_not_a_regular_file_is_named(tmp_path, create_path):
    create_path(tmp_path / "special.root")
    with pytest.raises(ReadError, match=r"special\.root"):
        register_file(tmp_path / "special.root")


def test_sources_import_neither_uproot_nor_awkward():
    script = "import sys, livehist.events.sources; print(sorted({'awkward', 'uproot'} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "[]"


def test_corruption_of_a_column_that_a_library_reads_is_detected(tmp_path, index_directory, monkeypatch):
    monkeypatch.setattr("livehist.events.backends.local._encode_stamp", lambda _: b"unchanged")
    path = tmp_path / "a.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"x": VALUES}), path, compression=None, use_dictionary=False)
    record = register_file(path, index_directory)
    assert record.revisions == (bytes(8) + xxhash.xxh3_128_digest(path.read_bytes()),)
    assert read_column(path, record, "x", index_directory=index_directory).tolist() == VALUES.tolist()
    edit_in_place(path)
    with pytest.raises(ReadError, match="checksum at registration"):
        read_column(path, record, "x", index_directory=index_directory)
