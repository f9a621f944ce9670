import json
from pathlib import Path

import pytest

from livehist.catalog.file_lists import parse_dataset, parse_fileset
from livehist.errors import InvalidRequestError, RegistrationError


def parse_patterns(source, name="dy"):
    return [(item.pattern, item.tree) for item in parse_dataset(name, source).patterns]


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("dy/**/*.root", [("dy/**/*.root", "Events")]),
        (["file:///a%20b.root", "file:/a b.root", "file://localhost/a b.root"], [("/a b.root", "Events")] * 3),
        ("file:a.root:T", [("a.root", "T")]),
        (Path("/data/a.root"), [("/data/a.root", "Events")]),
        (["a.root", "b.root:sub/Tree;2"], [("a.root", "Events"), ("b.root", "sub/Tree;2")]),
        ("root://storage.example:1094//a.root", [("root://storage.example:1094//a.root", "Events")]),
        ({"a.root": "First", "b.root": None}, [("a.root", "First"), ("b.root", "Events")]),
        ({"files": ["a.root"], "tree": "T", "treename": "T"}, [("a.root", "T")]),
        ("root://host//a.root?#T", [("root://host//a.root", "T")]),
        ("https://host/a?key=1#directory/T", [("https://host/a?key=1", "directory/T")]),
        ("root://host//run?/job#1.root", [("root://host//run?/job#1.root", "Events")]),
        ({"files": {"a.root": "First", "b.root": None}, "treename": "T"}, [("a.root", "First"), ("b.root", "T")]),
        ({"a.root": {"object_path": "T", "steps": [[0, 4], [4, 9]], "num_entries": 9}}, [("a.root", "T")]),
        ({"dy": ["a.root"], "ttbar": ["b.root"]}, [("a.root", "Events")]),
        ({"another name": {"files": ["a.root"]}}, [("a.root", "Events")]),
    ],
)
def test_each_form_gives_its_patterns(source, expected):
    assert parse_patterns(source) == expected


@pytest.mark.parametrize(
    "content",
    [
        b"a.root\nb c#1.root",
        b"\xef\xbb\xbfa.root\r\nb c#1.root\r\n",
        b"a.root\rb c#1.root\r",
        b"# Run 2\n\n  a.root\t# good\n#old.root\nb c#1.root  \n\n",
        b"\"a.root\",\n'b c#1.root'\n",
    ],
)
def test_text_list_is_read_as_users_save_it(tmp_path, content):
    (tmp_path / "files.txt").write_bytes(content)
    assert parse_patterns(tmp_path / "files.txt") == [("a.root", "Events"), ("b c#1.root", "Events")]


@pytest.mark.parametrize(
    ("file_name", "content", "message"),
    [
        ("files.txt", "a.root".encode("utf-16"), "UTF-8"),
        ("files.txt", b"# nothing\n", "names no file"),
        ("fileset.json", b'{"dy": ["a.root",]}', "line 1"),
        ("fileset.json", b'{"dy": ["a.root"], "dy": ["b.root"]}', "'dy' appears twice"),
        pytest.param("fileset.json", b"[" * 100_000, "cannot parse", id="deep nesting"),
    ],
)
def test_unusable_list_is_named(tmp_path, file_name, content, message):
    (tmp_path / file_name).write_bytes(content)
    with pytest.raises(RegistrationError, match=message) as raised:
        parse_patterns(tmp_path / file_name)
    assert file_name in str(raised.value)


def test_fileset_json_keeps_trees_and_metadata(tmp_path):
    fileset = {"dy": {"files": ["a.root"], "treename": "T", "metadata": {"xsec": 1.5}}, "data": ["b.root"]}
    (tmp_path / "fileset.json").write_text(json.dumps(fileset), encoding="utf-8-sig")
    parsed = parse_fileset(tmp_path / "fileset.json", "Default")
    assert {name: (item.patterns[0].tree, item.metadata) for name, item in parsed.items()} == {
        "dy": ("T", {"xsec": 1.5}),
        "data": ("Default", {}),
    }


@pytest.mark.parametrize(
    ("source", "message"),
    [
        ({"ttbar": ["a.root"], "data": ["b.root"]}, "no data set 'dy', only 'ttbar', 'data'"),
        ({"a.root": {"object_path": "T", "steps": [[0, 4]], "num_entries": 9}}, "steps of a.root"),
        ({"a.root": {"object_path": "T", "steps": [], "num_entries": 9}}, "steps of a.root"),
        ({"files": ["a.root"], "tree": "T"}, "belongs in 'treename'"),
        ([3], "not int"),
    ],
)
def test_ambiguous_source_is_refused(source, message):
    with pytest.raises(InvalidRequestError, match=message):
        parse_patterns(source)
