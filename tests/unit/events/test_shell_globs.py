"""Globs select the files that bash selects."""

import random
import subprocess

import pytest

from livehist.catalog.file_lists import add_local_path
from livehist.errors import InvalidRequestError
from livehist.events.listing import list_files
from livehist.file_service.matching import match_patterns
from livehist.file_service.patterns import matches_name, normalize_pattern
from livehist.model.files import FilePattern, StorageRoot

DIRECTORY_PARTS = ["*", "d?", "d1", "d[^1]", "d[!2]", "[[:lower:]]*", ".*h", "link", "up", "d[12]"]
FILE_PARTS = ["*", "*.root", "a1.root", "a[^1]*", "?[[:digit:]].root", "[^[:upper:]]*", "a[1-2^].root", ".a*", "[]a]*"]


@pytest.fixture
def root(tmp_path):
    root = tmp_path / "store"
    for directory in ["", "d1", "d2", "d1/d1", "d1/d2", "d2/d3", ".dh"]:
        (root / directory).mkdir()
        for name in ["a1.root", "a2.root", "a^.root", "B3.root", ".a1.root", "notes"]:
            (root / directory / name).touch()
    (root / "link").symlink_to("d1/d2")
    (root / "d2/up").symlink_to("..")
    return root


def expand_with_bash(directory, patterns):
    loops = "".join(f'for path in {item}; do [ -f "$path" ] && echo -n "$path "; done; echo\n' for item in patterns)
    output = subprocess.check_output(["bash"], input=loops, cwd=directory, text=True, env={"LC_ALL": "C"})
    return [sorted(line.split()) for line in output.splitlines()]


def test_random_globs_match_as_in_bash(root):
    generator = random.Random(1)
    patterns = [
        "/".join([*generator.choices(DIRECTORY_PARTS, k=generator.randrange(4)), generator.choice(FILE_PARTS)])
        for _ in range(500)
    ]
    expansions = expand_with_bash(root, patterns)
    all_names = set().union(*expansions)
    assert sum(map(bool, expansions)) > 200
    for pattern, expected in zip(patterns, expansions, strict=True):
        assert list_files(str(root), pattern) == expected, pattern
        assert sorted(name for name in all_names if matches_name(pattern, name)) == expected, pattern


@pytest.mark.parametrize("pattern", ["link/../d1/a1.root", "./link/../d1/a1*"])
@pytest.mark.parametrize("is_absolute", [False, True])
def test_parent_of_a_link_is_that_of_its_target(root, monkeypatch, pattern, is_absolute):
    monkeypatch.chdir(root)
    item = add_local_path(FilePattern(f"{root}/{pattern}" if is_absolute else pattern, "Events"))
    listing = match_patterns(StorageRoot("store", str(root)), [normalize_pattern(item.pattern)])
    assert listing.matches == [(0, "d1/d1/a1.root")]


def test_parent_of_a_wildcard_is_refused(root):
    with pytest.raises(InvalidRequestError, match="after a wildcard"):
        match_patterns(StorageRoot("store", str(root)), [f"{root}/l*/../d1/*"])


def test_path_that_starts_with_a_dot_is_no_logical_name(root, monkeypatch):
    monkeypatch.chdir(root / "d1")
    assert add_local_path(FilePattern("./d2/*.root", "Events")) == FilePattern(f"{root}/d1/d2/*.root", "Events")
