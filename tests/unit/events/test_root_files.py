"""Files that ROOT wrote give the values that ROOT reads. See root_files/write_files.py."""

import contextlib
import itertools
import json
import lzma
import shutil
from pathlib import Path

import awkward as ak
import numpy as np
import pytest
import uproot
from msgspec.structs import astuple, replace

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.files import describe_file
from livehist.events.index.file_index import FileIndex, IndexBuilder
from livehist.events.index.store import IndexStore, decode_record, encode_record
from livehist.events.lazy_events import build_events
from livehist.events.reader import EventReader
from livehist.events.sources import open_source
from tests.event_files import RecordingSource, invert_byte, open_chunk, read_column, register_file

DIRECTORY = Path(__file__).parents[2] / "root_files"
EXPECTED = json.loads(lzma.decompress((DIRECTORY / "expected.json.xz").read_bytes()))
ENTRY_RANGES = [(0, 11), (0, 8), (3, 8), (4, 8), (5, 6), (1, 10), (8, 11)]  # Baskets start at 0, 4 and 8.
TREE_FILES = ["zstd", "lzma_embedded", "zlib_offset_map", "lz4_offset_map_embedded"]


def flatten_value(value):
    """Return the numbers and strings of an entry. The reference omits the fixed dimensions of leaves."""
    if isinstance(value, dict):
        return flatten_value(list(value.values()))
    return [leaf for item in value for leaf in flatten_value(item)] if isinstance(value, list) else [value]


def build_tree_columns():
    columns = dict(EXPECTED["tree"])
    records, collections = columns.pop("split."), columns.pop("hits")
    del columns["is_track_referenced"]
    tracks = columns.pop("tracks")
    columns |= {f"tracks.{name}": [[track[name] for track in entry] for entry in tracks] for name in ("pt", "layers")}
    for member in records[0]:
        columns[f"split.{member}" + "[2][3]" * member.endswith("matrix")] = [record[member] for record in records]
    members = list(max(collections, key=len)[0])
    for member in members:
        dimensions = {"position": "[3]", "errors": "[2]"}.get(member, "")
        columns[f"hits.{member}{dimensions}"] = [[hit[member] for hit in hits] for hits in collections]
    columns["hits"] = [{member: [hit[member] for hit in hits] for member in members} for hits in collections]
    return columns | {"split.": records}


def list_differences(path, columns):
    record, differences = register_file(path), {}
    with contextlib.closing(open_source(str(path), record, None)) as file_source:
        readers = [(EventReader(), source) for source in (file_source, RecordingSource(file_source, transcodes=True))]
        for (reader, source), (start, stop) in itertools.product(readers, ENTRY_RANGES):
            chunk = reader.open_chunk(source, record, start, stop)
            for name, values in columns.items():
                try:
                    array = chunk.read_column(name)
                except (InvalidRequestError, ReadError) as error:
                    differences.setdefault(name, f"{error}: {error.__cause__ and error.__cause__.__cause__}")
                    continue
                actual, expected = (list(map(flatten_value, rows)) for rows in (array.tolist(), values[start:stop]))
                if actual != expected:
                    differences.setdefault(name, f"[{start}, {stop}): {str(actual)[:150]} != {str(expected)[:150]}")
                elif not array.type.content.is_equal_to(chunk.get_form(name).type):
                    differences.setdefault(name, f"{array.type.content} != {chunk.get_form(name).type}")
    return "\n".join(f"{name}: {difference}" for name, difference in differences.items())


@pytest.mark.parametrize("name", TREE_FILES)
def test_tree_has_roots_values(name):
    assert not (differences := list_differences(DIRECTORY / f"{name}.root", build_tree_columns())), differences


def test_objects_inside_objects_have_roots_values():
    columns = dict(EXPECTED["nested_objects"])
    records, collections = columns.pop("split."), columns.pop("summaries")
    del columns["unsplit_Bounds"]
    for member in records[0]:
        columns[f"split.{member}"] = [record[member] for record in records]
        columns[f"summaries.{member}"] = [[item[member] for item in items] for items in collections]
    assert not (differences := list_differences(DIRECTORY / "nested_objects.root", columns)), differences


def test_array_of_objects_inside_an_unsplit_object_is_refused():
    differences = list_differences(DIRECTORY / "nested_objects.root", {"unsplit_Bounds": []})
    assert "unsupported type: uproot raised NotImplementedError: the array of objects values" in differences


@pytest.mark.parametrize("name", TREE_FILES)
def test_bits_of_referenced_objects(name):
    path = DIRECTORY / f"{name}.root"
    bits = read_column(path, register_file(path), "tracks.fBits", start=1)
    assert (bits & 0x10 != 0).tolist() == EXPECTED["tree"]["is_track_referenced"][1:]


def test_rntuple_has_roots_values():
    assert not (differences := list_differences(DIRECTORY / "rntuple.root", EXPECTED["rntuple"])), differences


