"""The fast parser of tree metadata gives exactly the index that uproot's does."""

import subprocess
import sys

import numpy as np
import pytest
import uproot

from livehist.events.formats import flat_tree, ttree
from livehist.events.formats.flat_tree import FlatTree, parse_flat_tree
from livehist.events.formats.interface import SourceFile
from livehist.events.formats.parser import build_index
from livehist.testing.generator import write_file


def read_record(path, tree="Events"):
    with uproot.open(path) as file:
        key = file.key(tree)
        return bytes(key.get_uncompressed_chunk_cursor()[0].raw_data), key.fKeylen


def index_file(path, tree):
    content = path.read_bytes()
    file = SourceFile(lambda ranges: [content[start : start + size] for start, size in ranges], len(content), path.name)
    return build_index(file, tree, b"")


def check_index(monkeypatch, path, tree="Events"):
    assert parse_flat_tree(*read_record(path, tree)) is not None
    actual = index_file(path, tree)
    monkeypatch.setattr(ttree, "parse_flat_tree", lambda *_: None)
    assert actual == index_file(path, tree)


@pytest.fixture
def generated_file(tmp_path):
    path = tmp_path / "events.root"
    write_file(path, seed=1, file_index=0, event_count=2500, filler_count=20, cluster_size=100)
    return path


@pytest.mark.parametrize(
    ("name", "tree"),
    [
        ("nano_dy.root", "Events"),
        ("nano_dy_empty.root", "Events"),
        ("nano_dimuon.root", "Events"),
    ],
)
def test_public_file(monkeypatch, public_files, name, tree):
    check_index(monkeypatch, public_files / name, tree)


def test_generated_file(monkeypatch, generated_file):
    check_index(monkeypatch, generated_file)


def test_every_number_type_and_a_long_name(monkeypatch, tmp_path):
    columns = {f"{'x' * 300}_{code}": np.ones(3, code) for code in "?bBhHiIlLfd"}
    with uproot.recreate(tmp_path / "types.root") as file:
        file.mktree("Events", {name: values.dtype for name, values in columns.items()}).extend(columns)
    check_index(monkeypatch, tmp_path / "types.root")


def test_fixed_size_arrays_are_left_to_uproot(tmp_path):
    with uproot.recreate(tmp_path / "arrays.root") as file:
        file.mktree("Events", {"position": np.dtype(("f4", (1,)))})
    assert parse_flat_tree(*read_record(tmp_path / "arrays.root")) is None


@pytest.mark.parametrize(
    ("name", "tree"),
    [
        ("nanoAOD_2015_CMS_Open_Data_ttbar.root", "Events"),  # embedded baskets
        ("PHYSLITE_example.root", "CollectionTree"),  # objects
        ("uproot-Zmumu-zstd.root", "events"),  # strings
        ("uproot-HZZ-lz4.root", "events"),  # an older version
    ],
)
def test_other_trees_are_left_to_uproot(public_files, name, tree):
    assert parse_flat_tree(*read_record(public_files / name, tree)) is None


def test_registration_does_not_load_numba():
    """Loading it would triple the start-up time of a scanner."""
    code = "import sys, livehist.file_service.scanner, livehist.events.formats.root; print('numba' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "False\n"


def test_result_does_not_depend_on_the_previous_file(tmp_path):
    write_file(tmp_path / "a.root", seed=1, file_index=0, event_count=10)
    (record, key_size), generator = read_record(tmp_path / "a.root"), np.random.default_rng(2)
    for position in generator.integers(len(record), size=1000):
        other = bytearray(record)
        other[position] ^= 1 << generator.integers(8)
        assert parse_flat_tree(record, key_size) is not None
        actual = parse_flat_tree(bytes(other), key_size)
        flat_tree._previous_headers.clear()
        assert actual == parse_flat_tree(bytes(other), key_size)


def test_corrupt_records_do_not_raise(generated_file):
    (record, key_size), generator = read_record(generated_file), np.random.default_rng(1)
    result_types = set()
    for _ in range(1000):
        corrupt = np.frombuffer(record, np.uint8).copy()
        corrupt[generator.integers(len(record), size=3)] = generator.integers(256, size=3)
        result_types.add(type(parse_flat_tree(corrupt.tobytes(), key_size)))
    assert result_types == {FlatTree, type(None)}
    assert parse_flat_tree(record[: len(record) // 2], key_size) is None
