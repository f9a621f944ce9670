import pytest

from livehist.errors import InvalidRequestError, ReadError, RegistrationError
from livehist.events.listing import join_location, list_files
from livehist.file_service.patterns import make_relative, prefer_literal_names


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("dy/*.root", ["dy/a.root", "dy/b[1].root"]),
        ("**/*.root", ["dy/2018/c.root", "dy/a.root", "dy/b[1].root", "link/c.root", "top.root"]),
        ("dy/**/**/c.root", ["dy/2018/c.root"]),
        ("dy/2018/**", ["dy/2018/c.root", "dy/2018/notes.txt"]),
        ("./dy//a.root", ["dy/a.root"]),
        ("dy/b[1].root", ["dy/b[1].root"]),
        ("d?/[a-c].root", ["dy/a.root"]),
        ("dy", []),
        ("absent/*.root", []),
        ("top.root/*", []),
    ],
)
def test_glob_matches(tmp_path, pattern, expected):
    for name in ["top.root", "dy/a.root", "dy/b[1].root", "dy/.a.root", "dy/2018/c.root", "dy/2018/notes.txt"]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    (tmp_path / "link").symlink_to("dy/2018")
    (tmp_path / "dy/cycle").symlink_to("..")
    assert list_files(str(tmp_path), pattern) == expected


def test_missing_storage_root_is_an_error(tmp_path):
    with pytest.raises(ReadError, match="unmounted"):
        list_files(str(tmp_path / "unmounted"), "*.root")


@pytest.mark.parametrize("function", [join_location, list_files])
@pytest.mark.parametrize("name", ["../a.root", "dy/../../a.root", "/a.root", "a\0.root"])
def test_name_outside_the_root_is_refused(tmp_path, function, name):
    with pytest.raises(InvalidRequestError, match="inside the storage root"):
        function(str(tmp_path), name)


def test_name_is_escaped_and_precedes_the_url_parameters():
    assert (
        join_location("https://host.invalid/a/?key=1", "%2e%2e/b #")
        == "https://host.invalid/a/%252e%252e/b%20%23?key=1"
    )
    assert join_location("root://host.invalid//", "store/a.root") == "root://host.invalid//store/a.root"


def test_broken_link_that_may_hide_files_is_reported(tmp_path):
    (tmp_path / "a.root").touch()
    (tmp_path / "disk").symlink_to("unmounted")
    assert list_files(str(tmp_path), "*.root") == ["a.root"]
    assert list_files(str(tmp_path), "**/*.root") == ["a.root", "disk"]
    for pattern in ["disk/*.root", "disk/dy/*.root", "disk/dy/b.root"]:
        with pytest.raises(ReadError, match="disk is a broken symbolic link"):
            list_files(str(tmp_path), pattern)


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("job[1].root", ["job[1].root"]),
        ("job[12].root", ["job1.root"]),
        ("job?.root", ["job?.root"]),
        ("job[*].root", ["job*.root"]),
        ("run[1]/*.root", ["run[1]/a.root"]),
        ("**/job[1].root", ["job[1].root"]),
    ],
)
def test_existing_name_is_not_a_glob(tmp_path, pattern, expected):
    for name in ["job[1].root", "job1.root", "job?.root", "job*.root", "run[1]/a.root", "run1/job1.root"]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    assert prefer_literal_names(pattern, list_files(str(tmp_path), pattern)) == expected


def test_name_that_equals_a_glob_with_other_matches_is_ambiguous():
    with pytest.raises(RegistrationError, match="both a glob and the name"):
        prefer_literal_names("*.root", ["*.root", "a.root"])


@pytest.mark.parametrize(
    ("url", "root", "expected"),
    [
        ("https://host.invalid/a%20b/c%5B1%5D.root", "https://host.invalid/a b", ["c[[]1].root"]),
        ("https://HOST.invalid:443/a b/c.root", "https://host.invalid/a%20b/?authz=1", ["c.root"]),
        ("root://host.invalid:1094//a/?.root?authz=1", "root://user@host.invalid//a?authz=1", ["?.root"]),
        ("https://host.invalid/c.root?version=2", "https://host.invalid", []),
    ],
)
def test_url_is_relative_to_a_root_in_any_spelling(url, root, expected):
    assert make_relative(url, root) == expected