@pytest.mark.parametrize(
    ("file_name", "type_by_name"),
    [
        (
            "zstd.root",
            {
                "leaf_f_plain_rows": "var * 3 * float32",
                "leaf_f_range12_matrix": "2 * 3 * float32",
                "leaf_d_bits8_blocks": "var * 2 * 2 * float64",
                "leaf_d_plain_scalar": "float64",
                "leaf_list_arrays": "{u: 2 * float32, v: 2 * float32}",
                "leaf_list_counted": "{first: float32, others: var * 2 * float32}",
                "split.d_angle_matrix[2][3]": "2 * 3 * float64",
                "hits.errors[2]": "var * 2 * float64",
                "vector_float16": "var * float32",
                "nested_double32": "var * var * float64",
            },
        ),
        (
            "rntuple.root",
            {
                "float_half_scalar": "float32",
                "double_half_list": "var * float64",
                "double_truncated_fixed": "2 * float64",
                "double_quantized_nested": "var * var * float64",
                "double_32_scalar": "float64",
            },
        ),
    ],
)
def test_branch_has_its_declared_type(file_name, type_by_name):
    with open_chunk(DIRECTORY / file_name, register_file(DIRECTORY / file_name)) as chunk:
        assert {name: str(chunk.read_column(name).type.content) for name in type_by_name} == type_by_name


@pytest.fixture
def related_events():
    path = DIRECTORY / "relations.root"
    with open_chunk(path, register_file(path), start=1) as chunk:
        yield build_events(chunk, {})


@pytest.mark.parametrize("name", EXPECTED["relations"])
def test_aliases_and_friends_have_roots_values(related_events, name):
    np.testing.assert_allclose(ak.to_numpy(related_events[name]), EXPECTED["relations"][name][1:], rtol=1e-14)


@pytest.mark.parametrize(
    ("name", "message"),
    [("shorter", "'Shorter', which has 10 entries, not 11"), ("indexed", "TTreeIndex"), ("total", r"alias of 'Sum\$")],
)
def test_misaligned_friend_or_unsupported_alias_is_refused(related_events, name, message):
    with pytest.raises(InvalidRequestError, match=message):
        getattr(related_events, name, "a default must not hide the refusal")
    assert name not in related_events.tolist()[0]


def test_friend_in_another_file_is_refused_by_name():
    path = DIRECTORY / "external_friend.root"
    with open_chunk(path, register_file(path)) as chunk:
        events = build_events(chunk, {})
        events["y"] = events.x + 1
        assert events[events.x > 9].tolist() == [{"x": 10, "y": 11}]
        for selection in (events, events[events.x > 9]):
            with pytest.raises(InvalidRequestError, match=r"'sf' .* friend 'Factors' in scale_factors\.root"):
                getattr(selection, "sf", 1.0)


def test_short_branch_is_refused_by_name():
    path = str(DIRECTORY / "relations.root")
    record = describe_file(path, "sample.root", "Short", None)
    assert read_column(path, record, "x").tolist() == list(range(11))
    with pytest.raises(ReadError, match=r"'late' .* lacks 11 of the tree's 11 entries"):
        read_column(path, record, "late")


def test_external_baskets_have_roots_values():
    assert not (differences := list_differences(DIRECTORY / "external.root", EXPECTED["external"])), differences


def test_absent_external_file_affects_only_its_branches(tmp_path):
    path = shutil.copy(DIRECTORY / "external.root", tmp_path)
    record = register_file(path)
    assert read_column(path, record, "internal").tolist() == list(range(11))
    with pytest.raises(ReadError, match=r"external_baskets\.root"):
        read_column(path, record, "external")


def test_modified_external_file_is_detected(tmp_path):
    path, basket_path = (shutil.copy(DIRECTORY / name, tmp_path) for name in ("external.root", "external_baskets.root"))
    record = register_file(path)
    invert_byte(basket_path, Path(basket_path).read_bytes().index(np.arange(4, dtype=">i4").tobytes()))
    with pytest.raises(ReadError, match="checksum"):
        read_column(path, record, "external")


def test_index_without_interpretation_version_is_rebuilt(tmp_path):
    path = DIRECTORY / "rntuple.root"
    record, store = register_file(path, tmp_path), IndexStore(str(path), "Events", str(tmp_path))
    stored = store.load()
    index = decode_record(stored.index, FileIndex)
    builder = IndexBuilder()
    builder.branches = [replace(index.get_schema()["float_half_scalar"], conversion=None)]
    schema = builder.build_index(index.fingerprint, index.tree)
    unversioned = astuple(replace(index, schema_key=schema.schema_key, compressed_branches=schema.compressed_branches))
    store.save(replace(stored, index=memoryview(encode_record(unversioned[:10]))))
    assert str(read_column(path, record, "float_half_scalar", index_directory=tmp_path).type) == "11 * float32"
    register_file(path, tmp_path)
    assert decode_record(store.load().index, FileIndex) == index


def test_generated_classes_are_not_shared_between_files():
    path = DIRECTORY / "zstd.root"
    read_column(path, register_file(path), "unsplit_hit")
    assert "Hit" not in uproot.classes
