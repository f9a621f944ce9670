"""Members of classes are read with the values that ROOT wrote, or refused. See root_files/members.C, extensions.C."""

import itertools
from pathlib import Path

import pytest
from msgspec.structs import astuple

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.files import describe_file
from livehist.events.index.file_index import FileIndex
from livehist.events.index.store import IndexStore, decode_record, encode_record
from tests.event_files import open_chunk

DIRECTORY = Path(__file__).parents[2] / "root_files"
VALUE_BY_CLASS = {
    "Text": "ab",
    "LongText": "a" * 300,
    "Texts": ["ab", "c"],
    "Strings": ["ab", "c"],
    "CString": "ab",
    "Vectors": [[1], [2, 3]],
    "Points": [[1, 2], [3, 4]],
    "Directions": [[1, 2, 3], [4, 5, 6]],
    "Grid": [[1, 2], [3, 4]],
    "StdArray": [1, 2],
    "Map": [[1, 2], [3, 4]],
    "Symmetric": [1, 2, 2, 3],
    "FloatSymmetric": [1, 2, 2, 3],
    "Matrix": [1, 2, 3, 4],
    "Floats": [1, 2],
    "Chars": [1, -1],
    "Bytes": [1, 255],
    "Channels": [[1, 2], [3, 4]],
    "NullFloats": [],
}
STORAGES = ["object_0", "object_99", "vector_0", "vector_99"]
REFUSED_STORAGES_BY_CLASS = {
    **dict.fromkeys(["Texts", "Strings", "Vectors", "Points"], STORAGES[:3]),
    **dict.fromkeys(["FloatSymmetric", "Channels"], STORAGES),
    **dict.fromkeys(["Floats", "Chars", "Bytes"], ("vector_99",)),
    "Directions": ["object_0", "vector_0"],
    "Map": ["vector_0", "vector_99"],
    "NullFloats": ["object_0", "vector_0", "vector_99"],
}
# A split map has one list per member, and the fixed dimensions of numbers are merged unless the object is split.
VALUE_BY_TREE = {"Map_object_99": [[1, 3], [2, 4]]}
VALUE_BY_TREE |= {f"Grid_{storage}": [1, 2, 3, 4] for storage in ("object_0", "vector_0", "vector_99")}


def convert_records(value):
    """Replace each matrix by its elements, and each other record by the list of its values."""
    if isinstance(value, dict):
        return value["fElements"] if "fElements" in value else convert_records(list(value.values()))
    return list(map(convert_records, value)) if isinstance(value, list | tuple) else value


def read_values(file_name, tree, name, entry_range=None):
    path = DIRECTORY / file_name
    record = describe_file(str(path), path.name, tree, None)
    with open_chunk(path, record, *(entry_range or (0, record.entry_count))) as chunk:
        name = name if name in chunk.schema else next(item for item in chunk.branch_names if item.startswith(name))
        array = chunk.read_column(name)
        assert array.type.content.is_equal_to(chunk.get_form(name).type)
        return array


def read_member(tree, member):
    if tree.endswith("_0"):
        return read_values("members.root", tree, "object")[member].tolist()
    return read_values("members.root", tree, f"object.{member}" if "vector" in tree else member).tolist()


@pytest.mark.parametrize(("class_name", "storage"), list(itertools.product(VALUE_BY_CLASS, STORAGES)))
def test_member_has_roots_value_or_is_refused(class_name, storage):
    tree = f"{class_name}_{storage}"
    if storage in REFUSED_STORAGES_BY_CLASS.get(class_name, ()):
        with pytest.raises(InvalidRequestError, match="unsupported type"):
            read_member(tree, "value")
        return
    for member, value in [("value", VALUE_BY_TREE.get(tree, VALUE_BY_CLASS[class_name])), ("tail", 7)]:
        expected = [[value] * count if "vector" in storage else value for count in range(3)]
        assert convert_records(read_member(tree, member)) == expected


@pytest.mark.parametrize(
    ("tree", "name", "expected"),
    [
        ("matrix", "object", [[1, 2, 3, 4]] * 3),
        ("vector", "object", [[1, 2, 3, 4]] * 3),
        ("clones", "object.fName", [[], ["ab"], ["ab", "ab"]]),
        ("label", "object", ["ab"] * 3),
        ("named", "object", [["ab", "c"]] * 3),
        ("leaves", "object", [[1]]),
    ],
)
def test_branch_has_roots_value(tree, name, expected):
    assert convert_records(read_values("members.root", tree, name).tolist()) == expected


@pytest.mark.parametrize("entry_range", [(0, 14), (1, 6), (4, 5), (5, 13), (12, 14)])
@pytest.mark.parametrize(
    ("name", "default", "value"),
    [("scalar", 0, 1.5), ("text", "", "ab"), ("list", [], [1, 2, 3])],
)
def test_late_field_of_a_merged_rntuple_keeps_its_entries(entry_range, name, default, value):
    expected = ([default] * 5 + [value] * 2) * 2
    assert read_values("late_fields.root", "Events", name, entry_range).tolist() == expected[slice(*entry_range)]


def test_split_collection_of_pointers_is_refused():
    with pytest.raises(InvalidRequestError, match="collection of pointers"):
        read_values("members.root", "pointers", "object.Point.x")


def test_late_array_for_which_hadd_wrote_too_many_zeros_is_refused():
    with pytest.raises(ReadError, match="has 14 elements of it, expected 4"):
        read_values("late_fields.root", "Events", "pair")


def test_entries_that_failed_the_cut_of_their_variation_are_missing():
    assert read_values("variations.root", "Events", "x").tolist() == [None, None, 3, 4]
    assert read_values("variations.root", "Events", "x__shift_up").tolist() == [3, 4, 5, 6]
    assert read_values("variations.root", "Events", "list", (1, 3)).tolist() == [None, [3, 3]]


@pytest.mark.parametrize(
    ("file_name", "tree", "is_rebuilt"),
    [
        ("members.root", "clones", True),
        ("members.root", "Floats_object_99", True),
        ("variations.root", "Events", True),
        ("relations.root", "Events", True),
        ("external.root", "Events", False),
    ],
)
def test_index_without_type_revision_is_rebuilt_only_if_its_types_may_differ(tmp_path, file_name, tree, is_rebuilt):
    path = str(DIRECTORY / file_name)
    describe_file(path, file_name, tree, str(tmp_path))
    index = decode_record(IndexStore(path, tree, str(tmp_path)).load().index, FileIndex)
    fields = astuple(index)[: FileIndex.__struct_fields__.index("type_revision")]
    older_index = decode_record(encode_record((FileIndex.__struct_config__.tag, *fields)), FileIndex)
    assert (older_index is None) == is_rebuilt
